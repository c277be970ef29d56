package watch

import (
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

var errOverruled = refusal.New(refusal.Unavailable, "a takeover or a recovery may have ended surges without a publication: watch again, for a new snapshot")

// Follower is a stream that begins with a snapshot, and then has every step. Where it can't, it ends.
//
// The snapshot of a range is a replica's Board at some place in the log, no earlier than where the tail began to
// ask for the follower's zones. The steps up to that place are dropped by their commit times. Its methods are for one goroutine.
type Follower struct {
	hub      *Hub
	area     *event.Area
	product  event.Product
	zones    []event.Cell // that the tails must ask for
	ranges   []event.Range
	touches  []bool // by range
	progress *progress
	wake     chan struct{}

	// These are guarded by the hub's lock.
	from []feed.Position // by shard: the tail misses nothing of the area after this; zero until it has asked
	next int             // in the backlog
	err  error

	positions []position // by range
	watermark event.Millis
}

// position is how far a follower has come in one range.
type position struct {
	commit  [2]event.Millis // of each region's last step
	zones   zone.Table      // the terms that have been claimed
	vouched [2]event.Millis // see board.Step.Vouch
	given   bool            // it has had a quote
}

func newFollower(h *Hub, area *event.Area, product event.Product) *Follower {
	f := &Follower{hub: h, area: area, product: product, zones: zonesOf(area), ranges: area.Ranges(product, h.cluster.Partitioner()), wake: make(chan struct{}, 1),
		touches: make([]bool, h.cluster.Ranges), from: make([]feed.Position, h.cluster.Shards), positions: make([]position, h.cluster.Ranges)}
	for _, r := range f.ranges {
		f.touches[r] = true
	}
	return f
}

// Ready receives when From, Take or Watermark may have something new.
func (f *Follower) Ready() <-chan struct{} { return f.wake }

// Ranges returns those that the snapshot needs.
func (f *Follower) Ranges() []event.Range { return f.ranges }

// From returns how far each log must have been read for the snapshot, or nil if a tail has yet to ask for the area.
func (f *Follower) From() []feed.Position {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	if slices.ContainsFunc(f.ranges, func(r event.Range) bool { return f.from[r.LeaseShard(len(f.from))].Closed == 0 }) {
		return nil
	}
	return slices.Clone(f.from)
}

func (f *Follower) fail(err error) {
	f.err = err
	signal(f.wake)
}

// Begin takes a range's snapshot, which is the steps and zones of a board.Excerpt, and returns what to send of it.
func (f *Follower) Begin(r event.Range, excerpt []*leasepb.Step, zones zone.Table) (steps []Step, err error) {
	f.positions[r].zones = zones
	parsed := spareSteps.Get().(*board.Step)
	defer spareSteps.Put(parsed)
	for _, logged := range excerpt {
		if err := parsed.Parse(logged); err != nil {
			return nil, err
		}
		f.positions[r].commit[parsed.Region] = parsed.Commit
		parsed.Vouch(&f.positions[r].vouched)
		if step := f.pick(r, pack(logged, parsed)); len(step.picked) > 0 {
			step.watermark = f.vouched(r, parsed.Region)
			steps = append(steps, step)
		}
	}
	return steps, nil
}

// Take returns the follower's next steps.
func (f *Follower) Take() (steps []Step, err error) {
	packed, err := f.hub.take(f)
	for _, s := range packed {
		r, region := event.Range(s.Range), s.head.Region
		at := &f.positions[r]
		if !f.touches[r] || s.head.Commit <= at.commit[region] {
			continue
		}
		at.commit[region] = s.head.Commit
		s.head.Vouch(&at.vouched)
		if s.head.Claims() {
			if at.given && f.overruled(at.zones, s) {
				return nil, errOverruled
			}
			at.zones = at.zones.Merge(s.head.Claim.OwnedBy(region))
		}
		if step := f.pick(r, s); len(step.picked) > 0 {
			steps = append(steps, step)
		}
	}
	return steps, err
}

// overruled reports whether a claim may leave out quotes of the area. Only a handover, which raises a zone's term by one, restates them all.
func (f *Follower) overruled(claimed zone.Table, s *packedStep) bool {
	home := f.hub.cluster.Home
	for z := range zone.Samples(f.area, home, claimed, s.head.Claim) {
		before, after := claimed.Term(z, home(z)), s.head.Claim.Term(z, home(z))
		if after.Owner() == s.head.Region && (after > before+1 || after >= before && s.head.Afresh) {
			return true
		}
	}
	return false
}

// pick finds a step's rows that are for the follower. Those that a takeover has overruled are not in it: see sift.
func (f *Follower) pick(r event.Range, s *packedStep) Step {
	step := Step{packedStep: s, watermark: s.head.Watermark}
	if s.products == 1<<f.product && f.area.ContainsAll(s.index[0].cell, s.index[len(s.index)-1].cell) {
		step.picked = s.index
	} else {
		for i := range f.area.Among(len(s.index), func(i int) event.Cell { return s.index[i].cell }) {
			if s.index[i].cell.Product() == f.product {
				step.picked = append(step.picked, s.index[i])
			}
		}
	}
	f.positions[r].given = f.positions[r].given || len(step.picked) > 0
	return step
}

// Watermark returns one for which every price of the area, as the steps taken so far leave it, was found right. It never falls,
// so it says nothing of the steps since it last rose. It stays as it is unless it can rise by at least minRise.
func (f *Follower) Watermark(minRise event.Millis) event.Millis {
	least := event.Millis(math.MaxInt64)
	for _, r := range f.ranges {
		if least = min(least, f.vouched(r, event.East), f.vouched(r, event.West)); least < f.watermark+minRise {
			return f.watermark
		}
	}
	f.watermark = least
	return least
}

// vouched returns the watermark of the area's cells in a range that a region prices.
func (f *Follower) vouched(r event.Range, region event.Region) event.Millis {
	at, home := &f.positions[r], f.hub.cluster.Home
	report, watermark := f.progress.within(r, region, at.commit[region]), event.Millis(math.MaxInt64)
	for z := range zone.Samples(f.area, home, at.zones, report.Zones) {
		if term := at.zones.Term(z, home(z)); term.Owner() != region {
			continue
		} else if report.Zones.Term(z, home(z)) != term { // the zone is changing hands, or there is no report
			return at.vouched[region]
		}
		watermark = max(report.Watermark, at.vouched[region])
	}
	return watermark
}
