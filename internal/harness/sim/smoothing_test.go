//go:build !race

package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/uber/h3-go/v4"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var smoothingSeeds = flag.Uint64("smoothing-seeds", 4, "how many storms TestSmoothedPricesComeRightAfterAStorm plays")
var removalSeeds = flag.Uint64("removal-seeds", 2, "how many removals TestSmoothingMakesNoPricePartialInARemoval plays")
var steadySeeds = flag.Uint64("steady-seeds", 2, "how many storms TestASteadySurgeIsSmoothedRightlyThroughALongStorm plays")
var steadyWild = flag.Bool("steady-wild", false, "have many clocks jump in each of those")

func (g *region) putRules(request uint64, done func(), rules ...*apiv1.Rule) {
	g.insist(policyOrder(request, rules...), done)
}

func policyOrder(request uint64, rules ...*apiv1.Rule) *shardpb.Order {
	put := &apiv1.PutPolicyRequest{RequestId: request, Rules: rules}
	return &shardpb.Order{What: &shardpb.Order_Register{Register: &registerpb.Request{Call: &registerpb.Request_PutPolicy{PutPolicy: put}}}}
}

// smooth puts a policy by which half of every target is the neighbours'.
func (g *region) smooth() {
	done := false
	g.putRules(1, func() { done = true }, &apiv1.Rule{Smoothing: new(0.5)})
	for !done {
		g.run.pass(time.Second)
	}
}

// border returns a cell that the east prices, and a neighbour that the west does.
func (r *run) border() (east, west event.Cell) {
	for _, from := range h3.LatLngToCell(h3.NewLatLng(40.7, -74), 3).GridDisk(3) {
		for _, to := range from.GridDisk(1) {
			path := from.CenterChild(9).GridPath(to.CenterChild(9))
			for i := 1; i < len(path); i++ {
				if east, west = event.Cell(path[i-1]), event.Cell(path[i]); r.shape.cluster.Home(east.Zone()) < r.shape.cluster.Home(west.Zone()) {
					return east, west
				}
			}
		}
	}
	panic("the zones around New York are all one region's")
}

func around(cell event.Cell, steps int) (cells []event.Cell) {
	for _, c := range h3.Cell(cell).GridDisk(steps) {
		cells = append(cells, event.Cell(c))
	}
	return cells
}

// ownTarget works a cell's out from the region's windows.
func (g *region) ownTarget(cell event.Cell) uint64 {
	var read replica.Reading
	for _, n := range g.nodes {
		if n.Running() && n.State.Read(cell, g.run.Now().Second()+1, &read) == nil {
			break
		}
	}
	price := &g.run.shape.cluster.Price
	demand, supply := price.Cushion, price.Cushion
	for w, weight := range price.Weights {
		demand, supply = demand+weight*uint64(read.Windows[w].Riders), supply+weight*uint64(read.Windows[w].Drivers)
	}
	return min(max(10*demand/supply, 10), uint64(price.Max/rule.Tenth))
}

var errUnpriced = errors.New("nobody prices")

// unsmoothed names a cell that isn't priced as its region's windows say.
func (r *run) unsmoothed(cells []event.Cell) (unpriced error) {
cells:
	for _, cell := range cells {
		for _, n := range r.nodes() {
			if !n.Running() {
				continue
			} else if got, err := n.Prices.Multiplier(cell); err == nil {
				twelfths := 5 * r.regions[n.Region].ownTarget(cell)
				for _, c := range around(cell, 1) {
					twelfths += r.regions[n.Region].ownTarget(c)
				}
				if want := 10 * rule.Hundredths(twelfths/12); got.Value != want {
					return fmt.Errorf("%s gives %v for %v, from %v, and not %v", n.Name, got.Value, cell, got.Receipt.Values(), want)
				}
				continue cells
			}
		}
		unpriced = fmt.Errorf("%w %v", errUnpriced, cell)
	}
	return unpriced
}

