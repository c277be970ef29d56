package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An added log takes no event until log 0 has counted it in both regions (recovery/growth.go). So on log 0's word,
// its election need not wait for disks that are missing. A replica that has been counted is from after a restore's backup, and must not go on.

// lastCount is log 0's last answer to a replica that doesn't lead.
type lastCount struct {
	*shardpb.ShardCount
	heardAt time.Duration
}

// uncounted is quorum.Host.Uncounted.
func (s *Shard) uncounted() (uncounted, awaited bool) {
	if !s.added() || s.wasCounted() || !s.beyondCount() {
		return false, false
	}
	return s.count.Linked || s.count.TwinSuperseded, s.count.TwinSuperseded // otherwise log 0 may have lost a higher count
}

// addedAfterBackup reports whether this replica has no leader, and was counted in a log that neither region counts now.
func (s *Shard) addedAfterBackup() bool {
	return s.added() && s.group.Leader() == "" && s.wasCounted() && s.beyondCount() && s.count.Linked
}

// beyondCount asks log 0 for its count, and reports whether a recent answer leaves this log out.
func (s *Shard) beyondCount() bool {
	self := s.env.Self()
	for _, node := range s.view.Local.LogNodes(0) {
		s.env.Send(self.Sibling(actor.Log, 0).At(node), new(shardpb.CountQuery))
	}
	return s.count.ShardCount != nil && s.env.Uptime()-s.count.heardAt <= timing.Silence && s.count.Own <= uint32(self.Shard)
}

func (s *Shard) wasCounted() bool {
	for data := range s.group.Unapplied() {
		if e := new(shardpb.Entry); wire.Unmarshal(data, e) != nil || e.Pairing.GetCountedLife() != 0 {
			return true
		}
	}
	return s.ledger.Pairing().GetCountedLife() != 0 || s.log.Damaged()
}
