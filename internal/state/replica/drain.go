package replica

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Draining reports whether the ranges have just counted some of the twin's backlog. Any goroutine may call it.
func (h *Host) Draining() bool { return int64(h.env.Uptime()) < h.drainsUntil.Load() }

// noteDrain reports whether a frame that has yet to be applied holds some of the twin's backlog.
func (h *Host) noteDrain(frame *feed.Frame) bool {
	if len(frame.Parts) == 0 || frame.Through.Closed-frame.Through.TwinClosed < timing.Backlog {
		return false
	}
	from := h.slots[frame.Parts[0].Range].Load().at[frame.Shard]
	if frame.Through.TwinClosed <= from.TwinClosed {
		return false
	}
	h.drainsUntil.Store(int64(h.env.Uptime() + timing.Report))
	return true
}

// standbysWait reports whether copies of ranges that other nodes serve should wait to load. They do while a node that has just
// started counts the twin's backlog: answers are partial until that is in, and the loads would leave it only its guaranteed share.
func (h *Host) standbysWait() bool {
	return h.env.Uptime()-h.startedAt < timing.Restart && h.Draining()
}

// unsavedInDrain returns how much memory unsaved events may take in a drain, and until the checkpoint after it; otherwise zero.
// Checkpoints come whenever a third of that is full, and small ones cost more for each event. A takeover
// must replay what is unsaved, and with twice smallUnsaved that is about as much as between two checkpoints of live traffic.
func (h *Host) unsavedInDrain() int64 {
	until := time.Duration(h.drainsUntil.Load())
	if until == 0 || h.env.Uptime() > until+timing.Checkpoint || h.cfg.Memory == nil {
		return 0
	}
	return min(2*smallUnsaved, h.cfg.Memory().Limit/8)
}

// expectsBacklog reports whether memory that the windows have freed should be kept. They shrink in a cut, and the twin's events
// will fill them again in a minute, when new pages would cost a tenth of the drain's CPU. A node that may run short keeps nothing.
func (h *Host) expectsBacklog() bool {
	behind := func(r *running) bool {
		own, twin := r.marks()
		return own-twin >= timing.Backlog
	}
	if h.cfg.Memory == nil || !slices.ContainsFunc(h.running, behind) {
		return false
	}
	memory := h.cfg.Memory()
	return memory.Available > memory.Limit/2
}

// yieldInDrain lets requests run between the ranges of a backlog's frame. Every node counts such frames on the same beat,
// which fills all cores for tens of milliseconds. The frame holds live events too, so one that is late yields to nothing.
func (h *Host) yieldInDrain(frame *feed.Frame) {
	if h.cfg.Yield != nil && h.env.Now()-frame.Through.Closed < keepingUp {
		h.cfg.Yield()
	}
}
