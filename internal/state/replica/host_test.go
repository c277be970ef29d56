package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/refusal"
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
	if _, err := g.read(); refusal.ReasonOf(err) != refusal.Elsewhere || len(g.candidacy) > 0 || g.host.Status()[0].State != "catching_up" {
		t.Fatalf("while catching up: %v, %v, %v", err, g.candidacy, g.host.Status()[0])
	}
	g.ready(10 * time.Second)
}

func TestALaggingRangeAnswersButGivesWay(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.speed = 0
	g.Run(10 * time.Second)
	g.speed = 2
	g.Run(time.Second)
	if got, err := g.read(); err != nil || g.Now()-got.Watermarks.Least() < 8000 || g.candidacy[0].Fitness != lease.Lagging {
		t.Fatalf("%v, %v, %v", got.Watermarks, err, g.candidacy)
	}
	g.Run(10 * time.Second)
	if g.checkLevel(); g.candidacy[0].Fitness == lease.Lagging {
		t.Error("it has caught up, but still gives way")
	}
}

func TestAStandbyThatMissedSecondsWaitsToBidFirst(t *testing.T) {
	g := newRig(t)
	g.leases.term.Store(0)
	g.start().ready(2 * time.Second)
	for range 2 { // after the load, and after a gap
		if g.Run(8 * time.Second); g.candidacy[0].Fitness != lease.OutOfStep {
			t.Fatalf("fitness %d before it could have crossed the scale", g.candidacy[0].Fitness)
		}
		if g.Run(4 * time.Second); g.candidacy[0].Fitness != lease.InStep {
			t.Fatalf("fitness %d after it had", g.candidacy[0].Fitness)
		}
		g.host.slots[0].Load().pricing.steppedAt -= 3 * time.Second
	}
}

func TestAStandbyThatMissedASurgeDoesNotClimbItAgain(t *testing.T) {
	g := newRig(t).quiet()
	g.leases.term.Store(0)
	g.start().ready(2 * time.Second)
	load := g.candidacy[stadium.Range(cluster.Ranges)].Load
	g.speed, g.perEntry = 0, 10
	g.Run(10 * time.Second)
	g.speed = 1000
	g.Run(1500 * time.Millisecond)
	g.leases.term.Store(1)
	p, err := g.host.Multiplier(stadium)
	if err != nil || p.Value != 50 || g.candidacy[stadium.Range(cluster.Ranges)].Load == load {
		t.Fatalf("got %+v, %v, under %v; want 5.0, under a new load", p, err, g.candidacy)
	}
}

// If the publisher is dead any bid wins, and this one would bring back the price from before the surge.
func TestAStandbyDoesNotBidWhileItCatchesUp(t *testing.T) {
	for _, leased := range []bool{false, true} { // a lease may be granted before it hears how far behind it is
		g, id := newRig(t).quiet(), stadium.Range(cluster.Ranges)
		g.leases.term.Store(0)
		g.start().ready(2 * time.Second).Run(time.Second)
		load := g.candidacy[id].Load
		g.speed, g.perEntry = 0, 10
		if g.Run(10 * time.Second); leased {
			g.leases.term.Store(1)
		}
		g.speed = 2
		g.Run(300 * time.Millisecond)
		if !g.RunUntil(15*time.Second, func() bool { return g.candidacy[id].Load != 0 }) || g.candidacy[id].Load == load {
			t.Fatalf("leased %t: it bids %v, and its old prices have load %d", leased, g.candidacy, load)
		}
		g.leases.term.Store(1)
		if p, err := g.host.Multiplier(stadium); err != nil || p.Value != 50 {
			t.Fatalf("leased %t: got %+v, %v; want 5.0", leased, p, err)
		}
	}
}

// A replica of the log that is itself catching up names an old head, so the range takes itself to be level.
func TestANewOwnerWaitsUntilItHasSeenWhatTheLastHad(t *testing.T) {
	g, id := newRig(t).quiet(), stadium.Range(cluster.Ranges)
	g.Run(time.Second)
	g.hidden, g.perEntry = g.Now(), 0
	g.Run(time.Second)
	g.perEntry = 10
	g.Run(10 * time.Second)
	g.leases.floor.Store(int64(g.Now()))
	g.start()
	seen, _ := g.subscribe()
	priced := func() bool { _, err := g.host.Multiplier(stadium); return err == nil }
	if g.RunUntil(10*time.Second, priced) || !g.host.Ready() || g.candidacy[id].Load != 0 {
		t.Fatalf("behind the last owner: priced %t, ready %t, bids %v", priced(), g.host.Ready(), g.candidacy)
	}
	g.hidden = 0
	g.RunUntil(2*time.Second, priced)
	if p, err := g.host.Multiplier(stadium); err != nil || p.Value != 50 || len(*seen) == 0 || (*seen)[0].Value != 50 {
		t.Fatalf("got %+v, %v, and streamed %+v; want 5.0", p, err, *seen)
	}
}

