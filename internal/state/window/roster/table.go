package roster

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	// A part's entries are counted when they may fill fullPercent of it. If they fill crowdedPercent, it is rebuilt to a size that they fill to rebuiltPercent.
	fullPercent, crowdedPercent, rebuiltPercent = 88, 80, 68
	reservedPercent                             = 78 // the same for a part that is not growing
	sparsePercent                               = 50 // a sweep shrinks a part that is emptier

	maxPartActors = 24 << 10 // a larger part is split, so that a rebuild stays short
	maxPartDepth  = 12       // past this, parts grow instead

	// sweepEvery is how long a part goes without being counted at most. That frees memory after a rush, and keeps a stamp's time from wrapping.
	sweepEvery = 600
)

// table is a directory of parts.
type table[B bucket] struct {
	parts []*part[B] // by the top bits of the hash; a part may appear several times
	depth uint       // the number of those bits
	sweep int
	bytes int64
}

// part is a hash table of buckets. A key that finds its home full goes on to the next.
type part[B bucket] struct {
	room int    // entries that can be added before they are counted again
	size uint32 // of the buckets
	packing
	// seed decides only where an entry lies, never a result or a size. It is random so that a sender can't aim ids at one place.
	seed    uint64
	buckets arena.Array[B]
	limit   int    // room, and the most that can be in force
	added   int    // entries since it was built, up to the last count
	counted int    // in force at that count
	depth   uint   // its hashes agree in this many top bits
	prefix  uint64 // those bits
	sweepAt event.Second
}

func newTable[B bucket](actors, slots int, span Span) table[B] {
	t := table[B]{depth: min(uint(bits.Len(uint(actors/maxPartActors))), maxPartDepth)}
	for prefix := range uint64(1) << t.depth {
		p := newPart[B](actors>>t.depth*100/reservedPercent, 0, extent{slots: uint16(slots - 1)}, t.depth, prefix, span)
		t.parts = append(t.parts, p)
		t.bytes += p.buckets.Bytes()
	}
	return t
}

// newPart returns a part of at least so many entries, of which some are about to be filled.
func newPart[B bucket](entries, filled int, keys extent, depth uint, prefix uint64, span Span) *part[B] {
	const pageBuckets = int(arena.PageBytes / unsafe.Sizeof(packedBucket{}))
	p := &part[B]{depth: depth, prefix: prefix, seed: rand.Uint64() | 1}
	entries = max(entries, (filled+Batch)*100/crowdedPercent+1)
	if !isWide[B]() {
		p.packing = packingFor(keys, depth, uint32(((entries-1)/(packedLanes*pageBuckets)+1)*pageBuckets))
	}
	p.buckets.Grow(uint32((entries-1)/lanesOf(p.packed) + 1))
	p.size = p.buckets.Len()
	p.setRoom(filled, span)
	return p
}

func (p *part[B]) percent(n int) int { return int(p.size) * lanesOf(p.packed) * n / 100 }

// reach returns how many buckets, from its home on, an entry may lie in.
func (p *part[B]) reach() uint32 { return p.size >> p.quotientBits }

func (p *part[B]) setRoom(live int, span Span) {
	// Parts fill at the same rate. Some stop short, or all would be counted in one call.
	short := int(hashOf(uint16(p.prefix), uint64(live)<<maxPartDepth) >> 56)
	p.room = max((p.percent(fullPercent)-live)*(1024-short)/1024, Batch)
	p.limit, p.counted, p.sweepAt = live+p.room, live, span.Newest+sweepEvery
	if p.limit >= p.percent(100) {
		panic("roster: a part has been promised more entries than it has")
	}
}

func (t *table[B]) part(hash uint64) *part[B] { return t.parts[hash>>1>>((63-t.depth)%64)] }

// each yields every part once.
func (t *table[B]) each(yield func(*part[B]) bool) {
	for i := 0; i < len(t.parts) && yield(t.parts[i]); i += 1 << (t.depth - t.parts[i].depth) {
	}
}

// locate describes a key in a search. It returns the key's first bucket, and whether the part can hold so long a key.
// It sets one field at a time: a copy of the whole would wait for each miss in turn.
func (p *part[B]) locate(hash uint64, slot uint16, actor uint64, s *search) (home uint32, fits bool) {
	if !p.packed {
		return locatePlain(hash, p.seed, p.size, slot, actor, s), true
	}
	number, fits := p.pack(slot, uint32(actor))
	position := p.position(number, p.seed)
	s.low = uint32(number)
	s.flag = 1 << (position >> 27 % 16)
	bucket, _ := bits.Mul64(position, uint64(p.size))
	return uint32(bucket), fits
}

