//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The log drops a node that is down, and that node then goes on alone. The others return apart from it, and neither side takes events in a cut.
func TestTwoLogsOfOneRegionBecomeOne(t *testing.T) {
	scenario(t, 8, func(s *shape) { calmRegions(4, 1)(s); s.sendEvery, s.replaceAfter = 200*ms, 5*time.Second }, func(r *run, east, _ *region) {
		survivor := east.find(east.plan.Shards[0].Nodes[2])
		others := slices.DeleteFunc(east.present(), func(n *server) bool { return n == survivor })
		leads := func(n *server) bool {
			return n.Running() && slices.ContainsFunc(n.shards(), func(s *apiv1.ShardStatus) bool { return s.Role == "leader" })
		}
		survivor.Kill()
		release := survivor.hold()
		r.pass(20 * time.Second)
		heal := cutRegions(east, 0)
		endOverride := survivor.goOnInCut(0)
		release()
		r.await(func() error {
			if !leads(survivor) {
				return errors.New("the survivor doesn't lead")
			}
			return nil
		})
		r.pass(timing.Lapse) // until the command has ended

		mend := r.Network.Sever(func(from, to *world.Machine) bool {
			return from.Region == to.Region && (from == survivor.Machine) != (to == survivor.Machine)
		})
		r.pass(stride) // or a message that is on its way would tell the others of the override as they start
		endOverride()
		if r.pass(8 * time.Second); !leads(survivor) || !slices.ContainsFunc(others, leads) {
			r.fail(errors.New("the two sides don't both lead"))
		}
		r.expectDormant(others, apiv1.DormantTwin)
		r.expectDormant([]*server{survivor}, apiv1.DormantSettling, apiv1.DormantVoters)
		mend()
		heal()
		r.pass(5 * time.Second)
		if leaders := slices.DeleteFunc(east.present(), func(n *server) bool { return !leads(n) }); len(leaders) > 1 {
			r.fail(errors.New("the log still has two leaders"))
		}
	})
}

// PROM-30. The clocks agree, so both sides commit on the same beats while the admitted one merges the twin's backlog.
func TestRangesThatFollowedARefusedOverrideCountAllOfTheLogThatPrevails(t *testing.T) {
	scenario(t, 7, func(s *shape) {
		calmRegions(5, 8)(s)
		s.sendEvery = 30 * ms
		s.tuning.TrimSlack = time.Hour
	}, func(r *run, east, _ *region) {
		voters := slices.Clone(east.plan.Shards[0].Nodes)
		survivor := east.find(voters[2])
		survivor.Kill()
		release := survivor.hold()
		r.pass(2 * time.Second)
		startOthers := survivor.goOnAlone()
		release()
		r.await(east.leaderless)
		east.spared = true
		r.pass(timing.Lapse)
		abandoned := func(m *world.Machine) bool { return slices.Contains(voters[:2], m.Name) }
		mend := r.Network.Sever(func(from, to *world.Machine) bool { return abandoned(from) != abandoned(to) })
		r.pass(stride)
		startOthers()
		r.pass(5 * time.Second)
		mendRest := r.Network.Sever(func(from, to *world.Machine) bool { // so that only the survivor feeds the nodes without a log
			return abandoned(from) && to.Region == east.id && !slices.Contains(voters, to.Name)
		})
		mend()
		r.pass(3 * time.Second)
		mendRest()
		if r.pass(15 * time.Second); east.leader().shards()[0].OverriddenMs != 0 {
			r.fail(errors.New("the override has prevailed"))
		}
		if s := east.leader().shards()[0]; len(s.DifferingRanges) > 0 {
			r.fail(fmt.Errorf("the regions differ: %v", s))
		}
		east.spared = false
	})
}
