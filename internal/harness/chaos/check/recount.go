package check

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const minuteMS = 60_000

var (
	windowSeconds = [3]int64{60, 300, 900}
	windowNames   = [3]string{"60s", "300s", "900s"}
)

// A tally is a count for each kind, and then the sum of fares.
type tally [5]int64

const (
	driverKind = 0
	busyKind   = 1
	riderKind  = 2
	tripKind   = 3
	fareField  = 4
)

var tallyFields = [5]string{"driver_available", "driver_busy", "ride_request", "trip_completed", "fare_cents"}

func tallyOf(c record.Counts) tally {
	return tally{c.DriverAvailable, c.DriverBusy, c.RideRequest, c.TripCompleted, c.FareCents}
}

func (t *tally) count(e *event) {
	t[e.kind]++
	t[fareField] += int64(e.fare)
}

func (t *tally) add(other tally) {
	for i := range t {
		t[i] += other[i]
	}
}

// bounds are the least and the most that the record allows.
type bounds[T any] struct{ least, most T }

// A vantage is what an answer may and must know. It may hold what was sent by
// then, and must hold what was acknowledged up to its watermarks.
type vantage struct {
	by         record.Time
	watermarks [2]int64
}

func (v vantage) may(e *event) bool { return e.firstSent() <= v.by }
func (v vantage) must(e *event) bool {
	return e.ackMS[0] <= v.watermarks[0] || e.ackMS[1] <= v.watermarks[1]
}

// regions says in whose shards an answer may and must have an event.
func (v vantage) regions(e *event) (may, must [2]bool) {
	for r := range 2 {
		may[r] = e.sent[r] <= v.by
		// A region took the event if it said so, or if the other never saw it.
		must[r] = e.tookMS[r] <= v.watermarks[r] || v.must(e) && e.sent[1-r] > v.by
	}
	return may, must
}

// allTime is the totals, and then the shards: east, west and both.
type allTime [4]tally

var allTimeNames = [4]string{"totals", "shards.east", "shards.west", "shards.both"}

func (a *allTime) count(e *event, held bool, in [2]bool) {
	for i, counted := range [4]bool{held, in[0], in[1], in[0] && in[1]} {
		if counted {
			a[i].count(e)
		}
	}
}

func (a *allTime) add(other allTime) {
	for i := range a {
		a[i].add(other[i])
	}
}

// settled is a minute's totals as every vantage at or past from sees them.
type settled struct {
	from   vantage
	totals bounds[allTime]
}

func (c *cellLedger) totals(v vantage) (sum bounds[allTime]) {
	for _, m := range c.minutes {
		if m.settled == nil {
			from := m.lastNews()
			m.settled = &settled{from, m.totals(from)}
		}
		part, from := m.settled.totals, m.settled.from
		if v.by < from.by || v.watermarks[0] < from.watermarks[0] || v.watermarks[1] < from.watermarks[1] {
			part = m.totals(v)
		}
		sum.least.add(part.least)
		sum.most.add(part.most)
	}
	return sum
}

// lastNews is the first vantage that knows all there is to know of the minute.
func (m *minute) lastNews() (v vantage) {
	for i := range m.events {
		e := &m.events[i]
		for r := range 2 {
			v.by = latest(v.by, e.sent[r])
			v.watermarks[r] = latest(latest(v.watermarks[r], e.ackMS[r]), e.tookMS[r])
		}
	}
	return v
}

func latest[T ~int64](sofar, next T) T {
	if next == never {
		return sofar
	}
	return max(sofar, next)
}

func (m *minute) totals(v vantage) (sum bounds[allTime]) {
	for i := range m.events {
		e := &m.events[i]
		may, must := v.regions(e)
		sum.least.count(e, v.must(e), must)
		sum.most.count(e, v.may(e), may)
	}
	return sum
}

type window struct {
	counts tally
	// distinct actors, by kind
	distinct [4]int64
}

// windows recounts the three windows for an end that is somewhere from firstEnd
// to lastEnd: at least what all of those hold, and at most what any does.
func (c *cellLedger) windows(v vantage, firstEnd, lastEnd int64) bounds[[3]window] {
	return bounds[[3]window]{c.recount(lastEnd, firstEnd, v.must), c.recount(firstEnd, lastEnd, v.may)}
}

// recount counts the chosen events from each window's length before from, up to end.
func (c *cellLedger) recount(from, end int64, chosen func(*event) bool) (windows [3]window) {
	counted := make([]uint16, len(c.actors)) // a bit for each window and kind
	for at := (from - slices.Max(windowSeconds[:])*1000) / minuteMS; at <= end/minuteMS; at++ {
		m := c.minutes[at]
		if m == nil {
			continue
		}
		for i := range m.events {
			e := &m.events[i]
			if e.timeMS >= end || !chosen(e) {
				continue
			}
			for w, seconds := range windowSeconds {
				if e.timeMS < from-seconds*1000 {
					continue
				}
				windows[w].counts.count(e)
				if bit := uint16(1) << (4*w + e.kind); counted[e.actor]&bit == 0 {
					counted[e.actor] |= bit
					windows[w].distinct[e.kind]++
				}
			}
		}
	}
	return windows
}
