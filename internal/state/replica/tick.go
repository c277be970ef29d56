package replica

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A tick comes this long after the beat, when that beat's pulls have been answered.
	afterPulls = 10 * time.Millisecond

	rateSmoothing = 0.3
)

// keepTicking wakes the actor while it runs any range.
func (h *Host) keepTicking() {
	if h.ticking || len(h.running) == 0 {
		return
	}
	h.ticking = true
	wait := actor.UntilBeat(h.env, timing.Poll) + afterPulls
	due := h.env.Uptime() + wait
	h.env.After(wait, func() {
		h.ticking = false
		h.tick()
		h.noteLagging(h.env.Uptime() - due)
		h.keepTicking()
	})
}

func (h *Host) tick() {
	now, uptime := h.env.Now(), h.env.Uptime()
	for s, head := range h.heads {
		h.paces[s].measure(head, now, uptime)
	}
	for _, r := range h.running {
		r.measure(h.heads, now, uptime)
		if r.serving.Load() && uptime-r.ratedAt >= timing.Report || !r.serving.Load() && r.mayStart(now, uptime) {
			r.keepUp(uptime)
			h.waking[r.id].Store(false)
		}
	}
	if uptime-h.startedAt < timing.Restart+timing.Report { // see standbysWait
		h.preloadNext()
	}
	h.noteStarting()
	h.noteEventRate()
	h.boundUnsaved()
	h.warnIfBehind(now, uptime)
	if h.expectsBacklog() {
		arena.KeepSpare()
	}
}

// Lagging reports whether the serving ranges are behind what the logs have offered them, or the actor is late by as much.
// A log that has stopped is no cause of that. Any goroutine may call it.
func (h *Host) Lagging() bool { return h.lagging.Load() }

func (h *Host) noteLagging(late time.Duration) {
	behind := func(r *running) bool { return r.serving.Load() && !r.paused && r.progress.behind > timing.Lagging }
	h.lagging.Store(len(h.running) > 0 && event.Millis(late.Milliseconds()) > timing.Lagging || slices.ContainsFunc(h.running, behind))
}

// keepUp has the range served, moves its present on in case it is fed nothing, and notes its rate of events.
func (r *running) keepUp(uptime time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(0, 0)
	if r.serving.Load() {
		rate := float64(r.applied) / (uptime - r.ratedAt).Seconds()
		r.eventRate += rateSmoothing * (rate - r.eventRate)
	}
	r.serving.Store(true)
	r.applied = 0
	r.ratedAt = uptime
}
