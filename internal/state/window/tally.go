package window

import (
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// field names one of the numbers in a window. The first are those of piece.Counts.
type field uint8

const (
	fareField   field = piece.Fare
	actorsField       = fareField + 1 // and the next, by role
	fields            = actorsField + piece.Roles
)

// family is the fields that share a layer, because they are added to one array.
type family uint8

const (
	countsFamily family = iota
	faresFamily
	endsFamily // the actors' fields
	families   = 3
)

// These three look up a hex digit, counted from the right.

func (f field) family() family { return family(uint32(0x2210000) >> (4 * f) & 3) }

// shift is how many low bits of a place tell a cell's fields apart.
func (f family) shift() uint32 { return 0x102 >> (4 * f) & 3 }

// place returns where a cell's field lies in the layers of its family.
func (f field) place(s Slot) uint32 { return uint32(s)<<f.family().shift() | 0x1003210>>(4*f)&3 }

// field returns whose a place is.
func (f family) field(place uint32) field {
	return [families]field{0, fareField, actorsField}[f] + field(place&(1<<f.shift()-1))
}

// places returns how many there are for so many slots.
func (f family) places(slots int) int { return slots << f.shift() }

// sums holds a number for each field, and one unused, so that it fills a cache line.
// The numbers wrap, so the parts of a change may be applied in any order.
type sums [8]uint64

// tally is a little of what happened in one cell in one second, and so what to
// take off each window when that second leaves it. From the top bit down:
//
//	amount (35 bits, signed)  slot  field
//
// The actors' fields count those whose latest sighting is in that second, so one who
// is seen again is taken back by an amount of -1.
type tally uint64

const (
	slotShift   = 3
	amountShift = slotShift + slotBits
)

func makeTally(s Slot, f field, amount int64) tally {
	return tally(amount)<<amountShift | tally(s)<<slotShift | tally(f)
}

func actorTally(s Slot, role int, amount int64) tally {
	return makeTally(s, actorsField+field(role), amount)
}

func (t tally) slot() Slot    { return Slot(t>>slotShift) % (1 << slotBits) }
func (t tally) field() field  { return field(t % (1 << slotShift)) }
func (t tally) amount() int64 { return int64(t) >> amountShift }

// addAll adds the first n fields of other, times sign.
func (s *sums) addAll(other *sums, n field, sign int64) {
	for f, amount := range other[:n] {
		s[f] += uint64(sign) * amount
	}
}
