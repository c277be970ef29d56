package feed

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// combineFrom events make a part hot. One core counts all of a range, so the
// logs, which are many, spare it what they can (journal/hot-cell.md).
const combineFrom = 4096

const combinerBits = 14

// combiner turns a part's like events into the latest of them, and the number of its repeats.
type combiner struct {
	events  []event.Event
	repeats []uint32 // for each of events
	// recent has, by hash, one more than an event's place. One that is pushed out is merely sent again.
	recent [1 << combinerBits]uint32
}

var spareCombiners spares[combiner]

func (c *combiner) combine(runs [][]event.Event, count int) {
	events, repeats := slices.Grow(c.events[:0], count), slices.Grow(c.repeats[:0], count)
	clear(c.recent[:])
	for _, run := range runs {
		for i := range run {
			e := &run[i]
			if e.FareCents == 0 {
				recent := &c.recent[likeness(e)>>(64-combinerBits)]
				if at := int(*recent) - 1; at >= 0 && alike(&events[at], e) {
					events[at].Time = max(events[at].Time, e.Time)
					repeats[at]++
					continue
				}
				*recent = uint32(len(events) + 1)
			}
			events, repeats = append(events, *e), append(repeats, 0)
		}
	}
	c.events, c.repeats = events, repeats
}

func alike(a, b *event.Event) bool {
	return a.Actor == b.Actor && a.Cell == b.Cell && a.Kind == b.Kind && a.Origin == b.Origin && a.Time.Second() == b.Time.Second()
}

// likeness is a hash of what alike compares, in its top bits.
func likeness(e *event.Event) uint64 {
	rest := uint64(e.Time.Second())<<4 | uint64(e.Kind)<<2 | uint64(e.Origin)
	return e.Actor*0x9e3779b97f4a7c15 + uint64(e.Cell)*0xc2b2ae3d27d4eb4f + rest*0xd6e8feb86659fd93
}