func TestSmoothingAtTheEdgeOfARegion(t *testing.T) {
	scenario(t, 1, func(s *shape) { s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour }, func(r *run, east, west *region) {
		ours, theirs := r.border()
		smoothed := func() error { return r.unsmoothed(around(ours, 3)) }
		east.smooth()
		r.crowd(east, ours, event.RideRequest)
		r.pass(15 * time.Second)
		east.expectPrice(ours, 300)
		west.expectPrice(theirs, 130)

		// In a cut each region goes by the events that it has, in its own cells and in their neighbours.
		heal := cutRegions(east, 0)
		r.crowd(east, ours, event.DriverAvailable)
		r.pass(15 * time.Second)
		east.expectPrice(ours, 100)
		west.expectPrice(theirs, 130)
		r.fail(smoothed())
		heal()
		r.expect(15*time.Second, func() error { r.pass(5 * time.Second); return smoothed() })
		west.expectPrice(theirs, 100)

		// Announcements are repeated before they lapse.
		r.crowdOf(1000, west, theirs, event.RideRequest, r.Now())
		r.pass(15 * time.Second)
		version := east.awaitPrice(ours).Version
		r.pass(4 * time.Minute)
		if got := east.awaitPrice(ours); got.Value != 130 || got.Version != version {
			r.fail(fmt.Errorf("%+v is not version %d", got, version))
		}
	})
}

// The first step under the policy used to take every neighbour as 1.0.
func TestTurningSmoothingOnMovesNoPriceAmidAnEvenSurge(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour }, func(r *run, east, _ *region) {
		centre, _ := r.border()
		for _, cell := range around(centre, 1) {
			r.crowd(east, cell, event.RideRequest)
			r.pass(10 * ms)
		}
		r.pass(15 * time.Second)
		before := east.awaitPrice(centre)
		east.smooth()
		r.pass(10 * time.Second)
		r.fail(r.unsmoothed(around(centre, 2)))
		if got := east.awaitPrice(centre); got.Quote != before.Quote {
			r.fail(fmt.Errorf("%+v came after %+v", got, before))
		}
	})
}

// The wait for the neighbours used to end by the clock, whether or not they had been heard.
func TestTurningSmoothingOnMovesNoPriceWhileItsNeighboursAreLate(t *testing.T) {
	for name, trouble := range map[string]func(r *run, east, west *region, holder string){
		"another holder is frozen": func(r *run, east, west *region, holder string) {
			for _, n := range east.nodes {
				if n.Name != holder {
					n.Freeze(1800 * ms)
					break
				}
			}
			west.smooth()
		},
		"the region is down": func(r *run, east, west *region, _ string) {
			for _, n := range east.nodes {
				n.Kill()
			}
			west.smooth()
			for _, n := range east.nodes {
				n.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			shaped := 0
			scenario(t, 6, func(s *shape) {
				s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour
				if shaped++; shaped > 3 {
					s.cluster.Shards, s.cluster.Ranges = 3, 16
				}
			}, func(r *run, east, west *region) {
				centre, _ := r.border()
				for _, cell := range around(centre, 1) {
					r.crowd(east, cell, event.RideRequest)
					r.pass(10 * ms)
				}
				r.pass(15 * time.Second)
				before := east.awaitPrice(centre)
				trouble(r, east, west, east.holders(r.shape.cluster.RangeOf(centre))[0])
				r.await(r.unhealthy)
				r.pass(2 * time.Second)
				if oldest := east.oldestPrice(centre, 8*time.Second); oldest >= 2000 {
					r.fail(fmt.Errorf("a watermark was %d ms old", oldest))
				}
				r.expect(time.Second, func() error { // a lease may be on its way home
					err := r.unsmoothed(around(centre, 2))
					if !errors.Is(err, errUnpriced) {
						r.fail(err)
					}
					return err
				})
				if got := east.awaitPrice(centre); got.Quote != before.Quote {
					r.fail(fmt.Errorf("%+v came after %+v", got, before))
				}
			})
		})
	}
}

func TestAPolicyThatTurnsSmoothingOnMixesInNoTargetOfTheOneBefore(t *testing.T) {
	scenario(t, 2, func(s *shape) { s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour }, func(r *run, east, _ *region) {
		centre, _ := r.border()
		for _, cell := range around(centre, 1)[1:] {
			r.crowd(east, cell, event.RideRequest)
			r.pass(10 * ms)
		}
		r.pass(15 * time.Second)
		east.putRules(1, func() {}, &apiv1.Rule{Smoothing: new(0.5), Target: new("1.0")})
		r.pass(5 * time.Second)
		if got := east.awaitPrice(centre); got.Published != 0 || got.Policy == 0 {
			r.fail(fmt.Errorf("both policies give 1.0, and not %+v", got))
		}
	})
}

