package watch

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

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
	since     round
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
	*l.word(slot) = lastWord{q.Quote, q.Epoch, q.Watermark, q.AsOf, l.number(publisher{q.Region, q.Node}), q.since}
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

func (l *latest) word(slot int) *lastWord { return &l.pages[slot/cellsPerPage][slot%cellsPerPage] }

func (l *latest) at(slot int) Publication {
	word := l.word(slot)
	from := l.publishers[word.publisher]
	return Publication{Publication: board.Publication{Quote: word.Quote, Epoch: word.epoch, Watermark: word.watermark, AsOf: word.asOf, Receipt: l.receipts[slot]},
		Region: from.region, Node: from.node, since: word.since}
}

// Subscriber is one stream's place in a hub, and is guarded by the hub's lock.
//
// It holds no values, only a bit for each cell that has changed since it was last
// sent. So however slowly it reads, it costs about a byte a cell, and is given what
// is newest when a cell is due. Pages alternate, so that no cell starves. The one exception is a reservation.
type Subscriber struct {
	area    *event.Area
	zones   []event.Cell // that the tails must ask for
	product event.Product
	client  admission.Client
	budget  *admission.Budget
	wake    chan struct{}

	unsent map[int]uint64 // by page
	queue  []int          // those pages, the longest waiting first, but for the parked
	err    error

	parked map[int][2]bool // by page, the regions whose warrants its cells wait for
	news   [2]uint64       // see warrants; as of the last take

	reserved map[event.Cell]reservation

	openedAt time.Time
	opened   event.Millis // the same, by the node's clock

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
	if s.unsent[page] == 0 && s.budget.Take(s.client, bytesPerPage) != nil {
		s.close(errFellBehind)
		return
	}
	if _, parked := s.parked[page]; parked || s.unsent[page] == 0 {
		delete(s.parked, page)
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

// unpark queues the pages that wait for a region of which there is news.
func (s *Subscriber) unpark(news [2]uint64) {
	if news == s.news {
		return
	}
	from := len(s.queue)
	for page, awaits := range s.parked {
		if awaits[0] && news[0] != s.news[0] || awaits[1] && news[1] != s.news[1] {
			delete(s.parked, page)
			s.queue = append(s.queue, page)
		}
	}
	slices.Sort(s.queue[from:])
	s.news = news
}

// verdict is what becomes of a publication that is due to be sent.
type verdict int

const (
	give verdict = iota
	wait         // for a warrant
	omit

	// These are only for subscribers, whose cells then stay due.
	early       // its holder's reads didn't give it yet, as of the warrant
	outdated    // it waits for what replaces it
	giveEarlier // a reserved publication is given in its place
)

// take returns the next few cells' values, and wakes again if more are due.
func (s *Subscriber) take(from *latest, judge func(*Publication) verdict) (quotes []Publication, err error) {
	for ; len(s.queue) > 0 && len(quotes)+bits.OnesCount64(s.unsent[s.queue[0]]) <= quotesPerTake; s.queue = s.queue[1:] {
		page := s.queue[0]
		var waiting uint64
		var awaits [2]bool
		for rest := s.unsent[page]; rest != 0; rest &= rest - 1 {
			quotes = append(quotes, from.at(page*cellsPerPage+bits.TrailingZeros64(rest)))
			q := &quotes[len(quotes)-1]
			v := judge(q)
			if v != give && v != omit {
				waiting |= rest & -rest
				awaits[q.Region] = true
			}
			if v != give && v != giveEarlier {
				quotes = quotes[:len(quotes)-1]
			}
		}
		if waiting != 0 {
			s.unsent[page], s.parked[page] = waiting, awaits
			continue
		}
		delete(s.unsent, page)
		s.budget.Give(s.client, bytesPerPage)
	}
	if len(s.queue) > 0 {
		signal(s.wake)
	} else if len(quotes) > 0 && len(s.unsent) == 0 {
		s.unsent, s.queue, s.parked = map[int]uint64{}, nil, map[int][2]bool{} // none shrinks by itself
		s.reserved = map[event.Cell]reservation{}
	}
	return quotes, s.err
}

// forget frees the subscriber's share of the budget, and returns the slots that it had yet to be sent.
func (s *Subscriber) forget() (unsent iter.Seq[int]) {
	pages, order := s.unsent, slices.AppendSeq(s.queue, maps.Keys(s.parked))
	s.budget.Give(s.client, len(pages)*bytesPerPage)
	for cell := range s.reserved {
		s.unreserve(cell)
	}
	s.unsent, s.queue, s.parked = map[int]uint64{}, nil, map[int][2]bool{}
	return func(yield func(int) bool) {
		for _, page := range order {
			for rest := pages[page]; rest != 0; rest &= rest - 1 {
				if !yield(page*cellsPerPage + bits.TrailingZeros64(rest)) {
					return
				}
			}
		}
	}
}

// close makes take return err.
func (s *Subscriber) close(err error) {
	s.forget()
	s.err = err
	signal(s.wake)
}
