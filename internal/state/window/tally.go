package window

import (
	"sort"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// tally is a little of what happened in one cell in one second, and so what to
// take off each window when that second leaves it. From the top bit down:
//
//	0 0 slot  riders drivers  trips requests busy available   (6 bits each)
//	0 1 slot  cents                                           (36 bits)
//
// Drivers and riders are signed: they count the actors whose latest sighting
// is in that second, and one who is seen again is taken back by a tally of -1.
type tally uint64

const (
	fieldBits   = 6
	fieldMask   = 1<<fieldBits - 1
	maxActors   = fieldMask / 2
	payloadBits = (event.Kinds + piece.Roles) * fieldBits
	maxCents    = 1<<payloadBits - 1

	fareFlag tally = 1 << (payloadBits + slotBits)
)

func emptyTally(s Slot) tally { return tally(s) << payloadBits }

func fareTally(s Slot, cents uint64) tally { return fareFlag | emptyTally(s) | tally(cents) }

// countField and actorField return bits to be joined with an emptyTally.
func countField(kind event.Kind, n uint64) tally { return tally(n) << (kind % event.Kinds * fieldBits) }

func actorField(role int, n int64) tally {
	return tally(n&fieldMask) << (uint(event.Kinds+role) * fieldBits % 64)
}

func (t tally) slot() Slot    { return Slot(t>>payloadBits) % (1 << slotBits) }
func (t tally) isFare() bool  { return t&fareFlag != 0 }
func (t tally) cents() uint64 { return uint64(t & maxCents) }

func (t tally) count(kind event.Kind) uint32 { return uint32(t>>(kind*fieldBits)) & fieldMask }

func (t tally) actors(role uint) uint32 {
	return uint32(int64(t<<(64-(event.Kinds+role+1)*fieldBits)) >> (64 - fieldBits))
}

const actorFields tally = (1<<(piece.Roles*fieldBits) - 1) << (event.Kinds * fieldBits)

// events leaves out the actors.
func (t tally) events() tally {
	if t.isFare() {
		return t
	}
	return t &^ actorFields
}

// add adds a tally, times sign, which is 1 or -1.
func (s *sumsOf[Count]) add(t tally, sign int32) {
	if t.isFare() {
		s.fare += uint64(sign) * t.cents()
		return
	}
	s.counts[0] += Count(sign) * Count(t.count(0))
	s.counts[1] += Count(sign) * Count(t.count(1))
	s.counts[2] += Count(sign) * Count(t.count(2))
	s.counts[3] += Count(sign) * Count(t.count(3))
	s.distinct[drivers] += uint32(sign) * t.actors(drivers)
	s.distinct[riders] += uint32(sign) * t.actors(riders)
}

// takeTally moves as many of the events and actors as fit into a tally.
func (s *sumsOf[Count]) takeTally(slot Slot) tally {
	t := emptyTally(slot)
	for kind := range s.counts {
		n := min(s.counts[kind], fieldMask)
		s.counts[kind] -= n
		t |= countField(event.Kind(kind), uint64(n))
	}
	for role := range s.distinct {
		n := max(-maxActors, min(int32(s.distinct[role]), maxActors))
		s.distinct[role] -= uint32(n)
		t |= actorField(role, int64(n))
	}
	return t
}

func (s *sumsOf[Count]) onlyFare() bool {
	return s.counts[0]|s.counts[1]|s.counts[2]|s.counts[3]|Count(s.distinct[drivers]|s.distinct[riders]) == 0
}

// sheet holds one second's tallies, for all of a range's cells. They are
// appended one or two for each event, and later combined.
type sheet struct {
	tallies  arena.List[tally]
	combined int     // this many at the front are combined, and in order of flag and slot
	searched int     // tallies gone through one by one since then
	stirred  bool    // it is in live.stirred
	_        [7]byte // fills a cache line
}

// combiner is scratch space, all zero between uses.
type combiner struct {
	sums    []sums // by slot
	touched slotSet
	fares   []tally
}

var combiners = sync.Pool{New: func() any { return new(combiner) }}

// combine adds up each cell's tallies. No slot is as great as slots.
func (s *sheet) combine(slots int) {
	if s.combined == s.tallies.Len() {
		return
	}
	c := combiners.Get().(*combiner)
	defer combiners.Put(c)
	if len(c.sums) < slots {
		c.sums = make([]sums, slots+slots/4)
		c.touched.grow(len(c.sums))
	}
	touched := c.touched[:(slots+63)/64]
	if slots <= 4*s.tallies.Len() {
		arena.PrefetchAll(c.sums[:slots])
	}
	for tallies := range s.tallies.From(0) {
		for _, t := range tallies {
			c.sums[t.slot()].add(t, 1)
			touched.add(t.slot())
		}
	}
	s.tallies.Free()
	touched.each(func(slot Slot) { c.drain(slot, s) })
	for _, t := range c.fares {
		s.tallies.Append(t)
	}
	clear(touched)
	c.fares, s.combined, s.searched = c.fares[:0], s.tallies.Len(), 0
}

func (c *combiner) drain(slot Slot, into *sheet) {
	sum := &c.sums[slot]
	for !sum.onlyFare() {
		into.tallies.Append(sum.takeTally(slot))
	}
	for sum.fare > 0 {
		cents := min(sum.fare, maxCents)
		c.fares, sum.fare = append(c.fares, fareTally(slot, cents)), sum.fare-cents
	}
}

// each passes fn one cell's tallies.
func (s *sheet) each(slot Slot, fn func(tally)) {
	for _, first := range [...]tally{emptyTally(slot), fareTally(slot, 0)} {
		i := sort.Search(s.combined, func(i int) bool { return s.tallies.At(i) >= first })
		for ; i < s.combined && s.tallies.At(i)&^maxCents == first; i++ {
			fn(s.tallies.At(i))
		}
	}
	for tallies := range s.tallies.From(s.combined) {
		for _, t := range tallies {
			if t.slot() == slot {
				fn(t)
			}
		}
	}
}
