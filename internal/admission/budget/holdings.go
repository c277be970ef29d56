package budget

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// maxPeriods is enough that what has left a store is at most an eighth of what is still charged.
	maxPeriods = 16
	// A period names the largest of its clients only. The rest are too small to be refused before those.
	maxClients = 256
)

// Others is charged for what no client that can be refused here holds: the other region's events, and those of the smallest clients.
const Others admission.Client = "others"

// Holdings says how much of one store each client holds, as what it was charged in each
// of some periods of commit time. They lengthen to suit how long the store keeps things.
type Holdings struct {
	periods []Period // oldest first
	total   map[admission.Client]int64
	all     int64
}

// Period is the charges from one commit time through another.
type Period struct {
	From, Through event.Millis
	Charges       map[admission.Client]int64
}

// Held returns what a client holds.
func (h *Holdings) Held(c admission.Client) int64 { return h.total[c] }

// All returns what everyone holds.
func (h *Holdings) All() int64 { return h.all }

// Largest returns the client that holds the most.
func (h *Holdings) Largest() (largest admission.Client, most int64) {
	for c, held := range h.total {
		if c != Others && (held > most || held == most && c < largest) {
			largest, most = c, held
		}
	}
	return largest, most
}

// Periods returns all that h knows, to be read before h next changes. Restore is its inverse.
func (h *Holdings) Periods() []Period { return h.periods }

// Restore adds a period that is later than the others, and keeps its map.
func (h *Holdings) Restore(p Period) {
	if h.total == nil {
		h.total = map[admission.Client]int64{}
	}
	h.periods = append(h.periods, p)
	for c, amount := range p.Charges {
		h.add(c, amount)
	}
}

// Charge adds to what a client holds.
func (h *Holdings) Charge(c admission.Client, amount int64, at event.Millis) {
	const shortestPeriod = 1000
	if amount <= 0 {
		return
	}
	if n := len(h.periods); n == 0 || at-h.periods[n-1].From >= shortestPeriod {
		if n >= maxPeriods {
			h.joinShortest()
		}
		h.Restore(Period{at, at, map[admission.Client]int64{}})
	}
	last := &h.periods[len(h.periods)-1]
	last.Through = max(last.Through, at)
	last.Charges[c] += amount
	h.add(c, amount)
	h.prune(last)
}

// joinShortest makes one period of the two neighbours that span the least time.
func (h *Holdings) joinShortest() {
	span := func(i int) event.Millis { return h.periods[i+1].Through - h.periods[i].From }
	first := 0
	for i := range len(h.periods) - 1 {
		if span(i) < span(first) {
			first = i
		}
	}
	joined, next := &h.periods[first], h.periods[first+1]
	joined.Through = next.Through
	for c, amount := range next.Charges {
		joined.Charges[c] += amount
	}
	h.prune(joined)
	h.periods = slices.Delete(h.periods, first+1, first+2)
}

func (h *Holdings) prune(p *Period) {
	if len(p.Charges) <= 2*maxClients {
		return
	}
	largestFirst := func(a, b admission.Client) int { return cmp.Or(cmp.Compare(h.total[b], h.total[a]), cmp.Compare(a, b)) }
	for _, c := range slices.SortedFunc(maps.Keys(p.Charges), largestFirst)[maxClients:] {
		amount := p.Charges[c]
		delete(p.Charges, c)
		p.Charges[Others] += amount
		h.add(c, -amount)
		h.add(Others, amount)
	}
}

// Forget drops the charges up to a commit time, whose events have left the store.
func (h *Holdings) Forget(through event.Millis) {
	for len(h.periods) > 0 && h.periods[0].Through <= through {
		for c, amount := range h.periods[0].Charges {
			h.add(c, -amount)
		}
		h.periods = slices.Delete(h.periods, 0, 1)
	}
}

func (h *Holdings) add(c admission.Client, amount int64) {
	h.all += amount
	if h.total[c] += amount; h.total[c] == 0 {
		delete(h.total, c)
	}
}
