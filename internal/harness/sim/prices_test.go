//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// crowd sends a hundred people to a cell.
func (r *run) crowd(g *region, cell event.Cell, kind event.Kind) { r.crowdAt(g, cell, kind, r.Now()) }

func (r *run) crowdAt(g *region, cell event.Cell, kind event.Kind, at event.Millis) {
	r.crowdOf(100, g, cell, kind, at)
}

func (r *run) crowdOf(people uint64, g *region, cell event.Cell, kind event.Kind, at event.Millis) []*audit.Fact {
	s := &source{name: fmt.Sprint("crowd-", kind, "-", at), routed: true}
	for actor := range people {
		s.facts = append(s.facts, r.ledger.Add(event.Event{Time: at, Cell: cell, Kind: kind, Actor: actor}))
	}
	r.send(s, 0, len(s.facts), g.id)
	return s.facts
}

// awaitPrice waits for a region's first multiplier of a cell.
func (g *region) awaitPrice(cell event.Cell) (got board.Publication) {
	g.run.await(func() (err error) {
		for _, n := range g.nodes {
			if got, err = n.Prices.Multiplier(cell); err == nil {
				return nil
			}
		}
		return fmt.Errorf("%s doesn't price %v", g.id, cell)
	})
	return got
}

func (g *region) expectPrice(cell event.Cell, want rule.Hundredths) {
	if got := g.awaitPrice(cell); got.Value != want {
		g.run.fail(fmt.Errorf("%s published %+v, not %d tenths", g.id, got, want))
	}
}

// The new owner used to step down from the 5.0 that it had kept through the cut.
func TestZoneMovedAfterACutKeepsItsPrice(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.wildClocks = false }, func(r *run, _, _ *region) {
		const cell = event.Cell(0x892a100d2c3ffff + 2<<18)
		owner := r.regions[r.shape.cluster.Home(cell.Zone())]
		r.crowd(owner, cell, event.RideRequest)
		r.pass(15 * time.Second)
		owner.expectPrice(cell, 500)
		heal := cutRegions(owner, 0)
		r.crowd(owner, cell, event.DriverAvailable)
		r.pass(15 * time.Second)
		owner.expectPrice(cell, 100)
		heal()
		owner.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func() {})
		owner.twin().expectPrice(cell, 100)
	})
}

// A publisher that doesn't hear of a handover goes on until its lease ends, and the twin must wait for that.
func TestZoneMovesOnlyOnceAPublisherThatIsCutOffHasStopped(t *testing.T) {
	scenario(t, 6, func(s *shape) { s.wildClocks, s.cluster.Lease = false, 2*time.Second }, func(r *run, east, west *region) {
		for _, g := range []*region{east, west, east, west} {
			r.await(r.unhealthy)
			r.pass(15 * time.Second) // so that prices are steady
			publisher := g.find(g.plan.Ranges[0].Replicas[0])
			heal := r.Network.Sever(func(from, to *world.Machine) bool { return from != to && to == publisher.Machine })
			for _, home := range []event.Region{east.id, west.id} {
				g.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(zone.AllOf(home))}}, func() {})
			}
			for range 100 {
				r.readSomething()
				r.pass(20 * ms)
			}
			heal()
			r.await(r.ordersUnfinished)
		}
	})
}

// oneCell plays a script in calm weather, in the region that owns a cell, with its plan left to the script.
func oneCell(t *testing.T, script func(r *run, g *region, cell event.Cell, id event.Range), bends ...func(*shape)) {
	scenario(t, 3, func(s *shape) {
		s.wildClocks, s.weather, s.cluster.Lease, s.cluster.MaxAge = false, world.Weather{}, 2*time.Second, time.Hour
		for _, bend := range bends {
			bend(s)
		}
	}, func(r *run, _, _ *region) {
		const cell = event.Cell(0x892a100d2c3ffff + 2<<18)
		g := r.regions[r.shape.cluster.Home(cell.Zone())]
		defer stopCoordinator(g, 0)()
		script(r, g, cell, r.shape.cluster.RangeOf(cell))
	})
}

