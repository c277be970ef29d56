// Package digest finds out, all the time, whether the regions hold the same totals.
//
// Under traffic they never hold the same events at the same moment, so they are
// compared at marks: the whole multiples of Period in commit time. Each copy of a
// range has a Meter, which gives the digest of the events that their own region
// committed before each mark. A shard's leader has a Judge, which is shown the
// samples of both regions.
package digest

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Period is the time from one mark to the next.
const Period = timing.Compare

// MarkAfter returns the first mark that a reader at commit time t has yet to reach.
func MarkAfter(t event.Millis) event.Millis { return (t/Period + 1) * Period }

// Sum is a digest of the counter shards of some cells: one for each region, then Both.
// It is linear in the counts, so it comes out the same whether it is added up from
// events, in any order, or from the totals in a checkpoint.
type Sum [3]uint64

// Both is the place in a Sum of what both regions took in.
const Both = 2

// A cent weighs one, and so does a unit of a signal's value. These are arbitrary, and the same on every node.
var kindWeights = func() [1 << 8]uint64 {
	weights := [1 << 8]uint64{0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f, 0x165667b19e3779f9, 0xd6e8feb86659fd93}
	for kind := event.Kinds; kind < len(weights); kind++ {
		weights[kind] = cellWeight(event.Cell(kind))
	}
	return weights
}()

func cellWeight(c event.Cell) uint64 {
	x := uint64(c) * 0xff51afd7ed558ccd
	x = (x ^ x>>32) * 0xc4ceb9fe1a85ec53
	return x ^ x>>32 | 1
}

// Of returns the digest of events.
func Of(events ...[]event.Event) Sum {
	var byOrigin [4]uint64
	for _, run := range events {
		for i := range run {
			e := &run[i]
			byOrigin[e.Origin%4] += cellWeight(e.Cell) * (kindWeights[e.Kind] + e.Amount())
		}
	}
	var s Sum
	for i, term := range byOrigin {
		origin := event.Origin(i)
		if s[origin.Region()] += term; origin.Echo() {
			s[Both] += term
		}
	}
	return s
}

// AddRepeats adds the events that repeats stand for.
func (s *Sum) AddRepeats(repeats []event.Repeat) {
	for _, r := range repeats {
		for shard, term := range Of([]event.Event{r.Of}) {
			s[shard] += term * uint64(r.Times)
		}
	}
}

// AddCounts adds a cell's counts by kind, and its fares, to one counter shard.
func (s *Sum) AddCounts(shard int, cell event.Cell, byKind [event.Kinds]uint64, cents uint64) {
	for kind, n := range byKind {
		cents += n * kindWeights[kind]
	}
	s[shard] += cellWeight(cell) * cents
}

// AddSignal adds so many events of a signal in a cell, and the sum of their values, to one counter shard.
func (s *Sum) AddSignal(shard int, cell event.Cell, signal event.Signal, count, values uint64) {
	s[shard] += cellWeight(cell) * (count*kindWeights[signal.Kind()] + values)
}

// Add adds other to s.
func (s *Sum) Add(other Sum) {
	for i := range s {
		s[i] += other[i]
	}
}

// From returns the part of s that a log in region here has from events that origin took in.
// The twin's copy is always the echo, so Both goes with the twin.
func (s Sum) From(origin, here event.Region) (part Sum) {
	if part[origin] = s[origin]; origin != here {
		part[Both] = s[Both]
	}
	return part
}

func (s Sum) minus(other Sum) Sum { return Sum{s[0] - other[0], s[1] - other[1], s[2] - other[2]} }
