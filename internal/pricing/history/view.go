package history

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// ErrTooMany means that a span holds more publications than were asked for.
var ErrTooMany = errors.New("too many publications")

// View is a History at one moment. It needs no lock, and may read the disk.
type View struct {
	// Lacking is for the caller to set if the twin may have publications that this one's log has lost.
	Lacking bool
	// So is Labelled, as the Board has it.
	Labelled bool
	// So is the Scope of the range's watermarks.
	Scope replica.Scope
	// So are those Watermarks, and Losses: the open-ended gaps of all time, after which commit times may have been used again.
	Watermarks replica.Watermarks
	Losses     gaps.List

	disk     window.Disk
	segments []segment
	unsaved  []unsaved
	returned []segment
	terms    *termIndex
	bases    *basisIndex
}

// Start returns the time from which nothing is missing, or zero if nothing has expired.
func (v View) Start() event.Millis { return v.base().to }

func (v View) base() extent {
	if len(v.segments) == 0 || v.segments[0].level != baseLevel {
		return extent{}
	}
	return v.segments[0].extent
}

// Bytes returns its size on the disk.
func (v View) Bytes() (bytes int64) {
	for _, s := range slices.Concat(v.segments, v.returned) {
		bytes += s.Size
	}
	return bytes
}

// part is a segment, or the steps that none holds yet.
type part struct {
	extent
	each func(only event.Cell, fn func(*Record)) error
}

// parts lists them in the order of their adding, but for the steps up to a Cursor.
func (v View) parts(after Cursor) (parts []part) {
	var before extent
	for i := range v.segments {
		s := &v.segments[i]
		if s.after(after) {
			parts = append(parts, v.partOf(s, before.last))
		}
		before.join(s.extent)
	}
	var recent extent
	var steps []*leasepb.Step
	for i := range v.unsaved {
		if u := &v.unsaved[i]; u.after(after) {
			recent.join(u.extent)
			steps = append(steps, u.Step)
		}
	}
	last := part{recent, func(only event.Cell, fn func(*Record)) error { return eachInSteps(steps, only, fn) }}
	return append(parts, v.withReturned(last, before.last, Cursor{math.MaxInt64, math.MaxInt64}))
}

// partOf takes a segment, and the Cursor at which those before it end.
func (v View) partOf(s *segment, before Cursor) part {
	p := part{s.extent, func(only event.Cell, fn func(*Record)) error { return s.each(v.disk, only, fn) }}
	if s.level == baseLevel {
		return p
	}
	return v.withReturned(p, before, s.last)
}

// Between returns a cell's publications from one time to another, both included, the oldest first. Reaffirmed ones are among them.
func (v View) Between(cell event.Cell, from, to event.Millis, limit int) (found []Record, _ error) {
	for _, p := range v.parts(Cursor{}) {
		if p.to < from || p.from > to {
			continue
		}
		if err := p.each(cell, func(r *Record) {
			if (!r.Restated || r.Reaffirmed) && from <= r.Since() && r.Since() <= to && len(found) <= limit {
				found = append(found, *r)
			}
		}); err != nil {
			return nil, err
		}
	}
	if len(found) > limit {
		return nil, ErrTooMany
	}
	slices.SortFunc(found, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.Since(), b.Since()), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Version, b.Version))
	})
	return withoutNeedless(found), nil
}

// withoutNeedless drops a reaffirmed record that comes after the publication which followed it, as that is dated before its commit.
func withoutNeedless(sorted []Record) []Record {
	var highest Record
	return slices.DeleteFunc(sorted, func(r Record) bool {
		if r.outranks(&highest) {
			highest = r
		}
		return r.Reaffirmed && highest.Epoch.ZoneTerm() == r.Epoch.ZoneTerm() && highest.outranks(&r)
	})
}

