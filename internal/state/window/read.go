package window

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// ErrForgotten means that a window ends too long before the closed time.
var ErrForgotten = errors.New("the window is older than the history that is kept")

// Read fills in the cell's windows ending at end. If finish is not nil, the
// reading is whole only once finish, which reads the disk, has returned nil.
// Call it once at most. The reading is as of the call to Read either way.
func (r *Range) Read(cell event.Cell, end event.Second, into *Reading) (finish func() error) {
	defer runtime.KeepAlive(r)
	*into = Reading{}
	if oldest := r.floor + longest; r.floor > 0 && end < oldest {
		return func() error { return fmt.Errorf("%w: it ends at %d, before %d", ErrForgotten, end, oldest) }
	}
	r.serve()
	if finish = r.readKey(cell, end, into); r.live.signals.highest > 0 {
		return r.readSignals(cell, end, into, finish)
	}
	return finish
}

// readKey is Read for a cell without its signals, or for the key of one of those.
func (r *Range) readKey(cell event.Cell, end event.Second, into *Reading) (finish func() error) {
	slot := r.live.cells.find(cell)
	if slot == 0 && !r.base.cells.mayHold(cell) {
		return nil
	}
	var totals piece.Totals
	if slot != 0 {
		r.live.cells.fetch(slot)
		totals = r.live.cells.totals(slot)
		into.Shards = shardsOf(&totals)
	}
	inMemory := r.live.reaches(slot, end-1)
	if inMemory && slot != 0 {
		for w, s := range r.live.windows(slot, end-1) {
			into.Windows[w] = s.window()
		}
		into.FreeDrivers = uint64(r.live.fleet.free(slot, end-1))
		into.last = r.live.signals.lasts.upTo(slot, end-1)
	}
	needsBase := slot == 0 || r.live.cells.aside(slot).partial
	if inMemory && !needsBase {
		return nil
	}
	rest := &diskRead{disk: r.disk, cell: cell, slot: slot, end: end, totals: totals, into: into}
	if needsBase {
		rest.base = r.base.stored
	}
	if !inMemory {
		r.live.logAll()
		if slot != 0 && end > r.live.regulars.floor {
			r.live.logRegularsOf(slot)
		}
		rest.past, rest.pieces, rest.unsaved = true, r.pieces, r.live.unsaved.excerpt()
		rest.space = r.recounts
		if r.live.fleet != nil {
			rest.pingLife = r.live.fleet.life
		}
	}
	return rest.finish
}

// LimitRecounts gives the range the memory in which to count past windows.
func (r *Range) LimitRecounts(space *RecountSpace) { r.recounts = space }

func (s *sums) window() Window {
	return Window{Counts: countsOf((*piece.Counts)(s[:])), Drivers: s[actorsField+drivers], Riders: s[actorsField+riders]}
}

func countsOf(c *piece.Counts) Counts {
	return Counts{ByKind: [event.Kinds]uint64(c[:piece.Fare]), FareCents: c[piece.Fare]}
}

func shardsOf(t *piece.Totals) Shards {
	return Shards{ByRegion: [2]Counts{countsOf(&t[event.East]), countsOf(&t[event.West])}, Both: countsOf(&t[piece.Both])}
}

// diskRead is the part of a Read that runs without the lock.
type diskRead struct {
	disk Disk
	cell event.Cell
	slot Slot
	end  event.Second
	into *Reading

	totals piece.Totals // from memory
	base   *stored      // if it has the rest of them

	past     bool // the windows are to be recounted, from these:
	pieces   []stored
	unsaved  excerpt
	pingLife event.Second

	space *RecountSpace
}

func (d *diskRead) finish() error {
	defer d.unsaved.release()
	if d.base != nil {
		base := d.base.cursor(d.disk)
		if base.Find(d.cell) {
			older := base.Totals()
			older.Add(&d.totals)
			d.into.Shards = shardsOf(&older)
		}
		if base.Err() != nil {
			return base.Err()
		}
	}
	if !d.past {
		return nil
	}
	_, signal := event.SplitKey(d.cell)
	count := &recount{end: d.end, pingLife: d.pingLife, ofSignal: signal != 0}
	return count.run(d.space, d.into, func() error {
		count.addLog(d.unsaved.chunks, d.slot)
		return count.addPieces(d.disk, d.pieces, d.cell)
	})
}