// swapReplicas has the plan prefer a range's other replica.
func (g *region) swapReplicas(id event.Range) {
	next := g.plan.Successor()
	next.Ranges[id].Replicas = []string{next.Ranges[id].Replicas[1], next.Ranges[id].Replicas[0]}
	g.adopt(next)
	for _, n := range g.nodes {
		g.exchange(n)
	}
}

// Each replica used to step at its own moments, and in a swing they were a few steps apart.
func TestAPlannedHandoverMovesNoPrice(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		var last board.Publication
		handovers, surged := 0, 0
		for tick := range 22_000 { // the first swap moves nothing if the standby won the first lease
			if r.pass(5 * ms); r.Chance(0.01) { // they are about to leave the longest window
				r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
			}
			if tick%2000 == 1000 {
				g.swapReplicas(id)
			}
			for _, n := range g.nodes {
				got, err := n.Prices.Multiplier(cell)
				if err != nil {
					continue
				}
				if last.Epoch != 0 && got.Value != last.Value && got.Previous != g.valueBefore(got, last) {
					r.fail(fmt.Errorf("price jumped: %s published %+v after %+v", n.Name, got, last))
				}
				if last.Epoch != 0 && got.Epoch != last.Epoch {
					if handovers++; got.Value > 100 {
						surged++
					}
				}
				last = got
			}
		}
		if handovers < 10 || surged < 3 {
			r.fail(fmt.Errorf("only %d handovers, %d of them in a surge", handovers, surged))
		}
	})
}

// valueBefore follows the history from the last price that was read, as no read may give one that was made just before a handover.
func (g *region) valueBefore(got, last board.Publication) rule.Hundredths {
	value, version := last.Value, last.Version
	if got.Epoch != last.Epoch && got.Version > version+1 {
		for _, p := range g.publications(got.Cell, 0) {
			if p.Version == version+1 && p.Version < got.Version && p.Previous == value {
				value, version = p.Value, p.Version
			}
		}
	}
	return value
}

// Every message comes again up to a second later, so the log hears from a holder that has just let go.
func TestAFormerHoldersStepsAreFencedOff(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		r.Network.Weather = world.Weather{Straggle: 1, StraggleFor: time.Second}
		for range 8 {
			for range 30 {
				if r.pass(100 * ms); r.Chance(0.3) {
					r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
				}
			}
			g.swapReplicas(id)
		}
	})
}

// Each time that it died with the lease, the range would go unpublished until that had run out.
func TestAReplicaThatKeepsFailingIsNotHandedTheLease(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		s.wildClocks, s.weather, s.cluster.Lease = false, world.Weather{}, 2*time.Second
	}, func(r *run, east, _ *region) {
		defer stopCoordinator(east, 0)()
		preferred := east.find(east.plan.Ranges[0].Replicas[0])
		for round := range 4 {
			if round%2 == 0 {
				preferred.Freeze(3 * time.Second)
				r.pass(3 * time.Second)
			} else {
				preferred.Kill()
				r.pass(3 * time.Second)
				preferred.start()
			}
			if r.pass(7 * time.Second); preferred.RangeStatus()[0].PublisherTerm != 0 {
				r.fail(fmt.Errorf("it has the lease 7 s after fault %d", round))
			}
		}
	})
}

// It is never so far behind as to count as lagging, yet its moving prices are often partial.
func TestAPublisherThatIsShortOfCPULosesItsPrices(t *testing.T) {
	oneCell(t, starvePublisher)
}

// STATE-39
func TestAPublisherThatIsShortOfCPUWakesItsPassiveStandby(t *testing.T) {
	oneCell(t, starvePublisher, func(s *shape) { s.passive = true })
}

