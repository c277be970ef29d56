package piece

import (
	"encoding/binary"
	"math/bits"
)

// Most numbers in a record are 0, 1 or 2, so they are written in an Elias gamma
// code, lowest bit first: for v+1 of n+1 bits, n zeros, a one, and its low n
// bits. A v of gammaLimit or more is escapeZeros zeros, a one, and v in full.
const (
	escapeZeros = 28
	gammaLimit  = 1<<escapeZeros - 1
	maxField    = 56 // bits that one shifted word always holds
)

type bitWriter struct {
	bytes  []byte
	word   uint64
	filled uint
}

// put writes v, which fits in width bits, at most 64.
func (w *bitWriter) put(v uint64, width uint) {
	w.word |= v << (w.filled % 64)
	if w.filled += width; w.filled >= 64 {
		w.bytes = binary.LittleEndian.AppendUint64(w.bytes, w.word)
		w.filled -= 64
		w.word = v >> (width - w.filled)
	}
}

func gamma(v uint64) (code uint64, width uint) {
	n := uint(bits.Len64(v+1)-1) % 32
	return ((v+1)<<1 | 1 - 2<<n) << n, 2*n + 1
}

func (w *bitWriter) number(v uint64) {
	if v < gammaLimit {
		w.put(gamma(v))
		return
	}
	w.put(1<<escapeZeros, escapeZeros+1)
	w.put(v, 64)
}

// counts writes five numbers; at once if they are small, as they mostly are.
func (w *bitWriter) counts(c *Counts) {
	if c[0]|c[1]|c[2]|c[3] >= smallCount {
		for _, n := range c {
			w.number(n)
		}
		return
	}
	pings, rides := smallPairs[c[0]%smallCount][c[1]%smallCount], smallPairs[c[2]%smallCount][c[3]%smallCount]
	code, width := uint64(pings.code)|uint64(rides.code)<<(pings.width%64), uint(pings.width+rides.width)
	if c[Fare] == 0 {
		w.put(code|1<<(width%64), width+1)
	} else {
		w.put(code, width)
		w.number(c[Fare])
	}
}

const smallCount = 32

// smallPairs has the codes of any two small counts, one after the other.
var smallPairs = func() (all [smallCount][smallCount]struct{ code, width uint32 }) {
	for a := range all {
		for b := range all[a] {
			first, firstWidth := gamma(uint64(a))
			second, secondWidth := gamma(uint64(b))
			all[a][b].code, all[a][b].width = uint32(first|second<<firstWidth), uint32(firstWidth+secondWidth)
		}
	}
	return all
}()

// finish returns the bytes written, which are valid until the next write.
func (w *bitWriter) finish() []byte {
	size := len(w.bytes) + int(w.filled+7)/8
	all := binary.LittleEndian.AppendUint64(w.bytes, w.word)
	*w = bitWriter{bytes: all[:0]}
	return all[:size]
}

// bitReader reads anything at all past the end of its bytes; ok then says so.
type bitReader struct {
	bytes []byte
	at    uint
	bad   bool
}

func (r *bitReader) ok() bool { return !r.bad && r.at <= 8*uint(len(r.bytes)) }

// peek returns at least the next maxField bits. Most records are shorter than
// a word, so it reads on into what follows in their buffer, which spares it the padding.
func (r *bitReader) peek() uint64 {
	i := r.at / 8
	if i+8 <= uint(cap(r.bytes)) {
		return binary.LittleEndian.Uint64(r.bytes[i:i+8]) >> (r.at % 8)
	}
	var padded [8]byte
	copy(padded[:], r.bytes[min(i, uint(len(r.bytes))):])
	return binary.LittleEndian.Uint64(padded[:]) >> (r.at % 8)
}

func (r *bitReader) take(width uint) uint64 {
	v := r.peek()
	if width > maxField {
		high := bitReader{bytes: r.bytes, at: r.at + 32}
		v = v&(1<<32-1) | high.peek()<<32
	}
	r.at += width
	return v & (1<<width - 1)
}

func (r *bitReader) number() uint64 {
	word := r.peek()
	n := uint(bits.TrailingZeros64(word))
	if n >= escapeZeros {
		r.bad = r.bad || n > escapeZeros
		r.at += escapeZeros + 1
		return r.take(64)
	}
	r.at += 2*n + 1
	return (word>>(n+1)&(1<<n-1) | 1<<n) - 1
}

// counts reads five numbers; from one word if they fit, as they mostly do.
func (r *bitReader) counts(c *Counts) {
	word, used := r.peek(), uint(0)
	for i := range c {
		n := uint(bits.TrailingZeros64(word|1<<31)) % 32
		c[i] = (word>>(n+1)&(1<<n-1) | 1<<n) - 1
		word, used = word>>((2*n+1)%64), used+2*n+1
	}
	if used <= maxField {
		r.at += used
		return
	}
	for i := range c {
		c[i] = r.number()
	}
}

// length reads the number of things that follow, each of at least one bit. So many more bytes follow those that r has.
func (r *bitReader) length(unread int64) int {
	n := r.number()
	if r.bad = r.bad || n > min(8*(uint64(len(r.bytes))+uint64(unread)), MaxEntries); r.bad {
		return 0
	}
	return int(n)
}
