// Package recount checks a cluster's answers against the events that were sent.
//
// It is meant to be too simple to be wrong: loops and maps, and no code in
// common with the state that it checks.
package recount

import (
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/event"
)

var windowMillis = [...]event.Millis{60_000, 300_000, 900_000}

// Counts is a count of each kind, and then the sum of fares.
type Counts [event.Kinds + 1]uint64

const fares = event.Kinds

func (c *Counts) count(e *event.Event) {
	c[e.Kind]++
	c[fares] += uint64(e.FareCents)
}

func (c *Counts) add(other Counts) {
	for i, n := range other {
		c[i] += n
	}
}

// Window is one window of a cell.
type Window struct {
	Counts          Counts
	Drivers, Riders uint64
}

// Question names a cell's windows that end at one moment.
type Question struct {
	Cell event.Cell
	End  event.Millis
}

// Result is the answer to a Question.
type Result struct {
	Windows     [len(windowMillis)]Window
	Totals      Counts
	FreeDrivers uint64
	Signals     [maxSignals]Signal `json:",omitzero"`
}

// Shards is a cell's totals by the region that took each event in.
type Shards struct{ East, West, Both Counts }

// Totals returns east + west - both.
func (s Shards) Totals() (totals Counts) {
	for i := range totals {
		totals[i] = s.East[i] + s.West[i] - s.Both[i]
	}
	return totals
}

// Answer is what a region said.
type Answer struct {
	Question
	Result
	Shards Shards
}

// Sum is the totals of all cells. Weighted multiplies each cell's by a hash of
// the cell, so it also changes if an event is counted in the wrong one.
type Sum struct {
	Plain, Weighted Counts
	Signals         SignalSum
}

func weight(cell event.Cell) uint64 {
	w := uint64(cell) * 0x9e3779b97f4a7c15
	return (w^w>>29)*0xbf58476d1ce4e5b9 | 1
}

// Add counts a cell's totals.
func (s *Sum) Add(cell event.Cell, totals Counts) {
	s.Plain.add(totals)
	for i, n := range totals {
		s.Weighted[i] += n * weight(cell)
	}
}

// Claims is everything that one region said once it had all the events.
type Claims struct {
	Answers []Answer
	// All sums every cell's totals; East and West sum those shards.
	All, East, West Sum
}

// Verdict is the outcome of a recount.
type Verdict struct {
	CellsChecked int
	// Wrong has a line for each cell that differs, and one if the sum does.
	Wrong []string
	// Events is the number sent.
	Events uint64
}

// Group passes events to visit. Groups must have no actor in common in any
// cell, so that their distinct counts add up.
type Group = func(visit func([]event.Event))

// Check recounts what both regions claim, east first. With a pingLife of zero no driver is free.
func Check(claims [2]Claims, groups []Group, pingLife event.Millis, signals ...event.SignalSpec) Verdict {
	truth := newLedger(claims)
	truth.signals = signals
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range groups {
		workers.Go(func() error {
			part := newLedger(claims)
			group(part.count)
			mu.Lock()
			defer mu.Unlock()
			truth.add(part, pingLife)
			return nil
		})
	}
	_ = workers.Wait()
	return truth.judge(claims)
}

// ledger is the recount of some events.
type ledger struct {
	sum     Sum
	signals event.Signals
	tallies map[event.Cell][]*tally
	maybe   [1 << 16]bool // by the top of a cell's weight: spares most events the map
}

type tally struct {
	end event.Millis
	Result
	drivers, busy, riders map[uint64]event.Millis // when each was last seen before end
	signals               [maxSignals]signalTally
}

func newLedger(claims [2]Claims) *ledger {
	l := &ledger{tallies: map[event.Cell][]*tally{}}
	for _, region := range claims {
		for _, a := range region.Answers {
			if l.tally(a.Question) == nil {
				t := &tally{end: a.End, drivers: map[uint64]event.Millis{}, busy: map[uint64]event.Millis{}, riders: map[uint64]event.Millis{}}
				l.tallies[a.Cell], l.maybe[weight(a.Cell)>>48] = append(l.tallies[a.Cell], t), true
			}
		}
	}
	return l
}

func (l *ledger) tally(q Question) *tally {
	for _, t := range l.tallies[q.Cell] {
		if t.end == q.End {
			return t
		}
	}
	return nil
}

