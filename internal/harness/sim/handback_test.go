//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The west loses a part of a climb, and the east, which holds that, is rebuilt from it. A climb of the east's has not crossed either.
// With five nodes, ranges that are ahead of the log run on, and have a part of what is returned.
func TestARebuildKeepsThePricesThatTheTwinHasLostToo(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		scenario(t, 3, slowClimbs(nodes), func(r *run, east, west *region) {
			cells := r.loseAClimb()
			held := [2][]history.Record{east.scanned(cells[event.East], event.East), east.scanned(cells[event.West], event.West)}
			for by, cell := range cells {
				if nodes == 3 && len(held[by]) <= len(west.scanned(cell, event.Region(by))) {
					r.fail(fmt.Errorf("the west lacks none of the %v's prices: status says %v", event.Region(by), west.status().Problems))
				}
			}
			r.rebuildEast(cells[event.West], held[event.West])
			for _, g := range r.regions {
				g.expectScanned(cells[event.East], event.East, held[event.East])
			}
		})
	}
}

// Each region loses a part of a climb in a different log, so each is refused. Status alone leads to the rebuild.
func TestARebuildBetweenTwoRefusedRegionsKeepsThePricesOfBoth(t *testing.T) {
	scenario(t, 2, func(s *shape) { slowClimbs(6)(s); s.cluster.Shards, s.cluster.Ranges = 2, 8 }, func(r *run, east, west *region) {
		var cells [2]event.Cell
		var logs [2][]*server
		for _, g := range r.regions {
			own, release := g.holdStill()
			defer release()
			g.spared = true
			cells[g.id] = own[slices.IndexFunc(own, func(c event.Cell) bool { return g.rangeOf(c).LeaseShard(2) == event.Shard(g.id) })]
			for _, name := range g.plan.LogNodes(event.Shard(g.id)) {
				logs[g.id] = append(logs[g.id], g.find(name))
			}
		}
		for _, g := range r.regions {
			r.crowd(g, cells[g.id], event.RideRequest)
			r.pass(stride) // or the two crowds would have one source
		}
		r.pass(2 * time.Second)
		logs[event.East][0].Kill()
		logs[event.West][0].Kill()
		r.pass(8 * time.Second)
		held := [2][]history.Record{west.scanned(cells[event.East], event.East), east.scanned(cells[event.West], event.West)}
		for _, g := range r.regions {
			g.goOnFrom(logs[g.id], logs[g.id][0])
		}
		r.pass(10 * time.Second)
		for _, g := range r.regions {
			startEmpty(logs[g.id][1:])
			g.outages--
			defer func() { g.outages++ }()
		}
		r.pass(10 * time.Second)
		for _, g := range r.regions {
			if s := g.status().Shards[g.id]; s.Dormant != apiv1.DormantRefused {
				r.fail(fmt.Errorf("a log of the %v has lost prices, and says %v", g.id, s))
			}
		}
		east.spared = false
		r.pass(time.Minute)
		west.spared = false
		r.await(r.unhealthy)
		for _, g := range r.regions {
			for by, cell := range cells {
				g.expectScanned(cell, event.Region(by), held[by])
			}
		}
	})
}

// The twin's ranges have saved nothing of what was returned when they are killed, and the rebuilt region has started over.
func TestReturnedPricesOutliveACrashOfTheTwin(t *testing.T) {
	scenario(t, 3, slowClimbs(3), func(r *run, east, west *region) {
		cell := r.loseAClimb()[event.West]
		held := east.scanned(cell, event.West)
		east.startOverNow()
		for _, n := range west.nodes {
			n.Kill()
		}
		r.pass(time.Second)
		for _, n := range west.nodes {
			n.start()
		}
		r.pass(time.Minute)
		west.spared = false
		r.await(r.unhealthy)
		for _, g := range r.regions {
			g.expectScanned(cell, event.West, held)
		}
	})
}

func slowClimbs(nodes int) func(*shape) {
	return func(s *shape) {
		calmRegions(nodes, 1)(s)
		quietly(s)
		s.tuning.TrimSlack, s.cluster.Price.Step = time.Hour, 10
	}
}

// loseAClimb overrides the west while a cell of each region climbs. It is refused, and not rebuilt.
func (r *run) loseAClimb() (cells [2]event.Cell) {
	centre, _ := r.border()
	for _, g := range r.regions {
		g.spared = true
		near := around(centre, 6)
		cells[g.id] = near[slices.IndexFunc(near, func(c event.Cell) bool { return r.shape.cluster.Home(c.Zone()) == g.id })]
		r.crowd(g, cells[g.id], event.RideRequest)
		r.pass(stride) // or the two crowds would have one source
	}
	r.pass(2 * time.Second)
	west := r.regions[event.West]
	west.abandonBehind(8 * time.Second)
	r.pass(45 * time.Second)
	west.expectDormant(apiv1.DormantRefused)
	return cells
}

