package window

import (
	"math"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

const (
	// sealAge is the age at which a second's events are sealed. By then nearly all have come.
	sealAge = 2
	// settle is the same for its loose tallies. By then most drivers who were new in it have been seen again, which cancels theirs.
	settle = 8
	// minLoose tallies are too few to pack an old sheet again for.
	minLoose = 64
	// lateEvents are enough to seal an old second again for.
	lateEvents = 512
	// maxLoose bounds the work of sealing a busy second, and keeps its counts in 16 bits.
	maxLoose = 32 << 10
	// lateSettle is how long an old sheet is left alone once late tallies have
	// begun to arrive. A backlog has passed over it by then.
	lateSettle = 2
	// resettleWork is how many tallies and bytes a call to resettle goes through at most, and one sheet's more.
	resettleWork = 4 << 10
	// A sheet's layers are merged when they have doubled, and grown by minMerge bytes.
	minMerge = 512
)

// wheel holds the seconds in (present-kept, present+maxAhead].
type wheel struct {
	events   [wheelSeconds]eventList
	unsealed [wheelSeconds / 64]uint64 // a bit for each list that has any
	sheets   [wheelSeconds]sheet
}

// eventList is a second's events that are in no layer yet. Each is twice its place in the counts' family, and its region.
type eventList struct {
	arena.List[uint32]
	logged int // how many are in the unsaved log
}

func eventWord(slot Slot, kind event.Kind, region event.Region) uint32 {
	return uint32(slot)<<3 | uint32(kind)<<1 | uint32(region)
}

func wordTag(word uint32) uint32 {
	return amountTag(Slot(word>>3), event.Origin(word&1), field(word>>1&3))
}

func (l *live) sheet(at event.Second) *sheet { return &l.wheel.sheets[uint64(at)%wheelSeconds] }

func (l *live) events(at event.Second) *eventList {
	return &l.wheel.events[uint64(at)%wheelSeconds]
}

// unsealed returns how many events a second's list has. It doesn't touch an empty one, which is surely not in the cache.
func (l *live) unsealed(at event.Second) int {
	if l.wheel.unsealed[uint64(at)%wheelSeconds/64]>>(uint64(at)%64)&1 == 0 {
		return 0
	}
	return l.events(at).Len()
}

func (l *live) onWheel(at event.Second) bool { return uint64(l.present+maxAhead-at) < kept+maxAhead }

// extendEvents makes room for an event of a second that is on the wheel.
func (l *live) extendEvents(at event.Second) {
	events := l.events(at)
	if n := events.Len(); n >= maxLoose {
		l.seal(at)
	} else if n >= lateEvents && at < l.present-sealAge {
		l.stir(at)
	}
	l.eventBytes -= events.Bytes()
	events.Extend()
	l.eventBytes += events.Bytes()
	l.wheel.unsealed[uint64(at)%wheelSeconds/64] |= 1 << (uint64(at) % 64)
}

// seal makes a layer of a second's events, and logs those that the unsaved log lacks.
func (l *live) seal(at event.Second) {
	if l.unsealed(at) == 0 {
		return
	}
	events := l.events(at)
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	tallies := c.addUp(events, int(eventWord(Slot(len(l.cells.ids)), 0, 0)))
	if events.logged > 0 {
		l.logEvents(at)
	} else {
		l.logCounts(at, tallies)
	}
	l.eventBytes -= events.Bytes()
	events.Free()
	events.logged = 0
	l.wheel.unsealed[uint64(at)%wheelSeconds/64] &^= 1 << (uint64(at) % 64)
	l.write(at, countsFamily, joinRegions(tallies))
}

// joinRegions turns the sums of eventWords, which are in order, into one tally for each place.
func joinRegions(tallies []layer.Tally) []layer.Tally {
	n, last, sum := 0, uint32(math.MaxUint32), int64(0)
	for _, t := range tallies {
		fresh := oneIf[int](t.Place>>1 != last)
		n += fresh
		last = t.Place >> 1
		sum = sum&int64(fresh-1) + t.Amount
		tallies[n-1].Place, tallies[n-1].Amount = last, sum
	}
	return tallies[:n]
}

// addUp returns how often each word is in a list.
func (c *scratch) addUp(events *eventList, words int) []layer.Tally {
	tallies := c.tallies[0][:0]
	if layer.Few(events.Len(), words) {
		for some := range events.All {
			for _, word := range some {
				tallies = append(tallies, layer.Tally{Place: word, Amount: 1})
			}
		}
		c.tallies[0] = c.amounts.Sum(tallies, words)
		return c.tallies[0]
	}
	c.events.Begin(words)
	for some := range events.All {
		c.events.Count(some)
	}
	c.tallies[0] = c.events.Drain(tallies, events.Len())
	return c.tallies[0]
}

// logAll puts every event in the unsaved log. It seals the seconds that have enough to pay
// for it, and those that are older than any event since the last time, as they are unlikely to get more.
func (l *live) logAll() {
	l.flushBands()
	if l.wheel == nil || l.wheel.unsealed == [len(l.wheel.unsealed)]uint64{} {
		return
	}
	passed := true
	for at := l.present - kept + 1; at <= l.present+maxAhead; at++ {
		n := l.unsealed(at)
		if n == 0 {
			continue
		}
		logged := l.events(at).logged
		if passed = passed && logged == n; passed || logged == 0 && n >= lateEvents {
			l.seal(at)
		} else if logged < n {
			l.logEvents(at)
		}
	}
}

func (l *live) write(at event.Second, f family, tallies []layer.Tally) {
	s := l.sheet(at)
	l.sheetBytes -= s.bytes()
	s.write(f, tallies)
	l.sheetBytes += s.bytes()
}

// lateTally is on its way to an old sheet.
type lateTally struct {
	at    event.Second
	tally tally
}

// record puts a tally on the sheet of a second that is on the wheel, at the
// latest by the next tidy.
func (l *live) record(at event.Second, t tally) {
	if at <= l.settled {
		l.late = append(l.late, lateTally{at, t})
	} else {
		l.put(at, t)
	}
}

func (l *live) put(at event.Second, t tally) {
	s := l.sheet(at)
	if s.loose.Full() {
		l.extend(at)
	}
	s.loose.Put(t)
}

// putLate writes to old sheets, which are surely not in the cache.
func (l *live) putLate(late []lateTally) {
	var addresses [batchEvents]unsafe.Pointer
	for i := range late {
		addresses[i] = unsafe.Pointer(l.sheet(late[i].at))
	}
	arena.Prefetch(addresses[:len(late)])
	for i := range late {
		addresses[i] = l.sheet(late[i].at).loose.Next()
	}
	arena.Prefetch(addresses[:len(late)])
	for _, t := range late {
		l.put(t.at, t.tally)
	}
}

// extend makes room for a loose tally, and asks for the sheet to be packed: at once if
// it has very many, and otherwise when the rest have had time to come.
func (l *live) extend(at event.Second) {
	s := l.sheet(at)
	switch n := s.loose.Len(); {
	case n >= maxLoose:
		l.loose = append(l.loose, at)
	case n >= minLoose && at <= l.settled:
		l.stir(at)
	}
	l.sheetBytes -= s.bytes()
	s.loose.Extend()
	l.sheetBytes += s.bytes()
}

// stirring is an old sheet that has taken late tallies, and when to pack it.
type stirring struct{ at, due event.Second }

func (l *live) stir(at event.Second) {
	if s := l.sheet(at); !s.stirred {
		s.stirred = true
		l.stirred = append(l.stirred, stirring{at, l.present + lateSettle})
	}
}

func (s *sheet) fragmented() bool { return s.used > 2*s.merged+minMerge }

func (l *live) unsettled() bool { return len(l.stirred) > 0 && l.stirred[0].due <= l.present }

// resettle packs a few of the stirred sheets that are due. Reads never call it.
func (l *live) resettle() {
	for work := 0; work < resettleWork && l.unsettled(); l.stirred = l.stirred[1:] {
		if at := l.stirred[0].at; l.onWheel(at) {
			s := l.sheet(at)
			s.stirred = false
			work += minLoose + s.loose.Len() + l.events(at).Len() + int(s.used)*oneIf[int](s.fragmented())
			if l.events(at).Len() >= lateEvents {
				l.seal(at)
			}
			l.pack(at, s.fragmented())
		}
	}
}

func (l *live) pack(at event.Second, merge bool) {
	if s := l.sheet(at); merge || s.loose.Len() > 0 {
		l.sheetBytes -= s.bytes()
		s.pack(len(l.cells.ids), merge)
		l.sheetBytes += s.bytes()
	}
}

func (l *live) discard(at event.Second) {
	l.seal(at)
	s := l.sheet(at)
	l.sheetBytes -= s.bytes()
	s.free()
}

// mergeCost is about how many tallies can be searched in the time that it takes to merge one.
const mergeCost = 4

// search returns what one cell had in a second. It first merges the sheet
// if searches have already wasted as much as that would cost.
func (l *live) search(at event.Second, slot Slot) sums {
	s, events := l.sheet(at), l.events(at)
	if s.searched += l.unsealed(at) / 2; s.searched > mergeCost*(l.unsealed(at)+s.loose.Len()+int(s.used)) {
		l.seal(at)
		l.pack(at, true)
	}
	found := s.find(slot)
	if l.unsealed(at) == 0 {
		return found
	}
	for some := range events.All {
		for _, word := range some {
			if Slot(word>>3) == slot {
				found[word>>1&3]++
			}
		}
	}
	return found
}

// tidy ends a round of count and sight. It finishes their records, and packs the sheets that are due.
func (l *live) tidy() {
	if l.wheel == nil {
		return
	}
	l.finishRecords()
	for l.settled = max(l.settled, l.present-kept); l.settled < l.present-settle; l.settled++ {
		l.pack(l.settled+1, false)
		s := l.sheet(l.settled + 1)
		s.merged = s.used
	}
}

// finishRecords puts the late tallies on their sheets, and packs only the sheets that have too many.
func (l *live) finishRecords() {
	for late := range slices.Chunk(l.late, batchEvents) {
		l.putLate(late)
	}
	l.late = l.late[:0]
	for _, at := range l.loose {
		l.pack(at, false)
	}
	l.loose = l.loose[:0]
}
