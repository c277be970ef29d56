package budget

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// An event is in a window for EventLife. Its cell leaves memory at the first base piece after that.
	EventLife, CellLife event.Millis = 15 * 60_000, 25 * 60_000
	// UnsavedLife is the usual time between two checkpoints.
	UnsavedLife event.Millis = 15_000
	// unsavedBytes is an event's entry in memory until then.
	unsavedBytes = 16
	// pingBytes is what a driver takes in each cell, where free drivers are counted.
	pingBytes = 80
	// savedPingBytes is a ping in a checkpoint, which keeps every one. So it does with the samples of a signal's last value.
	savedPingBytes = 8
	// An event that is dated more than near ahead takes earlyBytes until then, even if it is a repeat. A ping takes them twice.
	near, earlyBytes = 2000, 32
)

// The kinds of item that events make a range keep. An item has its kind in its low bits, and leaders tell each other of those.
const (
	cellItem   = iota
	tallyItem  // a cell's count of one kind of event in one second
	actorItem  // an actor in a cell
	_          // whose id needs over 32 bits
	runItem    // the same, in one checkpoint and one minute
	_          // likewise
	driverItem // a driver in a cell, where free drivers are counted
	valueItem  // a signal's sum and last value in a cell in one second
	itemKinds  = 8
)

// The samples.
const (
	everSeen = iota
	inMemory
	inWindows
	sinceSaved
	samples
)

var sampleOf = [itemKinds]int{cellItem: inMemory, tallyItem: sinceSaved, actorItem: inWindows, actorItem + 1: inWindows,
	runItem: sinceSaved, runItem + 1: sinceSaved, driverItem: sinceSaved, valueItem: sinceSaved}

// Survey estimates what events add to the ranges. That depends little on their number: a million requests of one rider take
// no room, and a million riders take 17 MB. So it counts the distinct cells, actors and seconds in them, from samples.
//
// The estimates need only be in proportion, since the ranges measure what they hold in all.
type Survey struct {
	// Signals are those that the node has heard of. Any other is taken to keep everything.
	Signals event.Signals

	salt     uint64 // unknown to senders, who could otherwise keep out of the samples
	pingLife time.Duration
	maxAhead event.Millis
	samples  [samples]sample
	costs    [itemKinds][Accounts]float64
	owed     [Accounts]float64 // what has been found, and not yet returned. A fraction waits for the next client.
	fresh    []uint64          // cells that have joined everSeen
}

// Findings is what one Survey tells another with the same salt, so that each counts what a client sends through both.
type Findings struct {
	Client  admission.Client // who sent the events
	Items   []uint64
	Counted Amounts // what each event takes, however many are like it
}

// NewSurvey returns one that has seen nothing.
func NewSurvey(salt uint64, pingLife, maxAhead time.Duration) *Survey {
	return &Survey{salt: salt, pingLife: pingLife, maxAhead: event.Millis(max(maxAhead.Milliseconds(), 1)),
		samples: [...]sample{everSeen: {life: forever}, inMemory: {life: CellLife}, inWindows: {life: EventLife}, sinceSaved: {life: UnsavedLife}},
		costs: [itemKinds][Accounts]float64{cellItem: {Cells: 1}, tallyItem: {Windows: 3, Checkpoints: 3},
			actorItem: {Windows: 12}, actorItem + 1: {Windows: 17}, runItem: {Checkpoints: 5}, runItem + 1: {Checkpoints: 9},
			valueItem:  {Unsaved: unsavedBytes, Windows: 4, Checkpoints: 4},
			driverItem: {Unsaved: pingBytes, Windows: pingBytes * float64(pingLife.Milliseconds()) / float64(EventLife)}}}
}

// Salt returns the one that s was made with.
func (s *Survey) Salt() uint64 { return s.salt }

func mix(x uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0xd6e8feb86659fd93
}

