package window

import (
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// ApplyRepeats counts the repeats of events that have been applied.
func (r *Range) ApplyRepeats(repeats []event.Repeat) {
	defer runtime.KeepAlive(r)
	if len(repeats) == 0 {
		return
	}
	r.catchUp()
	l := r.live
	for i := range repeats {
		e, times := &repeats[i].Of, uint64(repeats[i].Times)
		slot, kind, at := r.Admit(e.Cell), e.Kind%event.Kinds, storedSecond(e.Time.Second())
		l.cells.state(slot).cut = r.cuts
		l.cells.changed.add(slot)
		r.unsaved.commit(append(r.unsaved.reserve(1), repeatEntry(slot, e.Origin, kind, at, times)))
		totals := &l.cells.wide.At(uint32(slot)).Totals
		if totals[e.Origin.Region()][kind] += times; e.Origin.Echo() {
			totals[piece.Both][kind] += times
		} else {
			l.count(event.Second(at), makeTally(slot, field(kind), int64(times)))
		}
	}
	l.tidy()
}
