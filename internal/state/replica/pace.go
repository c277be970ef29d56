package replica

import (
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// pace tells who is wrong when a log is ahead of this node's clock. A log that its own clocks or its twin
// contradict all but stands still. So if one goes on as fast as time does, it is this clock that is behind.
type pace struct {
	kept atomic.Bool

	since time.Duration
	head  event.Millis // at that time
}

// measure trusts a log only after timing.Stuck, which it may take to learn that it has run ahead.
func (p *pace) measure(head, now event.Millis, uptime time.Duration) {
	slip := head - p.head - event.Millis((uptime - p.since).Milliseconds())
	if keeps := head-now > timing.Partial && max(slip, -slip) <= timing.Overloaded; !keeps || uptime-p.since >= timing.Stuck {
		p.kept.Store(keeps)
		p.since, p.head = uptime, head
	}
}

// ahead reports whether a log may have carried a range's present into the future, where the windows are empty.
func (h *Host) ahead(r *running) bool {
	now := h.env.Now()
	for s, at := range r.at {
		if at.Closed-now > timing.Ahead && !h.paces[s].kept.Load() {
			return true
		}
	}
	return false
}
