package window

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// field names one of the numbers in a window. The first are those of piece.Counts.
type field uint8

const (
	fareField   field = piece.Fare
	actorsField       = fareField + 1 // and the next, by role
	fields            = actorsField + piece.Roles
)

// sums holds a number for each field, and one unused, so that it fills a cache line.
// The numbers wrap, so the parts of a change may be applied in any order.
type sums [8]uint64

// tally is a little of what happened in one cell in one second, and so what to
// take off each window when that second leaves it. From the top bit down:
//
//	amount (34 bits, signed)  slot  sighted  field
//
// The actors' fields count those whose latest sighting is in that second, so one who
// is seen again is taken back by an amount of -1. An event that is a sighting
// has the sighted bit, and counts one actor as well.
type tally uint64

const (
	sighted     tally = 1 << 3
	slotShift         = 4
	amountShift       = slotShift + slotBits
	maxAmount         = 1<<(63-amountShift) - 1
)

func makeTally(s Slot, f field, amount int64) tally {
	return tally(amount)<<amountShift | tally(s)<<slotShift | tally(f)
}

// eventTally returns the tally of one event.
func eventTally(s Slot, kind event.Kind) tally {
	return makeTally(s, field(kind), 1) | sighted*tally(^kind&1) // see sightedKinds
}

func actorTally(s Slot, role int, amount int64) tally {
	return makeTally(s, actorsField+field(role), amount)
}

func (t tally) slot() Slot     { return Slot(t>>slotShift) % (1 << slotBits) }
func (t tally) field() field   { return field(t % sighted) }
func (t tally) amount() uint64 { return uint64(int64(t) >> amountShift) }

func (s *sums) add(t tally) {
	s[t.field()] += t.amount()
	s[(actorsField+t.field()/2)%8] += uint64(t / sighted & 1)
}

// addAll adds the first n fields of other, times sign.
func (s *sums) addAll(other *sums, n field, sign int64) {
	for f, amount := range other[:n] {
		s[f] += uint64(sign) * amount
	}
}
