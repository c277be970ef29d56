package gateway

import (
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func streamedSend(id uint64, batch *apiv1.Batch) *apiv1.SendStreamRequest {
	return &apiv1.SendStreamRequest{Id: id, Send: &apiv1.SendRequest{Batches: []*apiv1.Batch{batch}}}
}

func TestAStreamAnswersEachSendUnderItsID(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		n := w.nodes[0][0]
		w.set(func() { w.refusing[event.ShardOf("full", 0, w.cluster.Shards)] = refusal.New(refusal.DiskFull, "no") })
		unknown := streamedSend(4, packed("a", 9, someEvents(1)))
		unknown.Send.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9, protowire.VarintType), 1))
		stream := n.client.SendStream(t.Context())
		for _, req := range []*apiv1.SendStreamRequest{streamedSend(1, packed("full", 0, someEvents(1))), streamedSend(2, unpacked("", 0, someEvents(1))),
			{Send: new(apiv1.SendRequest)}, unknown, streamedSend(5, unpacked("a", 0, someEvents(3)))} {
			stream.Send(req)
		}
		stream.CloseRequest()
		want := map[uint64]refusal.Reason{0: refusal.Invalid, 1: refusal.DiskFull, 2: refusal.Invalid, 4: refusal.Invalid, 5: ""}
		res, err := stream.Receive()
		for ; err == nil; res, err = stream.Receive() {
			reason, open := want[res.Id]
			if delete(want, res.Id); !open || res.GetRefusal().GetReason() != string(reason) ||
				reason == "" && res.GetAck().GetAccepted() != 3 || reason == refusal.DiskFull && res.GetRefusal().RetryAfterSeconds != 5 {
				t.Errorf("got %v, want %q", res, reason)
			}
		}
		if !errors.Is(err, io.EOF) || len(want) > 0 || len(w.events()) != 3 {
			t.Errorf("it ended with %v, leaving %v unanswered and %d events stored", err, want, len(w.events()))
		}
		stream.CloseResponse()
		eventually(t, "nothing is held", func() bool { return n.Admission.Memory.Used() == 0 })
	})
}

func TestASlowReadHoldsUpNoOtherOnItsStream(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n, cells := newWorld(t).nodes[0][0], hexes(someCells[:2])
		stream := n.client.ReadStream(t.Context())
		defer stream.CloseResponse()
		defer stream.CloseRequest()
		for _, req := range []*apiv1.ReadStreamRequest{
			{Id: 1, Read: &apiv1.ReadStreamRequest_Cell{Cell: &apiv1.GetCellRequest{Cell: cells[0], MinWatermarkMs: int64(testNow) + 1}}},
			{Id: 2, Read: &apiv1.ReadStreamRequest_Cells{Cells: &apiv1.ReadCellsRequest{Cells: cells}}},
			{Id: 3, Read: &apiv1.ReadStreamRequest_Multiplier{Multiplier: &apiv1.GetMultiplierRequest{Cell: cells[1]}}},
			{Id: 4, Read: &apiv1.ReadStreamRequest_Multipliers{Multipliers: &apiv1.ReadMultipliersRequest{Cells: cells}}},
		} {
			stream.Send(req)
		}
		got := map[uint64]*apiv1.ReadStreamResponse{}
		for i := range 4 {
			res, err := stream.Receive()
			if err != nil || (res.Id == 1) != (i == 3) {
				t.Fatalf("answer %d is %v, %v", i, res, err)
			}
			got[res.Id] = res
		}
		if got[1].GetCell().GetCell() != cells[0] || len(got[2].GetCells().GetCells()) != 2 ||
			got[3].GetMultiplier().GetCell() != cells[1] || len(got[4].GetMultipliers().GetMultipliers()) != 2 {
			t.Errorf("got %v", got)
		}
	})
}

