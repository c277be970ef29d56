package feed

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// HotPart is the usual number of events from which a part is combined. One core counts
// all of a range, so the logs, which are many, spare it what they can (journal/hot-cell.md).
const HotPart = 4096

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
				like := likenessOf(e)
				recent := &c.recent[like.hash()>>(64-combinerBits)]
				if at := int(*recent) - 1; at >= 0 && likenessOf(&events[at]) == like {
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

// likeness is all that like events have in common.
type likeness struct {
	cell  event.Cell
	actor uint64
	rest  uint64 // the second, the kind and the origin
}

func likenessOf(e *event.Event) likeness {
	return likeness{e.Cell, e.Actor, uint64(e.Time.Second())<<8 | uint64(e.Kind)<<2 | uint64(e.Origin)}
}

// hash is good in its top bits.
func (l likeness) hash() uint64 {
	return l.actor*0x9e3779b97f4a7c15 + uint64(l.cell)*0xc2b2ae3d27d4eb4f + l.rest*0xd6e8feb86659fd93
}
