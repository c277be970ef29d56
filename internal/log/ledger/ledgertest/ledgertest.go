// Package ledgertest stands in for a shard's actor, so that one stage can be tested without Raft or the other stages.
package ledgertest

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Log is a leader's log whose entries are committed when the test says so. Only its last few entries can be read back.
type Log struct {
	*ledger.View
	World  *actortest.World
	Ledger *ledger.Ledger
	head   *ledger.Head
	index  uint64
}

type idle struct{}

func (idle) Receive(actor.Addr, any) {}

// Empty returns the log of shard 0 of one, on node "a" of three, before its first entry.
func Empty(t testing.TB, region event.Region) *Log {
	cluster := settings.Default()
	cluster.Shards = 1
	cluster.Ranges = 1
	history := ledger.NewHistory(region)
	l := &Log{World: actortest.NewWorld(uint64(region)), Ledger: ledger.New(region, &cluster, history, 0)}
	if err := l.Ledger.Restore(nil); err != nil {
		t.Fatal(err)
	}
	l.head = ledger.NewHead(l.Ledger)
	nodes := &plan.Plan{Shards: []plan.Shard{{Nodes: []string{"a", "b", "c"}}}}
	l.View = &ledger.View{Region: region, Cluster: &cluster, Plan: &plan.View{Local: nodes, Twin: nodes}, Tip: l.head.Tip(), Applied: &l.Ledger.State,
		History: history, Disk: &ledger.Disk{Free: 1 << 40, ForEvents: budget.Unlimited, Replicas: 1}, Readers: feed.NewTracker(&cluster)}
	l.World.Start(actor.Addr{Region: region, Node: "a", Service: actor.Log}, func(env actor.Env) actor.Actor {
		l.Env = env
		return idle{}
	})
	l.World.Run(time.Minute) // so that an Uptime of zero is long ago
	return l
}

// Open returns a log that is paired with the other region's Open log, and has one entry.
func Open(t testing.TB, region event.Region) *Log {
	l := Empty(t, region)
	e := l.Next()
	e.Pairing = &shardpb.Pairing{Incarnation: 1 + uint64(region), TwinIncarnation: 1 + uint64(region.Twin()), Phase: shardpb.Phase_PHASE_OPEN}
	l.Append(t, e)
	return l
}

// Next lets a beat pass, and returns an entry that only closes time.
func (l *Log) Next() *shardpb.Entry {
	l.World.Run(timing.Beat)
	e := l.Tip.NextEntry()
	e.Closed = int64(l.World.Now())
	return e
}

// Propose puts an entry in flight.
func (l *Log) Propose(e *shardpb.Entry) { l.head.Propose(e) }

// Commit applies the oldest entry in flight as a leader does, and returns the lease sessions that are due a grant.
func (l *Log) Commit(t testing.TB) (sessions []uint64) {
	e := l.Tip.InFlight()[0]
	l.head.Commit(e)
	l.index++
	sessions, err := l.Ledger.Enter(quorum.Committed{Index: l.index, Seen: l.Uptime()}, e)
	if err != nil {
		t.Fatal(err)
	}
	return sessions
}

// Append proposes and commits an entry.
func (l *Log) Append(t testing.TB, e *shardpb.Entry) (sessions []uint64) {
	l.Propose(e)
	return l.Commit(t)
}

// Accept commits an entry with spans of the log's own region, and returns it.
func (l *Log) Accept(t testing.TB, spans ...event.Span) *shardpb.Entry {
	e := l.Next()
	e.Accepted = Pack(spans...)
	for i := range spans {
		l.Applied.Add(dedupe.KeyOf(spans[i].Source, spans[i].FirstSeq), &spans[i], l.Region, event.Millis(e.Closed))
	}
	l.Append(t, e)
	return e
}

// Span returns the events [from, to) of a source. Each has its seq for an actor.
func Span(source string, from, to int) event.Span {
	var events []event.Event
	for seq := from; seq < to; seq++ {
		events = append(events, event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: uint64(seq)})
	}
	return event.NewSpan(source, uint64(from), events)
}

// Pack returns spans as an entry holds them.
func Pack(spans ...event.Span) (packed []byte) {
	for i := range spans {
		packed = ledger.AppendSpan(packed, &spans[i])
	}
	return packed
}

// Count returns the number of events in packed spans.
func Count(packed []byte) (events int) {
	_ = ledger.EachSpan(packed, func(s *event.Span) error {
		events += s.Count
		return nil
	})
	return events
}

// WantPanic fails the test unless fn trips an assertion.
func WantPanic(t testing.TB, what string, fn func()) {
	t.Helper()
	defer func() {
		t.Helper()
		if _, asserted := recover().(string); !asserted {
			t.Errorf("no assertion caught %s", what)
		}
	}()
	fn()
}
