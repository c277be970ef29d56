package gateway

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var someCells = cellsAround(1000)

func someEvents(n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Time: testNow - seeded.N[event.Millis](50), Cell: someCells[seeded.N(len(someCells))],
			Actor: seeded.N[uint64](3e6), Kind: seeded.N[event.Kind](event.Kinds), FareCents: seeded.N[uint32](2) * 700}
	}
	return events
}

func packed(source string, firstSeq uint64, events []event.Event) *apiv1.Batch {
	return &apiv1.Batch{Source: source, FirstSeq: firstSeq, Packed: event.AppendBlock(nil, events)}
}

func unpacked(source string, firstSeq uint64, events []event.Event) *apiv1.Batch {
	batch := &apiv1.Batch{Source: source, FirstSeq: firstSeq}
	for _, e := range events {
		batch.Events = append(batch.Events, &apiv1.Event{TimeMs: int64(e.Time), Cell: e.Cell.String(), Kind: apiv1.Kind(e.Kind + 1), Actor: &e.Actor, FareCents: e.FareCents})
	}
	return batch
}

func (n *node) send(batches ...*apiv1.Batch) (*apiv1.SendResponse, error) {
	res, err := n.client.Send(context.Background(), connect.NewRequest(&apiv1.SendRequest{Batches: batches}))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}

func TestAnyBatchingAtAnyNodeStoresEachEventOnce(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		const firstSeq = 1<<event.PageBits - 300 // so that batches cross a page
		events, want := someEvents(600), map[identity]event.Event{}
		for round := range 200 {
			var batches []*apiv1.Batch
			known, sent := len(want), 0
			for range 1 + seeded.N(5) {
				source, from := fmt.Sprint("source-", seeded.N(20)), seeded.N(len(events))
				some := events[from : from+1+seeded.N(len(events)-from)]
				batches = append(batches, []func(string, uint64, []event.Event) *apiv1.Batch{packed, unpacked}[seeded.N(2)](source, uint64(firstSeq+from), some))
				for i, e := range some {
					want[identity{source, uint64(firstSeq + from + i)}] = e
				}
				sent += len(some)
			}
			w.set(func() { w.leader = [2]int{seeded.N(3), seeded.N(3)} })
			ack, err := w.nodes[round%2][round%3].send(batches...)
			if err != nil {
				t.Fatal(err)
			}
			var latest event.Millis
			w.set(func() { latest = w.commitTime })
			if fresh := len(want) - known; ack.Accepted != uint64(fresh) || ack.Duplicates != uint64(sent-fresh) || ack.CommitMs != int64(latest) {
				t.Fatalf("got %v, want %d new of %d, at %d", ack, fresh, sent, latest)
			}
		}
		if !maps.Equal(w.events(), want) {
			t.Error("the log doesn't hold what was sent")
		}
	})
}

func TestPackedBytesReachTheLogUntouched(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		batch := packed("a", 5, someEvents(100))
		batch.Packed = append([]byte{100 | 0x80, 0}, batch.Packed[1:]...) // a count that packing again would shorten
		if _, err := w.nodes[0][0].send(batch); err != nil {
			t.Fatal(err)
		}
		if w.events(); !bytes.Equal(w.blocks[0], batch.Packed) {
			t.Error("the block was packed again")
		}
	})
}

func TestSendOutlastsTheLossOfALeader(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		for fault, strike := range map[string]func(*node){
			"frozen": func(n *node) { n.frozen.Store(true) },
			"killed": func(n *node) { n.peerPort.Close() },
		} {
			w := newWorld(t)
			strike(w.nodes[0][1])
			w.set(func() { w.leader[0] = -1 })
			time.AfterFunc(500*time.Millisecond, func() { w.set(func() { w.leader[0] = 2 }) })
			if ack, err := w.nodes[0][0].send(packed("a", 0, someEvents(10))); err != nil || ack.Accepted != 10 {
				t.Errorf("%s: got %v, %v", fault, ack, err)
			}
		}
	})
}

// followerOf names a leader in a replica's refusals.
type followerOf struct {
	Log
	leader string
}

func (f followerOf) Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error)) {
	f.Log.Append(s, from, spans, func(ack shard.Ack, err error) {
		if refusal.ReasonOf(err) == refusal.Elsewhere {
			err = &refusal.Error{Reason: refusal.Elsewhere, Message: "not the leader", TryNode: f.leader}
		}
		done(ack, err)
	})
}

func TestASendGoesRoundABrokenLinkToTheLeader(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t, func(c *Config) {
			node, dial := c.Node, c.PeerDial
			c.Log = followerOf{c.Log, "east-1"}
			c.PeerDial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				if node == "east-0" && addr == "east-1"+peerPort {
					sleep(ctx, timing.Stuck)
					return nil, context.DeadlineExceeded
				}
				return dial(ctx, network, addr)
			}
		})
		wantAck := func(source string, within time.Duration) {
			start := time.Now()
			if ack, err := w.nodes[0][0].send(packed(source, 0, someEvents(10))); err != nil || ack.Accepted != 10 || time.Since(start) > within {
				t.Errorf("%s got %v, %v after %v", source, ack, err, time.Since(start))
			}
		}
		wantAck("first", timing.Fresh)
		wantAck("next", timing.Poll)

		// The leader is lost, and the follower that was forwarding to it takes over.
		w.nodes[0][1].frozen.Store(true)
		w.set(func() { w.leader[0] = -1 })
		time.AfterFunc(timing.Silence/2, func() { w.set(func() { w.leader[0] = 2 }) })
		wantAck("last", timing.Silence)
		time.Sleep(2 * timing.Stuck) // for the calls that nobody waits for
	})
}