// At returns the publication that was in force for a cell at a time from Start on, if it had one. A restated one is given
// as it was made, unless a takeover passed over a later one, which would then seem to outrank it.
func (v View) At(cell event.Cell, home event.Region, t event.Millis) (*Record, error) {
	var made, restated Record    // the highest of each kind, since the regions add them in different orders
	var known, claimed zone.Term // the highest under which the cell has a record, and its zone a claim
	var upcoming []event.Millis  // the commit times of publications still to come: a claim that has one goes on from the price before
	err := v.eachUpTo(t, cell, func(r *Record) {
		if r.Reaffirmed { // the claim before it has said as much
			return
		}
		highest := &made
		if r.Restated {
			highest = &restated
		}
		if max(r.Since(), r.Published) <= t && r.outranks(highest) { // a log whose time lags may restate one before its date
			*highest = *r
		}
		if r.Since() <= t {
			known = max(known, r.Epoch.ZoneTerm())
		} else if r.Commit <= t {
			upcoming = append(upcoming, r.Commit)
		}
	})
	inForce := &made
	if restated.outranks(&made) && (restated.Version != made.Version || restated.Published != made.Published) {
		inForce = &restated
	}
	for _, z := range [...]event.Cell{cell.Zone(), zone.AllOf(home)} {
		if err == nil && inForce.Value > rule.Par {
			err = v.eachUpTo(t, claimOn(z), func(r *Record) {
				if r.Commit <= t && !slices.Contains(upcoming, r.Commit) {
					claimed = max(claimed, r.Epoch.ZoneTerm())
				}
			})
		}
	}
	if err != nil || inForce.Cell != cell || claimed > known {
		return nil, err
	}
	return inForce, nil
}

// FollowedAt returns the Policy of the board.Following by which a cell's owner labelled it at a time from Start on, or zero.
// A later claim without one ends it: that is a takeover by a region that had heard of no label.
func (v View) FollowedAt(cell event.Cell, home event.Region, t event.Millis) (policy uint64, err error) {
	var latest Record
	for _, name := range [...]event.Cell{followingOn(cell.Zone()), followingOn(zone.AllOf(home)), claimOn(cell.Zone()), claimOn(zone.AllOf(home))} {
		if err == nil && v.Labelled {
			err = v.eachUpTo(t, name, func(r *Record) {
				if r.Commit <= t && r.outranks(&latest) {
					latest = *r
				}
			})
		}
	}
	return latest.Policy, err
}

// eachUpTo passes fn a cell's records from the parts that begin by a time.
func (v View) eachUpTo(t event.Millis, cell event.Cell, fn func(*Record)) error {
	for _, p := range v.parts(Cursor{}) {
		if p.from <= t {
			if err := p.each(cell, fn); err != nil {
				return err
			}
		}
	}
	return nil
}

// Page is a stretch of a range's history.
type Page struct {
	Records []Record // in order of commit
	Next    Cursor
	Trail   Trail // goes with Next
	More    bool  // there may be more already
	Skipped bool  // some after the Cursor had expired
}

// Query picks out the records of a Page.
type Query struct {
	After    Cursor
	Trail    Trail        // that came with it
	From, To event.Millis // of Since, both included
	Zone     event.Cell   // or zero for all
	Limit    int          // a Page also ends at board.MaxPageBytes

	only    *holder      // if set, just its records
	through event.Millis // up to this commit time
}

// Next returns the records that follow a Cursor, from at most one segment.
func (v View) Next(q Query) (Page, error) {
	uses, holders, err := v.firstUses()
	if err != nil {
		return Page{}, err
	}
	if uses.astray(q.After, q.Trail, v.Losses) {
		return Page{}, ErrAstray
	}
	for region := range event.Region(len(q.After)) {
		if holders.replaced(holder{region, q.Trail.progress[region].lastTerm()}, q.After[region], v.Losses) && q.Trail.Losses != gaps.Digest(v.Losses) && v.reaches(region, q.After) {
			return Page{}, ErrAstray
		}
		if p := &q.Trail.progress[region]; p.isZero() { // an older program's
			p.settled = q.After[region]
		}
	}
	if h, found := holders.overtaken(&q); found {
		return v.catchUp(q, h, holders[h])
	}
	if q.After[0] <= v.Watermarks[0] && q.After[1] <= v.Watermarks[1] { // else a new term may yet begin behind the Cursor
		q.Trail.Losses = gaps.Digest(v.Losses)
	}
	resumed := q.After != Cursor{} || q.Trail.Since != 0 // a range that has yet to publish gives the zero Cursor
	if q.Trail.Since == 0 {                              // an older program's Cursor may be past terms that have yet to come here
		q.Trail.Since = max(q.After[0], q.After[1], 1)
	}
	if base := v.base(); base.after(q.After) { // another replica may still have the terms that have expired here
		q.Trail.Since = max(q.Trail.Since, base.last[0], base.last[1])
	}
	page, err := v.page(q)
	page.Trail = uses.extend(page.Trail, page.Next)
	for region := range event.Region(len(q.After)) {
		page.Trail.progress[region].advance(holders, region, page.Next[region], v.base().last[region])
	}
	page.Skipped = resumed && v.base().after(q.After)
	return page, err
}