// Its range knows nothing of such a cell until its neighbours have been heard, and used to vouch for it all the same.
func TestASilentCellIsNotCalledRightUnderAPolicyThatWillMoveIt(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour }, func(r *run, east, _ *region) {
		silent, surging := r.border()
		r.crowdOf(1000, east, surging, event.RideRequest, r.Now())
		r.pass(10 * time.Second)
		for _, n := range east.nodes { // so that the head start is used up
			n.Stall(actor.Prices, timing.Fresh)
		}
		east.putRules(1, func() {}, &apiv1.Rule{Areas: []string{silent.String()}, Smoothing: new(0.5)})
		for got := east.awaitPrice(silent); got.Published == 0; got = east.awaitPrice(silent) {
			if stored := event.Millis(got.Policy / 2); got.Policy != 0 && got.Watermark >= stored+timing.HeadStart {
				r.fail(fmt.Errorf("%+v has not moved, though the policy is from %v", got, stored+timing.HeadStart))
				return
			}
			r.pass(ms)
		}
	})
}

// The new holder used to go back to the watermark of the range's last step, however long ago that was.
func TestAPriceStaysFreshIfSmoothingBeginsAsItsLeaseChangesHands(t *testing.T) {
	for lead := time.Duration(0); lead <= 600*ms; lead += 200 * ms {
		scenario(t, 1, func(s *shape) {
			s.wildClocks, s.weather, s.sendEvery = false, world.Weather{}, time.Minute
			s.cluster.Lease, s.cluster.MaxAge = 2*time.Second, time.Hour
		}, func(r *run, east, _ *region) {
			cell, _ := r.border()
			id := r.shape.cluster.RangeOf(cell)
			defer stopCoordinator(east, 0)()
			r.crowd(east, cell, event.RideRequest)
			r.pass(25 * time.Second)
			before := east.awaitPrice(cell)

			east.swapReplicas(id)
			r.pass(lead)
			east.putRules(1, func() {}, &apiv1.Rule{Smoothing: new(0.5)})
			if oldest := east.oldestPrice(cell, 5*time.Second); oldest >= 2000 {
				r.fail(fmt.Errorf("with the policy %v after the plan, a watermark was %d ms old", lead, oldest))
			}
			if after := east.awaitPrice(cell); after.Epoch == before.Epoch || after.Value == before.Value {
				r.fail(fmt.Errorf("no handover, or no smoothing: %+v came after %+v", after, before))
			}
		})
	}
}

// A price that waited for its neighbours used to stand still, and policy after policy kept its watermark where the first had found it.
func TestAPriceClimbsOnAndStaysFreshAsSmoothingComesAndGoes(t *testing.T) {
	scenario(t, 1, func(s *shape) { s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour }, func(r *run, east, _ *region) {
		cell, _ := r.border()
		r.crowdOf(1000, east, cell, event.RideRequest, r.Now())
		east.awaitPrice(cell)
		for i := range uint64(12) {
			east.putRules(1+2*i, func() {}, &apiv1.Rule{Smoothing: new(0.1 * float64(1-i%2))})
			if oldest := east.oldestPrice(cell, 500*ms); oldest >= 1500 {
				r.fail(fmt.Errorf("after %d policies, a watermark was %d ms old", i+1, oldest))
			}
		}
		if got := east.awaitPrice(cell); got.Value < 350 {
			r.fail(fmt.Errorf("in 6 s it has climbed only to %+v", got))
		}
	})
}

func TestASmoothedPriceRestsThroughARestart(t *testing.T) {
	scenario(t, 4, func(s *shape) { s.wildClocks, s.weather, s.cluster.MaxAge = false, world.Weather{}, time.Hour }, func(r *run, east, _ *region) {
		silent, surging := r.border()
		east.smooth()
		r.crowdOf(1000, east, surging, event.RideRequest, r.Now())
		r.pass(2*r.shape.checkpointEvery + 10*time.Second)
		before := east.awaitPrice(silent)
		for _, n := range east.nodes {
			n.Kill()
			n.start()
			r.await(r.unhealthy)
		}
		r.pass(5 * time.Second)
		if got := east.awaitPrice(silent); got.Quote != before.Quote || got.Value != 130 {
			r.fail(fmt.Errorf("price went astray: %+v came after %+v", got, before))
		}
	})
}

