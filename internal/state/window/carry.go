package window

import "github.com/twinsurge/twinsurge/internal/event"

// A window's counts have 64 bits. A cellState holds the low halves, since whole
// ones would double its size, and live.carries the rest for the few that need it.

// counter names one count of one window of one cell.
type counter struct {
	slot   Slot
	window uint8
	field  field
}

// add adds an amount, which may have wrapped, to a field of one window of a cell.
func (l *live) add(slot Slot, w int, f field, amount uint64) {
	switch low := &l.cells.state(slot).windows[w]; {
	case f < fareField:
		sum := uint64(low.counts[f]) + amount
		if low.counts[f] = uint32(sum); sum>>32 != 0 {
			l.carry(counter{slot, uint8(w), f}, sum>>32<<32)
		}
	case f == fareField:
		low.fare += amount
	default:
		low.distinct[f-actorsField] += uint32(amount)
	}
}

func (l *live) carry(c counter, amount uint64) {
	if l.carries == nil {
		l.carries = map[counter]uint64{}
	}
	if l.carries[c] += amount; l.carries[c] == 0 {
		delete(l.carries, c)
	}
}

// wholeSums returns a cell's windows that end with the present second.
func (l *live) wholeSums(slot Slot) (whole [len(Lengths)]sums) {
	for w, low := range &l.cells.state(slot).windows {
		whole[w][fareField] = low.fare
		for role, n := range low.distinct {
			whole[w][int(actorsField)+role] = uint64(n)
		}
		for f := range field(event.Kinds) {
			if whole[w][f] = uint64(low.counts[f]); len(l.carries) > 0 {
				whole[w][f] += l.carries[counter{slot, uint8(w), f}]
			}
		}
	}
	return whole
}
