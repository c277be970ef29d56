package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/gather"
)

// headStart is how long a read waits for its shared request before it prepares to fail over.
const headStart = 25 * time.Millisecond

// ticket is a read's place in a shared request that has failed, or is still out.
// The read's first attempt at that node takes it over, so nothing is asked twice.
type ticket[T any] struct {
	node    atomic.Pointer[node] // nil once it is redeemed
	answer  chan portion[T]
	expires time.Time // so that a later round gives no answer that has aged here
}

// tryShared gives a read that has company a head start, with none of a race's contexts, timers
// and goroutines, which cost more than the read itself. It returns a value, a ticket or neither.
func tryShared[T any](ctx context.Context, n *node, q *gather.Queue[Cell, portion[T]], cell Cell) (*T, *ticket[T]) {
	if !n.trusted() || n.resting() != nil || ctx.Err() != nil || !q.Crowded() {
		return nil, nil
	}
	answer := join(n, q, cell)
	select {
	case p := <-answer:
		if p.value != nil {
			n.Heard()
			return p.value, nil
		}
		answer <- p
	case <-time.After(headStart):
	case <-ctx.Done():
	}
	t := &ticket[T]{answer: answer, expires: time.Now().Add(4 * headStart)}
	t.node.Store(n)
	return nil, t
}

// redeem returns nil unless the ticket is for that node, and still good. The ticket may be nil.
func (t *ticket[T]) redeem(n *node) chan portion[T] {
	if t == nil || !t.node.CompareAndSwap(n, nil) || time.Now().After(t.expires) {
		return nil
	}
	return t.answer
}
