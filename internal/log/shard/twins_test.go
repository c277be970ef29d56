package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const east, west = event.East, event.West

var names = []string{"a", "b", "c"}

// twins is one shard in both regions, three replicas each, with nothing reading them.
type twins struct {
	*actortest.World
	t       testing.TB
	cluster settings.Cluster
	tuning  Tuning
	memory  budget.Memory
	nodes   [2][]*testNode
	cut     bool
	founded bool       // the logs have paired once
	cached  *plan.View // what a node starts with, if not the usual plans
	earlier *plan.View // see Config.EarlierPlans

	checkpointEvery time.Duration
}

type testNode struct {
	*Shard // nil while it is down
	addr   actor.Addr
	disk   vfs.FS
	mark   [quorum.MarkBytes]byte
}

func newTwins(t testing.TB, seed uint64, options ...func(*twins)) *twins {
	w := &twins{World: actortest.NewWorld(seed), t: t, cluster: settings.Default(), tuning: DefaultTuning()}
	w.cluster.Shards, w.cluster.Ranges = 1, 1
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool { return w.cut && from.Region != to.Region }
	for _, option := range options {
		option(w)
	}
	for _, region := range []event.Region{east, west} {
		for _, name := range names {
			n := &testNode{addr: actor.Addr{Region: region, Node: name, Service: actor.Log}, disk: vfs.NewMem()}
			w.nodes[region] = append(w.nodes[region], n)
			w.start(n)
		}
	}
	w.settle()
	w.founded = true
	return w
}

func (w *twins) start(n *testNode) {
	w.Start(n.addr, func(env actor.Env) actor.Actor {
		n.Shard = New(env, Config{Cluster: &w.cluster, FS: n.disk, Dir: "/log/0", Wall: env.Now, Memory: func() budget.Memory { return w.memory }, Tuning: w.tuning,
			Scrubs: new(scrub.Disk), EarlierPlans: w.earlier, CheckpointEvery: w.checkpointEvery, Mark: n.mark[:], Quoteless: func(s *leasepb.Step) bool { return len(s.Body) == 0 }})
		return n.Shard
	})
	p := &plan.Plan{Shards: slices.Repeat([]plan.Shard{{Nodes: names, Founders: names}}, w.cluster.Shards)}
	p.Founding = !w.founded
	w.Tell(n.addr, cmp.Or(w.cached, &plan.View{Local: p, Twin: p}))
}

// crash ends a node's process, and leaves it the mark by which it can prove its disk.
func (w *twins) crash(n *testNode) {
	w.Kill(n.addr)
	n.Shard = nil
}

// kill takes the node's machine down too.
func (w *twins) kill(n *testNode) {
	w.crash(n)
	clear(n.mark[:])
}

// wipe restarts a region on empty disks.
func (w *twins) wipe(region event.Region) {
	for _, n := range w.nodes[region] {
		w.kill(n)
		n.disk = vfs.NewMem()
		w.start(n)
	}
}

func (w *twins) await(what string, limit time.Duration, done func() bool) {
	w.t.Helper()
	if !w.RunUntil(limit, done) {
		w.t.Fatalf("still waiting for %s after %v", what, limit)
	}
}

// leader waits until a region's log has a leader, and is neither being founded nor refilled. It may be dormant.
func (w *twins) leader(region event.Region) (found *leader) {
	w.t.Helper()
	w.await(fmt.Sprint("a leader in ", region), time.Minute, func() bool {
		for _, n := range w.nodes[region] {
			if n.Shard != nil && n.replica != nil && n.leader != nil && n.leader.tip.Open() && n.ledger.Closed() > 0 {
				found = n.leader
			}
		}
		return found != nil
	})
	return found
}

