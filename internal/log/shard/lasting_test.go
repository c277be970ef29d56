// The race detector would make these take minutes, and each has only one goroutine.
//go:build !race

package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A client takes its share of the cells, and keeps them all in memory with an event now and then. It must not get a second share.
func TestCellsThatAreKeptAliveStayCharged(t *testing.T) {
	if held := hoardCells(t, "greedy", "greedy", nil); held > roomForCells*4/5 {
		t.Errorf("after an hour one client, sending to one region, holds %d of the %d cells that there is room for", held, roomForCells)
	}
}

// The keeper adds no cell, so it is never refused, so the cells must stay the maker's. Two that each add their own stop at eight ninths.
func TestOneClientKeepsNoMoreThanItsShareOfAnothersCellsAlive(t *testing.T) {
	if held := hoardCells(t, "maker", "keeper", nil); held > roomForCells*9/10 {
		t.Errorf("after an hour two clients hold %d of the %d cells that there is room for", held, roomForCells)
	}
}

func TestCellsStayWithTheirMakerThroughChangesOfLeader(t *testing.T) {
	restart := func(w *twins) {
		for _, n := range w.nodes[east] {
			w.crash(n)
			w.start(n)
		}
		w.Run(10 * time.Second)
	}
	if held := hoardCells(t, "maker", "keeper", restart); held > roomForCells*4/5 {
		t.Errorf("after an hour one maker has %d of the %d cells that there is room for", held, roomForCells)
	}
}

const roomForCells = 6000

// hoardCells has a client make all the cells that it may for an hour, while one keeps them in memory, and returns how many there are.
func hoardCells(t *testing.T, maker, keeper admission.Client, beforeRound func(*twins)) int {
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	var cells []event.Cell
	seq := uint64(0)
	send := func(client admission.Client, cells ...event.Cell) error {
		events := make([]event.Event, len(cells))
		for i, cell := range cells {
			events[i] = event.Event{Time: w.leader(east).ledger.Closed(), Cell: cell}
		}
		seq += 1 << event.PageBits
		_, err := w.try(east, client, event.NewSpan("s", seq, events))
		return err
	}
	// report does what the ranges would.
	report := func() {
		w.reportRoom(east, &feedpb.Room{Cells: int64(len(cells)), FreeCells: int64(roomForCells - len(cells)), FreeBytes: 1 << 40})
		for r := range w.cluster.Ranges {
			set := budget.NewCellSet(len(cells)+256, 7)
			for _, cell := range cells {
				set.Add(cell)
			}
			w.leader(east).Receive(w.nodes[east][0].addr, &feedpb.KnownCells{Range: uint32(r), Room: 256, Salt: set.Salt, Slots: set.Slots})
		}
		w.Run(2 * time.Second)
	}
	for end := w.Uptime() + 60*time.Minute; w.Uptime() < end; w.Run(4 * time.Minute) {
		if beforeRound != nil {
			beforeRound(w)
		}
		for {
			report()
			var more []event.Cell
			for i := range 20 {
				more = append(more, event.Cell(len(cells)+i+1))
			}
			if send(maker, more...) != nil {
				break
			}
			cells = append(cells, more...)
		}
		if err := send(keeper, cells...); err != nil {
			t.Fatal(err)
		}
	}
	return len(cells)
}

