package window

import (
	"runtime"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/arena"
)

// PrefetchDistinct starts loading what Distinct reads for n cells, so that their cache misses overlap.
func (r *Range) PrefetchDistinct(n int, cell func(i int) event.Cell) {
	defer runtime.KeepAlive(r)
	t := &r.live.cells
	if t.index.Len() == 0 {
		return
	}
	for i := range n {
		arena.PrefetchLines(unsafe.Pointer(t.index.At(t.home(cell(i)))), 1)
	}
	for i := range n {
		if slot := t.find(cell(i)); slot != 0 {
			arena.PrefetchLines(unsafe.Pointer(t.state(slot)), 1)
		}
	}
}

// prefetchShift starts loading what shift searches for a cell. A sheet's bytes are three dependent
// cache misses away, so each of those steps is taken for all four sheets together.
func (l *live) prefetchShift(slot Slot, at event.Second) {
	sheets := [...]*sheet{l.sheet(at), l.sheet(at - Lengths[0]), l.sheet(at - Lengths[1]), l.sheet(at - Lengths[2])}
	for _, s := range sheets {
		arena.PrefetchLines(unsafe.Pointer(s), 3)
	}
	for _, s := range sheets {
		s.warm(usualChunks)
	}
	for _, s := range sheets {
		s.prefetch(slot)
	}
}
