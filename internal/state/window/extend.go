package window

import (
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// ErrUnrelated means that a checkpoint lacks something that a Range has loaded, so it must be loaded afresh.
var ErrUnrelated = errors.New("the checkpoint doesn't continue the one that is loaded")

// Extend makes a Range what Load would make of a later checkpoint, and reads only the pieces that are new.
// The Range must have had no other use since its Load. After an error it can only be closed.
func (r *Range) Extend(checkpoint []Piece, giveWay func()) error {
	defer runtime.KeepAlive(r)
	if r.cuts != 1 || r.applied > 0 || r.due != r.closed {
		panic("window: extended a Range that has been in use")
	}
	pieces, err := parseCheckpoint(checkpoint)
	if err == nil {
		err = r.checkPings(pieces)
	}
	if err == nil {
		err = r.extend(pieces, giveWay)
	}
	if err != nil {
		return fmt.Errorf("loading a checkpoint: %w", err)
	}
	return nil
}

func (r *Range) extend(pieces []stored, giveWay func()) error {
	if !continues(r.pieces, pieces) {
		return ErrUnrelated
	}
	loaded, last, uncovered := r.pieces[len(r.pieces)-1].meta.Sequence, pieces[len(pieces)-1].meta, afterBase(pieces)
	r.pieces = pieces
	r.floor = last.Floor
	r.Advance(last.Closed, last.Closed)
	r.live.advance(r.due, giveWay)
	if r.live.regulars.used > 0 { // of sightings that came early
		r.live.sweepRegulars(r.live.present+near+1, r.live.present)
	}

	l := newLoader(r, giveWay)
	defer l.release()
	l.extending = true
	rebased := false
	for i := range pieces {
		var err error
		switch p := &pieces[i]; {
		case p.meta.Sequence <= loaded:
		case p.meta.Base:
			rebased = true
			r.forgetTotals()
			err = l.loadBase(p)
		case i >= uncovered || p.inWindowsOf(r.live.present):
			err = l.load(p, i >= uncovered)
		}
		if err != nil {
			return err
		}
	}
	l.seal()
	for r.live.tidy(); r.live.unsettled(); giveWay() {
		r.live.resettle()
	}
	if rebased || r.closed-r.swept >= 2*basePeriod {
		r.evictIdle()
	}
	return nil
}

// continues reports whether a checkpoint has the windows and the totals of an earlier one, and later pieces besides.
// Two replicas that have both saved cut at different entries, so neither continues the other.
func continues(earlier, later []stored) bool {
	if len(earlier) == 0 || len(later) == 0 {
		return false
	}
	was, is := earlier[len(earlier)-1].meta, later[len(later)-1].meta
	if is.Sequence < was.Sequence || is.Closed < was.Closed {
		return false
	}
	var covered uint64 // the base has the totals of the pieces before this one
	if i := afterBase(later); i > 0 {
		covered = later[i-1].meta.Sequence
	}
	for _, p := range earlier {
		if len(later) > 0 && later[0].ID == p.ID {
			later = later[1:]
		} else if !p.meta.Empty() && p.meta.Sequence >= covered || p.inWindowsOf(is.Closed) {
			return false
		}
	}
	return len(later) == 0 || later[0].meta.Sequence > was.Sequence
}

// forgetTotals readies the Range for a new base, which has them all.
func (r *Range) forgetTotals() {
	cells := &r.live.cells
	cells.used.each(func(s Slot) {
		cells.clearTotals(s)
		cells.aside(s).partial = false
	})
	clear(cells.touched)
	r.partial = nil
	r.loaded = digest.Sum{}
}

// enter is locate for a Range that is being extended. It brings cells into memory as their events would.
func (l *loader) enter(cells []event.Cell, latest uint32) {
	table := &l.live.cells
	table.index.Grow(1)
	var lines [piece.GroupCells]unsafe.Pointer
	for i, cell := range cells {
		lines[i] = unsafe.Pointer(table.index.At(table.home(cell)))
	}
	for i, cell := range cells {
		arena.Ahead(lines[:len(cells)], i)
		entry := l.into.entryFor(cell)
		entry.latest = max(entry.latest, latest)
		l.slots[i] = entry.slot
	}
}
