package history

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/history/historypb"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// A block ends with the cell that brings it to so many rows. Each has Huffman tables of its own, and a read of one cell decodes a whole block.
const blockRows = 8192

// writer makes a segment that is in order of cell. A cell's records keep their order.
//
// Each record is first staged as varints, in the order of its coming. A counting sort then deals those into columns.
type writer struct {
	nodes   []string
	origins []origin
	places  map[origin]uint32 // in origins; by all but published
	last    origin
	place   uint32 // of last

	slots  map[event.Cell]uint32
	cells  []cellState // by slot
	rows   []stagedRow
	staged []byte
}

// cellState has a cell's last record, from which its next row differs.
type cellState struct {
	cell                    event.Cell
	demand, supply, version uint64
	value                   rule.Hundredths
	rows                    uint32
}

type stagedRow struct {
	slot uint32
	sortedRow
}

type sortedRow struct {
	origin uint32
	offset uint32 // in writer.staged
}

var spareWriters = sync.Pool{New: func() any { return &writer{places: map[origin]uint32{}, slots: map[event.Cell]uint32{}} }}

func newWriter() *writer {
	w := spareWriters.Get().(*writer)
	clear(w.places)
	clear(w.slots)
	*w = writer{places: w.places, slots: w.slots, cells: w.cells[:0], rows: w.rows[:0], staged: w.staged[:0]}
	return w
}

func (w *writer) placeOf(r *Record) uint32 {
	o := &w.last
	if len(w.nodes) > 0 && o.commit == r.Commit && o.epoch == r.Epoch && o.watermark == r.Watermark && o.Basis == r.Basis && o.region == r.Region &&
		o.restated == r.Restated && o.reaffirmed == r.Reaffirmed && o.receipts == (r.Receipt != "") && w.nodes[o.node] == r.Node {
		return w.place
	}
	node := slices.Index(w.nodes, r.Node)
	if node < 0 {
		node = len(w.nodes)
		w.nodes = append(w.nodes, r.Node)
	}
	*o = origin{Basis: r.Basis, epoch: r.Epoch, commit: r.Commit, watermark: r.Watermark, node: uint32(node), region: r.Region, restated: r.Restated,
		reaffirmed: r.Reaffirmed, receipts: r.Receipt != ""}
	var known bool
	if w.place, known = w.places[*o]; !known {
		w.place = uint32(len(w.origins))
		w.places[*o] = w.place
		w.origins = append(w.origins, *o)
		w.origins[w.place].published = r.Published
	}
	return w.place
}

func (w *writer) add(r *Record) {
	slot, known := w.slots[r.Cell]
	if !known {
		slot = uint32(len(w.cells))
		w.slots[r.Cell] = slot
		w.cells = append(doubled(w.cells, 1), cellState{cell: r.Cell})
	}
	c, place := &w.cells[slot], w.placeOf(r)
	w.rows = append(doubled(w.rows, 1), stagedRow{slot, sortedRow{place, uint32(len(w.staged))}})
	move, late := zigzag(int64(r.Value.Code())-int64(r.Previous.Code()))<<flagBits, r.Published-w.origins[place].published
	if r.Previous != c.value || r.Version != c.version+1 {
		move |= flagBreak
	}
	if late != 0 {
		move |= flagTime
	}
	const usualRowBytes = 32
	row := binary.AppendUvarint(doubled(w.staged, usualRowBytes), move)
	row = binary.AppendUvarint(binary.AppendUvarint(row, zigzag(int64(r.Demand-c.demand))), zigzag(int64(r.Supply-c.supply)))
	if move&flagBreak != 0 {
		row = binary.AppendUvarint(binary.AppendUvarint(row, uint64(r.Previous.Code())), r.Version)
	}
	if move&flagTime != 0 {
		row = binary.AppendVarint(row, int64(late))
	}
	if r.Receipt != "" {
		row = append(binary.AppendUvarint(row, uint64(len(r.Receipt))), r.Receipt...)
	}
	w.staged = row
	c.demand, c.supply = r.Demand, r.Supply
	c.version, c.value = r.Version, r.Value
	c.rows++
}

