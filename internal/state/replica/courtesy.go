package replica

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// longestWithoutStandby is for how long after its start a node lets live work go
// first. Until it is back its ranges have one replica, and no log can be trimmed.
const longestWithoutStandby = time.Minute

// longestCourtesy is for how long a move's load does. The logs are kept for it, but not for ever.
const longestCourtesy = 2 * time.Minute

// loaders returns how many loads may be under way, one of this range included.
// A range that nobody serves gets every core. Otherwise one stays free, or each
// hop of a request would wait out a loader's time slice.
func (h *Host) loaders(id event.Range) int {
	spare := max(h.cfg.Loaders-1, 1)
	switch {
	case h.moving(id):
		return (spare + 2) / 3
	case h.turn(id) != standby && !h.canWait[id].Load(): // from the first moment, unlike awaited
		return max(h.cfg.Loaders, 1)
	}
	return spare
}

// awaited reports whether this node is to serve a range that, by a plan made since its start, nobody serves.
func (h *Host) awaited(id event.Range) bool {
	if h.turn(id) == standby || h.moving(id) || h.canWait[id].Load() {
		return false
	}
	self, _ := h.plan.Member(h.node)
	return self.Warming
}

func (h *Host) moving(id event.Range) bool { return h.plan != nil && h.plan.Ranges[id].Goal != nil }

// courtesy returns what a load of the range calls between its steps.
func (h *Host) courtesy(id event.Range) (giveWay func()) {
	until := h.startedAt + longestWithoutStandby
	if h.moving(id) {
		until = h.queuedAt[id] + longestCourtesy // a batch loads one by one, and starts together
	}
	return h.cfg.Courtesy.While(func() bool { return h.canWait[id].Load() && h.env.Uptime() < until })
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