func TestADormantLogRefusesAtOnceAtEveryNode(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		w.set(func() {
			for s := range event.Shard(w.cluster.Shards) {
				w.refusing[s] = &refusal.Error{Reason: refusal.Unavailable, Message: "it waits for its twin", Dormant: true}
			}
		})
		for _, n := range w.nodes[0] {
			began := time.Now()
			_, err := n.send(packed("a", 0, someEvents(10)))
			if took := time.Since(began); reasonOf(err) != refusal.Unavailable || !strings.Contains(err.Error(), "waits for its twin") || took > 200*time.Millisecond {
				t.Errorf("after %v, %s answered %v", took, n.Node, err)
			}
		}
	})
}

// fullLog is a replica that has stopped for want of room.
type fullLog struct{ Log }

func (fullLog) Append(_ event.Shard, _ admission.Client, _ []event.Span, done func(shard.Ack, error)) {
	done(shard.Ack{}, &refusal.Error{Reason: refusal.Elsewhere, NoRoom: true})
}

func TestOneFullDiskRefusesNothingThatTheOthersCanTake(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		for full := range 3 {
			w := newWorld(t)
			w.nodes[0][full].Log = fullLog{}
			w.set(func() { w.leader[0] = -1 })
			if _, err := w.nodes[0][full].send(packed("a", 0, someEvents(10))); reasonOf(err) != refusal.Unavailable {
				t.Errorf("with no leader: got %v", err)
			}
			time.AfterFunc(700*time.Millisecond, func() { w.set(func() { w.leader[0] = (full + 2) % 3 }) })
			for _, n := range w.nodes[0] {
				if _, err := n.send(packed("a", 0, someEvents(10))); err != nil {
					t.Errorf("node %d is full, and %s answered %v", full, n.Node, err)
				}
			}
		}
	})
}

func TestALogWithoutRoomRefusesAtOnce(t *testing.T) {
	for name, fill := range map[string]func(*world){
		"by its leader's word": func(w *world) {
			w.refusing[event.ShardOf("a", 0, w.cluster.Shards)] = refusal.New(refusal.DiskFull, "no room")
		},
		"with most replicas stopped": func(w *world) { w.nodes[0][1].Log, w.nodes[0][2].Log = fullLog{}, fullLog{} },
	} {
		inMadeUpTime(t, func(t *testing.T) {
			w := newWorld(t)
			w.set(func() { fill(w) })
			for _, n := range slices.Repeat(w.nodes[0][:], 2) {
				start := time.Now()
				if _, err := n.send(packed("a", 0, someEvents(10))); reasonOf(err) != refusal.DiskFull || time.Since(start) > appendHedge {
					t.Errorf("%s: after %v, %s answered %v", name, time.Since(start), n.Node, err)
				}
			}
		})
	}
}

// slowLog holds up the leader's answers.
type slowLog struct {
	Log
	delay time.Duration
}

func (l slowLog) Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error)) {
	time.AfterFunc(l.delay, func() { l.Log.Append(s, from, spans, done) })
}

func TestASlowLeaderDoesNotMultiplyTheLoad(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		const delay = 2 * time.Second
		w := newWorld(t, func(c *Config) {
			if c.Node == "east-1" {
				c.Log = slowLog{c.Log, delay}
			}
		})
		start := time.Now()
		if ack, err := w.nodes[0][1].send(packed("a", 0, someEvents(10))); err != nil || ack.Accepted != 10 {
			t.Fatalf("got %v, %v", ack, err)
		}
		if hedges, most := w.nodes[0][2].peerCalls.Load(), int64(time.Since(start)/appendRestraint); hedges == 0 || hedges > most+1 {
			t.Errorf("a follower was called %d times in %v", hedges, time.Since(start))
		}
	})
}

func TestRefusalsOfSeveralShardsMakeOneTruthfulAnswer(t *testing.T) {
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		var batches []*apiv1.Batch
		for i := range 50 {
			batches = append(batches, packed(fmt.Sprint(i), 0, someEvents(1)))
		}
		const old, reused, full = refusal.TooOld, refusal.IdentityReused, refusal.DiskFull
		for shards, want := range map[[4]refusal.Reason]refusal.Reason{
			{old, old, old, old}:    old,
			{old, "", "", ""}:       refusal.Unavailable, // too_old would promise that nothing was stored
			{old, reused, old, old}: reused,
			{"", reused, "", ""}:    reused,
			{reused, "", "", full}:  full, // the rest must be sent again first
		} {
			w.set(func() {
				clear(w.refusing)
				for s, reason := range shards {
					if reason != "" {
						w.refusing[event.Shard(s)] = refusal.New(reason, "no")
					}
				}
			})
			if _, err := w.nodes[0][0].send(batches...); reasonOf(err) != want {
				t.Errorf("%q: got %v, want %s", shards, err, want)
			}
		}
	})
}
