package admission

import (
	"sync"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Budget is a quantity that clients hold for a while, such as memory. Nobody waits
// for it: those waiting would be the unbounded thing that it exists to prevent.
//
// What is held can't be taken back, so room must be kept for whoever comes next.
// The largest holder may have as much as it leaves free, the second half as much
// as is left, the third a third, and so on. One client thus gets half of the budget,
// and k greedy ones, in whatever order they come, leave a part in k+1.
type Budget struct {
	resource string
	limit    int64

	mu   sync.Mutex
	used int64
	held map[Client]int64
}

// NewBudget returns a budget whose refusals name resource.
func NewBudget(resource string, limit int64) *Budget {
	return &Budget{resource: resource, limit: limit, held: map[Client]int64{}}
}

// Take charges a client n more, or refuses and charges nothing.
func (b *Budget) Take(c Client, n int) *refusal.Error { return b.TakeLeaving(c, n, 0) }

// TakeLeaving is Take, but refuses unless the client could then take spare more.
func (b *Budget) TakeLeaving(c Client, n int, spare int64) *refusal.Error {
	if n == 0 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	want, free := b.held[c]+int64(n)+spare, b.limit-b.used-int64(n)-spare
	if lowestRank := int64(len(b.held) + 1); want*lowestRank > free && want*b.rank(want) > free {
		return refusal.Exhausted(b.resource, "%v has used up its share of this node's %s: keep fewer or smaller requests open, and send this one again", c, b.resource)
	}
	b.held[c], b.used = want-spare, b.used+int64(n)
	return nil
}

// rank returns the place that a holder of so much would have, from 1 for the largest.
func (b *Budget) rank(amount int64) int64 {
	rank := int64(1)
	for _, held := range b.held {
		if held >= amount {
			rank++
		}
	}
	return rank
}

// Give returns what was taken.
func (b *Budget) Give(c Client, n int) {
	if n == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= int64(n)
	if b.held[c] -= int64(n); b.held[c] == 0 {
		delete(b.held, c)
	}
}

// Limit returns the size of the budget.
func (b *Budget) Limit() int64 { return b.limit }

// Most returns what a client can hold if no other holds any.
func (b *Budget) Most() int64 { return b.limit / 2 }

// Used returns how much is held in all.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}
