package watch

import (
	"math/bits"
	"strings"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	cellsPerPage = 64 // the bits of a word
	bytesPerPage = 64 // what it costs a subscriber to be behind on one

	streamMemory = "memory for streams"

	// quotesPerTake is small, since what has been taken no longer gives way to newer values.
	quotesPerTake = 256
)

var errFellBehind = refusal.Exhausted(streamMemory, "too many of this client's streams are far behind: read faster, or watch at another node")

// latest holds the newest publication of each cell that a subscriber waits for, in a slot that the cell keeps.
// Its pages hold no pointers, so the collector needn't read millions of cells.
type latest struct {
	slots      map[event.Cell]int
	pages      []*[cellsPerPage]lastWord
	publishers []publisher
	numbers    map[publisher]int    // in publishers
	receipts   map[int]rule.Receipt // by slot
}

type lastWord struct {
	board.Quote
	epoch     lease.Epoch
	watermark event.Millis
	asOf      event.Millis
	publisher int
}

type publisher struct {
	region event.Region
	node   string
}

func newLatest() *latest {
	return &latest{slots: map[event.Cell]int{}, numbers: map[publisher]int{}, receipts: map[int]rule.Receipt{}}
}

// keep stores q in place of its cell's last.
func (l *latest) keep(q *Publication) (slot int) {
	slot, known := l.slots[q.Cell]
	if !known {
		if slot = len(l.slots); slot%cellsPerPage == 0 {
			l.pages = append(l.pages, new([cellsPerPage]lastWord))
		}
		l.slots[q.Cell] = slot
	}
	l.pages[slot/cellsPerPage][slot%cellsPerPage] = lastWord{q.Quote, q.Epoch, q.Watermark, q.AsOf, l.number(publisher{q.Region, q.Node})}
	if delete(l.receipts, slot); q.Receipt != "" {
		l.receipts[slot] = rule.Receipt(strings.Clone(string(q.Receipt))) // or it would keep its whole step
	}
	return slot
}

func (l *latest) number(p publisher) int {
	n, known := l.numbers[p]
	if !known {
		n = len(l.publishers)
		l.publishers, l.numbers[p] = append(l.publishers, p), n
	}
	return n
}

func (l *latest) at(slot int) Publication {
	word := &l.pages[slot/cellsPerPage][slot%cellsPerPage]
	from := l.publishers[word.publisher]
	return Publication{Publication: board.Publication{Quote: word.Quote, Epoch: word.epoch, Watermark: word.watermark, AsOf: word.asOf, Receipt: l.receipts[slot]},
		Region: from.region, Node: from.node}
}

// Subscriber is one stream's place in a hub, and is guarded by the hub's lock.
//
// It holds no values, only a bit for each cell that has changed since it was last
// sent. So however slowly it reads, it costs about a byte a cell, and is given what
// is newest when a cell is due. Pages alternate, so that no cell starves.
type Subscriber struct {
	area    *event.Area
	zones   []event.Cell // that the tails must ask for
	product event.Product
	client  admission.Client
	budget  *admission.Budget
	wake    chan struct{}

	unsent map[int]uint64 // by page
	queue  []int          // those pages, the longest waiting first
	err    error

	// unheard has the shards whose tails have yet to ask for its zone. Until they all have, it is not woken.
	unheard map[event.Shard]bool
}

// Ready receives when Take has something to return.
func (s *Subscriber) Ready() <-chan struct{} { return s.wake }

// mark notes that a slot has changed.
func (s *Subscriber) mark(slot int) {
	if s.err != nil {
		return
	}
	page := slot / cellsPerPage
	if s.unsent[page] == 0 {
		if s.budget.Take(s.client, bytesPerPage) != nil {
			s.close(errFellBehind)
			return
		}
		s.queue = append(s.queue, page)
		s.rouse()
	}
	s.unsent[page] |= 1 << (slot % cellsPerPage)
}

// behind counts the cells that it has yet to be sent.
func (s *Subscriber) behind() (cells int) {
	for _, page := range s.unsent {
		cells += bits.OnesCount64(page)
	}
	return cells
}

func (s *Subscriber) rouse() {
	if len(s.unheard) == 0 {
		signal(s.wake)
	}
}

// take returns the next few cells' values, and wakes again if more are waiting.
func (s *Subscriber) take(from *latest) (quotes []Publication, err error) {
	for ; len(s.queue) > 0 && len(quotes) < quotesPerTake; s.queue = s.queue[1:] {
		page := s.queue[0]
		for rest := s.unsent[page]; rest != 0; rest &= rest - 1 {
			quotes = append(quotes, from.at(page*cellsPerPage+bits.TrailingZeros64(rest)))
		}
		delete(s.unsent, page)
		s.budget.Give(s.client, bytesPerPage)
	}
	if len(s.queue) > 0 {
		signal(s.wake)
	} else if len(quotes) > 0 {
		s.unsent, s.queue = map[int]uint64{}, nil // neither shrinks by itself
	}
	return quotes, s.err
}

// close frees the subscriber's share of the budget, and makes take return err.
func (s *Subscriber) close(err error) {
	s.budget.Give(s.client, len(s.queue)*bytesPerPage)
	s.unsent, s.queue, s.err = nil, nil, err
	signal(s.wake)
}