func TestAStandbyThatCatchesUpWithAStalledLogStartsAfresh(t *testing.T) {
	g := newRig(t).quiet()
	g.leases.term.Store(0)
	g.start().ready(2 * time.Second).Run(time.Second)
	g.hidden, g.perEntry = g.Now(), 10
	g.Run(20 * time.Second)
	g.hidden = g.Now() - 10_000
	g.Run(1200 * time.Millisecond)
	g.leases.term.Store(1)
	if p, err := g.host.Multiplier(stadium); err != nil || p.Value != 50 {
		t.Fatalf("got %+v, %v; want 5.0", p, err)
	}
}

// The publisher has gone on climbing meanwhile, and no floor says so.
func TestAStandbyThatSleptWhileTheLogStoodStillStartsAfresh(t *testing.T) {
	g, id := newRig(t).quiet(), stadium.Range(cluster.Ranges)
	g.leases.term.Store(0)
	g.start().ready(2 * time.Second).Run(5 * time.Second)
	g.perEntry = 100
	g.Run(time.Second)
	g.stalled = [shards]bool{true, true}
	load, stepped := g.candidacy[id].Load, &g.host.slots[id].Load().pricing.steppedAt
	*stepped += time.Hour // no step is due
	g.Run(7 * time.Second)
	*stepped -= time.Hour
	g.Run(200 * time.Millisecond)
	g.leases.term.Store(1)
	if p, err := g.host.Multiplier(stadium); err != nil || p.Value != 50 || g.candidacy[id].Load == load || g.candidacy[id].Load == 0 {
		t.Fatalf("got %+v, %v, under %v; want 5.0, under a new load", p, err, g.candidacy)
	}
}

func TestPricesAreSteadyOnlyAfterTenStepsWithTheTwinsEvents(t *testing.T) {
	g := newRig(t)
	g.twinAt = g.Now()
	g.start().ready(2 * time.Second).Run(20 * time.Second)
	if _, err := g.host.Multiplier(stadium); err != nil || g.candidacy[0].Steady {
		t.Fatalf("in a cut: %v, %v", err, g.candidacy)
	}
	g.twinAt = 0
	if steady := func() bool { return g.candidacy[0].Steady }; g.RunUntil(8*time.Second, steady) || !g.RunUntil(4*time.Second, steady) {
		t.Fatalf("after the heal: %v", g.candidacy)
	}
}

func TestIdleCellsAreForgottenOnlyUnderANewLoad(t *testing.T) {
	g := newRig(t).quiet().start().ready(2 * time.Second)
	id := stadium.Range(cluster.Ranges)
	g.Run(time.Second)
	load, next := g.candidacy[id].Load, stadium
	var first event.Cell
	for wave := 0; g.candidacy[id].Load == load; wave++ {
		if p, err := g.host.Multiplier(first); wave > 0 && (err != nil || p.Version == 0) || wave > 4 {
			t.Fatalf("after %d waves of new cells, and under the same load, the first has %+v, %v", wave, p, err)
		}
		var requests []event.Event
		for ; len(requests) < 5000; next += 1 << 18 {
			if next.Range(cluster.Ranges) == id {
				requests = append(requests, event.Event{Time: g.Now(), Cell: next, Kind: event.RideRequest})
			}
		}
		first = cmp.Or(first, requests[0].Cell)
		g.log[0] = append(g.log[0], entry{g.Now() + 1, requests})
		g.Run(30 * time.Minute)
	}
	if p, err := g.host.Multiplier(first); err != nil || p.Version != 0 || p.Value != 10 {
		t.Fatalf("under the new load it has %+v, %v", p, err)
	}
}

// It could otherwise be handed the lease on its return, before its next step starts its prices afresh.
func TestAStandbyThatIsCutOffFromTheLogIsOutOfStep(t *testing.T) {
	g := newRig(t)
	g.leases.term.Store(0)
	g.start().ready(2 * time.Second)
	g.Run(12 * time.Second)
	g.speed = 0
	if g.Run(10 * time.Second); g.candidacy[0].Fitness == lease.InStep {
		t.Fatal("it bids as if it had the publisher's prices")
	}
}