func TestNoPassiveStandbyWakesIfEveryNodeIsShortOfCPU(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 3)(s); s.passive = true }, func(r *run, east, _ *region) {
		r.pass(30 * time.Second)
		defer stopCoordinator(east, 0)()
		for range 15 {
			for _, n := range east.nodes {
				n.Stall(actor.State, time.Second)
			}
			r.pass(1500 * ms)
			for id, placed := range east.plan.Ranges {
				for _, c := range east.find(placed.Replicas[1]).RangeStatus() {
					if int(c.Range) == id && c.State != "passive" {
						r.fail(fmt.Errorf("the standby of range %d is %s", id, c.State))
					}
				}
			}
		}
	})
}

// STATE-41. As it thaws, the standby reads what its publisher said in the pause.
func TestAPassiveStandbyDoesNotWakeForLatenessThatEndedInItsPause(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 3)(s); s.passive = true }, func(r *run, east, _ *region) {
		r.pass(30 * time.Second)
		defer stopCoordinator(east, 0)()
		replicas := east.plan.Ranges[0].Replicas
		publisher, standby := east.find(replicas[0]), east.find(replicas[1])
		standby.Stall(actor.Checkpoints, 6500*ms)
		for range 4 {
			publisher.Stall(actor.State, time.Second)
			r.pass(1500 * ms)
		}
		for range 300 {
			if r.pass(10 * ms); standby.RangeStatus()[0].State != "passive" {
				r.fail(fmt.Errorf("the standby is %s", standby.RangeStatus()[0].State))
			}
		}
	})
}

// starvePublisher allows partial prices only for the promised 5 s.
func starvePublisher(r *run, g *region, cell event.Cell, id event.Range) {
	r.pass(15 * time.Second)
	preferred := g.find(g.plan.Ranges[id].Replicas[0])
	var answers, partial int
	var lastPartial, fedAt time.Duration
	for start := r.Elapsed(); r.Elapsed()-start < 150*time.Second; {
		if r.pass(20 * ms); r.Chance(0.04) {
			r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
		}
		if r.Elapsed() >= fedAt {
			starved := r.Between(300*ms, 1100*ms)
			preferred.Stall(actor.State, starved)
			fedAt = r.Elapsed() + starved
		}
		for _, n := range g.nodes {
			if got, err := n.Prices.Multiplier(cell); err == nil {
				if answers++; r.Now()-got.Watermark >= 2000 {
					partial, lastPartial = partial+1, r.Elapsed()-start
				}
			}
		}
	}
	if lastPartial > 5*time.Second || answers < 7350 {
		r.fail(fmt.Errorf("%d of %d answers were partial, the last after %v", partial, answers, lastPartial))
	}
	r.expect(45*time.Second, func() error {
		if _, err := preferred.Prices.Multiplier(cell); err != nil {
			return fmt.Errorf("%s has not got its prices back: %w", preferred.Name, err)
		}
		return nil
	})
}

func (r *run) ordersUnfinished() error {
	if r.storm.unfinished > 0 {
		return errors.New("an order is unfinished")
	}
	return nil
}

// holders names the nodes that believe that they hold a range's lease.
func (g *region) holders(id event.Range) (names []string) {
	for _, n := range g.nodes {
		if n.Running() && n.Prices.Term(id) != 0 {
			names = append(names, n.Name)
		}
	}
	return names
}

// The holder's clocks are right, and the log's run fast by nearly all that leases allow for.
func TestALeaseEndsBeforeALogWithAFastClockExpiresIt(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		s.wildClocks, s.weather, s.cluster.Lease, s.local, s.disk, s.tuning.CloseEvery = false, world.Weather{}, 2*time.Second, ms/5, ms/2, 50*ms
	}, func(r *run, east, _ *region) {
		holder := east.find(east.plan.Ranges[0].Replicas[0])
		for _, n := range east.nodes {
			if n.Kill(); n != holder {
				n.Drift = 48
			} else {
				n.Drift = 0
			}
			n.start()
			r.await(r.unhealthy)
		}
		defer stopCoordinator(east, 0)()
		for range 10 {
			r.pass(15*time.Second + r.Between(0, time.Second))
			heal := r.Network.Sever(func(from, to *world.Machine) bool { return from != to && from == holder.Machine })
			for range 3000 {
				if r.pass(ms); len(east.holders(0)) > 1 {
					r.fail(fmt.Errorf("two holders: %v", east.holders(0)))
				}
			}
			heal()
		}
	})
}

