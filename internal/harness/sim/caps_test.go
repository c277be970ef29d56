//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// steered plays a script in the east, under a plan that stays as it is, and gives it cells that the east prices.
func steered(t *testing.T, bend func(*shape), script func(r *run, east *region, cells []event.Cell)) {
	scenario(t, 1, bend, func(r *run, east, _ *region) {
		r.prices = audit.NewPrices(10000) // it would take a drop to a cap for a step that is too large
		cells, release := east.holdStill()
		defer release()
		script(r, east, cells)
	})
}

// acknowledge returns at the moment that the region has acknowledged an order.
func (g *region) acknowledge(order *shardpb.Order) {
	acked := false
	for i := 0; !acked; i++ {
		if i%500 == 0 {
			g.order(order, func(err error) { acked = acked || err == nil })
		} else if i > 20_000 {
			g.run.fail(errors.New("the order was never acknowledged"))
		}
		g.run.pass(ms)
	}
}

func capOrder(highest float64) *shardpb.Order {
	set := &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: "00000000000000ff", Max: highest}}
	return &shardpb.Order{What: &shardpb.Order_Register{Register: &registerpb.Request{Call: set}}}
}

func (g *region) priceNow(cell event.Cell) (board.Publication, bool) {
	for _, n := range g.nodes {
		if n.Running() {
			if got, err := n.Prices.Multiplier(cell); err == nil {
				return got, true
			}
		}
	}
	return board.Publication{}, false
}

func (g *region) rangeOf(cell event.Cell) event.Range { return g.run.shape.cluster.RangeOf(cell) }

func (g *region) holderOf(cell event.Cell) *server { return g.find(g.holders(g.rangeOf(cell))[0]) }

// publications returns a cell's, as streams gave them, from a time on.
func (g *region) publications(cell event.Cell, from event.Millis) []board.Publication {
	g.awaitPrice(cell) // the lease may be changing hands
	return g.published(cell, from)
}

func (g *region) published(cell event.Cell, from event.Millis) (made []board.Publication) {
	v, _, err := g.holderOf(cell).Prices.PriceHistory(g.rangeOf(cell))
	g.run.fail(err)
	records, err := v.Between(cell, from, g.run.Now(), 1000)
	g.run.fail(err)
	for _, record := range records {
		made = append(made, record.Publication)
	}
	return made
}

// expectCeiling fails the run if, from 2 s on, the region gives a price above a ceiling that it has just acknowledged.
func (g *region) expectCeiling(cell event.Cell, ceiling rule.Hundredths, watchFor time.Duration) {
	r, due := g.run, g.run.Now()+timing.Partial
	for end := r.Elapsed() + watchFor; r.Elapsed() < end; r.pass(10 * ms) {
		for _, n := range g.nodes {
			n.do(func() { // a frozen one answers as it wakes
				if got, err := n.Prices.Multiplier(cell); err == nil && got.Value > ceiling && r.Now() > due {
					r.fail(fmt.Errorf("%s gave %v, %d ms after %v was due", n.Name, got.Value, r.Now()-due, ceiling))
				}
			})
		}
	}
}

// drift takes 20 s to put the clock of a cell's holder wrong, since a jump would cost it its lease.
func (n *server) drift(by time.Duration, cell event.Cell) (mend func()) {
	const steps = 2000
	for range steps {
		n.ClockError += by / steps
		n.region.run.pass(10 * ms)
	}
	if n.region.holderOf(cell) != n {
		n.region.run.fail(errors.New("the lease has moved"))
	}
	return func() { n.ClockError -= by }
}

// The holder's standby is down, so it keeps its lease while the actor that reads the log is short of CPU.
func TestAHolderThatIsBehindGivesNoPriceAboveACap(t *testing.T) {
	for _, clockError := range []time.Duration{0, -3 * time.Second} {
		steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
			inLog := func(name string) bool { return slices.Contains(east.plan.LogNodes(0), name) }
			replicas := func(c event.Cell) []string { return east.plan.Ranges[east.rangeOf(c)].Replicas }
			cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return !slices.ContainsFunc(replicas(c), inLog) })]
			r.crowd(east, cell, event.RideRequest)
			holder, standby := east.find(replicas(cell)[0]), east.find(replicas(cell)[1])
			standby.Kill()
			defer standby.start()
			defer holder.drift(clockError, cell)()
			holder.Stall(actor.State, 8*time.Second)
			east.acknowledge(capOrder(1))
			east.expectCeiling(cell, rule.Par, 10*time.Second)
			east.expectPrice(cell, rule.Par)
		})
	}
}

