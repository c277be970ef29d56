package window

import "github.com/twinsurge/twinsurge/internal/event"

// A window's counts have 64 bits. A cellState holds the low halves, since whole
// ones would double its size, and live.carries the rest for the few that need it.

// counter names one count of one window of one cell.
type counter struct {
	slot         Slot
	window, kind uint8
}

// add adds a tally, times sign, to one window of its cell.
func (l *live) add(w int, t tally, sign int32) {
	low := &l.cells.state(t.slot()).windows[w]
	before := low.counts
	low.add(t, sign)
	for kind := range before {
		if (int64(low.counts[kind])-int64(before[kind]))*int64(sign) < 0 {
			l.carry(counter{t.slot(), uint8(w), uint8(kind)}, sign)
		}
	}
}

func (l *live) carry(c counter, sign int32) {
	if l.carries == nil {
		l.carries = map[counter]uint64{}
	}
	if l.carries[c] += uint64(sign) << 32; l.carries[c] == 0 {
		delete(l.carries, c)
	}
}

// wholeSums returns a cell's windows that end with the present second.
func (l *live) wholeSums(slot Slot) (whole [len(Lengths)]sums) {
	for w, low := range &l.cells.state(slot).windows {
		whole[w].distinct, whole[w].fare = low.distinct, low.fare
		for kind := range uint8(event.Kinds) {
			whole[w].counts[kind] = uint64(low.counts[kind])
			if len(l.carries) > 0 {
				whole[w].counts[kind] += l.carries[counter{slot, uint8(w), kind}]
			}
		}
	}
	return whole
}
