package health

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Unready says why a log replica keeps its node from being ready, or returns nil.
func Unready(s *apiv1.ShardStatus, p *plan.Plan, now event.Millis) error {
	beingAdded := int(s.Shard) >= p.OpenShards()
	switch {
	case beingAdded && Unpaired(s):
	case s.Role == "joining" || s.Leader == "":
		return fmt.Errorf("log shard %d is catching up, or has no leader", s.Shard)
	case beingAdded && s.ClosedMs == 0: // its first commit time waits for the twin's clock
	case s.TimeAheadMs > 0:
		return fmt.Errorf("the time of log shard %d is %d s ahead of the clocks; see 'twinsurge status'", s.Shard, s.TimeAheadMs/1000)
	case s.LeapUnconfirmed:
		return fmt.Errorf("the clocks are %d s past log shard %d, and nothing has confirmed that; see 'twinsurge status'", s.ClocksAheadMs/1000, s.Shard)
	case s.ClocksAheadMs > 0:
		return fmt.Errorf("the clocks here are %d s ahead of the other region's; see 'twinsurge status'", s.ClocksAheadMs/1000)
	case s.Pairing != "paired" && s.Pairing != "twin_lost":
		return fmt.Errorf("log shard %d is not paired with the other region (%s)", s.Shard, s.Pairing)
	case s.Role == "follower" && now-event.Millis(s.ClosedMs) > timing.Replaying: // it hears its leader, which may not hear it
		return fmt.Errorf("log shard %d is %d s behind here", s.Shard, (int64(now)-s.ClosedMs)/1000)
	}
	return nil
}

// Dormant says that a leader's log takes no events, or returns nil. No node of its region is ready meanwhile.
func Dormant(s *apiv1.ShardStatus, p *plan.Plan) error {
	if p == nil || int(s.Shard) >= p.OpenShards() || !dormant(s) {
		return nil
	}
	return fmt.Errorf("log shard %d is dormant, so this region takes no events; see 'twinsurge status'", s.Shard)
}
