package roster

import (
	"math/bits"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	lanes = 15 // entries in a bucket
	// lookAhead is how many searches before its turn a bucket starts loading. A list of searches has that many to spare.
	lookAhead = 24
)

// narrowBucket is two cache lines, laid out for the vector loop.
type narrowBucket struct {
	lows [lanes]uint32
	// spilled has the flag of each key that has passed over this bucket since the part was rebuilt. A search for any other ends here.
	spilled uint32
	slots   [lanes + 1]uint16
	stamps  [lanes + 1]Stamp // the last stays zero
}

type wideBucket struct {
	narrowBucket
	highs [lanes + 1]uint32
}

type bucket interface{ narrowBucket | wideBucket }

func isWide[B bucket]() bool { return unsafe.Sizeof(*new(B)) > unsafe.Sizeof(narrowBucket{}) }

// search is one key on its way through a Claim. The vector loop knows its layout.
type search struct {
	home      unsafe.Pointer
	found     *Stamp
	low, high uint32
	flag      uint32
	slot      uint16
	key       uint16 // its index in the batch
}

// The functions below take a bucket of type B, or with packed a packedBucket.

// find returns a key's entry in one bucket, or nil.
func find[B bucket](at unsafe.Pointer, packed bool, s *search, limits limits) *Stamp {
	if packed {
		return (*packedBucket)(at).find(s, limits)
	}
	b := (*narrowBucket)(at)
	for i, low := range &b.lows {
		if low == s.low && limits.holds(b.stamps[i]) && b.slots[i] == s.slot && (!isWide[B]() || (*wideBucket)(at).highs[i] == s.high) {
			return &b.stamps[i]
		}
	}
	return nil
}

// add makes an entry in a bucket's first free lane. It returns nil if there is none.
func add[B bucket](at unsafe.Pointer, packed bool, s *search, limits limits) *Stamp {
	var free int
	if packed {
		free = (*packedBucket)(at).free(limits)
	} else {
		free = (*narrowBucket)(at).free(limits)
	}
	if free == lanesOf(packed) {
		return nil
	}
	return put[B](at, packed, free, s, limits.claimed)
}

func lanesOf(packed bool) int {
	if packed {
		return packedLanes
	}
	return lanes
}

func put[B bucket](at unsafe.Pointer, packed bool, lane int, s *search, stamp Stamp) *Stamp {
	if packed {
		b := (*packedBucket)(at)
		b.lows[lane], b.stamps[lane] = s.low, stamp
		return &b.stamps[lane]
	}
	b := (*narrowBucket)(at)
	b.lows[lane], b.slots[lane], b.stamps[lane] = s.low, s.slot, stamp
	if isWide[B]() {
		(*wideBucket)(at).highs[lane] = s.high
	}
	return &b.stamps[lane]
}

// hasSpilled reports whether a key with that flag may have passed over the bucket.
func hasSpilled(at unsafe.Pointer, packed bool, flag uint32) bool {
	if packed {
		return uint32((*packedBucket)(at).spilled)&flag != 0
	}
	return (*narrowBucket)(at).spilled&flag != 0
}

func noteSpill(at unsafe.Pointer, packed bool, flag uint32) {
	if packed {
		(*packedBucket)(at).spilled |= uint16(flag)
	} else {
		(*narrowBucket)(at).spilled |= flag
	}
}

// sweep returns the number of a bucket's entries that are in force, and clears the others.
func sweep(at unsafe.Pointer, packed bool, limits limits) (live int) {
	words := (*narrowBucket)(at).stampWords()[:]
	if packed {
		b := (*packedBucket)(at)
		words = b.stampWords()[:]
		live = int(limits.inForce(uint64(b.stamps[0])) >> 15)
		b.stamps[0] *= Stamp(live)
	}
	for i, word := range words {
		held := limits.inForce(word)
		words[i] = word & (held >> 15 * 0xffff)
		live += bits.OnesCount64(held)
	}
	return live
}

// inForce returns a bit for each of four stamps, at the top of its place in the word, and has no branch.
func (l limits) inForce(stamps uint64) uint64 {
	const each, tops = 0x0001000100010001, 0x8000800080008000
	newest, life := uint64(l.newest)*each, uint64(l.life)*each
	age := ((newest | tops) - stamps&^tops) ^ (newest^^stamps)&tops
	old := age | ((age | tops) - life) // life is less than 2¹⁵
	return (stamps | (stamps&^tops + (tops - each))) &^ old & tops
}

// heldLanes returns a bit for each stamp that is in force.
func (l limits) heldLanes(words []uint64) (held uint64) {
	for i, word := range words {
		held |= (l.inForce(word) >> 15 * 0x0001000200040008 >> 48) << (4 * uint(i) % 64)
	}
	return held
}

func (b *narrowBucket) stampWords() *[4]uint64 { return (*[4]uint64)(unsafe.Pointer(&b.stamps)) }

// free returns the first free lane, or lanes.
func (b *narrowBucket) free(limits limits) int {
	return bits.TrailingZeros64(^limits.heldLanes(b.stampWords()[:]))
}

// claimPortably finds or makes the entries that need no other bucket than their home. It leaves found nil for the rest.
func claimPortably[B bucket](searches []search, packed bool, limits limits) {
	for i := range searches {
		prefetchAhead[B](searches, i)
		s := &searches[i]
		if s.found = find[B](s.home, packed, s, limits); s.found == nil && !hasSpilled(s.home, packed, s.flag) {
			s.found = add[B](s.home, packed, s, limits)
		}
	}
}

func prefetchAhead[B bucket](searches []search, i int) {
	from := i + lookAhead
	if i == 0 {
		from = 0
	}
	for j := from; j < min(i+lookAhead+1, len(searches)); j++ {
		arena.PrefetchLines(searches[j].home, unsafe.Sizeof(*new(B))/64)
	}
}
