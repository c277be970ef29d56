package piece

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/column"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

// maxReadAhead bounds what a Reader that is walking a piece asks for at once.
const maxReadAhead = 256 << 10

// skip is a row of the skip table.
type skip struct {
	first       event.Cell
	cells, body span
}

// span is the bytes [start, end) of a piece.
type span struct{ start, end int64 }

// Reader reads a piece a group at a time. After any error it finds nothing more, and Err returns the error.
// What its methods return is valid until the same method is called again. The zero Reader has no groups.
type Reader struct {
	file  io.ReaderAt
	meta  Meta
	table []skip
	err   error

	cellBytes, bodyBytes buffer

	// Of the group that was read last.
	cells  []event.Cell
	totals []byte
	items  [Sets]packedItems

	tallies  []layer.Tally
	unpacked Items
	chosen   Items // a part of unpacked
}

type packedItems struct {
	n       int
	columns [4]column.Column
}

// buffer holds bytes of one section of the piece.
type buffer struct {
	bytes []byte
	start int64
}

// Open reads the skip table of a piece of that size. It keeps the Reader's memory.
func (r *Reader) Open(file io.ReaderAt, size int64, meta Meta) *Reader {
	r.file, r.meta, r.table, r.err = file, meta, r.table[:0], nil
	r.cellBytes.bytes, r.bodyBytes.bytes = r.cellBytes.bytes[:0], r.bodyBytes.bytes[:0]
	footer := byteReader{rest: r.read(&r.cellBytes, span{meta.footer, size}, size)}
	stored := footer.meta()
	var row skip
	for len(footer.rest) > 0 && !footer.bad {
		row.first += event.Cell(footer.upTo(math.MaxUint64 - uint64(row.first)))
		row.cells = span{row.cells.end, row.cells.end + int64(footer.upTo(uint64(meta.footer-row.cells.end)))}
		row.body = span{row.body.end, row.body.end + int64(footer.upTo(uint64(meta.footer-row.body.end)))}
		r.table = append(r.table, row)
	}
	for i := range r.table { // the cells follow the bodies
		r.table[i].cells.start += row.body.end
		r.table[i].cells.end += row.body.end
	}
	if footer.bad || stored != meta || row.cells.end+row.body.end != meta.footer {
		r.fail(ErrMalformed)
	}
	return r
}

// Err returns the first error met.
func (r *Reader) Err() error { return r.err }

func (r *Reader) fail(err error) bool {
	if r.err == nil {
		r.err = fmt.Errorf("piece %d: %w", r.meta.Sequence, err)
	}
	r.table, r.cells, r.totals, r.items = r.table[:0], r.cells[:0], nil, [Sets]packedItems{}
	return false
}

// read returns some bytes, with room after them for a column.Reader. It reads further ahead, but not past limit,
// the longer the spans have come in order. A buffer grows only as bytes arrive.
func (r *Reader) read(b *buffer, s span, limit int64) []byte {
	held := b.start + int64(len(b.bytes))
	if s.start >= s.end {
		r.fail(ErrMalformed)
		return nil
	}
	if s.start < b.start || s.end > held {
		end := s.end
		if b.start <= s.start && s.start <= held {
			end = max(end, min(s.start+min(4*int64(len(b.bytes)), maxReadAhead), limit))
		}
		b.bytes, b.start = b.bytes[:0], s.start
		for at := s.start; at < end; at = s.start + int64(len(b.bytes)) {
			have := len(b.bytes)
			want := int(min(end-at, int64(max(have, maxReadAhead))))
			b.bytes = slices.Grow(b.bytes, want+column.Overread)[:have+want]
			if n, err := r.file.ReadAt(b.bytes[have:], at); n < want {
				b.bytes = b.bytes[:0]
				r.fail(fmt.Errorf("reading at %d: %w", at, err))
				return nil
			}
		}
	}
	return b.bytes[s.start-b.start : s.end-b.start]
}

// Groups returns the number of groups.
func (r *Reader) Groups() int { return len(r.table) }

// GroupsOf returns the groups [from, to) that may hold a cell. If none can, from is still the first that may hold a greater one.
func (r *Reader) GroupsOf(cell event.Cell) (from, to int) {
	to = sort.Search(len(r.table), func(i int) bool { return r.table[i].first > cell })
	from = max(to-1, 0)
	for from > 0 && r.table[from-1].first == cell {
		from--
	}
	return from, to
}

