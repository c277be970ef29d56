package window

import (
	"encoding/binary"
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A signal in a cell is counted as one more cell, under its event.KeyOf. Its events stand for trips, its values for fares,
// and its actors for drivers. So a signal's count, sum and distinct actors need no windows, pieces or recounts
// of their own. Only its last value does: see last.go.

// keyedKind is the kind under which signals' events are counted. Modulo event.Kinds it is a trip, and its Amount is still signed.
const keyedKind = event.Kinds + event.TripCompleted

// signalTable is what a range knows of signals beyond their keys.
type signalTable struct {
	declared event.Signals
	highest  event.Signal  // that any key has had, in memory or in the base
	product  event.Product // the highest of those, likewise
	watched  event.SignalSet
	lasts    lastTable
}

// keep returns everything for a signal that the node has yet to hear of, since another log may bring its events first.
func (t *signalTable) keep(signal event.Signal) event.Keep {
	if int(signal) > len(t.declared) {
		return event.KeepAll
	}
	return t.declared[signal-1].Keep
}

func (t *signalTable) noteKey(key event.Cell) {
	cell, signal := event.SplitKey(key)
	t.highest = max(t.highest, signal)
	t.product = max(t.product, cell.Product())
}

// HighestNumbers returns those of any product and any signal that the range has ever counted.
func (r *Range) HighestNumbers() (event.Product, event.Signal) {
	return r.live.signals.product, r.live.signals.highest
}

// SetSignals spares the range what the signals don't keep.
func (r *Range) SetSignals(declared event.Signals) { r.live.signals.declared = declared }

// keyed returns a round's events as they are counted: those of signals under their keys and keyedKind.
// It lists in the round's lasts and distincts the events whose signals keep those.
func (t *signalTable) keyed(b *round, events []event.Event) []event.Event {
	var kinds event.Kind
	for i := range events {
		kinds |= events[i].Kind
	}
	b.lasts = b.lasts[:0]
	b.distincts = b.distincts[:0]
	if kinds < event.Kinds {
		return events
	}
	b.keyed = append(b.keyed[:0], events...)
	for i := range b.keyed {
		keep := t.rekey(&b.keyed[i])
		if events[i].Origin.Echo() {
			continue
		}
		if keep.Has(event.KeepLast) {
			b.lasts = append(b.lasts, uint16(i))
		}
		if keep.Has(event.KeepDistinct) {
			b.distincts = append(b.distincts, uint16(i))
		}
	}
	return b.keyed
}

// rekey gives a signal's event its key and kind, and returns what the signal keeps. It leaves any other event alone.
func (t *signalTable) rekey(e *event.Event) event.Keep {
	signal := e.Kind.Signal()
	if signal == 0 {
		return 0
	}
	e.Cell = event.KeyOf(e.Cell, signal)
	e.Kind = keyedKind
	return t.keep(signal)
}

// sightDistincts adds to the drivers' sightings the actors that a round lists in distincts, once their events have been counted.
func (b *round) sightDistincts(events []event.Event) {
	list, n := &b.sightings[event.DriverAvailable], &b.sighted[event.DriverAvailable]
	for _, i := range b.distincts {
		list[*n] = sighting{Actor: events[i].Actor, Slot: b.slots[i], At: storedSecond(events[i].Time.Second())}
		*n++
	}
}

// SignalWindow is what a signal keeps of one window. The rest is zero.
type SignalWindow struct{ Count, Sum, Distinct, Last int64 }

// SignalTotal is some of a signal's events of all time.
type SignalTotal struct{ Count, Sum int64 }

// SignalShards splits a signal's totals as Shards does a cell's.
type SignalShards struct {
	ByRegion [2]SignalTotal
	Both     SignalTotal
}

// Totals returns east + west - both.
func (s SignalShards) Totals() SignalTotal {
	east, west := s.ByRegion[event.East], s.ByRegion[event.West]
	return SignalTotal{Count: east.Count + west.Count - s.Both.Count, Sum: east.Sum + west.Sum - s.Both.Sum}
}

// OfSignal reads the Shards of a signal's key.
func (s *Shards) OfSignal() SignalShards {
	return SignalShards{ByRegion: [2]SignalTotal{s.ByRegion[event.East].ofSignal(), s.ByRegion[event.West].ofSignal()}, Both: s.Both.ofSignal()}
}

func (c Counts) ofSignal() SignalTotal {
	return SignalTotal{Count: int64(c.ByKind[event.TripCompleted]), Sum: int64(c.FareCents)}
}

// ofSignal reads a window of a signal's key. last is the value of the latest event before the window's end.
func (w *Window) ofSignal(keep event.Keep, last int32) SignalWindow {
	total := w.Counts.ofSignal()
	kept := func(what event.Keep, value int64) int64 { return value * int64(oneIf[int](keep.Has(what))) }
	return SignalWindow{Count: kept(event.KeepCount, total.Count), Sum: kept(event.KeepSum, total.Sum),
		Distinct: kept(event.KeepDistinct, int64(w.Drivers)), Last: kept(event.KeepLast, int64(last)*min(total.Count, 1))}
}

// SignalReading is all that is known of one signal in a cell at one window end.
type SignalReading struct {
	Signal  event.Signal
	Windows [len(Lengths)]SignalWindow
	Shards  SignalShards
}

func (s *SignalReading) numbers() [4*len(Lengths) + 6]*int64 {
	a, b, c, t := &s.Windows[0], &s.Windows[1], &s.Windows[2], &s.Shards
	return [...]*int64{&a.Count, &a.Sum, &a.Distinct, &a.Last, &b.Count, &b.Sum, &b.Distinct, &b.Last, &c.Count, &c.Sum, &c.Distinct, &c.Last,
		&t.ByRegion[0].Count, &t.ByRegion[0].Sum, &t.ByRegion[1].Count, &t.ByRegion[1].Sum, &t.Both.Count, &t.Both.Sum}
}

// SignalReadings has a SignalReading for each signal that a cell has seen, in order.
// It is packed, so that a Reading can be compared and sent as it is: each signal's number, and then its figures as varints.
type SignalReadings string

// With appends a reading.
func (all SignalReadings) With(s *SignalReading) SignalReadings {
	packed := append(make([]byte, 0, 64), byte(s.Signal))
	for _, n := range s.numbers() {
		packed = binary.AppendVarint(packed, *n)
	}
	return all + SignalReadings(packed)
}

// All yields the readings.
func (all SignalReadings) All(yield func(SignalReading) bool) {
	for rest := []byte(all); len(rest) > 0; {
		s := SignalReading{Signal: event.Signal(rest[0])}
		rest = rest[1:]
		for _, n := range s.numbers() {
			var size int
			*n, size = binary.Varint(rest)
			rest = rest[max(size, 0):]
		}
		if !yield(s) {
			return
		}
	}
}

// signalsRead holds the readings of a cell's signals, each under its own key, until all are whole.
type signalsRead struct {
	into     *Reading
	keys     []Reading // by signal, from 1
	declared event.Signals
}

// packSignals moves each cell's signals into its Reading.
func packSignals(reads []signalsRead) {
	for _, read := range reads {
		read.into.last = 0 // the cell's slot may have been a key's
		table := signalTable{declared: read.declared}
		for i := range read.keys {
			from := &read.keys[i]
			s := SignalReading{Signal: event.Signal(i + 1), Shards: from.Shards.OfSignal()}
			for w := range s.Windows {
				s.Windows[w] = from.Windows[w].ofSignal(table.keep(s.Signal), from.last)
			}
			if s.Shards != (SignalShards{}) {
				read.into.Signals = read.into.Signals.With(&s)
			}
		}
	}
}

// Signal returns a cell's signal in the windows that end with the present second. It goes with the last call to Changed or Distinct.
func (r *Range) Signal(cell event.Cell, signal event.Signal) (windows [len(Lengths)]SignalWindow) {
	defer runtime.KeepAlive(r)
	l := r.live
	if slot := l.cells.find(event.KeyOf(cell, signal)); slot != 0 {
		keep, last := l.signals.keep(signal), l.signals.lasts.upTo(slot, l.present)
		for w, sums := range l.wholeSums(slot) {
			windows[w] = new(sums.window()).ofSignal(keep, last)
		}
	}
	return windows
}

// WatchSignals has Changed also report the cells in which one of some signals may differ, until Unwatch. Call it after WatchRides.
func (r *Range) WatchSignals(signals event.SignalSet) {
	r.live.signals.watched = signals
	r.live.ridesWatched = r.live.ridesWatched || signals != 0
}

// passOnSignalChanges turns the changes of signals' keys into changes of their cells, so that Changed reports no key.
func (r *Range) passOnSignalChanges() {
	if r.live.signals.highest == 0 {
		return
	}
	cells := &r.live.cells
	var stirred []event.Cell
	cells.changed.each(func(slot Slot) {
		if cell, signal := event.SplitKey(cells.ids[slot]); signal != 0 {
			if cells.changed.remove(slot); r.live.signals.watched.Has(signal) {
				stirred = append(stirred, cell)
			}
		}
	})
	for _, cell := range stirred {
		slot := r.Admit(cell)
		cells.changed.add(slot)
	}
}

// released reports whether the watcher lets an idle slot go. It knows nothing of a signal's key, but must hear of its last change.
func (r *Range) released(slot Slot) bool {
	if _, signal := event.SplitKey(r.Cell(slot)); signal != 0 {
		return r.mayEvict == nil || !r.live.cells.changed.has(slot)
	}
	return r.mayEvict == nil || r.mayEvict(slot)
}
