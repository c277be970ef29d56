package replica

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// Unsaved events may take unsavedPercent of the ranges' memory, so that
	// a small node stays small in an overload. At a steady rate they take a twentieth.
	unsavedPercent = 30
	smallUnsaved   = 288 << 20 // is allowed however little the ranges hold
)

// warnIfBehind has checkpoints start early enough to end on time. No other replica saves a range whose standby is passive,
// and a standby that is short of CPU replays slowly, so for such a range saturated cores are warning enough.
func (h *Host) warnIfBehind(now event.Millis, uptime time.Duration) {
	const saturated = 0.95
	behind := func(r *running) bool { return r.serving.Load() && now-r.at.Least() > timing.Stale }
	alone := func(r *running) bool { return h.reports[r.id].Alone }
	if uptime-h.warnedAt < timing.Report {
		return
	}
	if slices.ContainsFunc(h.running, behind) || slices.ContainsFunc(h.running, alone) && h.cfg.Busy.Share() > saturated {
		h.warnedAt = uptime
		h.tellManager(checkpoint.Behind{})
	}
}

// boundUnsaved limits the events that ranges keep in memory until a checkpoint
// holds them. At a third of the limit it asks for one early, which is all that a
// draining backlog needs. At half it has the logs hold a flood back, which takes them a moment.
// At the limit, as with a full disk, the ranges that hold most stop following
// the log; they still answer, with older watermarks.
func (h *Host) boundUnsaved() {
	var total int64
	for _, r := range h.running {
		total += r.unsavedBytes()
	}
	limit := min(h.cfg.MaxUnsaved, max(smallUnsaved, h.unsavedInDrain()))
	if total > limit/3 {
		limit = min(h.cfg.MaxUnsaved, max(limit, h.memoryBytes()*unsavedPercent/100))
	}
	short := total > limit/3
	for _, r := range h.running {
		r.setMustSave(short)
	}
	if short {
		h.tellManager(checkpoint.Hurry{})
	}
	h.follower.Strained(total > limit/2)
	over := total > limit
	var reload []*running
	for _, r := range h.running {
		switch pause := over && r.unsavedBytes() > limit/int64(2*len(h.running)); {
		case pause && (r.unheard != nil || h.replaysTentatively(r)):
			reload = append(reload, r)
		case pause && r.isTentative(): // those logs have no more to give until they have a leader, which it must hear
			r.paused = true
			h.follower.FollowOnly(r.id, slices.Clone(r.tentative))
		case pause:
			r.paused = true
			h.follower.Unfollow(r.id)
		case r.paused:
			r.paused = false
			h.follower.Follow(r.id, slices.Clone(r.at))
		}
	}
	// These can't be saved until a silent shard speaks or has a leader, and paused they would never hear it.
	for _, r := range reload {
		if r.unheard == nil { // it may have been saved since its load
			h.startOver(r)
			continue
		}
		h.drop(r)
		if !r.retired {
			h.load(r.origin)
		}
	}
}

func (r *running) setMustSave(must bool) {
	if r.mustSave != must {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.mustSave = must
	}
}

// replaysTentatively reports whether r has much still to read of a log that has no leader.
func (h *Host) replaysTentatively(r *running) bool {
	for s, tentative := range r.tentative {
		if tentative && h.heads[s]-r.at[s].Closed > timing.Overloaded {
			return true
		}
	}
	return false
}

func (h *Host) memoryBytes() (total int64) {
	for _, r := range h.running {
		r.mu.Lock()
		total += r.memoryBytes()
		r.mu.Unlock()
	}
	return total
}

// memoryBytes needs the lock.
func (r *running) memoryBytes() int64 { return r.windows.MemoryBytes() + r.prices.MemoryBytes() }

func (r *running) unsavedBytes() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.windows.UnsavedBytes()
}
