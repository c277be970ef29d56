package recount

import (
	"github.com/twinsurge/twinsurge/internal/event"
)

// maxSignals is how many of a cluster's first signals can be recounted.
const maxSignals = 4

// SignalWindow is a signal's part of a window, or its totals.
type SignalWindow struct{ Count, Sum, Distinct, Last int64 }

// Signal is one signal's part of a Result.
type Signal struct {
	Windows [len(windowMillis)]SignalWindow
	Totals  SignalWindow
}

// kept leaves out of the windows what a cluster doesn't give.
func (s Signal) kept(keep event.Keep) Signal {
	for i := range s.Windows {
		w := &s.Windows[i]
		for what, figure := range map[event.Keep]*int64{event.KeepCount: &w.Count, event.KeepSum: &w.Sum, event.KeepDistinct: &w.Distinct, event.KeepLast: &w.Last} {
			if !keep.Has(what) {
				*figure = 0
			}
		}
	}
	return s
}

// AddSignal counts the totals of a signal in a cell, under their event.KeyOf.
func (s *Sum) AddSignal(key event.Cell, count uint64, sum int64) {
	s.Signals.add(SignalSum{count, count * weight(key), uint64(sum) * weight(key)})
}

// SignalSum is the part of a Sum for all signals.
type SignalSum struct{ Events, WeightedEvents, WeightedValues uint64 }

func (s *SignalSum) add(other SignalSum) {
	s.Events += other.Events
	s.WeightedEvents += other.WeightedEvents
	s.WeightedValues += other.WeightedValues
}

// signalTally is what a tally needs of a signal besides its counts and sums.
type signalTally struct {
	actors map[uint64]event.Millis // when each was last seen before the end
	last   event.Event
}

func (s *signalTally) offer(e *event.Event) {
	if e.Time > s.last.Time || e.Time == s.last.Time && e.Value() > s.last.Value() {
		s.last = *e
	}
}

func (t *tally) countSignal(e *event.Event) {
	result, rest := &t.Signals[e.Kind.Signal()-1], &t.signals[e.Kind.Signal()-1]
	result.Totals.Count++
	result.Totals.Sum += int64(e.Value())
	if e.Time >= t.end {
		return
	}
	for i, length := range windowMillis {
		if e.Time >= t.end-length {
			result.Windows[i].Count++
			result.Windows[i].Sum += int64(e.Value())
		}
	}
	if rest.offer(e); rest.actors == nil {
		rest.actors = map[uint64]event.Millis{}
	}
	rest.actors[e.Actor] = max(rest.actors[e.Actor], e.Time)
}

func (t *tally) addSignals(part *tally) {
	for s := range t.Signals {
		into, from, rest := &t.Signals[s], &part.Signals[s], &t.signals[s]
		into.Totals.Count += from.Totals.Count
		into.Totals.Sum += from.Totals.Sum
		rest.offer(&part.signals[s].last)
		for i, length := range windowMillis {
			w := &into.Windows[i]
			w.Count += from.Windows[i].Count
			w.Sum += from.Windows[i].Sum
			w.Distinct += int64(seenSince(part.signals[s].actors, t.end-length))
			if rest.last.Time >= t.end-length {
				w.Last = int64(rest.last.Value())
			}
		}
	}
}
