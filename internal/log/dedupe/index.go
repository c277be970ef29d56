package dedupe

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// index is a hash table with linear probing that holds no keys: its user keeps those, and confirms each match.
//
// Where each event has a source of its own, the table has millions of pages, and each visit misses the processor's cache.
// Unlike a map, an index lets its user start many visits at once, and it takes half the memory. See journal/identities-by-id.md.
type index[V any] struct {
	slots []slot[V]
	used  int
}

type slot[V any] struct {
	hash  uint32 // zero in an empty slot
	value V
}

// hashSeed keeps a sender from choosing sources that crowd one part of an index.
var hashSeed = maphash.MakeSeed()

// hashOf returns a hash whose low half is never zero.
func hashOf(key Key) uint64 { return maphash.Comparable(hashSeed, key) | 1 }

func (x *index[V]) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

func (x *index[V]) after(i int) int {
	if i++; i == len(x.slots) {
		return 0
	}
	return i
}

// find returns the slot with that hash whose value matches, or -1.
func (x *index[V]) find(hash uint32, matches func(V) bool) int {
	if x.used == 0 {
		return -1
	}
	for i := x.home(hash); x.slots[i].hash != 0; i = x.after(i) {
		if x.slots[i].hash == hash && matches(x.slots[i].value) {
			return i
		}
	}
	return -1
}

func (x *index[V]) add(hash uint32, value V) {
	if x.used++; 4*x.used > 3*len(x.slots) {
		old := x.slots
		x.slots = make([]slot[V], max(2*len(old), 8+int(hash>>1%8))) // indexes that fill together grow at different times
		for _, s := range old {
			if s.hash != 0 {
				x.place(s)
			}
		}
	}
	x.place(slot[V]{hash, value})
}

func (x *index[V]) place(s slot[V]) {
	i := x.home(s.hash)
	for x.slots[i].hash != 0 {
		i = x.after(i)
	}
	x.slots[i] = s
}

// remove empties a slot, and moves back the later ones that a search would otherwise no longer reach.
func (x *index[V]) remove(hole int) {
	for i := x.after(hole); x.slots[i].hash != 0; i = x.after(i) {
		if x.steps(x.home(x.slots[i].hash), i) >= x.steps(hole, i) {
			x.slots[hole] = x.slots[i]
			hole = i
		}
	}
	x.slots[hole] = slot[V]{}
	x.used--
}

// steps returns how far a search goes from one slot to another.
func (x *index[V]) steps(from, to int) int {
	if to < from {
		to += len(x.slots)
	}
	return to - from
}

func (x *index[V]) clear() {
	clear(x.slots)
	x.used = 0
}

// sortedByHash returns a sorted copy of items whose order is first that of a hash. It deals them into buckets by the hash's high bits.
func sortedByHash[T any](items []T, hash func(T) uint64, compare func(a, b T) int) []T {
	width := bits.Len(uint(len(items)))
	next := make([]int32, 1+1<<width) // where each bucket's next item goes
	for _, item := range items {
		next[1+hash(item)>>(64-width)]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	sorted := make([]T, len(items))
	for _, item := range items {
		at := &next[hash(item)>>(64-width)]
		sorted[*at] = item
		*at++
	}
	var from int32
	for _, to := range next {
		if to-from > 1 {
			slices.SortFunc(sorted[from:to], compare)
		}
		from = to
	}
	return sorted
}
