package layer

import (
	"cmp"
	"math/bits"
	"slices"
)

// Histogram counts events by place, in an array that stays in the cache. That is all the sorting that they need.
// The caller must keep every count within N.
type Histogram[N uint16 | uint32] struct {
	counts []N      // zero between uses
	used   []uint64 // a bit for each place
}

// Begin makes room for so many places.
func (h *Histogram[N]) Begin(places int) {
	words := (places + 63) / 64
	if cap(h.used) < words {
		h.used = make([]uint64, words+words/4)
		h.counts = make([]N, 64*len(h.used))
	}
	h.used = h.used[:words]
}

// Count adds one at each of the places.
func (h *Histogram[N]) Count(places []uint32) {
	counts, used := h.counts, h.used
	for _, place := range places {
		counts[place]++
		used[place/64] |= 1 << (place % 64)
	}
}

// Drain returns the counts that are not zero, of at most so many places, in order. It empties the Histogram.
func (h *Histogram[N]) Drain(space []Tally, most int) []Tally {
	tallies := placesOf(space, h.used, most)
	for i := range tallies {
		count := &h.counts[tallies[i].Place]
		tallies[i].Amount, *count = int64(*count), 0
	}
	return tallies
}

// Small is a Tally in four bytes, whose amount is from 1 to MaxSmall.
type Small uint32

// MaxSmall is the largest amount of a Small.
const MaxSmall = 1<<smallBits - 1

const smallBits = 4

// MakeSmall packs a tally whose place is below 2²⁸.
func MakeSmall(place, amount uint32) Small { return Small(place<<smallBits | amount) }

// Tally unpacks s.
func (s Small) Tally() Tally {
	return Tally{Place: uint32(s >> smallBits), Amount: int64(s & MaxSmall)}
}

// Add adds each tally's amount at its place.
func (h *Histogram[N]) Add(tallies []Small) {
	counts, used := h.counts, h.used
	for _, t := range tallies {
		place := t >> smallBits
		counts[place] += N(t & MaxSmall)
		used[place/64] |= 1 << (place % 64)
	}
}

// placesOf empties a set of at most so many places into tallies, four at a time to save branches. It leaves their amounts as they are.
func placesOf(space []Tally, set []uint64, most int) []Tally {
	tallies, n := slices.Grow(space[:0], most+4)[:most+4], 0
	for i, word := range set {
		at, base := n, uint32(64*i)
		for n += bits.OnesCount64(word); at < n; at += 4 {
			four := (*[4]Tally)(tallies[at:])
			four[0].Place, word = base+uint32(bits.TrailingZeros64(word)), word&(word-1)
			four[1].Place, word = base+uint32(bits.TrailingZeros64(word)), word&(word-1)
			four[2].Place, word = base+uint32(bits.TrailingZeros64(word)), word&(word-1)
			four[3].Place, word = base+uint32(bits.TrailingZeros64(word)), word&(word-1)
		}
	}
	clear(set)
	return tallies[:n]
}

// Few reports whether so many tallies cost less to sort than a bit for each of so many places does to go through.
func Few(tallies, places int) bool { return tallies*64*64 < places }

// Adder is the space in which tallies are added up. The sums lie close together, and so in the cache, however many places there are.
type Adder struct {
	used   []uint64 // a bit for each place; empty between uses
	before []uint32 // for each word of used, the bits in earlier words
	sums   []Tally
}

// Sum puts tallies in order of place, adds up those of one place, and leaves out the zeros. No place is as great as places.
func (a *Adder) Sum(tallies []Tally, places int) []Tally {
	if len(tallies) == 0 || Few(len(tallies), places) {
		return sumFew(tallies)
	}
	words := (places + 63) / 64
	if cap(a.used) < words {
		a.used, a.before = make([]uint64, words+words/4), make([]uint32, words+words/4)
	}
	used, before, n := a.used[:words], a.before[:words], 0
	for _, t := range tallies {
		used[t.Place/64] |= 1 << (t.Place % 64)
	}
	for i, word := range used {
		before[i] = uint32(n)
		n += bits.OnesCount64(word)
	}
	a.sums = slices.Grow(a.sums[:0], n)[:n]
	sums := a.sums
	clear(sums)
	for _, t := range tallies {
		sum := &sums[int(before[t.Place/64])+bits.OnesCount64(used[t.Place/64]&(1<<(t.Place%64)-1))]
		sum.Place = t.Place
		sum.Amount += t.Amount
	}
	clear(used)
	n = 0
	for _, sum := range sums {
		tallies[n] = sum
		n += oneIf(sum.Amount != 0)
	}
	return tallies[:n]
}

func sumFew(tallies []Tally) []Tally {
	slices.SortFunc(tallies, func(a, b Tally) int { return cmp.Compare(a.Place, b.Place) })
	sums := tallies[:0]
	for _, t := range tallies {
		if last := len(sums) - 1; last >= 0 && sums[last].Place == t.Place {
			sums[last].Amount += t.Amount
		} else {
			sums = append(sums, t)
		}
	}
	return slices.DeleteFunc(sums, func(t Tally) bool { return t.Amount == 0 })
}
