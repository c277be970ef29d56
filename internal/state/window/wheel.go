package window

import (
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	// settle is the age at which a second's tallies are combined. By then most
	// drivers seen in it have been seen again, which cancels their tallies.
	settle = 8
	// minLoose tallies are too few to combine a sheet again for.
	minLoose = 64
	// maxLoose bounds the work of combining a busy second.
	maxLoose = 32 << 10
	// lateSettle is how long an old sheet is left alone once late tallies have
	// begun to arrive. A backlog has passed over it by then.
	lateSettle = 2
	// resettleTallies is the work after which a call to resettle stops.
	resettleTallies = 4 << 10
)

func (l *live) sheet(at event.Second) *sheet { return &l.wheel[uint64(at)%wheelSeconds] }

func (l *live) onWheel(at event.Second) bool { return uint64(l.present+near-at) < kept+near }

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

// stirring is an old sheet that has taken late tallies, and when to combine it.
type stirring struct{ at, due event.Second }

// extend makes room on a sheet. Once there are enough new tallies to pay for going
// over the old ones again, it asks for the sheet to be combined: at once if they
// are very many, and otherwise when the rest have had time to come.
func (l *live) extend(at event.Second) {
	s := l.sheet(at)
	switch excess := s.loose.Len() - minLoose - int(s.packed.Bytes()/8); {
	case excess >= maxLoose:
		l.loose = append(l.loose, at)
	case excess >= 0 && at <= l.settled && !s.stirred:
		s.stirred, l.stirred = true, append(l.stirred, stirring{at, l.present + lateSettle})
	}
	l.sheetBytes -= s.bytes()
	s.loose.Extend()
	l.sheetBytes += s.bytes()
}

// resettle combines a few of the stirred sheets that are due. Reads never call it.
func (l *live) resettle() {
	for work := 0; work < resettleTallies && len(l.stirred) > 0 && l.stirred[0].due <= l.present; l.stirred = l.stirred[1:] {
		if at := l.stirred[0].at; l.onWheel(at) {
			s := l.sheet(at)
			s.stirred, work = false, work+s.work()
			l.combine(at)
		}
	}
}

func (l *live) combine(at event.Second) {
	s := l.sheet(at)
	l.sheetBytes -= s.bytes()
	s.combine(len(l.cells.ids))
	l.sheetBytes += s.bytes()
}

func (l *live) discard(at event.Second) {
	s := l.sheet(at)
	l.sheetBytes -= s.bytes()
	s.free()
	*s = sheet{}
}

// combineCost is about how many tallies can be searched in the time that it
// takes to combine one.
const combineCost = 4

// work is about how many tallies and rows the sheet has.
func (s *sheet) work() int { return s.loose.Len() + int(s.packed.Bytes()/2) }

// search returns what one cell had in a second. It first combines the sheet
// if searches have already cost as much as that would.
func (l *live) search(at event.Second, slot Slot) sums {
	s := l.sheet(at)
	if s.searched += s.loose.Len(); s.searched > combineCost*s.work() {
		l.combine(at)
	}
	return s.find(slot)
}

// tidy ends a round of count and sight. It finishes their records, and
// combines the sheets that are due.
func (l *live) tidy() { l.tidyInSteps(func() {}) }

func (l *live) tidyInSteps(between func()) {
	if l.wheel == nil {
		return
	}
	for late := range slices.Chunk(l.late, batchEvents) {
		l.putLate(late)
	}
	l.late = l.late[:0]
	for l.settled = max(l.settled, l.present-kept); l.settled < l.present-settle; l.settled++ {
		l.combine(l.settled + 1)
		between()
	}
	for _, at := range l.loose {
		l.combine(at)
		between()
	}
	l.loose = l.loose[:0]
}