// A new holder repeats its range's targets, which would mend a replica that restarted meanwhile.
// Here there is one range, and both its replicas have only their checkpoints to go by.
func TestASmoothedPriceRestsThroughARestartOfEveryNode(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		silent, surging := r.border()
		east.smooth()
		r.crowdOf(1000, east, surging, event.RideRequest, r.Now())
		r.pass(2*r.shape.checkpointEvery + 10*time.Second)
		before := east.awaitPrice(silent)
		for _, n := range east.nodes {
			n.Kill()
			n.start()
		}
		r.await(r.unhealthy)
		r.pass(5 * time.Second)
		if got := east.awaitPrice(silent); got.Quote != before.Quote || got.Value != 130 {
			r.fail(fmt.Errorf("price went astray: %+v came after %+v", got, before))
		}
	})
}

// Targets used to lapse by each replica's own clock, whether or not their ranges had had the chance to repeat them.
func TestANeighboursTargetOutlastsItsSilence(t *testing.T) {
	for name, trouble := range map[string]func(r *run, east *region){
		"no step is let in": func(r *run, east *region) {
			defer cutRegions(east, 0)()
			for _, n := range east.nodes {
				n.Kill()
			}
			for _, n := range east.nodes {
				n.start()
			}
			r.pass(4 * time.Minute)
		},
		"two nodes are down": func(r *run, east *region) {
			east.outages++
			for _, n := range east.nodes[1:] {
				n.Kill()
			}
			r.pass(4 * time.Minute)
			for _, n := range east.nodes[1:] {
				n.start()
			}
			east.outages--
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(s *shape) {
				s.wildClocks, s.weather, s.sendEvery, s.nodes = false, world.Weather{}, time.Minute, 3
				s.cluster.MaxAge, s.cluster.Ranges = time.Hour, 8
			}, func(r *run, east, _ *region) {
				silent, surging := r.border()
				east.smooth()
				r.crowdOf(1000, east, surging, event.RideRequest, r.Now())
				r.pass(2*r.shape.checkpointEvery + 10*time.Second)
				before := east.awaitPrice(silent)
				trouble(r, east)
				r.await(r.unhealthy)
				r.pass(5 * time.Second)
				if got := east.awaitPrice(silent); got.Quote != before.Quote || got.Value != 130 {
					r.fail(fmt.Errorf("%+v came after %+v", got, before))
				}
			})
		})
	}
}