// Its price is climbing, and its lease outlasts the freeze.
func TestAHolderThatWakesGivesNoPriceAboveACap(t *testing.T) {
	for freeze := 3 * time.Second; freeze < 3*time.Second+250*ms; freeze += 60 * ms {
		steered(t, func(s *shape) { calmRegions(3, 1)(s); s.cluster.Lease = 8 * time.Second }, func(r *run, east *region, cells []event.Cell) {
			r.crowd(east, cells[0], event.RideRequest)
			r.pass(2 * time.Second)
			east.holderOf(cells[0]).Freeze(freeze + time.Second)
			east.acknowledge(capOrder(1))
			due := r.Now() + timing.Partial
			east.expectCeiling(cells[0], rule.Par, 8*time.Second)
			if made := east.publications(cells[0], due); len(made) != 1 || made[0].Value != rule.Par {
				r.fail(fmt.Errorf("streams got %+v, and not the drop alone", made))
			}
			east.expectPrice(cells[0], rule.Par)
		})
	}
}

// Word of the caps that has waited out the freeze comes as if it were new, and the slow clock finds it so too.
// There is such word only if the freeze begins while a pull is under way.
func TestAHolderThatWakesWithASlowClockGivesNoPriceAboveACap(t *testing.T) {
	for phase := 20 * ms; phase < 250*ms; phase += 40 * ms {
		scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.cluster.Lease = 8 * time.Second }, func(r *run, east, _ *region) {
			r.prices = audit.NewPrices(10000) // as in steered
			cells, release := east.holdStill()
			defer release()
			r.crowd(east, cells[0], event.RideRequest)
			holder := east.holderOf(cells[0])
			defer holder.drift(-2*time.Second, cells[0])()
			r.pass(phase)
			holder.Freeze(3 * time.Second)
			r.pass(100 * ms)
			east.acknowledge(capOrder(1))
			east.expectCeiling(cells[0], rule.Par, 8*time.Second)
		})
	}
}

// Its monotonic clock stands still meanwhile, and its lease outlasts that.
func TestAHolderThatWasSuspendedGivesNoPriceAboveACap(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 1)(s); s.cluster.Lease = 8 * time.Second }, func(r *run, east *region, cells []event.Cell) {
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(5 * time.Second)
		east.holderOf(cells[0]).Suspend(4500 * ms)
		east.acknowledge(capOrder(1))
		east.expectCeiling(cells[0], rule.Par, 8*time.Second)
	})
}

// The pause is shorter than the lease, so the holder wakes with its epoch confirmed, and no clock to say that its word is old.
// It was raising the price, so it has a step to propose as well.
func TestAHolderThatWasPausedWithItsClocksGivesNoPriceAboveACap(t *testing.T) {
	for _, rising := range []time.Duration{time.Second, 5 * time.Second} {
		steered(t, func(s *shape) { calmWithPauses(false)(s); s.cluster.Lease = 8 * time.Second }, func(r *run, east *region, cells []event.Cell) {
			cell := cells[0]
			r.crowd(east, cell, event.RideRequest)
			r.pass(rising)
			holder := east.holderOf(cell)
			holder.pauseWithClocks(5 * time.Second)
			east.acknowledge(capOrder(1))
			due, before := r.Now()+timing.Partial, east.standbyVersion(cell, holder)
			r.pass(2 * time.Second)
			holder.Stall(actor.State, 3*time.Second)
			holder.expectOnlyPar(cell, due, 3*time.Second)
			r.pass(6 * time.Second)
			east.expectPrice(cell, rule.Par)
			for _, p := range east.publications(cell, 0) {
				if p.Version > before && p.Value > rule.Par {
					r.fail(fmt.Errorf("%v was published after the pause", p.Value))
				}
			}
		})
	}
}

