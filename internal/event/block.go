package event

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
	"unsafe"
)

// A block packs events column by column, each column as offsets from its least
// value in as few bits as they need. Clients send blocks, and the log stores
// and ships those same bytes. docs/formats/block.md has the layout.

// MaxBlockEvents bounds a block, so that a few bytes can't claim much memory.
const MaxBlockEvents = 1 << PageBits

// ErrBadBlock means that bytes are not a block.
var ErrBadBlock = errors.New("malformed block of packed events")

// The tag column holds the kind, whether there is a fare, and the origin.
const (
	tagKind        = 3
	tagHasFare     = 4
	tagOriginShift = 3
	tagLimit       = 32
)

var (
	columnPool = sync.Pool{New: func() any { return new([]uint64) }}
	bytePool   = sync.Pool{New: func() any { return new([]byte) }}
)

// borrowColumns returns room for five columns of n values.
func borrowColumns(n int) (loan *[]uint64, times, cells, tags, actors, fares []uint64) {
	loan = columnPool.Get().(*[]uint64)
	*loan = slices.Grow((*loan)[:0], 5*n)
	v := (*loan)[:5*n]
	return loan, v[:n], v[n : 2*n], v[2*n : 3*n], v[3*n : 4*n], v[4*n:]
}

// AppendBlock appends the packed form of at most MaxBlockEvents events to dst.
func AppendBlock(dst []byte, events []Event) []byte {
	loan, times, cells, tags, actors, fares := borrowColumns(len(events))
	defer columnPool.Put(loan)
	fares = fares[:0]
	for i := range events {
		e := &events[i]
		times[i], cells[i], actors[i] = uint64(e.Time), uint64(e.Cell), e.Actor
		tags[i] = uint64(e.Kind&tagKind) | uint64(e.Origin)<<tagOriginShift
		if e.FareCents != 0 {
			tags[i] |= tagHasFare
			fares = append(fares, uint64(e.FareCents))
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(events)))
	for _, column := range [...][]uint64{times, cells, tags, actors, fares} {
		dst = appendColumn(dst, column)
	}
	return dst
}

// BlockLen returns the number of events in a block without unpacking it.
func BlockLen(block []byte) (int, error) {
	n, size := binary.Uvarint(block)
	if size <= 0 || n > MaxBlockEvents {
		return 0, ErrBadBlock
	}
	return int(n), nil
}

// DecodeBlock appends a block's events to dst. It checks the form of the
// block, not whether its cells and times make sense.
func DecodeBlock(dst []Event, block []byte) ([]Event, error) {
	loan := bytePool.Get().(*[]byte)
	defer bytePool.Put(loan)
	n, r := openBlock(block, loan)
	times, cells, tags, actors := r.next(n), r.next(n), r.next(n), r.next(n)
	if r.bad {
		return dst, ErrBadBlock
	}
	dst = slices.Grow(dst, n)
	out := dst[len(dst) : len(dst)+n]
	var withFare, allTags, allFares uint64
	for i := range out {
		tag := tags.at(i)
		e := &out[i]
		e.Time, e.Cell, e.Actor = Millis(times.at(i)), Cell(cells.at(i)), actors.at(i)
		e.FareCents, e.Kind, e.Origin = uint32(tag&tagHasFare), Kind(tag&tagKind), Origin(tag>>tagOriginShift)
		withFare, allTags = withFare+tag/tagHasFare&1, allTags|tag
	}
	fares := r.next(int(withFare))
	for i, taken := 0, 0; taken < int(withFare) && !r.bad; i++ {
		if out[i].FareCents != 0 {
			fare := fares.at(taken)
			out[i].FareCents, allFares, taken = uint32(fare), allFares|fare, taken+1
		}
	}
	if r.bad || len(r.rest) > 0 || allTags >= tagLimit || allFares > math.MaxUint32 {
		return dst, ErrBadBlock
	}
	return dst[:len(dst)+n], nil
}

// AppendRanges appends the range, out of so many, of each of a block's events. The block must have been checked.
func AppendRanges(dst []Range, block []byte, ranges int) ([]Range, error) {
	loan := bytePool.Get().(*[]byte)
	defer bytePool.Put(loan)
	n, r := openBlock(block, loan)
	_, cells := r.next(n), r.next(n)
	if r.bad {
		return dst, ErrBadBlock
	}
	dst = slices.Grow(dst, n)
	out := dst[len(dst) : len(dst)+n]
	for i := range out {
		out[i] = Cell(cells.at(i)).Range(ranges)
	}
	return dst[:len(dst)+n], nil
}