func TestSmoothedPricesComeRightAfterAStorm(t *testing.T) {
	for seed := range *smoothingSeeds {
		cryptotest.SetGlobalRandom(t, seed)
		result := play(seed, transcript(), func(s *shape) { s.hashParents(seed) }, func(r *run) {
			r.await(r.unhealthy)
			centre, _ := r.border()
			r.regions[event.East].smooth()
			calm := false
			r.every(time.Second, func() {
				if !calm {
					kind := world.Pick(r.World, event.RideRequest, event.RideRequest, event.DriverAvailable)
					r.crowdOf(world.Pick[uint64](r.World, 3, 10, 30), world.Pick(r.World, r.regions[:]...), world.Pick(r.World, around(centre, 2)...), kind, r.Now())
				}
			})
			r.rage()
			r.mend()
			calm = true
			r.settle()
			r.expect(30*time.Second, func() error { return r.unsmoothed(around(centre, 3)) })
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}

// steadySurge smooths some cells that stay at 5.0 among others at 1.0, and from then on fails the run if a price
// is made from any other mean than the true one. No own target changes, so no lag can excuse that.
func (r *run) steadySurge() {
	centre, _ := r.border()
	surging, means := around(centre, 1), map[event.Cell]float64{}
	for _, cell := range surging {
		r.crowdOf(1000, r.regions[event.East], cell, event.RideRequest, r.Now())
		r.pass(10 * ms)
	}
	r.pass(15 * time.Second)
	r.regions[event.East].smooth()
	r.pass(15 * time.Second)
	cells := around(centre, 2)
	for _, cell := range cells {
		quiet := slices.DeleteFunc(around(cell, 1), func(c event.Cell) bool { return c == cell || slices.Contains(surging, c) })
		means[cell] = rule.MeanOf(rule.Hundredths(6*500-400*len(quiet)), 6).Float()
	}
	r.every(100*ms, func() {
		for _, n := range r.nodes() {
			n.do(func() {
				for _, cell := range cells {
					got, _ := n.Prices.Multiplier(cell)
					if mean, smoothed := got.Receipt.Values()["neighbours_target"]; smoothed && mean != means[cell] {
						r.fail(fmt.Errorf("%s gives %+v, from neighbours at %v and not %v", n.Name, got.Quote, mean, means[cell]))
					}
				}
			})
		}
	})
}

// Its rings used to count as complete still, though their targets had been withdrawn meanwhile.
func TestANodeThatSleptWhileSmoothingWasOffWaitsForItsNeighbours(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		s.wildClocks, s.weather, s.sendEvery = false, world.Weather{}, time.Minute
		s.cluster.MaxAge, s.cluster.Ranges, s.replaceAfter = time.Hour, 8, time.Hour
	}, func(r *run, east, west *region) {
		r.steadySurge()
		sleeper, other := east.nodes[0], east.nodes[1]
		east.outages++
		sleeper.Freeze(150 * time.Second)
		r.pass(5 * time.Second)
		west.putRules(2, func() {}, &apiv1.Rule{})
		r.pass(140 * time.Second)
		east.putRules(3, func() {}, &apiv1.Rule{Smoothing: new(0.5)})
		for book, _ := other.Prices.Rules.Current(); !book.Smooths; book, _ = other.Prices.Rules.Current() {
			r.pass(ms)
		}
		other.Kill() // before its ranges have announced
		r.pass(30 * time.Second)
		other.start()
		east.outages--
	})
}

// Faults here outlast the ages of the rings. With an even seed, smoothing also goes off and on.
func TestASteadySurgeIsSmoothedRightlyThroughALongStorm(t *testing.T) {
	const first = 5 // this and the next both catch a target that lapses by the clock
	for seed := uint64(first); seed < first+*steadySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			result := play(seed, transcript(), func(s *shape) {
				s.adrift = true
				if *steadyWild {
					s.wildClocks, s.faults = true, append(s.faults, fault{"many clocks jump", jumpManyClocks})
				}
				s.longCut, s.sendEvery, s.cluster.MaxAge, s.cluster.Ranges = 0, 5*time.Second, time.Hour, 4
			}, func(r *run) {
				r.await(r.unhealthy)
				r.steadySurge()
				r.every(2*time.Second, r.copyDisk)
				for i := range uint64(4) {
					r.strike(world.Pick(r.World, r.shape.faults...), world.Pick(r.World, r.regions[:]...), r.Between(time.Minute, 4*time.Minute))
					if seed%2 == 0 {
						r.After(r.Between(0, 90*time.Second), func() {
							world.Pick(r.World, r.regions[:]...).putRules(2+i, func() {}, &apiv1.Rule{Smoothing: new(0.5 * float64(i%2))})
						})
					}
					r.blow(90 * time.Second)
				}
				for _, n := range r.nodes() { // nothing ends a freeze early, and a log may rightly wait for that node
					r.pass(n.FrozenFor())
				}
			})
			if result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}

var smoothingElsewhere = &apiv1.Rule{Areas: []string{"8328d5fffffffff"}, Smoothing: new(0.5)} // Seattle; the cells are in New York

// No node fails here. One is late with its prices for less than a lease, and holds nothing that the cell needs.
func TestSmoothingElsewhereAgesNoPrice(t *testing.T) {
	steered(t, calmRegions(3, 8), func(r *run, east *region, cells []event.Cell) {
		holder := east.holderOf(cells[0])
		other := east.nodes[slices.IndexFunc(east.nodes, func(n *server) bool { return n != holder })]
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(time.Second)
		other.Stall(actor.Prices, 1700*ms)
		east.putRules(1, func() {}, smoothingElsewhere)
		if oldest := east.oldestPrice(cells[0], 4*time.Second); oldest >= timing.Overloaded {
			r.fail(fmt.Errorf("a price that no rule smooths was %d ms old", oldest))
		}
	})
}

// expectFreshClimb has a cell surge, and holds both its reads and its publications to a second.
func (g *region) expectFreshClimb(cell event.Cell, to rule.Hundredths) {
	r, began := g.run, g.run.Now()
	r.crowd(g, cell, event.RideRequest)
	if oldest := g.oldestPrice(cell, 12*time.Second); oldest >= timing.Overloaded {
		r.fail(fmt.Errorf("a price was %d ms old, or refused for as long", oldest))
	}
	g.expectPrice(cell, to)
	for _, made := range g.publications(cell, began) {
		if made.Published-made.Watermark >= timing.Overloaded {
			r.fail(fmt.Errorf("a publication was %d ms old", made.Published-made.Watermark))
		}
	}
}

func TestARangeThatIsDownHoldsBackOnlyItsSmoothedNeighbours(t *testing.T) {
	for name, c := range map[string]struct {
		rule      *apiv1.Rule
		restarted bool // so that the holder doesn't know the policy before
		want      rule.Hundredths
	}{
		"unsmoothed":                  {smoothingElsewhere, false, 500},
		"unsmoothed, at a new holder": {smoothingElsewhere, true, 500},
		"smoothed":                    {&apiv1.Rule{Smoothing: new(0.5)}, false, 300},
		"smoothed, at a new holder":   {&apiv1.Rule{Smoothing: new(0.5)}, true, 300},
	} {
		t.Run(name, func(t *testing.T) {
			steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
				_, cell, mend := east.withARangeDown(cells)
				defer mend()
				east.acknowledge(policyOrder(1, c.rule))
				if holder := east.holderOf(cell); c.restarted {
					holder.Kill()
					holder.start()
				}
				r.pass(20 * time.Second)
				east.expectFreshClimb(cell, c.want)
			})
		})
	}
}