// When it wakes, its monotonic clock says that its lease has barely begun.
func TestALeaseEndsWhileItsMachineIsSuspended(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		holder := g.find(g.plan.Ranges[id].Replicas[0])
		for range 3 {
			r.pass(15 * time.Second)
			holder.Suspend(5 * time.Second)
			for range 600 {
				r.pass(10 * ms)
				for _, n := range g.nodes {
					n.do(func() { r.readPrice(n, cell) })
				}
			}
		}
	})
}

// Neither clock then shows how long it was away.
func TestALeaseEndsIfTheClockIsSetBackDuringASuspension(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		holder := g.find(g.plan.Ranges[id].Replicas[0])
		const back = 4500 * ms
		r.pass(15 * time.Second)
		holder.Suspend(back - time.Second)
		holder.ClockError -= back
		defer func() { holder.ClockError += back }()
		for range 600 {
			r.pass(10 * ms)
			for _, n := range g.nodes {
				n.do(func() { r.readPrice(n, cell) })
			}
		}
	})
}

// The taker never had the prices that its twin published in the cut. Those cross the link afterwards,
// and the twin still has them when the zone comes home.
func TestAZoneComesHomeAfterATakeoverWithTheTakersPrices(t *testing.T) {
	oneCell(t, func(r *run, home *region, _ event.Cell, _ event.Range) {
		const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
		read := func(d time.Duration) {
			for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(20 * ms) {
				for _, n := range r.nodes() {
					n.do(func() { r.readPrice(n, quiet) })
				}
			}
		}
		heal := cutRegions(home, 0)
		r.crowdAt(home, quiet, event.RideRequest, r.Now()-897_000) // they leave the windows while the price is on its way up
		read(2 * time.Second)
		for _, n := range home.nodes {
			n.Kill()
		}
		home.twin().insist(takeOverOrder, func() {})
		read(10 * time.Second)
		heal()
		for _, n := range home.nodes {
			n.start()
		}
		read(30 * time.Second)
		home.twin().insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(quiet.Zone())}}, func() {})
		read(10 * time.Second)
		r.await(r.ordersUnfinished)
		if got := home.awaitPrice(quiet); got.Version != 0 {
			r.fail(fmt.Errorf("price reset: it came home as %+v, though the taker never published it", got))
		}
	})
}

// A zone goes to and fro while its price swings.
func TestAZoneMoveMovesNoPrice(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, _ event.Range) {
		for move := range 12 {
			from := r.regions[(int(g.id)+move)%2]
			from.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func() {})
			for range 1000 {
				if r.pass(5 * ms); r.Chance(0.01) {
					r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
				}
				for _, n := range r.nodes() {
					r.readPrice(n, cell)
				}
			}
			r.await(r.ordersUnfinished)
		}
		if r.prices.CarriedOn < 3 {
			r.fail(fmt.Errorf("only %d moves were in a surge", r.prices.CarriedOn))
		}
	})
}

// oldestPrice reads a cell at its owner for a while, and returns the greatest age of a watermark. While nobody answers, the last one ages.
func (g *region) oldestPrice(cell event.Cell, d time.Duration) (age event.Millis) {
	r := g.run
	for end, last := r.Elapsed()+d, r.Now(); r.Elapsed() < end; r.pass(10 * ms) {
		for _, n := range g.nodes {
			if got, err := n.Prices.Multiplier(cell); err == nil {
				last = got.Watermark
				age = max(age, r.Now()-last)
			}
		}
		age = max(age, r.Now()-last)
	}
	return age
}

func TestAMovingPriceIsUnderASecondOldAndOneAtRestAsFreshAsTheWindows(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, _ event.Range) {
		r.pass(15 * time.Second)
		r.crowd(g, cell, event.RideRequest)
		rising, _, resting := g.oldestPrice(cell, 6*time.Second), g.oldestPrice(cell, 4*time.Second), g.oldestPrice(cell, 6*time.Second)
		if rising >= 1000 || rising < resting+100 {
			r.fail(fmt.Errorf("watermarks were up to %d ms old while it rose, and %d at rest", rising, resting))
		}
	})
}