// The log that keeps the lease is paused with the holder, so its time doesn't show the pause either. Log shard 0 runs on.
func TestAHolderThatWasPausedWithItsLogGivesNoPriceAboveACap(t *testing.T) {
	besideTheCaps(t, 3, func(r *run, east *region, cell event.Cell) {
		r.pass(10 * time.Second)
		holder := east.holderOf(cell)
		east.pauseLog(1)
		east.acknowledge(capOrder(1))
		due := r.Now() + timing.Partial
		r.pass(2 * time.Second)
		holder.expectOnlyPar(cell, due, 6*time.Second)
	})
}

// It was raising the price, and is slow to hear of the cap as it wakes.
func TestAHolderThatWasPausedWithItsLogPublishesNothingAboveACap(t *testing.T) {
	besideTheCaps(t, 1, func(r *run, east *region, cell event.Cell) {
		r.pass(time.Second)
		holder, made := east.holderOf(cell), east.published(cell, 0)
		east.pauseLog(1)
		east.acknowledge(capOrder(1))
		r.pass(2 * time.Second)
		holder.Stall(actor.State, 4*time.Second)
		r.pass(12 * time.Second)
		east.expectPrice(cell, rule.Par)
		for _, p := range east.publications(cell, 0)[len(made):] {
			if p.Value > rule.Par {
				r.fail(fmt.Errorf("%v was published after the pause", p.Value))
			}
		}
	})
}

// The pause comes just after log shard 0 has let a step pass. No read gives that step, but streams are sent all that is committed.
// The client libraries know the step by its date.
func TestAStepThatAPauseOvertookIsOverASecondOldOnceTheCapIsDue(t *testing.T) {
	scenario(t, 3, twoLogsThatPause, crowdedBesideTheCaps(func(r *run, east *region, cell event.Cell) {
		r.pass(2 * time.Second)
		for r.Now()%board.Tick != 130 { // just before the holder's tick
			r.pass(ms)
		}
		east.leaderOf(1).Stall(actor.Log, 50*ms) // so that the step is waiting there
		r.pass(40 * ms)
		east.pauseLog(1)
		east.acknowledge(capOrder(1))
		east.expectNoFreshSurge(cell)
	}))
}

// The log would postpone the step's date to its arrival.
func TestAStepThatACapOvertookOnTheNetworkIsOverASecondOldOnceTheCapIsDue(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		if east.holderOf(cells[0]) == east.leader() { // its steps would not cross the network
			east.swapReplicas(0)
		}
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(3 * time.Second)
		var held *leasepb.Proposal
		r.Network.Lose = func(msg any) bool {
			proposal, _ := msg.(*leasepb.Proposal)
			held = cmp.Or(held, proposal)
			return proposal != nil
		}
		for held == nil {
			r.pass(ms)
		}
		r.After(1300*ms, func() { east.leader().Post(east.leader().addr(actor.Log, 0), held) })
		r.After(1600*ms, func() { r.Network.Lose = nil })
		east.acknowledge(capOrder(1))
		east.expectNoFreshSurge(cells[0])
	})
}

// expectNoFreshSurge follows the ack of a cap of 1.0.
func (g *region) expectNoFreshSurge(cell event.Cell) {
	due := g.run.Now() + timing.Partial
	g.run.pass(12 * time.Second)
	for _, p := range g.publications(cell, 0) {
		if p.Value > rule.Par && due-p.Published <= 1000 {
			g.run.fail(fmt.Errorf("%+v is dated %d ms before the cap was due", p, due-p.Published))
		}
	}
	g.expectPrice(cell, rule.Par)
}

// The price has to climb meanwhile, and every read is confirmed as a gateway would have it.
func TestASurgeIsConfirmedByWayOfAFollowerOfTheCaps(t *testing.T) {
	for _, way := range []struct{ out, in bool }{{true, true}, {false, true}, {true, false}} {
		besideTheCaps(t, 1, func(r *run, east *region, cell event.Cell) {
			holder, leader := east.holderOf(cell), east.leaderOf(0)
			if holder == leader || leader == east.leaderOf(1) {
				r.fail(fmt.Errorf("this plan doesn't suit the test: %v", east.plan.Shards))
			}
			defer r.Network.Sever(func(from, to *world.Machine) bool {
				return way.out && from == holder.Machine && to == leader.Machine || way.in && from == leader.Machine && to == holder.Machine
			})()
			r.pass(12 * time.Second)
			for range 50 {
				got, err := holder.Prices.Multiplier(cell)
				r.fail(err)
				given := false
				holder.confirm(got, func(confirmed bool) { given = confirmed })
				if r.pass(20 * ms); !given || got.Value != 500 {
					r.fail(fmt.Errorf("got %v, and after 20 ms confirmed is %v", got.Value, given))
				}
			}
		})
	}
}

