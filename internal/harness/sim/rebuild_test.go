//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// abandonBehind has a region go on from the one log replica that missed the last while.
func (g *region) abandonBehind(while time.Duration) {
	r := g.run
	var log []*server
	for _, name := range g.plan.Shards[0].Nodes {
		log = append(log, g.find(name))
	}
	g.outages++ // so that the log stays where it is
	log[0].Kill()
	r.pass(while)
	g.forfeit()
	for _, n := range log[1:] {
		n.restore(diskCopy{view: n.view})
		n.givenUp = true
	}
	log[0].start()
	r.await(g.leaderless)
	r.pass(3 * time.Second)
	for _, n := range log[1:] {
		n.givenUp = false
		n.start()
	}
	g.outages--
}

// With five nodes, ranges that are ahead of the log run on. After 20 s the twin has trimmed its own.
func TestWhatTheTwinHoldsComesBackAfterAnOverride(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		for _, while := range []time.Duration{2 * time.Second, 20 * time.Second} {
			scenario(t, 2, func(s *shape) { s.nodes, s.sendEvery = nodes, 40*ms }, func(r *run, east, _ *region) {
				east.abandonBehind(while)
				r.await(func() error {
					if r.Reached["region started over"] == 0 || r.Reached["a log has forgotten events"] == 0 { // the digests alone may not tell
						return errors.New("status has not asked for a rebuild")
					}
					return nil
				})
			})
		}
	}
}

// Seed 316. Commit times used to go on from the end of the surviving log, so the twin was never sent the next entries.
func TestAnOverrideWithAClockBehindCommitsPastWhatTheTwinHas(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		n := east.find(east.plan.Shards[0].Nodes[0])
		r.After(time.Second, func() { n.ClockError -= time.Hour })
		east.abandonBehind(4 * time.Second)
		n.ClockError += time.Hour
	})
}

// In a cut the lost events reach neither log, but only the ranges on the nodes that run on.
func TestRangesThatCountWhatNoLogHoldsAreFound(t *testing.T) {
	scenario(t, 4, func(s *shape) { s.nodes, s.sendEvery, s.cluster.Ranges = 5, 40*ms, 4 }, func(r *run, east, _ *region) {
		heal := cutRegions(east, 0)
		r.pass(time.Second)
		east.abandonBehind(2 * time.Second)
		heal()
	})
}

// The twin has none of it, so only the sound disk can keep it.
func TestAnOverrideInACutKeepsWhatEveryReplicaHad(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery, s.resend = 40*ms, 0 }, func(r *run, east, _ *region) {
		heal := cutRegions(east, 0)
		r.pass(5 * time.Second)
		abandonData(east, 0)()
		r.pass(10 * time.Second)
		heal()
	})
}

func TestARebuildInPlaceLosesNothing(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.cluster.Shards, s.sendEvery = 3, 40*ms }, func(r *run, east, west *region) {
		for _, g := range []*region{east, west, east} {
			for g.established && r.err == nil {
				g.startOver()
				r.pass(orderTimeout)
			}
			r.await(func() error {
				if !g.established {
					return errors.Join(errors.New("it is being rebuilt"), g.unhealthy())
				}
				return nil
			})
		}
	})
}

// The order comes so early in a cut that it isn't refused, and after an event that the twin lacks.
func TestARebuildInPlaceWaitsForWhatIsOnItsWay(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		r.pass(5 * time.Second)
		heal := cutRegions(east, 0)
		e := event.Event{Time: r.Now(), Cell: r.clients.cells[0], Kind: event.DriverBusy}
		r.send(&source{name: "last", facts: []*audit.Fact{r.ledger.Add(e)}}, 0, 1, east.id)
		r.pass(200 * ms)
		r.After(time.Second, heal)
		for east.established {
			east.startOver()
			r.pass(orderTimeout)
		}
	})
}

// Seed 42361. A log that is being refilled has no need to start over, but may open just after another has.
// The twin's checkpoints are then too early for the one or too late for the other, and status said to wait.
func TestARebuildThatLeftALogOpenBeginsAgain(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.cluster.Shards, s.sendEvery = 2, 40*ms }, func(r *run, east, west *region) {
		// until repeats some orders until the first log is in that state, while the second stays open.
		until := func(pairing string, order func()) {
			r.await(func() error {
				if logs := east.status().Shards; logs[0].Pairing != pairing || logs[1].Pairing != "paired" {
					order()
					return fmt.Errorf("the first log is %s, and the second %s", logs[0].Pairing, logs[1].Pairing)
				}
				return nil
			})
		}
		east.established, east.startedOver, east.spared = false, true, true
		until("refused", func() {
			for _, n := range east.nodes {
				n.Post(n.addr(actor.Log, 0), startOverOrder)
				n.Post(n.addr(actor.Log, 0), drainOrder)
			}
		})
		until("rebuilding", func() { west.order(rebuildTwinOrder, func(error) {}) })
		east.established, east.spared = false, false // it was still healthy, and so established, as the first orders went out
		r.await(func() error {
			if r.Reached["rebuild that could not end"] == 0 {
				return errors.New("status has not said that the rebuild can't end")
			}
			return nil
		})
	})
}

