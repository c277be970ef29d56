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

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// Each region loses a part of a climb, which the other holds. No event is lost.
// With five nodes, ranges that are ahead of the log run on, and have a part of what is returned.
func TestARebuildKeepsThePricesThatTheTwinHasLostToo(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		scenario(t, 3, slowClimbs(nodes), func(r *run, east, west *region) {
			cells := r.loseAClimbEach()
			held := [2][]history.Record{east.scanned(cells[event.West], event.West), west.scanned(cells[event.East], event.East)}
			listed := len(east.published(cells[event.West], 1))
			if len(east.status().Shards[0].LackingPrices) != 2 || nodes == 3 && listed <= len(west.published(cells[event.West], 1)) {
				r.fail(fmt.Errorf("the regions don't both lack prices: status says %v", east.status().Problems))
			}
			east.spared = false
			r.pass(time.Minute)
			west.spared = false
			r.await(r.unhealthy)
			if now := len(east.published(cells[event.West], 1)); now < listed {
				r.fail(fmt.Errorf("the rebuild has dropped %d of the %d publications that the east held", listed-now, listed))
			}
			for _, g := range r.regions {
				g.expectScanned(cells[event.West], event.West, held[event.East])
				g.expectScanned(cells[event.East], event.East, held[event.West])
			}
		})
	}
}

// The twin's ranges have saved nothing of what was returned when they are killed, and the rebuilt region has started over.
func TestReturnedPricesOutliveACrashOfTheTwin(t *testing.T) {
	scenario(t, 3, slowClimbs(3), func(r *run, east, west *region) {
		cell := r.loseAClimbEach()[event.West]
		held := east.scanned(cell, event.West)
		for east.spared = false; !east.startedOver; {
			r.pass(10 * ms)
		}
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
		s.tuning.TrimSlack, s.cluster.Price.Step = time.Hour, 1
	}
}

// loseAClimbEach overrides each region in turn while a cell of its own climbs, and rebuilds neither.
func (r *run) loseAClimbEach() (cells [2]event.Cell) {
	for _, g := range r.regions {
		g.spared = true
	}
	centre, _ := r.border()
	for _, g := range r.regions {
		near := around(centre, 6)
		cells[g.id] = near[slices.IndexFunc(near, func(c event.Cell) bool { return r.shape.cluster.Home(c.Zone()) == g.id })]
		r.crowd(g, cells[g.id], event.RideRequest)
		r.pass(2 * time.Second)
		g.abandonBehind(8 * time.Second)
		r.pass(45 * time.Second)
	}
	return cells
}

// scanned returns the records that one region made of a cell, in the order of a scan with small pages.
func (g *region) scanned(cell event.Cell, by event.Region) []history.Record {
	return g.holderOf(cell).scanned(cell, by)
}

func (n *server) scanned(cell event.Cell, by event.Region) (records []history.Record) {
	g := n.region
	v, _, err := n.Prices.PriceHistory(g.rangeOf(cell))
	g.run.fail(err)
	for page := (history.Page{More: true}); page.More; {
		page, err = v.Next(history.Query{After: page.Next, To: math.MaxInt64, Limit: 3})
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
		cell := r.loseAClimbEach()[event.West]
		held := east.scanned(cell, event.West)
		east.established, east.startedOver = false, true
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

// rebuildBoth has the east rebuilt and then the west, if status asks, and wants both to have the west's records that the east held.
func (r *run) rebuildBoth(cell event.Cell, held []history.Record) {
	east, west := r.regions[event.East], r.regions[event.West]
	east.spared = false
	r.await(func() error {
		if !east.startedOver && r.Reached["region started over"] == 0 {
			return fmt.Errorf("the east has not started over: %v", east.status().Problems)
		}
		return nil
	})
	r.pass(30 * time.Second)
	west.spared = false
	r.await(r.unhealthy)
	for _, g := range r.regions {
		g.expectScanned(cell, event.West, held)
	}
}

func TestPricesAreHandedBackThroughAChangeOfLeader(t *testing.T) {
	scenario(t, 3, slowClimbs(3), func(r *run, east, _ *region) {
		cell, pages := r.loseAClimbEach()[event.West], 0
		r.Network.Lose = func(msg any) bool {
			if m, ok := msg.(*leasepb.Recalled); ok && len(m.Page) > 0 {
				if pages++; pages == 1 {
					n := east.leader()
					r.After(r.Between(0, 100*ms), func() { n.Kill(); r.After(time.Second, n.hold()) })
				}
			}
			return false
		}
		if r.rebuildBoth(cell, east.scanned(cell, event.West)); pages == 0 {
			r.fail(errors.New("no page was seen"))
		}
	})
}

// Some ranges have no replica on the leader's node, so that all their answers can be lost.
func TestStatusSaysWhyARebuildWaitsForARange(t *testing.T) {
	scenario(t, 1, func(s *shape) { slowClimbs(3)(s); s.cluster.Ranges = 3 }, func(r *run, east, _ *region) {
		cell := r.loseAClimbEach()[event.West]
		r.Network.Lose = func(msg any) bool { _, page := msg.(*leasepb.Recalled); return page }
		east.spared = false
		r.pass(30 * time.Second)
		if problems := fmt.Sprint(east.status().Problems); !strings.Contains(problems, "the rebuild waits, as range") {
			r.fail(fmt.Errorf("status says %s", problems))
		}
		r.Network.Lose = nil
		r.rebuildBoth(cell, east.scanned(cell, event.West))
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
			r.rebuildBoth(cell, held)
		})
	}
}
