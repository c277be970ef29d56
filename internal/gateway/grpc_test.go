package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// These tests compare the two servers that carry gRPC calls: net/http and grpc-go.

func framed(messages ...proto.Message) (body []byte) {
	for _, m := range messages {
		encoded, _ := proto.Marshal(m)
		body = append(binary.BigEndian.AppendUint32(append(body, 0), uint32(len(encoded))), encoded...)
	}
	return body
}

// grpcAnswer is all that a client can see of an answer.
type grpcAnswer struct {
	header, trailer http.Header
	body            []byte
}

func callGRPC(t *testing.T, client *http.Client, target string, header http.Header, body io.Reader) grpcAnswer {
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, target, body)
	req.Header.Set("Content-Type", "application/grpc")
	maps.Copy(req.Header, header)
	res, err := client.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	answer := grpcAnswer{header: res.Header}
	if answer.body, err = io.ReadAll(res.Body); err != nil {
		t.Fatal(err)
	}
	answer.trailer = res.Trailer
	for _, h := range []http.Header{answer.header, answer.trailer} {
		if message, _ := url.PathUnescape(h.Get("Grpc-Message")); message != "" {
			h.Set("Grpc-Message", message)
		}
		maps.DeleteFunc(h, func(name string, values []string) bool {
			return name == "Date" || name == "Content-Length" || values[0] == ""
		})
	}
	return answer
}

func (a grpcAnswer) field(name string) string { return cmp.Or(a.trailer.Get(name), a.header.Get(name)) }

func (a grpcAnswer) String() string {
	return fmt.Sprintf("headers %v, body %x, trailers %v", a.header, a.body, a.trailer)
}

