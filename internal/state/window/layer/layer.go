// Package layer holds amounts by place, such as one second's counts by cell and kind, in about a byte each.
// The windows keep their seconds so, and a checkpoint its totals. docs/formats/piece.md has the layout.
package layer

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A layer is stretches of up to 255 tallies, in order of place. A stretch is their number in a byte, a head byte for each,
// and then what the heads have no room for. So the loops over heads have no branch, which would cost more than all else.
//
//	head   the low 6 bits of the gap from the last place, then an amount of 1 to 3, or 0 if there is an extra
//	extra  the next 4 bits of the gap, then an amount of 1 to 15; or a zero byte, and varints of gap>>6 and the amount
const (
	maxStretch = 255
	maxExtra   = 1 + binary.MaxVarintLen32 + binary.MaxVarintLen64
	// MinRoom holds a stretch of any one tally.
	MinRoom = 2 + maxExtra
)

// Tally is an amount at a place.
type Tally struct {
	Place  uint32
	Amount int64
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// AppendStretch writes the first few of some tallies, in at most room bytes, and returns how many. They are in order of
// place, and none is before from. room is at least MinRoom.
func AppendStretch(dst []byte, tallies []Tally, from uint32, room int) (_ []byte, n int) {
	n = min(len(tallies), maxStretch, room-1)
	start := len(dst)
	dst = slices.Grow(dst, 1+n)[:start+1+n]
	heads, last := dst[start+1:][:n], from
	var long [(maxStretch + 63) / 64]uint64
	for i, t := range tallies[:n] {
		gap := t.Place - last
		isLong := uint64(oneIf(uint64(gap>>6)|uint64(t.Amount-1)>>2|uint64(t.Amount)>>2 != 0))
		heads[i] = byte(gap<<2) | byte(t.Amount)&byte(isLong-1)
		long[i>>6&3] |= isLong << (i & 63)
		last = t.Place
	}
	var space [256]byte
	extras := space[:0]
fill:
	for word, set := range &long {
		for ; set != 0; set &= set - 1 {
			i := 64*word + bits.TrailingZeros64(set)
			if last = from; i > 0 {
				last = tallies[i-1].Place
			}
			before, high, amount := len(extras), (tallies[i].Place-last)>>6, tallies[i].Amount
			if high < 16 && uint64(amount-1) < 15 {
				extras = append(extras, byte(high<<4)|byte(amount))
			} else {
				extras = binary.AppendVarint(binary.AppendUvarint(append(extras, 0), uint64(high)), amount)
			}
			if 2+i+len(extras) > room {
				extras, n = extras[:before], i
				break fill
			}
		}
	}
	n = min(n, room-1-len(extras))
	dst[start] = byte(n)
	return append(dst[:start+1+n], extras...), n
}

// Append writes tallies, which are in order of place, and none of which is before from.
func Append(dst []byte, tallies []Tally, from uint32) []byte {
	for n := 0; len(tallies) > 0; tallies = tallies[n:] {
		dst, n = AppendStretch(dst, tallies, from, math.MaxInt)
		from = tallies[n-1].Place
	}
	return dst
}

// Decode appends the tallies that Append wrote, and reports whether the bytes were such.
func Decode(dst []Tally, bytes []byte, from uint32) (_ []Tally, sound bool) {
	place := uint64(from)
	for len(bytes) > 0 {
		n := int(bytes[0])
		if n >= len(bytes) {
			return dst, false
		}
		heads := bytes[1:][:n]
		dst, bytes = slices.Grow(dst, n), bytes[1+n:]
		out := dst[len(dst):][:n:n]
		var long [maxStretch + 1]byte
		longs := 0
		for i, head := range heads {
			out[i].Place, out[i].Amount = uint32(head>>2), int64(head&3)
			long[byte(longs)] = byte(i)
			longs += oneIf(head&3 == 0)
		}
		for _, i := range long[:longs] {
			if len(bytes) == 0 {
				return dst, false
			}
			high, amount := uint64(bytes[0]>>4), int64(bytes[0]&15)
			if bytes = bytes[1:]; amount == 0 {
				if high, amount, bytes, sound = decodeExtra(bytes); !sound {
					return dst, false
				}
			}
			out[i].Place += uint32(high << 6)
			out[i].Amount = amount
		}
		for i := range out {
			place += uint64(out[i].Place)
			out[i].Place = uint32(place)
		}
		dst = dst[:len(dst)+n]
	}
	return dst, place <= math.MaxUint32
}

// Find adds to each of sums the amount at one of the places from first on, in one stretch that is known to be sound.
func Find(sums []uint64, first uint32, stretch []byte, from uint32) {
	heads, extras, place := skipTo(first, stretch[1:][:stretch[0]], stretch[1+int(stretch[0]):], from)
	for _, head := range heads {
		place += uint32(head >> 2)
		amount := int64(head & 3)
		if amount == 0 {
			high := uint64(extras[0] >> 4)
			if amount, extras = int64(extras[0]&15), extras[1:]; amount == 0 {
				high, amount, extras, _ = decodeExtra(extras)
			}
			place += uint32(high << 6)
		}
		if place >= first {
			if place-first >= uint32(len(sums)) {
				return
			}
			sums[place-first] += uint64(amount)
		}
	}
}

// skipTo passes over tallies before a place, eight at a time.
func skipTo(first uint32, heads, extras []byte, place uint32) (_, _ []byte, _ uint32) {
	const eachByte, eachPair = 0x0101010101010101, 0x0001000100010001
	for len(heads) >= 8 {
		word := binary.LittleEndian.Uint64(heads)
		gaps := (word>>2&(63*eachPair) + word>>10&(63*eachPair)) * eachPair >> 48
		rest := extras
		for range bits.OnesCount64(^(word | word>>1) & eachByte) {
			high, short := uint64(rest[0]>>4), rest[0]&15 != 0
			if rest = rest[1:]; !short {
				high, _, rest, _ = decodeExtra(rest)
			}
			gaps += high << 6
		}
		if place+uint32(gaps) >= first {
			break
		}
		heads, extras, place = heads[8:], rest, place+uint32(gaps)
	}
	return heads, extras, place
}

func decodeExtra(bytes []byte) (high uint64, amount int64, rest []byte, sound bool) {
	high, size := binary.Uvarint(bytes)
	if size <= 0 || high > math.MaxUint32>>6 {
		return 0, 0, nil, false
	}
	amount, more := binary.Varint(bytes[size:])
	return high, amount, bytes[size+max(more, 0):], more > 0
}