// No clock in the region shows the pause, which begins before the holder has heard of the cap. It was raising the price.
func TestARegionThatWasPausedJustAfterACapGivesNoPriceAboveIt(t *testing.T) {
	for variant := range 4 {
		shards, stalled := 1+variant%2, variant >= 2
		steered(t, func(s *shape) { calmRegions(3*shards, 12)(s); s.cluster.Shards, s.pauses = shards, true }, func(r *run, east *region, cells []event.Cell) {
			cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return int(east.rangeOf(c).LeaseShard(shards)) == shards-1 })]
			r.crowd(east, cell, event.RideRequest)
			r.pass(2 * time.Second)
			holder := east.holderOf(cell)
			if stalled { // so that the holder surely has a confirmation from before the cap, and no word of the cap
				r.askEveryNode(cell, 500*ms)
				holder.Stall(actor.State, 9*time.Second)
			}
			east.acknowledge(capOrder(1))
			due := r.Now() + timing.Partial
			for _, n := range east.nodes {
				n.pauseWithClocks(5 * time.Second)
			}
			r.pass(3 * time.Second)
			holder.expectOnlyPar(cell, due, 6*time.Second)
		})
	}
}

// Each step finds that the caps have changed since it was made.
func TestAPriceClimbsWhileTheCapsKeepChanging(t *testing.T) {
	besideTheCaps(t, 1, func(r *run, east *region, cell event.Cell) {
		for i, end := 1, r.Elapsed()+12*time.Second; r.Elapsed() < end; i++ {
			order := capOrder(9)
			order.GetRegister().GetSetCap().Id = fmt.Sprintf("%016x", i)
			east.acknowledge(order)
		}
		if made := east.published(cell, 0); len(made) == 0 || made[len(made)-1].Value != 500 {
			r.fail(fmt.Errorf("streams got %+v", made))
		}
	})
}

// A roll call by way of the leader takes longer than a tick. The price climbs more slowly then, but it climbs.
func TestAPriceClimbsThoughTheCapsAreSlowToBeConfirmed(t *testing.T) {
	steered(t, calmRegions(3, 3), func(r *run, east *region, cells []event.Cell) {
		r.Network.Local = 80 * ms
		defer func() { r.Network.Local = ms }()
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) != east.leaderOf(0) })]
		r.crowd(east, cell, event.RideRequest)
		r.pass(40 * time.Second)
		east.expectPrice(cell, 500)
	})
}

// besideTheCaps gives a script a cell that has just been crowded. Its lease is in log shard 1, on one of whose nodes it is held.
func besideTheCaps(t *testing.T, seeds uint64, script func(r *run, east *region, cell event.Cell)) {
	scenario(t, seeds, twoLogsThatPause, crowdedBesideTheCaps(script))
}

func twoLogsThatPause(s *shape) { calmRegions(6, 12)(s); s.cluster.Shards, s.pauses = 2, true }

func crowdedBesideTheCaps(script func(r *run, east *region, cell event.Cell)) func(r *run, east, _ *region) {
	return func(r *run, east, _ *region) {
		r.prices = audit.NewPrices(10000) // as in steered
		cells, release := east.holdStill()
		defer release()
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
			return east.rangeOf(c).LeaseShard(2) == 1 && slices.Contains(east.plan.LogNodes(1), east.holderOf(c).Name)
		})]
		r.crowd(east, cell, event.RideRequest)
		script(r, east, cell)
	}
}

func (g *region) pauseLog(s event.Shard) {
	for _, name := range g.plan.LogNodes(s) {
		g.find(name).pauseWithClocks(5 * time.Second)
	}
}