// resumes orders a region to go on without its twin, for as long as that can take, and reports whether it does.
func (w *twins) resumes(region event.Region) bool {
	order := &shardpb.Order{Id: uint64(w.Uptime()), What: &shardpb.Order_ResumePricing{ResumePricing: true}}
	for end := w.Uptime() + timing.Lapse + timing.Gone; w.Uptime() < end; {
		w.reportCheckpoints(region)
		w.Tell(w.leader(region).env.Self(), order)
		if w.Run(timing.Heartbeat); !w.leader(region).recovery.Dormant() {
			return true
		}
	}
	return false
}

// merged waits until a region has merged all that its twin has committed so far.
func (w *twins) merged(region event.Region, limit time.Duration) {
	w.t.Helper()
	through := w.leader(region.Twin()).ledger.Closed()
	deadline := w.Uptime() + limit
	w.await(fmt.Sprint(region, " to merge"), limit, func() bool {
		return w.Uptime() > deadline || w.leader(region).ledger.TwinClosed() >= through
	})
	if w.Uptime() > deadline {
		w.t.Fatalf("%v has not merged after %v", region, limit)
	}
}

func (w *twins) settle() {
	w.t.Helper()
	w.merged(east, time.Minute)
	w.merged(west, time.Minute)
}

// send makes each list of spans a request, all at once, and repeats them until they are acknowledged.
func (w *twins) send(region event.Region, requests ...[]event.Span) {
	w.t.Helper()
	for deadline := w.Uptime() + time.Minute; len(requests) > 0; {
		l, open := w.leader(region), len(requests)
		var refused [][]event.Span
		for _, spans := range requests {
			w.Tell(l.env.Self(), &Append{Spans: spans, Done: func(_ Ack, err error) {
				if open--; err != nil {
					refused = append(refused, spans)
				}
				if w.Uptime() > deadline {
					w.t.Fatalf("%v takes no events: %v", region, err)
				}
			}})
		}
		w.await("the answers", time.Minute, func() bool { return open == 0 })
		if requests = refused; len(requests) > 0 {
			w.Run(50 * time.Millisecond)
		}
	}
}

// span returns the events [from, to) of a source. Each has its seq for an actor.
func span(source string, from, to int) event.Span {
	var events []event.Event
	for seq := from; seq < to; seq++ {
		events = append(events, event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: uint64(seq)})
	}
	return event.NewSpan(source, uint64(from), events)
}

// taken is an actor's counter shards.
type taken struct{ east, west, both int }

// entries passes fn the events of each entry after a commit time, as a range would get them.
func (w *twins) entries(region event.Region, after event.Millis, fn func([]event.Event)) {
	w.t.Helper()
	history := w.leader(region).history
	for at, ok := history.Next(after); ok; at, ok = history.Next(at.Closed) {
		batches, _, err := history.Read(at.Closed)
		if err != nil {
			w.t.Fatal(err)
		}
		var events []event.Event
		for _, b := range batches {
			first := len(events)
			if events, err = event.DecodeBlock(events, b.Block); err != nil {
				w.t.Fatal(err)
			}
			for i := first; i < len(events); i++ {
				events[i].Origin |= b.Origin
			}
		}
		fn(events)
	}
}

// recount adds up a region's log after a commit time, by actor.
func (w *twins) recount(region event.Region, after event.Millis) map[uint64]taken {
	counts := map[uint64]taken{}
	w.entries(region, after, func(events []event.Event) {
		for _, e := range events {
			c := counts[e.Actor]
			*[...]*int{&c.east, &c.west}[e.Origin.Region()]++
			if e.Origin.Echo() {
				c.both++
			}
			counts[e.Actor] = c
		}
	})
	return counts
}

// wantEachOnce checks that the regions agree, and that each counts actors [0, n) once.
func (w *twins) wantEachOnce(n int) {
	w.t.Helper()
	counts := w.recount(east, 0)
	if !maps.Equal(counts, w.recount(west, 0)) {
		w.t.Fatal("the regions differ")
	}
	for actor := range uint64(n) {
		if c := counts[actor]; c.east+c.west-c.both != 1 {
			w.t.Fatalf("event %d is counted as %+v", actor, c)
		}
	}
}
