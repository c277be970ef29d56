package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica/deputypb"
)

const (
	// briefFor is how long a publisher goes on briefing after a request.
	briefFor = 3 * requestEvery
	// bulletinQuotes bounds how long a deputy's readers wait for its lock.
	bulletinQuotes = 4096
)

// briefing is a publisher's side of its dealings with a range's deputy.
type briefing struct {
	to      string
	request *deputypb.Request // the latest; nil if nobody is briefed
	heardAt time.Duration

	series, seq uint64 // the series is zero until all quotes have been sent
	load        uint64 // whose quotes those were
	startedAt   time.Duration
}

func (h *Host) takeRequest(from string, m *deputypb.Request) {
	for _, want := range m.Wants {
		r := h.runningAt(want.Range)
		if r == nil || from != h.partner(r.id) {
			continue
		}
		b := &r.pricing.briefing
		b.to, b.request, b.heardAt = from, m, h.env.Uptime()
		if want.Series != b.series && b.heardAt-b.startedAt > requestEvery { // or the two may have crossed
			b.series = 0
		}
	}
}

// brief tells the deputies of the ranges that have just been stepped.
func (h *Host) brief(stepped []*running) {
	out, started := map[string]*deputypb.Briefing{}, false
	for _, r := range stepped {
		b, quotes := &r.pricing.briefing, r.pricing.fresh
		if b.request == nil || h.env.Uptime()-b.heardAt > briefFor {
			*b = briefing{}
			continue
		}
		if b.series == 0 || b.load != r.load {
			if b.series = 0; started || !h.holdsLease(r) { // a whole range takes milliseconds, so one at a time
				continue
			}
			b.series, b.seq, b.load, b.startedAt = h.env.Rand().Uint64()|1, 0, r.load, h.env.Uptime()
			quotes, started = r.allQuotes(), true
		}
		m := out[b.to]
		if m == nil {
			m = &deputypb.Briefing{}
			out[b.to] = m
		}
		m.Bulletins = append(m.Bulletins, b.bulletins(r.id, quotes)...)
		last := m.Bulletins[len(m.Bulletins)-1]
		last.Priced, last.Voucher = int64(r.pricedAt), h.vouch(r)
	}
	for _, node := range slices.Sorted(maps.Keys(out)) {
		h.env.Send(h.env.Self().At(node), out[node])
	}
}

func (r *running) allQuotes() []price.Quote {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.board.All()
}

// vouch promises that r's quotes will stand until its next step, if the lease allows.
func (h *Host) vouch(r *running) *deputypb.Voucher {
	if r.succession.owed != 0 { // it is about to be released, and a promise would put that off
		return nil
	}
	v := h.cfg.Leases.Vouch(r.id, r.load, r.pricing.nextStep())
	if v.Term == 0 || !r.succession.reaches(h.cfg.Leases.Floor(r.id)) {
		return nil
	}
	b := &r.pricing.briefing
	return &deputypb.Voucher{Term: v.Term, ZonesDigest: v.Zones, Lasts: int64(v.Until - b.heardAt),
		Session: b.request.Session, Asked: b.request.Asked}
}

// bulletins returns the next ones of the series, and at least one.
func (b *briefing) bulletins(id event.Range, quotes []price.Quote) (list []*deputypb.Bulletin) {
	for len(quotes) > 0 || list == nil {
		page := quotes[:min(len(quotes), bulletinQuotes)]
		list = append(list, &deputypb.Bulletin{Range: uint32(id), Series: b.series, Seq: b.seq, Quotes: encodeQuotes(page)})
		quotes, b.seq = quotes[len(page):], b.seq+1
	}
	return list
}

func encodeQuotes(quotes []price.Quote) []*deputypb.Quote {
	slab, list := make([]deputypb.Quote, len(quotes)), make([]*deputypb.Quote, len(quotes))
	for i, q := range quotes {
		slab[i] = deputypb.Quote{Cell: uint64(q.Cell), Value: uint32(q.Value), Previous: uint32(q.Previous),
			Demand: q.Demand, Supply: q.Supply, Version: q.Version, Published: int64(q.Published)}
		list[i] = &slab[i]
	}
	return list
}

func decodeQuote(q *deputypb.Quote) price.Quote {
	return price.Quote{Cell: event.Cell(q.Cell), Value: price.Tenths(q.Value), Previous: price.Tenths(q.Previous),
		Demand: q.Demand, Supply: q.Supply, Version: q.Version, Published: event.Millis(q.Published)}
}
