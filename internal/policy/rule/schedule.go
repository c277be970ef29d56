package rule

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Schedule says when a clause matches. The zero Schedule always does. A rule with a switchback has a clause for each arm.
type Schedule struct {
	From, Until event.Millis // zero for no bound

	Every     event.Millis // the length of a slot, or zero if there is no switchback
	Seed      uint64
	Arm, Arms int
}

// Bounded reports whether the clause's rule begins or ends.
func (s *Schedule) Bounded() bool { return s.From != 0 || s.Until != 0 }

// Hides reports whether no later clause can ever match a cell of this one's.
func (s *Schedule) Hides() bool { return !s.Bounded() && s.Arm+1 >= s.Arms }

func (s *Schedule) endedBy(t event.Millis) bool { return s.Until != 0 && s.Until <= t }

func (s *Schedule) runsAt(t event.Millis) bool { return s.From <= t && !s.endedBy(t) }

func (s *Schedule) matchesAt(t event.Millis) bool {
	if !s.runsAt(t) || s.Every == 0 {
		return s.runsAt(t)
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%d:%d", s.Seed, t/s.Every))
	return binary.BigEndian.Uint64(hash[:])%uint64(s.Arms) == uint64(s.Arm)
}

// period is a time in which the same clauses match. It includes from, and not until.
type period struct{ from, until event.Millis }

var always = period{math.MinInt64, math.MaxInt64}

func (p period) has(t event.Millis) bool { return p.from <= t && t < p.until }

// narrow ends a period around t at a Schedule's boundaries.
func (p *period) narrow(s *Schedule, t event.Millis) {
	boundaries := [...]event.Millis{s.From, s.Until, 0, 0}
	if s.Every != 0 && s.runsAt(t) {
		boundaries[2], boundaries[3] = t-t%s.Every, t-t%s.Every+s.Every
	}
	for _, boundary := range boundaries {
		if boundary > t {
			p.until = min(p.until, boundary)
		} else if boundary != 0 {
			p.from = max(p.from, boundary)
		}
	}
}

// timetable is shared by the Books of one policy and one set of caps, and has those that were last made.
type timetable struct {
	making sync.Mutex
	recent atomic.Pointer[[]*Book]
}

func (tt *timetable) find(t event.Millis) (found *Book, recent []*Book) {
	if list := tt.recent.Load(); list != nil {
		recent = *list
	}
	if i := slices.IndexFunc(recent, func(b *Book) bool { return b.period.has(t) }); i >= 0 {
		return recent[i], recent
	}
	return nil, recent
}

// Scheduled reports whether the Book's terms depend on the time. Use At before For, if so.
func (b *Book) Scheduled() bool { return b != nil && b.timetable != nil }

// At returns the Book of the clauses that match at a time. It is for times near the present: the few latest results are kept.
func (b *Book) At(t event.Millis) *Book {
	if !b.Scheduled() || b.period.has(t) {
		return b
	} else if found, _ := b.timetable.find(t); found != nil {
		return found
	}
	b.timetable.making.Lock()
	defer b.timetable.making.Unlock()
	found, recent := b.timetable.find(t)
	if found == nil {
		const kept = 8
		found = new(*b)
		found.index(t)
		b.timetable.recent.Store(new(append([]*Book{found}, recent[:min(len(recent), kept-1)]...)))
	}
	return found
}

// Until returns the first time at which other clauses may match than this Book's.
func (b *Book) Until() event.Millis { return b.period.until }

// UntilFloor is Until for a caller whose prices all rest at par: it passes over the time in which no floor can match.
func (b *Book) UntilFloor() event.Millis {
	first := always.until
	for i := range b.clauses {
		if c := &b.clauses[i]; c.Min > Par && !c.endedBy(b.period.until) {
			first = min(first, max(c.From, b.period.until))
		}
	}
	return first
}

// SameAs reports whether At makes one Book of the other.
func (b *Book) SameAs(other *Book) bool {
	return b == other || b.Scheduled() && other != nil && b.timetable == other.timetable
}

// RuleAt returns a cell's rule at any time. It looks at every clause in turn.
func (b *Book) RuleAt(cell event.Cell, t event.Millis) *Rule {
	holds := func(area event.Cell) bool { return cell.Parent(area.Resolution()) == area }
	for i := 0; ; i++ { // the default matches
		c := &b.clauses[i]
		if c.covers(cell.Product()) && c.matchesAt(t) && (len(c.Areas) == 0 || slices.ContainsFunc(c.Areas, holds)) {
			return &c.Rule
		}
	}
}
