//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// relievedOf says what a node still leads or prices.
func (g *region) relievedOf(n *server, cells []event.Cell) error {
	if m, _ := g.plan.Member(n.Name); m.Slow == "" {
		return fmt.Errorf("%s is not on probation", n.Name)
	}
	if g.leader() == n || slices.ContainsFunc(cells, func(cell event.Cell) bool { return slices.Contains(g.holders(g.rangeOf(cell)), n.Name) }) {
		return fmt.Errorf("%s still leads the log, or holds a lease", n.Name)
	}
	return nil
}

// Among three nodes nothing can be moved. Each ailment is too mild for an election, or for a lease to run out.
func TestASlowLeaderLosesItsDutiesUntilItsProbationEnds(t *testing.T) {
	for name, ail := range map[string]func(n *server, ails bool){
		"stutters": func(n *server, ails bool) {
			if n.runDelay = 0; ails {
				n.runDelay = 400 * ms
				n.Freeze(450 * ms)
			}
		},
		"slow disk": func(n *server, ails bool) {
			if n.Disk.Latency = ms; ails {
				n.Disk.Latency = 2 * time.Second
			}
		},
		"starved ranges": func(n *server, ails bool) {
			if ails {
				n.Stall(actor.State, 2*time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) { calmRegions(3, 4)(s); s.tuning = shard.DefaultTuning() }, func(r *run, east, _ *region) {
				cells, release := east.holdStill()
				release()
				east.climbSlowly(cells[0])
				slow, ails := east.leader(), true
				for _, n := range east.nodes { // as its first stall may do, this leaves no standby steady
					n.Stall(actor.Prices, 700*ms)
				}
				r.every(500*ms, func() { ail(slow, ails) })
				r.pass(timing.Stuck)
				for range 10 {
					r.fail(east.relievedOf(slow, cells))
					east.expectPricesOnTime(cells, time.Second)
				}
				ails = false
				for range 25 {
					r.fail(east.relievedOf(slow, cells))
					east.expectPricesOnTime(cells, time.Second)
				}
				if east.expectPricesOnTime(cells, 15*time.Second); east.leader() != slow {
					r.fail(fmt.Errorf("%s has not got its log back", slow.Name))
				}
			})
		})
	}
}

func TestADomainThatIsPausedPastItsReplacementHoldsUpNoPriceOnceFailedOver(t *testing.T) {
	scenario(t, 1, func(s *shape) {
		calmRegions(6, 8)(s)
		s.tuning, s.domains, s.replaceAfter = shard.DefaultTuning(), 3, 10*time.Second
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		release()
		east.climbSlowly(cells[0])
		const away = 45 * time.Second
		back, lost := r.Elapsed()+away, east.leader().domain
		held := func() (places int) {
			for _, name := range slices.Concat(east.plan.LogNodes(0), east.plan.Holders(0)) {
				if m, _ := east.plan.Member(name); m.Domain == lost {
					places++
				}
			}
			return places
		}
		for _, n := range east.nodes {
			if n.domain == lost {
				n.Freeze(away)
			}
		}
		r.pass(timing.Stuck)
		if east.expectPricesOnTime(cells, back-r.Elapsed()); held() != 0 {
			r.fail(fmt.Errorf("the domain was not replaced: %+v", east.plan))
		}
		if east.expectPricesOnTime(cells, 45*time.Second); held() != 2 {
			r.fail(fmt.Errorf("the domain has not got its share back: %+v", east.plan))
		}
	})
}
