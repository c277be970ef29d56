package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica/deputypb"
)

const (
	requestEvery = time.Second
	// wantedFor is how long a standby stays a deputy after it was last asked for a multiplier.
	wantedFor = 10 * time.Minute
	// One part in driftShare of a voucher is given up, for clocks that differ in rate.
	driftShare = 20
)

// deputy lets a standby give out the publisher's multipliers, so that a reader
// needn't wait for a machine that has paused for some milliseconds.
//
// Prices change only at a step, and steps are a second apart. After each, the
// publisher sends what changed, with a voucher that runs out before the next. So
// whatever a deputy gives out, the publisher would have given at that moment.
// The publisher never waits for it; one that misses a bulletin starts over.
//
// The standby's own prices won't do: they are stepped at other moments, and have other versions.
type deputy struct {
	wantedUntil time.Duration

	publisher   string
	series, seq uint64 // of the bulletin that must come next
	quotes      price.Copy
	priced      event.Millis
	voucher     lease.Voucher
}

// Repeat implements gateway.State. It may be called from any goroutine.
func (h *Host) Repeat(cell event.Cell) (p Publication, publisher string, ok bool) {
	r := h.lockServing(cell.Range(len(h.slots)))
	if r == nil {
		return p, "", false
	}
	d := &r.deputy
	d.wantedUntil = h.env.Uptime() + wantedFor
	p = Publication{Quote: d.quotes.Quote(cell), Watermark: d.priced, Stepped: d.priced}
	if d.voucher.Term != 0 && r.board.Keeps(cell, p.Value) {
		p.Watermark = max(p.Watermark, r.leastMark())
	}
	publisher, voucher := d.publisher, d.voucher
	r.mu.Unlock()
	p.Epoch = h.cfg.Leases.Redeem(r.id, voucher, cell.Zone())
	return p, publisher, p.Epoch != 0
}

// partner returns the other replica of a range that the plan has this node serve.
func (h *Host) partner(id event.Range) string {
	if h.plan == nil {
		return ""
	}
	replicas := h.plan.Ranges[id].Replicas
	if self := slices.Index(replicas, h.node); self >= 0 && len(replicas) > 1 {
		return replicas[(self+1)%len(replicas)]
	}
	return ""
}

// runningAt returns the range that another node has named, or nil.
func (h *Host) runningAt(id uint32) *running {
	if uint64(id) >= uint64(len(h.slots)) {
		return nil
	}
	return h.slots[id].Load()
}

// requestBriefings renews this node's requests, and forgets the quotes that nobody wants.
func (h *Host) requestBriefings(uptime time.Duration) {
	if uptime/requestEvery == h.requestedAt/requestEvery {
		return
	}
	h.requestedAt = uptime
	wants := map[string][]*deputypb.Want{}
	for _, r := range h.running {
		r.mu.Lock()
		if partner := h.partner(r.id); partner != "" && uptime < r.deputy.wantedUntil && !h.holdsLease(r) {
			wants[partner] = append(wants[partner], &deputypb.Want{Range: uint32(r.id), Series: r.deputy.series})
		} else {
			r.deputy.forget()
		}
		r.mu.Unlock()
	}
	for _, node := range slices.Sorted(maps.Keys(wants)) {
		h.env.Send(h.env.Self().At(node), &deputypb.Request{Session: h.session, Asked: int64(uptime), Wants: wants[node]})
	}
}

func (h *Host) takeBriefing(from string, m *deputypb.Briefing) {
	for _, b := range m.Bulletins {
		if r := h.runningAt(b.Range); r != nil {
			r.mu.Lock()
			r.deputy.take(from, b, h.session)
			r.mu.Unlock()
		}
	}
}

func (d *deputy) take(from string, b *deputypb.Bulletin, session uint64) {
	switch {
	case b.Series != d.series && b.Seq == 0:
		d.forget()
		d.publisher, d.series, d.quotes = from, b.Series, price.Copy{}
	case b.Series != d.series || b.Seq < d.seq || d.quotes == nil:
		return
	case b.Seq > d.seq:
		d.forget()
		return
	}
	for _, q := range b.Quotes {
		d.quotes[event.Cell(q.Cell)] = decodeQuote(q)
	}
	d.seq, d.priced, d.voucher = d.seq+1, event.Millis(b.Priced), lease.Voucher{}
	if v := b.Voucher; v != nil && v.Session == session { // counted from before it was asked for, as a lease is
		d.voucher = lease.Voucher{Term: v.Term, Zones: v.ZonesDigest, Until: time.Duration(v.Asked + v.Lasts - v.Lasts/driftShare)}
	}
}

func (d *deputy) forget() { *d = deputy{wantedUntil: d.wantedUntil} }
