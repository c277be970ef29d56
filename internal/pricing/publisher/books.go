package publisher

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// books is what cells are priced by.
//
// A policy that turns smoothing on finds a cell's ring empty, since its neighbours announce their targets only from then on.
// Until those have had time to come round, the cell goes by the book before, just as on a node that has yet to hear of the new one.
type books struct {
	edition           // the latest. Its Book is nil if there is none to price by
	earlier []edition // those that a smoothing policy has lately replaced, the oldest first. It is never changed in place
}

type edition struct {
	*rule.Book
	through  event.Millis  // when it was last known to be in force
	replaced time.Duration // by Env.Uptime
}

// followedBy returns the books once the latest is known to be book.
func (b books) followedBy(book *rule.Book, through event.Millis, now time.Duration) books {
	if book == nil || !book.Smooths {
		b.earlier = nil
	} else if b.Book != nil && b.Version != book.Version {
		b.earlier = append(slices.Clip(b.earlier), edition{b.Book, b.through, now})
	}
	b.edition = edition{Book: book, through: through}
	return b
}

// of returns the edition that a cell goes by, and its terms there.
func (b *books) of(cell event.Cell) (*edition, rule.Terms) {
	terms := b.For(cell)
	for i := len(b.earlier) - 1; i >= 0 && terms.Smoothing != 0; i-- {
		if before := b.earlier[i].For(cell); before.Smoothing == 0 {
			return &b.earlier[i], before
		}
	}
	return &b.edition, terms
}

// leastThrough is how far every cell's edition is known to have been in force.
func (b *books) leastThrough() event.Millis {
	if len(b.earlier) > 0 {
		return b.earlier[0].through
	}
	return b.through
}

// reads returns what any edition's formulas read.
func (b *books) reads() rule.Set {
	reads := b.Reads
	for _, e := range b.earlier {
		reads |= e.Reads
	}
	return reads
}

// latestBooks may be called from any goroutine.
func (p *Publisher) latestBooks() books {
	b := *p.books.Load() // first, or it might be newer than what follows
	book, through := p.Rules.Current()
	return b.followedBy(book, through, 0)
}

// turnBooks is called at each tick. Other holders learn of a book within a round of the
// feed and announce at their next tick, and that takes a commit and a round to come here.
func (p *Publisher) turnBooks(now time.Duration) {
	book, through := p.Rules.Current()
	b := p.books.Load().followedBy(book, through, now)
	for len(b.earlier) > 0 && now-b.earlier[0].replaced >= 2*p.round+span(board.Tick+timing.Lagging) {
		b.earlier = b.earlier[1:]
	}
	p.books.Store(&b)
}