// Its events are long gone, and every node has restarted. The totals of its cells are what fills the disk.
func TestCellsThatWereEverSeenStayCharged(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) {
		w.cluster.History, w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 0, 64<<10
	})
	w.Run(10 * time.Second)
	for batch := range 10 {
		w.wantTaken(east, "mapper", w.events(east, 50_000, newCells(batch)))
	}
	w.wantTaken(east, "modest", w.events(east, 50_000, newCells(10)))
	w.Run(26 * time.Minute)
	closed := w.leader(east).ledger.Closed()
	w.await("the charges to be trimmed", time.Minute, func() bool {
		w.reportCheckpoints(east)
		return !slices.ContainsFunc(w.nodes[east], func(n *testNode) bool { return n.history.Extent().Trimmed < closed-60_000 })
	})
	for _, n := range w.nodes[east] {
		w.kill(n)
		w.start(n)
	}
	w.Run(10 * time.Second)
	before := w.leader(east).ledger.Holdings()[budget.Totals].Held("modest")
	w.wantTaken(east, "modest", w.events(east, 50_000, newCells(10)))
	if after := w.leader(east).ledger.Holdings()[budget.Totals].Held("modest"); after != before {
		t.Errorf("it was charged for %d cells, and for %d once they came back", before, after)
	}
	w.Run(3 * time.Second)
	w.reportDisks(east, 550_000*12, 2<<20)
	w.wantLargest(east, budget.Checkpoints, "mapper", 500_000*12*8/10)
	_, err := w.try(east, "mapper", w.events(east, 10, newCells(11)))
	w.wantRefused(err, "checkpoints")
	w.wantTaken(east, "modest", w.events(east, 10, newCells(10)))
}

func TestARegionKeepsToTheRoomForIdentitiesOfItsSmallerTwin(t *testing.T) {
	for _, cut := range []bool{false, true} {
		w := newTwins(t, 1, smallMachines)
		larger := func() {
			for _, n := range w.nodes[east] {
				n.Memory = func() budget.Memory { return budget.Memory{Limit: 8 * w.memory.Limit, Available: 8 * w.memory.Limit} }
			}
		}
		larger()
		w.Run(10 * time.Second)
		if w.cut = cut; cut { // so that its leader has never heard the twin
			for _, n := range w.nodes[east] {
				w.kill(n)
				w.start(n)
			}
			larger()
			w.resume(east)
		}
		w.fill(east, "greedy", "identities", tinySources("a"))
		w.cut = false
		w.settle()
		w.wantTaken(west, "modest", tinySources("b")(0)...)
	}
}

func TestAMakerIsNotRefusedForCellsThatOnlyAnotherKeeps(t *testing.T) {
	t.Parallel()
	const made = roomForCells * 3 / 4
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	for _, client := range []admission.Client{"maker", "keeper", "keeper"} {
		w.wantTaken(east, client, w.events(east, made, newCells(0)))
		w.Run(time.Duration(budget.CellLife*2/5) * time.Millisecond)
	}
	w.reportRoom(east, &feedpb.Room{Cells: made, FreeCells: roomForCells - made, FreeBytes: 1 << 40})
	w.wantTaken(east, "third", w.events(east, 1, newCells(1)))
	if _, err := w.try(east, "maker", w.events(east, 1, newCells(2))); err != nil {
		t.Errorf("half an hour after its last event, the maker is told: %v", err)
	}
}

// The leader's node is lost, as with its domain, and the ranges have yet to tell the next one which cells they have.
func TestANewLeaderTakesEventsForACellThatTheRangesHave(t *testing.T) {
	t.Parallel()
	const cell = event.Cell(1)
	w := newTwins(t, 1)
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
		t.Errorf("a client that adds no cell is told: %v", err)
	}
}

func TestANewLeaderRefusesNoCellAsNewBeforeTheRangesCanHaveAnswered(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	lost := w.leader(east).env.Self()
	w.kill(w.nodes[east][slices.IndexFunc(w.nodes[east], func(n *testNode) bool { return n.addr == lost })])
	w.Run(timing.Failover)
	w.reportRoom(east, &feedpb.Room{Cells: roomForCells / 2, FreeCells: roomForCells / 2, FreeBytes: 1 << 40})
	many := w.events(east, roomForCells/2, newCells(0))
	var first error
	w.Tell(w.leader(east).env.Self(), &Append{Client: "steady", Spans: []event.Span{many}, Done: func(_ Ack, err error) { first = err }})
	if w.Run(timing.Poll * 2); refusal.ReasonOf(first) != refusal.Unavailable {
		t.Errorf("before the ranges have said which of many cells are new, the client is told: %v", first)
	}
	_, err := w.try(east, "steady", many) // until the leader stops waiting for them
	w.wantRefused(err, "cells")
}