// expectOnlyPar has a node asked for a price for a while, and fails the run if its log confirms a surge.
func (n *server) expectOnlyPar(cell event.Cell, due event.Millis, watchFor time.Duration) {
	r := n.region.run
	for end := r.Elapsed() + watchFor; r.Elapsed() < end; r.pass(10 * ms) {
		n.do(func() {
			if got, err := n.Prices.Multiplier(cell); err == nil && got.Value > rule.Par {
				n.confirm(got, func(given bool) {
					if given {
						r.fail(fmt.Errorf("%s gave %v, %d ms after the cap was due", n.Name, got.Value, r.Now()-due))
					}
				})
			}
		})
	}
}

// standbyVersion returns a cell's latest version, as the other replica of its range has it a second from now.
func (g *region) standbyVersion(cell event.Cell, holder *server) uint64 {
	g.run.pass(time.Second)
	replicas := g.plan.Ranges[g.rangeOf(cell)].Replicas
	v, _, err := g.find(replicas[1-slices.Index(replicas, holder.Name)]).Prices.PriceHistory(g.rangeOf(cell))
	g.run.fail(err)
	records, err := v.Between(cell, 0, g.run.Now(), 1000)
	g.run.fail(err)
	return records[len(records)-1].Version
}

// Two of log shard 0's three nodes are slow. The cell's holder and the log that keeps its lease are right.
func TestSlowClocksAtOneLogCostASurgeOnlyItsFreshness(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(6, 12)(s); s.cluster.Shards, s.wildClocks = 2, true }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		slow := slices.DeleteFunc(slices.Clone(east.plan.LogNodes(0)), func(name string) bool { return slices.Contains(east.plan.LogNodes(1), name) })[:2]
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
			return east.rangeOf(c).LeaseShard(2) == 1 && !slices.Contains(slow, east.holderOf(c).Name)
		})]
		r.crowd(east, cell, event.RideRequest)
		r.pass(15 * time.Second)
		for _, name := range slow {
			east.find(name).ClockError -= 2 * time.Second
			defer func() { east.find(name).ClockError += 2 * time.Second }()
		}
		r.pass(10 * time.Second)
		if _, given := east.priceNow(cell); !given {
			r.fail(errors.New("the surge was refused"))
		}
	})
}

// Log shard 0 loses its majority just after the ack. The cells' leases are in shard 1, which goes on.
func TestACapIsObeyedThoughItsLogThenStops(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(6, 12)(s); s.cluster.Shards = 2 }, func(r *run, east *region, cells []event.Cell) {
		victims := slices.DeleteFunc(slices.Clone(east.plan.LogNodes(0)), func(name string) bool { return slices.Contains(east.plan.LogNodes(1), name) })
		cells = slices.DeleteFunc(cells, func(c event.Cell) bool {
			return east.rangeOf(c).LeaseShard(2) == 0 || slices.Contains(victims, east.holderOf(c).Name)
		})
		if len(victims) < 2 || len(cells) < 2 {
			r.fail(fmt.Errorf("this plan doesn't suit the test: %v", east.plan.Shards))
			return
		}
		surging, quiet := cells[0], cells[1]
		r.crowd(east, surging, event.RideRequest)
		r.pass(15 * time.Second)
		east.acknowledge(capOrder(1))
		for _, name := range victims {
			east.find(name).Kill()
			defer east.find(name).start()
		}
		east.expectCeiling(surging, rule.Par, 20*time.Second)
		if _, given := east.priceNow(quiet); !given {
			r.fail(errors.New("a price of 1.0, which no cap can lower, was refused"))
		}
	})
}

func TestAHolderWhoseClockIsAheadStillGivesASurge(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		r.crowd(east, cells[0], event.RideRequest)
		defer east.holderOf(cells[0]).drift(2*time.Second, cells[0])()
		if got, given := east.priceNow(cells[0]); !given || got.Value != 500 {
			r.fail(fmt.Errorf("got %+v", got))
		}
	})
}

