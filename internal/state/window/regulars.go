package window

import (
	"math"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

const (
	// A driver who pings again within regularGap becomes a regular, and stays one until a sweep finds it silent for as long.
	regularGap = 10
	// maxFloorAge is how far the present may get from the regulars' floor without a sweep. It keeps every
	// regular well inside the shortest window, and every unsaved interval within piece.MaxRun.
	maxFloorAge = 30

	maxRegularLines = 128 << 10 // bounds the work of a sweep, and of growing
	allSaved        = math.MaxUint8
)

// regular is the open interval of a driver who keeps pinging in a cell. A ping only moves its end.
// Its seconds are counted from the table's floor.
type regular struct {
	actor uint64
	slot  Slot // zero in an empty entry
	last  uint8
	// The interval of the sightings that the unsaved log lacks. With none, it is from allSaved to zero.
	from, to uint8
}

func (u *regular) widen(at uint8) { u.from, u.to = min(u.from, at), max(u.to, at) }

// regularLine is a cache line.
type regularLine [4]regular

// regulars is a cache in front of the drivers' roster, a fiftieth of their size. A driver whose line
// is full is merely not let in, so the hash needs no secret, and the same calls fill it alike on every run.
//
// While a driver is a regular, its stamp in the roster is stale, and no sheet has a tally of it.
// It is in all three windows, and has been since before any second that is near, so it has no edges to come.
type regulars struct {
	table arena.Array[regularLine]
	used  int
	floor event.Second // no regular's last sighting is earlier
}

func regularHome(slot Slot, actor uint64, lines uint32) uint32 {
	return uint32(spread(actor^uint64(slot)<<38) >> 32 * uint64(lines) >> 32)
}

func (t *regulars) line(slot Slot, actor uint64) *regularLine {
	return t.table.At(regularHome(slot, actor, t.table.Len()))
}

// find returns the driver's entry, or else some other, with no branch.
func (line *regularLine) find(slot Slot, actor uint64) *regular {
	is := func(i int) int { return oneIf[int]((line[i].actor^actor)|uint64(line[i].slot^slot) == 0) }
	return &line[(is(1)+2*is(2)+3*is(3))&3]
}

// free returns an empty entry, or nil.
func (line *regularLine) free() *regular {
	for i := range line {
		if line[i].slot == 0 {
			return &line[i]
		}
	}
	return nil
}

// sightAll takes in sightings of any age, and logs them if they are new. It uses the slice as scratch space.
func (l *live) sightAll(b *round, role int, all []sighting, isNew bool) {
	if role == drivers && isNew {
		all = l.absorbBacklog(b, all)
	}
	if role == drivers && l.regulars.used > 0 {
		all = l.extendRegulars(b, all, isNew)
	}
	b.again = b.again[:0]
	for sightings := range slices.Chunk(all, roster.Batch) {
		if isNew {
			l.logSightings(role, sightings)
		}
		l.sight(b, role, sightings)
	}
	// Only now, as no sighting that has missed the regulars is still on its way to a stamp.
	for again := range slices.Chunk(b.again, roster.Batch) {
		l.actors[drivers].Claim(again, l.span(), &b.claims)
		for i := range again {
			l.promote(&again[i], b.claims.Stamps[i])
		}
	}
}

// extendRegulars takes in the sightings of regulars, and returns the rest.
func (l *live) extendRegulars(b *round, all []sighting, isNew bool) []sighting {
	lines, table, size := b.lines[:len(all)], l.regulars.table.View(), l.regulars.table.Len()
	for i := range lines {
		lines[i] = unsafe.Pointer(table.At(regularHome(all[i].Slot, all[i].Actor, size)))
	}
	floor, span, rest := l.regulars.floor, uint64(l.present+near-l.regulars.floor), 0
	for i, line := range lines {
		arena.Ahead(lines, i)
		s := &all[i]
		u, at := (*regularLine)(line).find(s.Slot, s.Actor), event.Second(s.At)-floor
		found := u.actor == s.Actor && u.slot == s.Slot
		switch {
		case found && uint64(at) <= span:
			if u.last = max(u.last, uint8(at)); isNew {
				u.widen(uint8(at))
			}
		case !found || at > 0: // one that is too early waits, and touches no stamp
			all[rest] = *s
			rest++
		case isNew: // it was overtaken long ago, so only past windows need it
			l.logSightings(drivers, all[i:i+1])
		}
	}
	return all[:rest]
}

// promote makes a driver a regular, if it is one by its stamp and there is room.
func (l *live) promote(s *sighting, seen *stamp) {
	t := &l.regulars
	if t.crowded() {
		t.grow()
	}
	line := t.line(s.Slot, s.Actor)
	free := line.free()
	if u := line.find(s.Slot, s.Actor); free == nil || u.actor == s.Actor && u.slot == s.Slot {
		return
	}
	if seen.New() {
		panic("window: a driver who has just been seen has no stamp")
	}
	if last := lastOf(*seen, l.present); last >= t.floor && last-runOf(*seen) <= l.present-near {
		*free = regular{actor: s.Actor, slot: s.Slot, from: allSaved, last: uint8(last - t.floor)}
		t.used++
		l.record(last, actorTally(s.Slot, drivers, -1))
	}
}

// crowded reports whether the table should grow.
func (t *regulars) crowded() bool {
	lines := t.table.Len()
	return t.used >= int(lines)*len(regularLine{})*45/100 && lines < maxRegularLines
}

// grow doubles the table. Each line splits in two, so every regular finds room.
func (t *regulars) grow() {
	old := t.table
	defer old.Free()
	t.table = arena.Array[regularLine]{}
	t.table.Grow(max(2*old.Len(), 1))
	for page := range old.Pages() {
		for i := range page {
			for j, u := range &page[i] {
				if u.slot != 0 {
					t.line(u.slot, u.actor)[j] = u
				}
			}
		}
	}
}

// each passes fn the regulars, a page of the table at a time.
func (t *regulars) each(fn func([]*regular)) {
	var found [arena.PageBytes/unsafe.Sizeof(regular{}) + 1]*regular
	for page := range t.table.Pages() {
		n, all := 0, unsafe.Slice(&page[0][0], len(page)*len(page[0]))
		for i := range all {
			found[n] = &all[i]
			n += oneIf[int](all[i].slot != 0)
		}
		fn(found[:n])
	}
}

// logInterval puts the sightings of a regular in the unsaved log.
func (t *regulars) logInterval(log []logEntry, u *regular) []logEntry {
	n := len(log)
	log[:n+1][n] = logEntry{value: u.actor, at: uint32(t.floor) + uint32(u.to), tag: uint32(u.slot)<<tagBits | uint32(u.to-u.from)%(1<<tagBits)}
	n += oneIf[int](u.from != allSaved)
	u.from, u.to = allSaved, 0
	return log[:n]
}

// logRegularsOf makes the unsaved log whole for some cells.
func (l *live) logRegularsOf(slots slotIndex) {
	for page := range l.regulars.table.Pages() {
		all := unsafe.Slice(&page[0][0], len(page)*len(page[0]))
		for i := range all {
			if slots.find(all[i].slot) >= 0 {
				l.unsaved.commit(drivers, l.regulars.logInterval(l.unsaved.reserve(drivers, 1), &all[i]))
			}
		}
	}
}

// sweepRegulars logs every regular's sightings, and retires those who were last seen before a second.
// The floor then moves up to that second, or if no regular is left, to regularGap before the present that is to come.
func (l *live) sweepRegulars(before, coming event.Second) {
	t := &l.regulars
	rise := uint8(min(max(before-t.floor, 0), math.MaxUint8))
	var silent []sighting
	t.each(func(all []*regular) {
		for part := range slices.Chunk(all, batchEvents) {
			log := l.unsaved.reserve(drivers, len(part))
			for _, u := range part {
				if log = t.logInterval(log, u); u.last < rise {
					silent = append(silent, sighting{Actor: u.actor, Slot: u.slot, At: uint32(t.floor) + uint32(u.last)})
					*u = regular{}
				} else {
					u.last -= rise
				}
			}
			l.unsaved.commit(drivers, log)
		}
		l.retire(silent)
		t.used -= len(silent)
		silent = silent[:0]
	})
	if t.floor += event.Second(rise); t.used == 0 {
		t.table.Free()
		t.floor = max(coming-regularGap, 0)
	}
	l.tidy()
}

// retire gives the stamps and the tallies back to drivers who are no longer regulars.
func (l *live) retire(all []sighting) {
	b := rounds.Get().(*round)
	defer rounds.Put(b)
	for part := range slices.Chunk(all, roster.Batch) {
		l.actors[drivers].Claim(part, l.span(), &b.claims)
		for i, s := range part {
			*b.claims.Stamps[i] = makeStamp(event.Second(s.At), maxRun)
			l.record(event.Second(s.At), actorTally(s.Slot, drivers, 1))
		}
		l.finishRecords()
	}
}
