package event

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/uber/h3-go/v4"
)

func TestAnAreaIsTheDescendantsOfItsParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 600 {
		resolution, product := 1+round%5, Product(random.IntN(3))
		base := []h3.Cell{h3.Pentagons(0)[0], h3.Res0Cells()[20]}[round%2]
		partitioner := Partitioner{Ranges: 64, Resolution: round / 10 % (resolution + 1)}
		all := base.Children(resolution)
		var parts, cells, want []Cell
		for range 1 + random.IntN(6) {
			parts = append(parts, Cell(all[random.IntN(len(all))]).Parent(resolution-random.IntN(min(resolution, 3)+1)))
		}
		area, zones, ranges := NewArea(parts, resolution), map[Cell]bool{}, map[Range]bool{}
		for _, bare := range all {
			cell := Cell(bare).For(product)
			within := slices.ContainsFunc(parts, func(p Cell) bool { return h3.Cell(p) == bare.Parent(p.Resolution()) })
			if cells = append(cells, cell); area.Contains(cell) != within {
				t.Fatalf("%v in %v is not %v", cell, parts, within)
			} else if within {
				want = append(want, cell)
				zones[cell.Zone()] = true
				ranges[partitioner.Range(cell)] = true
			}
		}
		var got []Cell
		for i := range area.Among(len(cells), func(i int) Cell { return cells[i] }) {
			got = append(got, cells[i])
		}
		if !slices.Equal(got, want) || !slices.Equal(slices.Collect(area.Zones), slices.Sorted(maps.Keys(zones))) {
			t.Fatalf("%v at resolution %d has %d cells in the zones %v, want %d in %v", parts, resolution, len(got), slices.Collect(area.Zones), len(want), zones)
		}
		for _, zone := range base.Children(3) {
			if area.Touches(Cell(zone)) != zones[Cell(zone)] {
				t.Fatalf("%v at resolution %d touching %v is not %v", parts, resolution, zone, zones[Cell(zone)])
			}
		}
		touched := area.Ranges(product, partitioner)
		if exact := slices.Sorted(maps.Keys(ranges)); !slices.Equal(touched, exact) && (len(want) <= 64 || len(touched) != 64) {
			t.Fatalf("%v touches the ranges %v, want %v", parts, touched, exact)
		}
	}
	if touched := NewArea([]Cell{0x862a100d7ffffff}, 9).Ranges(1, Partitioner{Ranges: 128, Resolution: 7}); len(touched) > 7 {
		t.Errorf("343 cells with seven parents touch %d ranges", len(touched))
	}
	if everywhere := NewArea(nil, 9); len(slices.Collect(everywhere.Zones)) != 41_162 || !everywhere.Contains(0x892a100d2c3ffff) {
		t.Error("no parts are not everywhere")
	}
}
