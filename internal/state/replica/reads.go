package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Every exported method in this file may be called from any goroutine.

// Watermarks holds, for each region, the commit time up to which every event
// that it acknowledged is included.
type Watermarks [2]event.Millis

// Least returns the older of the two.
func (w Watermarks) Least() event.Millis { return min(w[0], w[1]) }

// Reading is a cell's windows, and what they are known to include.
type Reading struct {
	window.Reading
	Watermarks Watermarks
	Lacking    bool // the twin has events that this region has lost
	Scope
}

// Page is the totals of some cells as this copy has them, right or wrong, since it is for comparing the regions.
type Page struct {
	Rows        []window.Row
	Watermarks  Watermarks
	ReadThrough event.Millis // of both regions' logs
}

var (
	errNotServing = refusal.New(refusal.Elsewhere, "this node isn't serving the cell's range")
	errPassive    = refusal.New(refusal.Passive, "this node is a passive standby of the cell's range")
	errWaking     = refusal.New(refusal.Waking, "this node is taking the cell's range over")
)

// lockServing returns the range locked, or nil if it isn't being served.
func (h *Host) lockServing(id event.Range) *running {
	if int(id) >= len(h.slots) {
		return nil
	}
	r := h.slots[id].Load()
	if r == nil || !r.serving.Load() { // a replay holds the lock nearly all the time, and one call may name its cells hundreds of times
		return nil
	}
	if r.mu.Lock(); r.stopped || h.ahead(r) {
		r.mu.Unlock()
		return nil
	}
	return r
}

// newRecountSpace gives past windows a tenth of the node's memory: a sixteenth for one large read, and half of that for the others,
// which run on half of the cores at most. It is nil if there are no limits.
func newRecountSpace(cfg *Config) *window.RecountSpace {
	if cfg.Memory == nil {
		return nil
	}
	large := cfg.Memory().Limit / 16
	return &window.RecountSpace{Each: large / int64(max(cfg.Cores, 1)), Large: large}
}

// diskRefusal explains the failure of the part of a read that needs the disk.
func diskRefusal(id event.Range, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, window.ErrForgotten):
		return refusal.New(refusal.TooOld, "window_end_ms is too old: %v", err)
	}
	// The range's other replica has its own disk.
	return refusal.New(refusal.Elsewhere, "this node can't read range %d from its disk: %v", id, err)
}

// lockForRead returns the range locked, and what a reading of it is known to include.
func (h *Host) lockForRead(id event.Range, into *Reading) (*running, error) {
	r := h.lockServing(id)
	if r == nil {
		return nil, h.whyNotServing(id)
	}
	if r.strayed() {
		r.mu.Unlock()
		return nil, errStrayed
	}
	into.Watermarks, into.Lacking = r.watermarks(h.region), r.lacksEvents()
	into.Scope = r.scope(h.region, into.Watermarks.Least()-h.gapsMatterFor())
	for i := range r.integrity {
		into.Gaps = gaps.Union(into.Gaps, gaps.CountedTwice(r.gapsOf(i)))
	}
	return r, nil
}

// Read implements gateway.State.
func (h *Host) Read(cell event.Cell, end event.Second, into *Reading) error {
	r, err := h.lockForRead(h.cfg.Cluster.RangeOf(cell), into)
	if err != nil {
		return err
	}
	r.reads++
	finish := r.windows.Read(cell, end, &into.Reading)
	r.mu.Unlock()
	if finish == nil {
		return nil
	}
	return diskRefusal(r.id, finish())
}

// ReadAll implements gateway.State.
func (h *Host) ReadAll(id event.Range, cells []event.Cell, end event.Second) ([]Reading, error) {
	readings, windows := make([]Reading, len(cells)), make([]*window.Reading, len(cells))
	var shared Reading
	r, err := h.lockForRead(id, &shared)
	if err != nil {
		return nil, err
	}
	for i := range readings {
		readings[i], windows[i] = shared, &readings[i].Reading
	}
	r.reads += uint64(len(cells))
	finish := r.windows.ReadAll(cells, end, windows)
	r.mu.Unlock()
	if finish == nil {
		return readings, nil
	}
	return readings, diskRefusal(id, finish())
}

// Listing is the cells of a range that may have an event in a window, in order, and what the list is known to include.
type Listing struct {
	Cells      []event.Cell
	Watermarks Watermarks
	Gaps       gaps.List
}

// List implements gateway.State.
func (h *Host) List(id event.Range, end event.Second, wanted func(event.Cell) bool) (Listing, error) {
	var shared Reading
	r, err := h.lockForRead(id, &shared)
	if err != nil {
		return Listing{}, err
	}
	list := r.windows.List(end, wanted)
	r.mu.Unlock()
	cells, err := list()
	return Listing{cells, shared.Watermarks, shared.Gaps}, diskRefusal(id, err)
}

func (h *Host) whyNotServing(id event.Range) error {
	switch {
	case h.waking[id].Load():
		return errWaking
	case h.passive(id):
		return errPassive
	}
	return errNotServing
}

