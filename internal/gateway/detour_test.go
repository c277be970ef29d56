package gateway

import (
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
)

// waysToRead reads testCell at a node. The ways whose names begin with "east" name that region.
func waysToRead(t *testing.T, n *node) map[string]func() *apiv1.Cell {
	unary := func(url string, header http.Header) func() *apiv1.Cell {
		client := apiv1connect.NewSurgeClient(n.world.browser, url)
		return func() *apiv1.Cell {
			req := connect.NewRequest(&apiv1.GetCellRequest{Cell: testCell.String()})
			maps.Copy(req.Header(), header)
			res, err := client.GetCell(t.Context(), req)
			if err != nil {
				t.Fatal(err)
			}
			return res.Msg
		}
	}
	streamed := func(header http.Header) func() *apiv1.Cell {
		return func() *apiv1.Cell {
			stream := n.client.ReadStream(t.Context())
			defer stream.CloseResponse()
			defer stream.CloseRequest()
			maps.Copy(stream.RequestHeader(), header)
			stream.Send(&apiv1.ReadStreamRequest{Id: 1, Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: testCell.String()}}})
			res, err := stream.Receive()
			if err != nil || res.GetCell() == nil {
				t.Fatal(res, err)
			}
			return res.GetCell()
		}
	}
	east := http.Header{apiv1.RegionHeader: {"east"}}
	return map[string]func() *apiv1.Cell{
		"a call":                    unary(n.url, nil),
		"a stream":                  streamed(nil),
		"east in a call's header":   unary(n.url, east),
		"east in a stream's header": streamed(east),
		"east in the path":          unary(apiv1.RegionURL(n.url, "east"), nil),
	}
}

func TestTheTwinAnswersForARegionThatIsBehindUnlessThatIsNamed(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		for _, n := range w.nodes[event.East] {
			n.lag(100, 20_000)
		}
		asked := w.nodes[event.East][0]
		asked.cell(t, 0)
		time.Sleep(100 * time.Millisecond) // for the probe
		for name, read := range waysToRead(t, asked) {
			if got := read(); got.Partial != strings.HasPrefix(name, "east") {
				t.Errorf("%s gave %v", name, got.Watermarks)
			}
		}
	})
}

func TestNoReadWaitsForATwinThatIsCutOff(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.cut.Store(true)
		for _, n := range w.nodes[event.East] {
			n.lag(100, 20_000)
		}
		for range 30 {
			start := time.Now()
			if got := w.nodes[event.East][0].cell(t, 0); !got.Partial || time.Since(start) > 20*time.Millisecond {
				t.Fatalf("after %v it gave %v", time.Since(start), got.Watermarks)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
