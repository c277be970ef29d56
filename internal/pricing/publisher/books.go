package publisher

import (
	"cmp"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// books is what cells are priced by.
//
// A policy that turns smoothing on finds a cell's ring empty, since its neighbours announce their targets only from then on.
// Until their ranges have said that they have done so, the cell keeps the rule that it had, as on a node that has yet to hear
// of the policy. Such a policy is stored timing.HeadStart before its commit time, so only a longer wait holds a watermark back.
type books struct {
	edition            // the latest. Its Book is nil if there is none to price by
	heard   rule.Heard // of the latest
	earlier []edition  // those that a smoothing policy has replaced, the oldest first. It is never changed in place
	// unready is set for a range whose rings are complete only for a policy from before all of these, as on a node that
	// has just started. Unless that can be recalled, a smoothed cell may have no rule to fall back on, and is not priced.
	unready bool
	// complete has, by range, the policy that one range's rings are complete for. It is nil if no cell can be waiting.
	complete    []uint64
	partitioner event.Partitioner // set with complete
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

// neededBy returns those that a range must go by, given the policy that its rings are complete for. They last as long as its lock.
func (b books) neededBy(r *priced) books {
	complete := r.Rings.CompleteForAll()
	for len(b.earlier) > 0 && b.earlier[0].Version < r.Rings.Reached() {
		b.earlier = b.earlier[1:]
	}
	oldest := b.oldest()
	if b.unready = b.Book != nil && oldest.Smooths && oldest.Version > complete; b.mayWait() {
		b.complete = r.Rings.CompleteByRange()
		b.partitioner = r.partitioner
	}
	return b
}

// recall adds the earlier editions that the node has missed, back to a version or to one that smooths nothing.
func (b *books) recall(version uint64) {
	for _, s := range b.Past[min(len(b.Past), 1):] {
		i, known := slices.BinarySearchFunc(b.earlier, s.Version, func(e edition, v uint64) int { return cmp.Compare(e.Version, v) })
		if s.Version < version {
			return
		} else if !known {
			book := b.Recall(s.Version)
			if book == nil {
				return
			}
			b.earlier = slices.Insert(slices.Clone(b.earlier), i, edition{Book: book})
		}
		if !b.earlier[i].Smooths {
			return
		}
	}
}

func (b *books) scheduled() bool {
	return b.Scheduled() || slices.ContainsFunc(b.earlier, func(e edition) bool { return e.Scheduled() })
}

// at returns the books with the rules and arms that match at a time.
func (b *books) at(t event.Millis) *books {
	if !b.scheduled() {
		return b
	}
	then := *b
	then.Book, then.earlier = b.At(t), slices.Clone(b.earlier)
	for i := range then.earlier {
		then.earlier[i].Book = then.earlier[i].At(t)
	}
	return &then
}

func (b *books) mayWait() bool { return len(b.earlier) > 0 || b.unready }

func (b *books) oldest() edition {
	if len(b.earlier) > 0 {
		return b.replaced(0)
	}
	return b.edition
}

// replaced returns an earlier edition, which was in force right up to the commit time of the next.
func (b *books) replaced(i int) edition {
	e := b.earlier[i]
	return edition{e.Book, max(e.through, min(b.through, b.Past.Through(e.Version)))}
}

// of returns the edition that a cell's rule is from, whose Book is nil if there is none, and its terms. The caps are always the latest.
func (b *books) of(cell event.Cell) (edition, rule.Terms) {
	terms := b.For(cell)
	if terms.Smoothing == 0 || !b.mayWait() {
		return b.edition, terms
	}
	complete := b.completeAround(cell)
	if complete >= b.Version {
		return b.edition, terms
	}
	for i, e := range slices.Backward(b.earlier) {
		if before := e.For(cell); before.Smoothing == 0 {
			return b.replaced(i), b.Capped(cell, before.Rule)
		} else if e.Version == complete {
			return b.edition, terms
		}
	}
	if b.unready {
		return edition{}, terms
	}
	return b.edition, terms
}

// completeAround returns the policy under which all of a cell's neighbours have been announced.
func (b *books) completeAround(cell event.Cell) uint64 {
	if len(b.complete) == 0 {
		return 0
	}
	least := uint64(math.MaxUint64)
	for neighbour := range grid.Neighbours(cell) {
		least = min(least, b.complete[b.partitioner.Range(neighbour)])
	}
	return least
}

// waits reports whether a cell can't go by its latest terms yet.
func (b *books) waits(cell event.Cell, latest rule.Terms) bool {
	if latest.Smoothing == 0 || !b.mayWait() {
		return false
	}
	from, _ := b.of(cell)
	return from.Book != b.Book
}

// latestBooks may be called from any goroutine.
func (p *Publisher) latestBooks() books {
	noted, heard := *p.books.Load(), p.Rules.Heard() // first, or they might be newer than what follows
	noted.heard = heard
	return noted.followedBy(p.Rules.Current())
}
