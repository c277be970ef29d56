package column

import (
	"math/bits"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event/vector"
)

// spreads has, for each width, the bytes that hold each of eight values, and then the bit at which each starts.
var spreads = func() (all [65][2][64]byte) {
	for width := range all {
		for value := range 8 {
			for i := range 8 {
				all[width][0][8*value+i] = byte(value*width/8 + i)
			}
			all[width][1][8*value] = byte(value * width % 8)
		}
	}
	return all
}()

// unpackVectors is Unpack for the first values, and returns how many those were.
func (c *Column) unpackVectors(dst []uint64, from int) int {
	groups := len(dst) / 8
	if !vector.AVX512 || groups == 0 {
		return 0
	}
	src := (*byte)(unsafe.Add(c.data, uint(from)/8*c.width))
	unpackGroups(&dst[0], src, groups, &spreads[c.width], uint64(c.width), c.mask, uint64(bits.TrailingZeros64(c.scale)), c.base)
	return 8 * groups
}
