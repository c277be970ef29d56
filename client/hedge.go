package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A read of many cells gets this much longer for each before it counts as slow.
	hedgePerCell = 300 * time.Microsecond
	// One cell in hedgeShare may be asked for twice in vain, and up to hedgeBurst at once.
	// When every node is slow a hedge only adds to the load, so this bounds the harm.
	// One that wins is free: it found a node with room.
	hedgeShare, hedgeBurst = 8, 4000
)

// hedgeBudget counts in reads, of which hedgeShare pay for a hedge. It starts full.
type hedgeBudget struct{ owed atomic.Int64 }

func (b *hedgeBudget) earn(cells int) {
	if owed := b.owed.Load(); owed > 0 {
		b.owed.Add(-min(owed, int64(cells)))
	}
}

func (b *hedgeBudget) spend(cells int) bool {
	cost := int64(cells) * hedgeShare
	if b.owed.Add(cost) <= hedgeBurst*hedgeShare {
		return true
	}
	b.owed.Add(-cost)
	return false
}

// hedged returns what first does, unless that is slow and second, which keeps away
// from the node that first was sent to, succeeds sooner.
//
// It is for the pauses that any machine has, which are too short for race to notice
// and say nothing of a node's health. Either replica may give out a cell's windows.
func hedged[T any](ctx context.Context, c *Client, via choice, cells int,
	first func(context.Context) (T, error), second func(ctx context.Context, slow *node) (T, error)) (T, error) {
	c.hedges.earn(cells)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var sooner atomic.Pointer[T]
	asked := c.best(c.table.Load().own, via)
	timer := time.AfterFunc(c.cfg.HedgeReads+time.Duration(cells-1)*hedgePerCell, func() {
		if !c.hedges.spend(cells) {
			return
		}
		if value, err := second(ctx, asked); err == nil {
			c.hedges.earn(cells * hedgeShare)
			sooner.Store(&value)
			cancel()
		}
	})
	defer timer.Stop()
	value, err := first(ctx)
	if other := sooner.Load(); err != nil && other != nil {
		return *other, nil
	}
	return value, err
}

// avoiding returns each cell's route without one node.
func avoiding(slow *node) func(Cell) choice {
	return func(cell Cell) choice {
		return func(r *region) []*node {
			return slices.DeleteFunc(slices.Clone(cellRoute(cell)(r)), func(n *node) bool { return n == slow })
		}
	}
}
