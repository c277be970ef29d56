package route

import "sync/atomic"

// A Budget allows one hedge for every searchesPerHedge searches, and saves up no more than savedHedges.
const searchesPerHedge, savedHedges = 10, 100

// Budget limits the hedges of all of a process's searches, so that nodes which are
// slow from overload are not sent twice as much. Going around a node that has failed
// or gone silent is free. The zero value is a full budget, and nil an unlimited one.
type Budget struct {
	owed atomic.Int64 // in searches
}

func (b *Budget) earn() {
	if b != nil && b.owed.Load() > 0 {
		b.owed.Add(-1)
	}
}

func (b *Budget) spend() bool {
	if b == nil {
		return true
	}
	if b.owed.Load() >= searchesPerHedge*savedHedges {
		return false
	}
	b.owed.Add(searchesPerHedge)
	return true
}
