package grid

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Every cell of resolution 2 takes in all the pentagons, and all the edges between base cells.
func TestNeighboursAreTheLibrarysAndEachHasASideOfItsOwn(t *testing.T) {
	var cells []h3.Cell
	for _, base := range h3.Res0Cells() {
		cells = append(cells, base.Children(2)...)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		cells = append(cells, h3.LatLngToCell(h3.NewLatLng(180*random.Float64()-90, 360*random.Float64()-180), 1+random.IntN(15)))
	}
	for _, cell := range append(cells, h3.Pentagons(9)...) {
		product := event.Product(random.IntN(1 + min(event.MaxProducts(cell.Resolution()), 3)))
		c := event.Cell(cell).For(product)
		got, sides := []h3.Cell{cell}, map[Side]bool{}
		for n := range Neighbours(c) {
			got = append(got, h3.Cell(n.For(0)))
			if side := maps.Collect(Neighbours(n))[c]; n.Product() == product && side >= 1 && side <= Sides && Around(c)[side] == n {
				sides[side] = true
			}
		}
		want := slices.DeleteFunc(h3.GridDisk(cell, 1), func(c h3.Cell) bool { return c == 0 })
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) || len(sides) != len(want)-1 || Count(c) != len(sides) {
			t.Fatalf("%v: got %v at sides %v, want %v", cell, got, sides, want)
		}
	}
}

func BenchmarkNeighbours(b *testing.B) {
	for b.Loop() {
		for range Neighbours(0x892a100d2c3ffff) {
		}
	}
}
