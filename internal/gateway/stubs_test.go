package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// These tests are about what generated gRPC stubs, and proxies, expect of a server.

func (w *world) overHTTP2() *http.Client {
	h2c := &http.Transport{DialContext: w.dial, Protocols: new(http.Protocols)}
	h2c.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: h2c}
}

// asGRPCLibrary has its connections served by grpc-go, and not by net/http.
func (w *world) asGRPCLibrary() *http.Client {
	return &http.Client{Transport: grpcLibrary{w.overHTTP2().Transport}}
}

type grpcLibrary struct{ http.RoundTripper }

func (l grpcLibrary) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("User-Agent", "grpc-go/1.0")
	return l.RoundTripper.RoundTrip(r)
}

func TestAGRPCRefusalIsTrailersOnly(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		const nonsenseInField1 = "\x00\x00\x00\x00\x03\x0a\x01x"
		for _, procedure := range []string{apiv1connect.SurgeGetCellProcedure, apiv1connect.SurgeWatchMultipliersProcedure, apiv1connect.SurgeReadStreamProcedure} {
			req, _ := http.NewRequest(http.MethodPost, w.nodes[0][0].url+procedure, bytes.NewReader([]byte(nonsenseInField1)))
			req.Header.Set("Content-Type", "application/grpc")
			res, err := w.overHTTP2().Do(req)
			if err != nil {
				t.Fatal(err)
			}
			res.Body.Close()
			// Go gives a length of zero to an answer whose headers ended the stream.
			if status := res.Header.Get("Grpc-Status"); status == "" || status == "0" || res.ContentLength != 0 {
				t.Errorf("%s: the length is %d, and the headers are %v", procedure, res.ContentLength, res.Header)
			}
		}
		time.Sleep(time.Second)
		if held := w.nodes[0][0].Admission.Memory.Used(); held != 0 {
			t.Errorf("the refusals still hold %d bytes", held)
		}
	})
}

func TestReflectionListsEveryService(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		stream := grpcreflect.NewClient(w.overHTTP2(), w.nodes[0][0].url, connect.WithGRPC()).NewStream(t.Context())
		defer stream.Close()
		names, err := stream.ListServices()
		if got := fmt.Sprint(names); err != nil || got != "[twinsurge.v1.Admin twinsurge.v1.Catalog twinsurge.v1.Pricing twinsurge.v1.Surge]" {
			t.Errorf("it lists %s, %v", got, err)
		}
	})
}

func TestAQuietWatchWithNoticesGivesSignsOfLife(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		for notices, want := range map[bool]int{true: 3, false: 0} {
			ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second)
			stream, err := w.nodes[0][0].client.WatchMultipliers(ctx, connect.NewRequest(&apiv1.WatchMultipliersRequest{Notices: notices}))
			if err != nil {
				t.Fatal(err)
			}
			got := 0
			for ; stream.Receive(); got++ {
				if stream.Msg().Cell != "" || stream.Msg().UnconfirmedRegion != nil {
					t.Errorf("a sign of life is %v", stream.Msg())
				}
			}
			if cancel(); got != want {
				t.Errorf("with notices %v, %d messages came, and then %v", notices, got, stream.Err())
			}
		}
	})
}

func TestAReadOfCellsThatAStubCannotTakeIsTooLarge(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		changes := settings.Changes{At: 1}
		for i := range 32 {
			changes.Signals = append(changes.Signals, event.SignalSpec{Name: fmt.Sprintf("%s%02d", strings.Repeat("s", 30), i), Keep: event.KeepAll})
		}
		w := newWorld(t, func(config *Config) {
			config.Cluster = config.Cluster.ForNode()
			amended, _ := config.Cluster.Amended(changes)
			config.Cluster.Hear(amended)
		})
		n, read := w.nodes[0][1], &apiv1.ReadCellsRequest{Cells: hexes(cellsAround(1000))}
		if _, err := n.client.ReadCells(t.Context(), connect.NewRequest(read)); reasonOf(err) != refusal.TooLarge {
			t.Errorf("a call gets %v", err)
		}
		stream := n.client.ReadStream(t.Context())
		defer stream.CloseResponse()
		defer stream.CloseRequest()
		for _, c := range []struct {
			cells  int
			reason refusal.Reason
		}{{1000, refusal.TooLarge}, {100, ""}} {
			stream.Send(&apiv1.ReadStreamRequest{Id: 1, Read: &apiv1.ReadStreamRequest_Cells{Cells: &apiv1.ReadCellsRequest{Cells: read.Cells[:c.cells]}}})
			if res, err := stream.Receive(); err != nil || res.GetRefusal().GetReason() != string(c.reason) {
				t.Errorf("%d cells on a stream get %v, %v", c.cells, res.GetRefusal(), err)
			}
		}
	})
}
