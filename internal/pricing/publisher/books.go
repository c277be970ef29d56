package publisher

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
)

// books is what cells are priced by.
//
// A policy that turns smoothing on finds a cell's ring empty, since its neighbours announce their targets only from then on.
// Until every range has said that it has done so, the cell keeps the rule that it had, as on a node that has yet to hear of the policy.
type books struct {
	edition           // the latest. Its Book is nil if there is none to price by
	earlier []edition // those that a smoothing policy has replaced, the oldest first. It is never changed in place
	// unready is set for a range whose rings are complete only for a policy from before all of these, as on a node that
	// has just started. A smoothed cell may then have no rule to fall back on, and is not priced.
	unready bool
}

type edition struct {
	*rule.Book
	through event.Millis // when it was last known to be in force
}

// followedBy returns the books once the latest is known to be this one. An override can lose a policy, so it may be a lower one.
func (b books) followedBy(book *rule.Book, through event.Millis) books {
	if book == nil || b.Book == nil || !book.Smooths || book.Version < b.Version {
		b.earlier = nil
	} else if book.Version > b.Version {
		b.earlier = append(slices.Clip(b.earlier), b.edition)
	}
	b.edition = edition{book, through}
	return b
}

// neededBy returns those that a range must go by, given the policy that its rings are complete for.
func (b books) neededBy(r *priced) books {
	complete := r.Rings.CompleteForAll()
	for len(b.earlier) > 0 && b.earlier[0].Version < complete {
		b.earlier = b.earlier[1:]
	}
	oldest := b.oldest()
	b.unready = b.Book != nil && oldest.Smooths && oldest.Version > complete
	return b
}

func (b *books) oldest() *edition {
	if len(b.earlier) > 0 {
		return &b.earlier[0]
	}
	return &b.edition
}

// of returns the edition that a cell's rule is from, or nil if there is none, and its terms. The caps are always the latest.
func (b *books) of(cell event.Cell) (*edition, rule.Terms) {
	terms := b.For(cell)
	if terms.Smoothing == 0 {
		return &b.edition, terms
	}
	for i := range slices.Backward(b.earlier) {
		if before := b.earlier[i].For(cell); before.Smoothing == 0 {
			return &b.earlier[i], b.Capped(cell, before.Rule)
		}
	}
	if b.unready {
		return nil, terms
	}
	return &b.edition, terms
}

// waits reports whether a cell can't go by its latest terms yet.
func (b *books) waits(cell event.Cell, latest rule.Terms) bool {
	if latest.Smoothing == 0 || len(b.earlier) == 0 && !b.unready {
		return false
	}
	from, _ := b.of(cell)
	return from != &b.edition
}

// latestBooks may be called from any goroutine.
func (p *Publisher) latestBooks() books {
	noted := p.books.Load() // first, or it might be newer than what follows
	return noted.followedBy(p.Rules.Current())
}
