//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/operator"
)

func sixNodesAndTwoLogs(ranges int, trimSlack time.Duration) func(*shape) {
	return func(s *shape) {
		calmRegions(6, ranges)(s)
		s.cluster.Shards, s.sendEvery, s.resend, s.checkpointEvery = 2, time.Hour, 0, time.Second
		s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = trimSlack, 4<<10
	}
}

// bothGoBack sends one event to each of some cells. After d, the nodes of the east's log 0 go back to copies from before that, and so do those of the west's log 1.
func (r *run) bothGoBack(d time.Duration) (cells []event.Cell) {
	east, west := r.regions[event.East], r.regions[event.West]
	r.pass(5 * time.Second)
	var nodes []*server
	var copies []diskCopy
	for log, g := range r.regions {
		for _, name := range g.plan.Shards[log].Nodes {
			nodes, copies = append(nodes, g.find(name)), append(copies, g.find(name).copyDisk())
		}
	}
	goBack := []func(){east.noteCopy(), west.noteCopy()}
	r.pass(2 * time.Second)
	centre, _ := r.border()
	for i, cell := range around(centre, 20) {
		if i%7 == 0 {
			cells = append(cells, cell)
			r.crowdOf(1, r.regions[i%2], cell, event.RideRequest, r.Now()-event.Millis(i))
		}
	}
	r.await(r.unanswered)
	r.pass(d)
	for i, g := range r.regions {
		goBack[i]()
		g.putBack, g.overridden = true, true
		g.forfeit()
	}
	r.disorder()
	r.prices.Abandon(r.Elapsed(), r.Elapsed()+abandonLasts)
	for i, n := range nodes {
		n.restore(copies[i])
		n.Reboot()
		n.start()
	}
	return cells
}

// awaitCounts waits until both regions answer for the cells, of which none may count more than one event.
func (r *run) awaitCounts(cells []event.Cell, least uint64) {
	r.await(func() (err error) {
		for _, cell := range cells {
			var answered [2]bool
			for _, n := range r.nodes() {
				if read, ok := r.readCell(n, cell, r.Now().Second()); ok {
					answered[n.Region] = true
					if got := read.Shards.Totals().ByKind[event.RideRequest]; got < least || got > 1 {
						r.fail(fmt.Errorf("%s counts %d in %v", n.Name, got, cell))
					}
				}
			}
			if answered != [2]bool{true, true} {
				err = fmt.Errorf("a region refuses %v", cell)
			}
		}
		return err
	})
}

// Nobody resends, and the operator does what status asks.
func TestEventsThatEachRegionHoldsOfTheOtherCountOnce(t *testing.T) {
	accepted := false
	scenario(t, 3, sixNodesAndTwoLogs(8, time.Hour), func(r *run, east, west *region) {
		cells := r.bothGoBack(3 * time.Second)
		r.await(func() error {
			if east.spared = !west.startedOver; east.spared { // status leaves the choice of the first region to the operator
				return errors.New("the west has not started over")
			}
			return nil
		})
		r.await(r.unhealthy)
		r.awaitCounts(cells, 1)
		accepted = accepted || r.Reached["strayed copies are accepted"] > 0
	})
	if !accepted {
		t.Error("no seed left a range with only strayed copies")
	}
}

// lacksARange reports whether no node of the region serves some range.
func (g *region) lacksARange() bool { return operator.Served(g.status()) < len(g.plan.Ranges) }

// Every copy of some ranges of the east goes back, and its other log has been trimmed past them.
func TestNoRebuildEmptiesTheRegionWithTheLastCopyOfARange(t *testing.T) {
	err := playScenario(t, 1, sixNodesAndTwoLogs(16, time.Second), func(r *run, east, west *region) {
		east.spared = true
		cells := r.bothGoBack(15 * time.Second)
		if r.pass(30 * time.Second); !east.lacksARange() || west.startedOver {
			r.fail(errors.New("the east has every range, or the west has been emptied"))
		}
		east.spared, west.spared = false, true
		r.await(r.unhealthy)
		r.awaitCounts(cells, 0)
	})
	if err != nil {
		t.Errorf("%.3000v", err)
	}
}

func TestRegionsThatEachLackARangeAreMended(t *testing.T) {
	stuck := errors.New("neither region can be rebuilt")
	err := playScenario(t, 2, sixNodesAndTwoLogs(16, time.Second), func(r *run, east, west *region) {
		r.bothGoBack(15 * time.Second)
		if r.pass(30 * time.Second); east.lacksARange() && west.lacksARange() && !east.startedOver && !west.startedOver {
			r.fail(stuck)
		}
	})
	if bug := known.Bug(t, "LOG-1202"); err == stuck {
		bug.Errorf("%v", err)
	} else if err != nil {
		t.Error(err)
	}
}
