package node

import (
	"context"
	"slices"
	"sync"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// indexedTerms is the last Book that was made from a read of the register.
type indexedTerms struct {
	mu     sync.Mutex
	book   *rule.Book
	digest uint64
	caps   int // in force

	earlier []*rule.Book // the last few that Version has made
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

// Version implements gateway.Terms. It asks the log only for a policy that this node's copy of the register lacks.
func (p *pricing) Version(ctx context.Context, version uint64) (*rule.Book, error) {
	latest, _ := p.node.actors.Rules.Current()
	last := &p.indexed
	last.mu.Lock()
	known := append([]*rule.Book{latest}, last.earlier...)
	last.mu.Unlock()
	wanted := func(b *rule.Book) bool { return b != nil && b.Version == version }
	if i := slices.IndexFunc(known, wanted); i >= 0 {
		return known[i], nil
	}
	var book *rule.Book
	if latest != nil {
		book = latest.Recall(version)
	}
	if !wanted(book) {
		policy, err := p.fetchPolicy(ctx, version)
		if err != nil {
			return nil, err
		} else if book, err = register.Stored(policy, p.node.Cluster.Current().ForPolicy()); err != nil {
			return nil, err
		}
	}
	const kept = 4
	last.mu.Lock()
	defer last.mu.Unlock()
	last.earlier = append([]*rule.Book{book}, last.earlier[:min(len(last.earlier), kept-1)]...)
	return book, nil
}

func (p *pricing) fetchPolicy(ctx context.Context, version uint64) (*apiv1.Policy, error) {
	current, err := p.read(ctx)
	if err != nil || current.PolicyAt(version) != nil {
		return current.PolicyAt(version), err
	}
	var found []*apiv1.Policy
	if err := p.searchArchive(ctx, current, &registerpb.ArchiveQuery{Name: version}, func(page *registerpb.ArchivePage) (err error) {
		found, err = register.WithArchivedPolicies(nil, page)
		return err
	}); err != nil {
		return nil, err
	} else if len(found) == 0 || found[0].GetAbridged() {
		return nil, current.NoSuchPolicy(version, p.node.Region)
	}
	return found[0], nil
}