func TestNoWatermarkVouchesForParOnceACrowdIsIn(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		holder := g.find(g.plan.Ranges[id].Replicas[0])
		r.pass(15 * time.Second)
		crowd := r.crowdOf(100, g, cell, event.RideRequest, r.Now())
		var par board.Publication // the one with the latest watermark
		for range 1000 {
			r.pass(2 * ms)
			r.readCell(holder, cell, r.Now().Second()+1)
			if got, err := holder.Prices.Multiplier(cell); err == nil && got.Version == 0 && got.Watermark > par.Watermark {
				par = got
			}
		}
		if in := crowd[0].Commit(); par.Watermark >= in {
			r.fail(fmt.Errorf("%+v vouches for 1.0, though the crowd came at %d", par, in))
		}
	})
}

// Wherever in a tick it falls, a pause as long as a rescale may make leaves no multiplier partial.
func TestAMovingPriceOutlastsAPauseOfTheLog(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, _ event.Range) {
		r.pass(15 * time.Second)
		r.crowd(g, cell, event.RideRequest)
		for range 3 {
			r.pass(r.Between(500*ms, time.Second))
			for _, n := range g.nodes {
				n.Stall(actor.Log, time.Second)
			}
			if oldest := g.oldestPrice(cell, 2*time.Second); oldest >= 2000 {
				r.fail(fmt.Errorf("a watermark was %d ms old", oldest))
			}
		}
	})
}

func TestAClimbingPriceIsFoundStillRightUpToItsDateAndNoFurther(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(2 * time.Second)
		var last board.Publication
		rose := false
		for range 200 {
			r.pass(10 * ms)
			got, _ := east.priceNow(cells[0])
			if got.Watermark > got.Published {
				r.fail(fmt.Errorf("%+v is off its target, and vouches for a time after its date", got))
			}
			rose = rose || got.Version == last.Version && got.Watermark > last.Watermark
			last = got
		}
		if !rose {
			r.fail(errors.New("no publication's watermark rose while it was in force"))
		}
	})
}

// The audit holds every read in between to the order of (epoch, version).
func TestACellThatHasRestedIsForgottenAndSurgesAgain(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		s.wildClocks, s.cluster.MaxAge, s.cluster.PriceHistory = false, time.Hour, 20*time.Second
	}, func(r *run, _, _ *region) {
		const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
		g := r.regions[r.shape.cluster.Home(quiet.Zone())]
		for range 2 {
			r.crowdAt(g, quiet, event.RideRequest, r.Now()-897_000)
			var rested board.Publication
			for end := r.Elapsed() + 100*time.Second; r.Elapsed() < end; r.pass(100 * ms) {
				for _, n := range g.nodes {
					r.readPrice(n, quiet)
				}
				if got := g.awaitPrice(quiet); got.Published != 0 {
					rested = got
				} else if r.Now()-rested.Published < 20_000 {
					r.fail(fmt.Errorf("%+v was forgotten while it was in the history", rested))
				}
			}
			if got := g.awaitPrice(quiet); rested.Published == 0 || got.Published != 0 {
				r.fail(fmt.Errorf("it rested as %+v, and is now %+v", rested, got))
			}
		}
	})
}

// A step that was waiting for an entry when the log started over used to go into the first one after the rebuild.
func TestNoStepOutlastsARebuild(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, _ event.Range) {
		for range 4 {
			r.pass(15 * time.Second)
			r.crowdAt(g, cell, event.RideRequest, r.Now()-897_000)
			r.pass(r.Between(time.Second, 2*time.Second))
			g.startOver()
			rebuilt := false
			for end := r.Elapsed() + 30*time.Second; r.Elapsed() < end; r.pass(100 * ms) {
				rebuilt = rebuilt || !g.established
				log := g.nodes[0].Shards[0].History()
				steps, _ := log.Steps(max(log.Extent().Trimmed, r.Now()-1000), 1<<20)
				for _, logged := range steps {
					var step board.Step
					if r.fail(step.Parse(logged)); step.Region == g.id && len(step.Published) > 0 && step.Commit-step.Published[0].Published > 1000 {
						r.fail(fmt.Errorf("%+v was committed at %d", step.Published[0], step.Commit))
					}
				}
			}
			if !rebuilt {
				r.fail(fmt.Errorf("the %v was not rebuilt", g.id))
			}
		}
	})
}