func TestRegionsNeverBothStartOver(t *testing.T) {
	scenario(t, 6, asDrawn, func(r *run, east, west *region) {
		for _, g := range r.regions {
			r.After(r.Between(0, 4*r.shape.far), func() {
				g.order(drainOrder, func(error) {
					g.established, g.startedOver = false, true
					g.order(startOverOrder, func(error) {})
				})
			})
		}
		r.pass(5 * time.Second)
		if !slices.ContainsFunc(r.regions[:], func(g *region) bool { return g.status().Shards[0].ClosedMs > 0 }) {
			r.fail(errors.New("neither has its log"))
		}
	})
}

// No event is lost here, but the twin has publications that the region's own history then lacks.
func TestPricesThatTheTwinHoldsComeBackAfterAnOverride(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		s.wildClocks, s.weather, s.cluster.MaxAge, s.cluster.PriceHistory, s.sendEvery = false, world.Weather{}, time.Hour, time.Hour, 24*time.Hour
	}, func(r *run, _, _ *region) {
		const cell = event.Cell(0x892a100d2c3ffff + 2<<18)
		owner := r.regions[r.shape.cluster.Home(cell.Zone())]
		r.crowd(owner, cell, event.RideRequest)
		r.pass(2 * time.Second) // the price is still climbing
		owner.abandonBehind(2 * time.Second)
		r.await(func() error {
			var held [2][]history.Record
			for _, n := range r.nodes() {
				if !n.Running() {
					continue
				}
				if v, _, err := n.Prices.PriceHistory(r.shape.cluster.RangeOf(cell)); err == nil {
					held[n.Region], _ = v.Between(cell, 0, r.Now(), 1000)
				}
			}
			if len(held[0]) == 0 || !slices.EqualFunc(held[0], held[1], func(a, b history.Record) bool {
				return a.Epoch == b.Epoch && a.Version == b.Version && a.Value == b.Value && a.Previous == b.Previous && a.Demand == b.Demand && a.Supply == b.Supply && a.Basis == b.Basis && a.Receipt == b.Receipt
			}) {
				return fmt.Errorf("the east has %d publications, and the west %d or other ones; %v", len(held[0]), len(held[1]), owner.status().Problems)
			}
			return nil
		})
	})
}

// Seed 303966. A log writes nothing after it has started over, so no disk says that this entry is committed.
// After a power cut its replicas are of the old incarnation until they have a leader, and the ranges have left that.
func TestALogThatHasJustStartedOverGoesOnAfterAPowerCut(t *testing.T) {
	scenario(t, 2, fiveThatTrim(2), func(r *run, east, west *region) {
		r.pass(15 * time.Second)
		west.spared = true
		for west.established && r.err == nil {
			west.startOver()
			r.pass(orderTimeout)
		}
		for range 5 {
			for _, n := range east.nodes {
				n.Post(n.addr(actor.Log, 1), rebuildTwinOrder)
			}
			r.pass(time.Second)
		}
		if logs := west.status().Shards; logs[0].Pairing != "refused" || logs[1].Pairing != "rebuilding" {
			r.fail(fmt.Errorf("the first log is %s, and the second %s", logs[0].Pairing, logs[1].Pairing))
		}
		restart := losePowerEverywhere(west, 0)
		r.pass(time.Second)
		restart()
		if r.pass(10 * time.Second); !west.led() {
			r.fail(fmt.Errorf("status says %s", west.status().Problems))
		}
		west.spared = false
	})
}

// A log that was overridden from an empty disk obeys no takeover. Status asks for its twin, so the operator starts that again.
func TestATakeoverByALogThatHoldsNothingIsCalledOff(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, west *region) {
		startWest := losePowerEverywhere(west, 0)
		r.pass(time.Second)
		east.nodes[0].restore(diskCopy{})
		east.goOnFrom(east.nodes, east.nodes[0])
		startEmpty(east.nodes[1:])
		takeOver(west, 0)
		startWest()
	})
}
