package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
)

// The fake log panics if a bad span or event reaches it.

func FuzzREST(f *testing.F) {
	f.Add("/v1/events", "", afterGood(goodEvent))
	f.Add("/v1/events", "", spoiled(`"cell":"892a100d2c3ffff"`, `"lat":1,"lng":2,"actor":[{}]`))
	f.Add("/v1/cells:read", "", `{"cells":["892a100d2c3ffff"],"window_end_ms":"1798761600000"}`)
	f.Add("/v1/multipliers:read", "", `{"cells":["892a100d2c3ffff"]}`)
	f.Add("/v1/cells/892a100d2c3ffff", "window_end_ms=1798761600000&min_watermark_ms=1", "")
	f.Add("/v1/ranges/1/cells", "after=892a100d2c3ffff&limit=3", "")
	f.Add("/v1/multipliers:watch", "zone=832a10fffffffff", "")
	handler := newWorld(f).nodes[0][1].Handler()
	f.Fuzz(func(t *testing.T, path, query, body string) {
		method := http.MethodPost
		if body == "" {
			method = http.MethodGet
		}
		res := serveBriefly(handler, method, &url.URL{Path: "/v1/" + path[min(len(path), 4):], RawQuery: query}, "", []byte(body))
		if res.Code >= 400 && (res.Header().Get(transport.ReasonHeader) == "" || !json.Valid(res.Body.Bytes())) {
			t.Errorf("%d without a reason or without JSON: %s", res.Code, res.Body)
		}
	})
}

func FuzzSendProto(f *testing.F) {
	f.Add(mustMarshal(&apiv1.SendRequest{Batches: []*apiv1.Batch{packed("a", 65530, someEvents(9)), unpacked("b", 1, someEvents(2))}}))
	handler := newWorld(f).nodes[0][1].Handler()
	f.Fuzz(func(t *testing.T, body []byte) {
		if res := serveBriefly(handler, http.MethodPost, &url.URL{Path: "/twinsurge.v1.Surge/Send"}, "application/proto", body); res.Code == 500 {
			t.Errorf("got %s", res.Body)
		}
	})
}

func FuzzRelay(f *testing.F) {
	methods := []string{"Append", "Read", "Quote", "Scan"}
	span := &relaypb.AppendRequest_Span{Source: "a", FirstSeq: 65500, Block: packed("", 0, someEvents(9)).Packed}
	request := &relaypb.AppendRequest{Parts: []*relaypb.AppendRequest_Part{{Spans: []*relaypb.AppendRequest_Span{span, span}}}}
	f.Add(uint8(0), mustMarshal(&relaypb.Appends{Requests: []*relaypb.AppendRequest{request, request}}))
	f.Add(uint8(1), mustMarshal(&relaypb.ReadRequest{Cells: []uint64{uint64(testCell)}, Ends: []int64{1}}))
	f.Add(uint8(2), mustMarshal(&relaypb.QuoteRequest{Cells: []uint64{uint64(testCell)}}))
	f.Add(uint8(3), mustMarshal(&apiv1.ScanRangeRequest{Range: 1, After: testCell.String()}))
	handler := newWorld(f).nodes[0][1].peerPort.Handler
	f.Fuzz(func(t *testing.T, method uint8, body []byte) {
		path := "/east/twinsurge.relay.Relay/" + methods[int(method)%len(methods)]
		contentType := "application/proto"
		if strings.HasSuffix(path, "Append") {
			contentType, body = "application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		}
		if res := serveBriefly(handler, http.MethodPost, &url.URL{Path: path}, contentType, body); res.Code == 500 || res.Code == 404 || res.Code == 415 {
			t.Errorf("got %d %s", res.Code, res.Body)
		}
	})
}

func serveBriefly(h http.Handler, method string, to *url.URL, contentType string, body []byte) *httptest.ResponseRecorder {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
	defer cancel()
	req, res := httptest.NewRequestWithContext(ctx, method, "/", bytes.NewReader(body)), httptest.NewRecorder()
	req.URL = to
	req.Header.Set("Content-Type", contentType)
	h.ServeHTTP(res, req)
	return res
}

func mustMarshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return data
}
