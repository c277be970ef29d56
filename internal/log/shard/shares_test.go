package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// reportDisks tells a region's leader what the checkpoints take on a node that has ranges and no log.
func (w *twins) reportDisks(region event.Region, used, free int64) {
	w.reportDisk(region, "ranges", used, free)
}

func (w *twins) reportDisk(region event.Region, node string, used, free int64) {
	l := w.leader(region)
	l.Receive(actor.Addr{Region: region, Node: node}, &feedpb.Progress{Seq: uint64(l.ledger.Closed()), ValidForMs: 3_600_000,
		Disk: &feedpb.DiskRoom{Bytes: used, FreeBytes: free}})
	w.Run(2 * timing.Poll)
}

// events returns a span from a new source, with times that count from the present.
func (w *twins) events(region event.Region, n int, each func(i int) event.Event) event.Span {
	events, now := make([]event.Event, n), w.leader(region).ledger.Closed()
	for i := range events {
		events[i] = each(i)
		events[i].Time += now
	}
	return event.NewSpan(fmt.Sprint(w.Rand.Uint64()), 0, events)
}

func newCells(batch int) func(int) event.Event {
	return func(i int) event.Event {
		return event.Event{Cell: event.Cell(1 + batch<<16 + i), Kind: event.DriverBusy}
	}
}

func fleet(i int) event.Event { return event.Event{Cell: 1, Actor: uint64(i % 1000)} }

func (w *twins) newRider(int) event.Event {
	return event.Event{Cell: 1, Kind: event.RideRequest, Actor: w.Rand.Uint64()}
}

// wantLargest checks whom status names for a store.
func (w *twins) wantLargest(region event.Region, store budget.Store, client admission.Client, atLeast int64) {
	w.t.Helper()
	for _, b := range w.leader(region).ingest.Budgets() {
		if b.Store == store.String() && b.LargestClient == string(client) && b.Held >= atLeast {
			return
		}
	}
	w.t.Fatalf("%s should hold %d of the %v, and status has %v", client, atLeast, store, w.leader(region).ingest.Budgets())
}

// secondShard starts shard 1 in the same world.
func (w *twins) secondShard() *twins {
	second := *w
	second.founded = false
	second.nodes = [2][]*testNode{}
	for _, first := range slices.Concat(w.nodes[:]...) {
		n := &testNode{addr: first.addr, disk: vfs.NewMem()}
		n.addr.Shard = 1
		second.nodes[n.addr.Region] = append(second.nodes[n.addr.Region], n)
		second.start(n)
	}
	second.settle()
	w.Run(10 * time.Second) // until the preferred replicas lead
	return &second
}

func twoShards(w *twins) {
	w.cluster.Shards, w.memory = 2, budget.Memory{Limit: 16 << 30, Available: 16 << 30}
}

// Its events leave the log for the checkpoints, on the same disk, where they take more room than they did.
func TestAClientIsChargedForItsEventsInTheCheckpoints(t *testing.T) {
	t.Run("shown at once", func(t *testing.T) { fillCheckpoints(t, 0, 1) })
	t.Run("too late for the windows, and shown every 15 s", func(t *testing.T) { fillCheckpoints(t, 20*time.Minute, 50) })
}

// fillCheckpoints sends events of that age, and has the ranges report once in so many rounds.
func fillCheckpoints(t *testing.T, age time.Duration, rounds int) {
	const room, eventBytes, each = 2 << 20, 9, 2000
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve, w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 1<<20, 0, 4<<10 })
	size := w.tuning.DiskReserve + room
	for _, n := range w.nodes[east] {
		n.FS = sizedDisk{n.FS, &size}
	}
	var taken int64
	for round := 0; round < 200 && taken < room*2/3; round++ {
		rider := func(i int) event.Event { // two bytes in the log
			return event.Event{Time: -millis(age), Cell: 1, Kind: event.RideRequest, Actor: uint64(1+round)<<50 + uint64(i)}
		}
		if _, err := w.try(east, "greedy", w.events(east, each, rider)); err == nil {
			taken, size = taken+each*eventBytes, size-each*eventBytes
		}
		if w.reportCheckpoints(east); round%rounds == 0 {
			w.reportDisks(east, taken, room-taken)
		} else {
			w.Run(2 * timing.Poll)
		}
		w.Run(300 * time.Millisecond)
	}
	if taken >= room*2/3 || taken < room/4 {
		t.Errorf("one client has filled %d of the %d bytes that there is room for", taken, room)
	}
	w.wantTaken(east, "modest", span("m", 0, each))
}

