package traffic

import (
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The probes cost the cluster CPU too, so their number stays about the same
// however many machines send them.
const (
	watchedCells = 32
	markGap      = 640 * time.Millisecond // in each watched cell
	burstGap     = 200 * time.Millisecond // over all probers
	maxBurstGap  = 2 * time.Second        // of one prober
	burstRiders  = 20
)

// Prober makes the events by which freshness is timed, all entering at one
// region, in cells that nothing else touches. Each is due at a random moment
// of its turn, so that it can't fall in step with any timer of the cluster.
type Prober struct {
	Name    string
	Region  event.Region
	Watched []event.Cell // owned by Region

	t     *Traffic
	index int
	seed  uint64
}

func (t *Traffic) addProbers() {
	probers := max(2, t.Parts)
	each := max(1, watchedCells/probers)
	for i := range probers {
		p := &Prober{Name: fmt.Sprintf("%s-p%d", t.Name(), i), Region: event.Region(i % 2), t: t, index: i, seed: hash(^t.Seed, uint64(i))}
		for c := range each {
			p.Watched = append(p.Watched, t.quietCell(p.Region, i*each+c, t.Seed))
		}
		t.probers = append(t.probers, p)
	}
}

// Mark returns the n-th event of a watched cell, which is due at its Time. Its
// fare is random, so a sum of fares tells which marks a read holds.
func (p *Prober) Mark(watched int, n int64) event.Event {
	d := dice(hash(p.seed+uint64(watched), uint64(n)))
	return event.Event{Time: p.within(n, markGap, d.roll()), Cell: p.Watched[watched],
		Kind: event.TripCompleted, FareCents: uint32(d.roll())}
}

// Burst returns the n-th group of requests, enough to move the multiplier of a
// new cell. The two regions take turns to own the cells.
func (p *Prober) Burst(n int64) (due event.Millis, requests []event.Event) {
	probers := len(p.t.probers)
	due = p.within(n, min(maxBurstGap, burstGap*time.Duration(probers)), hash(^p.seed, uint64(n)))
	cell := p.t.quietCell(event.Region(n%2), maxParts+int(n/2)*probers+p.index, p.t.Seed)
	for rider := range uint64(burstRiders) {
		requests = append(requests, event.Event{Time: due, Cell: cell, Kind: event.RideRequest, Actor: rider})
	}
	return due, requests
}

func (p *Prober) within(turn int64, gap time.Duration, random uint64) event.Millis {
	ms := gap.Milliseconds()
	return p.t.Schedule().Start + event.Millis(turn*ms+int64(below(random, uint64(ms))))
}

func (p *Prober) replay(visit func([]event.Event)) {
	end := p.t.Schedule().End
	for watched := range p.Watched {
		for n := int64(0); p.Mark(watched, n).Time < end; n++ {
			visit([]event.Event{p.Mark(watched, n)})
		}
	}
	for n := int64(0); ; n++ {
		due, requests := p.Burst(n)
		if due >= end {
			return
		}
		visit(requests)
	}
}
