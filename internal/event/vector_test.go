package event

import (
	"math/rand/v2"
	"testing"
)

func TestCellsHashAlikeInBulkAndAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 100 {
		cells, got, ranges := make([]uint64, n), make([]Range, n), 1+random.IntN(1<<random.IntN(31))
		for i := range cells {
			cells[i] = random.Uint64()
		}
		p := Partitioner{Ranges: ranges, Resolution: n % 16}
		p.rangesOf(got, cells)
		for i, cell := range cells {
			if want := p.Range(Cell(cell)); got[i] != want {
				t.Fatalf("%x is put in range %d of %d, not %d", cell, got[i], ranges, want)
			}
		}
	}
}
