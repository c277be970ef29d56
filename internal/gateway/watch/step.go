package watch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// packedStep is a step as followers are sent it. It is encoded once for them all, and never changes.
type packedStep struct {
	*leasepb.Step            // as the log has it
	head          board.Step // without its quotes
	restates      bool       // it has earlier steps' publications
	since         round      // the first whose warrants speak for it

	date     event.Millis // the latest of the rows, from which they count back
	products uint64       // a bit for each that has a row
	fine     []event.Cell // those with a row that is not in whole tenths
	labels   []string     // the first is empty
	index    []row        // in order of cell
	rows     []byte       // see docs/formats/mirror.md. No row depends on another, so any of them may be sent alone
}

type row struct {
	cell       event.Cell
	start, end uint32 // in packedStep.rows
	label      uint32 // in packedStep.labels
}

// spareRows keeps the memory in which rows are written before their size is known.
var spareRows = sync.Pool{New: func() any { return new([]byte) }}

func pack(logged *leasepb.Step, parsed *board.Step) *packedStep {
	s := &packedStep{Step: logged, restates: len(parsed.Restated) > 0, date: parsed.Date(),
		head:  board.Step{Region: parsed.Region, Node: parsed.Node, Commit: parsed.Commit, Watermark: parsed.Watermark, Whole: parsed.Whole, Claim: parsed.Claim, Afresh: parsed.Afresh},
		index: make([]row, 0, len(parsed.Restated)+len(parsed.Published))}
	for i := range parsed.Restated {
		s.date = max(s.date, parsed.Restated[i].Published)
	}
	spare := spareRows.Get().(*[]byte)
	defer spareRows.Put(spare)
	rows := (*spare)[:0]
	s.labels = []string{""}
	places := map[string]uint32{}
	for _, list := range [...][]board.Dated{parsed.Restated, parsed.Published} {
		for i := range list {
			q, start := &list[i], len(rows)
			for _, v := range [...]uint64{uint64(q.Cell.For(0)), uint64(q.ZoneTerm), q.Version, uint64(s.date - q.Published),
				uint64(q.Value.Code()), uint64(q.Previous.Code()), q.Demand, q.Supply, q.Policy, q.Cap} {
				rows = binary.AppendUvarint(rows, v)
			}
			if q.Label != "" && places[q.Label] == 0 {
				places[q.Label], s.labels = uint32(len(s.labels)), append(s.labels, q.Label)
			}
			s.index = append(s.index, row{q.Cell, uint32(start), uint32(len(rows)), places[q.Label]})
			if !q.Value.InTenths() || !q.Previous.InTenths() {
				s.fine = append(s.fine, q.Cell)
			}
			s.products |= 1 << q.Cell.Product()
		}
	}
	*spare = rows
	s.rows = slices.Clone(rows)
	slices.SortFunc(s.index, func(a, b row) int { return compareRow(a, b.cell) })
	return s
}

func (s *packedStep) zoneTerm(r row) zone.Term {
	_, cellBytes := binary.Uvarint(s.rows[r.start:])
	term, _ := binary.Uvarint(s.rows[int(r.start)+cellBytes:])
	return zone.Term(term)
}

func compareRow(r row, cell event.Cell) int { return cmp.Compare(r.cell, cell) }

func (s *packedStep) memoryBytes() int64 {
	const overhead, bytesPerRow = 500, 24
	return int64(overhead + len(s.Body) + cap(s.rows) + cap(s.index)*bytesPerRow + cap(s.fine)*8)
}

// Step is the part of a step that is for one follower.
type Step struct {
	*packedStep
	picked    []row
	watermark event.Millis
	holder    reign // under whom it is given, who may have inherited it
	void      event.Millis
}

// meets reports whether two steps have a cell in common.
func (s Step) meets(other *Step) bool {
	return slices.ContainsFunc(s.picked, func(r row) bool {
		_, found := slices.BinarySearchFunc(other.picked, r.cell, compareRow)
		return found
	})
}

// InTenths reports whether all the step's prices are whole tenths.
func (s Step) InTenths() bool {
	return !slices.ContainsFunc(s.fine, func(cell event.Cell) bool {
		_, picked := slices.BinarySearchFunc(s.picked, cell, compareRow)
		return picked
	})
}

// Packed returns the step as mirrors read it: in one part for each label.
func (s Step) Packed() (parts []*apiv1.MirrorUpdate_Step) {
	add := func(label uint32, rows []byte) *apiv1.MirrorUpdate_Step {
		part := &apiv1.MirrorUpdate_Step{OwnerRegion: event.Region(s.Region).String(), OwnerNode: s.holder.node, RangeTerm: uint32(s.holder.term),
			WatermarkMs: int64(s.watermark), DateMs: int64(s.date), Rows: rows, VoidMs: int64(s.void)}
		if parts = append(parts, part); label != 0 {
			part.Label = &s.labels[label]
		}
		return part
	}
	if len(s.labels) == 1 && len(s.picked) == len(s.index) {
		add(0, s.rows)
		return parts
	}
	byLabel, room := make([]*apiv1.MirrorUpdate_Step, len(s.labels)), len(s.rows)*len(s.picked)/len(s.index)/max(len(s.labels)-1, 1)
	for _, row := range s.picked {
		if byLabel[row.label] == nil {
			byLabel[row.label] = add(row.label, make([]byte, 0, room))
		}
		part := byLabel[row.label]
		part.Rows = append(part.Rows, s.rows[row.start:row.end]...)
	}
	return parts
}

// spareSteps keeps the memory of parsed steps, so that no stream holds on to that of its largest.
var spareSteps = sync.Pool{New: func() any { return new(board.Step) }}

// MemoryBytes returns about how much a stream keeps alive while it sends the step's Publications.
func (s Step) MemoryBytes() int {
	return int(s.memoryBytes()) + len(s.index)*int(unsafe.Sizeof(board.Dated{}))
}

// Publications yields the step in full.
func (s Step) Publications(yield func(Publication) bool) {
	parsed := spareSteps.Get().(*board.Step)
	defer spareSteps.Put(parsed)
	if err := parsed.Parse(s.Step); err != nil {
		panic("watch: a step that was packed can't be parsed")
	}
	parsed.Watermark, parsed.Term, parsed.Node = s.watermark, s.holder.term, s.holder.node
	for _, list := range [...][]board.Dated{parsed.Restated, parsed.Published} {
		for i := range list {
			if _, picked := slices.BinarySearchFunc(s.picked, list[i].Cell, compareRow); !picked {
				continue
			}
			p := publicationOf(parsed, &list[i])
			if p.Void = s.void; !yield(p) {
				return
			}
		}
	}
}
