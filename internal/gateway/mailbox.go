package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const bytesPerLetter = 256

var errFellBehind = refusal.New(refusal.Overloaded, "too many of this node's streams are far behind: read faster, or watch at another node")

// mailbox stands between this node's publications and a feed, which may be slow
// to take them. It keeps only each cell's newest, and putting never waits.
type mailbox struct {
	zone   event.Cell // zero for every zone
	budget *budget
	wake   chan struct{}

	mu      sync.Mutex
	letters []quote
	index   map[event.Cell]int
	held    int // bytes, including those of the letters last taken
	err     error
}

func newMailbox(zone event.Cell, b *budget) *mailbox {
	return &mailbox{zone: zone, budget: b, wake: make(chan struct{}, 1)}
}

func (m *mailbox) putLocked(q *quote) {
	if m.err != nil || m.zone != 0 && q.Cell.Zone() != m.zone {
		return
	}
	if i, waiting := m.index[q.Cell]; waiting {
		if q.stamp().after(m.letters[i].stamp()) {
			m.letters[i] = *q
		}
		return
	}
	if !m.budget.take(bytesPerLetter) {
		m.closeLocked(errFellBehind)
		return
	}
	if m.index == nil {
		m.index = map[event.Cell]int{}
		signal(m.wake)
	}
	m.index[q.Cell], m.letters, m.held = len(m.letters), append(m.letters, *q), m.held+bytesPerLetter
}

// drain passes on what it can take at each wake, until an error. After each beat
// of silence it passes on nothing, so that the receiver can tell quiet from dead.
func drain(ctx context.Context, wake <-chan struct{}, take func() ([]quote, error), beat time.Duration, deliver func([]quote) error) error {
	quiet := time.NewTimer(0)
	defer quiet.Stop()
	for {
		select {
		case <-wake:
		case <-quiet.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		letters, err := take()
		if err != nil {
			return err
		}
		if err := deliver(letters); err != nil {
			return err
		}
		quiet.Reset(beat)
	}
}

func (m *mailbox) take() ([]quote, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	letters := m.letters
	m.budget.give(m.held - len(letters)*bytesPerLetter)
	m.letters, m.index, m.held = nil, nil, len(letters)*bytesPerLetter
	return letters, m.err
}

// close frees the mailbox's share of the budget, and ends drain with err.
func (m *mailbox) close(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closeLocked(err)
}

func (m *mailbox) closeLocked(err error) {
	m.budget.give(m.held)
	m.letters, m.index, m.held, m.err = nil, nil, 0, err
	signal(m.wake)
}

// stamp orders a cell's publications.
type stamp struct{ epoch, version uint64 }

func (q *quote) stamp() stamp { return stamp{uint64(q.Epoch), q.Version} }

func (s stamp) after(t stamp) bool {
	return s.epoch > t.epoch || s.epoch == t.epoch && s.version > t.version
}
