package quick

import (
	"encoding/binary"
	"math/bits"
)

// These read eight characters at once, as the bytes of one word (SWAR).

const eachByte = 0x0101010101010101

// between sets the top bit of each byte that is from low to high. It is right up to the first byte that is not ASCII.
func between(word, low, high uint64) uint64 {
	return (word + (0x80-low)*eachByte) &^ (word + (0x7f-high)*eachByte) &^ word & (0x80 * eachByte)
}

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// decimal reads the digits that text begins with. The value wraps around.
func decimal(text []byte) (n uint64, digits int) {
	for len(text)-digits >= 8 {
		word := binary.LittleEndian.Uint64(text[digits:])
		count := bits.TrailingZeros64(between(word, '0', '9')^0x80*eachByte) / 8
		word = word & (0x0f * eachByte) << uint(64-8*count)
		word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
		word = (word*100 + word>>16) & 0x0000ffff0000ffff
		word = (word*10000 + word>>32) & 0xffffffff
		n = n*powersOfTen[count] + word
		if digits += count; count < 8 {
			return n, digits
		}
	}
	for ; digits < len(text) && text[digits]-'0' <= 9; digits++ {
		n = n*10 + uint64(text[digits]-'0')
	}
	return n, digits
}

// eightHex reads the first eight characters of text, and reports whether all are hex digits.
func eightHex(text []byte) (n uint64, ok bool) {
	word := binary.LittleEndian.Uint64(text)
	letters := between(word|0x20*eachByte, 'a', 'f')
	ok = letters|between(word, '0', '9') == 0x80*eachByte
	word = word&(0x0f*eachByte) + letters>>7*9
	word = (word<<4 | word>>8) & 0x00ff00ff00ff00ff
	word = (word<<8 | word>>16) & 0x0000ffff0000ffff
	return (word<<16 | word>>32) & 0xffffffff, ok
}
