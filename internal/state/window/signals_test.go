package window

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

var testSignals = event.Signals{{Keep: event.KeepAll}, {Keep: event.KeepLast}, {Keep: event.KeepCount | event.KeepSum}, {Keep: event.KeepDistinct}}

const watchedSignal event.Signal = 1

// signalModel is the model's part for signals.
type signalModel struct {
	reported map[event.Cell][3]SignalWindow // of watchedSignal
}

func (s *signalModel) silent(cell event.Cell) bool {
	return s == nil || s.reported[cell] == [3]SignalWindow{}
}

// signalByBruteForce is the definition of a SignalReading.
func signalByBruteForce(events []event.Event, cell event.Cell, signal event.Signal, end event.Second) SignalReading {
	reading, keep := SignalReading{Signal: signal}, testSignals[signal-1].Keep
	var within [3][]event.Event
	for _, e := range events {
		if e.Cell != cell || e.Kind != signal.Kind() {
			continue
		}
		add := func(t *SignalTotal) { *t = SignalTotal{t.Count + 1, t.Sum + int64(e.Value())} }
		if add(&reading.Shards.ByRegion[e.Origin.Region()]); e.Origin.Echo() {
			add(&reading.Shards.Both)
			continue
		}
		for w, length := range Lengths {
			if e.Time >= (end-length).Millis() && e.Time < end.Millis() {
				within[w] = append(within[w], e)
			}
		}
	}
	for w, events := range within {
		into, actors := &reading.Windows[w], map[uint64]bool{}
		for _, e := range events {
			if actors[e.Actor] = true; keep.Has(event.KeepSum) {
				into.Sum += int64(e.Value())
			}
		}
		if keep.Has(event.KeepCount) {
			into.Count = int64(len(events))
		}
		if keep.Has(event.KeepDistinct) {
			into.Distinct = int64(len(actors))
		}
		if keep.Has(event.KeepLast) && len(events) > 0 {
			last := slices.MaxFunc(events, func(a, b event.Event) int {
				return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Value(), b.Value()))
			})
			into.Last = int64(last.Value())
		}
	}
	return reading
}

func (m *model) signalsByBruteForce(events []event.Event, cell event.Cell, end event.Second) (all SignalReadings) {
	for i := 0; m.signals != nil && i < len(testSignals); i++ {
		if reading := signalByBruteForce(events, cell, event.Signal(i+1), end); reading.Shards != (SignalShards{}) {
			if all = all.With(&reading); !slices.Contains(slices.Collect(all.All), reading) {
				m.Fatalf("%+v was lost in packing", reading)
			}
		}
	}
	return all
}

func (m *model) makeSomeSignals(batch []event.Event) {
	for i := 0; m.signals != nil && i < len(batch); i++ {
		if signal := event.Signal(m.pick(0, 0, 1, 1, 1, 2, 2, 3, 4)); signal != 0 {
			batch[i].Kind = signal.Kind()
			batch[i].SetValue(int32(m.pick(0, 0, -1, m.random.IntN(99), -m.random.IntN(99), math.MinInt32, math.MaxInt32)))
		}
	}
}

// declareSignals comes only before a read, so a range that has just loaded takes some events of signals that it hasn't heard of.
func (m *model) declareSignals(r *Range) {
	if m.signals != nil {
		r.SetSignals(testSignals)
	}
}

func (m *model) watchSignals() {
	if m.signals != nil {
		m.signals.reported = map[event.Cell][3]SignalWindow{}
		m.r.WatchSignals(event.SignalSet(0).With(watchedSignal))
	}
}

func (m *model) noteSignals(cell event.Cell) {
	if _, signal := event.SplitKey(cell); signal != 0 {
		m.Fatalf("the key %x was reported as a cell", uint64(cell))
	} else if m.signals != nil {
		m.signals.reported[cell] = m.r.Signal(cell, watchedSignal)
	}
}

// checkingSignalRows checks a scan's rows of signals, and empties them.
func (m *model) checkingSignalRows(scan func() ([]Row, error)) func() ([]Row, error) {
	events := slices.Clone(m.events)
	return func() ([]Row, error) {
		rows, err := scan()
		for i, row := range rows {
			if cell, signal := event.SplitKey(row.Cell); signal != 0 {
				if want := signalByBruteForce(events, cell, signal, 0).Shards; row.Shards.OfSignal() != want {
					return nil, fmt.Errorf("got %+v, want %+v", row, want)
				}
				rows[i].Shards = Shards{}
				m.reached["signal's row"]++
			}
		}
		return rows, err
	}
}

func (m *model) checkSignals() {
	if m.signals == nil {
		m.signals = new(signalModel)
		m.watch()
	}
	m.changed()
	for range 3 {
		cell := testCell(m.random.IntN(3 * m.cells))
		if want := signalByBruteForce(m.events, cell, watchedSignal, m.r.due+1).Windows; m.signals.reported[cell] != want {
			m.Fatalf("the signal of cell %v was last reported as %v, but is %v", cell, m.signals.reported[cell], want)
		}
	}
}

func TestSignalsEqualBruteForce(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*modelSeeds) {
		actions := append(slices.Repeat([]func(*model){(*model).checkSignals}, 1+int(seed%2)*15), (*model).repeat, (*model).repeat)
		if seed%4 == 3 {
			actions = append(actions, (*model).pingSteadily)
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runModel(t, seed, reached, actions...) })
	}
	for _, what := range []string{"disk read", "eviction", "returning cell", "signal's row"} {
		if reached[what] == 0 {
			t.Errorf("no run reached a %s", what)
		}
	}
}
