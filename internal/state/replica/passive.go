package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// DefaultColdLoad leaves cold the standbys of a lightly loaded node. With all of them cold the windows take half the memory, and the cluster
// a twentieth less CPU, but the full load's takeover needs 13 CPU-seconds, and misses timing.Failover. Raise it where
// that matters less than the memory (journal/passive-standby.md).
const DefaultColdLoad = timing.Poll / 4

// preload keeps a passive standby's windows level with its checkpoint, so that a takeover has only the log's tail to count.
// Nothing reads them until a load takes them over.
type preload struct {
	windows *window.Range        // nil until the first checkpoint has loaded, and while busy
	tried   *checkpoint.Manifest // the last that was loaded, or failed to
	busy    bool
	awaited atomic.Bool // a load waits for it, so it gives way to nothing

	cells, bytes int64         // of the windows
	coldLoad     time.Duration // the CPU time that a load would take, if the checkpoint was left on the disk
}

func (p *preload) keep(windows *window.Range) {
	p.windows, p.cells, p.bytes = windows, 0, 0
	if windows != nil {
		p.cells = int64(windows.CellCount())
		p.bytes = windows.MemoryBytes()
	}
}

func (p *preload) close() {
	if p.windows != nil {
		p.windows.Close()
	}
}

// restoreWindows returns a checkpoint's windows. It uses up those of an earlier checkpoint, which may be nil.
func (h *Host) restoreWindows(earlier *window.Range, pieces []window.Piece, disk window.Disk, giveWay func()) (*window.Range, error) {
	if earlier != nil {
		err := earlier.Extend(pieces, giveWay)
		if err == nil {
			return earlier, nil
		}
		if earlier.Close(); !errors.Is(err, window.ErrUnrelated) {
			return nil, err
		}
	}
	return window.Load(pieces, disk, h.spans(), giveWay)
}

// preloadBusy reports whether a load of the range must wait for its preload, which it then hurries.
func (h *Host) preloadBusy(id event.Range) bool {
	p := h.preloads[id]
	if p == nil || !p.busy {
		return false
	}
	p.awaited.Store(true)
	return true
}

// takePreload returns the range's preloaded windows, or nil.
func (h *Host) takePreload(id event.Range) *window.Range {
	p := h.preloads[id]
	if p == nil {
		return nil
	}
	delete(h.preloads, id)
	return p.windows
}

// shelve keeps the windows of a load that is no longer wanted, in case the range has turned passive.
func (h *Host) shelve(id event.Range, windows *window.Range) {
	if h.preloads[id] != nil {
		windows.Close()
		return
	}
	h.preloads[id] = new(preload)
	h.preloads[id].keep(windows)
}

// preloadNext drops the preloads that are of no more use, and brings one up to date.
func (h *Host) preloadNext() {
	for id, p := range h.preloads {
		if !p.busy && (h.reports[id].Role < checkpoint.Passive || h.active(id)) {
			p.close()
			delete(h.preloads, id)
		}
	}
	if h.preloading {
		return
	}
	idle := len(h.queued)+len(h.parked)+h.underWay() == 0 && !h.standbysWait()
	var next *checkpoint.Report
	for _, id := range slices.Sorted(maps.Keys(h.reports)) {
		report := h.reports[id]
		if report.Role != checkpoint.Passive || report.Saved == nil || h.active(id) {
			continue
		}
		if h.preloads[id] == nil {
			h.preloads[id] = new(preload)
		}
		switch p := h.preloads[id]; {
		case p.tried == report.Saved:
		case p.windows == nil && h.leaveCold(report, p):
			h.tellManager(checkpoint.Preloaded{Range: id})
		case p.windows != nil || idle && next == nil: // a whole load takes thirty times as long as one more checkpoint, so it goes after all else
			next = &report
		}
	}
	if next != nil {
		h.startPreload(*next)
	}
}

// leaveCold reports whether a standby's checkpoint may stay on the disk, which saves its memory and the work of extending it. That is so
// while this node could load, within Config.ColdLoad, all the cold standbys that the loss of one failure domain would wake.
func (h *Host) leaveCold(report checkpoint.Report, p *preload) bool {
	domain := func(id event.Range) string {
		publisher, _ := h.plan.Member(h.plan.Ranges[id].Replicas[0])
		return cmp.Or(publisher.Domain, publisher.Name)
	}
	if p.coldLoad = 0; h.plan == nil {
		return false
	}
	pieces, _ := splitPieces(report.Saved.Pieces)
	own, others := window.LoadTime(pieces), time.Duration(0)
	for id, other := range h.preloads {
		if other.coldLoad > 0 && domain(id) == domain(report.Range) {
			others += other.coldLoad
		}
	}
	if (own+others)/time.Duration(max(h.cfg.Loaders, 1)) >= h.cfg.ColdLoad {
		return false
	}
	p.tried = report.Saved
	p.coldLoad = own
	return true
}

func (h *Host) active(id event.Range) bool {
	r := h.slots[id].Load()
	return r != nil && !r.retired
}

func (h *Host) startPreload(report checkpoint.Report) {
	p := h.preloads[report.Range]
	windows, giveWay := p.windows, h.cfg.Background.While(func() bool { return !p.awaited.Load() })
	p.awaited.Store(false)
	p.windows, p.tried = nil, report.Saved
	p.busy, h.preloading = true, true
	var err error
	h.env.Go(func() {
		pieces, _ := splitPieces(report.Saved.Pieces)
		windows, err = h.restoreWindows(windows, pieces, report.Disk, giveWay)
	}, func() {
		if err != nil { // the store has noted any damage, and the next checkpoint is tried afresh
			h.env.Logger().Warn("a passive standby can't load its checkpoint", "range", report.Range, "err", err)
		}
		p.busy, h.preloading = false, false
		p.keep(windows)
		h.tellManager(checkpoint.Preloaded{Range: report.Range})
		h.loadNext()
	})
}

// EventRate returns how many events a second this node's replicas would count if none were passive. Any goroutine may call it.
func (h *Host) EventRate() int64 { return h.eventRate.Load() }

func (h *Host) noteEventRate() {
	var rate float64
	for _, r := range h.running {
		rate += r.eventRate
	}
	h.eventRate.Store(int64(rate * float64(len(h.running)+len(h.preloads)) / float64(max(len(h.running), 1))))
}