// gapsMatterFor returns how long after its commit time an event may still be resent, or be in a window that can be read.
func (h *Host) gapsMatterFor() event.Millis {
	longest := time.Duration(slices.Max(window.Lengths[:])) * time.Second
	return event.Millis((max(h.cfg.Cluster.MaxAge, h.cfg.Cluster.Current().History+longest) + h.cfg.Cluster.MaxAhead).Milliseconds())
}

// Scan implements gateway.State.
func (h *Host) Scan(id event.Range, after event.Cell, limit int) (Page, error) {
	r := h.lockServing(id)
	if r == nil {
		return Page{}, errNotServing
	}
	marks, read, scan := r.watermarks(h.region), r.leastMark(), r.windows.Scan(after, limit)
	r.mu.Unlock()
	rows, err := scan()
	return Page{rows, marks, read}, diskRefusal(id, err)
}

// Runs implements gateway.State.
func (h *Host) Runs(id event.Range) bool { return h.slots[id].Load() != nil }

// Await implements gateway.State. It returns at once if the range isn't served here.
func (h *Host) Await(ctx context.Context, id event.Range, min event.Millis) {
	r := h.lockServing(id)
	if r == nil {
		return
	}
	if r.watermark() >= min {
		r.mu.Unlock()
		return
	}
	w := waiter{min, make(chan struct{})}
	r.waiters = append(r.waiters, w)
	r.mu.Unlock()
	select {
	case <-w.wake:
	case <-ctx.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiters = slices.DeleteFunc(r.waiters, func(other waiter) bool { return other == w })
	}
}

// Head returns the latest commit time that this node has heard of in a log.
func (h *Host) Head(s event.Shard) event.Millis { return event.Millis(h.sharedHeads[s].Load()) }

// LogTime returns the commit time that a log was last heard to have reached, if that was lately.
func (h *Host) LogTime() (head event.Millis, known bool) {
	head = event.Millis(h.lastHead.Load())
	return head, head != 0 && h.env.Uptime()-time.Duration(h.lastHeadAt.Load()) < timing.Stuck
}

// Ready reports whether every range that the plan has this node serve is being served,
// with both regions' events, which in a new cluster takes a moment more. An added log that has yet to merge any doesn't count.
func (h *Host) Ready() bool {
	h.mu.Lock()
	plan := h.plan
	h.mu.Unlock()
	if plan == nil || len(plan.Ranges) == 0 {
		return false
	}
	for id, placed := range plan.Ranges {
		if slices.Contains(placed.Replicas, h.node) && !h.passive(event.Range(id)) {
			r := h.lockServing(event.Range(id))
			if r == nil {
				return false
			}
			paired := !slices.ContainsFunc(r.at[:h.cfg.Cluster.Shards], unmerged)
			if r.mu.Unlock(); !paired {
				return false
			}
		}
	}
	return true
}

// passive reports whether the range has a passive standby here, with a checkpoint to take over from.
func (h *Host) passive(id event.Range) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.reports[id].Role == checkpoint.Passive && h.reports[id].Saved != nil
}

// Status describes this node's copies, in order of range.
func (h *Host) Status() (copies []*apiv1.RangeCopy) {
	h.mu.Lock()
	reports := maps.Clone(h.reports)
	h.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		copies = append(copies, h.describe(reports[id]))
	}
	return copies
}

func (h *Host) describe(report checkpoint.Report) *apiv1.RangeCopy {
	out := &apiv1.RangeCopy{Range: uint32(report.Range), Node: h.node, CheckpointMs: int64(report.SavedAt),
		CheckpointBytes: uint64(report.Bytes), CheckpointWrittenBytes: uint64(report.AddedBytes), CheckpointLost: report.Bereft}
	var loaded, level bool
	if r := h.slots[report.Range].Load(); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if loaded = !r.stopped; loaded {
			out.EventsPerS, out.MemoryBytes = r.eventRate, uint64(r.memoryBytes())
			out.Reads = r.reads
		}
		if level = loaded && r.serving.Load(); level {
			marks := r.reached(h.region)
			out.StrayedMs = int64(r.strayedAt())
			out.Watermarks = &apiv1.Watermarks{East: int64(marks[event.East]), West: int64(marks[event.West])}
		}
	}
	out.State = stateName(report, loaded, level)
	return out
}

func stateName(report checkpoint.Report, loaded, level bool) string {
	switch replica := report.Role == checkpoint.Replica; {
	case report.Role == checkpoint.Leaving:
		return "leaving"
	case report.Role >= checkpoint.Passive && level:
		return "serving"
	case replica && loaded:
		return "catching_up"
	case report.Saved == nil && (!replica || report.Bytes == 0): // a replica loads before its checkpoint is verified
		return "fetching"
	case replica:
		return "loading"
	case report.Role == checkpoint.Passive:
		return "passive"
	}
	return "keeping"
}
