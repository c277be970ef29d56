package replica

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// courtesy returns what a load of the range calls between its steps.
func (h *Host) courtesy(id event.Range) (giveWay func()) {
	return h.cfg.Courtesy.While(h.canWait[id].Load)
}

// noteWhatCanWait follows the plan. One from before a restart can't say who
// serves a range now, and is known by its not having this node warming.
func (h *Host) noteWhatCanWait() {
	self, _ := h.plan.Member(h.node)
	serves := func(node string) bool {
		m, ok := h.plan.Member(node)
		return ok && node != h.node && !m.Down && !m.Warming
	}
	for id, placed := range h.plan.Ranges {
		h.canWait[id].Store((self.Warming || placed.Goal != nil) && slices.ContainsFunc(placed.Replicas, serves))
	}
}