func TestBothServersGiveTheSameGRPCAnswers(t *testing.T) {
	const getCell, send, readStream = apiv1connect.SurgeGetCellProcedure, apiv1connect.SurgeSendProcedure, apiv1connect.SurgeReadStreamProcedure
	cell := &apiv1.GetCellRequest{Cell: testCell.String()}
	good := framed(cell)
	sendAs := func(source string, events int) []byte {
		return framed(&apiv1.SendRequest{Batches: []*apiv1.Batch{unpacked(source, 0, someEvents(events))}})
	}
	cases := map[string]struct {
		path         string
		header       http.Header
		body         []byte
		code, reason string
	}{
		"a cell":             {getCell, nil, good, "0", ""},
		"many cells":         {apiv1connect.SurgeReadCellsProcedure, nil, framed(&apiv1.ReadCellsRequest{Cells: hexes(cellsAround(900))}), "0", ""},
		"a send":             {send, nil, sendAs("a", 1000), "0", ""},
		"a full disk":        {send, nil, sendAs("full", 1), "8", "disk_full"},
		"a bad cell":         {getCell, nil, framed(&apiv1.GetCellRequest{Cell: "100% é"}), "3", "invalid"},
		"no protobuf":        {getCell, nil, []byte("\x00\x00\x00\x00\x01\xff"), "3", "invalid"},
		"no message":         {getCell, nil, nil, "12", ""},
		"two messages":       {getCell, nil, framed(cell, cell), "12", ""},
		"a compressed flag":  {getCell, nil, append([]byte{1}, good[1:]...), "13", ""},
		"too large":          {getCell, nil, framed(&apiv1.GetCellRequest{Cell: strings.Repeat("x", schema.MaxReadBytes)}), "11", "too_large"},
		"gzip":               {getCell, http.Header{"Grpc-Encoding": {"gzip"}}, good, "12", "invalid"},
		"deflate":            {getCell, http.Header{"Grpc-Encoding": {"deflate"}}, good, "12", "invalid"},
		"identity":           {getCell, http.Header{"Grpc-Encoding": {"identity"}, "Grpc-Accept-Encoding": {"gzip"}, "Trace-Bin": {"AAEC"}}, good, "0", ""},
		"JSON":               {getCell, http.Header{"Content-Type": {"application/grpc+json"}}, fmt.Appendf(nil, "\x00\x00\x00\x00\x1a{\"cell\":\"%v\"}", testCell), "0", ""},
		"the other region":   {getCell, http.Header{apiv1.RegionHeader: {"west"}}, good, "14", "misdirected"},
		"its region's path":  {"/regions/east" + getCell, nil, good, "0", ""},
		"health":             {"/grpc.health.v1.Health/Check", nil, framed(&apiv1.GetCellRequest{}), "0", ""},
		"a service's health": {"/grpc.health.v1.Health/Check", nil, good, "5", ""},
		"a stream":           {readStream, nil, framed(&apiv1.ReadStreamRequest{Id: 7, Read: &apiv1.ReadStreamRequest_Cell{Cell: cell}}), "0", ""},
		"an empty stream":    {readStream, nil, nil, "0", ""},
		"a bad stream":       {readStream, nil, good, "", ""},
		"a bad watch":        {apiv1connect.SurgeWatchMultipliersProcedure, nil, framed(&apiv1.WatchMultipliersRequest{Zone: "x"}), "3", "invalid"},
	}
	inMadeUpTime(t, func(t *testing.T) {
		var answers [2]map[string]grpcAnswer
		for i, client := range []func(*world) *http.Client{(*world).overHTTP2, (*world).asGRPCLibrary} {
			w := newWorld(t)
			w.set(func() { w.refusing[event.ShardOf("full", 0, w.cluster.Shards)] = refusal.New(refusal.DiskFull, "no") })
			answers[i] = map[string]grpcAnswer{}
			for _, name := range slices.Sorted(maps.Keys(cases)) {
				c := cases[name]
				answers[i][name] = callGRPC(t, client(w), w.nodes[0][1].url+c.path, c.header, io.MultiReader(bytes.NewReader(c.body)))
			}
			eventually(t, "nothing is held", func() bool { return w.nodes[0][1].Admission.Memory.Used() == 0 })
		}
		for name, c := range cases {
			byHTTP, byGRPC := answers[0][name], answers[1][name]
			if c.code != "" && (byHTTP.field("Grpc-Status") != c.code || byHTTP.field(transport.ReasonHeader) != c.reason) {
				t.Errorf("%s: net/http gives %.600s", name, byHTTP)
			}
			if byHTTP.String() != byGRPC.String() {
				t.Errorf("%s: net/http gives\n%.600s\nand grpc-go\n%.600s", name, byHTTP, byGRPC)
			}
		}
	})
}

func TestAGRPCRequestMustArriveInTime(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		for name, client := range map[string]*http.Client{"net/http": w.overHTTP2(), "grpc-go": w.asGRPCLibrary()} {
			body, sender := io.Pipe()
			go sender.Write([]byte{0, 0, 0, 0, 9, 1})
			start := time.Now()
			answer := callGRPC(t, client, w.nodes[0][1].url+apiv1connect.SurgeGetCellProcedure, nil, body)
			if sender.Close(); answer.field("Grpc-Status") != "4" || time.Since(start) != transport.SlowClientLimit {
				t.Errorf("%s: after %v came %v", name, time.Since(start), answer)
			}
		}
	})
}

func TestAProxyMayMixGRPCAndRESTOnOneConnection(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		n, proxy := w.nodes[0][1], w.asGRPCLibrary()
		answer := callGRPC(t, proxy, n.url+apiv1connect.SurgeGetCellProcedure, http.Header{"X-Forwarded-Proto": {"https"}},
			bytes.NewReader(framed(&apiv1.GetCellRequest{Cell: testCell.String()})))
		res, err := proxy.Get(n.url + "/v1/cells/" + testCell.String())
		if err != nil {
			t.Fatal(err)
		}
		defer res.Body.Close()
		if answer.field("Grpc-Status") != "0" || res.StatusCode != http.StatusOK || n.port.Connections() != 1 {
			t.Errorf("gRPC gets %v, and REST %s, on %d connections", answer, res.Status, n.port.Connections())
		}
	})
}
