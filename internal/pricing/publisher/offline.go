package publisher

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// These are the parts of a holder's work that need no log or lease. A backtest does them too.

// WatchInputs has the windows report a change of anything that the books' rules read.
func WatchInputs(windows *window.Range, books ...*rule.Book) {
	var reads rule.Set
	var signals event.SignalSet
	for _, book := range books {
		reads |= book.Reads
		signals |= book.Signals
	}
	windows.WatchRides(reads&rule.Rides != 0)
	windows.WatchFreeDrivers(reads.Has(rule.FreeDrivers))
	windows.WatchSignals(signals)
}

// Inputs returns at least those of a cell that a rule reads.
func Inputs(by *rule.Rule, windows *window.Range, c *window.Change) rule.Inputs {
	return inputs(by, windows, c)
}
