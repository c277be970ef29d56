package feed

import (
	"errors"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// response answers a Pull. Within a node it is passed as it is, uncopied.
type response struct {
	id          uint64
	head        event.Millis
	through     Position
	parts       []Part
	stranded    []uint32
	rebuiltFrom event.Millis
	leader      string
	dated       bool
	busy        float32
	integrity   Integrity
	register    *registerpb.Update
	borrowed    []*split // what the parts point into, if nobody else has them
	room        *[]Part  // what holds the parts, if that is from spareParts
}

var spareParts spares[[]Part]

// endsBy reports whether the log waits for a node, and this replica has applied nothing after a position.
// A checkpoint may be there, as a replica's disk is slow to say what is committed.
func (s *response) endsBy(at Position) bool {
	return s.dated && s.through.Closed != 0 && at.Incarnation == s.through.Incarnation && at.Closed >= s.head
}

// release ends the use of the parts.
func (s *response) release() {
	for _, entry := range s.borrowed {
		entry.batches, entry.steps, entry.notices = nil, nil, nil
		spareSplits.give(entry)
	}
	if s.room != nil {
		clear(s.parts)
		spareParts.give(s.room)
	}
	s.parts, s.borrowed, s.room = nil, nil, nil
}

func (s *response) marshal(hotPart int) *feedpb.PullResponse {
	pb := &feedpb.PullResponse{Id: s.id, Head: int64(s.head), Through: s.through.proto(), Stranded: s.stranded,
		RebuiltFrom: int64(s.rebuiltFrom), Leader: s.leader, Dated: s.dated, Busy: s.busy, Register: s.register, Integrity: s.integrity.proto()}
	w := blockWriters.Get().(*blockWriter)
	defer blockWriters.Put(w)
	for _, part := range s.parts {
		count := part.Len()
		if count >= hotPart {
			count = w.addCombined(pb, part.Events, count)
		} else {
			for _, events := range part.Events {
				w.add(pb, events)
			}
		}
		pb.Ranges, pb.Counts = append(pb.Ranges, uint32(part.Range)), append(pb.Counts, uint32(count))
		if pb.Steps = append(pb.Steps, part.Steps...); part.Astray {
			pb.Astray = append(pb.Astray, uint32(part.Range))
			if part.Skipped {
				pb.Skipped = append(pb.Skipped, uint32(part.Range))
			}
		}
	}
	w.flush(pb)
	if slices.ContainsFunc(s.parts, func(p Part) bool { return p.Late != digest.Sum{} }) {
		for _, part := range s.parts {
			pb.Late = append(pb.Late, part.Late[:]...)
		}
	}
	if slices.ContainsFunc(s.parts, func(p Part) bool { return len(p.Notices) > 0 }) {
		for _, part := range s.parts {
			pb.Notices = append(pb.Notices, part.Notices)
		}
	}
	return pb
}

// blockWriter cuts events into blocks. It leaves no garbage, of which a drain would make much.
type blockWriter struct {
	events [blockEvents]event.Event
	n      int
	packed []byte
}

var blockWriters = sync.Pool{New: func() any { return new(blockWriter) }}

func (w *blockWriter) add(pb *feedpb.PullResponse, events []event.Event) {
	for len(events) > 0 {
		copied := copy(w.events[w.n:], events)
		if events, w.n = events[copied:], w.n+copied; w.n == blockEvents {
			w.flush(pb)
		}
	}
}

// addCombined returns how many of the count events it added. The others are in pb.Repeats.
func (w *blockWriter) addCombined(pb *feedpb.PullResponse, runs [][]event.Event, count int) int {
	c := spareCombiners.take()
	defer spareCombiners.give(c)
	c.combine(runs, count)
	w.add(pb, c.events)
	repeats := &feedpb.Repeats{Part: uint32(len(pb.Ranges))}
	for i, times := range c.repeats {
		if times > 0 {
			repeats.Events, repeats.Times = append(repeats.Events, uint32(i)), append(repeats.Times, times)
		}
	}
	pb.Repeats = append(pb.Repeats, repeats)
	return len(c.events)
}

func (w *blockWriter) flush(pb *feedpb.PullResponse) {
	if w.n > 0 {
		w.packed, w.n = event.AppendBlock(w.packed[:0], w.events[:w.n]), 0
		pb.Blocks = append(pb.Blocks, slices.Clone(w.packed))
	}
}

// blockEvents keeps a block's columns in the processor's cache.
const blockEvents = 2048

// maxUnpacked is far more events than a response and its last entry can hold. It
// keeps a few bytes from claiming much memory.
const maxUnpacked = 8 << 20

var errBadResponse = errors.New("malformed response of log")

// unmarshalResponse unpacks the events into buf, and returns that too.
func unmarshalResponse(pb *feedpb.PullResponse, buf []event.Event) (*response, []event.Event, error) {
	s := &response{id: pb.Id, head: event.Millis(pb.Head), through: positionOf(pb.Through), stranded: pb.Stranded,
		rebuiltFrom: event.Millis(pb.RebuiltFrom), leader: pb.Leader, dated: pb.Dated, busy: pb.Busy, register: pb.Register, integrity: integrityOf(pb.Integrity)}
	if buf = buf[:0]; len(pb.Blocks) > maxUnpacked/blockEvents {
		return nil, buf, errBadResponse
	}
	for _, block := range pb.Blocks {
		n, err := event.BlockLen(block)
		if err != nil || n > blockEvents {
			return nil, buf, errBadResponse
		}
		if buf, err = event.DecodeBlock(buf, block); err != nil {
			return nil, buf, err
		}
	}
	rest, late, steps := buf, pb.Late, pb.Steps
	for i, r := range pb.Ranges {
		if i >= len(pb.Counts) || int(pb.Counts[i]) > len(rest) {
			return nil, buf, errBadResponse
		}
		part := Part{Range: event.Range(r), Events: [][]event.Event{rest[:pb.Counts[i]]}, Astray: slices.Contains(pb.Astray, r)}
		part.Skipped = slices.Contains(pb.Skipped, r)
		late = late[copy(part.Late[:], late):]
		if i < len(pb.Notices) {
			part.Notices = pb.Notices[i]
		}
		for ; len(steps) > 0 && steps[0].Range == r; steps = steps[1:] {
			part.Steps = append(part.Steps, steps[0])
		}
		s.parts, rest = append(s.parts, part), rest[pb.Counts[i]:]
	}
	for _, repeats := range pb.Repeats {
		if int(repeats.Part) >= len(s.parts) || !s.parts[repeats.Part].setRepeats(repeats) {
			return nil, buf, errBadResponse
		}
	}
	return s, buf, nil
}

func (p *Part) setRepeats(pb *feedpb.Repeats) (sound bool) {
	p.Repeats = make([]event.Repeat, len(pb.Events))
	for i, place := range pb.Events {
		if i >= len(pb.Times) || int(place) >= len(p.Events[0]) || p.Events[0][place].FareCents != 0 {
			return false
		}
		p.Repeats[i] = event.Repeat{Of: p.Events[0][place], Times: pb.Times[i]}
	}
	return true
}

func positionOf(pb *feedpb.Position) Position {
	return Position{Incarnation: pb.GetIncarnation(), Closed: event.Millis(pb.GetClosed()), TwinClosed: event.Millis(pb.GetTwinClosed()),
		Overridden: event.Millis(pb.GetOverridden()), Foreseen: event.Millis(pb.GetForeseen()),
		Counted: [2]event.Millis{event.Millis(pb.GetCountedEast()), event.Millis(pb.GetCountedWest())}}
}

func (p Position) proto() *feedpb.Position {
	return &feedpb.Position{Incarnation: p.Incarnation, Closed: int64(p.Closed), TwinClosed: int64(p.TwinClosed), Overridden: int64(p.Overridden), Foreseen: int64(p.Foreseen),
		CountedEast: int64(p.Counted[event.East]), CountedWest: int64(p.Counted[event.West])}
}

// cursors gathers ranges by position. Neighbours nearly always share one.
type cursors []*feedpb.Cursor

func (c *cursors) add(r event.Range, at Position) {
	if at.Incarnation == 0 {
		at = Position{}
	}
	if n := len(*c); n == 0 || positionOf((*c)[n-1].At) != at {
		*c = append(*c, &feedpb.Cursor{At: at.proto()})
	}
	last := (*c)[len(*c)-1]
	last.Ranges = append(last.Ranges, uint32(r))
}