// Nobody has the windows of one of its neighbours, so nobody can obey the policy, and the watermark must say so.
func TestACellBesideARangeThatIsDownKeepsItsRuleAndSaysSo(t *testing.T) {
	steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
		cell, _, mend := east.withARangeDownInBothRegions(cells)
		east.acknowledge(policyOrder(1, &apiv1.Rule{Smoothing: new(0.5)}))
		commit := east.holderOf(cell).policyCommit()
		if r.Now() < commit {
			r.fail(fmt.Errorf("the policy was acknowledged %d ms before its commit time", commit-r.Now()))
		}
		r.crowd(east, cell, event.RideRequest)
		r.pass(15 * time.Second)
		for _, got := range append(east.publications(cell, commit), east.awaitPrice(cell)) {
			if got.Policy != 0 || got.Watermark >= commit {
				r.fail(fmt.Errorf("%+v vouches for the policy of %d", got, commit))
			}
		}
		east.expectPrice(cell, 500)
		mend()
		r.pass(30 * time.Second)
		east.expectPrice(cell, 300)
	})
}

// That holder used to refuse it. The rule is neither the default nor that of the policy just before.
func TestACellBesideARangeThatIsDownKeepsItsRuleAtAHolderThatHasJustStarted(t *testing.T) {
	steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
		cell, _, mend := east.withARangeDownInBothRegions(cells)
		east.acknowledge(policyOrder(1, &apiv1.Rule{Target: new("4.0")}))
		east.acknowledge(policyOrder(2, &apiv1.Rule{Smoothing: new(0.4)}))
		commit := east.holderOf(cell).policyCommit()
		east.acknowledge(policyOrder(3, &apiv1.Rule{Smoothing: new(0.5)}))
		for _, name := range east.replicasOf(cell) {
			east.find(name).Kill()
			east.find(name).start()
		}
		r.pass(10 * time.Second)
		r.crowd(east, cell, event.RideRequest)
		r.pass(15 * time.Second)
		if got, given := east.priceNow(cell); !given || got.Value != 400 || got.Watermark >= commit {
			r.fail(fmt.Errorf("got %+v, and not 4.0 as of before %d", got, commit))
		}
		mend()
		r.pass(30 * time.Second)
		east.expectPrice(cell, 300)
	})
}

func TestACellBesideARangeThatIsDownStaysFreshAsSmoothingBegins(t *testing.T) {
	for name, restarted := range map[string]bool{"at its holder": false, "at a new holder": true} {
		t.Run(name, func(t *testing.T) {
			steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
				cell, _, mend := east.withARangeDown(cells)
				defer mend()
				east.acknowledge(policyOrder(1, &apiv1.Rule{Smoothing: new(0.5)}))
				if holder := east.holderOf(cell); restarted {
					holder.Kill()
					holder.start()
				}
				r.pass(20 * time.Second)
				if oldest := east.oldestPrice(cell, 4*time.Second); oldest >= timing.Partial {
					r.fail(fmt.Errorf("a price was %d ms old, or refused for as long", oldest))
				}
			})
		})
	}
}

