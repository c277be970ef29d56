package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A range's cells are fetched again for those that have left memory, and soon after a refusal for those that came by other shards.
	refreshCellsEvery, refreshAfterRefusal, askAgainAfter = time.Minute, 3 * timing.Report, timing.Silence / 2
	// maxCellsAsked bounds the sets that are asked for at once.
	maxCellsAsked = 512 << 10
	// MaxCuts bounds the spans that one request becomes when events are left out of it. A resend gets further.
	MaxCuts = 1024
	// maxCellsListed fit in the message of a refusal.
	maxCellsListed = 96
)

// knownCells lets a leader tell an event for a new cell. Only the ranges know which
// cells they have, and looking each event's up costs a cache miss. So it is empty
// while there is ample room for cells, and otherwise has a set from each range.
type knownCells struct {
	partitioner event.Partitioner
	ranges      []rangeCells
	next        int // the range to look at first, so that all get their turn
	neededAt    time.Duration
	// These are scratch.
	events   []event.Event
	glimpses []uint32
}

type rangeCells struct {
	budget.CellSet               // the zero set until the range has answered
	room           int           // for more cells
	takenAt, due   time.Duration // due is when to ask again
	asked          int           // times since it last answered
}

// watchCells reports whether new cells must be counted: once their store is half full, or the events that the
// ranges have yet to report, and so many more, would take half of a newcomer's allowance if all were for
// new cells. The other half lasts until the sets have come.
func (a *accountant) watchCells(events int64) bool {
	k := &a.known
	unreported := a.leaders() * (a.earlier.events + a.recent.events + events)
	if a.cells.Used >= a.cells.Free || unreported >= budget.Cells.Allowance(a.cells, 0)/2 {
		k.neededAt = a.Uptime()
		if k.ranges == nil {
			k.partitioner = a.Cluster.Partitioner()
			k.ranges = make([]rangeCells, a.Cluster.Ranges)
			a.tendCells()
		}
	}
	return k.ranges != nil
}

// tendCells asks for the sets that are due, or drops them all if they are no longer needed.
func (a *accountant) tendCells() {
	k := &a.known
	now := a.Uptime()
	ranges := int64(a.Cluster.Ranges)
	if now-k.neededAt > refreshCellsEvery {
		*k = knownCells{}
	}
	// A set has room for its part of what this leader could let in before the ranges report again.
	const leastRoom = 256
	room := min(max(a.cells.Free/a.leaders()/ranges, leastRoom), maxCellsAsked)
	each := room + a.cells.Used/ranges
	var cellsAsked int64
	for i := range k.ranges {
		if r := &k.ranges[i]; r.asked > 0 && now < r.due { // the sets share a connection with heartbeats, and must not queue there
			cellsAsked += each
		}
	}
	for n := min(len(k.ranges), len(a.Plan.Local.Ranges)); n > 0 && cellsAsked < maxCellsAsked; n-- {
		id := k.next
		k.next = (id + 1) % len(a.Plan.Local.Ranges)
		if r, replicas := &k.ranges[id], a.Plan.Local.Ranges[id].Replicas; now >= r.due && len(replicas) > 0 {
			if m, _ := a.Plan.Local.Member(replicas[r.asked%len(replicas)]); m.Down {
				r.asked++
			}
			a.send(a.Self().Sibling(actor.State, 0).At(replicas[r.asked%len(replicas)]),
				&feedpb.ListCells{Range: uint32(id), Room: uint32(room), Salt: a.Rand().Uint64()})
			r.asked++
			r.due = now + askAgainAfter
			cellsAsked += each
		}
	}
}

func (k *knownCells) take(answer *feedpb.KnownCells, now time.Duration) {
	if int(answer.Range) < len(k.ranges) {
		k.ranges[answer.Range] = rangeCells{CellSet: budget.CellSet{Salt: answer.Salt, Slots: answer.Slots},
			room: int(answer.Room), takenAt: now, due: now + refreshCellsEvery}
	}
}

// locate returns an event's range, and its key there. Each signal in a cell takes the memory of a cell, and counts as one.
func (k *knownCells) locate(e *event.Event) (*rangeCells, event.Cell) {
	return &k.ranges[k.partitioner.Range(e.Cell)], event.KeyOf(e.Cell, e.Kind.Signal())
}

// admit reports whether an event for a cell may be stored, and charges the quota for a new cell. While the
// range's set is missing or full, each cell that it doesn't have is taken for a new one, once in each request.
func (k *knownCells) admit(t *quota, e *event.Event) bool {
	r, cell := k.locate(e)
	if r.Has(cell) || t.unlisted[cell] {
		return true
	}
	if t.used.cells >= t.limit[budget.Cells] {
		if r.asked == 0 {
			r.due = min(r.due, r.takenAt+refreshAfterRefusal)
		}
		return false
	}
	t.used.cells++
	if len(r.Slots) == 0 {
		t.unchecked++
	}
	if r.room > 0 {
		r.Add(cell)
		r.room--
		if r.room == 0 {
			r.due = 0
		}
	} else {
		if t.unlisted == nil {
			t.unlisted = map[event.Cell]bool{}
		}
		t.unlisted[cell] = true
	}
	return true
}

// errCellsUnknown has the gateway try again, as it does while a log has no leader.
var errCellsUnknown = refusal.New(refusal.Unavailable, "the log's new leader has yet to learn which cells are in memory: try again")

// refuseCell makes the request's refusal, or lists one more cell in it.
func (t *quota) refuseCell(source string, seq uint64, cell event.Cell) {
	switch cell = cell.For(0); {
	case t.refused == nil:
		t.refused = refusal.Exhausted("cells", "this client has used up its share of the memory for cells, so events for new ones are refused, "+
			"such as seq %d of source %q; its other events are still taken%s%v", seq, source, refusal.CellsFollow, cell)
		t.refusedCells = append(t.refusedCells, cell)
	case len(t.refusedCells) < maxCellsListed && !slices.Contains(t.refusedCells, cell):
		if why, ok := t.refused.(*refusal.Error); ok && why.Resource == "cells" {
			why.Message += " " + cell.String()
			t.refusedCells = append(t.refusedCells, cell)
		}
	}
}

// sift passes store a span, or if some of its events are for cells that its client has no room for, each run of the others.
func (k *knownCells) sift(t *quota, s *event.Span, store func(*event.Span)) {
	k.events, _ = event.DecodeBlock(k.events[:0], s.Block)
	k.glimpses = k.glimpses[:0]
	for i := range k.events {
		r, key := k.locate(&k.events[i])
		k.glimpses = append(k.glimpses, r.Glimpse(key))
	}
	from := 0
	storeUpTo := func(to int) {
		if to > from {
			store(new(s.Part(k.events, from, to)))
			t.cuts++
		}
	}
	for i := range k.events {
		if cell := k.events[i].Cell; k.glimpses[i] != 0 && !k.admit(t, &k.events[i]) {
			if r, _ := k.locate(&k.events[i]); t.newLeader && len(r.Slots) == 0 {
				t.refused = cmp.Or[error](t.refused, errCellsUnknown)
				storeUpTo(i)
				return
			}
			t.refuseCell(s.Source, s.FirstSeq+uint64(i), cell)
			if t.cuts >= MaxCuts {
				return
			}
			storeUpTo(i)
			from = i + 1
		}
	}
	if from == 0 {
		store(s)
	} else {
		storeUpTo(len(k.events))
	}
}
