package health

import (
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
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

// checkZonesAway gives only a notice, since an operator may want them where they are.
func (a *assessment) checkZonesAway() {
	homes := map[string]string{}
	for _, s := range a.status.Shards {
		for _, away := range s.ZonesAway {
			if !s.Added {
				homes[away.Zone] = away.Home
			}
		}
	}
	byHome := map[string][]string{}
	for _, z := range slices.Sorted(maps.Keys(homes)) {
		a.status.ZonesAway = append(a.status.ZonesAway, &apiv1.ZoneAway{Zone: z, Home: homes[z]})
		byHome[homes[z]] = append(byHome[homes[z]], z)
	}
	if borrowed, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.BorrowedZones }); borrowed != nil {
		return // checkWitness names those, which return by themselves
	}
	for home := range event.Region(2) {
		switch zones := byHome[home.String()]; {
		case slices.Contains(zones, home.String()):
			a.add(notice, fmt.Sprintf("the zones of %s are away from their home: %s prices them, so in a cut %[1]s could not", home, home.Twin()),
				fmt.Sprintf("once %s is healthy, and is meant to price them again, run `twinsurge zone move %[1]s --to %[1]s`", home))
		case zones != nil:
			a.add(notice, fmt.Sprintf("away from their home in %s, and priced by %s: zone %s", home, home.Twin(), list(zones)),
				fmt.Sprintf("`twinsurge zone move ZONE --to %s` returns one, and `twinsurge settings set --zone-home ZONE=%s` makes its move permanent", home, home.Twin()))
		}
	}
}
