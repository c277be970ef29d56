package feed

import (
	"encoding/binary"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
)

// Notice is a word about a cell, for its neighbours. A step has it once, under the cell's own name. The feed
// hands it to the ranges of the cells around, in that region, with their events: so it takes no message of its own.
type Notice struct {
	Cell event.Cell
	Side grid.Side // of Cell, at which the one lies that the word is about
	Word uint16
}

const noticeBytes = 11

// Append packs n.
func (n Notice) Append(packed []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(binary.LittleEndian.AppendUint64(packed, uint64(n.Cell)), byte(n.Side)), n.Word)
}

// Notices is what Append has packed.
type Notices []byte

// Len returns their number.
func (ns Notices) Len() int { return len(ns) / noticeBytes }

// At returns one of them.
func (ns Notices) At(i int) Notice {
	ns = ns[i*noticeBytes:][:noticeBytes]
	return Notice{event.Cell(binary.LittleEndian.Uint64(ns)), grid.Side(ns[8]), binary.LittleEndian.Uint16(ns[9:])}
}

// All yields them in order.
func (ns Notices) All(yield func(Notice) bool) {
	for i := 0; i < ns.Len() && yield(ns.At(i)); i++ {
	}
}

// address gives each range the notices of an entry that concern it. Unless only is nil, it leaves out the ranges that are not marked there.
func (s *Server) address(entry *split, only []bool) {
	bytes := 0
	for _, step := range entry.steps {
		bytes += len(step.Notices)
	}
	if bytes == 0 {
		return
	}
	entry.notices = make([]Notices, s.cluster.Ranges)
	usual := (grid.Sides*bytes/noticeBytes/s.cluster.Ranges*5/4 + 2) * noticeBytes
	for _, step := range entry.steps {
		if event.Region(step.Region) != s.env.Self().Region {
			continue
		}
		for n := range Notices(step.Notices).All {
			for neighbour, side := range grid.Neighbours(n.Cell) {
				if r := neighbour.Range(s.cluster.Ranges); only == nil || only[r] {
					if entry.notices[r] == nil {
						entry.notices[r] = slices.Grow(entry.notices[r], usual)
					}
					entry.notices[r] = Notice{neighbour, side, n.Word}.Append(entry.notices[r])
				}
			}
		}
	}
}
