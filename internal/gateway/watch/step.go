package watch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// packedStep is a step as followers are sent it. It is encoded once for them all, and never changes.
type packedStep struct {
	*leasepb.Step // as the log has it
	node          string
	watermark     event.Millis
	claim         zone.Table
	afresh        bool

	date  event.Millis // the latest of the rows, from which they count back
	index []row        // in order of cell
	rows  []byte       // see docs/formats/mirror.md. No row depends on another, so any of them may be sent alone
}

type row struct {
	cell       event.Cell
	zoneTerm   zone.Term
	start, end uint32 // in packedStep.rows
}

func pack(logged *leasepb.Step, parsed *board.Step) *packedStep {
	const usualRowBytes = 24
	count := len(parsed.Restated) + len(parsed.Published)
	s := &packedStep{Step: logged, node: parsed.Node, watermark: parsed.Watermark, claim: parsed.Claim, afresh: parsed.Afresh, date: parsed.Date(),
		index: make([]row, 0, count), rows: make([]byte, 0, count*usualRowBytes)}
	for i := range parsed.Restated {
		s.date = max(s.date, parsed.Restated[i].Published)
	}
	for _, list := range [...][]board.Dated{parsed.Restated, parsed.Published} {
		for i := range list {
			q, start := &list[i], len(s.rows)
			for _, v := range [...]uint64{uint64(q.Cell.For(0)), uint64(q.ZoneTerm), q.Version, uint64(s.date - q.Published),
				uint64(q.Value), uint64(q.Previous), q.Demand, q.Supply, q.Policy, q.Cap} {
				s.rows = binary.AppendUvarint(s.rows, v)
			}
			s.index = append(s.index, row{q.Cell, q.ZoneTerm, uint32(start), uint32(len(s.rows))})
		}
	}
	slices.SortFunc(s.index, func(a, b row) int { return compareRow(a, b.cell) })
	return s
}

func compareRow(r row, cell event.Cell) int { return cmp.Compare(r.cell, cell) }

func (s *packedStep) memoryBytes() int64 {
	const overhead, bytesPerRow = 400, 24
	return int64(overhead + len(s.Body) + cap(s.rows) + cap(s.index)*bytesPerRow)
}
