package shard

import (
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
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

// behindGiver returns how far a log that an order would open trails the giver's clock. Its disks may be old,
// and only a right time puts it past the watermarks and epochs that have been given since. Its own clocks can't vouch for themselves.
func (l *leader) behindGiver(order *shardpb.Order) event.Millis {
	if !l.recovery.Dormant() || order.LatestDisks {
		return 0
	}
	return max(event.Millis(order.Guard.GetGiverMs())-l.group.Time(), 0)
}

// clockObjection refuses an order that goes by the log's time, if the giver's clock contradicts that.
// A restore must not be ahead either, or the next would not pass it.
func (l *leader) clockObjection(order *shardpb.Order) string {
	const differ = "its clocks are %d s %s that of the machine which gave the order, so epochs or watermarks could go back; correct whichever is wrong"
	if by := l.behindGiver(order); by > timing.Partial {
		return fmt.Sprintf(differ, by/1000, "behind") + ", or if no disk was put back, run 'twinsurge region resume --latest-disks' first"
	}
	giver, seen := order.Guard.GetGiverMs(), guard.Find(order.Guard, uint32(l.env.Self().Shard), "")
	if by := event.Millis(seen.GetClockMs() - giver); giver != 0 && by > timing.Partial && order.GetRebuildTwin() && l.ownership.GoesByClock(order, l.standing()) {
		return fmt.Sprintf(differ, by/1000, "ahead of")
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