func TestOnlyAPriceAtRestHasTheLatestWatermark(t *testing.T) {
	g := newRig(t).quiet().start().ready(2 * time.Second)
	g.perEntry = 10
	oldest := func(d time.Duration) (age event.Millis) {
		for range d / (100 * time.Millisecond) {
			g.Run(100 * time.Millisecond)
			p, _ := g.host.Multiplier(stadium)
			age = max(age, g.Now()-p.Watermark)
		}
		return age
	}
	if rising, _, resting := oldest(3*time.Second), oldest(10*time.Second), oldest(3*time.Second); rising < 900 || resting > 200 {
		t.Errorf("watermarks up to %d ms old while rising, and %d at rest", rising, resting)
	}
}

func TestANewCellIsNotAtRestBeforeItsFirstStep(t *testing.T) {
	g := newRig(t).quiet().start().ready(2 * time.Second)
	g.Run(time.Second)
	calm := g.Now()
	g.perEntry = 10
	for range 10 {
		g.Run(100 * time.Millisecond)
		if p, _ := g.host.Multiplier(stadium); p.Version == 0 && p.Watermark > calm {
			t.Fatalf("%+v vouches for 1.0 after the crowd came at %d", p, calm)
		}
	}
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

func TestAWrongClockOnlyDelaysServing(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		g := newRig(t)
		g.Run(time.Minute)
		g.Skew, g.speed = skew, 3
		if g.start().Run(25 * time.Second); g.host.Ready() {
			t.Fatalf("skew %v: serving while far behind", skew)
		}
		g.ready(10*time.Second + settleTime).checkLevel()
		g.Skew = 0
		g.Run(3 * time.Second)
		g.checkLevel()
		if p, err := g.host.Multiplier(stadium); err != nil || g.Now()-p.Watermark > 1500 {
			t.Errorf("skew %v: pricing didn't follow the clock back: %+v, %v", skew, p, err)
		}
	}
}

func TestAStrandedRangeStopsAnswering(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(interval)
	(*sink)(g.host).Stranded(stadium.Range(cluster.Ranges), 0)
	if _, err := g.read(); refusal.ReasonOf(err) != refusal.Elsewhere {
		t.Fatal(err)
	}
	g.ready(5 * time.Second).checkLevel()
}

func TestADemotedRangeLingersAndKeepsItsCheckpoint(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(interval)
	loads := g.candidacy
	g.place(plan.Range{Replicas: []string{"b", "c"}, Keepers: []string{"a"}})
	g.Run(linger / 2)
	if g.checkLevel(); len(g.candidacy) > 0 {
		t.Error("it still asks for leases")
	}
	g.Run(linger)
	if _, err := g.read(); err == nil || g.host.Status()[0].State != "keeping" {
		t.Fatal(g.host.Status()[0])
	}
	g.place(plan.Range{Replicas: []string{"a", "b"}})
	g.Run(time.Second)
	if g.checkLevel(); len(g.candidacy) != cluster.Ranges || g.candidacy[0].Load == loads[0].Load {
		t.Errorf("prices were started afresh under loads %v, after %v", g.candidacy, loads)
	}
}

