package watch

import (
	"math"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// rowsPerTake is about how many a follower is given at once. What it has taken is sent however long that takes.
const rowsPerTake = 4096

var errOutdated = refusal.New(refusal.Unavailable, "a new owner or a cap has outdated publications that this stream has yet to give: watch again, for a new snapshot")

var errWithheld = refusal.New(refusal.Unavailable, "the prices that this stream's snapshot lacked can now be given: watch again, for a new snapshot")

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
	from    []feed.Position // by shard: the tail misses nothing of the area after this; zero until it has asked
	next    int             // in the backlog
	err     error
	waiting bool // for a warrant

	positions    []position // by range
	watermark    event.Millis
	pendingBytes int64
}

// position is how far a follower has come in one range.
type position struct {
	commit  [2]event.Millis // of each region's last step
	zones   zone.Table      // the terms that have been claimed
	vouched [2]event.Millis // see board.Step.Vouch
	given   bool            // it has had a quote

	snapshot [2]Step   // by region, from Begin until it is given
	pending  [2][]Step // by region: the first waits for a warrant, and the rest for their turn
	withheld [2]bool   // the snapshot lacks the region's surges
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

// Take returns the follower's next steps.
func (f *Follower) Take() (steps []Step, _ error) {
	steps, full, err := f.release()
	if err != nil || full {
		return steps, err
	}
	packed, err := f.hub.take(f)
	if err != nil {
		return nil, err
	}
	for _, s := range packed {
		if at, region := &f.positions[s.Range], s.head.Region; f.touches[s.Range] && s.head.Commit > at.commit[region] && !at.withheld[region] {
			at.pending[region] = append(at.pending[region], f.pick(s))
			f.pendingBytes += s.memoryBytes()
		}
	}
	more, _, err := f.release()
	if err == nil && f.pendingBytes > f.hub.backlog.maxBytes {
		err = errFollowerBehind
	}
	return append(steps, more...), err
}

// release returns the pending steps that have their warrants, and whether it has left some for the next call.
func (f *Follower) release() (steps []Step, full bool, _ error) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	f.waiting = false
	now, rows := time.Now(), 0
	for _, r := range f.ranges {
		at := &f.positions[r]
		for _, region := range at.turns() {
			if at.withheld[region] && f.hub.warrant(r, region, 1, now) != nil {
				return nil, false, errWithheld
			}
			for queue := &at.pending[region]; len(*queue) > 0; *queue = (*queue)[1:] {
				if rows >= rowsPerTake {
					signal(f.wake)
					return steps, true, f.err
				}
				v, step := f.judge(r, *queue, now), &(*queue)[0]
				if v == omit {
					return nil, false, errOutdated
				} else if v == wait {
					f.waiting = true
					break
				} else if at.withheld[region.Twin()] && step.head.Claim.OwnedBy(region).Above(at.zones) != nil {
					return nil, false, errWithheld // the zones that it lacked may now be this region's
				} else if !f.pass(at, step) {
					return nil, false, errOverruled
				}
				if rows += len(step.picked); len(step.picked) > 0 {
					steps = append(steps, *step)
				}
				f.pendingBytes -= step.memoryBytes()
				*step = Step{}
			}
		}
	}
	return steps, false, f.err
}

// turns puts the region first whose pending step came first, so that a zone's last prices go before its new owner's.
func (at *position) turns() [2]event.Region {
	if east, west := at.pending[event.East], at.pending[event.West]; len(east) > 0 && len(west) > 0 && west[0].head.Commit < east[0].head.Commit {
		return [...]event.Region{event.West, event.East}
	}
	return [...]event.Region{event.East, event.West}
}

// judge decides on the first of a region's steps, which it may give a later holder. It is called with the hub's lock held.
func (f *Follower) judge(r event.Range, queue []Step, now time.Time) verdict {
	s := &queue[0]
	if len(s.picked) == 0 {
		return give
	}
	w := f.hub.warrant(r, s.head.Region, s.since, now)
	if w == nil || board.Awaited(s.date, w.Present) {
		return wait
	}
	if s.void = w.Until; s.head.Commit < w.Capped {
		s.void = s.head.Commit + timing.Overloaded // its publications obeyed every cap when they were drafted, under a second before that commit
		if s.restates || w.Now+event.Millis(age(w.asked, now).Milliseconds()) >= s.void {
			return omit
		}
	}
	if f.changedHands(s, w.Zones) || f.changedHands(s, f.positions[r].zones) {
		return omit
	} else if s.Term >= w.Term {
		return give
	} else if lease.Overridden(s.Term, w.Term) || slices.ContainsFunc(queue[1:], func(later Step) bool { return later.Term < w.Term && later.meets(s) }) {
		return omit // the new holder has gone on from another publication
	} else if queue[len(queue)-1].head.Commit < w.Inherited {
		return wait
	}
	s.holder = reign{term: w.Term, node: w.Node}
	return give
}

// changedHands reports whether a table has a later term for the zone of any of a step's rows.
func (f *Follower) changedHands(s *Step, zones zone.Table) bool {
	var last event.Cell
	for i := 0; i < len(s.picked) && len(zones) > 0; i++ {
		if z := s.picked[i].cell.Zone(); z != last {
			if last = z; f.hub.outdated(zones, z, s.zoneTerm(s.picked[i])) {
				return true
			}
		}
	}
	return false
}

// pass moves a position past a step, unless that would leave a gap.
func (f *Follower) pass(at *position, s *Step) bool {
	at.commit[s.head.Region] = s.head.Commit
	s.head.Vouch(&at.vouched)
	if s.head.Claims() {
		if at.given && f.overruled(at.zones, s.packedStep) {
			return false
		}
		at.zones = at.zones.Merge(s.head.Claim.OwnedBy(s.head.Region))
		if slices.ContainsFunc(at.pending[s.head.Region.Twin()], func(unsent Step) bool { return f.changedHands(&unsent, at.zones) }) {
			return false
		}
	}
	at.given = at.given || len(s.picked) > 0
	return true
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
func (f *Follower) pick(s *packedStep) Step {
	step := Step{packedStep: s, watermark: s.head.Watermark, holder: reign{term: s.Term, node: s.head.Node}}
	if s.products == 1<<f.product && f.area.ContainsAll(s.index[0].cell, s.index[len(s.index)-1].cell) {
		step.picked = s.index
	} else {
		for i := range f.area.Among(len(s.index), func(i int) event.Cell { return s.index[i].cell }) {
			if s.index[i].cell.Product() == f.product {
				step.picked = append(step.picked, s.index[i])
			}
		}
	}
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

// ClaimedBy reports whether a region prices part of the area, by the snapshots and the steps taken so far.
func (f *Follower) ClaimedBy(region event.Region) bool {
	return slices.ContainsFunc(f.ranges, func(r event.Range) bool { return f.positions[r].zones.Shares(f.area, f.hub.cluster.Home, region) })
}

// vouched returns the watermark of the area's cells in a range that a region prices.
func (f *Follower) vouched(r event.Range, region event.Region) event.Millis {
	at, home := &f.positions[r], f.hub.cluster.Home
	if at.withheld[region] {
		return 0
	}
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
