package replica

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestARestartReplaysOnlyTheTail(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(3 * time.Minute)
	g.checkLevel()
	g.start().ready(time.Second).checkLevel()
	if limit := 16 * 10 * shards; g.replayed > limit {
		t.Errorf("replayed %d events, more than the %d of one interval", g.replayed, limit)
	}
}

func TestWatermarksAreThoseOfTheSlowestShard(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.stalled[1] = true
	g.Run(10 * time.Second)
	closed := g.log[1][len(g.log[1])-1].closed
	if got, err := g.read(); err != nil || got.Watermarks != (Watermarks{event.West: closed, event.East: closed - twinLag}) {
		t.Errorf("got %v, %v with a shard stalled at %d", got.Watermarks, err, closed)
	}
}

func TestNothingIsServedUntilLevel(t *testing.T) {
	g := newRig(t)
	g.Run(time.Minute)
	g.speed = 3
	g.start().Run(25 * time.Second)
	if _, err := g.read(); refusal.ReasonOf(err) != refusal.Elsewhere || g.host.Status()[0].State != "catching_up" {
		t.Fatalf("while catching up: %v, %v", err, g.host.Status()[0])
	}
	g.ready(10 * time.Second)
}

func TestALaggingRangeStillAnswers(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.speed = 0
	g.Run(10 * time.Second)
	g.speed = 2
	g.Run(time.Second)
	if got, err := g.read(); err != nil || g.Now()-got.Watermarks.Least() < 8000 {
		t.Fatalf("%v, %v", got.Watermarks, err)
	}
	g.Run(10 * time.Second)
	g.checkLevel()
}

func TestNothingIsServedOrSavedUntilEveryShardHasSpoken(t *testing.T) {
	g := newRig(t)
	g.stalled[1] = true
	g.start().Run(3 * interval)
	if g.host.Ready() || g.host.Status()[0].CheckpointMs != 0 {
		t.Fatal(g.host.Status()[0])
	}
	g.stalled[1] = false
	g.ready(time.Second).checkLevel()
}

// Twins that can't exchange entries, as after a power cut of both, are counted with none merged.
func TestAnAddedLogThatHasMergedNothingKeepsNoRangeFromBeingReady(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	for _, r := range g.host.running {
		g.host.extend(r, shards+1)
		r.at[shards].TwinClosed = 0
		r.floors = nil // as after a load
	}
	if !g.host.Ready() {
		t.Error(g.host.Status())
	}
}

func TestAnAddedLogThatHasMergedNothingTakesNoWatermarkBack(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	r := g.host.running[0]
	before := r.watermarks(event.East)
	g.host.extend(r, shards+1)
	first := feed.Position{Incarnation: 1, Closed: r.at[shards].Closed + 1}
	(*sink)(g.host).Apply(feed.Frame{Shard: shards, Through: first, Parts: []feed.Part{{Range: r.id}}})
	if after := r.watermarks(event.East); r.at[shards].TwinClosed != 0 || after != before {
		t.Errorf("at %+v in the added log, the watermarks went from %v to %v", r.at[shards], before, after)
	}
}

func TestAWrongClockOnlyDelaysServing(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		g := newRig(t)
		g.Run(time.Minute)
		g.Skew, g.speed = skew, 3
		if g.start().Run(25 * time.Second); g.host.Ready() {
			t.Fatalf("skew %v: serving while far behind", skew)
		}
		g.ready(10*time.Second + timing.Failover).checkLevel()
		g.Skew = 0
		g.Run(3 * time.Second)
		g.checkLevel()
	}
}

// It can't be told from a log that has run ahead.
func TestALogThatStandsStillAheadOfTheClockIsNotServed(t *testing.T) {
	g := newRig(t)
	g.Run(time.Minute)
	g.Skew = -time.Hour
	g.start().ready(30 * time.Second)
	g.stalled[1] = true
	if g.Run(timing.Fresh); g.host.Ready() {
		t.Fatal("serving a present that is an hour ahead of the clock")
	}
}

func TestAClockThatWasAheadLeavesThePresentWhereTheLogHasIt(t *testing.T) {
	for _, ahead := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, time.Hour} {
		g := newRig(t)
		g.Run(2 * time.Minute)
		g.start().ready(10 * time.Second)
		g.Skew = ahead
		g.Run(5 * time.Second)
		g.Skew = 0
		g.Run(200 * time.Millisecond)
		want, _ := g.read()
		r := g.host.lockServing(cluster.RangeOf(stadium))
		if priced, _ := r.windows.Distinct(stadium); uint64(priced.Riders[0]) != want.Windows[0].Riders {
			t.Errorf("after %v, a price would be made of %d riders, and the last minute has %d", ahead, priced.Riders[0], want.Windows[0].Riders)
		}
		r.mu.Unlock()
	}
}

