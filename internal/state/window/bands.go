package window

import (
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

const (
	// Each shard's backlog is at its own point in time, and so may need its own band.
	maxBands = 16
	// A round's sightings are sampled at bandProbes places. A sample is of a backlog if
	// bandSample sightings in a row are old, and within bandJitter seconds of the first. Stragglers are not.
	bandProbes, bandSample, bandJitter = 4, 4, 2
)

// band is a write-back cache for the drivers' sightings in some past seconds. It does for a backlog what the regulars do for live
// traffic: a driver's first ping in a cell takes the usual way, and the rest only widen an interval, which is applied when the band is flushed.
//
// Invariants:
//   - Each driver in the table has an applied sighting in [floor, top].
//   - No window that ends near the present has only a part of [floor, top]. So the sightings that wait change no count.
//   - Bands share no second, and none is longer than piece.MaxRun (asserted).
type band struct {
	regulars              // an entry's last is unused
	top      event.Second // included
	usedAt   event.Second // the present at the last use
}

func (d *band) holds(at event.Second) bool { return uint64(at-d.floor) <= uint64(d.top-d.floor) }

// split reports whether some window whose last second is in [from, to] has only a part of the band.
func (d *band) split(from, to event.Second) bool {
	return slices.ContainsFunc(Lengths[:], func(length event.Second) bool { return to-length >= d.floor && from-length < d.top })
}

// absorbBacklog passes new sightings of drivers through the bands, and returns those that must be applied now. It uses the slice as scratch space.
func (l *live) absorbBacklog(b *round, all []sighting) []sighting {
	var chosen [maxBands]bool
	for probe := 0; probe < bandProbes && len(all) >= bandSample; probe++ {
		sample := all[probe*(len(all)-bandSample)/(bandProbes-1):][:bandSample]
		if i := l.bandFor(sample); i >= 0 {
			chosen[i] = true
		}
	}
	for i, d := range l.bands {
		if chosen[i] {
			d.usedAt = l.present
			all = d.absorb(b, all)
		}
	}
	return all
}

// bandFor returns the index of a sample's band, which it opens if the sample is of a backlog, or else -1.
func (l *live) bandFor(sample []sighting) int {
	at := event.Second(sample[0].At)
	if at > l.present-settle || at <= l.present-longest {
		return -1
	}
	if i := slices.IndexFunc(l.bands, func(d *band) bool { return d.holds(at) }); i >= 0 {
		return i
	}
	strays := func(s sighting) bool { return max(event.Second(s.At)-at, at-event.Second(s.At)) > bandJitter }
	if len(l.bands) == maxBands || slices.ContainsFunc(sample, strays) || !l.openBand(at) {
		return -1
	}
	return len(l.bands) - 1
}

// openBand adds a band that begins just before a second, unless a window's edge is too close.
func (l *live) openBand(at event.Second) (opened bool) {
	floor := max(at-bandJitter, 0)
	top := min(floor+piece.MaxRun, l.present-settle)
	for _, length := range Lengths {
		if edge := l.present - near - length; edge >= at {
			top = min(top, edge)
		}
	}
	for _, other := range l.bands {
		if other.top < at {
			floor = max(floor, other.top+1)
		} else {
			top = min(top, other.floor-1)
		}
	}
	d := &band{regulars: regulars{floor: floor}, top: top}
	if at < floor || at > top || top-floor > piece.MaxRun {
		panic("window: a band overlaps another, or is too long")
	}
	if d.split(l.present-near, l.present+near) {
		return false
	}
	l.bands = append(l.bands, d)
	return true
}

// absorb takes the sightings of the drivers that the band knows, and returns the rest. A driver whose line is full stays unknown.
func (d *band) absorb(b *round, all []sighting) []sighting {
	if d.crowded() {
		d.grow()
	}
	lines, table, size := b.lines[:len(all)], d.table.View(), d.table.Len()
	for i := range lines {
		s := &all[i]
		lines[i] = unsafe.Pointer(table.At(regularHome(s.Slot, s.Actor, size) * oneIf[uint32](d.holds(event.Second(s.At)))))
	}
	rest := 0
	for i, address := range lines {
		arena.Ahead(lines, i)
		s, line := &all[i], (*regularLine)(address)
		if at := event.Second(s.At); d.holds(at) {
			if u := line.find(s.Slot, s.Actor); u.actor == s.Actor && u.slot == s.Slot {
				u.widen(uint8(at - d.floor))
				continue
			}
			if free := line.free(); free != nil {
				*free = regular{actor: s.Actor, slot: s.Slot, from: allSaved}
				d.used++
			}
		}
		all[rest] = *s
		rest++
	}
	return all[:rest]
}

// flushBandsFor flushes the bands that a window which ends by some second would split, and those that the backlog has left.
func (l *live) flushBandsFor(last event.Second) {
	l.bands = slices.DeleteFunc(l.bands, func(d *band) bool {
		due := d.split(l.present-near, last) || l.present-d.usedAt > lateSettle
		if due {
			l.flush(d)
		}
		return due
	})
}

func (l *live) flushBands() {
	for _, d := range l.bands {
		l.flush(d)
	}
	l.bands = nil
}

// flush logs a band's intervals, applies their ends, and frees the band.
func (l *live) flush(d *band) {
	b := rounds.Get().(*round)
	defer rounds.Put(b)
	d.each(func(all []*regular) {
		for part := range slices.Chunk(all, batchEvents) {
			log, ends := l.unsaved.reserve(drivers, len(part)), b.sightings[0][:0]
			for _, u := range part {
				if u.from != allSaved {
					ends = append(ends, sighting{Actor: u.actor, Slot: u.slot, At: uint32(d.floor) + uint32(u.to)})
				}
				log = d.logInterval(log, u)
			}
			l.unsaved.commit(drivers, log)
			l.sightAll(b, drivers, ends, false)
		}
	})
	d.table.Free()
	l.finishRecords()
}

func (l *live) bandBytes() (total int64) {
	for _, d := range l.bands {
		total += d.table.Bytes()
	}
	return total
}