// The crowd comes while its range is down, so only the twin can tell of it.
func TestACellIsSmoothedByTheTwinsTargetsWhileItsNeighboursRangeIsDown(t *testing.T) {
	steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
		cell, _, mend := east.withARangeDown(cells)
		runs := func(name string) bool { return east.find(name).Running() }
		ring := around(cell, 1)
		crowded := ring[slices.IndexFunc(ring, func(c event.Cell) bool { return !slices.ContainsFunc(east.replicasOf(c), runs) })]
		r.crowd(east, crowded, event.RideRequest)
		r.pass(3 * time.Second)
		east.acknowledge(policyOrder(1, &apiv1.Rule{Smoothing: new(0.5)}))
		if oldest := east.oldestPrice(cell, 5*time.Second); oldest >= timing.Partial {
			r.fail(fmt.Errorf("a price was %d ms old, or refused for as long", oldest))
		}
		east.expectPrice(cell, 130)

		r.pass(2 * timing.Checkpoint)
		for _, name := range east.replicasOf(cell) {
			east.find(name).Kill()
			east.find(name).start()
		}
		r.pass(10 * time.Second)
		east.expectPrice(cell, 130)

		east.acknowledge(policyOrder(2, &apiv1.Rule{Smoothing: new(0.5), Max: new(2.5)}))
		r.pass(5 * time.Second)
		east.expectPrice(cell, 110)
		began := r.Now()
		mend()
		r.pass(30 * time.Second)
		if made := east.publications(cell, began); len(made) > 0 {
			r.fail(fmt.Errorf("the range's return moved the price: %+v", made))
		}
	})
}

// policyCommit returns the commit_ms of the latest policy that a node has heard of.
func (n *server) policyCommit() event.Millis {
	book, _ := n.Prices.Rules.Current()
	return book.Past[0].Commit
}

// The node dies as the policy is put, and its ranges announce only once their leases have run out.
func TestSmoothingBeginsThroughAFailoverWithNoPartialPrice(t *testing.T) {
	steered(t, calmRegions(5, 16), func(r *run, east *region, cells []event.Cell) {
		victim := east.nodes[slices.IndexFunc(east.nodes, func(n *server) bool { return !slices.Contains(east.plan.LogNodes(0), n.Name) })]
		held := func(c event.Cell) bool { return east.holderOf(c) == victim }
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return !held(c) && slices.ContainsFunc(around(c, 1), held) })]
		r.crowd(east, cell, event.RideRequest)
		r.pass(15 * time.Second)
		victim.Kill()
		defer victim.start()
		east.putRules(1, func() {}, &apiv1.Rule{Smoothing: new(0.5)})
		if oldest := east.oldestPrice(cell, 10*time.Second); oldest >= timing.Partial {
			r.fail(fmt.Errorf("a price was %d ms old", oldest))
		}
		east.expectPrice(cell, 300)
	})
}

