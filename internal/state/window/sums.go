package window

import (
	"math"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

// A window's count is the sum of three parts: the cell's indexEntry.taken, which is all that an event adds to; a signed
// offset of 32 bits, which is all that expiry takes from; and for the few counts that need more, an entry of live.carries.

// counter names one count of one window.
type counter struct {
	place  uint32 // in the counts' family
	window uint8
}

// add adds an amount to a field of one window of a cell.
func (l *live) add(slot Slot, w int, f field, amount int64) {
	switch {
	case f < fareField:
		place := f.place(slot)
		l.offset(l.cells.offsets[w].At(place), w, place, amount)
	case f == fareField:
		l.cells.aside(slot).fares[w] += uint64(amount)
	default:
		l.cells.state(slot).distinct[f-actorsField][w] += uint32(amount)
		l.cells.changed.add(slot)
	}
}

// offset adds an amount to the offset of a count.
func (l *live) offset(low *int32, w int, place uint32, amount int64) {
	amount += int64(*low)
	if *low = int32(amount); amount != int64(*low) {
		l.carry(w, place, amount)
	}
}

// carry keeps what an offset has no room for.
func (l *live) carry(w int, place uint32, whole int64) {
	if l.carries == nil {
		l.carries = map[counter]int64{}
	}
	c := counter{place, uint8(w)}
	if l.carries[c] += whole - int64(int32(whole)); l.carries[c] == 0 {
		delete(l.carries, c)
	}
}

// addLayer adds tallies of one family, times sign, to one window.
func (l *live) addLayer(f family, w int, tallies []layer.Tally, sign int64) {
	switch f {
	case countsFamily:
		offsets := l.cells.offsets[w].View()
		for _, t := range tallies {
			low := offsets.At(t.Place)
			sum := int64(*low) + sign*t.Amount
			if *low = int32(sum); sum != int64(int32(sum)) {
				l.carry(w, t.Place, sum)
			}
		}
		if l.ridesWatched {
			l.noteRideLayer(tallies)
		}
	case faresFamily:
		asides := l.cells.asides.View()
		for _, t := range tallies {
			asides.At(t.Place).fares[w] += uint64(sign * t.Amount)
		}
	case endsFamily:
		var space [arena.BlockBytes]unsafe.Pointer
		states, changed := l.cells.states.View(), l.cells.changed
		for part := range slices.Chunk(tallies, len(space)) {
			lines := space[:len(part)]
			for i, t := range part {
				lines[i] = unsafe.Pointer(states.At(t.Place >> 1))
				changed.add(Slot(t.Place >> 1))
			}
			arena.Prefetch(lines)
			for i, t := range part {
				(*cellState)(lines[i]).distinct[t.Place&1][w] += uint32(sign * t.Amount)
			}
		}
	}
}

// carryTaken makes up for a count in an indexEntry that has wrapped to zero.
func (l *live) carryTaken(slot Slot, region event.Region, kind event.Kind) {
	const wrapped = math.MaxUint16 + 1
	l.cells.addTotal(slot, int(region), int(kind), wrapped)
	for w := range Lengths {
		l.add(slot, w, field(kind), wrapped)
	}
}

// offsetOf returns all of a window's count but what is in indexEntry.taken.
func (l *live) offsetOf(w int, place uint32) int64 {
	offset := int64(*l.cells.offsets[w].At(place))
	if len(l.carries) > 0 {
		offset += l.carries[counter{place, uint8(w)}]
	}
	return offset
}

// wholeSums returns a cell's windows that end with the present second.
func (l *live) wholeSums(slot Slot) (whole [len(Lengths)]sums) {
	taken, state, aside := &l.cells.entry(slot).taken, l.cells.state(slot), l.cells.aside(slot)
	for w := range whole {
		whole[w][fareField] = aside.fares[w]
		for role := range state.distinct {
			whole[w][int(actorsField)+role] = uint64(state.distinct[role][w])
		}
		for f := range field(event.Kinds) {
			whole[w][f] = uint64(l.offsetOf(w, f.place(slot))) + uint64(taken[event.East][f]) + uint64(taken[event.West][f])
		}
	}
	return whole
}