// locatePlain is locate for a part that is not packed. Unlike locate it is inlined, so the busiest loops call it themselves.
func locatePlain(hash, seed uint64, buckets uint32, slot uint16, actor uint64, s *search) (home uint32) {
	position := scatter(hash^hash>>32, seed)
	s.low, s.high, s.slot = uint32(actor), uint32(actor>>32), slot
	s.flag = 1 << (position >> 27 % 32)
	return uint32(position >> 32 * uint64(buckets) >> 32)
}

func (p *part[B]) next(i uint32) uint32 {
	if i++; i == p.size {
		return 0
	}
	return i
}

// claimAnywhere finds or makes an entry whose home is full, or has been. It returns nil if every bucket within reach is full.
func (p *part[B]) claimAnywhere(home uint32, s *search, limits limits) *Stamp {
	// The home was searched just now. Only a search that is flagged to go on can have put the key there since.
	for i, n := home, p.reach(); n > 0 && hasSpilled(s.home, p.packed, s.flag); i, n = p.next(i), n-1 {
		at := unsafe.Pointer(p.buckets.At(i))
		if found := find[B](at, p.packed, s, limits); found != nil {
			return found
		}
		if !hasSpilled(at, p.packed, s.flag) {
			break
		}
	}
	for i, n := home, p.reach(); n > 0; i, n = p.next(i), n-1 {
		at := unsafe.Pointer(p.buckets.At(i))
		if added := add[B](at, p.packed, s, limits); added != nil {
			return added
		}
		noteSpill(at, p.packed, s.flag)
	}
	return nil
}

// count returns the number of entries in force, and clears the others.
func (p *part[B]) count(limits limits) (live int) {
	for page := range p.buckets.Pages() {
		for i := range page {
			live += sweep(unsafe.Pointer(&page[i]), p.packed, limits)
		}
	}
	return live
}

// rehash moves the entries, by a new seed. The size and the counts stay, so they don't depend on any seed.
func (p *part[B]) rehash(limits limits) {
	space := movers.Get().(*[]moved)
	defer movers.Put(space)
	p.count(limits)
	*space = p.gather(*space)
	p.reseed()
	p.fill(*space)
}

// reseed empties the part, and gives it a new seed.
func (p *part[B]) reseed() {
	p.seed = rand.Uint64() | 1
	for page := range p.buckets.Pages() {
		clear(page)
	}
}

// widen rebuilds the packed part that holds a hash, so that longer keys fit too.
func (t *table[B]) widen(hash uint64, coming extent, span Span) {
	p := t.part(hash)
	p.count(span.limits())
	t.rebuild(hash, p.percent(100), coming, span)
}

// makeRoom gives the part that holds a hash room for a Batch.
func (t *table[B]) makeRoom(hash uint64, span Span) { t.recount(hash, span, 0) }

func (t *table[B]) sweepPart(hash uint64, span Span) { t.recount(hash, span, sparsePercent) }

// recount rebuilds a part if it is crowded, or emptier than some percentage, or has had so many entries that most searches are flagged to go on.
func (t *table[B]) recount(hash uint64, span Span, least int) {
	p := t.part(hash)
	p.added += p.limit - p.room - p.counted
	live := p.count(span.limits())
	sparse := live < p.percent(least) && p.buckets.Bytes() > arena.PageBytes
	switch {
	case sparse || live+Batch > p.percent(crowdedPercent):
		t.rebuild(hash, live*100/rebuiltPercent, extent{}, span)
	case p.added > p.percent(300):
		t.rebuild(hash, live*100/reservedPercent, extent{}, span)
	default:
		p.setRoom(live, span)
	}
}

// moved is an entry on its way to a new part.
type moved struct {
	hash  uint64
	actor uint64
	slot  uint16
	stamp Stamp
}

var movers = sync.Pool{New: func() any { return new([]moved) }}