// startOverNow begins a rebuild that status doesn't ask for, as it would if another of the region's logs had lost more.
func (g *region) startOverNow() {
	r := g.run
	paired := func() bool { s := g.status().Shards[0]; return s.Role != "leader" || s.Pairing == "paired" }
	for deadline := r.Elapsed() + recoverWithin; paired(); {
		if r.Elapsed() > deadline {
			r.fail(fmt.Errorf("the %v has not started over: %v", g.id, g.status().Problems))
			return
		}
		g.startOver()
		for next := r.Elapsed() + orderTimeout; paired() && r.Elapsed() < next; {
			r.pass(10 * ms)
		}
	}
	g.spared = false
}

// scanned returns the records that one region made of a cell, in the order of a scan with small pages.
func (g *region) scanned(cell event.Cell, by event.Region) []history.Record {
	if len(g.holders(g.rangeOf(cell))) > 0 {
		return g.holderOf(cell).scanned(cell, by)
	}
	return g.find(g.plan.Ranges[g.rangeOf(cell)].Replicas[0]).scanned(cell, by) // a dormant log has no holders
}

func (n *server) scanned(cell event.Cell, by event.Region) (records []history.Record) {
	g := n.region
	v, _, err := n.Prices.PriceHistory(g.rangeOf(cell))
	g.run.fail(err)
	for page := (history.Page{More: true}); page.More; {
		page, err = v.Next(history.Query{After: page.Next, Trail: page.Trail, To: math.MaxInt64, Limit: 3})
		g.run.fail(err)
		records = append(records, page.Records...)
	}
	return slices.DeleteFunc(records, func(r history.Record) bool { return r.Cell != cell || r.Region != by })
}

func (g *region) expectScanned(cell event.Cell, by event.Region, held []history.Record) {
	if got := g.scanned(cell, by); len(got) < len(held) || !slices.Equal(got[:len(held)], held) {
		g.run.fail(fmt.Errorf("a scan in the %v gives %d of the %v's records, which don't begin with the %d that its twin held", g.id, len(got), by, len(held)))
	}
}

// The second log has lost its data, so no range is served once the nodes have restarted. The first has the twin's prices to hand back.
func TestPricesAreHandedBackByRangesThatAreNotServed(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		slowClimbs(3)(s)
		s.cluster.Shards, s.cluster.Ranges = 2, 1
	}, func(r *run, east, west *region) {
		cell := r.loseAClimb()[event.West]
		held := east.scanned(cell, event.West)
		east.established, east.startedOver = false, true
		east.unsureUntil = r.Elapsed() + orderTimeout // it looks healthy until the order takes effect, and the operator would then not go on
		r.await(func() error {
			if east.status().Shards[1].Pairing == "refused" {
				return nil
			}
			for _, n := range east.nodes {
				n.Post(n.addr(actor.Log, 1), startOverOrder)
				n.Post(n.addr(actor.Log, 1), drainOrder)
			}
			return errors.New("the second log has not started over")
		})
		for _, n := range east.nodes {
			n.Kill()
			n.start()
		}
		east.spared = false
		r.pass(time.Minute)
		west.spared = false
		r.await(r.unhealthy)
		for _, g := range r.regions {
			g.expectScanned(cell, event.West, held)
		}
	})
}

// A climb never crosses the link, and its log loses it before the next checkpoint. The range's nodes restart while that log is dormant.
func TestPricesThatOnlyRangesHoldOutlastARestartBeforeTheRebuild(t *testing.T) {
	scenario(t, 2, func(s *shape) { slowClimbs(7)(s); s.cluster.Ranges, s.checkpointEvery = 32, 30*time.Second }, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared = true
		heal := cutRegions(east, 0)
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second)
		log[0].Kill()
		r.pass(3 * time.Second)
		east.goOnFrom(log, log[0])
		startEmpty(log[1:])
		r.pass(r.shape.checkpointEvery + time.Second)
		held := east.scanned(cell, event.East)
		if len(held) <= len(west.scanned(cell, event.East)) {
			r.fail(errors.New("the west lacks none of the east's prices"))
		}
		for _, n := range holders {
			n.Kill()
			n.start()
		}
		heal()
		r.pass(10 * time.Second) // for the ranges to report them
		east.spared = false
		release()
		r.pass(30 * time.Second)
		r.await(r.unhealthy)
		for _, g := range r.regions {
			g.expectScanned(cell, event.East, held)
		}
	})
}

