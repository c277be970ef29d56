//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

func TestARegionThatSendsAndHearsNothingIsTakenOver(t *testing.T) {
	showBug(t, "ORD-105", "neither region has a price", withWitness, func(r *run, east, west *region) {
		r.pass(15 * time.Second)
		r.awaitWitness()
		defer r.Network.Sever(func(from, to *world.Machine) bool { return west.find(to.Name) != nil && west.find(from.Name) == nil })()
		r.pass(30 * time.Second)
		for _, cell := range r.clients.cells {
			if east.priced(cell) == 0 && west.priced(cell) == 0 {
				r.fail(fmt.Errorf("neither region has a price for %v", cell))
			}
		}
	})
}
