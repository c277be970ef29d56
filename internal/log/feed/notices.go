package feed

import (
	"encoding/binary"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

// Notice is a word about a cell, for its neighbours. A step has it once, under the cell's own name. The feed
// hands it to the ranges of the cells around, in that region, with their events: so it takes no message of its own.
type Notice struct {
	Cell event.Cell
	Side grid.Side // of Cell, at which the one lies that the word is about
	Word uint32    // of 17 bits
}

const (
	noticeBytes = 11
	// highWordBit, in the byte of the Side, is the Word's seventeenth.
	highWordBit = 1 << 6
)

// These sides mark a Notice that is for every range. Its Word is then the range that it comes from.
const (
	completeSide = grid.Sides + 1 + iota // its Cell is a policy's version
	retractSide
	summarySide // its Cell is a policy's version
)

// borrowedSide is added to the Side of a word that comes from the other region's Summary.
const borrowedSide grid.Side = 1 << 7

// Complete is the Notice by which a range tells all others that it has said everything that a policy calls for.
// With the policy zero, it takes that back.
func Complete(r event.Range, policy uint64) Notice {
	return Notice{event.Cell(policy), completeSide, uint32(r)}
}

// Completes returns the arguments of Complete, if that made n.
func (n Notice) Completes() (r event.Range, policy uint64, ok bool) {
	return event.Range(n.Word), uint64(n.Cell), n.Side == completeSide
}

// Retract is the Notice by which a range takes back every word about its cells.
func Retract(r event.Range) Notice { return Notice{Side: retractSide, Word: uint32(r)} }

// Retracts returns the argument of Retract, if that made n.
func (n Notice) Retracts() (r event.Range, ok bool) {
	return event.Range(n.Word), n.Side == retractSide
}

// Summary is the Notice that begins a step's summary: all the words that a range has said under a policy, repeated for the other region.
// With the policy zero, it takes the last summary back.
func Summary(r event.Range, policy uint64) Notice {
	return Notice{event.Cell(policy), summarySide, uint32(r)}
}

// Summarizes returns the arguments of Summary, if that made n.
func (n Notice) Summarizes() (r event.Range, policy uint64, ok bool) {
	return event.Range(n.Word), uint64(n.Cell), n.Side == summarySide
}

// Borrowed returns the side of a word that belongs to the last Summary before it.
func (n Notice) Borrowed() (_ grid.Side, ok bool) {
	return n.Side &^ borrowedSide, n.Side&borrowedSide != 0
}

// Append packs n.
func (n Notice) Append(packed []byte) []byte {
	side := byte(n.Side) | byte(n.Word>>16&1)*highWordBit
	return binary.LittleEndian.AppendUint16(append(binary.LittleEndian.AppendUint64(packed, uint64(n.Cell)), side), uint16(n.Word))
}

// Notices is what Append has packed.
type Notices []byte

// Len returns their number.
func (ns Notices) Len() int { return len(ns) / noticeBytes }

// At returns one of them.
func (ns Notices) At(i int) Notice {
	ns = ns[i*noticeBytes:][:noticeBytes]
	word := uint32(ns[8]/highWordBit&1)<<16 | uint32(binary.LittleEndian.Uint16(ns[9:]))
	return Notice{event.Cell(binary.LittleEndian.Uint64(ns)), grid.Side(ns[8] &^ highWordBit), word}
}

// All yields them in order.
func (ns Notices) All(yield func(Notice) bool) {
	for i := 0; i < ns.Len() && yield(ns.At(i)); i++ {
	}
}

// noticesIn returns what a step has to tell this region's ranges, and what is added to the sides of its words.
func (s *Server) noticesIn(step *leasepb.Step) (Notices, grid.Side) {
	if event.Region(step.Region) == s.env.Self().Region {
		return step.Notices, 0
	}
	return step.Summary, borrowedSide
}

// address gives each range the notices of an entry that concern it. Unless only is nil, it leaves out the ranges that are not marked there.
func (s *Server) address(entry *split, only []bool) {
	bytes := 0
	for _, step := range entry.steps {
		notices, _ := s.noticesIn(step)
		bytes += len(notices)
	}
	if bytes == 0 {
		return
	}
	entry.notices = make([]Notices, s.cluster.Ranges)
	usual := (grid.Sides*bytes/noticeBytes/s.cluster.Ranges*5/4 + 2) * noticeBytes
	give := func(r event.Range, n Notice) {
		if only == nil || only[r] {
			if entry.notices[r] == nil {
				entry.notices[r] = slices.Grow(entry.notices[r], usual)
			}
			entry.notices[r] = n.Append(entry.notices[r])
		}
	}
	for _, step := range entry.steps {
		notices, origin := s.noticesIn(step)
		for n := range notices.All {
			if n.Side > grid.Sides {
				for r := range event.Range(s.cluster.Ranges) {
					give(r, n)
				}
				continue
			}
			for neighbour, side := range grid.Neighbours(n.Cell) {
				give(s.cluster.RangeOf(neighbour), Notice{neighbour, side | origin, n.Word})
			}
		}
	}
}
