package event

import (
	"encoding/binary"
	"math/bits"
)

// Uvarint is binary.Uvarint, but reads eight bytes at once. Times and cells take six and nine, and are most of a span of one event.
func Uvarint(buf []byte) (value uint64, size int) {
	if len(buf) < 9 || buf[0] < 0x80 {
		return binary.Uvarint(buf)
	}
	word := binary.LittleEndian.Uint64(buf)
	if ends := ^word & 0x8080808080808080; ends != 0 {
		word &= ends ^ (ends - 1)
		size = bits.TrailingZeros64(ends)/8 + 1
	} else if buf[8] < 0x80 {
		value, size = uint64(buf[8])<<56, 9
	} else {
		return binary.Uvarint(buf)
	}
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return value | word&0x0fffffff | word&0x0fffffff00000000>>4, size
}