// reaches reports whether the View has all of a region's steps up to a Cursor.
func (v View) reaches(region event.Region, c Cursor) bool {
	return v.Watermarks[region] >= c[region] || slices.ContainsFunc(v.parts(c), func(p part) bool { return p.last[region] > c[region] })
}

func (v View) page(q Query) (Page, error) {
	page := Page{Next: q.After, Trail: q.Trail}
	parts := v.parts(q.After)
	for i, p := range parts {
		if p.to < q.From || p.from > q.To {
			page.pass(p.last)
			continue
		}
		page.More = i < len(parts)-1
		return page, page.fill(p, &q)
	}
	return page, nil
}

func (page *Page) pass(last Cursor) {
	for region := range last {
		if page.Next[region] = max(page.Next[region], last[region]); page.Trail.Begun[region].Commit <= page.Next[region] {
			page.Trail.Begun[region] = Begun{}
		}
	}
}

// inPageOrder is the same at every replica, however its segments are laid out.
func inPageOrder(a, b *Record) int {
	return cmp.Or(cmp.Compare(a.Commit, b.Commit), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Cell, b.Cell))
}

func (q *Query) wants(r *Record) bool {
	if q.only != nil && (*q.only != holder{r.Region, uint32(r.Epoch)} || r.Commit > q.through) {
		return false
	}
	begun := q.Trail.Begun[r.Region]
	return !r.isClaim() && r.Commit > q.After[r.Region] && (r.Commit != begun.Commit || r.Cell > begun.Through) &&
		q.From <= r.Since() && r.Since() <= q.To && (q.Zone == 0 || r.Cell.Zone() == q.Zone)
}

// fill keeps only the first records so far, as a segment is not in order of time and may be far larger than a Page.
func (page *Page) fill(p part, q *Query) error {
	var kept []*Record
	var beyond *Record // the first that doesn't fit
	trim := func() {
		slices.SortStableFunc(kept, inPageOrder)
		bytes := 0
		for i, r := range kept {
			if bytes += r.MessageBytes(r.Node); i > 0 && (i >= q.Limit || bytes > board.MaxPageBytes) && inPageOrder(kept[i-1], r) != 0 {
				kept, beyond = kept[:i], r
				return
			}
		}
	}
	err := p.each(anyCell, func(r *Record) {
		if q.wants(r) && (beyond == nil || inPageOrder(r, beyond) < 0) {
			if kept = append(kept, new(*r)); len(kept) > 2*q.Limit {
				trim()
			}
		}
	})
	trim()
	page.Records = make([]Record, len(kept))
	for i, r := range kept {
		page.Records[i] = *r
	}
	if beyond == nil {
		page.pass(p.last)
		return err
	}
	last := kept[len(kept)-1]
	through := Cursor{last.Commit, last.Commit}
	if beyond.Commit == last.Commit {
		through[beyond.Region], through[event.West] = last.Commit-1, last.Commit-1
		page.Trail.Begun[last.Region] = Begun{last.Commit, last.Cell}
	}
	page.More = true
	page.pass(Cursor{min(p.last[0], through[0]), min(p.last[1], through[1])})
	return err
}
