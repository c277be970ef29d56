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
	b := rounds.Get().(*round)
	defer rounds.Put(b)
	for i := range repeats {
		e := repeats[i].Of
		r.live.signals.rekey(&e)
		slot := r.Admit(e.Cell)
		r.live.cells.changed.add(slot)
		b.singles = append(b.singles, logEntry{value: uint64(repeats[i].Times), at: storedSecond(e.Time.Second()), tag: amountTag(slot, e.Origin, field(e.Kind%event.Kinds))})
		if len(b.singles) == batchEvents || i == len(repeats)-1 {
			b.singles = r.live.countApart(piece.Singles, b.singles)
		}
	}
	r.live.tidy()
}
