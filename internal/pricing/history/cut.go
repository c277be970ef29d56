package history

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/history/historypb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const (
	fanIn = 8
	// Segments expire whole, so none may hold more than one part in this many of the history.
	// That is also how much expires at once, since each time costs a new base.
	parts = 8
	// Nor is one rewritten that would be larger than this. It is built in memory.
	maxSegmentBytes = 8 << 20
)

// Cut is the History's part of a checkpoint in the making.
type Cut struct {
	View
	of      *History
	horizon event.Millis // what was no longer in force by then may go
	put     func([]byte) (window.PieceID, error)
	stored  []segment // what Encode has kept of the returned pages
	// Rewrites is false if Encode is sure to leave every stored step as it is.
	Rewrites bool
}

// KeepFor changes how long publications are kept. No Cut may be open.
func (h *History) KeepFor(keep event.Millis) { h.keep = keep }

// Cut is quick. The time that it goes by is the older of the range's watermarks, so that one region's wrong clock wipes nothing.
func (h *History) Cut(watermark event.Millis) *Cut {
	c := &Cut{View: h.view, of: h, horizon: watermark - h.keep}
	from, to, _ := c.dueRun()
	c.Rewrites = from < to || c.expired() > 0
	return c
}

// Encode runs without the lock. It passes each new segment to put, and returns all that the checkpoint needs.
func (c *Cut) Encode(put func([]byte) (window.PieceID, error)) ([]window.Piece, error) {
	c.put, c.segments = put, slices.Clone(c.segments)
	// A segment that can't be read is left alone, for the store to mend.
	// These come first because the new one can't be read until the checkpoint is committed.
	if to := c.expired(); c.Rewrites && (to == 0 || c.fold(to) != nil) {
		_ = c.rewrite(c.dueRun())
	}
	if err := c.storeUnsaved(); err != nil {
		return nil, err
	}
	if err := c.storeReturned(); err != nil {
		return nil, err
	}
	var pieces []window.Piece
	for _, s := range slices.Concat(c.segments, c.stored) {
		pieces = append(pieces, s.Piece)
	}
	return pieces, nil
}

// End is called under the lock.
func (c *Cut) End(saved bool) {
	if v := &c.of.view; saved {
		v.segments, v.unsaved = c.segments, slices.Clone(v.unsaved[len(c.unsaved):])
		v.returned = slices.Concat(c.stored, v.returned[len(c.returned):])
	}
}

// replace stores a segment in place of those in [from, to).
func (c *Cut) replace(from, to int, s segment, data []byte) error {
	id, err := c.put(data)
	if err == nil {
		s.Piece = window.Piece{ID: id, Size: int64(len(data)), Meta: s.note(), Prices: true, Transient: s.level == 0}
		c.segments = slices.Replace(c.segments, from, to, s)
	}
	return err
}

func (c *Cut) storeUnsaved() error {
	if len(c.unsaved) == 0 {
		return nil
	}
	var s segment
	steps := new(historypb.Steps)
	for _, u := range c.unsaved {
		s.join(u.extent)
		steps.Steps = append(steps.Steps, u.Step)
	}
	data, err := proto.Marshal(steps)
	if err != nil {
		return err
	}
	return c.replace(len(c.segments), len(c.segments), s, data)
}

// dueRun returns the oldest run of segments of one level that is due to be rewritten, and what it would become.
func (c *Cut) dueRun() (from, to int, merged segment) {
	for ; from < len(c.segments); from = max(to, from+1) {
		merged = segment{level: c.segments[from].level + 1}
		full, run, bytes := false, fanIn, int64(0)
		if from == 0 && merged.level == 1 && len(c.unsaved) > 0 {
			run -= int(c.unsaved[0].Range % fanIn) // so that a node's ranges don't all rewrite in the same rounds
		}
		for to = from; to < len(c.segments) && c.segments[to].level == c.segments[from].level && !full; to++ {
			merged.join(c.segments[to].extent)
			bytes += c.segments[to].Size
			full = to+1-from == run || bytes > maxSegmentBytes || c.of.share.exceeded(bytes*parts) || merged.to-merged.from > c.of.keep/parts
		}
		// Steps are always rewritten. Of later levels only a whole run is, or large ones would be again and again.
		if full && (merged.level == 1 || to-from == fanIn) {
			return from, to, merged
		}
	}
	return 0, 0, segment{}
}

func (c *Cut) rewrite(from, to int, merged segment) error {
	if from == to {
		return nil
	}
	w := newWriter()
	for i := from; i < to; i++ {
		if err := c.segments[i].each(c.disk, anyCell, w.add); err != nil {
			return err
		}
	}
	return c.replace(from, to, merged, w.finish())
}

// expired returns how many of the oldest segments are to be folded into a new base. That is
// none until they are a part of the history, by age or by size.
func (c *Cut) expired() int {
	first, bytes := 0, c.Bytes()
	if len(c.segments) > 0 && c.segments[0].level == baseLevel {
		first = 1
	}
	crowded := c.of.share.exceeded(bytes)
	if first == len(c.segments) || !crowded && c.segments[first].to >= c.horizon-c.of.keep/parts {
		return 0
	}
	to := first
	for ; to < len(c.segments) && (c.segments[to].to < c.horizon || crowded && c.of.share.exceeded(bytes+bytes/parts)); to++ {
		bytes -= c.segments[to].Size
	}
	return to
}

// fold keeps a cell's highest publication as it was made, even if it was restated since, as At goes by both.
func (c *Cut) fold(to int) error {
	base, made, restated := segment{level: baseLevel}, map[event.Cell]*Record{}, map[event.Cell]*Record{}
	for i := range to {
		p := c.partOf(&c.segments[i], base.last)
		base.join(c.segments[i].extent)
		var last *Record // in one of the maps: a cell's records mostly come together
		if err := p.each(anyCell, func(r *Record) {
			if r.Reaffirmed {
				return
			}
			highest := made
			if r.Restated {
				highest = restated
			}
			if last == nil || last.Cell != r.Cell || last.Restated != r.Restated {
				last = highest[r.Cell]
			}
			if last == nil {
				last = new(*r)
				highest[r.Cell] = last
			} else if r.outranks(last) {
				*last = *r
			}
		}); err != nil {
			return err
		}
	}
	inForce := maps.Clone(made)
	for cell, r := range restated {
		if made[cell] == nil || r.outranks(made[cell]) {
			inForce[cell] = r
		}
	}
	w := newWriter()
	for _, cell := range slices.Sorted(maps.Keys(inForce)) {
		if r := inForce[cell]; r.isClaim() || r.Value != rule.Par || r.Published >= base.to-c.of.keep {
			if r.Restated && made[cell] != nil {
				w.add(made[cell])
			}
			w.add(r)
		}
	}
	return c.replace(0, to, base, w.finish())
}