// rebuild replaces the part that holds a hash, which has just been counted, by one or two with so many entries in all. Their packing leaves room for the coming keys.
func (t *table[B]) rebuild(hash uint64, entries int, coming extent, span Span) {
	old, space := t.part(hash), movers.Get().(*[]moved)
	defer movers.Put(space)
	*space = old.gather(*space)
	var halves [2]*part[B]
	if all := *space; len(all) <= maxPartActors || old.depth == maxPartDepth {
		halves[0] = refill[B](all, entries, coming, old.depth, old.prefix, span)
		halves[1] = halves[0]
	} else {
		lower := 0
		for i, e := range all {
			all[i], all[lower] = all[lower], e
			lower += int(^e.hash << old.depth >> 63)
		}
		share := entries * lower / len(all)
		halves[0] = refill[B](all[:lower], share, coming, old.depth+1, 2*old.prefix, span)
		halves[1] = refill[B](all[lower:], entries-share, coming, old.depth+1, 2*old.prefix+1, span)
		t.bytes += halves[1].buckets.Bytes()
	}
	t.bytes += halves[0].buckets.Bytes() - old.buckets.Bytes()
	old.buckets.Free()
	if halves[0].depth > t.depth {
		t.double()
	}
	n := 1 << (t.depth - old.depth)
	shared := t.parts[int(hash>>(64-old.depth))*n:][:n]
	for i := range shared {
		shared[i] = halves[2*i/n]
	}
}

// gather lists the entries that have not been cleared.
func (p *part[B]) gather(space []moved) []moved {
	all := slices.Grow(space[:0], p.percent(100)+1)[:p.percent(100)+1]
	if p.packed {
		all = p.gatherPacked(all)
	} else {
		all = p.gatherPlain(all)
	}
	for i := range all {
		all[i].hash = hashOf(all[i].slot, all[i].actor)
	}
	return all
}

func (p *part[B]) gatherPlain(all []moved) []moved {
	n := 0
	for page := range p.buckets.Pages() {
		for i := range page {
			at := unsafe.Pointer(&page[i])
			b := (*narrowBucket)(at)
			for lane, low := range &b.lows {
				e := &all[n]
				e.actor, e.slot, e.stamp = uint64(low), b.slots[lane], b.stamps[lane]
				if isWide[B]() {
					e.actor |= uint64((*wideBucket)(at).highs[lane]) << 32
				}
				n += int(-uint64(e.stamp) >> 63)
			}
		}
	}
	return all[:n]
}

func (p *part[B]) gatherPacked(all []moved) []moved {
	n, packing, seed := 0, p.packing, p.seed
	for i := range p.size {
		b, end := (*packedBucket)(unsafe.Pointer(p.buckets.At(i))), lastPosition(i, p.size)
		for lane, low := range &b.lows {
			e := &all[n]
			e.actor, e.stamp = packing.numberAt(low, end, seed), b.stamps[lane]
			n += int(-uint64(e.stamp) >> 63)
		}
	}
	hash := p.prefix << (64 - p.depth)
	for i := range all[:n] {
		e := &all[i]
		slot, actor := packing.unpack(e.actor, hash)
		e.slot, e.actor = slot, uint64(actor)
	}
	return all[:n]
}

func refill[B bucket](all []moved, entries int, keys extent, depth uint, prefix uint64, span Span) *part[B] {
	for i := range all {
		keys.actors |= all[i].actor
		keys.slots |= all[i].slot
	}
	p := newPart[B](entries, len(all), keys, depth, prefix, span)
	p.fill(all)
	return p
}

// fill puts entries in an empty part.
func (p *part[B]) fill(all []moved) {
	for !p.tryFill(all) {
		p.reseed()
	}
}

// tryFill is fill, but gives up if the seed leaves an entry no room within reach.
func (p *part[B]) tryFill(all []moved) bool {
	filled, full := make([]uint8, p.size), uint8(lanesOf(p.packed))
	var s search
	for j := range all {
		e := &all[j]
		var i uint32
		var fits bool
		if !p.packed {
			i = locatePlain(e.hash, p.seed, p.size, e.slot, e.actor, &s)
		} else if i, fits = p.locate(e.hash, e.slot, e.actor, &s); !fits {
			panic("roster: a part was packed too tightly for its own keys")
		}
		for passed := uint32(1); filled[i] == full; i, passed = p.next(i), passed+1 {
			if passed == p.reach() {
				return false
			}
			noteSpill(unsafe.Pointer(p.buckets.At(i)), p.packed, s.flag)
		}
		put[B](unsafe.Pointer(p.buckets.At(i)), p.packed, int(filled[i]), &s, e.stamp)
		filled[i]++
	}
	return true
}

func (t *table[B]) double() {
	parts := make([]*part[B], 0, 2*len(t.parts))
	for _, p := range t.parts {
		parts = append(parts, p, p)
	}
	t.parts = parts
	t.depth++
}
