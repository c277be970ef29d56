package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// guardObjection returns why an order's guard doesn't hold for this log, or "".
func (l *leader) guardObjection(order *shardpb.Order) string {
	if order.Guard == nil || order.GetAbandon() != nil { // a log that runs abandons nothing
		return ""
	}
	switch seen, _ := guard.Seen(order.Guard, l.env.Self().Shard, "", l.group.Time()); {
	case seen == nil:
		return guard.Expired
	case seen.Life != l.group.Life().ID:
		return guard.MovedOn
	case (order.GetTakeOver() || order.GetResumePricing()) && l.ownership.TwinHasPassed(zone.Term(seen.TopTerm)):
		return guard.MovedOn
	}
	return ""
}

// noteLeader dates this replica's wait for a leader.
func (s *Shard) noteLeader() {
	if s.group.Leader() != "" {
		s.leaderlessSince = 0
	} else if s.leaderlessSince == 0 {
		s.leaderlessSince = s.env.Now()
	}
}

// abandonLasts returns for how long this replica may act on an abandonment, or why it may not. The order must have been
// given during the present wait: between two waits the log has had a leader, and the abandoned node may have rejoined it.
func (s *Shard) abandonLasts(order *shardpb.Order) (_ time.Duration, objection string) {
	if order.Guard == nil {
		return guard.Lasts, ""
	}
	switch seen, left := guard.Seen(order.Guard, s.env.Self().Shard, s.env.Self().Node, s.group.Time()); {
	case seen == nil:
		return 0, guard.Expired
	case seen.LeaderlessSinceMs != int64(s.leaderlessSince):
		return 0, guard.MovedOn
	default:
		return left, ""
	}
}