// ScatterBlock unpacks event i of a checked block into dst[places[i]], with origin added to its
// own, and passes over those whose places are not in dst. It returns the rest of places.
func ScatterBlock(dst []Event, places []uint32, block []byte, origin Origin) ([]uint32, error) {
	loan := bytePool.Get().(*[]byte)
	defer bytePool.Put(loan)
	n, r := openBlock(block, loan)
	times, cells, tags, actors := r.next(n), r.next(n), r.next(n), r.next(n)
	if r.bad {
		return places, ErrBadBlock
	}
	picks := pickPool.Get().(*picks)
	defer pickPool.Put(picks)
	wanted, withFare := picks.find(places[:n], len(dst), &tags)
	fares := r.next(len(withFare))
	if r.bad {
		return places, ErrBadBlock
	}
	for _, i := range wanted {
		e, tag := &dst[places[i]], tags.at(int(i))
		e.Time, e.Cell, e.Actor = Millis(times.at(int(i))), Cell(cells.at(int(i))), actors.at(int(i))
		e.FareCents, e.Kind, e.Origin = 0, Kind(tag&tagKind), Origin(tag>>tagOriginShift)|origin
	}
	for fare, i := range withFare {
		if place := places[i]; int(place) < len(dst) {
			dst[place].FareCents = uint32(fares.at(fare))
		}
	}
	return places[n:], nil
}

// picks is room for lists of a block's events.
type picks struct{ wanted, withFare [MaxBlockEvents]uint16 }

var pickPool = sync.Pool{New: func() any { return new(picks) }}

// find lists the events whose places are below end, and those that have a fare.
// It has no branch, which the processor would guess wrong for every third event.
func (p *picks) find(places []uint32, end int, tags *column) (wanted, withFare []uint16) {
	var w, f uint64
	for i, place := range places {
		p.wanted[uint16(w)], p.withFare[uint16(f)] = uint16(i), uint16(i)
		w, f = w+(uint64(place)-uint64(end))>>63, f+tags.at(i)/tagHasFare&1
	}
	return p.wanted[:w], p.withFare[:f]
}

// openBlock returns a block's length and its columns. Every value is read as a whole
// word, so unless there is room after the block, it reads them from a copy in buf.
func openBlock(block []byte, buf *[]byte) (int, columnReader) {
	n, err := BlockLen(block)
	if err != nil {
		return 0, columnReader{bad: true}
	}
	if cap(block)-len(block) < overread {
		*buf = append(slices.Grow((*buf)[:0], len(block)+overread), block...)
		block = *buf
	}
	_, size := binary.Uvarint(block)
	return n, columnReader{rest: block[size:]}
}

// CheckBlock returns the error that DecodeBlock would.
func CheckBlock(block []byte) error {
	loan := bytePool.Get().(*[]byte)
	defer bytePool.Put(loan)
	n, r := openBlock(block, loan)
	_, _, tags, _ := r.next(n), r.next(n), r.next(n), r.next(n)
	if r.bad {
		return ErrBadBlock
	}
	var withFare, allTags, allFares uint64
	for i := range n {
		tag := tags.at(i)
		withFare, allTags = withFare+tag/tagHasFare&1, allTags|tag
	}
	fares := r.next(int(withFare))
	for i := 0; i < int(withFare) && !r.bad; i++ {
		allFares |= fares.at(i)
	}
	if r.bad || len(r.rest) > 0 || allTags >= tagLimit || allFares > math.MaxUint32 {
		return ErrBadBlock
	}
	return nil
}

// appendColumn writes base, shift and width, then (v-base)>>shift for each value.
func appendColumn(dst []byte, values []uint64) []byte {
	if len(values) == 0 {
		return dst
	}
	base := slices.Min(values)
	var used uint64
	for _, v := range values {
		used |= v - base
	}
	shift := uint(bits.TrailingZeros64(used)) % 64
	width := uint(bits.Len64(used >> shift))
	dst = slices.Grow(dst, binary.MaxVarintLen64+2+len(values)*int(width)/8+8)
	dst = append(binary.AppendUvarint(dst, base), byte(shift), byte(width))
	var word uint64
	var filled uint
	for _, v := range values {
		v = (v - base) >> shift
		word |= v << filled
		if filled += width; filled >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			filled -= 64
			word = v >> (width - filled)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(filled+7)/8]
}

// overread is how far past the end of a column at may look.
const overread = 9

type column struct {
	data              unsafe.Pointer
	base, scale, mask uint64
	width             uint
}

// at returns value i, which must be one of those that the column was opened for. It checks
// no bounds, which would be half its cost: columnReader.next has done that for all of them.
func (c *column) at(i int) uint64 {
	bit := uint(i) * c.width
	bytes := (*[overread]byte)(unsafe.Add(c.data, bit/8))
	v := binary.LittleEndian.Uint64(bytes[:]) >> (bit % 8)
	if c.width > 56 {
		v |= uint64(bytes[8]) << (64 - bit%8)
	}
	return c.base + v&c.mask*c.scale
}

// columnReader reads bytes that have overread more in their capacity.
type columnReader struct {
	rest []byte
	bad  bool
}

// next finds a column of n values.
func (r *columnReader) next(n int) column {
	if r.bad || n == 0 {
		return column{}
	}
	base, size := binary.Uvarint(r.rest)
	if r.bad = size <= 0 || len(r.rest) < size+2; r.bad {
		return column{}
	}
	shift, width, data := uint(r.rest[size]), uint(r.rest[size+1]), r.rest[size+2:]
	size = (n*int(width) + 7) / 8
	if r.bad = shift > 63 || width > 64 || len(data) < size; r.bad {
		return column{}
	}
	r.rest = data[size:]
	return column{unsafe.Pointer(&data[:size+overread][0]), base, 1 << shift, 1<<width - 1, width}
}
