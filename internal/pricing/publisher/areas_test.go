package publisher

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// The holder keeps no outgoing price for either step, so a read of the cell waits for the date. So must an area's.
func TestAnAreaLeavesNoCellOutBeforeTheDateOfItsFall(t *testing.T) {
	const cell = event.Cell(0x892a100d2c3ffff)
	cluster := &settings.Cluster{ZoneHomes: map[event.Cell]event.Region{cell.Zone(): event.East}}
	area := event.NewArea([]event.Cell{cell.Zone()}, cell.Resolution())
	returned := zone.Table(nil).Give(cell.Zone(), event.East, event.West).Give(cell.Zone(), event.East, event.East)
	for name, claim := range map[string]zone.Table{"in a predecessor's step": nil, "in a claim": returned} {
		t.Run(name, func(t *testing.T) {
			p := &Publisher{Config: Config{Cluster: cluster}, env: stoppedClock{}, region: event.East}
			r := &priced{Board: board.New(cluster)}
			ranked := func() int {
				return len(p.rank(r, &board.Query{Area: area, Above: rule.Par, Limit: 10}, &board.Survey{Zones: r.Zones()}))
			}
			now := p.env.Now()
			r.schedule.advance(now)
			quote := board.Dated{ZoneTerm: r.ZoneTerm(cell.Zone())}
			quote.Cell, quote.Version, quote.Value, quote.Published = cell, 1, 110, now
			r.Board.Apply(&board.Step{Published: []board.Dated{quote}})
			if claim != nil && ranked() != 1 { // a claim comes in the middle of a term
				t.Fatal("the surge is left out")
			}

			quote.Version, quote.Value, quote.Published = 2, rule.Par, now+board.Tick
			quote.ZoneTerm = claim.Term(cell.Zone(), event.East)
			r.Board.Apply(&board.Step{Claim: claim, Published: []board.Dated{quote}})
			if ranked() != 1 {
				t.Error("a survey leaves the cell out before the date")
			}
			if lead := r.Excerpt(area, 0, now).Lead; lead != board.Tick {
				t.Errorf("a snapshot without the cell is held for %d ms", lead)
			}
			if r.schedule.advance(quote.Published); ranked() != 0 {
				t.Error("a survey still has the cell after the date")
			}
		})
	}
}
