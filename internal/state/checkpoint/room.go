package checkpoint

import (
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

// What copying may take of the disk's reserve, which events may not fill.
//
//   - The reserve is there for rounds of checkpoints, since no log is trimmed
//     without them. A keeper's copy of a round is part of it.
//   - A copy of what three other nodes hold can wait, and leaves the reserve alone.
//   - One that restores a range's copies can't: the logs may be waiting for it, and so have
//     filled the disk up to the reserve. It borrows, a little at a time, and while it waits
//     the writer empties and deletes packs between rounds too, so that the room soon comes back.
//     The logs leave the largest such copy its room meanwhile: see Awaited.
//   - No copy takes the last eighth. The logs need it, and so does emptying the packs that copies leave behind.

// loanSweeps are enough for what a copy replaces to be relocated from, and deleted.
const loanSweeps = 3

// loan is what copies have lately borrowed from the reserve.
type loan struct {
	bytes  int64
	sweeps int // until that has come back
}

// free returns the room on the disk. If that can't be told, writes will find out.
func (c *Manager) free() int64 {
	usage, err := c.cfg.FS.GetDiskUsage(c.cfg.Dir)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes)
}

// unclaimed returns the room that will be left once the transfers under way are stored.
func (c *Manager) unclaimed() int64 {
	free := c.free() - c.fetcher.size - c.writer.storing
	for _, h := range c.holdings {
		if h.transfer != nil {
			free -= sizeOf(h.transfer.missing)
		}
	}
	return free
}

// findRoom reports whether need more bytes of m may be fetched now, and how much the disk must keep free meanwhile.
func (c *Manager) findRoom(h *holding, m *Manifest, need int64, offers []offer) (floor int64, found bool) {
	free, reserve := c.unclaimed(), c.cfg.DiskReserve
	switch {
	case c.routine(h, m, need):
		return 0, need == 0 || free-need >= reserve/8
	case c.heldElsewhere(m, offers):
		return reserve, free-need >= reserve
	}
	return reserve / 8, free-need >= reserve || free-need >= reserve/8 && c.borrow(need, free)
}

// routine reports whether m only adds a round or two to the checkpoint here, or is too small to matter.
func (c *Manager) routine(h *holding, m *Manifest, need int64) bool {
	if need <= c.cfg.DiskReserve/8/int64(c.cfg.Cluster.Ranges) {
		return true
	}
	return h.saved != nil && 2*(sizeOf(m.Pieces)-need) >= sizeOf(h.saved.Pieces) && c.near(h.saved, m)
}

// near reports whether m is no further behind latest than the copies of a range ordinarily are.
func (c *Manager) near(m, latest *Manifest) bool {
	return latest.At.Least()-m.At.Least() <= event.Millis(2*c.cfg.Interval.Milliseconds())
}

func (c *Manager) heldElsewhere(m *Manifest, offers []offer) bool {
	return count(offers, func(o offer) bool { return !c.abroad(o) && c.near(o.Manifest, m) }) >= plan.Copies
}

// borrow lends a quarter of what is free, or else enough for one range, and no more until that has had time to come back.
func (c *Manager) borrow(need, free int64) bool {
	l := &c.loan
	if l.sweeps <= 0 {
		*l = loan{sweeps: loanSweeps}
	} else if l.bytes+need > (free+l.bytes)/4 {
		return false
	}
	l.bytes += need
	return true
}

// Awaited returns the size of the largest copy that waits for room, and that the logs may be waiting for. It may be called from any goroutine.
func (c *Manager) Awaited() int64 { return c.awaited.Load() }

func (c *Manager) publishAwaited() {
	var largest int64
	for _, h := range c.holdings {
		largest = max(largest, h.awaits)
	}
	c.awaited.Store(largest)
}

// yieldRoom ends the transfers whose room something else has taken since they began.
func (c *Manager) yieldRoom() {
	free := c.free()
	for _, h := range c.holdings {
		if t := h.transfer; t != nil && !t.done() && free < t.floor {
			c.failTransfer(h)
		}
	}
}

// makeRoom is for a range whose next checkpoint doesn't fit. Everything else that frees
// room needs a write first, so a full disk would stay full. It gives up the checkpoint here
// if two other nodes are so far past it that the logs no longer wait for it. Of any nodes that
// do so at once, the two with the latest checkpoints can't be among them.
func (c *Manager) makeRoom(h *holding, offers []offer) {
	h.pinned = nil
	h.askBy(c.env.Uptime() + 3*c.patience)
	running := slices.IndexFunc(offers, func(o offer) bool { return o.advancing && !c.abroad(o) })
	if h.saved == nil || running < 0 || c.cfg.ThirdCopyLag == 0 {
		return
	}
	outdated := h.saved.At.after(c.cfg.ThirdCopyLag)
	past := func(o offer) bool { return !c.abroad(o) && o.At.sameLogs(offers[running].At) && o.At.covers(outdated) }
	if past(offers[running]) && count(offers, past) >= plan.Copies-1 {
		c.env.Logger().Warn("the disk is full; giving up an outdated checkpoint, to fetch a later one", "range", h.id)
		c.drop(h)
	}
}

func count(offers []offer, match func(offer) bool) (n int) {
	for _, o := range offers {
		if match(o) {
			n++
		}
	}
	return n
}
