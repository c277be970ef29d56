package transport

import (
	"context"
	"math/bits"
	"sync"
)

// Slabs lends slices to requests until their answers are written. An answer's messages are
// most of a busy node's garbage, and fresh memory costs more than filling them in does.
type Slabs[T any] struct {
	bySize [bits.UintSize]sync.Pool // of *slab[T], by the logarithm of the capacity
}

// loan is a slab of any type.
type loan interface {
	// repay returns the loan that its visit took before this one, or nil.
	repay() loan
}

type slab[T any] struct {
	items   []T // all zero while in the pool
	pool    *sync.Pool
	earlier loan
}

// Borrow returns n zero values. Nothing but the request's own goroutines and its answer may refer to them.
// A stream, or work that no request asked for, gets a slice of its own.
func (s *Slabs[T]) Borrow(ctx context.Context, n int) []T {
	v := VisitIn(ctx)
	if v == nil || v.stream || n == 0 {
		return make([]T, n)
	}
	size := bits.Len(uint(n - 1))
	lent, ok := s.bySize[size].Get().(*slab[T])
	if !ok {
		lent = &slab[T]{items: make([]T, 1<<size), pool: &s.bySize[size]}
	}
	lent.items = lent.items[:n]
	lent.earlier = v.loans
	v.loans = lent
	return lent.items[:n:n]
}

func (s *slab[T]) repay() loan {
	earlier := s.earlier
	s.earlier = nil
	clear(s.items)
	s.pool.Put(s)
	return earlier
}
