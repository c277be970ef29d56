//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
)

func TestAnAddedLogOpensThoughOnlyOneFounderStillHasItsEntries(t *testing.T) {
	struck := false
	scenario(t, 3, growable, func(r *run, east, _ *region) {
		var voter *server
		var last *quorumpb.Envelope
		pledged := false
		r.Network.Count = func(from, to *world.Machine, _ string) {
			if voter == nil && last.GetCanvass().GetTerm() != 0 {
				voter = east.find(to.Name)
			}
			pledged = pledged || voter != nil && from == voter.Machine && last.GetPledge().GetGranted()
		}
		r.growUntil(func(msg any) bool {
			last, _ = msg.(*quorumpb.Envelope)
			return pledged
		})
		voter.Kill() // before it has an entry
		release := voter.hold()
		paired := func(s *apiv1.ShardStatus) bool { return s.Shard == 1 && s.Role == "leader" && s.Pairing == "paired" }
		for deadline := r.Elapsed() + 5*time.Second; !slices.ContainsFunc(east.shards(), paired); r.pass(10 * ms) {
			if r.Elapsed() > deadline { // that election was lost, so the next seed must do
				release()
				return
			}
		}
		struck = true
		east.bad = east.leaderOf(1)
		leader := east.spoil()
		leader.Kill()
		leader.restore(diskCopy{})
		leader.start()
		release()
		r.useAddedLogs()
	})
	if !struck {
		t.Error("no seed paired the log without one founder")
	}
}
