// Package window keeps one range's exact sliding windows and totals.
package window

import "github.com/twinsurge/twinsurge/internal/event"

// Lengths are the windows' lengths in seconds.
var Lengths = [3]event.Second{60, 300, 900}

// Counts is a count for each kind, and the sum of the fares.
type Counts struct {
	ByKind    [event.Kinds]uint64
	FareCents uint64
}

// Window is what happened in [end-length, end).
type Window struct {
	Counts
	Drivers, Riders uint64 // distinct
}

// Shards splits a cell's totals by the region that took each event in.
type Shards struct {
	ByRegion [2]Counts
	Both     Counts
}

// Totals returns east + west - both.
func (s Shards) Totals() Counts {
	east, west := s.ByRegion[event.East], s.ByRegion[event.West]
	total := Counts{FareCents: east.FareCents + west.FareCents - s.Both.FareCents}
	for k := range total.ByKind {
		total.ByKind[k] = east.ByKind[k] + west.ByKind[k] - s.Both.ByKind[k]
	}
	return total
}

// Reading is all that is known of a cell at one window end.
type Reading struct {
	Windows     [len(Lengths)]Window
	FreeDrivers uint64 // zero unless pings have a life
	Shards      Shards
	Signals     SignalReadings

	last int32 // of a signal's key
}

// Row is the totals of one cell, or of one signal in it: see event.SplitKey.
type Row struct {
	Cell   event.Cell
	Shards Shards
}
