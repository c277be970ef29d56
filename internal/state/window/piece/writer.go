package piece

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/column"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

const (
	// GroupCells and groupItems bound a group, and so what a read of one cell must decode. A cell with more
	// items than that has several groups, which are its alone.
	GroupCells = 128
	groupItems = 2048
)

// Fits reports whether a group of so many cells, with so many items in all, may take a cell that has more.
func Fits(cells, items, more int) bool {
	return cells == 0 || cells < GroupCells && items+more <= groupItems
}

// The sets of items. The first are the runs of each role.
const (
	Pings = Roles + iota
	// The rest are all amounts, and are kept apart only so that their columns are narrow.
	Sums    // counts that were added up by cell and second as they came
	Singles // other counts
	Fares
	Sets
)

// Items is one set of a group, as columns in order of cell.
//
// A run says that an actor was seen in two seconds. Sightings in between are left out: no window is short enough to hold only those.
type Items struct {
	Cells  []uint64 // places among the group's cells
	Values []uint64 // an actor, or an amount
	Times  []uint64 // a run's last second, a ping's Moment, or an amount's second
	Tags   []uint64 // by how much a run's last second follows its first, or an amount's Label
}

// Label says what an amount adds to.
type Label uint8

// The low bits of a Label are the kind, and the next is the region.
const (
	Echo Label = 1 << (3 + iota)
	Cents
	// Untotalled marks an amount that counts in its second, and is in the group's Totals already.
	Untotalled
)

// LabelOf returns the Label for a place in Counts.
func LabelOf(origin event.Origin, field int) Label {
	return Label(field&3) | Label(origin&3)<<2 | Label(field&4)<<2
}

// Origin returns that of the amount's events. An echo counts only in the totals.
func (l Label) Origin() event.Origin { return event.Origin(l >> 2 & 3) }

// Field returns the amount's place in Counts.
func (l Label) Field() int { return min(int(l&3|l>>2&4), Fare) }

// Add appends an item.
func (it *Items) Add(cell int, value, time, tag uint64) {
	it.Cells = append(it.Cells, uint64(cell))
	it.Values = append(it.Values, value)
	it.Times = append(it.Times, time)
	it.Tags = append(it.Tags, tag)
}

// Resize makes room for so many items, which have any values.
func (it *Items) Resize(n int) {
	for _, values := range it.columns() {
		*values = slices.Grow((*values)[:0], n)[:n]
	}
}

func (it *Items) columns() [4]*[]uint64 {
	return [...]*[]uint64{&it.Cells, &it.Values, &it.Times, &it.Tags}
}

// Reset empties the Items, and keeps their memory.
func (it *Items) Reset() { *it = it.slice(0, 0) }

func (it *Items) slice(from, to int) Items {
	return Items{it.Cells[from:to], it.Values[from:to], it.Times[from:to], it.Tags[from:to]}
}

// Group is what a piece adds to some cells.
type Group struct {
	Cells  []event.Cell  // in rising order
	Totals []layer.Tally // in order of TotalsPlace
	Items  [Sets]Items
}

// Reset empties the Group, and keeps its memory.
func (g *Group) Reset() {
	g.Cells, g.Totals = g.Cells[:0], g.Totals[:0]
	for set := range g.Items {
		g.Items[set].Reset()
	}
}

// Writer builds one piece.
type Writer struct {
	meta                 Meta
	bodies, cells, table []byte
	first                event.Cell // of the last group
	steps                []uint64
}

// NewWriter starts a piece of about size bytes. It works out meta's Earliest and Latest itself.
func NewWriter(meta Meta, size int) *Writer {
	meta.Earliest, meta.Latest = math.MaxUint32, 0
	return &Writer{meta: meta, bodies: make([]byte, 0, size)}
}

// Add writes a group whose cells are greater than all before, and each of which Fits.
func (w *Writer) Add(g *Group) {
	totals := layer.Append(nil, g.Totals, 0)
	for from, more := 0, true; more; from += groupItems {
		bodyAt, cellsAt := len(w.bodies), len(w.cells)
		w.writeCells(g.Cells)
		w.bodies = append(binary.AppendUvarint(w.bodies, uint64(len(totals))), totals...)
		totals, more = nil, false
		for set := range g.Items {
			n := len(g.Items[set].Cells)
			w.writeItems(set, g.Items[set].slice(min(from, n), min(from+groupItems, n)))
			more = more || n > from+groupItems
		}
		if more && len(g.Cells) > 1 || len(g.Cells) > GroupCells {
			panic("piece: a group holds more than fits")
		}
		w.table = appendUvarints(w.table, uint64(g.Cells[0]-w.first), uint64(len(w.cells)-cellsAt), uint64(len(w.bodies)-bodyAt))
		w.first = g.Cells[0]
	}
}

// writeCells leaves out the first, which the skip table has, and the low bits in which all agree.
func (w *Writer) writeCells(cells []event.Cell) {
	var differ event.Cell
	for _, cell := range cells {
		differ |= cell ^ cells[0]
	}
	shift := bits.TrailingZeros64(uint64(differ)) % 64
	w.cells = append(w.cells, byte(shift))
	for i := 1; i < len(cells); i++ {
		w.cells = binary.AppendUvarint(w.cells, uint64(cells[i]-cells[i-1])>>shift)
	}
}

func (w *Writer) writeItems(set int, items Items) {
	if w.bodies = binary.AppendUvarint(w.bodies, uint64(len(items.Cells))); len(items.Cells) == 0 {
		return
	}
	w.steps = slices.Grow(w.steps[:0], len(items.Cells))[:len(items.Cells)]
	steps, cells, tags := w.steps[:len(items.Times)], items.Cells[:len(items.Times)], items.Tags[:len(items.Times)]
	cell, least, greatest, lengths := uint64(0), uint64(math.MaxUint64), uint64(0), lengthMask(set)
	for i, time := range items.Times {
		steps[i], cell = cells[i]-cell, cells[i]
		least, greatest = min(least, time-tags[i]&lengths), max(greatest, time)
	}
	if set == Pings {
		least, greatest = uint64(Moment(least).Second()), uint64(Moment(greatest).Second())
	}
	w.meta.Earliest, w.meta.Latest = min(w.meta.Earliest, event.Second(least)), max(w.meta.Latest, event.Second(greatest))
	for _, values := range [...][]uint64{steps, items.Values, items.Times, items.Tags} {
		w.bodies = column.Append(w.bodies, values)
	}
}

// lengthMask keeps the tags of a set if they are lengths.
func lengthMask(set int) uint64 {
	if set < Roles {
		return math.MaxUint64
	}
	return 0
}

// Finish returns the piece, and what Open needs to know of it.
func (w *Writer) Finish() (data []byte, meta Meta) {
	data = append(w.bodies, w.cells...)
	w.meta.footer = int64(len(data))
	return append(append(data, w.meta.Note()...), w.table...), w.meta
}

// AppendTo appends the counts that are not zero, as the totals of a group's cell i.
func (t *Totals) AppendTo(dst []layer.Tally, i int) []layer.Tally {
	for shard := range t {
		for field, n := range &t[shard] {
			if n != 0 {
				dst = append(dst, layer.Tally{Place: TotalsPlace(i, shard, field), Amount: int64(n)})
			}
		}
	}
	return dst
}