// withARangeDown kills both replicas of some range, neither of which is in the log. It returns a cell that has a
// neighbour in a range which is so left without a holder, and one that has none. The ranges of both are unharmed, and held outside the log.
func (g *region) withARangeDown(cells []event.Cell) (beside, apart event.Cell, mend func()) {
	inLog := func(name string) bool { return slices.Contains(g.plan.LogNodes(0), name) }
	replicas := func(c event.Cell) []string { return g.plan.Ranges[g.rangeOf(c)].Replicas }
	for _, placed := range g.plan.Ranges {
		dead := func(name string) bool { return slices.Contains(placed.Replicas, name) }
		down := func(c event.Cell) bool { return dead(replicas(c)[0]) && dead(replicas(c)[1]) }
		unharmed := slices.DeleteFunc(slices.Clone(cells), func(c event.Cell) bool { return slices.ContainsFunc(replicas(c), dead) || inLog(replicas(c)[0]) })
		i := slices.IndexFunc(unharmed, func(c event.Cell) bool { return slices.ContainsFunc(around(c, 1), down) })
		j := slices.IndexFunc(unharmed, func(c event.Cell) bool { return !slices.ContainsFunc(around(c, 1), down) })
		if i >= 0 && j >= 0 && !slices.ContainsFunc(placed.Replicas, inLog) {
			a, b := g.find(placed.Replicas[0]), g.find(placed.Replicas[1])
			a.Kill()
			b.Kill()
			g.run.pass(5 * time.Second)
			return unharmed[i], unharmed[j], func() { a.start(); b.start() }
		}
	}
	g.run.fail(fmt.Errorf("this plan doesn't suit the test: %v", g.plan.Ranges))
	panic(errFailed)
}

// withARangeDownInBothRegions is withARangeDown, but the twin too loses the replicas of the ranges that are left without a holder.
func (g *region) withARangeDownInBothRegions(cells []event.Cell) (beside, apart event.Cell, mend func()) {
	beside, apart, mendHere := g.withARangeDown(cells)
	runs := func(name string) bool { return g.find(name).Running() }
	var killed []*server
	for id, placed := range g.plan.Ranges {
		for _, name := range g.twin().plan.Ranges[id].Replicas {
			if n := g.twin().find(name); !slices.ContainsFunc(placed.Replicas, runs) && n.Running() {
				n.Kill()
				killed = append(killed, n)
			}
		}
	}
	g.run.pass(5 * time.Second)
	return beside, apart, func() {
		mendHere()
		for _, n := range killed {
			n.start()
		}
	}
}

func TestALoweredMaxDoesNotWaitForSmoothing(t *testing.T) {
	for _, climbed := range []time.Duration{0, 15 * time.Second} {
		steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
			cell, _, mend := east.withARangeDownInBothRegions(cells)
			defer mend()
			r.crowd(east, cell, event.RideRequest)
			r.pass(climbed)
			east.acknowledge(policyOrder(1, &apiv1.Rule{Max: new(2.0), Smoothing: new(0.1)}))
			east.expectCeiling(cell, 200, 20*time.Second)
			got := east.awaitPrice(cell)
			if _, claimed := got.Receipt.Values()["neighbours_target"]; got.Value != 200 || claimed || (got.Policy != 0) != (got.Previous > 200) {
				r.fail(fmt.Errorf("got %+v from %v; only a drop names the new policy, and nothing its neighbours", got.Quote, got.Receipt.Values()))
			}
		})
	}
}

// Its holder has just started, and so has gone by no rule but the one that waits. Streams were given the surge.
func TestACapBringsDownAPriceThatHasNoRuleToGoBy(t *testing.T) {
	for name, policies := range map[string]uint64{"the earlier rule is recalled": 1, "it is too long ago for that": 70} {
		t.Run(name, func(t *testing.T) {
			steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
				cell, _, mend := east.withARangeDownInBothRegions(cells)
				defer mend()
				r.crowd(east, cell, event.RideRequest)
				r.pass(12 * time.Second)
				for i := range policies {
					east.acknowledge(policyOrder(1+i, &apiv1.Rule{Smoothing: new(0.5)}))
				}
				for _, name := range east.replicasOf(cell) {
					east.find(name).Kill()
					east.find(name).start()
				}
				r.pass(10 * time.Second)
				began := r.Now()
				east.acknowledge(capOrder(1.5))
				r.pass(timing.Fresh)
				if made := east.published(cell, began); len(made) != 1 || made[0].Value != 150 || made[0].Cap != 0xff || made[0].Policy != 0 {
					r.fail(fmt.Errorf("streams got %+v, and not the drop to the cap", made))
				}
			})
		})
	}
}

