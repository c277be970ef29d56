package board

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// A range that has no holder can't announce its targets under a new policy. The same range in the other region counts the same
// events, so its targets are borrowed meanwhile. They are kept apart from the region's own, which they never change.

// Borrow begins the other region's summary of a range, and returns the Rings in which to Set its targets.
// The result is nil if the summary is of no use, as when the range has announced under that policy here.
// After a rebuild the summaries in the replayed log are older than the inherited targets, so only a new policy's is taken.
func (t *Rings) Borrow(r event.Range, p event.Partitioner, policy uint64) *Rings {
	if t.extend(p.Ranges); int(r) >= p.Ranges {
		return nil
	}
	switch {
	case policy == 0:
		t.repay(r, 0)
		t.reckonFor(r)
		return nil
	case policy <= max(t.policies[r], t.inherited) || t.borrowed != nil && policy < t.borrowed.policies[r]:
		return nil
	case t.borrowed == nil:
		t.borrowed = &Rings{policies: make([]uint64, p.Ranges)}
	case t.borrowed.Len() > 0:
		t.borrowed.Retract(func(neighbour event.Cell) bool { return p.Range(neighbour) == r })
		t.borrowed.drop(func(e *ringEntry) bool { return e.Ring == Ring{} })
	}
	t.borrowed.policies[r] = policy
	t.sources++
	t.reckonFor(r)
	return t.borrowed
}

// repay stops using a range's borrowed targets, unless they are under a later policy than this one. The policy zero ends any.
func (t *Rings) repay(r event.Range, policy uint64) {
	if t.borrowed == nil || t.borrowed.policies[r] == 0 || policy != 0 && t.borrowed.policies[r] > policy {
		return
	}
	t.borrowed.policies[r] = 0
	t.sources++
	if lent := func(policy uint64) bool { return policy != 0 }; !slices.ContainsFunc(t.borrowed.policies[r:], lent) && !slices.ContainsFunc(t.borrowed.policies, lent) {
		t.borrowed = nil
	}
}

// Sources changes whenever Around may give another mean for the same Ring.
func (t *Rings) Sources() int { return t.sources }

// Around returns the mean of a cell's neighbours' targets: those in its Ring, or else the borrowed ones.
func (t *Rings) Around(cell event.Cell, ring Ring, p event.Partitioner) rule.Mean {
	if t.borrowed != nil {
		theirs, around := t.borrowed.Of(cell), grid.Around(cell)
		for side := 1; side < len(ring); side++ {
			if ring[side] != theirs[side] && t.borrowed.policies[p.Range(around[side])] != 0 {
				ring[side] = theirs[side]
			}
		}
	}
	return ring.Neighbours(cell)
}

// allMemoryBytes counts the borrowed targets too.
func (t *Rings) allMemoryBytes() int64 {
	if t == nil {
		return 0
	}
	return t.memoryBytes() + t.borrowed.allMemoryBytes()
}