func TestAStrandedRangeStopsAnswering(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(interval)
	(*sink)(g.host).Stranded(cluster.RangeOf(stadium), 0, 0)
	if _, err := g.read(); refusal.ReasonOf(err) != refusal.Elsewhere {
		t.Fatal(err)
	}
	g.ready(5 * time.Second).checkLevel()
}

// A disk from after a backup gives the range an entry, which the restored log then goes on without.
func TestWhatALogWithoutALeaderGaveIsServedAndCanBeTakenBack(t *testing.T) {
	id := cluster.RangeOf(stadium)
	for name, refuse := range map[string]func(*sink, feed.Position){
		"whole": func(s *sink, _ feed.Position) { s.Stranded(id, 0, 0) },
		"overridden": func(s *sink, at feed.Position) {
			s.Apply(feed.Frame{Through: at, Parts: []feed.Part{{Range: id, Astray: true}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t).start().ready(2 * time.Second)
			g.Run(interval)
			g.stalled[0] = true
			later, trip := g.at[id][0], event.Event{Time: g.TrueTime(), Cell: stadium, Kind: event.TripCompleted}
			later.Closed++
			(*sink)(g.host).Apply(feed.Frame{Through: later, Dated: true, Parts: []feed.Part{{Range: id, Events: [][]event.Event{{trip}}}}})
			trips := func() uint64 {
				got, err := g.read()
				if err != nil {
					t.Fatal(err)
				}
				return got.Shards.Totals().ByKind[event.TripCompleted]
			}
			if g.Run(2 * interval); trips() != 1 {
				t.Fatal("the entry isn't served")
			}
			refuse((*sink)(g.host), later)
			g.stalled[0] = false
			if g.ready(5 * time.Second).checkLevel(); trips() != 0 {
				t.Fatal("the entry is still served")
			}
			if g.host.slots[id].Load().origin.At.Least() == 0 {
				t.Fatal("the checkpoint was given up")
			}
		})
	}
}

func TestAGapWhoseResendsMayCountTwiceIsListedForGood(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	id := cluster.RangeOf(stadium)
	next := g.at[id][0]
	next.Closed++
	old := gaps.Union(gaps.Accepted(event.East, 10), gaps.Of(event.East, 20, 30))
	(*sink)(g.host).Apply(feed.Frame{Through: next, Integrity: feed.Integrity{Gaps: old}, Parts: []feed.Part{{Range: id}}})
	if got, err := g.read(); err != nil || len(got.Gaps) != 1 || !got.Gaps[0].MayCountTwice {
		t.Errorf("the read lists %v, %v", got.Gaps, err)
	}
}

func TestADemotedRangeLingersAndKeepsItsCheckpoint(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(interval)
	g.place(plan.Range{Replicas: []string{"b", "c"}, Keepers: []string{"a"}})
	g.Run(linger / 2)
	g.checkLevel()
	locked, _ := g.host.Lock(0)
	if locked.Unlock(); !locked.Retired() {
		t.Error("it would still ask for leases")
	}
	g.Run(linger)
	if _, err := g.read(); err == nil || g.host.Status()[0].State != "keeping" {
		t.Fatal(g.host.Status()[0])
	}
	g.place(plan.Range{Replicas: []string{"a", "b"}})
	g.Run(time.Second)
	g.checkLevel()
}

func TestUnsavedEventsAreBounded(t *testing.T) {
	g := newRig(t)
	g.maxUnsaved, g.perEntry = 1<<20, 200
	g.start().ready(2 * time.Second)
	over := func() bool {
		r := g.host.slots[cluster.RangeOf(stadium)].Load()
		return r != nil && r.unsavedBytes() > 2*g.maxUnsaved
	}
	g.full.On()
	if g.RunUntil(time.Minute, over) {
		t.Fatal("memory grew past the limit on a full disk")
	}
	if got, err := g.read(); err != nil || g.Now()-got.Watermarks.Least() < 10_000 {
		t.Fatalf("a paused range should answer with old watermarks: %v, %v", got.Watermarks, err)
	}
	g.full.Off()
	g.Run(2 * interval)
	g.checkLevel()
}

// One log waits for a node, so the range can't be saved, and the other goes on giving it events.
func TestARangeThatALogKeepsFromBeingSavedIsStillServedAtTheLimit(t *testing.T) {
	g, id := newRig(t), cluster.RangeOf(stadium)
	g.maxUnsaved, g.perEntry = 1<<20, 200
	g.start().ready(2 * time.Second)
	g.stalled[0] = true
	g.at[id][0].Closed++
	(*sink)(g.host).Apply(feed.Frame{Through: g.at[id][0], Dated: true, Parts: []feed.Part{{Range: id}}})
	r := g.host.slots[id].Load()
	if g.RunUntil(time.Minute, func() bool { _, err := g.read(); return err != nil || r.unsavedBytes() > 2*g.maxUnsaved }) {
		t.Fatalf("the range is not served, or has grown past the limit: %v", g.host.Status())
	}
	if !r.paused {
		t.Fatal("the limit was not reached")
	}
	g.stalled[0] = false
	g.Run(4 * interval)
	g.checkLevel()
}

// One log is dormant, and the other goes on giving events.
func TestARangeThatFollowsADormantLogIsSavedOnlyForWantOfMemory(t *testing.T) {
	g, id := newRig(t), cluster.RangeOf(stadium)
	g.maxUnsaved = 4 << 20
	g.start().ready(2 * time.Second)
	g.stalled[0] = true
	g.at[id][0].Closed++
	dormant := g.at[id][0]
	(*sink)(g.host).Apply(feed.Frame{Through: dormant, Integrity: feed.Integrity{Unconfirmed: true}, Parts: []feed.Part{{Range: id}}})
	saved := func() bool {
		m := g.host.reports[id].Saved
		return m != nil && m.At[0].Closed == dormant.Closed
	}
	if g.RunUntil(2*interval, saved) {
		t.Fatal("a routine checkpoint rests on the dormant life")
	}
	g.perEntry = 200
	r := g.host.slots[id].Load()
	if g.RunUntil(5*time.Minute, func() bool { return r.paused || saved() }); !saved() {
		t.Fatalf("the range was not saved in time: %v", g.host.Status())
	}
}

func TestTheLogsAreWarnedBeforeRangesStopForTheirCheckpoints(t *testing.T) {
	g := newRig(t)
	g.maxUnsaved, g.perEntry = 4<<20, 200
	g.start().ready(2 * time.Second)
	g.full.On()
	if !g.RunUntil(5*time.Minute, func() bool { return g.strained }) {
		t.Fatal("no warning came")
	}
	g.Run(2 * time.Second)
	g.checkLevel()
	g.full.Off()
	if g.Run(2 * interval); g.strained {
		t.Error("the warning outlasted a checkpoint")
	}
}

func TestReadersRunBesideTheActor(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	host, start, id := g.host, g.TrueTime(), cluster.RangeOf(stadium)
	var readers sync.WaitGroup
	for i := range event.Millis(4) {
		readers.Go(func() {
			for mark := start; mark < start+40_000; mark += 300 {
				var got Reading
				host.Await(context.Background(), id, mark)
				if err := host.Read(stadium, (mark - 5000*i).Second(), &got); err != nil || got.Watermarks.Least() < mark {
					t.Errorf("after awaiting %d: %v, %v", mark, got.Watermarks, err)
				}
				total := got.Shards.Totals().ByKind[event.RideRequest]
				if atLeast := uint64(got.Watermarks[event.West]-actortest.Epoch)/100*shards + shards; total < atLeast {
					t.Errorf("%d events under a watermark that promises %d", total, atLeast)
				}
				_, _ = host.Scan(id, 0, 10)
				host.Status()
			}
		})
	}
	g.Run(41 * time.Second)
	readers.Wait()
}

func TestAwaitEndsWithItsContext(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	if g.host.Await(ctx, 0, endOfTime); len(g.host.slots[0].Load().waiters) > 0 {
		t.Error("the waiter was left behind")
	}
}

func TestALoadGivesWayOnlyWhileOthersServeTheRange(t *testing.T) {
	for name, c := range map[string]struct {
		self, other plan.Member
		goal        []string
		want        bool
	}{
		"a move":                      {goal: []string{"a", "b", "c"}, want: true},
		"a restart":                   {self: plan.Member{Warming: true}, want: true},
		"a restart of the region":     {self: plan.Member{Warming: true}, other: plan.Member{Warming: true, Cold: true}},
		"its standbys":                {self: plan.Member{Warming: true}, other: plan.Member{Warming: true}, want: true},
		"a move from a dead node":     {goal: []string{"a", "b", "c"}, other: plan.Member{Down: true}},
		"a plan from before the stop": {},
	} {
		c.self.Name, c.other.Name = "a", "b"
		g, got := newRig(t).start(), false
		g.host.cfg.Background = func() func() { return func() { got = true } }
		giveWay := g.host.cfg.Background.While(g.host.canWait(0))
		g.Tell(addr(actor.State), &plan.View{Local: &plan.Plan{Members: []plan.Member{c.self, c.other},
			Ranges: slices.Repeat([]plan.Range{{Replicas: []string{"b", "a"}, Goal: c.goal}}, cluster.Ranges)}})
		g.Run(time.Second)
		if giveWay(); got != c.want {
			t.Errorf("%s: gives way is %v", name, got)
		}
	}
}
