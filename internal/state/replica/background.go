package replica

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// longestInBackground is for how long a copy lets live work go first, from when its load
// is asked for. The logs are kept for it meanwhile, but not for ever.
const longestInBackground = 4 * timing.Restart

// noteWhoServes follows the plan. One from before a restart can't say who
// serves a range now, and is known by its not having this node warming.
func (h *Host) noteWhoServes() {
	self, _ := h.plan.Member(h.node)
	for id, placed := range h.plan.Ranges {
		serves := func(node string) bool {
			m, ok := h.plan.Member(node)
			return ok && node != h.node && !m.Down && (!m.Warming || !m.Cold && node == placed.Replicas[0])
		}
		trusted := func(node string) bool {
			m, _ := h.plan.Member(node)
			return serves(node) && m.Slow == ""
		}
		relieved := self.Slow != "" && slices.ContainsFunc(placed.Replicas, trusted)
		elsewhere := relieved || (self.Warming || placed.Goal != nil) && slices.ContainsFunc(placed.Replicas, serves)
		if was := h.servedElsewhere[id].Swap(elsewhere && !h.takesOver(event.Range(id))); relieved && !was {
			h.queuedAt[id] = h.env.Uptime()
		}
	}
}

// takesOver reports whether a passive standby is waking for a publisher that has fallen silent.
func (h *Host) takesOver(id event.Range) bool { return h.orphaned[id] && h.waking[id].Load() }

// awaited reports whether, by a plan made since this node's start, nobody serves the range.
func (h *Host) awaited(id event.Range) bool { return h.warming() && !h.servedElsewhere[id].Load() }

func (h *Host) warming() bool {
	if h.plan == nil {
		return false
	}
	self, _ := h.plan.Member(h.node)
	return self.Warming
}

// loaders returns how many loads may be under way, one of this range included.
// A range that nobody serves gets every core. Otherwise one stays free, or each
// hop of a request would wait out a loader's time slice.
func (h *Host) loaders(id event.Range) int {
	if h.servedElsewhere[id].Load() {
		return max(h.cfg.Loaders-1, 1)
	}
	return max(h.cfg.Loaders, 1)
}

// canWait returns a test, for any goroutine, of whether the range's present load should let live work go first.
func (h *Host) canWait(id event.Range) func() bool {
	until := h.queuedAt[id] + longestInBackground
	return func() bool { return h.servedElsewhere[id].Load() && h.env.Uptime() < until }
}

// Serving implements feed.Sink.
func (s *sink) Serving(id event.Range) bool { return s.slots[id].Load().serving.Load() }

// CanWait makes the replay that follows a load give way as the load did. So does that of a node
// on probation with a backlog, as after a long pause, or a returning domain would take the cores of the logs that feed it.
func (s *sink) CanWait(id event.Range) bool {
	if !(*Host)(s).canWait(id)() {
		return false
	}
	r := s.slots[id].Load()
	if !r.serving.Load() {
		return true
	}
	self, _ := s.plan.Member(s.node)
	return self.Slow != "" && s.env.Now()-r.at.Least() > timing.Backlog
}
