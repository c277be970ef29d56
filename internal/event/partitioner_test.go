package event

import "testing"

func TestACellIsInItsParentsRange(t *testing.T) {
	const newYork = Cell(0x892a100d2c3ffff)
	for resolution := 1; resolution <= 9; resolution++ {
		p := Partitioner{Ranges: 4096, Resolution: resolution}
		descend(newYork.Parent(5), 9, func(c Cell) bool {
			for product := range Product(3) {
				if got, want := p.Range(c.For(product)), c.Parent(resolution).Bucket(p.Ranges); int(got) != want {
					t.Fatalf("%v of product %d is in range %d, and its parent of resolution %d hashes to %d", c, product, got, resolution, want)
				}
			}
			return true
		})
	}
}
