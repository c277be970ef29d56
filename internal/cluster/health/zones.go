package health

import (
	"fmt"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func (a *assessment) checkZoneMoves() {
	i := slices.IndexFunc(a.status.Shards, func(s *apiv1.ShardStatus) bool { return s.UnfinishedMove != "" })
	if i < 0 {
		a.checkTakeover()
		return
	}
	move := a.status.Shards[i].UnfinishedMove
	_, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.UnfinishedMove == move })
	a.add(degraded, fmt.Sprintf("%s: the move of %s is unfinished, so the regions may each price some of the cells", named, move),
		"it ends by itself once those logs run in both regions, and have caught up with each other")
}

// checkTakeover gives only a notice, since the logs' reports differ for a moment in every takeover and hand-back.
func (a *assessment) checkTakeover() {
	taken, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.KeepsTwinZones && !s.Added })
	left, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && !s.KeepsTwinZones && !s.Added })
	if taken != nil && left != nil {
		a.add(notice, fmt.Sprintf("%s: the zones of %s are priced here, and in the other shards they aren't, so a takeover or a move is part done", named, a.Region.Twin()),
			fmt.Sprintf("if this lasts, don't resume %s; repeat `twinsurge region takeover` if it is dead, or else run `twinsurge zone move %[1]s --to %[1]s`", a.Region.Twin()))
	}
}
