package replica

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Ranges load by priority. When a whole region starts, that has every range
// served in half the time, and no reader waiting on the slowest node.
const (
	preferred = iota // nobody serves it, and this node is to publish it
	standIn          // nobody serves it, though another node is to
	standby          // another node serves it
	priorities
)

func (h *Host) priority(id event.Range) int {
	switch {
	case h.servedElsewhere[id].Load():
		return standby
	case h.plan != nil && slices.Index(h.plan.Ranges[id].Replicas, h.node) == 0:
		return preferred
	}
	return standIn
}

// higherPriorityBusy reports whether ranges of a higher priority are still on their way
// to serving. This one's would take their cores, but don't wait for ever.
func (h *Host) higherPriorityBusy(priority int) bool {
	return slices.ContainsFunc(h.loading[:priority], func(n int) bool { return n > 0 }) ||
		slices.ContainsFunc(h.parked, func(p parked) bool { return h.priority(p.Range) < priority }) ||
		slices.ContainsFunc(h.running, func(r *running) bool {
			return !r.serving.Load() && h.priority(r.id) < priority && h.env.Uptime()-r.loadedAt < timing.Restart
		})
}

// Starting reports whether this node serves nothing yet, and is busy with ranges that
// nobody else serves. Any goroutine may call it.
func (h *Host) Starting() bool { return h.starting.Load() }

func (h *Host) noteStarting() {
	h.starting.Store(!slices.ContainsFunc(h.running, func(r *running) bool { return r.serving.Load() }) && h.warming() && h.higherPriorityBusy(standby))
}

// parked is a loaded range that waits for the others of its priority. Catching up
// unpacks the whole tail of the log however few ranges want it, so they go together.
type parked struct {
	checkpoint.Load
	windows *window.Range
	prices  Prices
	err     error
}

func (h *Host) load(m checkpoint.Load) {
	h.wanted[m.Range], h.queued = m.Attempt, append(h.queued, m)
	h.queuedAt[m.Range] = h.env.Uptime()
	h.waking[m.Range].Store(h.preloads[m.Range] != nil)
	if h.orphaned[m.Range] = m.Orphaned; h.takesOver(m.Range) {
		h.servedElsewhere[m.Range].Store(false)
	}
	h.follower.Loading(m.Range, m.At)
	h.loadNext()
}

func (h *Host) endLoad(id event.Range) {
	delete(h.wanted, id)
	h.follower.Loading(id, nil)
}

func (h *Host) loadNext() {
	for len(h.queued) > 0 {
		next, priority := h.firstQueued()
		m := h.queued[next]
		if priority == priorities || h.higherPriorityBusy(priority) || priority == standby && h.standbysWait() || h.underWay() >= h.loaders(m.Range) {
			break
		}
		if h.queued = slices.Delete(h.queued, next, next+1); h.wanted[m.Range] == m.Attempt {
			h.startLoad(m, priority)
		}
	}
	h.unpark()
	h.preloadNext()
	h.noteStarting()
	if len(h.queued) > 0 && h.underWay() == 0 && !h.retrying {
		h.retrying = true
		h.env.After(timing.Poll, func() {
			h.retrying = false
			h.loadNext()
		})
	}
}

// firstQueued returns the first load of the highest priority. Priorities change with the plan.
// If every load waits for its preload, the priority is none of them.
func (h *Host) firstQueued() (index, priority int) {
	priority = priorities
	for i, m := range h.queued {
		if t := h.priority(m.Range); !h.preloadBusy(m.Range) && t < priority {
			index, priority = i, t
		}
	}
	return index, priority
}

func (h *Host) underWay() int { return h.loading[preferred] + h.loading[standIn] + h.loading[standby] }

// spans has the longest history. The node may have yet to hear that it has been lengthened, so a range forgets nothing until it has heard the logs.
func (h *Host) spans() window.Spans {
	return window.Spans{History: event.Second(settings.MaxHistory / time.Second), PingLife: event.Second(h.cfg.Cluster.PingLife / time.Second)}
}

func (h *Host) startLoad(m checkpoint.Load, priority int) {
	p, giveWay := parked{Load: m}, h.cfg.Background.While(h.canWait(m.Range))
	preloaded := h.takePreload(m.Range)
	h.loading[priority]++
	h.env.Go(func() {
		windows, prices := splitPieces(m.Pieces)
		if p.windows, p.err = h.restoreWindows(preloaded, windows, m.Disk, giveWay); p.err != nil {
			return
		}
		if p.prices, p.err = h.cfg.Prices(prices, m.Disk); p.err != nil {
			p.windows.Close()
		} else if h.recounts != nil {
			p.windows.LimitRecounts(h.recounts)
		}
	}, func() {
		h.loading[priority]--
		h.parked = append(h.parked, p)
		h.loadNext()
	})
}

// unpark starts the ranges of each priority whose loads have all finished.
func (h *Host) unpark() {
	unfinished, woken := h.loading, false
	for _, m := range h.queued {
		unfinished[h.priority(m.Range)]++
	}
	h.parked = slices.DeleteFunc(h.parked, func(p parked) bool {
		if unfinished[h.priority(p.Range)] > 0 && p.err == nil {
			return false
		}
		h.loaded(p)
		woken = woken || h.waking[p.Range].Load()
		return true
	})
	if woken {
		h.follower.PullNow()
	}
}

func (h *Host) loaded(p parked) {
	m, err := p.Load, p.err
	if h.wanted[m.Range] != m.Attempt {
		if err == nil {
			h.shelve(m.Range, p.windows)
		}
		return
	}
	h.endLoad(m.Range)
	if err != nil {
		h.env.Logger().Warn("can't load a checkpoint; looking for another", "range", m.Range, "err", err)
		h.tellManager(checkpoint.Lost{Range: m.Range, Attempt: m.Attempt, At: m.At})
		return
	}
	h.drop(h.slots[m.Range].Load())
	r := &running{id: m.Range, region: h.region, cluster: h.cfg.Cluster, origin: m, windows: p.windows, prices: p.prices, loadedAt: h.env.Uptime(),
		at: slices.Clone(m.At), integrity: make([]feed.Integrity, len(m.At)), unheard: slices.Repeat([]bool{true}, len(m.At)),
		tentative: make([]bool, len(m.At))}
	r.meter = digest.NewMeter(r.id, h.region, len(r.at), p.windows.Loaded())
	r.progress.awaited = h.awaited(r.id) || h.takesOver(r.id)
	h.slots[r.id].Store(r)
	h.running = append(h.running, r)
	h.follower.Follow(r.id, slices.Clone(m.At))
	h.keepTicking()
}
