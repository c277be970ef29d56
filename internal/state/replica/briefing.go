package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica/deputypb"
)

// briefFor is how long a publisher goes on briefing after a request.
const briefFor = 3 * requestEvery

// briefing is a publisher's side of its dealings with one of a range's deputies.
// There are two of those while the range moves.
type briefing struct {
	to      string
	request *deputypb.Request // the latest
	heardAt time.Duration

	series, seq uint64 // the series is zero until all quotes have been sent
	load        uint64 // whose quotes those were
	startedAt   time.Duration
}

func (h *Host) takeRequest(from string, m *deputypb.Request) {
	for _, want := range m.Wants {
		r := h.runningAt(want.Range)
		if r == nil || !h.holdsLease(r) {
			continue
		}
		b := r.pricing.briefingOf(from)
		b.request, b.heardAt = m, h.env.Uptime()
		if want.Read != 0 { // earlier versions don't say
			h.laggards.noteDeputy(from, r.at.Least()-event.Millis(want.Read), b.heardAt)
		}
		if want.Series != b.series && b.heardAt-b.startedAt > requestEvery { // or the two may have crossed
			b.series = 0
		}
	}
}

func (p *pricing) briefingOf(node string) *briefing {
	i := slices.IndexFunc(p.briefings, func(b *briefing) bool { return b.to == node })
	if i < 0 {
		i, p.briefings = len(p.briefings), append(p.briefings, &briefing{to: node})
	}
	return p.briefings[i]
}

// brief tells the deputies of the ranges that have just been stepped.
func (h *Host) brief(stepped []*running) {
	out := map[string]*deputypb.Briefing{}
	started := false // a whole range takes milliseconds, so one at a time
	for _, r := range stepped {
		p, term := &r.pricing, h.cfg.Leases.Term(r.id, r.load)
		publishes := term != 0 && r.succession.reaches(h.cfg.Leases.Floor(r.id))
		p.briefings = slices.DeleteFunc(p.briefings, func(b *briefing) bool { return !publishes || h.env.Uptime()-b.heardAt > briefFor })
		for _, b := range p.briefings {
			quotes := p.fresh
			if b.series == 0 || b.load != r.load {
				if b.series = 0; started {
					continue
				}
				b.series, b.seq, b.load, b.startedAt = h.env.Rand().Uint64()|1, 0, r.load, h.env.Uptime()
				quotes, started = r.allQuotes(), true
			}
			if out[b.to] == nil {
				out[b.to] = new(deputypb.Briefing)
			}
			out[b.to].Bulletins = append(out[b.to].Bulletins, h.nextBulletin(r, b, term, quotes))
		}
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

// nextBulletin has a voucher that r's quotes will stand until its next step, if the lease allows.
func (h *Host) nextBulletin(r *running, b *briefing, term uint64, quotes []price.Quote) *deputypb.Bulletin {
	m := &deputypb.Bulletin{Range: uint32(r.id), Series: b.series, Seq: b.seq, Quotes: encodeQuotes(quotes), Term: term,
		Turn: int64(r.pricing.turn), Priced: int64(r.pricedAt), Read: int64(r.succession.priced), Steady: uint32(r.succession.steady),
		Session: b.request.Session, Asked: b.request.Asked}
	b.seq++
	if v := h.cfg.Leases.Vouch(r.id, r.load, r.pricing.nextStep()); v.Term == term {
		m.Voucher = &deputypb.Voucher{ZonesDigest: v.Zones, Lasts: int64(v.Until - b.heardAt)}
	}
	return m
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
