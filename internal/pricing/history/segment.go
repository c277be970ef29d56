package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history/historypb"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	anyCell      event.Cell = 0
	blockBytes              = 4 << 10
	queueRecords            = 64
)

// origin is what the records of one step have in common, as a rule.
type origin struct {
	board.Basis
	epoch                        lease.Epoch
	commit, watermark, published event.Millis
	node                         uint32
	region                       event.Region
	restated, reaffirmed         bool
	receipts                     bool // each row ends with one
}

// row is the rest of a record. It is written as its difference from the cell's last.
type row struct {
	origin                  int64
	demand, supply, version uint64
	value                   rule.Tenths
}

// A row has these flags unless it merely goes on from the last, at its origin's time.
const (
	flagBreak = 1 << iota
	flagTime
	flagBits = iota
)

// writer makes a segment that is in order of cell. A cell's records keep their order.
type writer struct {
	nodes   []string
	origins []origin
	places  map[origin]int64 // in origins; by all but published
	last    origin
	place   int64 // of last

	slots map[event.Cell]int32
	cells []cellRows
	queue []queued
}

type cellRows struct {
	cell event.Cell
	last row
	rows []byte
}

func newWriter() *writer {
	return &writer{places: map[origin]int64{}, slots: map[event.Cell]int32{}}
}

func (w *writer) placeOf(r *Record) int64 {
	o := origin{Basis: r.Basis, epoch: r.Epoch, commit: r.Commit, watermark: r.Watermark, node: w.last.node, region: r.Region, restated: r.Restated,
		reaffirmed: r.Reaffirmed, receipts: r.Receipt != ""}
	if len(w.nodes) == 0 || w.nodes[o.node] != r.Node {
		if !slices.Contains(w.nodes, r.Node) {
			w.nodes = append(w.nodes, r.Node)
		}
		o.node = uint32(slices.Index(w.nodes, r.Node))
	}
	if o != w.last {
		var known bool
		w.last = o
		if w.place, known = w.places[o]; !known {
			w.place, w.places[o] = int64(len(w.origins)), int64(len(w.origins))
			o.published = r.Published
			w.origins = append(w.origins, o)
		}
	}
	return w.place
}

// queued is a record on its way to its cell's rows.
type queued struct {
	row
	cell     event.Cell
	slot     int32
	previous rule.Tenths
	late     event.Millis // after its origin's time
	receipt  rule.Receipt
}

func (w *writer) add(r *Record) {
	w.queue = append(w.queue, queued{})
	q := &w.queue[len(w.queue)-1]
	q.origin, q.demand, q.supply, q.version, q.value = w.placeOf(r), r.Demand, r.Supply, r.Version, r.Value
	q.cell, q.previous, q.late, q.receipt = r.Cell, r.Previous, r.Published-w.origins[q.origin].published, r.Receipt
	if len(w.queue) == queueRecords {
		w.flush()
	}
}

// flush takes the queue through each stage together, so that the cache misses overlap.
func (w *writer) flush() {
	var lines [queueRecords]unsafe.Pointer
	for i := range w.queue {
		w.queue[i].slot = w.slotFor(w.queue[i].cell)
	}
	for i := range w.queue {
		rows := w.cells[w.queue[i].slot].rows
		lines[i] = unsafe.Add(unsafe.Pointer(unsafe.SliceData(rows)), max(len(rows)-1, 0))
	}
	arena.Prefetch(lines[:len(w.queue)])
	for i := range w.queue {
		w.cells[w.queue[i].slot].add(&w.queue[i])
	}
	w.queue = w.queue[:0]
}

func (w *writer) slotFor(cell event.Cell) int32 {
	slot, known := w.slots[cell]
	if !known {
		const usualBytes = 48
		slot = int32(len(w.cells))
		w.slots[cell], w.cells = slot, append(w.cells, cellRows{cell: cell, rows: make([]byte, 0, usualBytes)})
	}
	return slot
}

func (c *cellRows) add(q *queued) {
	head := (q.origin - c.last.origin) << flagBits
	if q.previous != c.last.value || q.version != c.last.version+1 {
		head |= flagBreak
	}
	if q.late != 0 {
		head |= flagTime
	}
	rows := binary.AppendUvarint(binary.AppendVarint(c.rows, head), uint64(q.value))
	rows = binary.AppendVarint(binary.AppendVarint(rows, int64(q.demand-c.last.demand)), int64(q.supply-c.last.supply))
	if head&flagBreak != 0 {
		rows = binary.AppendUvarint(binary.AppendUvarint(rows, uint64(q.previous)), q.version)
	}
	if head&flagTime != 0 {
		rows = binary.AppendVarint(rows, int64(q.late))
	}
	if q.receipt != "" {
		rows = append(binary.AppendUvarint(rows, uint64(len(q.receipt))), q.receipt...)
	}
	c.rows, c.last = rows, q.row
}

