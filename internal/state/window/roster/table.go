package roster

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	// A part's entries are counted when they may fill fullPercent of it. If they fill crowdedPercent, it is rebuilt to a size that they fill to rebuiltPercent.
	fullPercent, crowdedPercent, rebuiltPercent = 88, 80, 68
	reservedPercent                             = 78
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
	room    int    // entries that can be added before they are counted again
	size    uint32 // of the buckets
	buckets arena.Array[B]
	limit   int  // room, and the most that can be in force
	added   int  // entries since it was built, up to the last count
	counted int  // in force at that count
	depth   uint // its hashes agree in this many top bits
	sweepAt event.Second
}

func newTable[B bucket](actors int, span Span) table[B] {
	t := table[B]{depth: min(uint(bits.Len(uint(actors/maxPartActors))), maxPartDepth)}
	for range 1 << t.depth {
		p := newPart[B](actors>>t.depth*100/reservedPercent, 0, t.depth, span)
		t.parts = append(t.parts, p)
		t.bytes += p.buckets.Bytes()
	}
	return t
}

// newPart returns a part of at least so many entries, of which some are about to be filled.
func newPart[B bucket](entries, filled int, depth uint, span Span) *part[B] {
	p := &part[B]{depth: depth}
	p.buckets.Grow(uint32(max(entries, (filled+Batch)*100/crowdedPercent)/lanes + 1))
	p.size = p.buckets.Len()
	p.setRoom(filled, span)
	return p
}

func (p *part[B]) percent(n int) int { return int(p.size) * lanes * n / 100 }

func (p *part[B]) setRoom(live int, span Span) {
	// Parts fill at the same rate. Some stop short, or all would be counted in one call.
	short := int(hashOf(0, uint64(live)) >> 56)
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

// home returns a hash's first bucket, and its bit of a bucket's spilled.
func (p *part[B]) home(hash uint64) (bucket, flag uint32) {
	x := (hash ^ hash>>32) * scatter
	return uint32(x >> 32 * uint64(p.size) >> 32), 1 << (x >> 27 % 32)
}

func (p *part[B]) next(i uint32) uint32 {
	if i++; i == p.size {
		return 0
	}
	return i
}

// claimAnywhere finds or makes an entry whose home is full, or has been.
func (p *part[B]) claimAnywhere(hash uint64, s *search, limits limits) *Stamp {
	home, _ := p.home(hash)
	// The home was searched just now. Only a search that is flagged to go on can have put the key there since.
	for i, n := home, p.size; n > 0 && (*narrowBucket)(s.home).spilled&s.flag != 0; i, n = p.next(i), n-1 {
		at := unsafe.Pointer(p.buckets.At(i))
		if match, _ := look[B](at, s, limits); match < lanes {
			return &(*narrowBucket)(at).stamps[match]
		}
		if (*narrowBucket)(at).spilled&s.flag == 0 {
			break
		}
	}
	return p.insert(home, s, limits)
}

// insert makes an entry for a key that has none.
func (p *part[B]) insert(i uint32, s *search, limits limits) *Stamp {
	for ; ; i = p.next(i) {
		at := unsafe.Pointer(p.buckets.At(i))
		if free := (*narrowBucket)(at).free(limits); free < lanes {
			return put[B](at, free, s, limits.claimed)
		}
		(*narrowBucket)(at).spilled |= s.flag
	}
}

// inForce returns a bit for each of four stamps, at the top of its place in the word, and has no branch.
func (l limits) inForce(stamps uint64) uint64 {
	const each, tops = 0x0001000100010001, 0x8000800080008000
	newest, life := uint64(l.newest)*each, uint64(l.life)*each
	age := ((newest | tops) - stamps&^tops) ^ (newest^^stamps)&tops
	old := age | ((age | tops) - life) // life is less than 2¹⁵
	return (stamps | (stamps&^tops + (tops - each))) &^ old & tops
}

func (b *narrowBucket) stampWords() *[4]uint64 { return (*[4]uint64)(unsafe.Pointer(&b.stamps)) }

// free returns the first free lane, or lanes.
func (b *narrowBucket) free(limits limits) int {
	var held uint64
	for i, word := range b.stampWords() {
		held |= (limits.inForce(word) >> 15 * 0x0001000200040008 >> 48) << (4 * i)
	}
	return bits.TrailingZeros64(^held)
}

// count returns the number of entries in force, and clears the others.
func (p *part[B]) count(limits limits) (live int) {
	for page := range p.buckets.Pages() {
		for i := range page {
			words := (*narrowBucket)(unsafe.Pointer(&page[i])).stampWords()
			for j, word := range words {
				held := limits.inForce(word)
				words[j] = word & (held >> 15 * 0xffff)
				live += bits.OnesCount64(held)
			}
		}
	}
	return live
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
	if sparse || live+Batch > p.percent(crowdedPercent) || p.added > p.percent(300) {
		t.rebuild(hash, span)
	} else {
		p.setRoom(live, span)
	}
}

// moved is an entry on its way to a new part.
type moved struct {
	hash      uint64
	low, high uint32
	slot      uint16
	stamp     Stamp
}

var movers = sync.Pool{New: func() any { return new([]moved) }}

// rebuild replaces the part that holds a hash, which has just been counted, by one or two of the right size.
func (t *table[B]) rebuild(hash uint64, span Span) {
	old, space := t.part(hash), movers.Get().(*[]moved)
	defer movers.Put(space)
	*space = old.gather(*space)
	var halves [2]*part[B]
	if all := *space; len(all) <= maxPartActors || old.depth == maxPartDepth {
		halves[0] = refill[B](all, old.depth, span)
		halves[1] = halves[0]
	} else {
		lower := 0
		for i, e := range all {
			all[i], all[lower] = all[lower], e
			lower += int(^e.hash << old.depth >> 63)
		}
		halves = [2]*part[B]{refill[B](all[:lower], old.depth+1, span), refill[B](all[lower:], old.depth+1, span)}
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
	all, n := slices.Grow(space[:0], p.percent(100)+1)[:p.percent(100)+1], 0
	for page := range p.buckets.Pages() {
		for i := range page {
			at := unsafe.Pointer(&page[i])
			b := (*narrowBucket)(at)
			for lane, low := range &b.lows {
				e := &all[n]
				e.low, e.high, e.slot, e.stamp = low, 0, b.slots[lane], b.stamps[lane]
				if isWide[B]() {
					e.high = (*wideBucket)(at).highs[lane]
				}
				e.hash = hashOf(e.slot, uint64(e.high)<<32|uint64(low))
				n += int(-uint64(e.stamp) >> 63)
			}
		}
	}
	return all[:n]
}

func refill[B bucket](all []moved, depth uint, span Span) *part[B] {
	p := newPart[B](len(all)*100/rebuiltPercent, len(all), depth, span)
	filled := make([]uint8, p.size)
	for j := range all {
		e := &all[j]
		i, flag := p.home(e.hash)
		for ; filled[i] == lanes; i = p.next(i) {
			(*narrowBucket)(unsafe.Pointer(p.buckets.At(i))).spilled |= flag
		}
		put[B](unsafe.Pointer(p.buckets.At(i)), int(filled[i]), &search{low: e.low, high: e.high, slot: e.slot}, e.stamp)
		filled[i]++
	}
	return p
}

func (t *table[B]) double() {
	parts := make([]*part[B], 0, 2*len(t.parts))
	for _, p := range t.parts {
		parts = append(parts, p, p)
	}
	t.parts = parts
	t.depth++
}
