package replica

import (
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
)

// audience is those who have subscribed to this node's publications.
type audience struct {
	mu          sync.Mutex // held while they are called, so that none is called after its cancel
	subscribers []*subscriber
	out         []Publication
}

type subscriber struct {
	fn      func([]Publication)
	greeted bool // it has been told the recent quotes
}

// announced is the standing under which subscribers were last told of a range.
type announced struct {
	term, changes uint64
	epochs        map[event.Cell]lease.Epoch // by zone
}

// Subscribe implements gateway.State. A new subscriber is first told the recent
// quotes, as all are when an epoch changes, so a quote may be passed twice.
func (h *Host) Subscribe(fn func([]Publication)) (cancel func()) {
	a, s := &h.audience, &subscriber{fn: fn}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.subscribers = append(a.subscribers, s)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.subscribers = slices.DeleteFunc(a.subscribers, func(other *subscriber) bool { return other == s })
	}
}

func (a *audience) present() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.subscribers) > 0
}

// publish passes on what the last steps changed. Only the actor steps a board,
// so a quote that it has read stays the latest until it returns, and one check
// of the lease, made afterwards, is the whole fence.
func (h *Host) publish() {
	a := &h.audience
	a.mu.Lock()
	defer a.mu.Unlock()
	newcomers := slices.ContainsFunc(a.subscribers, func(s *subscriber) bool { return !s.greeted })
	for _, r := range h.running {
		if r.board != nil && len(a.subscribers) > 0 {
			h.publishRange(r, newcomers)
		}
		r.pricing.fresh = r.pricing.fresh[:0]
	}
	for _, s := range a.subscribers {
		s.greeted = true
	}
}

func (h *Host) publishRange(r *running, newcomers bool) {
	was := r.pricing.announced
	now := announced{changes: h.cfg.Leases.Changes(), term: h.cfg.Leases.Term(r.id, r.load), epochs: was.epochs}
	if now.term == 0 || !r.succession.reaches(h.cfg.Leases.Floor(r.id)) {
		r.pricing.announced = announced{}
		return
	}
	changed := now.term != was.term || now.changes != was.changes
	var recent []price.Quote
	if changed || newcomers {
		r.mu.Lock()
		r.board.Recent(func(q price.Quote) { recent = append(recent, q) })
		r.mu.Unlock()
	}
	if newcomers {
		h.tell(r, recent, false, nil)
	}
	if changed {
		now.epochs = h.tell(r, recent, true, was.epochs)
	}
	h.tell(r, r.pricing.fresh, true, nil)
	r.pricing.announced = now
}

// tell passes the quotes that this node may publish to the subscribers that
// have been greeted, or to the others. It leaves out zones whose epoch is the
// known one, and returns each zone's epoch.
func (h *Host) tell(r *running, quotes []price.Quote, greeted bool, known map[event.Cell]lease.Epoch) map[event.Cell]lease.Epoch {
	if len(quotes) == 0 {
		return nil
	}
	a, epochs := &h.audience, map[event.Cell]lease.Epoch{}
	a.out = a.out[:0]
	for _, q := range quotes {
		zone := q.Cell.Zone()
		epoch, ok := epochs[zone]
		if !ok {
			if right := h.cfg.Leases.Right(r.id, r.load, zone); r.succession.reaches(right.Floor) {
				epoch = right.Epoch
			}
			epochs[zone] = epoch
		}
		if epoch != 0 && epoch != known[zone] {
			a.out = append(a.out, Publication{Quote: q, Epoch: epoch, Watermark: r.pricedAt, Stepped: r.pricedAt})
		}
	}
	for _, s := range a.subscribers {
		if s.greeted == greeted && len(a.out) > 0 {
			s.fn(a.out)
		}
	}
	return epochs
}
