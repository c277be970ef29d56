// Package roster remembers, exactly, when each actor was last seen in each cell. That is the greater
// part of the state, as there is an entry for nearly every ride request.
//
// A Roster is a directory of parts, each of which grows, splits and shrinks by itself, so nothing
// stalls however large it is. A crowded cell and an empty one cost the same for each event.
package roster

import (
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

// Batch is the most keys that one Claim takes.
const Batch = 256

// Slot numbers a cell.
type Slot uint32

// Key is an actor in a cell, and when it was seen there, which a Roster ignores.
type Key struct {
	Actor uint64
	Slot  Slot
	At    uint32
}

// Stamp is an entry's value: the low bits of a second, and three more bits for the caller, which are not all zero.
type Stamp uint16

const (
	// CallerBits is how many low bits of a Stamp are the caller's.
	CallerBits = 3
	// stampSeconds is more than an entry can stay in a table: Span.Life + sweepEvery + 1<<maxPartDepth.
	stampSeconds = 1 << (16 - CallerBits)
)

// New reports whether the entry has only just been claimed. It must then be set.
func (s Stamp) New() bool { return s%(1<<CallerBits) == 0 }

// Second returns the stamp's second, which is no later than newest.
func (s Stamp) Second(newest event.Second) event.Second {
	return newest - (newest-event.Second(s>>CallerBits))&(stampSeconds-1)
}

// Span is the seconds whose entries are in force: (Newest-Life, Newest]. Any other entry is free, so nothing is done to expire it.
type Span struct{ Newest, Life event.Second }

// limits is a Span, as the loops over stamps use it.
type limits struct {
	newest  Stamp // the greatest stamp of the newest second
	life    Stamp // newest less a stamp in force is below this
	claimed Stamp // is in force and New
}

func (s Span) limits() limits {
	return limits{newest: Stamp(s.Newest+1)<<CallerBits - 1, life: Stamp(s.Life) << CallerBits, claimed: Stamp((s.Newest-1)|1) << CallerBits}
}

func (l limits) holds(s Stamp) bool { return s != 0 && l.newest-s < l.life }

// tableSlots share a table, so that an entry needs only a slot's low bits.
const tableSlots = 1 << 16

// Roster holds the actors of one role. An id takes one word if it can, and else two, and each width has its own tables.
// Parts whose ids are short enough are packed. The zero Roster is empty.
type Roster struct {
	narrow tables[narrowBucket]
	wide   tables[wideBucket]
}

// hashOf chooses a key's part. Given the rest of the key, each of the hash's top maxPartDepth bits tells one of the actor's lowest.
func hashOf(slot uint16, actor uint64) uint64 {
	return scatter(actor>>maxPartDepth+uint64(slot)*0xbf58476d1ce4e5b9, 0xd6e8feb86659fd93) ^ actor<<(64-maxPartDepth)
}

// scatter returns a number whose high bits depend on all of x. The seed is odd.
func scatter(x, seed uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	return (x ^ x>>32) * seed
}

// Claims is the space in which a batch of keys is looked up.
type Claims struct {
	// Stamps has each key's entry, until the next use of the Roster.
	Stamps [Batch]*Stamp

	order         [2][Batch]uint16 // the keys of each width
	rooms         [Batch]*int      // of each key's part, in that order
	plain, packed searchList
}

// searchList holds the searches in buckets of one layout.
type searchList struct {
	n        int
	searches [Batch + lookAhead]search
	pages    [Batch]*unsafe.Pointer // with offsets, where each home is
	offsets  [Batch]uintptr
}

// Claim finds the entries of up to a Batch of keys, and makes those that are missing. A key may come more than once.
func (r *Roster) Claim(keys []Key, span Span, c *Claims) {
	var n [2]int
	for i := range keys {
		width := min(keys[i].Actor>>32, 1)
		c.order[width][n[width]%Batch] = uint16(i)
		n[width]++
	}
	r.narrow.claim(keys, c.order[0][:n[0]], span, c)
	r.wide.claim(keys, c.order[1][:n[1]], span, c)
}

// Reserve makes room in an empty Roster for about so many ids of each width, in so many slots.
func (r *Roster) Reserve(ids [2]uint64, slots int, span Span) {
	r.narrow.reserve(int(ids[0]), slots, span)
	r.wide.reserve(int(ids[1]), slots, span)
}

// Held returns about how many ids of each width are in force, and no fewer.
func (r *Roster) Held() [2]uint64 { return [2]uint64{r.narrow.held(), r.wide.held()} }

// Tick must be called once for each second.
func (r *Roster) Tick(span Span) {
	r.narrow.tick(span)
	r.wide.tick(span)
}

// Bytes returns the memory held.
func (r *Roster) Bytes() int64 { return r.narrow.bytes() + r.wide.bytes() }

// Free empties the Roster.
func (r *Roster) Free() {
	r.narrow.free()
	r.wide.free()
}

// tables holds the actors of one width, by slot/tableSlots.
type tables[B bucket] []table[B]

// claim is Claim for the keys of one width.
func (ts *tables[B]) claim(keys []Key, order []uint16, span Span, c *Claims) {
	if len(order) == 0 {
		return
	}
	ts.warm(len(order))
	for {
		aimed := ts.aim(keys, order, span, c)
		if aimed && ts.search(keys, &c.packed, true, span, c) && ts.search(keys, &c.plain, false, span, c) {
			break
		} else if aimed {
			c.giveBack(len(order))
		}
	}
	for i, k := range order {
		if !c.Stamps[k].New() {
			*c.rooms[i]++
		}
	}
}

// giveBack returns the room that the first n keys have taken.
func (c *Claims) giveBack(n int) {
	for _, room := range c.rooms[:n] {
		*room++
	}
}

// search finds or makes the entries of a list. It returns false if it had to move entries instead. Those that it has made stay New.
func (ts tables[B]) search(keys []Key, list *searchList, packed bool, span Span, c *Claims) bool {
	searches, limits := list.searches[:list.n], span.limits()
	if len(searches) == 0 {
		return true
	}
	for i, page := range list.pages[:len(searches)] { // in a loop so short that its misses all overlap
		searches[i].home = unsafe.Add(*page, list.offsets[i])
	}
	claimAtHome[B](searches, packed, limits)
	var left [Batch]uint8
	n := 0
	for i := range searches {
		s := &searches[i]
		c.Stamps[s.key%Batch] = s.found
		left[n%Batch] = uint8(i)
		if s.found == nil {
			n++
		}
	}
	for _, i := range left[:n] {
		arena.PrefetchLines(unsafe.Add(searches[i].home, unsafe.Sizeof(*new(B))), 2)
	}
	for _, i := range left[:n] {
		s := &searches[i]
		key := &keys[s.key]
		hash := hashOf(uint16(key.Slot), key.Actor)
		p := ts[key.Slot/tableSlots].part(hash)
		home, _ := p.locate(hash, uint16(key.Slot), key.Actor, s)
		if c.Stamps[s.key] = p.claimAnywhere(home, s, limits); c.Stamps[s.key] == nil {
			p.rehash(limits)
			return false
		}
	}
	return true
}

// warm starts loading the way to every bucket, unless that is more than so many keys will need.
func (ts tables[B]) warm(keys int) {
	for i := range ts {
		if parts := ts[i].parts; len(parts) <= 2*keys {
			arena.Prefetch(unsafe.Slice((*unsafe.Pointer)(unsafe.Pointer(&parts[0])), len(parts)))
		}
	}
}

// aim fills in the searches, and takes room for each as if its key were new. If a part has none, or none for so long a key, it gives
// back what it took, makes room, and reports that it must be called again, as entries may have moved.
func (ts *tables[B]) aim(keys []Key, order []uint16, span Span, c *Claims) bool {
	c.plain.n, c.packed.n = 0, 0
	for i, k := range order {
		key := &keys[k]
		if int(key.Slot/tableSlots) >= len(*ts) {
			ts.prepare(int(key.Slot)+1, span)
		}
		t, hash := &(*ts)[key.Slot/tableSlots], hashOf(uint16(key.Slot), key.Actor)
		p, list := t.part(hash), &c.plain
		n, home, fits := uint(list.n)%Batch, uint32(0), true
		if p.packed {
			list = &c.packed
			n = uint(list.n) % Batch
			home, fits = p.locate(hash, uint16(key.Slot), key.Actor, &list.searches[n])
		} else {
			home = locatePlain(hash, p.seed, p.size, uint16(key.Slot), key.Actor, &list.searches[n])
		}
		if !fits || p.room <= 0 {
			if c.giveBack(i); fits {
				t.makeRoom(hash, span)
			} else {
				t.widen(hash, extentOf(keys, order), span) // for all at once, or two keys could take the spare bits from each other for ever
			}
			return false
		}
		p.room--
		c.rooms[i] = &p.room
		list.pages[n], list.offsets[n] = p.buckets.Locate(home)
		list.searches[n].key = k
		list.n++
	}
	return true
}

// prepare makes the tables ready for slots less than that.
func (ts *tables[B]) prepare(slots int, span Span) {
	for len(*ts)*tableSlots < slots {
		*ts = append(*ts, newTable[B](0, 1, span))
	}
}

func (ts *tables[B]) reserve(ids, slots int, span Span) {
	for from := 0; ids > 0 && from < slots; from += tableSlots {
		own := min(slots-from, tableSlots)
		*ts = append(*ts, newTable[B](int(float64(ids)*float64(own)/float64(slots)), own, span))
	}
}

func (ts tables[B]) held() (n uint64) {
	for i := range ts {
		for p := range ts[i].each {
			n += uint64(p.limit - p.room)
		}
	}
	return n
}

// tick looks at one part of each table.
func (ts tables[B]) tick(span Span) {
	for i := range ts {
		t := &ts[i]
		if t.sweep = (t.sweep + 1) % len(t.parts); span.Newest >= t.parts[t.sweep].sweepAt {
			t.sweepPart(uint64(t.sweep)<<(64-t.depth), span)
		}
	}
}

func (ts tables[B]) bytes() (total int64) {
	for i := range ts {
		total += ts[i].bytes
	}
	return total
}

func (ts *tables[B]) free() {
	for i := range *ts {
		for p := range (*ts)[i].each {
			p.buckets.Free()
		}
	}
	*ts = nil
}
