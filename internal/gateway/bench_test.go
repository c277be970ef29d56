package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/log/shard"
)

type instantLog struct{ Log }

func (instantLog) Append(_ event.Shard, _ admission.Client, _ []event.Span, done func(shard.Ack, error)) {
	go done(shard.Ack{Commit: testNow}, nil)
}

// BenchmarkRequests measures all of a request but its sockets.
func BenchmarkRequests(b *testing.B) {
	w := newWorld(b, func(c *Config) { c.Log = instantLog{} })
	holder, other := w.nodes[0][1], w.nodes[0][0]
	cells := &apiv1.ReadCellsRequest{Cells: hexes(someCells[:300])}
	prices := json.RawMessage(`{"cells":["` + strings.Join(cells.Cells, `","`) + `"]}`)
	send := func(batch *apiv1.Batch) proto.Message { return &apiv1.SendRequest{Batches: []*apiv1.Batch{batch}} }
	const surge = "/twinsurge.v1.Surge/"
	for _, c := range []struct {
		name, path string
		at         *node
		request    any
	}{
		{"Send500Packed", surge + "Send", holder, send(packed("a", 0, someEvents(500)))},
		{"Send500PackedForwarded", surge + "Send", other, send(packed("a", 0, someEvents(500)))},
		{"Send500Proto", surge + "Send", holder, send(unpacked("a", 0, someEvents(500)))},
		{"Send500JSON", "/v1/events", holder, send(unpacked("a", 0, someEvents(500)))},
		{"GetCell", surge + "GetCell", holder, &apiv1.GetCellRequest{Cell: testCell.String()}},
		{"GetMultiplier", surge + "GetMultiplier", holder, &apiv1.GetMultiplierRequest{Cell: testCell.String()}},
		{"Read300", surge + "ReadCells", holder, cells},
		{"Read300Forwarded", surge + "ReadCells", other, cells},
		{"Read300JSON", "/v1/cells:read", holder, cells},
		{"Map300JSON", "/v1/multipliers:read", holder, prices},
		{"Map300JSONForwarded", "/v1/multipliers:read", other, prices},
	} {
		body, isText := c.request.(json.RawMessage)
		if !isText && c.path[1] == 'v' {
			body, _ = transport.AppendJSON(nil, c.request.(proto.Message))
		} else if !isText {
			body = mustMarshal(c.request.(proto.Message))
		}
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			template := httptest.NewRequest(http.MethodPost, "http://localhost"+c.path, nil)
			template.Header.Set("Content-Type", "application/proto")
			for b.Loop() {
				req, res := *template, &httptest.ResponseRecorder{}
				req.Body = io.NopCloser(bytes.NewReader(body))
				if c.at.Handler().ServeHTTP(res, &req); res.Code != http.StatusOK {
					b.Fatal(res.Code)
				}
			}
		})
	}
}