func TestAStreamEndsWithItsReason(t *testing.T) {
	sized := func(bytes int) *apiv1.SendStreamRequest {
		return streamedSend(2, &apiv1.Batch{Packed: make([]byte, bytes)})
	}
	unknown := sized(0)
	unknown.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9, protowire.VarintType), 1))
	for name, test := range map[string]struct {
		next *apiv1.SendStreamRequest
		want refusal.Reason
	}{
		"past the budget":  {sized(3 << 20), refusal.Overloaded},
		"past the limit":   {sized(schema.MaxSendBytes), refusal.TooLarge},
		"no request":       {&apiv1.SendStreamRequest{Id: 2}, refusal.Invalid},
		"an unknown field": {unknown, refusal.Invalid},
		"the node stops":   {nil, refusal.Unavailable},
		"it is left alone": {nil, refusal.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(t *testing.T) {
				n := newWorld(t, func(c *Config) {
					if test.want == refusal.Overloaded {
						c.MaxBytesInFlight = 4 << 20
					}
				}).nodes[0][0]
				stream, start := n.client.SendStream(t.Context()), time.Now()
				stream.Send(streamedSend(1, packed("a", 0, someEvents(1))))
				if res, err := stream.Receive(); res.GetAck().GetAccepted() != 1 {
					t.Fatalf("got %v, %v", res, err)
				}
				if time.Sleep(time.Minute + time.Second); test.next != nil { // past the limits of a call
					stream.Send(test.next)
				} else if name == "the node stops" {
					n.Close()
				}
				_, err := stream.Receive()
				if reasonOf(err) != test.want || (time.Since(start) >= transport.IdleClientLimit) != (name == "it is left alone") {
					t.Errorf("after %v it ended with %v", time.Since(start), err)
				}
				stream.CloseRequest()
				stream.CloseResponse()
				eventually(t, "nothing is held", func() bool { return n.Admission.Memory.Used() == 0 })
			})
		})
	}
}

func TestAStreamThatTakesNoAnswersIsDropped(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		n := newWorld(t).nodes[0][1]
		stream := n.client.ReadStream(t.Context())
		req := &apiv1.ReadStreamRequest{Read: &apiv1.ReadStreamRequest_Cells{Cells: &apiv1.ReadCellsRequest{Cells: hexes(someCells[:300])}}}
		for start := time.Now(); stream.Send(req) == nil; time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > 3*transport.SlowClientLimit {
				t.Fatalf("it is still open, and holds %d bytes", n.Admission.Memory.Used())
			}
		}
		stream.CloseRequest()
		stream.CloseResponse()
		eventually(t, "nothing is held", func() bool { return n.Admission.Memory.Used() == 0 })
	})
}

// pickyLog keeps one client's events waiting.
type pickyLog struct {
	Log
	wait time.Duration
}

func (l pickyLog) Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error)) {
	if from == "slow" {
		time.AfterFunc(l.wait, func() { l.Log.Append(s, from, spans, done) })
	} else {
		l.Log.Append(s, from, spans, done)
	}
}

func TestForwardedSendsShareCallsButNotDelays(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const senders, wait = 50, 150 * time.Millisecond
		w := newWorld(t, func(c *Config) { c.Log = pickyLog{c.Log, wait} })
		var all sync.WaitGroup
		for i := range senders {
			client := []admission.Client{"slow", "quick"}[i%2]
			all.Go(func() {
				time.Sleep(time.Duration(i) * 100 * time.Microsecond)
				start := time.Now()
				parts, _ := w.nodes[0][0].partsOf(client, &apiv1.SendRequest{Batches: []*apiv1.Batch{packed("a", uint64(100*i), someEvents(i+1))}})
				res, err := w.nodes[0][0].store(t.Context(), parts, 1)
				if took := time.Since(start); res.GetAccepted() != uint64(i+1) || (took >= wait) != (client == "slow") {
					t.Errorf("sender %d, of the client %s, got %v, %v after %v", i, client, res, err, took)
				}
			})
		}
		if all.Wait(); w.nodes[0][1].peerCalls.Load() != 2 {
			t.Errorf("the leader took %d calls", w.nodes[0][1].peerCalls.Load())
		}
	})
}