// Cells returns a group's cells, in order. Only a cell that has groups to itself is in more than one.
func (r *Reader) Cells(group int) []event.Cell {
	if group >= len(r.table) {
		return nil
	}
	row := r.table[group]
	in := byteReader{rest: r.read(&r.cellBytes, row.cells, r.meta.footer)}
	shift, cell := in.upTo(63), row.first
	cells := append(r.cells[:0], cell)
	for len(in.rest) > 0 && !in.bad {
		step := event.Cell(in.upTo(^uint64(cell)>>shift) << shift)
		in.bad = in.bad || step == 0
		cell += step
		cells = append(cells, cell)
	}
	if r.cells = cells; in.bad || len(cells) > GroupCells || group+1 < len(r.table) && cell > r.table[group+1].first {
		r.fail(ErrMalformed)
	}
	return r.cells
}

// Read readies Totals and Items for the group whose Cells were asked for last, and reports whether it could.
func (r *Reader) Read(group int) bool {
	if group >= len(r.table) {
		return false
	}
	in := byteReader{rest: r.read(&r.bodyBytes, r.table[group].body, r.table[0].cells.start)}
	r.totals = in.section()
	for set := range r.items {
		items := &r.items[set]
		items.n = int(in.upTo(groupItems))
		columns := column.Reader{Rest: in.rest, Bad: in.bad}
		for i := range items.columns {
			items.columns[i] = columns.Next(items.n)
		}
		in.rest, in.bad = columns.Rest, columns.Bad
	}
	return !in.bad && len(in.rest) == 0 || r.fail(ErrMalformed)
}

// Totals returns what the group adds to its cells' totals besides its amounts, by TotalsPlace.
func (r *Reader) Totals() []layer.Tally {
	var sound bool
	r.tallies, sound = layer.Decode(r.tallies[:0], r.totals, 0)
	outside := func(t layer.Tally) bool {
		return CellOf(t.Place) >= len(r.cells) || t.Place%(1<<totalsShift) > TotalsPlace(0, Both, Fare)
	}
	if !sound || slices.ContainsFunc(r.tallies, outside) {
		r.fail(ErrMalformed)
		return nil
	}
	return r.tallies
}

// Items returns one of the group's sets.
func (r *Reader) Items(set int) *Items { return r.ItemsOf(set, 0, len(r.cells)) }

// ItemsOf returns what a set has of the group's cells in the places [from, to).
func (r *Reader) ItemsOf(set, from, to int) *Items {
	packed, all := &r.items[set], &r.unpacked
	all.Resize(packed.n)
	packed.columns[0].Unpack(all.Cells, 0)
	var cell, steps uint64
	for i, step := range all.Cells {
		cell += step
		steps |= step
		all.Cells[i] = cell
	}
	start, _ := slices.BinarySearch(all.Cells, uint64(from))
	n, _ := slices.BinarySearch(all.Cells[start:], uint64(to))
	for i, values := range [...][]uint64{all.Values, all.Times, all.Tags} {
		packed.columns[1+i].Unpack(values[start&^7:start+n], start&^7)
	}
	r.chosen = all.slice(start, start+n)
	if steps >= GroupCells || packed.n > 0 && cell >= uint64(len(r.cells)) || !r.withinBounds(set, &r.chosen) {
		r.fail(ErrMalformed)
		r.chosen.Reset()
	}
	return &r.chosen
}

// withinBounds checks the times and the tags of some of a set's items.
func (r *Reader) withinBounds(set int, items *Items) bool {
	least, greatest, greatestTag := uint64(r.meta.Earliest), uint64(r.meta.Latest), uint64(MaxRun)
	if set == Pings {
		least, greatest, greatestTag = uint64(Start(r.meta.Earliest)), uint64(Start(r.meta.Latest+1)-1), 0
	}
	if set >= Sums {
		greatestTag = 2*uint64(Untotalled) - 1
	}
	var outside uint64 // the top bit is set by a number that is too large, or a difference that is negative
	mask, tags := lengthMask(set), items.Tags[:len(items.Times)]
	for i, time := range items.Times {
		outside |= time | (greatest - time) | tags[i] | (greatestTag - tags[i]) | (time - tags[i]&mask - least)
	}
	return outside>>63 == 0
}