func TestUnsavedEventsAreBounded(t *testing.T) {
	g := newRig(t)
	g.maxUnsaved, g.perEntry = 1<<20, 200
	g.start().ready(2 * time.Second)
	over := func() bool {
		r := g.host.slots[stadium.Range(cluster.Ranges)].Load()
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

func TestAMultiplierIsFenced(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(10 * time.Second)
	if p, err := g.host.Multiplier(stadium); err != nil || p.Epoch != 1 || p.Value <= 10 {
		t.Fatalf("%+v, %v", p, err)
	}
	for name, c := range map[string]struct {
		meanwhile func()
		want      refusal.Reason
	}{
		"the lease runs out":           {func() { g.leases.term.Store(0) }, refusal.Elsewhere},
		"it is lost and granted again": {func() { g.leases.term.Store(3) }, refusal.Elsewhere},
		"the zone is handed over":      {func() { g.leases.twinOwns.Store(true) }, refusal.NotOwner},
	} {
		g.leases.term.Store(1)
		g.leases.twinOwns.Store(false)
		g.leases.onRight = c.meanwhile
		if p, err := g.host.Multiplier(stadium); refusal.ReasonOf(err) != c.want {
			t.Errorf("%s during the read: %+v, %v", name, p, err)
		}
	}
}

func (g *rig) subscribe() (seen *[]Publication, cancel func()) {
	seen = new([]Publication)
	return seen, g.host.Subscribe(func(batch []Publication) { *seen = append(*seen, batch...) })
}

func TestSubscribersSeeEachStepOnceASecond(t *testing.T) {
	g := newRig(t).quiet().start().ready(2 * time.Second)
	seen, _ := g.subscribe()
	g.Run(12 * time.Second) // each range finds its slot
	g.perEntry = 10
	g.Run(20 * time.Second)
	if len(*seen) != 8 {
		t.Fatalf("from 1.0 to 5.0 takes 8 steps: %+v", *seen)
	}
	for i, p := range (*seen)[1:] {
		if before := (*seen)[i]; p.Published != before.Published+1000 || p.Previous != before.Value || p.Version <= before.Version {
			t.Errorf("%+v came after %+v", p, before)
		}
	}
}

func TestAQuoteCarriesTheTimeOfItsInputs(t *testing.T) {
	for late := range time.Duration(10) {
		g := newRig(t)
		g.Run(time.Second + late*slot)
		g.start().ready(2 * time.Second)
		if first, _ := g.host.Multiplier(stadium); first.Published != g.Now() {
			t.Errorf("priced at %d, but says %d", g.Now(), first.Published)
		}
	}
}

func TestSubscribersAreToldOfEachNewEpoch(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	g.Run(20 * time.Second) // the price is at rest
	seen, cancel := g.subscribe()
	var epochs []uint64
	for _, change := range []func(){
		func() {},
		func() { g.leases.term.Store(0) },
		func() { g.leases.term.Store(2) },
		func() { g.leases.zoneTerm.Store(2) },
		func() { g.leases.twinOwns.Store(true); g.leases.zoneTerm.Store(3) },
		func() { cancel(); g.leases.twinOwns.Store(false); g.leases.zoneTerm.Store(4) },
	} {
		change()
		g.Run(time.Second)
	}
	for _, p := range *seen {
		epochs = append(epochs, uint64(p.Epoch))
	}
	if want := []uint64{1, 2, 2<<32 | 2}; !slices.Equal(slices.Compact(epochs), want) {
		t.Errorf("saw epochs %x, want %x", epochs, want)
	}
}

func TestReadersRunBesideTheActor(t *testing.T) {
	g := newRig(t).start().ready(2 * time.Second)
	host, start, id := g.host, g.TrueTime(), stadium.Range(cluster.Ranges)
	var readers sync.WaitGroup
	for i := range event.Millis(4) {
		readers.Go(func() {
			defer host.Subscribe(func([]Publication) {})()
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
				_, _, _ = host.Scan(id, 0, 10)
				_, _ = host.Multiplier(stadium)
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

// Wherever in the second it falls, a pause as long as a rescale may make leaves no multiplier partial.
func TestAMovingPriceOutlastsAPauseOfTheLog(t *testing.T) {
	for phase := range time.Duration(10) {
		g := newRig(t).quiet().start().ready(2 * time.Second)
		g.Run(12 * time.Second)
		g.perEntry = 10
		g.Run(2*time.Second + phase*slot)
		var oldest event.Millis
		for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += 10 * time.Millisecond {
			g.stalled[1] = elapsed < time.Second
			g.Run(10 * time.Millisecond)
			p, _ := g.host.Multiplier(stadium)
			oldest = max(oldest, g.Now()-p.Watermark)
		}
		if oldest > 1750 {
			t.Errorf("a watermark was %d ms old", oldest)
		}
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
		"a restart of the region":     {self: plan.Member{Warming: true}, other: plan.Member{Warming: true}},
		"a move from a dead node":     {goal: []string{"a", "b", "c"}, other: plan.Member{Down: true}},
		"a plan from before the stop": {},
	} {
		c.self.Name, c.other.Name = "a", "b"
		g, got := newRig(t).start(), false
		g.host.cfg.Courtesy = func() func() { return func() { got = true } }
		giveWay := g.host.courtesy(0)
		g.Tell(addr(actor.State), &plan.View{Local: &plan.Plan{Members: []plan.Member{c.self, c.other},
			Ranges: slices.Repeat([]plan.Range{{Replicas: []string{"b", "a"}, Goal: c.goal}}, cluster.Ranges)}})
		g.Run(time.Second)
		if giveWay(); got != c.want {
			t.Errorf("%s: gives way is %v", name, got)
		}
	}
}
