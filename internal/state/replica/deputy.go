package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica/deputypb"
)

const (
	requestEvery = time.Second
	// overdue is longer than a publisher waits for its inputs.
	overdue = 2 * time.Second
	// late is longer than a planned handover leaves between two steps.
	late = 1500 * time.Millisecond
	// One part in driftShare of a voucher is given up, for clocks that differ in rate.
	driftShare = 20
)

// deputy is a standby that takes its prices from the publisher, and makes none.
// Its own would be stepped at other moments, and could be a few steps off in a swing.
//
// After each step the publisher sends a bulletin of what changed. So:
//
//   - A deputy that gets the lease goes on from the very quotes that clients have seen.
//   - A reader needn't wait for a machine that has paused for some milliseconds. A
//     bulletin has a voucher that runs out before the next step, and until then
//     whatever the deputy gives out, the publisher would have given.
//
// The publisher never waits for a deputy. One that misses a bulletin, hears none
// or gets the lease steps by itself, and is a deputy again from a new series.
type deputy struct {
	publisher   string
	term        uint64
	series, seq uint64 // of the bulletin that must come next; zero if it is no deputy
	voucher     lease.Voucher
}

// Repeat implements gateway.State. It may be called from any goroutine.
func (h *Host) Repeat(cell event.Cell) (p Publication, publisher string, ok bool) {
	r := h.lockServing(cell.Range(len(h.slots)))
	if r == nil {
		return p, "", false
	}
	d := r.deputy
	if d.voucher.Term != 0 {
		p = r.publication(cell)
	}
	r.mu.Unlock()
	p.Epoch = h.cfg.Leases.Redeem(r.id, d.voucher, cell.Zone())
	return p, d.publisher, p.Epoch != 0
}

// runningAt returns the range that another node has named, or nil.
func (h *Host) runningAt(id uint32) *running {
	if uint64(id) >= uint64(len(h.slots)) {
		return nil
	}
	return h.slots[id].Load()
}

// awaitsBulletin reports whether r's next step is to be the publisher's.
func (h *Host) awaitsBulletin(r *running, uptime time.Duration) bool {
	return r.deputy.series != 0 && uptime-r.pricing.steppedAt < overdue && !h.holdsLease(r)
}

// owesStep reports whether r still has the prices of a publisher that has failed.
// With the lease it steps in the next slot. The caller holds the lock.
func (h *Host) owesStep(r *running) bool {
	return r.deputy.series != 0 && h.env.Uptime()-r.pricing.steppedAt > late
}

func (h *Host) mayBeDeputy(r *running, now event.Millis) bool {
	return r.board != nil && !r.retired && !h.holdsLease(r) && r.succession.mayAdopt(r.footing(now))
}

// requestBriefings asks every node that may be publishing a range. Only the one that is will answer.
func (h *Host) requestBriefings(now event.Millis, uptime time.Duration) {
	if uptime/requestEvery == h.requestedAt/requestEvery || h.plan == nil {
		return
	}
	h.requestedAt = uptime
	wants := map[string][]*deputypb.Want{}
	for _, r := range h.running {
		if !h.mayBeDeputy(r, now) {
			continue
		}
		nodes := h.plan.Ranges[r.id].Replicas
		if last := r.deputy.publisher; last != "" && !slices.Contains(nodes, last) {
			nodes = append(slices.Clip(nodes), last)
		}
		for _, node := range nodes {
			wants[node] = append(wants[node], &deputypb.Want{Range: uint32(r.id), Series: r.deputy.series, Read: int64(r.at.Least())})
		}
	}
	delete(wants, h.node)
	for _, node := range slices.Sorted(maps.Keys(wants)) {
		h.env.Send(h.env.Self().At(node), &deputypb.Request{Session: h.session, Asked: int64(uptime), Wants: wants[node]})
	}
}

func (h *Host) takeBriefing(from string, m *deputypb.Briefing) {
	now, uptime := h.env.Now(), h.env.Uptime()
	for _, b := range m.Bulletins {
		recent := b.Session == h.session && time.Duration(b.Asked) > uptime-overdue
		if r := h.runningAt(b.Range); r != nil && recent && h.mayBeDeputy(r, now) {
			h.takeBulletin(r, from, b, now, uptime)
		}
	}
}

func (h *Host) takeBulletin(r *running, from string, b *deputypb.Bulletin, now event.Millis, uptime time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d, p := &r.deputy, &r.pricing
	switch {
	case b.Term <= h.cfg.Leases.LastTerm(r.id) || b.Term < d.term:
		return // looked at under the lock, since a reader may just have been given a quote under a later term
	case b.Series != d.series && b.Seq == 0:
		r.board, *d = price.EmptyBoard(h.cfg.Policy, r.windows), deputy{publisher: from, series: b.Series}
	case b.Series != d.series || b.Seq < d.seq:
		return
	case b.Seq > d.seq:
		*d = deputy{}
		return
	}
	for _, q := range b.Quotes {
		r.board.Adopt(event.Millis(b.Turn), decodeQuote(q))
	}
	d.term, d.seq, d.voucher = b.Term, d.seq+1, lease.Voucher{}
	if v := b.Voucher; v != nil { // counted from before it was asked for, as a lease is
		d.voucher = lease.Voucher{Term: b.Term, Zones: v.ZonesDigest, Until: time.Duration(b.Asked + v.Lasts - v.Lasts/driftShare)}
	}
	r.noteRate(uptime)
	r.pricedAt, r.applied, p.steppedAt, p.turn = event.Millis(b.Priced), 0, uptime, event.Millis(b.Turn)
	r.succession.adopt(r.footing(now), event.Millis(b.Read), int(b.Steady))
	p.briefings = nil // any that it had as the publisher
}
