package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// checkRival is both ends of a RivalCheck: see recovery/unheard.go. A node that can't tell, or has an earlier history, is silent.
func (s *Shard) checkRival(from actor.Addr, check *shardpb.RivalCheck) {
	switch {
	case from.Region != s.env.Self().Region || s.view == nil:
	case check.Clear:
		if s.replica != nil && s.leader != nil && check.Lineage == s.group.Lineage() {
			s.leader.recovery.HearClear(from.Node, time.Duration(check.AskedAt))
		}
	case !s.awake || s.replica != nil && s.group.Lineage() == check.Lineage:
		s.env.Send(from, &shardpb.RivalCheck{Lineage: check.Lineage, Clear: true, AskedAt: check.AskedAt})
	}
}