// A restart follows the override at once, or comes long after a second log has kept the range's windows from being saved.
func TestPricesThatOnlyRangesHoldAreSavedAsSoonAsTheLogGoesOnWithoutThem(t *testing.T) {
	for name, shards := range map[string]int{"one log": 1, "beside a dormant log": 2} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(s *shape) {
				slowClimbs(9)(s)
				s.cluster.Shards = shards
				s.cluster.Ranges = 32
				s.checkpointEvery = time.Minute
			}, func(r *run, east, west *region) {
				cells, release := east.holdStill()
				first := east.servers(east.plan.LogNodes(0))
				last := east.servers(east.plan.LogNodes(event.Shard(shards - 1)))
				cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
					inALog := func(n *server) bool { return slices.Contains(first, n) || slices.Contains(last, n) }
					return east.rangeOf(c).LeaseShard(shards) == 0 && !slices.ContainsFunc(east.servers(east.replicasOf(c)), inALog)
				})]
				east.spared = true
				heal := cutRegions(east, 0)
				r.crowd(east, cell, event.RideRequest)
				r.pass(time.Second)
				first[0].Kill()
				r.pass(3 * time.Second)
				if shards > 1 {
					for _, n := range last {
						n.Reboot()
						n.start()
					}
					r.pass(10 * time.Second)
				}
				east.goOnFrom(first, first[0])
				startEmpty(first[1:])
				stoppedAt := int64(r.Now())
				r.await(func() error {
					if !east.led() || slices.ContainsFunc(first[0].shards(), func(s *apiv1.ShardStatus) bool { return s.ClosedMs <= stoppedAt }) {
						return errors.New("the log has yet to go on")
					}
					return nil
				})
				r.pass(time.Second)
				held := east.scanned(cell, event.East)
				if len(held) <= len(west.scanned(cell, event.East)) {
					r.fail(errors.New("the west lacks none of the east's prices"))
				}
				for _, n := range east.servers(east.replicasOf(cell)) {
					n.Kill()
					n.start()
				}
				heal()
				r.pass(45 * time.Second) // for the log to open, and the ranges to report them
				east.spared = false
				release()
				r.pass(30 * time.Second)
				r.await(r.unhealthy)
				for _, g := range r.regions {
					g.expectScanned(cell, event.East, held)
				}
			})
		})
	}
}

func (g *region) servers(names []string) (nodes []*server) {
	for _, name := range names {
		nodes = append(nodes, g.find(name))
	}
	return nodes
}

// rebuildEast has the east rebuilt and then the west, if status asks, and wants both to have the west's records that the east held.
func (r *run) rebuildEast(cell event.Cell, held []history.Record) {
	east, west := r.regions[event.East], r.regions[event.West]
	east.startOverNow()
	r.pass(30 * time.Second)
	west.spared = false
	r.await(r.unhealthy)
	for _, g := range r.regions {
		g.expectScanned(cell, event.West, held)
	}
}

func TestPricesAreHandedBackThroughAChangeOfLeader(t *testing.T) {
	scenario(t, 3, slowClimbs(3), func(r *run, east, _ *region) {
		cell, pages := r.loseAClimb()[event.West], 0
		r.Network.Lose = func(msg any) bool {
			if m, ok := msg.(*leasepb.Recalled); ok && len(m.Page) > 0 {
				if pages++; pages == 1 {
					n := east.leader()
					r.After(r.Between(0, 100*ms), func() { n.Kill(); r.After(time.Second, n.hold()) })
				}
			}
			return false
		}
		if r.rebuildEast(cell, east.scanned(cell, event.West)); pages == 0 {
			r.fail(errors.New("no page was seen"))
		}
	})
}

// Some ranges have no replica on the leader's node, so that all their answers can be lost.
func TestStatusSaysWhyARebuildWaitsForARange(t *testing.T) {
	scenario(t, 1, func(s *shape) { slowClimbs(3)(s); s.cluster.Ranges = 3 }, func(r *run, east, _ *region) {
		cell := r.loseAClimb()[event.West]
		r.Network.Lose = func(msg any) bool { _, page := msg.(*leasepb.Recalled); return page }
		for range 30 {
			east.startOver()
			r.pass(time.Second)
		}
		if problems := fmt.Sprint(east.status().Problems); !strings.Contains(problems, "the rebuild waits, as range") {
			r.fail(fmt.Errorf("status says %s", problems))
		}
		r.Network.Lose = nil
		r.rebuildEast(cell, east.scanned(cell, event.West))
	})
}