// No fault but a removal, on slow disks, while smoothing comes and goes.
func TestSmoothingMakesNoPricePartialInARemoval(t *testing.T) {
	for seed := range *removalSeeds {
		cryptotest.SetGlobalRandom(t, seed)
		var oldest event.Millis
		result := play(seed, transcript(), func(s *shape) {
			s.nodes, s.logReplicas, s.longCut, s.repeats, s.wildClocks, s.weather, s.skew = 4, 0, 0, false, false, world.Weather{}, 0
			s.cluster.Shards, s.cluster.Ranges, s.cluster.Lease, s.cluster.MaxAge = 4, 32, 2*time.Second, time.Hour
			s.tuning, s.local, s.far, s.disk = shard.DefaultTuning(), 10*ms, 40*ms, 60*ms
			s.sendEvery, s.checkpointEvery, s.replaceAfter = 600*ms, 5*time.Second, time.Minute
		}, func(r *run) {
			r.await(r.unhealthy)
			east := r.regions[event.East]
			centre, _ := r.border()
			cells := slices.DeleteFunc(around(centre, 3), func(c event.Cell) bool { return r.shape.cluster.Home(c.Zone()) != event.East })
			for _, c := range cells {
				r.crowdOf(30, east, c, event.RideRequest, r.Now())
				r.pass(ms)
			}
			r.pass(15 * time.Second)
			east.remove(east.nodes[0])
			policies, over := uint64(0), false
			r.every(1500*ms, func() {
				if policies++; !over {
					east.order(policyOrder(policies, &apiv1.Rule{Smoothing: new(0.5 * float64(policies%2))}), func(error) {})
				}
			})
			for range 750 {
				r.pass(20 * ms)
				for _, c := range cells {
					if got, given := east.priceNow(c); given {
						oldest = max(oldest, r.Now()-got.Watermark)
					}
				}
			}
			over = true
		})
		if t.Logf("seed %d: the oldest price was %d ms old", seed, oldest); result.Err != nil || oldest >= timing.Partial {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}

// The surging cell's replicas run on, and have seen it withdrawn. Those of its neighbour were down, and the log then lost that.
func TestAWithdrawalThatAnOverrideLostIsMadeAgain(t *testing.T) {
	for name, meanwhile := range map[string]float64{"while smoothing is off": 0, "while it stays on": 0.5} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) { calmRegions(7, 32)(s); quietly(s) }, func(r *run, east, _ *region) {
				cells, release := east.holdStill()
				defer release()
				surging, silent := east.neighboursApart(cells)
				east.smooth()
				r.crowdOf(1000, east, surging, event.RideRequest, r.Now())
				r.pass(15 * time.Second)
				east.expectPrice(silent, 130)

				// The policy reaches every log, but no step is made by it until the neighbour's replicas are down.
				for _, name := range east.replicasOf(surging) {
					east.find(name).Stall(actor.Prices, 4*time.Second)
				}
				east.acknowledge(policyOrder(2, &apiv1.Rule{Smoothing: &meanwhile, Target: new("1.0")}))
				r.pass(time.Second)
				for _, name := range east.replicasOf(silent) {
					east.find(name).Kill()
				}
				east.spared = true // a rebuild would empty every ring
				defer func() { east.spared = false }()
				heal := cutRegions(east, 0) // so that the twin has nothing that the log loses
				r.pass(time.Second)
				east.abandonBehind(140 * time.Second)
				heal()
				for _, name := range east.replicasOf(silent) {
					east.find(name).start()
				}
				r.pass(10 * time.Second)
				east.expectDormant(apiv1.DormantSettling)
				r.await(east.refusesEvents)
				east.acknowledge(policyOrder(3, &apiv1.Rule{Smoothing: new(0.5), Target: new("1.0")}))
				r.pass(5 * time.Second)
				east.expectPrice(silent, 100)
			})
		})
	}
}

func (g *region) replicasOf(cell event.Cell) []string { return g.plan.Ranges[g.rangeOf(cell)].Replicas }

// neighboursApart returns two cells side by side, whose ranges share no node with each other or with the log.
func (g *region) neighboursApart(cells []event.Cell) (a, b event.Cell) {
	for _, a := range cells {
		for _, b := range around(a, 1) {
			nodes := slices.Concat(g.replicasOf(a), g.replicasOf(b), g.plan.LogNodes(0))
			if slices.Sort(nodes); len(slices.Compact(nodes)) == 7 && slices.Contains(cells, b) {
				return a, b
			}
		}
	}
	g.run.fail(fmt.Errorf("this plan doesn't suit the test: %v", g.plan.Ranges))
	panic(errFailed)
}

// The rebuild empties the rings, and the restart loads them so. Prices used to go by the default policy until they were full again.
func TestARebuiltRegionThatRestartsRecallsNoRuleThatItsPricesHaveLeft(t *testing.T) {
	scenario(t, 1, calmRegions(3, 8), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		release()
		east.acknowledge(policyOrder(1, &apiv1.Rule{Smoothing: new(0.1), Target: new("3.0")}))
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(40 * time.Second)
		before := east.awaitPrice(cells[0])
		r.ledger.LoseRegion(east.id, r.Elapsed())
		east.wipe()
		east.restartWithClocksMoved(0)
		for deadline := r.Elapsed() + time.Minute; r.Elapsed() < deadline; r.pass(10 * ms) {
			if shards := east.status().GetShards(); shards != nil && shards[0].Pairing == "paired" {
				break
			}
		}
		east.restartWithClocksMoved(0)
		r.pass(15 * time.Second)
		if after := east.awaitPrice(cells[0]); after.Version != before.Version {
			r.fail(fmt.Errorf("the price moved from %+v: %+v", before, east.published(cells[0], before.Published+1)))
		}
	})
}
