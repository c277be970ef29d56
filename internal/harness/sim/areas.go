package sim

import (
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// checkSurvey holds a survey of a cell's zone to the read of that cell that the same node has just given. The survey must list that
// publication or, if it is at par, claim no more for it. So whatever is proved of reads holds for areas too.
func (r *run) checkSurvey(n *server, got *board.Publication) error {
	cluster, cell := &r.shape.cluster, got.Cell
	area := event.NewArea([]event.Cell{cell.Zone()}, cluster.Resolution)
	s, err := n.Prices.Survey(cluster.RangeOf(cell), &board.Query{Area: area, Product: cell.Product(), Above: rule.Par, Limit: len(r.clients.cells) * 7})
	if err != nil {
		return nil
	}
	r.Reached["area surveyed"]++
	right := lease.EpochOf(s.Zones.Term(cell.Zone(), cluster.Home(cell.Zone())), s.Term) == got.Epoch
	if i := slices.IndexFunc(s.Publications, func(p board.Publication) bool { return p.Cell == cell }); i >= 0 {
		right = right && s.Publications[i] == *got
	} else {
		right = right && got.Value == rule.Par && s.Watermark <= got.Watermark &&
			(got.UnlessStep == 0 || s.UnlessStep == got.UnlessStep) && (got.Until == 0 || s.Until != 0 && s.Until <= got.Until) &&
			(got.DraftUntil == 0 || s.DraftUntil == got.DraftUntil) && s.NextStep == got.NextStep
	}
	if !right {
		return fmt.Errorf("area differs: %s gave %+v, and at the same moment surveyed %+v", n.Name, *got, s)
	}
	return nil
}
