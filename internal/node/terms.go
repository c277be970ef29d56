package node

import (
	"context"
	"sync"

	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// indexedTerms is the last Book that was made from a read of the register.
type indexedTerms struct {
	mu     sync.Mutex
	book   *rule.Book
	digest uint64
	caps   int // in force
}

// Latest implements gateway.Terms. A node that has no range has no feed, and asks the log.
func (p *pricing) Latest(ctx context.Context, confirmed bool) (*rule.Book, error) {
	rules := p.node.actors.Rules
	if book, _ := rules.Current(); book != nil && !confirmed && p.node.clock.Now()-rules.Heard().Closed < timing.Overloaded {
		return book, nil
	}
	current, err := p.read(ctx)
	if err != nil {
		return nil, err
	}
	last := &p.indexed
	last.mu.Lock()
	defer last.mu.Unlock()
	if caps := current.InForce(current.Closed); last.book == nil || last.digest != current.Digest() || last.caps != caps {
		last.book, err = current.Book(p.node.Cluster.Current().ForPolicy())
		last.digest, last.caps = current.Digest(), caps
	}
	return last.book, err
}