// Take returns what some events add, and notes it in found.
func (s *Survey) Take(events []event.Event, now event.Millis, found *Findings) Amounts {
	note := func(hash, kind uint64) {
		if item := hash&^(itemKinds-1) | kind; s.use(item, nil, found.Client, now) {
			found.Items = append(found.Items, item)
		}
	}
	ever, memory, windows, unsaved := &s.samples[everSeen], &s.samples[inMemory], &s.samples[inWindows], &s.samples[sinceSaved]
	var pings int64
	var counted Amounts
	for i := range events {
		e := &events[i]
		s.chargeWait(&counted, e.Time-now-near)
		signal := e.Kind.Signal()
		cell := mix(uint64(event.KeyOf(e.Cell, signal)) ^ s.salt)
		if memory.takes(cell) || ever.takes(cell) {
			note(cell, cellItem)
		}
		if tally := mix(cell ^ (uint64(e.Time)/1000<<2 | uint64(e.Kind%event.Kinds))); unsaved.takes(tally) {
			note(tally, tallyItem)
		}
		if s.pingLife > 0 && (e.Kind == event.DriverAvailable || e.Kind == event.DriverBusy) {
			pings++
			s.chargeWait(&counted, e.Time-now-near)
			if driver := mix(mix(^cell) ^ e.Actor); unsaved.takes(driver) {
				note(driver, driverItem)
			}
		}
		if signal != 0 {
			if s.keeps(signal, event.KeepLast) {
				pings++
			}
			if value := mix(^cell ^ uint64(e.Time)/1000); unsaved.takes(value) {
				note(value, valueItem)
			}
		}
		// The samples are asked before the kind: they nearly always say no, and a branch on the kind is mispredicted.
		actor := mix(mix(cell+uint64(e.Kind)) ^ e.Actor)
		run := mix(actor ^ uint64(e.Time)/60_000)
		if !windows.takes(actor) && !unsaved.takes(run) || !s.countsActors(e.Kind) {
			continue
		}
		wide := min(e.Actor>>32, 1)
		if windows.takes(actor) && now-e.Time < EventLife {
			note(actor, actorItem+wide)
		}
		if unsaved.takes(run) {
			note(run, runItem+wide)
		}
	}
	counted[Unsaved], counted[Checkpoints] = (int64(len(events))+2*pings)*unsavedBytes, pings*savedPingBytes
	found.Counted.Add(counted)
	return s.settle(counted)
}

// chargeWait charges an early event in full, to the briefest account that outlasts its wait.
func (s *Survey) chargeWait(to *Amounts, wait event.Millis) {
	if wait > 0 {
		halvings := bits.Len64(uint64(s.maxAhead / wait / 2))
		to[int(Early)+min(halvings, EarlyAccounts-1)] += earlyBytes
	}
}

func (s *Survey) keeps(signal event.Signal, what event.Keep) bool {
	return int(signal) > len(s.Signals) || s.Signals[signal-1].Keep.Has(what)
}

func (s *Survey) countsActors(kind event.Kind) bool {
	if signal := kind.Signal(); signal != 0 {
		return s.keeps(signal, event.KeepDistinct)
	}
	return kind == event.DriverAvailable || kind == event.RideRequest
}

// Levels says how sparse the samples are, which whoever hears of their findings must know.
func (s *Survey) Levels() (levels []uint32) {
	for i := range s.samples {
		levels = append(levels, s.samples[i].level)
	}
	return levels
}

// Hear returns what another Survey's findings add to this one's.
func (s *Survey) Hear(found Findings, levels []uint32, now event.Millis) Amounts {
	for _, item := range found.Items {
		s.use(item, levels, found.Client, now)
	}
	return s.settle(found.Counted)
}

// use reports whether anything is owed for an item.
func (s *Survey) use(item uint64, levels []uint32, by admission.Client, now event.Millis) bool {
	lives := func(sample int) float64 {
		var level uint32
		if sample < len(levels) {
			level = min(levels[sample], 64)
		}
		return s.samples[sample].use(item, level, by, now)
	}
	kind := item % itemKinds
	n, firsts := lives(sampleOf[kind]), 0.0
	if n > 0 {
		for account, cost := range &s.costs[kind] {
			s.owed[account] += n * cost
		}
	}
	if kind == cellItem {
		if firsts = lives(everSeen); firsts > 0 {
			s.owed[Totals], s.fresh = s.owed[Totals]+firsts, append(s.fresh, item)
		}
	}
	return n+firsts > 0
}

func (s *Survey) settle(counted Amounts) (due Amounts) {
	for account, owed := range s.owed {
		due[account] = int64(owed)
		s.owed[account] -= float64(due[account])
	}
	due.Add(counted)
	return due
}

// A cell's totals are charged for once and for good, so the sample of the cells that were ever seen must outlast a leader.

// Seen returns that sample.
func (s *Survey) Seen() (cells []uint64, level uint32) {
	return slices.Sorted(maps.Keys(s.samples[everSeen].used)), s.samples[everSeen].level
}

// NewlySeen returns what Take and Hear have added to it since the last call.
func (s *Survey) NewlySeen() (cells []uint64, level uint32) {
	cells, s.fresh = s.fresh, nil
	return cells, s.samples[everSeen].level
}

// Recall adds what Seen or NewlySeen has returned.
func (s *Survey) Recall(cells []uint64, level uint32) {
	ever := &s.samples[everSeen]
	if level = min(level, 64); level > ever.level {
		ever.level = level
		ever.sweep(0)
	}
	for _, cell := range cells {
		ever.use(cell, level, Others, 0)
	}
}