// The rebuilt region's first step comes before it has heard any neighbour.
func TestADropToACapAfterARebuildHasTheNeighboursTargets(t *testing.T) {
	scenario(t, 1, calmRegions(3, 8), func(r *run, east, west *region) {
		r.prices = audit.NewPrices(10000)
		cells, release := east.holdStill()
		release()
		east.acknowledge(policyOrder(1, &apiv1.Rule{Smoothing: new(0.1)}))
		for _, cell := range around(cells[0], 1)[:3] {
			r.crowd(east, cell, event.RideRequest)
			r.pass(stride)
		}
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(40 * time.Second)
		before := east.awaitPrice(cells[0])
		r.ledger.LoseRegion(east.id, r.Elapsed())
		east.wipe()
		began := r.Now()
		west.acknowledge(capOrder(1.5))
		east.restartWithClocksMoved(0)
		r.pass(30 * time.Second)
		const input = "neighbours_target"
		if made := east.publications(cells[0], began); len(made) != 1 || made[0].Receipt.Values()[input] != before.Receipt.Values()[input] {
			r.fail(fmt.Errorf("after %v came %+v", before.Receipt.Values(), made))
		}
	})
}

// The cell's earlier rule has left the register, so only the twin's targets can explain the drop.
func TestADropToACapHasEveryInputOfItsPolicy(t *testing.T) {
	steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
		cell, _, mend := east.withARangeDown(cells)
		defer mend()
		if made := east.dropToACapWithNoEarlierRule(cell); len(made) != 1 || made[0].Value != 150 || made[0].Receipt.Values()["neighbours_target"] != 1 {
			r.fail(fmt.Errorf("streams got %+v, and not a drop with its neighbours' target", made))
		}
	})
}

func TestADropToACapBesideARangeThatIsDownInBothRegionsHasEveryInput(t *testing.T) {
	steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
		cell, _, mend := east.withARangeDownInBothRegions(cells)
		defer mend()
		made := east.dropToACapWithNoEarlierRule(cell)
		if len(made) != 1 || made[0].Value != 150 {
			r.fail(fmt.Errorf("streams got %+v, and not a drop", made))
		} else if inputs := made[0].Receipt.Values(); made[0].Policy != 0 && inputs["neighbours_target"] == 0 {
			r.fail(fmt.Errorf("the drop's inputs are %v", inputs))
		}
		if got, ok := east.priceNow(cell); !ok || got.Value != 150 || r.Now()-got.Watermark < timing.Partial {
			r.fail(fmt.Errorf("a read gives %+v, and not the cap's price as a partial one", got))
		}
	})
}

// dropToACapWithNoEarlierRule smooths a surge until its first rule has left the register, restarts its replicas, and returns what a cap then publishes.
func (g *region) dropToACapWithNoEarlierRule(cell event.Cell) []board.Publication {
	r := g.run
	r.crowd(g, cell, event.RideRequest)
	r.pass(12 * time.Second)
	for i := range uint64(70) {
		g.acknowledge(policyOrder(1+i, &apiv1.Rule{Smoothing: new(0.5)}))
	}
	for _, name := range g.replicasOf(cell) {
		g.find(name).Kill()
		g.find(name).start()
	}
	r.pass(10 * time.Second)
	began := r.Now()
	g.acknowledge(capOrder(1.5))
	r.pass(timing.Fresh)
	return g.published(cell, began)
}

// A node of version 2 has fewer limits, and passes it on. The leader used to drop it without a word.
func TestAPolicyThatOnlyTheLeaderFindsTooLargeIsRefusedAsInvalid(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, _ []event.Cell) {
		command := &shard.Command{Order: policyOrder(1, slices.Repeat([]*apiv1.Rule{{}}, 10_001)...), Timeout: orderTimeout, Done: r.fail}
		east.nodes[0].Post(east.nodes[0].addr(actor.Orders, 0), command)
		r.pass(2 * orderTimeout)
		if command.Reply.GetReason() != string(refusal.Invalid) {
			r.fail(fmt.Errorf("the reply was %v", command.Reply))
		}
	})
}
