// Package history keeps every publication of a range, as immutable segments in its checkpoint.
// So it is on three disks, and moves, restarts and is rebuilt with the range.
//
// A step costs nothing as it comes: it is kept as the log had it, and so stored by the next
// checkpoint. Every fanIn segments are then rewritten as one that is in order of cell, in which
// a cell's publications are found with two reads. What expires is folded into a base, which
// keeps only the publication that was in force. docs/formats/history.md has the layouts.
package history

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

var errMalformed = errors.New("malformed price history")

// Record is a publication as it was made.
type Record struct {
	board.Publication
	Region event.Region
	Node   string
	Commit event.Millis // in Region's log
	// Restated marks an earlier publication that a zone's new owner took up under its own epoch.
	Restated bool
	// Reaffirmed marks a restated one, or the lack of any, that follows publications which a takeover overruled.
	Reaffirmed bool
}

// A claim is kept as Records too, one for each entry of its zone.Table, under a name that no cell has.
// It ends a publication that it doesn't restate, as when a takeover missed a cell's first.
func claimOn(zone event.Cell) event.Cell { return zone + 2 }

// So is a board.Following, with its policy. Its Records count as claims wherever those are kept or left out.
func followingOn(zone event.Cell) event.Cell { return zone + 4 }

func (r *Record) isClaim() bool { return r.Restated && !r.Reaffirmed && r.Version == 0 }

// Since returns when it came into force.
func (r *Record) Since() event.Millis {
	if r.Restated {
		return r.Commit
	}
	return r.Published
}

// outranks reports whether r rather than other is in force, once both have come into force.
func (r *Record) outranks(other *Record) bool {
	return r.Epoch > other.Epoch || r.Epoch == other.Epoch && (r.Version > other.Version || r.isClaim() && r.Commit > other.Commit)
}

// Cursor is a place in a range's history: each region's commit time. It means the same at every replica of both regions.
type Cursor [2]event.Millis

// extent bounds some Records.
type extent struct {
	from, to event.Millis // of Since; both zero if there are none
	last     Cursor
}

// after reports whether any of them follows a Cursor.
func (e extent) after(c Cursor) bool { return e.last[0] > c[0] || e.last[1] > c[1] }

func (e *extent) join(o extent) {
	if e.from == 0 || o.from != 0 && o.from < e.from {
		e.from = o.from
	}
	e.to, e.last = max(e.to, o.to), Cursor{max(e.last[0], o.last[0]), max(e.last[1], o.last[1])}
}

// baseLevel marks the base, which is the first segment once any has expired.
// Its extent is that of all that has been folded into it.
const baseLevel = 255

type segment struct {
	window.Piece
	level uint8 // how often its records have been rewritten
	extent

	// These are for a returned page alone.
	first event.Millis // its earliest commit time
	data  []byte       // until a checkpoint has it
}

func (s *segment) note() []byte {
	note := binary.AppendUvarint(nil, uint64(format.Prices.Newest))
	for _, v := range [...]event.Millis{event.Millis(s.level), s.from, s.to, s.last[0], s.last[1]} {
		note = binary.AppendUvarint(note, uint64(v))
	}
	if s.level == returnedLevel {
		note = binary.AppendUvarint(note, uint64(s.first))
	}
	return note
}

// Owns tells a segment from a board, whose note has only its version.
func Owns(p window.Piece) bool { return len(p.Meta) > 1 }

func segmentOf(p window.Piece) (segment, error) {
	in := reader{rest: p.Meta}
	in.unsigned()
	s := segment{Piece: p, level: uint8(in.unsigned()), extent: extent{in.millis(), in.millis(), Cursor{in.millis(), in.millis()}}}
	if s.level == returnedLevel {
		s.first = in.millis()
	}
	return s, in.err
}

// Share is the part of a node's disk that is for history. It may be used from any goroutine.
type Share struct {
	Bytes  int64 // zero for no limit
	ranges atomic.Int64
}

// Divide says how many ranges the node holds.
func (s *Share) Divide(ranges int) { s.ranges.Store(int64(ranges)) }

func (s *Share) exceeded(rangeBytes int64) bool {
	return s.Bytes > 0 && rangeBytes*s.ranges.Load() > s.Bytes
}

// History is one replica's, and is locked with its range.
type History struct {
	view  View
	keep  event.Millis
	share *Share
}

// Load returns the History that some pieces hold, of which there may be none. It
// keeps publications for that long, or less if they don't fit in the range's part of the Share.
func Load(pieces []window.Piece, disk window.Disk, keep event.Millis, share *Share) (*History, error) {
	h := &History{view: View{disk: disk, terms: newTermIndex(), bases: new(basisIndex)}, keep: keep, share: share}
	for _, p := range pieces {
		s, err := segmentOf(p)
		if err != nil {
			return nil, err
		}
		if s.level == returnedLevel {
			h.view.returned = append(h.view.returned, s)
		} else {
			h.view.segments = append(h.view.segments, s)
		}
	}
	return h, nil
}

// Add takes a step that is new to the range, in both its forms. It keeps raw.
func (h *History) Add(raw *leasepb.Step, step *board.Step) {
	if len(step.Published)+len(step.Restated)+len(step.Reaffirmed) == 0 && !step.Claims() && step.Follows == nil {
		return
	}
	e := extent{from: step.Commit, to: step.Commit}
	for i := range step.Published {
		e.from, e.to = min(e.from, step.Published[i].Published), max(e.to, step.Published[i].Published)
	}
	e.last[step.Region] = step.Commit
	h.view.unsaved = append(h.view.unsaved, unsaved{lease.WithoutNotices(raw), e})
}

// Replay passes fn, in the order in which they were added, the stored steps that have yet to be rewritten.
func (h *History) Replay(fn func(*leasepb.Step) error) error {
	for _, s := range h.view.segments {
		if s.level > 0 {
			continue
		}
		steps, err := s.steps(h.view.disk.Piece(s.ID))
		for i := 0; i < len(steps) && err == nil; i++ {
			err = fn(steps[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type unsaved struct {
	*leasepb.Step
	extent
}

// View returns the History as it is now. It is quick.
func (h *History) View() View { return h.view }
