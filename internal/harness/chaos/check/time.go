package check

import (
	"slices"
	"sort"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// A timeline is the conditions of a run, in order.
type timeline []record.Conditions

func (t timeline) index(at record.Time) int {
	return sort.Search(len(t), func(i int) bool { return t[i].At > at }) - 1
}

func (t timeline) at(at record.Time) record.Conditions {
	if i := t.index(at); i >= 0 {
		return t[i]
	}
	return record.Conditions{Mode: record.Faulty}
}

// throughout reports whether holds was true at every moment from from to to.
func (t timeline) throughout(from, to record.Time, holds func(record.Conditions) bool) bool {
	if !holds(t.at(from)) {
		return false
	}
	for i := t.index(from) + 1; i < len(t) && t[i].At <= to; i++ {
		if !holds(t[i]) {
			return false
		}
	}
	return true
}

// clockOff reports whether a clock may have been wrong at some moment from from to to.
func (t timeline) clockOff(from, to record.Time) bool { return !t.throughout(from, to, clocksRight) }

// mostClocksOff reports whether a region may have lacked a majority of right clocks at some moment from from to to.
func (t timeline) mostClocksOff(from, to record.Time) bool {
	return !t.throughout(from, to, mostClocksRight)
}

// began returns the start of the run, or at if that is earlier.
func (t timeline) began(at record.Time) record.Time {
	if len(t) == 0 {
		return at
	}
	return min(at, t[0].At)
}

// usurped reports whether a call may have reached another cluster's node.
func (t timeline) usurped(call *record.Call) bool {
	return !t.throughout(call.Start, call.End, func(c record.Conditions) bool { return c.Usurped != call.Node })
}

func mostClocksRight(c record.Conditions) bool { return !c.ClockOff || c.MostClocksRight }

// servingSince returns when the stretch without real faults around at began.
func (t timeline) servingSince(at record.Time) (since record.Time, ok bool) {
	for i := t.index(at); i >= 0 && t[i].Mode != record.Faulty; i-- {
		since, ok = t[i].At, true
	}
	return since, ok
}

// faultySince returns when the fault around at began, or at itself if there is none.
func (t timeline) faultySince(at record.Time) record.Time {
	for i := t.index(at); i >= 0 && t[i].Mode == record.Faulty; i-- {
		at = t[i].At
	}
	return at
}

// heardBy returns a time such that every owner had, at the given one, all changes that were acknowledged before it.
func (t timeline) heardBy(at record.Time) record.Time {
	for at > 0 && !t.throughout(at.Add(-MaxPause), at, connected) {
		i := t.index(at)
		if i < 0 {
			return 0
		}
		at = t[i].At - 1
	}
	return at.Add(-MaxPause)
}

func whole(region string) func(record.Conditions) bool {
	return func(c record.Conditions) bool { return c.Overridden == "" || c.Overridden != region }
}

func clocksRight(c record.Conditions) bool { return !c.ClockOff }
func isCut(c record.Conditions) bool       { return c.Cut }
func onlyCut(c record.Conditions) bool     { return c.Mode == record.OnlyCut }
func connected(c record.Conditions) bool {
	return c.Mode == record.Calm || c.Mode == record.Rescaling
}

// A staircase remembers the highest value that had been returned by each moment
// of the last while, which is longer than any request lasts.
type staircase[V any] []stair[V]

type stair[V any] struct {
	at    record.Time
	value V
}

const staircaseMemory = 2 * time.Minute

// before returns the highest value returned before the moment, or the zero value.
func (s staircase[V]) before(at record.Time) (found stair[V]) {
	if i := sort.Search(len(s), func(i int) bool { return s[i].at >= at }); i > 0 {
		return s[i-1]
	}
	return found
}

// raise must be called in order of time.
func (s *staircase[V]) raise(at record.Time, value V, compare func(V, V) int) {
	if n := len(*s); n > 0 && compare(value, (*s)[n-1].value) <= 0 {
		return
	}
	*s = append(*s, stair[V]{at, value})
	if half := len(*s) / 2; at.Sub((*s)[half].at) > staircaseMemory {
		*s = slices.Delete(*s, 0, half)
	}
}
