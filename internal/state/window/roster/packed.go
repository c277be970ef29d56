package roster

import (
	"math"
	"math/bits"
	"unsafe"
)

const (
	packedLanes = 21

	// minReach is the fewest buckets that a packed key may choose from. So many in a row are seldom full.
	minReach = 32
	// maxPackedBuckets keeps a packed part small enough that nearly any seed leaves no such row.
	maxPackedBuckets = 4096
)

// packedBucket takes the place of a narrowBucket in a packed part. It stores only 32 bits of each key.
type packedBucket struct {
	lows    [packedLanes]uint32
	spilled uint16
	stamps  [packedLanes]Stamp
}

// packing is how a part shortens its keys by quotienting: an entry's position implies the bits that are not stored. Nothing is lost.
//
//   - The part implies as many bits of the actor as its depth: see hashOf.
//   - The rest of the actor and the slot make one number, whose low 32 bits are stored, and whose high bits are the quotient.
//   - Keys with the same low bits have homes that are evenly spaced around the part, in order of quotient.
//     An entry lies less than that spacing past its home, so its bucket tells the quotient.
type packing struct {
	packed       bool
	lowActorBits uint8 // those of the actor's lowest maxPartDepth that the part doesn't imply
	slotBits     uint8
	quotientBits uint8
}

// extent bounds some keys: it has every bit that any of their actors or slots has.
type extent struct {
	actors uint64
	slots  uint16
}

func extentOf(keys []Key, order []uint16) (e extent) {
	for _, k := range order {
		e.actors |= keys[k].Actor
		e.slots |= uint16(keys[k].Slot)
	}
	return e
}

// packingFor returns the packing for a part of so many buckets, or the zero packing if the keys are too long.
// The actor and the slot share the spare bits, so that both can grow.
func packingFor(keys extent, depth uint, buckets uint32) packing {
	quotientBits := bits.Len32(buckets/minReach) - 1
	slotBits := bits.Len16(keys.slots)
	spare := 32 + quotientBits + int(depth) - max(bits.Len64(keys.actors), maxPartDepth) - slotBits
	if spare < 0 || buckets > maxPackedBuckets {
		return packing{}
	}
	return packing{packed: true, lowActorBits: uint8(maxPartDepth - depth), slotBits: uint8(min(slotBits+(spare+1)/2, 16)), quotientBits: uint8(quotientBits)}
}

// pack returns a key's number, and whether the packing has room for the key.
func (k packing) pack(slot uint16, actor uint32) (number uint64, fits bool) {
	number = uint64(actor>>maxPartDepth)<<(k.slotBits%64) | uint64(slot)
	number = number<<(k.lowActorBits%64) | uint64(actor)&(1<<(k.lowActorBits%64)-1)
	return number, uint64(slot)>>(k.slotBits%64)|number>>32>>(k.quotientBits%64) == 0
}

// unpack undoes pack, given any hash of the same part.
func (k packing) unpack(number, hash uint64) (slot uint16, actor uint32) {
	stored := uint32(1)<<(k.lowActorBits%32) - 1
	rest := number >> (k.lowActorBits % 64)
	slot = uint16(rest & (1<<(k.slotBits%64) - 1))
	actor = uint32(rest>>(k.slotBits%64)) << maxPartDepth
	implied := uint32((hash ^ hashOf(slot, uint64(actor))) >> (64 - maxPartDepth))
	return slot, actor | implied&^stored | uint32(number)&stored
}

// position returns where a number's home is, as a fraction of the part.
func (k packing) position(number, seed uint64) uint64 {
	return scatter(uint64(uint32(number)), seed) + number>>32<<1<<((63-k.quotientBits)%64)
}

// numberAt returns the number that has those low bits, and the last position up to end.
func (k packing) numberAt(low uint32, end, seed uint64) uint64 {
	return (end-scatter(uint64(low), seed))>>1>>((63-k.quotientBits)%64)<<32 | uint64(low)
}

// lastPosition returns the greatest position in bucket i of so many.
func lastPosition(i, buckets uint32) uint64 {
	position, _ := bits.Div64(uint64(i), math.MaxUint64, uint64(buckets))
	return position
}

func (b *packedBucket) find(s *search, limits limits) *Stamp {
	for i, low := range &b.lows {
		if low == s.low && limits.holds(b.stamps[i]) {
			return &b.stamps[i]
		}
	}
	return nil
}

// stampWords returns all stamps but the first.
func (b *packedBucket) stampWords() *[packedLanes / 4]uint64 {
	return (*[packedLanes / 4]uint64)(unsafe.Pointer(&b.stamps[1]))
}

// free returns the first free lane, or packedLanes.
func (b *packedBucket) free(limits limits) int {
	first := limits.inForce(uint64(b.stamps[0])) >> 15
	return bits.TrailingZeros64(^(limits.heldLanes(b.stampWords()[:])<<1 | first))
}