// Both replicas have just been late, which alone is no reason for a handover.
func TestAHolderThatIsFarBehindGivesWayToOneThatHasJustRestarted(t *testing.T) {
	oneCell(t, func(r *run, g *region, _ event.Cell, id event.Range) {
		holder, standby := g.find(g.plan.Ranges[id].Replicas[0]), g.find(g.plan.Ranges[id].Replicas[1])
		r.pass(15 * time.Second)
		standby.Kill()
		standby.start()
		r.pass(2 * time.Second)
		holder.Stall(actor.State, 8*time.Second)
		if r.pass(6 * time.Second); standby.Prices.Term(id) == 0 {
			r.fail(fmt.Errorf("the lease is with %v", g.holders(id)))
		}
	})
}

// The last prices are lost on the link, and then only probes cross it, which bring the news of the move.
func TestAZoneWaitsForLastPricesThatWereLost(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, _ event.Range) {
		read := func(d time.Duration) {
			for ; d > 0; d -= 20 * ms {
				r.pass(20 * ms)
				for _, n := range r.nodes() {
					r.readPrice(n, cell)
				}
			}
		}
		r.pass(5 * time.Second)
		heal, before := cutOneWay(g, 0), g.awaitPrice(cell)
		r.crowd(g, cell, event.RideRequest)
		for g.awaitPrice(cell).Version == before.Version {
			read(20 * ms)
		}
		g.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func() {})
		read(3 * time.Second)
		if g.priced(cell) != 0 {
			r.fail(errors.New("the zone did not leave during the cut"))
		}
		heal()
		heal = cutOneWay(g.twin(), 0) // so that nothing is shipped again
		read(3 * time.Second)
		heal()
		r.await(r.ordersUnfinished)
		read(time.Second)
	})
}

// The link drops out for moments, so the news of a move may come before the shipment with the last prices.
func TestAZoneTravelsBehindItsLastPrice(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, _ event.Range) {
		for move := range 12 {
			from := r.regions[(int(g.id)+move)%2]
			from.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func() {})
			heal := cutOneWay(from, 0)
			for tick := range 1000 {
				if r.pass(5 * ms); r.Chance(0.02) {
					r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
				}
				if tick == 20+10*move {
					heal()
				}
				for _, n := range r.nodes() {
					r.readPrice(n, cell)
				}
			}
			r.await(r.ordersUnfinished)
		}
	})
}

// surgeScenario runs a script once a crowd has come to a cell, in a cluster of one range.
func surgeScenario(t *testing.T, seeds uint64, lease time.Duration, script func(r *run, owner *region, cell event.Cell)) {
	scenario(t, seeds, func(s *shape) {
		s.wildClocks, s.weather, s.nodes = false, world.Weather{}, 3
		s.cluster.Lease, s.cluster.MaxAge, s.cluster.Ranges = lease, time.Hour, 1
	}, func(r *run, _, _ *region) {
		const cell = event.Cell(0x892a100d2c3ffff + 2<<18)
		owner := r.regions[r.shape.cluster.Home(cell.Zone())]
		r.crowd(owner, cell, event.RideRequest)
		script(r, owner, cell)
	})
}

// keepsCeiling fails the run if a node gives a price above a ceiling that it knows of.
func (r *run) keepsCeiling(n *server, cell event.Cell) bool {
	book, _ := n.Prices.Rules.Current()
	if got, err := n.Prices.Multiplier(cell); err == nil && got.Value > book.For(cell).Ceiling {
		r.fail(fmt.Errorf("%s gives %+v", n.Name, got))
		return false
	}
	return true
}

