package gateway

import (
	"math/bits"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

const (
	cellsPerPage = 64 // the bits of a word
	bytesPerPage = 64 // what it costs a subscriber to be behind on one

	// quotesPerTake is small, since what has been taken no longer gives way to newer values.
	quotesPerTake = 256
)

// latest holds each cell's newest publication, in a slot that the cell keeps.
// Its pages hold no pointers, so the collector needn't read millions of cells.
type latest struct {
	slots      map[event.Cell]int
	pages      []*[cellsPerPage]lastWord
	publishers []publisher
	numbers    map[publisher]int // in publishers
}

type lastWord struct {
	replica.Publication
	publisher int
}

type publisher struct {
	region event.Region
	node   string
}

func newLatest() *latest {
	return &latest{slots: map[event.Cell]int{}, numbers: map[publisher]int{}}
}

// keep stores q if it is newer than what its cell's slot holds.
func (l *latest) keep(q *quote) (slot int, newer bool) {
	slot, known := l.slots[q.Cell]
	if !known {
		if slot = len(l.slots); slot%cellsPerPage == 0 {
			l.pages = append(l.pages, new([cellsPerPage]lastWord))
		}
		l.slots[q.Cell] = slot
	} else if last := l.at(slot); !q.stamp().after(last.stamp()) {
		return slot, false
	}
	l.pages[slot/cellsPerPage][slot%cellsPerPage] = lastWord{q.Publication, l.number(publisher{q.region, q.node})}
	return slot, true
}

func (l *latest) number(p publisher) int {
	n, known := l.numbers[p]
	if !known {
		n = len(l.publishers)
		l.publishers, l.numbers[p] = append(l.publishers, p), n
	}
	return n
}

func (l *latest) at(slot int) quote {
	word := &l.pages[slot/cellsPerPage][slot%cellsPerPage]
	from := l.publishers[word.publisher]
	return quote{Publication: word.Publication, region: from.region, node: from.node}
}

// subscriber is one stream's place in a feed, and is guarded by the feed's lock.
//
// It holds no values, only a bit for each cell that has changed since it was last
// sent. So however slowly it reads, it costs about a byte a cell, and is given what
// is newest when a cell's turn comes. Pages take turns, so that no cell starves.
type subscriber struct {
	zone   event.Cell // zero for every zone
	budget *budget
	wake   chan struct{}

	unsent map[int]uint64 // by page
	queue  []int          // those pages, the longest waiting first
	err    error
}

func newSubscriber(zone event.Cell, b *budget) *subscriber {
	return &subscriber{zone: zone, budget: b, wake: make(chan struct{}, 1), unsent: map[int]uint64{}}
}

// mark notes that a cell's slot has changed.
func (s *subscriber) mark(cell event.Cell, slot int) {
	if s.err != nil || s.zone != 0 && cell.Zone() != s.zone {
		return
	}
	page := slot / cellsPerPage
	if s.unsent[page] == 0 {
		if !s.budget.take(bytesPerPage) {
			s.close(errFellBehind)
			return
		}
		s.queue = append(s.queue, page)
		signal(s.wake)
	}
	s.unsent[page] |= 1 << (slot % cellsPerPage)
}

// take returns the next few cells' values, and wakes again if more are waiting.
func (s *subscriber) take(from *latest) (quotes []quote, err error) {
	for ; len(s.queue) > 0 && len(quotes) < quotesPerTake; s.queue = s.queue[1:] {
		page := s.queue[0]
		for rest := s.unsent[page]; rest != 0; rest &= rest - 1 {
			quotes = append(quotes, from.at(page*cellsPerPage+bits.TrailingZeros64(rest)))
		}
		delete(s.unsent, page)
		s.budget.give(bytesPerPage)
	}
	if len(s.queue) > 0 {
		signal(s.wake)
	} else if len(quotes) > 0 {
		s.unsent, s.queue = map[int]uint64{}, nil // neither shrinks by itself
	}
	return quotes, s.err
}

// close frees the subscriber's share of the budget, and makes take return err.
func (s *subscriber) close(err error) {
	s.budget.give(len(s.queue) * bytesPerPage)
	s.unsent, s.queue, s.err = nil, nil, err
	signal(s.wake)
}
