package gateway

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestExpressCallsMeetTheSameLimits(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) { c.MaxBytesInFlight = 4 << 20 })
		n := w.nodes[0][0]
		pool := &express.Pool{URL: n.url, HTTP: n.world.browser, Life: t.Context()}
		var ack apiv1.SendResponse
		send := func(batch *apiv1.Batch) error {
			return pool.Call(t.Context(), express.Send, &apiv1.SendRequest{Batches: []*apiv1.Batch{batch}}, &ack)
		}
		eventually(t, "a write is taken", func() bool { return send(packed("a", 0, someEvents(3))) == nil })
		if ack.Accepted != 3 || len(w.events()) != 3 {
			t.Errorf("the ack is %v, and %d events are stored", &ack, len(w.events()))
		}

		w.set(func() { w.refusing[event.ShardOf("full", 0, w.cluster.Shards)] = refusal.New(refusal.DiskFull, "no") })
		sendOf := func(b *apiv1.Batch) proto.Message { return &apiv1.SendRequest{Batches: []*apiv1.Batch{b}} }
		for name, test := range map[string]struct {
			method  express.Method
			request proto.Message
			reason  refusal.Reason
			wait    time.Duration
		}{
			"past the budget": {express.Send, sendOf(&apiv1.Batch{Packed: make([]byte, 3<<20)}), refusal.Overloaded, time.Second},
			"past the limit":  {express.Send, sendOf(&apiv1.Batch{Packed: make([]byte, schema.MaxSendBytes)}), refusal.TooLarge, 0},
			"a long read":     {express.ReadCells, wrapperspb.Bytes(make([]byte, schema.MaxReadBytes)), refusal.TooLarge, 0},
			"many events":     {express.Send, sendOf(&apiv1.Batch{Events: make([]*apiv1.Event, schema.MaxEvents+1)}), refusal.TooLarge, 0},
			"a full disk":     {express.Send, sendOf(packed("full", 0, someEvents(1))), refusal.DiskFull, 5 * time.Second},
			"not a request":   {express.Send, wrapperspb.Bytes([]byte{0xff}), refusal.Invalid, 0},
			"no such method":  {200, new(apiv1.GetRoutesRequest), refusal.Invalid, 0},
		} {
			got, _ := pool.Call(t.Context(), test.method, test.request, &ack).(*refusal.Error)
			if got == nil || got.Reason != test.reason || got.Wait != test.wait {
				t.Errorf("%s: got %+v", name, got)
			}
		}
		var cell apiv1.Cell
		if err := pool.Call(t.Context(), express.GetCell, &apiv1.GetCellRequest{Cell: testCell.String()}, &cell); err != nil || cell.Cell != testCell.String() {
			t.Errorf("after all that, the connection gave %v, %v", &cell, err)
		}
		eventually(t, "nothing is held", func() bool { return n.Admission.Memory.Used() == 0 })
	})
}
