package event

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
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
	eventPool  = sync.Pool{New: func() any { return new([]Event) }}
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
	n, err := BlockLen(block)
	if err != nil {
		return dst, err
	}
	loan, times, cells, tags, actors, fares := borrowColumns(n)
	defer columnPool.Put(loan)
	_, size := binary.Uvarint(block)
	r := columnReader{rest: block[size:]}
	r.read(times)
	r.read(cells)
	r.read(tags)
	r.read(actors)
	var withFare, allTags uint64
	for _, tag := range tags {
		withFare += tag / tagHasFare & 1
		allTags |= tag
	}
	fares = fares[:withFare]
	r.read(fares)
	if r.bad || len(r.rest) > 0 || allTags >= tagLimit || len(fares) > 0 && slices.Max(fares) > math.MaxUint32 {
		return dst, ErrBadBlock
	}
	dst = slices.Grow(dst, n)
	out := dst[len(dst) : len(dst)+n]
	for i, tag := range tags {
		e := &out[i]
		e.Time, e.Cell, e.Actor, e.FareCents = Millis(times[i]), Cell(cells[i]), actors[i], 0
		e.Kind, e.Origin = Kind(tag&tagKind), Origin(tag>>tagOriginShift)
		if tag&tagHasFare != 0 {
			e.FareCents, fares = uint32(fares[0]), fares[1:]
		}
	}
	return dst[:len(dst)+n], nil
}

// CheckBlock returns the error that DecodeBlock would.
func CheckBlock(block []byte) error {
	scratch := eventPool.Get().(*[]Event)
	defer eventPool.Put(scratch)
	var err error
	*scratch, err = DecodeBlock((*scratch)[:0], block)
	return err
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

type columnReader struct {
	rest []byte
	bad  bool
}

func (r *columnReader) read(values []uint64) {
	if r.bad || len(values) == 0 {
		return
	}
	base, n := binary.Uvarint(r.rest)
	if r.bad = n <= 0 || len(r.rest) < n+2; r.bad {
		return
	}
	shift, width, data := uint(r.rest[n]), uint(r.rest[n+1]), r.rest[n+2:]
	size := (len(values)*int(width) + 7) / 8
	if r.bad = shift > 63 || width > 64 || len(data) < size; r.bad {
		return
	}
	r.rest = data[size:]
	mask := uint64(1)<<width - 1
	i, bit := 0, uint(0)
	if width <= 56 { // one load holds the whole value
		for ; i < len(values) && int(bit/8)+8 <= len(data); i, bit = i+1, bit+width {
			values[i] = base + binary.LittleEndian.Uint64(data[bit/8:])>>(bit%8)&mask<<(shift%64)
		}
	}
	for ; i < len(values); i, bit = i+1, bit+width {
		var padded [9]byte
		copy(padded[:], data[bit/8:])
		v := binary.LittleEndian.Uint64(padded[:])>>(bit%8) | uint64(padded[8])<<(64-bit%8)
		values[i] = base + v&mask<<shift
	}
}
