package column

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// Below reports whether the column's form allows only values below limit, which must be less than 128.
func (c *Column) Below(limit uint64) bool {
	return c.base < limit && c.scale < limit && c.mask < limit && c.base+c.mask*c.scale < limit
}

// CountLowBits counts the column's n values by their two lowest bits, without unpacking them.
// The column must be Below some limit, so that eight values fit in seven bytes.
func (c *Column) CountLowBits(n int) (counts [4]uint64) {
	// A value's low bits depend only on those of its packed offset. So count the offsets that have
	// bit 0, bit 1 and both, a word at a time. A word's values take whole bytes.
	perWord := 8 * int(8/max(c.width, 1))
	var firstBits uint64
	for i := range uint(perWord) {
		firstBits |= c.mask & 1 << (i * c.width)
	}
	secondBits := firstBits
	if c.width < 2 {
		secondBits = 0
	}
	var first, second, both, i int
	for ; i+perWord <= n; i += perWord {
		word := binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(c.data, uint(i)*c.width/8))[:])
		low, high := word&firstBits, word>>1&secondBits
		first += bits.OnesCount64(low)
		second += bits.OnesCount64(high)
		both += bits.OnesCount64(low & high)
	}
	for offset, count := range [4]int{i - first - second + both, first - both, second - both, both} {
		counts[(c.base+uint64(offset)*c.scale)&3] += uint64(count)
	}
	for ; i < n; i++ {
		counts[c.At(i)&3]++
	}
	return counts
}
