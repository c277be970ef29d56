package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// ofSignal returns the ledger of one of a cell's signals, or for no signal the cell's own.
func (c *cellLedger) ofSignal(name string) *cellLedger {
	i := slices.IndexFunc(record.DeclaredSignals[:], func(s record.Signal) bool { return s.Name == name })
	if i < 0 {
		return c
	} else if c.signals[i] == nil {
		c.signals[i] = newCellLedger()
	}
	return c.signals[i]
}

func (c *cellLedger) events(yield func(*event) bool) {
	if c == nil {
		return
	}
	for _, m := range c.minutes {
		for i := range m.events {
			if !yield(&m.events[i]) {
				return
			}
		}
	}
}

// A measure bounds the figures of some of a signal's events.
type measure struct {
	count, sum bounds[int64]
	// The rest is only for windows.
	actors   map[uint32]bool // true for those that must be counted
	lastSure *event
	unsure   []*event
}

// add takes an event that an answer may hold, or must.
func (m *measure) add(e *event, must bool) {
	if m.count.most++; must {
		m.count.least++
	}
	if must || e.value < 0 {
		m.sum.least += int64(e.value)
	}
	if must || e.value > 0 {
		m.sum.most += int64(e.value)
	}
}

func (m *measure) addToWindow(e *event, must bool) {
	if m.add(e, must); m.actors == nil {
		m.actors = map[uint32]bool{}
	}
	m.actors[e.actor] = m.actors[e.actor] || must
	if !must {
		m.unsure = append(m.unsure, e)
	} else if overrules(e, m.lastSure) {
		m.lastSure = e
	}
}

func overrules(e, other *event) bool {
	return other == nil || cmp.Or(cmp.Compare(e.timeMS, other.timeMS), cmp.Compare(e.value, other.value)) > 0
}

func (m *measure) distinct() (b bounds[int64]) {
	for _, must := range m.actors {
		if b.most++; must {
			b.least++
		}
	}
	return b
}

func (m *measure) mayBeLast(value int32) bool {
	return cmp.Or(m.lastSure, new(event)).value == value ||
		slices.ContainsFunc(m.unsure, func(e *event) bool { return e.value == value && overrules(e, m.lastSure) })
}

// measureWindow is windows for one window of a signal's ledger, which may be nil.
func (c *cellLedger) measureWindow(v vantage, seconds, firstEnd, lastEnd int64) *measure {
	m := new(measure)
	for e := range c.events {
		if firstEnd-seconds*1000 <= e.timeMS && e.timeMS < lastEnd && (v.may(e) || v.must(e)) {
			m.addToWindow(e, v.must(e) && lastEnd-seconds*1000 <= e.timeMS && e.timeMS < firstEnd)
		}
	}
	return m
}

// measureAllTime is totals for a signal's ledger, which may be nil.
func (c *cellLedger) measureAllTime(v vantage) (all [4]measure) {
	for e := range c.events {
		may, must := v.regions(e)
		sure := [4]bool{v.must(e), must[0], must[1], must[0] && must[1]}
		for i, possible := range [4]bool{v.may(e), may[0], may[1], may[0] && may[1]} {
			if possible || sure[i] {
				all[i].add(e, sure[i])
			}
		}
	}
	return all
}

// checkSignals is the part of checkCounts for signals.
func (c *Checker) checkSignals(call *record.Call, got *record.Cell, v vantage, within func(part, field string, value, least, most int64)) {
	for i, signal := range record.DeclaredSignals {
		ledger, totals := c.ledger.cell(got.Cell).signals[i], got.SignalTotals.List()[i]
		parts := [4]record.SignalWindow{totals.Totals, totals.East, totals.West, totals.Both}
		if parts[0].Count+parts[3].Count != parts[1].Count+parts[2].Count || parts[0].Sum+parts[3].Sum != parts[1].Sum+parts[2].Sum {
			c.blame(call, ShardSum, "%s has %+v of %s", got.Cell, totals, signal.Name)
		}
		for p, m := range ledger.measureAllTime(v) {
			within(allTimeNames[p], signal.Name+".count", parts[p].Count, m.count.least, m.count.most)
			within(allTimeNames[p], signal.Name+".sum", parts[p].Sum, m.sum.least, m.sum.most)
		}
		for w, window := range got.Windows {
			figures, m := window.Signals.List()[i], ledger.measureWindow(v, window.Seconds, got.WindowEndMS, got.WindowEndMS)
			kept := func(field string, value int64, allowed bounds[int64]) {
				if !slices.Contains(signal.Keep, field) {
					allowed = bounds[int64]{}
				}
				within(windowNames[w], signal.Name+"."+field, value, allowed.least, allowed.most)
			}
			kept("count", figures.Count, m.count)
			kept("sum", figures.Sum, m.sum)
			kept("distinct", figures.Distinct, m.distinct())
			if slices.Contains(signal.Keep, "last") && !m.mayBeLast(figures.Last) {
				sure := int64(cmp.Or(m.lastSure, new(event)).value)
				within(windowNames[w], fmt.Sprintf("%s.last, with %d events in doubt,", signal.Name, len(m.unsure)), int64(figures.Last), sure, sure)
			}
			if m.count.least > 0 && m.count.least == m.count.most {
				c.verdict.ExactSignalWindows++
			}
		}
	}
}
