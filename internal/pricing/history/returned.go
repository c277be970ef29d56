package history

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A region that is about to be rebuilt returns the publications that its twin has lost, in pages. Those are stored beside the segments,
// as they came. A reader finds each record in the part that covers its commit time, unless that has the step already, as at a replica
// that ran ahead of its log. So a Cursor means what it did, and a page may come twice or hold more than was lost.

// returnedLevel marks such a page. It has the layout of a segment in order of cell, and the records of one region.
const returnedLevel = 254

// Recall returns a page of about limit records that a region committed in (after, through], and how far it has them all. It may be empty.
func (v View) Recall(region event.Region, after, through event.Millis, limit int) (page []byte, next event.Millis, _ error) {
	parts := v.parts(Cursor{})
	i := slices.IndexFunc(parts, func(p part) bool { return p.last[region] > after })
	if i < 0 {
		return nil, through, nil
	}
	next = min(through, parts[i].last[region])
	each := func(fn func(*Record)) error {
		return parts[i].each(anyCell, func(r *Record) {
			if r.Region == region && after < r.Commit && r.Commit <= next {
				fn(r)
			}
		})
	}
	counts := map[event.Millis]int{}
	if err := each(func(r *Record) { counts[r.Commit]++ }); err != nil || len(counts) == 0 {
		return nil, next, err
	}
	for _, commit := range slices.Sorted(maps.Keys(counts)) {
		if limit -= counts[commit]; limit <= 0 {
			next = commit
			break
		}
	}
	w := newWriter()
	if err := each(w.add); err != nil {
		return nil, next, err
	}
	page = w.finish()
	return page, next, new(History).Return(page, func(*board.Quote) {}) // to the log it is only bytes
}

// Return takes a page that the twin's Recall made. It keeps data, and passes fn each publication.
func (h *History) Return(data []byte, fn func(*board.Quote)) error {
	s := segment{Piece: window.Piece{Size: int64(len(data))}, level: returnedLevel, data: data}
	err := s.each(nil, anyCell, func(r *Record) {
		e := extent{from: min(r.Since(), r.Commit), to: max(r.Since(), r.Commit)}
		e.last[r.Region] = r.Commit
		if s.join(e); s.first == 0 || r.Commit < s.first {
			s.first = r.Commit
		}
		if !r.Restated {
			fn(&r.Quote)
		}
	})
	if err == nil && s.first != 0 {
		h.view.returned = append(h.view.returned, s)
	}
	return err
}

// withReturned adds to a part the returned records that are after one Cursor, and up to another.
func (v View) withReturned(p part, after, through Cursor) part {
	for i := range v.returned {
		s := &v.returned[i]
		for region, last := range s.last {
			if last > after[region] && s.first <= through[region] {
				p = v.withPage(p, s, event.Region(region), after[region], min(last, through[region]))
			}
		}
	}
	return p
}

func (v View) withPage(p part, page *segment, region event.Region, after, through event.Millis) part {
	type step struct {
		commit event.Millis
		epoch  lease.Epoch // since a log that has lost a commit time may use it again
	}
	within := func(r *Record) bool {
		return r.Region == region && max(after, page.first-1) < r.Commit && r.Commit <= through
	}
	added := extent{from: page.from, to: page.to}
	added.last[region] = through
	added.join(p.extent)
	return part{added, func(only event.Cell, fn func(*Record)) error {
		has := map[step]bool{}
		if err := p.each(only, func(r *Record) {
			if within(r) {
				has[step{r.Commit, r.Epoch}] = true
			}
			fn(r)
		}); err != nil {
			return err
		}
		var lacking []Record
		if err := page.each(v.disk, only, func(r *Record) {
			if within(r) && !has[step{r.Commit, r.Epoch}] {
				lacking = append(lacking, *r)
			}
		}); err != nil || lacking == nil {
			return err
		}
		return v.eachUnlessHeld(lacking, page.extent, only, fn)
	}}
}

// eachUnlessHeld passes over the records that are here under another commit time, as when the twin was shipped copies of their steps.
func (v View) eachUnlessHeld(returned []Record, of extent, only event.Cell, fn func(*Record)) error {
	type identity struct {
		cell                 event.Cell
		epoch                lease.Epoch
		version              uint64
		date, watermark      event.Millis
		restated, reaffirmed bool
	}
	name := func(r *Record) identity {
		return identity{r.Cell, r.Epoch, r.Version, r.Published, r.Watermark, r.Restated, r.Reaffirmed}
	}
	held := map[identity]bool{}
	for i := range returned {
		r := &returned[i]
		if held[name(r)] = false; r.Restated { // it goes by its commit time, and the first was no earlier than this
			of.from = min(of.from, max(r.Watermark, r.Published-timing.Ahead))
		}
	}
	v.returned = nil
	for _, p := range v.parts(Cursor{}) {
		if p.to < of.from || p.from > of.to {
			continue
		}
		if err := p.each(only, func(r *Record) {
			if _, wanted := held[name(r)]; wanted {
				held[name(r)] = true
			}
		}); err != nil {
			return err
		}
	}
	for i := range returned {
		if r := &returned[i]; !held[name(r)] {
			fn(r)
		}
	}
	return nil
}

// storeReturned leaves out the pages that the base has taken in, and any that has come twice.
func (c *Cut) storeReturned() (err error) {
	expired := c.base().last
	for _, s := range c.returned {
		if s.last[0] <= expired[0] && s.last[1] <= expired[1] {
			continue
		}
		if s.data != nil {
			if s.ID, err = c.put(s.data); err != nil {
				return err
			}
			s.Meta, s.Prices, s.data = s.note(), true, nil
		}
		if !slices.ContainsFunc(c.stored, func(other segment) bool { return other.ID == s.ID }) {
			c.stored = append(c.stored, s)
		}
	}
	return nil
}