// A holder that wakes with its lease still running used to give the old price until its next step.
func TestAHolderThatWakesGivesNoPriceAboveItsCeiling(t *testing.T) {
	for _, after := range []time.Duration{100 * ms, 200 * ms, 300 * ms} {
		surgeScenario(t, 8, 3*time.Second, func(r *run, owner *region, cell event.Cell) {
			r.pass(17*time.Second + r.Between(0, time.Second))
			holder, acked := owner.find(owner.holders(0)[0]), false
			owner.order(policyOrder(1, &apiv1.Rule{Max: new(4.9)}), func(err error) { acked = err == nil })
			for i := 0; !acked && i < 2000; i++ {
				r.pass(ms)
			}
			r.pass(after)
			holder.Freeze(timing.Fresh - after)
			r.pass(timing.Fresh - after)
			for range 1000 {
				if r.pass(ms); !r.keepsCeiling(holder, cell) {
					return
				}
			}
			r.pass(timing.Failover)
			owner.expectPrice(cell, 490)
		})
	}
}

// Until its first step, a new holder used to give out the price that it had inherited, and by then a cap may be 2 s old.
func TestANewHolderGivesNoPriceAboveItsCeiling(t *testing.T) {
	surgeScenario(t, 6, 2*time.Second, func(r *run, owner *region, cell event.Cell) {
		r.pass(15 * time.Second)
		r.crowd(owner, cell+1<<18, event.RideRequest) // so that the range's last step is a recent one
		r.pass(2 * time.Second)
		defer cutRegions(owner, 0)() // and stays so, as the watermark stands still
		holder := owner.find(owner.holders(0)[0])
		holder.Kill()
		defer holder.start()
		live := owner.nodes[slices.IndexFunc(owner.nodes, (*server).Running)] // an operator might try only the dead one in time
		live.Post(live.addr(actor.Orders, 0), &shard.Command{Order: policyOrder(1, &apiv1.Rule{Max: new(4.9)}), Timeout: timing.Stuck, Done: func(error) {}})
		for range 5000 {
			for _, n := range owner.nodes {
				if n != holder && !r.keepsCeiling(n, cell) {
					return
				}
			}
			r.pass(ms)
		}
		owner.expectPrice(cell, 490)
	})
}

// The holder's renewals arrive, and the grants don't. It still reads the log, from the other replica.
func TestAHolderThatHearsNoGrantsLosesItsLease(t *testing.T) {
	scenario(t, 3, calmRegions(3, 8), func(r *run, east, _ *region) {
		_, release := east.holdStill()
		defer release()
		leader := east.leader()
		i := slices.IndexFunc(east.plan.Ranges, func(p plan.Range) bool { return p.Replicas[0] != leader.Name })
		holder := east.find(east.plan.Ranges[i].Replicas[0])
		heldBy := func(want bool) func() error {
			return func() error {
				if names := east.holders(event.Range(i)); len(names) != 1 || names[0] == holder.Name != want {
					return fmt.Errorf("range %d is held by %v", i, names)
				}
				return nil
			}
		}
		r.expect(time.Second, heldBy(true))
		heal := r.Network.Sever(func(from, to *world.Machine) bool { return from == leader.Machine && to == holder.Machine })
		r.expect(3500*ms, heldBy(false))
		r.pass(20 * time.Second)
		heal()
		r.expect(time.Minute, heldBy(true))
	})
}

// Its renewals arrive, and the grants don't.
func TestAHolderThatCannotHearTheLogLosesItsLeases(t *testing.T) {
	scenario(t, 3, calmRegions(3, 16), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		leader := east.leader()
		holder := east.nodes[slices.IndexFunc(east.nodes, func(n *server) bool { return n != leader })]
		defer r.Network.Sever(func(from, to *world.Machine) bool { return from == leader.Machine && to == holder.Machine })()
		r.pass(20 * time.Second)
		for _, cell := range cells {
			if east.priced(cell) == 0 {
				r.fail(fmt.Errorf("after 20 s nobody prices %v", cell))
			}
		}
	})
}

