package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	confirming "github.com/twinsurge/twinsurge/internal/pricing/serve"
)

func streamedPrice(id int, cell string) *apiv1.ReadStreamRequest {
	return &apiv1.ReadStreamRequest{Id: uint64(id), Read: &apiv1.ReadStreamRequest_Multiplier{Multiplier: &apiv1.GetMultiplierRequest{Cell: cell}}}
}

func TestACrowdOfReadsOnAStreamGetsTheUsualAnswersWithNoGoroutines(t *testing.T) {
	for name, client := range map[string]func(*world) *http.Client{"net/http": (*world).overHTTP2, "grpc-go": (*world).asGRPCLibrary} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t, func(c *Config) { // so that reads overlap
				confirm := c.Confirm
				c.Confirm = func(read *confirming.Read) { time.AfterFunc(20*time.Millisecond, func() { confirm(read) }) }
			})
			n := w.nodes[0][0]
			var reads []*apiv1.ReadStreamRequest
			for _, cell := range append(hexes(someCells[:100]), "nonsense") {
				reads = append(reads, streamedPrice(len(reads), cell),
					&apiv1.ReadStreamRequest{Id: uint64(len(reads) + 1), Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: cell}}})
			}
			past := &apiv1.GetCellRequest{Cell: testCell.String(), WindowEndMs: int64(testNow.Second().Millis()) - 5000}
			reads = append(reads, &apiv1.ReadStreamRequest{Id: uint64(len(reads)), Read: &apiv1.ReadStreamRequest_Cell{Cell: past}})

			stream := apiv1connect.NewSurgeClient(client(w), n.url, connect.WithGRPC()).ReadStream(t.Context())
			defer stream.CloseResponse()
			alone := make([]*apiv1.ReadStreamResponse, len(reads))
			for i, read := range reads {
				stream.Send(read)
				alone[i], _ = stream.Receive()
			}
			check := func() {
				for range reads {
					if res, err := stream.Receive(); err != nil || !proto.Equal(res, alone[res.Id]) {
						t.Fatalf("%s: in a crowd came %v, %v", name, res, err)
					}
				}
			}
			askAll := func() {
				for _, read := range reads {
					stream.Send(read)
					time.Sleep(400 * time.Microsecond)
				}
			}
			askAll() // which makes the port crowded
			check()
			askAll()
			stream.CloseRequest()
			stacks := make([]byte, 8<<20)
			if waiting := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("gateway.(*Gateway).getMultiplier(")); waiting > 1 { // the nonsense
				t.Errorf("%s: the reads wait on %d goroutines", name, waiting)
			}
			check()
			if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
				t.Errorf("%s: the stream ended with %v", name, err)
			}
			eventually(t, "nothing is held", func() bool { return n.Admission.Memory.Used() == 0 })
		})
	}
}

func TestAStreamThatTakesNoAnswersHoldsUpNoBatch(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		n, start := w.nodes[0][0], time.Now()
		narrow := w.asGRPCLibrary()
		narrow.Transport.(grpcLibrary).RoundTripper.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
		deaf := apiv1connect.NewSurgeClient(narrow, n.url, connect.WithGRPC()).ReadStream(t.Context())
		var flood sync.WaitGroup
		flood.Go(func() {
			for id := 0; deaf.Send(streamedPrice(id, testCell.String())) == nil && time.Since(start) < 3*transport.SlowClientLimit; id++ {
				time.Sleep(min(time.Duration(id)*time.Microsecond, 100*time.Millisecond))
			}
		})
		other := n.client.ReadStream(t.Context())
		for id := range 200 {
			asked := time.Now()
			other.Send(streamedPrice(id, testCell.String()))
			if res, err := other.Receive(); res.GetMultiplier() == nil || time.Since(asked) > 20*time.Millisecond {
				t.Fatalf("after %v another stream got %v, %v", time.Since(asked), res, err)
			}
		}
		other.CloseRequest()
		other.CloseResponse()
		if flood.Wait(); time.Since(start) >= 3*transport.SlowClientLimit {
			t.Error("the stream is still open")
		}
		deaf.CloseRequest()
		deaf.CloseResponse()
		eventually(t, "nothing is held", func() bool { return n.Admission.Memory.Used() == 0 })
	})
}
