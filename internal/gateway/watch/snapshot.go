package watch

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// Begin takes a range's snapshot, which is the steps and zones of a board.Excerpt, in place of any that was not given.
func (f *Follower) Begin(r event.Range, excerpt []*leasepb.Step, zones zone.Table) error {
	at := position{zones: zones}
	parsed := spareSteps.Get().(*board.Step)
	defer spareSteps.Put(parsed)
	f.hub.mu.Lock()
	since := f.hub.warrants.next()
	f.hub.mu.Unlock()
	for _, logged := range excerpt {
		if err := parsed.Parse(logged); err != nil {
			return err
		}
		at.commit[parsed.Region] = parsed.Commit
		parsed.Vouch(&at.vouched)
		at.snapshot[parsed.Region] = f.pick(pack(logged, parsed))
		at.snapshot[parsed.Region].since = since
	}
	f.positions[r] = at
	return nil
}

// Standing is that of a range's snapshot.
type Standing int

const (
	// Given ones are the caller's to send.
	Given Standing = iota
	// Unconfirmed ones lack a warrant. The follower is woken when one may have come.
	Unconfirmed
	// Outdated ones must be taken again.
	Outdated
)

// Snapshot returns what to send of a range's. If the twin is given up, its surges are withheld,
// unless it has confirmed them. The surges of this node's own region never are.
func (f *Follower) Snapshot(r event.Range, twin event.Region, twinGivenUp bool) (steps []Step, standing Standing) {
	at, lacking := &f.positions[r], [2]bool{}
	f.hub.mu.Lock()
	f.waiting = true
	now := time.Now()
	if twinGivenUp && f.dropHandedOver(r, &at.snapshot[twin.Twin()], now) {
		at.withheld[twin] = true
	}
	for region := range event.Region(2) {
		if lacking[region] = f.judge(r, at.snapshot[region:][:1], now) != give; !lacking[region] || region == twin && twinGivenUp {
			continue
		} else if f.hub.warrant(r, region, at.snapshot[region].since, now) != nil {
			standing = Outdated
		}
		standing = max(standing, Unconfirmed)
	}
	f.hub.mu.Unlock()
	if standing != Given {
		return nil, standing
	}
	for region, step := range at.snapshot {
		at.withheld[region] = at.withheld[region] || lacking[region]
		if at.given = at.given || len(step.picked) > 0; len(step.picked) > 0 && !lacking[region] {
			step.watermark = f.vouched(r, event.Region(region))
			steps = append(steps, step)
		}
	}
	clear(at.snapshot[:])
	return steps, Given
}

// dropHandedOver takes out a step's rows of the zones that its region has given up, and reports
// whether it had any. A later term alone doesn't show that: a takeover or a recovery also raises
// the terms of the zones that the region keeps.
func (f *Follower) dropHandedOver(r event.Range, s *Step, now time.Time) bool {
	if len(s.picked) == 0 {
		return false
	}
	w := f.hub.warrant(r, s.head.Region, s.since, now)
	if w == nil || !f.changedHands(s, w.Zones) {
		return false
	}
	rows := len(s.picked)
	s.picked = slices.DeleteFunc(slices.Clone(s.picked), func(row row) bool {
		z := row.cell.Zone()
		term := w.Zones.Term(z, f.hub.cluster.Home(z))
		return term > s.zoneTerm(row) && term.Owner() != s.head.Region
	})
	return len(s.picked) < rows
}

// Withholds reports whether the snapshot lacked surges that a region prices.
func (f *Follower) Withholds(region event.Region) bool {
	return slices.ContainsFunc(f.ranges, func(r event.Range) bool { return f.positions[r].withheld[region] })
}