// A gateway takes one replica's word for it, and sends the caller to the dead region.
func TestAReplicaThatHasJustStartedDoesNotDisownAZone(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		for _, n := range east.nodes {
			n.Kill()
			defer n.start()
		}
		west.insist(takeOverOrder, func() {})
		west.expectTakeover()
		r.pass(5 * time.Second)
		n := west.find(west.plan.Ranges[0].Replicas[1])
		n.Kill()
		n.start()
		n.Stall(actor.Lease, 3*time.Second) // so that it has its range before its first grant
		for range 500 {
			r.pass(10 * ms)
			if _, err := n.Prices.Multiplier(cells[0]); refusal.ReasonOf(err) == refusal.NotOwner {
				r.fail(fmt.Errorf("%s disowns a cell that its region prices", n.Name))
			}
		}
	})
}

// worstAges reads a cell for a while, and returns the most by which a price that was given was older than its
// holder's windows, the oldest such price, the oldest windows, and the longest time for which none was given.
func (g *region) worstAges(cell event.Cell, d time.Duration) (lag, price, windows, wait event.Millis) {
	r := g.run
	for end, last := r.Elapsed()+d, r.Now(); r.Elapsed() < end; r.pass(5 * ms) {
		for _, n := range g.nodes {
			var read replica.Reading
			if got, err := n.Prices.Multiplier(cell); err == nil && n.State.Read(cell, r.Now().Second()+1, &read) == nil {
				lag, last = max(lag, read.Watermarks.Least()-got.Watermark), r.Now()
				price, windows = max(price, last-got.Watermark), max(windows, last-read.Watermarks.Least())
			}
		}
		wait = max(wait, r.Now()-last)
	}
	return lag, price, windows, wait
}

// climbSlowly has a cell's price move at every tick for minutes.
func (g *region) climbSlowly(cell event.Cell) {
	g.acknowledge(policyOrder(1, &apiv1.Rule{Step: new(0.4), Max: new(50.0)}))
	g.run.crowdOf(1000, g, cell, event.RideRequest, g.run.Now())
	g.run.pass(2 * time.Second)
}

// The new holder used to give it as its predecessor had last checked it, up to a second behind the windows.
func TestAMovingPriceKeepsUpWithItsWindowsAsItsLeaseChangesHands(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 1)(s); s.disk = 25 * ms }, func(r *run, east *region, cells []event.Cell) {
		east.climbSlowly(cells[0])
		for range 8 {
			east.swapReplicas(0)
			if lag, _, _, wait := east.worstAges(cells[0], 3030*ms); lag >= 550 || wait >= 750 {
				r.fail(fmt.Errorf("a price was %d ms behind its windows, and none was given for %d ms", lag, wait))
			}
		}
	})
}

// A slow link ages the windows, as busy cores would, and slow disks keep each step in flight for longer than a tick.
func TestAMovingPriceIsNotPartialBesideWindowsThatAreOldButFresh(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 1)(s); s.disk, s.far = 100*ms, 850*ms }, func(r *run, east *region, cells []event.Cell) {
		east.climbSlowly(cells[0])
		if _, price, windows, wait := east.worstAges(cells[0], 20*time.Second); price >= timing.Partial || wait >= 750 {
			r.fail(fmt.Errorf("a price was %d ms old and windows %d ms, and none was given for %d ms", price, windows, wait))
		}
	})
}

// Its last check is then about to be partial, and the windows are fresh.
func TestAMovingPriceIsGivenThroughoutAShortCut(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 1)(s); s.disk = 25 * ms }, func(r *run, east *region, cells []event.Cell) {
		east.climbSlowly(cells[0])
		for cut := 1100 * ms; cut < 1900*ms; cut += 70 * ms {
			heal := cutRegions(east, 0)
			r.pass(cut)
			heal()
			if _, _, _, wait := east.worstAges(cells[0], 2*time.Second); wait > 0 {
				r.fail(fmt.Errorf("after a cut of %v, none was given for %d ms", cut, wait))
			}
		}
	})
}
