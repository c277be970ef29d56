package window

import (
	"runtime"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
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
