package piece

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sort"

	"github.com/twinsurge/twinsurge/internal/event"
)

// maxReadAhead bounds what a Reader that is walking a piece asks for at once.
const maxReadAhead = 256 << 10

// Of a picked record, sliceBytes are held at a time. The next are read once fewer than itemBytes are left, which hold any one item and the lengths after it.
const sliceBytes, itemBytes = 64 << 10, 256

// block is an entry of the index.
type block struct {
	first      event.Cell
	start, end int64
}

// Reader is a cursor that moves forward through a piece's records. After any
// error it is at the end, and Err returns the error.
type Reader struct {
	file    io.ReaderAt
	meta    Meta
	packing Packing
	index   []block
	err     error

	buffer   []byte // whole blocks, read ahead
	buffered int64  // where the buffer starts in the piece
	next     int    // the block after the open one
	rest     []byte // of the open block
	cell     event.Cell
	body     []byte // of the current record; nil before the first and after the last
	entries  uint64 // the fewest that can have made what is decoded so far; see MaxEntries

	bodyAt int64         // where body starts in the piece, if it was picked
	unread int64         // bytes of the picked record that follow body
	spill  func(*Record) // see DecodeInParts
}

// Open reads the index of a piece of that size. The cursor is before the first record.
func Open(file io.ReaderAt, size int64, meta Meta) *Reader {
	r := &Reader{file: file, meta: meta}
	if !r.fill(meta.footer, size) {
		return r
	}
	footer := byteReader{rest: r.buffer}
	stored := footer.meta()
	r.packing.CellShift = uint(footer.upTo(63))
	for role := range Roles {
		r.packing.LeastActor[role], r.packing.ActorBits[role] = footer.next(), uint(footer.upTo(64))
	}
	if meta.Pings {
		r.packing.LeastPinger, r.packing.PingerBits = footer.next(), uint(footer.upTo(64))
	}
	r.index = make([]block, 0, len(footer.rest)/4)
	for b := (block{end: meta.footer}); len(footer.rest) > 0 && !footer.bad; {
		b.first += event.Cell(footer.upTo(math.MaxUint64 - uint64(b.first)))
		b.start += int64(footer.upTo(uint64(meta.footer - b.start)))
		if len(r.index) > 0 {
			r.index[len(r.index)-1].end = b.start
		}
		r.index = append(r.index, b)
	}
	if r.buffer = r.buffer[:0]; footer.bad || stored != meta {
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
	r.index, r.next, r.rest, r.body = nil, 0, nil, nil
	return false
}

// fill reads [start, end) into the buffer, which grows only as bytes arrive.
func (r *Reader) fill(start, end int64) bool {
	if start >= end {
		return r.fail(ErrMalformed)
	}
	r.buffer, r.buffered = r.buffer[:0], start
	for start < end {
		have := len(r.buffer)
		want := int(min(end-start, int64(max(have, 2*maxReadAhead))))
		if cap(r.buffer) < have+want { // slices.Grow allocates twice under the race detector
			r.buffer = append(make([]byte, 0, max(have+want, cap(r.buffer)*5/4)), r.buffer...)
		}
		r.buffer = r.buffer[:have+want]
		if n, err := r.file.ReadAt(r.buffer[have:], start); n < want {
			return r.fail(fmt.Errorf("reading at %d: %w", start, err))
		}
		start += int64(want)
	}
	return true
}

// openBlock reads further ahead the longer the cursor has been moving in order.
func (r *Reader) openBlock(i int) bool {
	b := r.index[i]
	if end := r.buffered + int64(len(r.buffer)); b.start < r.buffered || b.end > end {
		last := i
		ahead := int64(min(4*len(r.buffer), maxReadAhead))
		for b.start == end && last+1 < len(r.index) && r.index[last+1].end-b.start <= ahead {
			last++
		}
		if !r.fill(b.start, r.index[last].end) {
			return false
		}
	}
	if r.body != nil && b.first <= r.cell {
		return r.fail(ErrMalformed)
	}
	r.rest, r.next = r.buffer[b.start-r.buffered:b.end-r.buffered], i+1
	r.cell, r.body = b.first, nil
	return true
}

// Next moves to the next record, and reports whether there is one.
func (r *Reader) Next() bool {
	if len(r.rest) == 0 && (r.next == len(r.index) || !r.openBlock(r.next)) {
		r.body = nil
		return false
	}
	head := byteReader{rest: r.rest}
	step, size := r.readHead(&head)
	if head.bad || size > uint64(len(head.rest)) || step == 0 && r.body != nil {
		return r.fail(ErrMalformed)
	}
	r.cell += step
	r.body, r.rest = head.rest[:size], head.rest[size:]
	return true
}

// Seek moves forward, if need be, to the first record of a cell that is not
// less than cell, and reports whether there is one.
func (r *Reader) Seek(cell event.Cell) bool {
	if i := r.blockOf(cell); i >= r.next && !r.openBlock(i) {
		return false
	}
	for r.body == nil || r.cell < cell {
		if !r.Next() {
			return false
		}
	}
	return true
}

// Find is Seek, and reports whether the record is that very cell's.
func (r *Reader) Find(cell event.Cell) bool { return r.Seek(cell) && r.cell == cell }

// blockOf returns the only block that can hold a cell, or -1.
func (r *Reader) blockOf(cell event.Cell) int {
	return sort.Search(len(r.index), func(i int) bool { return r.index[i].first > cell }) - 1
}

// Pick is Find for a Reader that was opened for one cell, and must not move again.
// It steps over the records before that one, and so doesn't read the megabytes of a crowded neighbour.
func (r *Reader) Pick(cell event.Cell) bool {
	i := r.blockOf(cell)
	if i < 0 {
		return false
	}
	b := r.index[i]
	r.cell = b.first
	for at := b.start; at < b.end && r.cell <= cell; {
		bytes := r.part(b, at, min(at+2*binary.MaxVarintLen64, b.end))
		head := byteReader{rest: bytes}
		step, size := r.readHead(&head)
		body := at + int64(len(bytes)-len(head.rest))
		if head.bad || size > uint64(b.end-body) || step == 0 && at > b.start {
			return r.fail(ErrMalformed)
		}
		if at, r.cell = body+int64(size), r.cell+step; r.cell == cell {
			end := min(at, body+sliceBytes)
			r.bodyAt, r.unread = body, at-end
			r.body = r.part(b, body, end)
			return r.err == nil
		}
	}
	return false
}

// part returns [start, end) of a block. It reads enough at once for any usual block.
func (r *Reader) part(b block, start, end int64) []byte {
	held := start >= r.buffered && end <= r.buffered+int64(len(r.buffer))
	if !held && !r.fill(start, min(max(end, start+2*blockBytes), b.end)) {
		return nil
	}
	return r.buffer[start-r.buffered : end-r.buffered]
}

// readHead returns a record's distance from the current cell, and the size of its body.
func (r *Reader) readHead(head *byteReader) (step event.Cell, size uint64) {
	step = event.Cell(head.upTo(^uint64(r.cell)>>r.packing.CellShift) << r.packing.CellShift)
	return step, head.next()
}

// Cell returns the current record's cell.
func (r *Reader) Cell() event.Cell { return r.cell }

// Totals decodes only the current record's totals.
func (r *Reader) Totals() (totals Totals) {
	bits := bitReader{bytes: r.body}
	for i := range totals {
		bits.counts(&totals[i])
	}
	if !bits.ok() {
		r.fail(ErrMalformed)
	}
	return totals
}

// Decode reads the current record, once, and reports whether it is sound.
func (r *Reader) Decode(into *Record) bool {
	into.Reset(r.cell)
	bits := bitReader{bytes: r.body}
	for i := range into.Totals {
		bits.counts(&into.Totals[i])
	}
	if r.readSeconds(&bits, into); len(into.Seconds) > 0 {
		for role := range Roles {
			r.readRuns(&bits, role, into)
		}
		if r.meta.Pings {
			r.readPings(&bits, into)
		}
	}
	return bits.ok() && r.entries <= MaxEntries || r.fail(ErrMalformed)
}

// DecodeInParts is Decode for a picked record that may be too large to hold. It calls each with some of the Runs and Pings
// at a time. The Seconds are left in the Record.
func (r *Reader) DecodeInParts(into *Record, each func(*Record)) bool {
	r.spill = each
	if !r.Decode(into) {
		return false
	}
	each(into)
	return true
}

// topUp makes sure that the next item is in memory.
func (r *Reader) topUp(bits *bitReader, into *Record) {
	if r.unread > 0 && bits.at/8+itemBytes > uint(len(bits.bytes)) {
		r.nextSlice(bits, into)
	}
}

func (r *Reader) nextSlice(bits *bitReader, into *Record) {
	if r.spill != nil {
		r.spill(into)
		into.dropSightings()
	}
	start, last := r.bodyAt+int64(bits.at/8), r.bodyAt+int64(len(bits.bytes))+r.unread
	end := min(last, start+sliceBytes)
	r.bodyAt, r.unread = start, last-end
	bits.bad = !r.fill(start, end) || bits.bad
	bits.bytes, bits.at = r.buffer, bits.at%8
}

func (r *Reader) readSeconds(bits *bitReader, into *Record) {
	var s Second
	for i := range bits.length(r.unread) {
		r.topUp(bits, into)
		if step := bits.number(); i == 0 {
			s.At = r.meta.Closed + (event.Second(step>>1) ^ -event.Second(step&1))
		} else {
			s.At += 1 + event.Second(min(step, math.MaxUint32))
		}
		bits.counts(&s.Counts)
		for _, n := range s.Counts {
			r.entries += n >> 32
		}
		if bits.bad = bits.bad || s.At < r.meta.Earliest || s.At > r.meta.Latest; bits.bad {
			return
		}
		into.Seconds = append(into.Seconds, s)
	}
}

func (r *Reader) readRuns(bits *bitReader, role int, into *Record) {
	earliest, latest := into.Seconds[0].At, into.Seconds[len(into.Seconds)-1].At
	lastBits, lengthBits := runWidths(earliest, latest)
	for range bits.length(r.unread) {
		r.topUp(bits, into)
		run := Run{Actor: r.packing.LeastActor[role] + bits.take(r.packing.ActorBits[role])}
		word := bits.take(lastBits + 1)
		run.Last = earliest + event.Second(word&(1<<lastBits-1))
		run.First = run.Last - event.Second(bits.take(uint(word>>lastBits)*lengthBits))
		if bits.bad = bits.bad || run.First < max(earliest, run.Last-MaxRun) || run.Last > latest; bits.bad {
			return
		}
		into.Runs[role] = append(into.Runs[role], run)
	}
}
