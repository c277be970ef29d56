//go:build !race

package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestPricesGoOnInACutThatOutlastsTheDisks(t *testing.T) {
	showBug(t, "LOAD-4", "the east has stopped pricing", smallDisks, func(r *run, east, _ *region) {
		for _, n := range r.nodes() {
			n.Disk.Capacity = 400 << 10
		}
		pricing := func() bool {
			return slices.ContainsFunc(r.clients.cells, func(c event.Cell) bool { return east.priced(c) != 0 })
		}
		defer cutRegions(east, 0)()
		if r.pass(5 * time.Second); !pricing() {
			r.fail(errors.New("the east prices no cell to begin with"))
		}
		if r.pass(100 * time.Second); !pricing() {
			r.fail(errors.New("the east has stopped pricing"))
		}
	})
}
