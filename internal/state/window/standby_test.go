//go:build linux

package window_test

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/state/window"
)

// BenchmarkStandby feeds a second copy with the first one's new pieces, and compares their windows.
func BenchmarkStandby(b *testing.B) {
	seconds := *fill
	*fill = 0
	defer func() { *fill = seconds }()
	c := newStateCopy(b, shapes[0])
	fed := make([]*window.Range, len(c.ranges))
	for i := range fed {
		fed[i], _ = window.Load(nil, &c.ranges[i], 900, func() {})
		b.Cleanup(fed[i].Close)
	}
	had := make([][]window.Piece, len(fed))
	step := func() {
		c.second(0)
		c.timed("fed", func() {
			for i, r := range fed {
				r.Advance(c.present, c.present)
				r.CatchUp()
				for _, p := range c.ranges[i].checkpoint {
					if !slices.ContainsFunc(had[i], func(old window.Piece) bool { return old.ID == p.ID }) {
						c.must(r.Absorb(p, &c.ranges[i]))
					}
				}
				had[i] = c.ranges[i].checkpoint
			}
		})
	}
	for range seconds {
		step()
	}
	c.measure(step)
	for c.now.Second()%checkpointEvery != 0 {
		step()
	}
	for range 100_000 {
		var got window.Reading
		cell := cellID(c.pickCell(c.now))
		c.read(cell, c.present+1)
		if fed[cell.Range(len(fed))].Read(cell, c.present+1, &got) != nil || got.Windows != c.reading.Windows {
			b.Fatalf("cell %v: %+v, not %+v", cell, got, c.reading)
		}
	}
}
