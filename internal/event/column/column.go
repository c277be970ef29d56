// Package column packs numbers as offsets from the least, in as few bits as they need. Blocks of events
// and checkpoint pieces are made of such columns. docs/formats/block.md has the layout.
package column

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// Append writes base, shift and width, then (v-base)>>shift for each value.
func Append(dst []byte, values []uint64) []byte {
	if len(values) == 0 {
		return dst
	}
	base, greatest, differ := values[0], values[0], uint64(0)
	for _, v := range values {
		base, greatest, differ = min(base, v), max(greatest, v), differ|(v^values[0])
	}
	shift := uint(bits.TrailingZeros64(differ)) % 64
	width := uint(bits.Len64((greatest - base) >> shift))
	dst = slices.Grow(dst, binary.MaxVarintLen64+2+len(values)*int(width)/8+8)
	dst = append(binary.AppendUvarint(dst, base), byte(shift), byte(width))
	if width == 0 {
		return dst
	}
	var word uint64
	var filled uint
	for _, v := range values {
		v = (v - base) >> shift
		word |= v << (filled % 64)
		if filled += width; filled >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			filled -= 64
			word = v >> (width - filled)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(filled+7)/8]
}

// Overread is how far past the end of a column At may look.
const Overread = 9

// Column reads packed values.
type Column struct {
	data              unsafe.Pointer
	base, scale, mask uint64
	width             uint
}

// At returns value i, which must be one of those that the column was opened for. It checks
// no bounds, which would be half its cost: Reader.Next has done that for all of them.
func (c *Column) At(i int) uint64 {
	bit := uint(i) * c.width
	bytes := (*[Overread]byte)(unsafe.Add(c.data, bit/8))
	v := binary.LittleEndian.Uint64(bytes[:]) >> (bit % 8)
	if c.width > 56 {
		v |= uint64(bytes[8]) << (64 - bit%8)
	}
	return c.base + v&c.mask*c.scale
}

// Unpack fills dst with the values from one on, whose number is a multiple of eight.
// It leaves what it can to the processor's vector unit, and finishes the rest.
func (c *Column) Unpack(dst []uint64, from int) {
	for i := c.unpackVectors(dst, from); i < len(dst); i++ {
		dst[i] = c.At(from + i)
	}
}

// Reader reads bytes that have Overread more in their capacity.
type Reader struct {
	Rest []byte
	Bad  bool
}

// Next finds a column of n values.
func (r *Reader) Next(n int) Column {
	if r.Bad || n == 0 {
		return Column{}
	}
	base, size := binary.Uvarint(r.Rest)
	if r.Bad = size <= 0 || len(r.Rest) < size+2; r.Bad {
		return Column{}
	}
	shift, width, data := uint(r.Rest[size]), uint(r.Rest[size+1]), r.Rest[size+2:]
	size = (n*int(width) + 7) / 8
	if r.Bad = shift > 63 || width > 64 || len(data) < size; r.Bad {
		return Column{}
	}
	r.Rest = data[size:]
	return Column{unsafe.Pointer(&data[:size+Overread][0]), base, 1 << shift, 1<<width - 1, width}
}
