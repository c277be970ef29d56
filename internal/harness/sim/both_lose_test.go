//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The replicas of the east's log 0 go back to copies, and so do those of the west's log 1. Nobody resends, and the operator does what status asks.
func TestEventsThatEachRegionHoldsOfTheOtherCountOnce(t *testing.T) {
	shape := func(s *shape) {
		calmRegions(6, 8)(s)
		s.cluster.Shards, s.sendEvery, s.resend, s.checkpointEvery = 2, time.Hour, 0, time.Second
		s.tuning.TrimSlack = time.Hour
	}
	accepted := false
	scenario(t, 3, shape, func(r *run, east, west *region) {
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
		var cells []event.Cell
		for i, cell := range around(centre, 20) {
			if i%7 == 0 {
				cells = append(cells, cell)
				r.crowdOf(1, r.regions[i%2], cell, event.RideRequest, r.Now()-event.Millis(i))
			}
		}
		r.await(r.unanswered)
		r.pass(3 * time.Second)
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
		r.await(func() error {
			if east.spared = !west.startedOver; east.spared { // status leaves the choice of the first region to the operator
				return errors.New("the west has not started over")
			}
			return nil
		})
		r.await(r.unhealthy)
		r.await(func() (err error) {
			for _, cell := range cells {
				var answered [2]bool
				for _, n := range r.nodes() {
					if read, ok := r.readCell(n, cell, r.Now().Second()); ok {
						answered[n.Region] = true
						if got := read.Shards.Totals().ByKind[event.RideRequest]; got != 1 {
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
		accepted = accepted || r.Reached["strayed copies are accepted"] > 0
	})
	if !accepted {
		t.Error("no seed left a range with only strayed copies")
	}
}