// The west's log loses a climb, and the east's the end of it. Only one of the east's replicas has read that. The other answers first, or never.
func TestPricesThatOnlyOneReplicaHasAreHandedBack(t *testing.T) {
	for _, returns := range []bool{true, false} {
		scenario(t, 1, func(s *shape) { slowClimbs(7)(s); s.cluster.Ranges = 32 }, func(r *run, east, west *region) {
			east.spared, west.spared = true, true
			own, releaseEast := east.holdStill()
			cells, releaseWest := west.holdStill()
			cell, theirs, theirLog := west.apartFromTheLog(cells)
			_, ours, ourLog := east.apartFromTheLog([]event.Cell{cell})
			r.crowd(east, own[0], event.RideRequest) // so that the east is to be rebuilt too
			r.pass(stride)
			r.crowd(west, cell, event.RideRequest)
			r.pass(time.Second)
			for _, n := range []*server{theirLog[0], theirs[1], theirs[2]} {
				n.Kill()
			}
			r.pass(3 * time.Second)
			for _, n := range []*server{ourLog[0], ours[1], ours[2]} {
				n.Kill()
			}
			r.pass(4 * time.Second)
			held, heal := ours[0].scanned(cell, event.West), cutRegions(east, 0)
			theirs[0].Kill()
			west.goOnFrom(theirLog, theirLog[0])
			east.goOnFrom(ourLog, ourLog[0])
			startEmpty(slices.Concat(theirLog[1:], ourLog[1:], theirs[:1]))
			for _, n := range []*server{theirs[1], theirs[2], ours[1], ours[2]} {
				n.start()
			}
			heal()
			r.pass(40 * time.Second)
			if returns {
				ours[0].Freeze(4 * time.Second)
			} else {
				ours[1].Freeze(25 * time.Second)
			}
			releaseEast()
			releaseWest()
			r.rebuildEast(cell, held)
		})
	}
}

// The west is on old disks, and the east, which holds what those lack, is rebuilt from it.
func TestPricesAreHandedBackToOldDisks(t *testing.T) {
	scenario(t, 1, slowClimbs(3), func(r *run, east, west *region) {
		east.spared, west.spared = true, true
		cells, release := west.holdStill()
		putBack := west.snapshotInASurge(cells[0])
		r.pass(15 * time.Second)
		putBack()
		release()
		r.pass(30 * time.Second)
		west.expectDormant(apiv1.DormantRefused)
		r.rebuildEast(cells[0], east.scanned(cells[0], event.West))
	})
}

// The west's hole ends later than its override's first commit time.
func TestPricesAreHandedBackAfterAnOverrideWithASlowClock(t *testing.T) {
	scenario(t, 1, slowClimbs(3), func(r *run, east, west *region) {
		east.spared, west.spared = true, true
		cells, release := west.holdStill()
		r.crowd(west, cells[0], event.RideRequest)
		r.pass(2 * time.Second)
		survivor := west.nodes[0]
		survivor.Kill()
		r.pass(20 * time.Second)
		held, end := east.scanned(cells[0], event.West), survivor.goOnInCut(15*time.Second)
		survivor.start()
		r.pass(8 * time.Second)
		r.await(west.leaderless) // the operator tries one node after another, and two are dead
		end()
		release()
		r.pass(40 * time.Second)
		west.expectDormant(apiv1.DormantRefused)
		r.rebuildEast(cells[0], held)
	})
}

// The disks are from the start of a climb. They are resumed in a cut and price another cell, and are refused at the heal.
func TestWhatOldDisksPublishedOnAnOperatorsWordStaysInTheHistory(t *testing.T) {
	scenario(t, 2, slowClimbsUnwitnessed, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		putBack := east.snapshotInASurge(cells[0])
		r.pass(15 * time.Second)
		east.spared = true
		crossed, heal := west.scanned(cells[0], event.East), cutRegions(east, 0)
		putBack()
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+time.Minute) // the price can't but jump
		r.pass(timing.Gone)
		east.resume(resumeOrder)
		r.crowd(east, cells[1], event.RideRequest)
		r.pass(5 * time.Second)
		given := east.scanned(cells[1], event.East)
		if len(given) == 0 {
			r.fail(errors.New("the old disks have published nothing"))
		}
		east.reboot()
		heal()
		release()
		r.pass(5 * time.Second)
		east.expectDormant(apiv1.DormantRefused)
		east.spared = false
		r.await(r.unhealthy)
		for _, g := range r.regions {
			g.expectScanned(cells[0], event.East, crossed)
			g.expectScanned(cells[1], event.East, given)
		}
	})
}
