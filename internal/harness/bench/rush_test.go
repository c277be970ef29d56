package bench

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

func TestAMapIsDistinctCellsThatTouchInOneZone(t *testing.T) {
	load := Load{Seed: 1, Shape: "flat", Scale: 0.001, Sources: 4, Parts: 1, Products: []string{"xl"}}
	all, err := traffic.New(load.spec(traffic.Time(1)))
	if err != nil {
		t.Fatal(err)
	}
	for i := range uint64(100) {
		centre := all.Popular(event.East, i*0x9e3779b97f4a7c15).For(event.Product(i % 2))
		cells := adjacent(centre, mapCells)
		if distinct := slices.Compact(slices.Sorted(slices.Values(cells))); len(distinct) != mapCells {
			t.Fatalf("the map around %v has %d distinct cells", centre, len(distinct))
		}
		for at := 1; at < len(cells); at++ {
			cell, ring := cells[at], grid.Around(cells[at])
			touches := slices.ContainsFunc(cells[:at], func(c event.Cell) bool { return slices.Contains(ring[:], c) })
			if !touches || cell.Zone() != centre.Zone() || cell.Product() != centre.Product() {
				t.Fatalf("%v doesn't belong in the map around %v", cell, centre)
			}
		}
	}
}

func TestARushIsHeldToItsMapsAndMirrors(t *testing.T) {
	for _, f := range []Figures{{MapReadP99: 100}, {MaxMirrorAge: 2000}, {ReadP99: 20}} {
		if allPass(gatesOf(&Report{Load: Load{Scenario: Rush}, Figures: f})) {
			t.Errorf("%+v passed", f)
		}
	}
	if gates := gatesOf(&Report{Load: Load{Scenario: Rush}}); !allPass(gates) {
		t.Errorf("a faultless run missed one of %v", gates)
	}
}