func (w *writer) finish() []byte {
	w.flush()
	order := make([]event.Cell, len(w.cells))
	var differing uint64
	size := 0
	for i := range w.cells {
		order[i] = w.cells[i].cell
		differing, size = differing|uint64(w.cells[i].cell^w.cells[0].cell), size+len(w.cells[i].rows)+8
	}
	index := &historypb.Index{Origins: packOrigins(w.origins), Nodes: w.nodes, Shift: uint32(bits.TrailingZeros64(differing)) % 64}
	for place, o := range w.origins {
		if o.reaffirmed {
			index.Reaffirmed = append(index.Reaffirmed, uint32(place))
		}
	}
	blocks, start := make([]byte, 0, size), 0
	slices.Sort(order)
	for i, cell := range order {
		c := &w.cells[w.slots[cell]]
		var gap uint64
		if len(blocks) == start {
			index.FirstCells = append(index.FirstCells, uint64(c.cell))
		} else {
			gap = uint64(cell-order[i-1]) >> index.Shift
		}
		blocks = append(binary.AppendUvarint(binary.AppendUvarint(blocks, gap), uint64(len(c.rows))), c.rows...)
		if len(blocks)-start >= blockBytes || i == len(w.cells)-1 {
			start, index.Ends = len(blocks), append(index.Ends, uint32(len(blocks)))
		}
	}
	head, err := proto.Marshal(index)
	if err != nil {
		panic(err)
	}
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(head))), head, blocks)
}

func packOrigins(origins []origin) (packed []byte) {
	var last origin
	for _, o := range origins {
		who := int64(o.node)<<3 | int64(o.region)<<1
		if o.restated {
			who |= 1
		}
		if o.receipts {
			who |= 4
		}
		for _, v := range [...]int64{who, int64(o.commit - last.commit), int64(o.commit - o.watermark), int64(o.commit - o.published),
			int64(o.epoch - last.epoch), int64(o.Policy - last.Policy), int64(o.Cap - last.Cap)} {
			packed = binary.AppendVarint(packed, v)
		}
		last = o
	}
	return packed
}

func unpackOrigins(index *historypb.Index) (origins []origin, _ error) {
	var o origin
	in := reader{rest: index.Origins}
	for len(in.rest) > 0 {
		who := in.signed()
		o.node, o.region, o.restated, o.receipts = uint32(who>>3), event.Region(who>>1&1), who&1 != 0, who&4 != 0
		o.commit += event.Millis(in.signed())
		o.watermark, o.published = o.commit-event.Millis(in.signed()), o.commit-event.Millis(in.signed())
		o.epoch, o.Policy, o.Cap = o.epoch+lease.Epoch(in.signed()), o.Policy+uint64(in.signed()), o.Cap+uint64(in.signed())
		if int(o.node) >= len(index.Nodes) {
			return nil, errMalformed
		}
		_, o.reaffirmed = slices.BinarySearch(index.Reaffirmed, uint32(len(origins)))
		origins = append(origins, o)
	}
	return origins, in.err
}

// each passes fn the records of one cell or of anyCell, which it may not keep. A cell's come in the order in which they were added.
func (s *segment) each(disk window.Disk, only event.Cell, fn func(*Record)) error {
	if s.data != nil {
		return s.eachByCell(bytes.NewReader(s.data), only, fn)
	}
	file := disk.Piece(s.ID)
	if s.level > 0 {
		return s.eachByCell(file, only, fn)
	}
	steps, err := s.steps(file)
	if err != nil {
		return err
	}
	return eachInSteps(steps, only, fn)
}

// steps reads a segment that has yet to be rewritten.
func (s *segment) steps(file io.ReaderAt) ([]*leasepb.Step, error) {
	data, err := s.read(file, 0, s.Size)
	steps := new(historypb.Steps)
	if err != nil || proto.Unmarshal(data, steps) != nil {
		return nil, cmp.Or(err, errMalformed)
	}
	return steps.Steps, nil
}

func eachInSteps(steps []*leasepb.Step, only event.Cell, fn func(*Record)) error {
	var step board.Step
	var r Record
	for _, raw := range steps {
		if err := step.Parse(raw); err != nil {
			return err
		}
		r.Region, r.Node, r.Commit = step.Region, step.Node, step.Commit
		eachClaimed(&step, only, fn)
		for i, list := range [...][]board.Dated{step.Restated, step.Published, step.Reaffirmed} {
			for j := range list {
				if q := &list[j]; only == anyCell || q.Cell == only {
					r.Publication, r.Restated, r.Reaffirmed = step.Publication(q), i != 1, i == 2
					fn(&r)
				}
			}
		}
	}
	return nil
}

