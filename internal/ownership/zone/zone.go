// Package zone decides which region prices each zone.
package zone

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Term counts a zone's changes of owner. East owns under odd terms and West
// under even ones, so two regions that can't talk never pick the same.
type Term uint32

// Owner returns the region that owns a zone under t.
func (t Term) Owner() event.Region { return event.Region(^t & 1) }

// next returns the first term after t that r owns.
func (t Term) next(r event.Region) Term {
	if (t + 1).Owner() == r {
		return t + 1
	}
	return t + 2
}

// AllOf stands, in place of a zone, for every zone at home in r.
func AllOf(r event.Region) event.Cell { return r.AllZones() }

// Table holds the terms that have been raised. A zone's term is the greater of
// its own and that of all the zones of its home. Tables merge by taking the
// greater term, so the regions may trade them in any order, any number of times.
// A Table is never changed once made; nil is the start.
type Table map[event.Cell]Term

// Term returns the term of a zone whose home is that region.
func (t Table) Term(zone event.Cell, home event.Region) Term {
	return max(t[zone], t[AllOf(home)], Term(home)+1)
}

// Merge returns the table with the greater of each term.
func (t Table) Merge(other Table) Table {
	merged := make(Table, len(t))
	maps.Copy(merged, t)
	for zone, term := range other {
		merged[zone] = max(merged[zone], term)
	}
	return merged
}

// Above returns the terms that are higher than the other table has them.
func (t Table) Above(other Table) (above Table) {
	for zone, term := range t {
		if term > other[zone] {
			above = above.with(zone, term)
		}
	}
	return above
}

// OwnedBy returns the terms that are r's.
func (t Table) OwnedBy(r event.Region) (owned Table) {
	for zone, term := range t {
		if term.Owner() == r {
			owned = owned.with(zone, term)
		}
	}
	return owned
}

func (t Table) with(zone event.Cell, term Term) Table {
	if t == nil {
		t = Table{}
	}
	t[zone] = term
	return t
}

// Give returns the raise that makes a zone r's: nothing if it already is.
func (t Table) Give(zone event.Cell, home, r event.Region) Table {
	if term := t.Term(zone, home); term.Owner() != r {
		return Table{zone: term.next(r)}
	}
	return nil
}

// Keep returns the raise that leaves a zone with its owner, and with a term of its own, once all of its home has risen to a term.
func (t Table) Keep(zone event.Cell, home event.Region, all Term) Table {
	if term := t.Term(zone, home); term <= all {
		return Table{zone: all.next(term.Owner())}
	}
	return nil
}

// Seize returns the table in which r owns every zone, under its first term from the one given, which must be at least Top.
func (t Table) Seize(r event.Region, from Term) Table {
	term := (from - 1).next(r)
	return t.Merge(Table{AllOf(event.East): term, AllOf(event.West): term})
}

// MaxCarried is the highest term that an operator may give a takeover or a rebuild. It is beyond any that a clock gives, and leaves room for those after it.
const MaxCarried Term = 7 << 29

// Top returns the highest term of any zone.
func (t Table) Top() Term {
	top := t.Term(AllOf(event.West), event.West)
	for _, term := range t {
		top = max(top, term)
	}
	return top
}

// Renew returns the table in which every zone has its present owner, and a term no lower than floor. It raises none beyond floor + 3.
func (t Table) Renew(home func(event.Cell) event.Region, floor Term) Table {
	renewed := Table{}
	for _, r := range []event.Region{event.East, event.West} {
		renewed[AllOf(r)] = (floor - 1).next(t.Term(AllOf(r), r).Owner())
	}
	for zone := range t {
		if zone > AllOf(event.West) {
			renewed[zone] = (floor + 1).next(t.Term(zone, home(zone)).Owner())
		}
	}
	return t.Merge(renewed)
}

// Claim returns what r says as it begins to publish: the terms that are its own, and as exceptions,
// those of the twin's zones that one of its terms for all of a home would otherwise cover.
func (t Table) Claim(r event.Region, home func(event.Cell) event.Region) Table {
	claim := t.OwnedBy(r)
	for zone, term := range t {
		if zone <= AllOf(event.West) {
			continue
		}
		if all := claim[AllOf(home(zone))]; all != 0 && term > all {
			claim[zone] = term
		}
	}
	return claim
}

// TermEvery is how long it takes until TermAt gives a higher term.
const TermEvery = time.Second

// Only a clock can say how old a copy of the disks is, so some terms are no lower than the seconds since 2026.
// Those of a restore lie in a band above all the others, whatever the clocks read at either.
const (
	maxTermAt   Term = 1 << 29
	restoreBand Term = 1 << 30
)

// TermAt returns the least term, at a time of day, for an admission or a takeover by disks that may be old.
func TermAt(now event.Millis) Term { return min(SecondsAt(now), maxTermAt) }

// RestoreTermAt returns the least term, at a time of day, for a rebuild from disks that may be a backup.
func RestoreTermAt(now event.Millis) Term { return restoreBand + SecondsAt(now) }

// Restored reports whether a term is a restore's, or comes after one.
func (t Term) Restored() bool { return t >= restoreBand }

// SecondsAt returns the seconds since 2026, as a term.
func SecondsAt(now event.Millis) Term {
	const year2026 = 1767225600
	return Term(min(max(now.Second()-year2026, 2), 1<<31))
}

// Zones returns the zones with a raised term, in order.
func (t Table) Zones() []event.Cell { return slices.Sorted(maps.Keys(t)) }

// Digest differs whenever the tables do.
func Digest(tables ...Table) uint64 {
	var buf []byte
	for _, t := range tables {
		buf = binary.LittleEndian.AppendUint32(buf, uint32(len(t)))
		for _, zone := range t.Zones() {
			buf = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buf, uint64(zone)), uint32(t[zone]))
		}
	}
	return xxhash.Sum64(buf)
}
