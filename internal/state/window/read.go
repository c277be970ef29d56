package window

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// ErrForgotten means that a window ends too long before the closed time.
var ErrForgotten = errors.New("the window is older than the history that is kept")

// Read fills in the cell's windows ending at end. If finish is not nil, the
// reading is whole only once finish, which reads the disk, has returned nil.
// Call it once at most. The reading is as of the call to Read either way.
func (r *Range) Read(cell event.Cell, end event.Second, into *Reading) (finish func() error) {
	return r.ReadAll([]event.Cell{cell}, end, []*Reading{into})
}

// ReadAll is Read for several cells. Past windows cost far less this way, since the cells share each pass over the record.
func (r *Range) ReadAll(cells []event.Cell, end event.Second, into []*Reading) (finish func() error) {
	defer runtime.KeepAlive(r)
	for _, reading := range into {
		*reading = Reading{}
	}
	if oldest := r.floor + longest; r.floor > 0 && end < oldest {
		return func() error { return fmt.Errorf("%w: it ends at %d, before %d", ErrForgotten, end, oldest) }
	}
	r.serve()
	var unfinished []diskKey
	var signals []signalsRead
	for i, cell := range cells {
		if unfinished = r.readKey(cell, end, into[i], unfinished); r.live.signals.highest > 0 {
			s := signalsRead{into[i], make([]Reading, r.live.signals.highest), r.live.signals.declared}
			for n := range s.keys {
				unfinished = r.readKey(event.KeyOf(cell, event.Signal(n+1)), end, &s.keys[n], unfinished)
			}
			signals = append(signals, s)
		}
	}
	if unfinished == nil {
		packSignals(signals)
		return nil
	}
	return r.beginDiskRead(end, unfinished, signals).finish
}

// readKey reads what memory has of a cell without its signals, or of the key of one of those.
// It appends the key to unfinished if the rest is on the disk.
func (r *Range) readKey(cell event.Cell, end event.Second, into *Reading, unfinished []diskKey) []diskKey {
	slot := r.live.cells.find(cell)
	if slot == 0 && !r.base.cells.mayHold(cell) {
		return unfinished
	}
	var totals piece.Totals
	if slot != 0 {
		r.live.cells.fetch(slot)
		totals = r.live.cells.totals(slot)
		into.Shards = shardsOf(&totals)
	}
	inMemory := r.live.reaches(slot, end-1)
	if inMemory && slot != 0 {
		last := min(end-1, r.live.present+kept+1) // by then every event has left every window
		for w, s := range r.live.windows(slot, last) {
			into.Windows[w] = s.window()
		}
		into.FreeDrivers = uint64(r.live.fleet.free(slot, last))
		into.last = r.live.signals.lasts.upTo(slot, last)
	}
	needsBase := slot == 0 || r.live.cells.aside(slot).partial
	if inMemory && !needsBase {
		return unfinished
	}
	return append(unfinished, diskKey{cell: cell, slot: slot, into: into, totals: totals, needsBase: needsBase, past: !inMemory})
}

// List returns, through a function that reads the disk, the cells that may have an event in the windows
// that end at end. They are in order, and each passes the filter.
func (r *Range) List(end event.Second, wanted func(event.Cell) bool) func() ([]event.Cell, error) {
	keys, disk := r.Cells(), r.disk
	var base *stored
	if end <= r.live.present { // a cell leaves memory once the present windows have nothing of it
		base = r.base.stored
	}
	return func() ([]event.Cell, error) {
		var cells []event.Cell
		add := func(key event.Cell) {
			if cell, _ := event.SplitKey(key); wanted(cell) {
				cells = append(cells, cell)
			}
		}
		for _, key := range keys {
			add(key)
		}
		older := base.cursor(disk)
		for older.Next() {
			add(older.Cell())
		}
		slices.Sort(cells)
		return slices.Compact(cells), older.Err()
	}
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