// eachClaimed passes fn a step's claim. One that carries quotes or has exceptions is left out, since it covers zones that stay with their owner.
func eachClaimed(step *board.Step, only event.Cell, fn func(*Record)) {
	if len(step.Claim) == 0 || len(step.Carried) > 0 || step.Claim.OwnedBy(step.Region.Twin()) != nil {
		return
	}
	for _, z := range step.Claim.Zones() {
		claim := &Record{Region: step.Region, Node: step.Node, Commit: step.Commit, Restated: true}
		claim.Cell, claim.Epoch, claim.Published, claim.Watermark = claimOn(z), lease.EpochOf(step.Claim[z], step.Term), step.Commit, step.Watermark
		if only == anyCell || only == claim.Cell {
			fn(claim)
		}
	}
}

func (s *segment) read(file io.ReaderAt, from, to int64) ([]byte, error) {
	if from > to || to > s.Size {
		return nil, errMalformed
	}
	data := make([]byte, to-from)
	if n, err := file.ReadAt(data, from); n < len(data) {
		return nil, err
	}
	return data, nil
}

func (s *segment) readIndex(file io.ReaderAt) (index *historypb.Index, end int64, _ error) {
	const lengthBytes = 4
	data, err := s.read(file, 0, lengthBytes)
	if err == nil {
		end = lengthBytes + int64(binary.LittleEndian.Uint32(data))
		data, err = s.read(file, lengthBytes, end)
	}
	if index = new(historypb.Index); err == nil && (proto.Unmarshal(data, index) != nil || len(index.Ends) != len(index.FirstCells)) {
		err = errMalformed
	}
	return index, end, err
}

func (s *segment) eachByCell(file io.ReaderAt, only event.Cell, fn func(*Record)) error {
	index, start, err := s.readIndex(file)
	if err != nil {
		return err
	}
	origins, err := unpackOrigins(index)
	from, to := 0, len(index.Ends)
	if only != anyCell {
		to, _ = slices.BinarySearch(index.FirstCells, uint64(only)+1)
		from = max(to-1, 0)
	}
	ends := append([]uint32{0}, index.Ends...)
	var r Record
	for b := from; b < to && err == nil; b++ {
		var in reader
		in.rest, in.err = s.read(file, start+int64(ends[b]), start+int64(ends[b+1]))
		for r.Cell = event.Cell(index.FirstCells[b]); len(in.rest) > 0 && in.err == nil; {
			r.Cell += event.Cell(in.unsigned() << (index.Shift % 64))
			if rows := in.bytes(); only == anyCell || r.Cell == only {
				in.err = cmp.Or(in.err, eachRow(rows, origins, index.Nodes, &r, fn))
			}
		}
		err = in.err
	}
	return err
}

func eachRow(rows []byte, origins []origin, nodes []string, r *Record, fn func(*Record)) error {
	var place int64
	r.Value, r.Demand, r.Supply, r.Version = 0, 0, 0, 0
	for in := (reader{rest: rows}); len(in.rest) > 0; {
		head := in.signed()
		if place += head >> flagBits; uint64(place) >= uint64(len(origins)) {
			return errMalformed
		}
		o := &origins[place]
		r.Basis, r.Epoch, r.Watermark, r.Published = o.Basis, o.epoch, o.watermark, o.published
		r.Region, r.Node, r.Commit, r.Restated, r.Reaffirmed = o.region, nodes[o.node], o.commit, o.restated, o.reaffirmed
		r.Previous, r.Value, r.Version = r.Value, rule.Tenths(in.unsigned()), r.Version+1
		r.Demand, r.Supply = r.Demand+uint64(in.signed()), r.Supply+uint64(in.signed())
		if head&flagBreak != 0 {
			r.Previous, r.Version = rule.Tenths(in.unsigned()), in.unsigned()
		}
		if head&flagTime != 0 {
			r.Published += event.Millis(in.signed())
		}
		if r.Receipt = ""; o.receipts {
			r.Receipt = rule.Receipt(in.bytes())
		}
		if in.err != nil {
			return in.err
		}
		fn(r)
	}
	return nil
}

// reader reads varints. After an error it has nothing left.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) unsigned() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.err = nil, errMalformed
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) signed() int64 {
	v := r.unsigned()
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) millis() event.Millis { return event.Millis(r.unsigned()) }

func (r *reader) bytes() (b []byte) {
	if n := r.unsigned(); n <= uint64(len(r.rest)) {
		b, r.rest = r.rest[:n], r.rest[n:]
		return b
	}
	r.rest, r.err = nil, errMalformed
	return nil
}
