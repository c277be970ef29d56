package gateway

import "sync/atomic"

// budget is a number of bytes that many holders share. Nobody waits for it: a
// queue of those waiting would be the unbounded thing that it exists to prevent.
type budget struct {
	limit int64
	used  atomic.Int64
}

func newBudget(limit int64) *budget { return &budget{limit: limit} }

func (b *budget) take(n int) bool {
	if b.used.Add(int64(n)) > b.limit {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) give(n int) { b.used.Add(-int64(n)) }
