package planner

import (
	"slices"
	"testing"
	"time"
)

// leaseMoves runs for a time, and counts the changes of a range's preferred publisher.
func (w *region) leaseMoves(d time.Duration) (moves int) {
	for end := w.now + d; w.now < end; {
		before := w.plan
		w.step()
		for i, g := range w.plan.Ranges {
			if g.Replicas[0] != before.Ranges[i].Replicas[0] {
				moves++
			}
		}
	}
	return moves
}

// readScattered reads all ranges at about one rate, as maps of scattered cells do.
func (w *region) readScattered(rate float64) {
	w.staggered = true
	for i := range w.readRates {
		w.readRates[i] = rate * (0.7 + 0.6*w.rng.Float64())
	}
}

// The nodes' shares of these reads differ by a few percent.
func TestEvenReadsMoveNoLease(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		for _, rate := range []float64{100, 240, 1600} {
			w := newRegion(t, nodes, 4, 128)
			w.run(10 * time.Second)
			w.readScattered(rate)
			if first, later := w.leaseMoves(time.Minute), w.leaseMoves(2*time.Minute); first+later > 0 {
				t.Errorf("%d nodes, %v reads a second of a range: %d leases moved in the first minute, and %d in the next two", nodes, rate, first, later)
			}
		}
	}
}

func TestUnevenReadsComeToRest(t *testing.T) {
	for _, nodes := range []int{3, 8} {
		for _, busiest := range []float64{110, 3000, 30_000} {
			w := newRegion(t, nodes, 4, 128)
			w.staggered = true
			for rank, i := range w.rng.Perm(len(w.readRates)) {
				w.readRates[i] = busiest / float64(rank+1)
			}
			w.run(90 * time.Second)
			if moves := w.leaseMoves(2 * time.Minute); moves > 0 {
				t.Errorf("%d nodes, up to %v reads a second of a range: %d leases moved", nodes, busiest, moves)
			}
		}
	}
}

func TestReadsOfOneNodesRangesAreSharedOut(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	w.staggered = true
	for i, g := range w.plan.Ranges {
		if g.Replicas[0] == name(1) {
			w.readRates[i] = 1600
		}
	}
	w.run(30 * time.Second)
	shares := make([]float64, len(w.machines))
	var all float64
	for i, holder := range w.lease {
		shares[slices.Index([]string{name(1), name(2), name(3)}, holder)] += w.readRates[i]
		all += w.readRates[i]
	}
	if slices.Max(shares) > 0.45*all {
		t.Errorf("the nodes answer %v reads a second", shares)
	}
}