// A client is held to what it could send before a checkpoint shows it.
func TestAClientNearsItsShareOfTheCheckpointsAsFastAsTheyAreMade(t *testing.T) {
	const room, each = 2 << 20, 2000
	takenAtOnce := func(every time.Duration) (batches int) {
		w := newTwins(t, 1, func(w *twins) { w.checkpointEvery = every })
		w.reportDisks(east, 0, room)
		for ; batches < 100; batches++ {
			rider := func(i int) event.Event {
				return event.Event{Cell: 1, Kind: event.RideRequest, Actor: uint64(1+batches)<<50 + uint64(i)}
			}
			if _, err := w.try(east, "lone", w.events(east, each, rider)); err != nil {
				break
			}
		}
		return batches
	}
	if often, usual, seldom := takenAtOnce(3*time.Second), takenAtOnce(timing.Checkpoint), takenAtOnce(time.Minute); often < 3*usual || seldom >= usual {
		t.Errorf("with checkpoints every 3, 15 and 60 s, %d, %d and %d batches were taken", often, usual, seldom)
	}
}

func TestOneFullDiskAmongTheRangesRefusesNobody(t *testing.T) {
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	l := w.leader(east)
	local := *l.view.Local
	local.Members = make([]plan.Member, plan.Copies)
	l.setView(&plan.View{Local: &local, Twin: l.view.Twin})
	w.reportDisk(east, "full", 1<<20, -1)
	w.reportDisk(east, "roomy", 1<<20, 1<<30)
	w.wantTaken(east, "modest", span("m", 0, 10))
}

func TestWindowsAreHeldByWhoseEventsAreDearAndNotWhoseAreMany(t *testing.T) {
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	for range 10 {
		w.wantTaken(east, "fleet", w.events(east, 20_000, fleet))
		w.wantTaken(east, "riders", w.events(east, 5000, w.newRider))
	}
	w.Run(30 * time.Second) // until they are in checkpoints
	w.reportRoom(east, &feedpb.Room{FreeCells: 1 << 30, Bytes: 1 << 20, FreeBytes: 400 << 10})
	w.wantTaken(east, "fleet", w.events(east, 1000, fleet))
	_, err := w.try(east, "riders", w.events(east, 1000, w.newRider))
	w.wantRefused(err, "windows")
	w.wantLargest(east, budget.Windows, "riders", 900<<10)
}

func TestAClientIsNotBlamedForWhatComesThroughOtherShards(t *testing.T) {
	w := newTwins(t, 1, twoShards)
	second := w.secondShard()
	second.wantTaken(east, "riders", second.events(east, 40_000, w.newRider))
	w.wantTaken(east, "modest", w.events(east, 10_000, w.newRider))
	w.Run(30 * time.Second)
	w.reportRoom(east, &feedpb.Room{FreeCells: 1 << 30, Bytes: 850_000, FreeBytes: 150_000})
	w.wantTaken(east, "modest", w.events(east, 100, w.newRider))
	_, err := w.try(east, "riders", w.events(east, 100, w.newRider))
	w.wantRefused(err, "windows")
}

func TestACellThatComesThroughEveryShardCountsOnce(t *testing.T) {
	w := newTwins(t, 1, twoShards)
	second := w.secondShard()
	w.wantTaken(east, "city", w.events(east, 30_000, newCells(0)))
	second.wantTaken(east, "city", second.events(east, 30_000, newCells(0)))
	second.wantTaken(east, "mapper", second.events(east, 45_000, newCells(1)))
	w.Run(3 * time.Second)
	for _, shard := range []*twins{w, second} {
		shard.reportRoom(east, &feedpb.Room{Cells: 75_000, FreeCells: 25_000, FreeBytes: 1 << 30})
		shard.wantLargest(east, budget.Cells, "mapper", 40_000)
	}
}

func TestCellsThatAreKeptAliveInTheTwinAreHeldHereToo(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.memory = budget.Memory{Limit: 16 << 30, Available: 16 << 30} })
	w.Run(10 * time.Second)
	w.wantTaken(west, "mapper", w.events(west, 4000, newCells(0)))
	for _, region := range []event.Region{east, west} {
		w.reportRoom(region, &feedpb.Room{Cells: 4000, FreeCells: 2000, FreeBytes: 1 << 30})
	}
	w.Run(3 * time.Second)
	_, err := w.try(east, "mapper", w.events(east, 10, newCells(1)))
	w.wantRefused(err, "cells")
	w.wantTaken(east, "modest", w.events(east, 10, newCells(1)))
}