func (l *ledger) count(events []event.Event) {
	for i := range events {
		e := &events[i]
		w := weight(e.Cell)
		if signal := e.Kind.Signal(); signal != 0 {
			l.sum.AddSignal(event.KeyOf(e.Cell, signal), 1, int64(e.Value()))
		} else {
			l.sum.Plain.count(e)
			l.sum.Weighted[e.Kind] += w
			l.sum.Weighted[fares] += w * uint64(e.FareCents)
		}
		if l.maybe[w>>48] {
			for _, t := range l.tallies[e.Cell] {
				t.count(e)
			}
		}
	}
}

func (t *tally) count(e *event.Event) {
	if e.Kind.Signal() != 0 {
		t.countSignal(e)
		return
	}
	t.Totals.count(e)
	if e.Time >= t.end || e.Time < t.end-windowMillis[len(windowMillis)-1] {
		return
	}
	for i, length := range windowMillis {
		if e.Time >= t.end-length {
			t.Windows[i].Counts.count(e)
		}
	}
	switch e.Kind {
	case event.DriverAvailable:
		t.drivers[e.Actor] = max(t.drivers[e.Actor], e.Time)
	case event.DriverBusy:
		t.busy[e.Actor] = max(t.busy[e.Actor], e.Time)
	case event.RideRequest:
		t.riders[e.Actor] = max(t.riders[e.Actor], e.Time)
	}
}

func (l *ledger) add(part *ledger, pingLife event.Millis) {
	l.sum.Plain.add(part.sum.Plain)
	l.sum.Weighted.add(part.sum.Weighted)
	l.sum.Signals.add(part.sum.Signals)
	for cell, tallies := range part.tallies {
		for _, t := range tallies {
			into := l.tally(Question{cell, t.end})
			into.Totals.add(t.Totals)
			into.addSignals(t)
			for driver, at := range t.drivers {
				if at >= t.end-pingLife && at > t.busy[driver] {
					into.FreeDrivers++
				}
			}
			for i, length := range windowMillis {
				into.Windows[i].Counts.add(t.Windows[i].Counts)
				into.Windows[i].Drivers += seenSince(t.drivers, t.end-length)
				into.Windows[i].Riders += seenSince(t.riders, t.end-length)
			}
		}
	}
}

func seenSince(lastSeen map[uint64]event.Millis, since event.Millis) (n uint64) {
	for _, at := range lastSeen {
		if at >= since {
			n++
		}
	}
	return n
}

func (l *ledger) judge(claims [2]Claims) Verdict {
	v := Verdict{CellsChecked: len(l.tallies), Events: l.sum.Signals.Events}
	for _, n := range l.sum.Plain[:event.Kinds] {
		v.Events += n
	}
	shards, wrong := map[event.Cell]Shards{}, map[event.Cell]bool{}
	for r, region := range claims {
		for _, a := range region.Answers {
			if _, seen := shards[a.Cell]; !seen {
				shards[a.Cell] = a.Shards
			}
			if flaw := l.flaw(a, shards[a.Cell]); flaw != "" && !wrong[a.Cell] {
				wrong[a.Cell] = true
				v.Wrong = append(v.Wrong, fmt.Sprintf("cell %s, product %d, in the %s, ending at %d: %s", a.Cell, a.Cell.Product(), event.Region(r), a.End, flaw))
			}
		}
	}
	switch east, west := claims[0], claims[1]; {
	case east.All != l.sum || west.All != l.sum:
		v.Wrong = append(v.Wrong, fmt.Sprintf("the sum over all cells is %v in the east and %v in the west, but %v was sent", east.All, west.All, l.sum))
	case east.East != west.East || east.West != west.West:
		v.Wrong = append(v.Wrong, "the shards of all cells sum differently in the two regions")
	}
	return v
}

func (l *ledger) flaw(a Answer, firstShards Shards) string {
	want := l.tally(a.Question).Result
	for i, signal := range l.signals {
		want.Signals[i] = want.Signals[i].kept(signal.Keep)
	}
	switch {
	case a.Result != want:
		return fmt.Sprintf("got %+v, but the recount is %+v", a.Result, want)
	case a.Shards.Totals() != a.Totals:
		return fmt.Sprintf("the shards %+v don't make the totals %v", a.Shards, a.Totals)
	case a.Shards != firstShards:
		return fmt.Sprintf("the shards are %+v, but were %+v in another read", a.Shards, firstShards)
	}
	return ""
}