// doubled makes room for n more elements. Since append grows a large slice by only a quarter, it would copy each element five times.
func doubled[E any](s []E, n int) []E {
	if cap(s)-len(s) >= n {
		return s
	}
	return append(make([]E, 0, 2*len(s)+n), s...)
}

// finish ends the use of the writer.
func (w *writer) finish() []byte {
	defer spareWriters.Put(w)
	index := &historypb.Index{Nodes: w.nodes, Columnar: true}
	ranks := w.sortOrigins(index)
	order, rows := w.sortRows()
	var differing uint64
	for _, key := range order {
		differing |= uint64(key.Cell ^ order[0].Cell)
	}
	index.Shift = uint32(bits.TrailingZeros64(differing)) % 64

	blocks := make([]byte, 0, len(w.staged))
	block, scratch, filled := new(columns), new(huff0.Scratch), uint32(0)
	for i, key := range order {
		var gap uint64
		if filled == 0 {
			index.FirstCells = append(index.FirstCells, uint64(key.Cell))
		} else {
			gap = uint64(key.Cell-order[i-1].Cell) >> index.Shift
		}
		n := w.cells[key.Index].rows
		block.put(fieldCellGap, gap)
		w.deal(block, rows[:n], ranks)
		rows = rows[n:]
		if filled += n; filled >= blockRows || i == len(order)-1 {
			blocks = block.drain(blocks, scratch)
			index.Ends = append(index.Ends, uint32(len(blocks)))
			filled = 0
		}
	}
	head, err := proto.Marshal(index)
	if err != nil {
		panic(err)
	}
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(head))), head, blocks)
}

// sortOrigins stores the origins by region and commit time, so that a cell's rows go through them in short strides. It returns where each went.
func (w *writer) sortOrigins(index *historypb.Index) (ranks []int64) {
	places := make([]int, len(w.origins))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(i, j int) int {
		a, b := &w.origins[i], &w.origins[j]
		return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.commit, b.commit), i-j)
	})
	ranks = make([]int64, len(places))
	sorted := make([]origin, len(places))
	for rank, place := range places {
		ranks[place] = int64(rank)
		if sorted[rank] = w.origins[place]; sorted[rank].reaffirmed {
			index.Reaffirmed = append(index.Reaffirmed, uint32(rank))
		}
	}
	index.Origins = packOrigins(sorted)
	packLabels(sorted, index)
	return ranks
}

// sortRows returns the cells in order, each with its slot, and their rows in that order.
func (w *writer) sortRows() ([]window.CellKey, []sortedRow) {
	order := make([]window.CellKey, len(w.cells))
	for slot := range w.cells {
		order[slot] = window.CellKey{Cell: w.cells[slot].cell, Index: uint32(slot)}
	}
	window.SortCells(order)
	next, total := make([]uint32, len(w.cells)), uint32(0)
	for _, key := range order {
		next[key.Index] = total
		total += w.cells[key.Index].rows
	}
	sorted := make([]sortedRow, len(w.rows))
	for _, row := range w.rows {
		sorted[next[row.slot]] = row.sortedRow
		next[row.slot]++
	}
	return order, sorted
}

// deal puts one cell's rows in a block's columns.
func (w *writer) deal(block *columns, rows []sortedRow, ranks []int64) {
	block.put(fieldRows, uint64(len(rows)))
	var rank int64
	demand, supply := fieldFirstDemand, fieldFirstSupply
	for _, r := range rows {
		block.put(fieldOrigin, zigzag(ranks[r.origin]-rank))
		rank = ranks[r.origin]
		row := w.staged[r.offset:]
		flags := row[0]
		row = block.move(supply, block.move(demand, block.move(fieldMove, row)))
		demand, supply = fieldDemand, fieldSupply
		if flags&flagBreak != 0 {
			row = block.move(fieldVersion, block.move(fieldPrevious, row))
		}
		if flags&flagTime != 0 {
			row = block.move(fieldTime, row)
		}
		if w.origins[r.origin].receipts {
			n, _ := binary.Uvarint(row)
			receipt := block.move(fieldReceiptLength, row)[:n]
			block[receiptColumn] = append(block[receiptColumn], receipt...)
		}
	}
}
