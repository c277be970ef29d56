//go:build !race

package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAMakerIsNotRefusedForCellsThatOnlyAnotherKeeps(t *testing.T) {
	t.Parallel()
	const made = roomForCells * 3 / 4
	bug, w := known.Bug(t, "SEC-11"), newTwins(t, 1)
	w.Run(10 * time.Second)
	for _, client := range []admission.Client{"maker", "keeper", "keeper"} {
		w.wantTaken(east, client, w.events(east, made, newCells(0)))
		w.Run(time.Duration(budget.CellLife*2/5) * time.Millisecond)
	}
	w.reportRoom(east, &feedpb.Room{Cells: made, FreeCells: roomForCells - made, FreeBytes: 1 << 40})
	w.wantTaken(east, "third", w.events(east, 1, newCells(1)))
	if _, err := w.try(east, "maker", w.events(east, 1, newCells(2))); err != nil {
		bug.Errorf("half an hour after its last event, the maker is told: %v", err)
	}
}

// The windows are half full when the cut begins, and those events then age out.
func TestTheMergeFitsAfterAFloodTakesTheRoomOfAgedEvents(t *testing.T) {
	t.Parallel()
	const capacity, eventBytes, batch = 4 << 20, 32, 4000
	bug, w := known.Bug(t, "NEW-5"), newTwins(t, 1)
	w.Run(10 * time.Second)
	report := func(region event.Region, used int64) {
		w.reportRoom(region, &feedpb.Room{FreeCells: 1 << 30, Bytes: used, FreeBytes: capacity - used})
		w.Run(2 * timing.Report)
	}
	report(east, capacity/2)
	report(west, capacity/2)
	w.cut = true
	w.Run(5 * time.Second)
	var used [2]int64
	for _, region := range []event.Region{east, west} {
		for report(region, 0); ; report(region, used[region]) {
			if _, err := w.try(region, "greedy", w.events(region, batch, w.newRider)); err != nil {
				w.wantRefused(err, "windows")
				break
			}
			used[region] += batch * eventBytes
		}
	}
	if both := used[east] + used[west]; both > capacity {
		bug.Errorf("the merge needs %d bytes of %d", both, capacity)
	}
}

// The leader's node is lost, as with its domain, and the ranges have yet to tell the next one which cells they have.
func TestANewLeaderTakesEventsForACellThatTheRangesHave(t *testing.T) {
	t.Parallel()
	const cell = event.Cell(1)
	bug, w := known.Bug(t, "LOG-1702"), newTwins(t, 1)
	w.Run(10 * time.Second)
	halfFull := &feedpb.Room{Cells: roomForCells / 2, FreeCells: roomForCells / 2, FreeBytes: 1 << 40}
	batch := func(source string, n int) event.Span {
		return event.NewSpan(source, 0, slices.Repeat([]event.Event{{Time: w.Now(), Cell: cell}}, n))
	}
	w.reportRoom(east, halfFull)
	w.wantTaken(east, "steady", batch("first", 1))
	for r := range w.cluster.Ranges {
		set := budget.NewCellSet(256, 7)
		set.Add(cell)
		w.leader(east).Receive(w.nodes[east][0].addr, &feedpb.KnownCells{Range: uint32(r), Room: 255, Salt: set.Salt, Slots: set.Slots})
	}
	w.wantTaken(east, "steady", batch("before", roomForCells/2))

	lost := w.leader(east).env.Self()
	w.kill(w.nodes[east][slices.IndexFunc(w.nodes[east], func(n *testNode) bool { return n.addr == lost })])
	w.Run(5 * time.Second)
	w.reportRoom(east, halfFull)
	if _, err := w.try(east, "steady", batch("after", roomForCells/2)); err != nil {
		w.wantRefused(err, "cells")
		bug.Errorf("a client that adds no cell is told: %v", err)
	}
}
