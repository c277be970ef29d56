package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// try sends spans as a client, and again only if the leader changes.
func (w *twins) try(region event.Region, client admission.Client, spans ...event.Span) (ack Ack, err error) {
	w.t.Helper()
	for {
		answered := false
		w.Tell(w.leader(region).env.Self(), &Append{Client: client, Spans: spans, Done: func(a Ack, e error) { ack, err, answered = a, e, true }})
		w.await("the answer", time.Minute, func() bool { return answered })
		if reason := refusal.ReasonOf(err); reason != refusal.Elsewhere && reason != refusal.Unavailable {
			return ack, err
		}
		w.Run(50 * time.Millisecond)
	}
}

// fill sends one request after another until the client is refused, for want of what.
func (w *twins) fill(region event.Region, client admission.Client, what string, request func(i int) []event.Span) {
	w.t.Helper()
	for i := range 1000 {
		if _, err := w.try(region, client, request(i)...); err != nil {
			w.wantRefused(err, what)
			return
		}
	}
	w.t.Fatalf("%s was never refused", client)
}

func (w *twins) wantRefused(err error, what string) {
	w.t.Helper()
	if reason := refusal.ReasonOf(err); reason != refusal.Overloaded && reason != refusal.DiskFull || !strings.Contains(err.Error(), what) {
		w.t.Fatalf("got %v, want a refusal for want of %s", err, what)
	}
}

func (w *twins) wantTaken(region event.Region, client admission.Client, spans ...event.Span) {
	w.t.Helper()
	if _, err := w.try(region, client, spans...); err != nil {
		w.t.Fatalf("%v refuses %s: %v", region, client, err)
	}
}

// tinySources returns a function that makes requests of one event from each of 500 new sources.
func tinySources(prefix string) func(int) []event.Span {
	return func(i int) (spans []event.Span) {
		for j := range 500 {
			spans = append(spans, span(fmt.Sprint(prefix, i, "/", j), 0, 1))
		}
		return spans
	}
}

func smallMachines(w *twins) {
	w.memory = budget.Memory{Limit: 96 << 20, Available: 96 << 20}
	w.tuning.DedupeBlock = 512
}

func TestOnlyTheClientWithTheMostIdentitiesIsRefused(t *testing.T) {
	w := newTwins(t, 1, smallMachines, func(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 64<<10 })
	w.fill(east, "greedy", "identities", tinySources("a"))
	if ack, err := w.try(east, "greedy", tinySources("a")(0)...); err != nil || ack.Duplicates != 500 {
		t.Fatalf("a resend, which takes no room, got %+v, %v", ack, err)
	}
	stillHolds := func(when string) {
		t.Helper()
		w.settle()
		_, err := w.try(east, "greedy", tinySources("b"+when)(0)...)
		w.wantRefused(err, "identities")
		w.wantTaken(east, "modest", tinySources("c"+when)(0)...)
		w.wantTaken(west, "modest", tinySources("d"+when)(0)...)
	}
	stillHolds("at first")

	w.Run(2 * timing.Report)
	old := w.nodes[east][slices.IndexFunc(w.nodes[east], func(n *testNode) bool { return n.leader != nil })]
	w.kill(old)
	stillHolds("under a new leader")

	w.start(old)
	charged := w.leader(east).ledger.Closed()
	// A log is trimmed only once that frees half as much as its snapshot takes, which an idle one may never do.
	filler := make([]event.Event, 10_000)
	for batch := range uint64(20) {
		for i := range filler {
			filler[i] = event.Event{Time: charged, Cell: 0x892a100d2c3ffff, Actor: w.Rand.Uint64()}
		}
		w.wantTaken(east, "modest", event.NewSpan("filler", batch<<event.PageBits, filler))
	}
	w.await("the charges to be trimmed", time.Minute, func() bool {
		w.reportCheckpoints(east)
		return !slices.ContainsFunc(w.nodes[east], func(n *testNode) bool { return n.history.Extent().Trimmed < charged-millis(timing.Report) })
	})
	for _, n := range w.nodes[east] {
		w.kill(n)
		w.start(n)
	}
	stillHolds("from a snapshot")
}

func TestAClientThatFillsBothRegionsInACutLeavesRoomForOthers(t *testing.T) {
	w := newTwins(t, 1, smallMachines)
	w.cut = true
	w.fill(east, "greedy", "identities", tinySources("a"))
	w.fill(west, "greedy", "identities", tinySources("b"))
	w.cut = false
	w.settle()
	w.wantTaken(east, "modest", tinySources("c")(0)...)
	w.wantTaken(west, "modest", tinySources("d")(0)...)
}

func TestAClientIsTakenAgainOnceItsIdentitiesAreForgotten(t *testing.T) {
	w := newTwins(t, 1, smallMachines, func(w *twins) { w.cluster.MaxAge = time.Second })
	w.fill(east, "greedy", "identities", tinySources("a"))
	w.Run(90 * time.Second)
	w.wantTaken(east, "greedy", event.NewSpan("s", 0, []event.Event{{Time: w.leader(east).ledger.Closed(), Cell: 0x892a100d2c3ffff}}))
	if held := w.leader(east).ingest.Holding(budget.Identities, "greedy"); held > 100 {
		t.Fatalf("it is still charged %d bytes", held)
	}
}

// reportRoom tells a region's leader how full its ranges are, for an hour.
func (w *twins) reportRoom(region event.Region, room *feedpb.Room) {
	l := w.leader(region)
	l.Receive(w.nodes[region][0].addr, &feedpb.Progress{Seq: uint64(l.ledger.Closed()), ValidForMs: 3_600_000, Room: room})
	w.Run(2 * timing.Poll)
}

func TestFullWindowsRefuseTheLargestSenderAndThenHoldTheMergeBack(t *testing.T) {
	w := newTwins(t, 1)
	w.Run(10 * time.Second) // until the preferred replica leads
	w.reportRoom(east, &feedpb.Room{FreeCells: 1 << 30, Bytes: 1 << 30, FreeBytes: 4 << 20})
	w.fill(east, "greedy", "windows", func(i int) []event.Span { return []event.Span{span(fmt.Sprint(i), 0, 5000)} })
	w.wantTaken(east, "modest", span("m", 0, 10))

	w.reportRoom(east, &feedpb.Room{FreeCells: 1 << 30, Bytes: 1 << 30, FreeBytes: -1})
	w.wantTaken(west, "modest", span("m", 10, 20))
	if w.Run(5 * time.Second); w.leader(east).ledger.Merged() > 0 {
		t.Fatal("events were merged into windows that are over their limit")
	}
	w.reportRoom(east, &feedpb.Room{FreeCells: 1 << 30, Bytes: 1 << 30, FreeBytes: 1})
	w.merged(east, time.Minute)
}

// Each region's ranges are taken to hold 32 bytes for each event in its log.
func TestAFloodInACutLeavesRoomForTheMergeAndForOthers(t *testing.T) {
	const capacity, eventBytes, batch = 4 << 20, 32, 4000
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	var own [2]int64
	report := func(region event.Region) {
		used := (own[region] + int64(w.leader(region).ledger.Merged())) * eventBytes
		w.reportRoom(region, &feedpb.Room{FreeCells: 1 << 30, Bytes: used, FreeBytes: capacity - used})
		w.Run(2 * timing.Report)
	}
	flood := func(region event.Region) {
		for report(region); ; report(region) {
			if _, err := w.try(region, "greedy", w.events(region, batch, w.newRider)); err != nil {
				w.wantRefused(err, "windows")
				return
			}
			own[region] += batch
		}
	}
	report(east)
	report(west)
	w.cut = true
	flood(east)
	flood(west)
	for _, n := range w.nodes[east] { // a new leader grants nothing more
		w.crash(n)
		w.start(n)
	}
	w.Run(10 * time.Second)
	flood(east)
	if share := float64(own[east]+own[west]) * eventBytes / capacity; share < 0.7 || share > 0.9 {
		t.Fatalf("the flood has %.2f of the room, and not about four fifths", share)
	}
	w.cut = false
	w.settle()
	for _, region := range []event.Region{east, west} {
		report(region)
		w.wantTaken(region, "modest", w.events(region, batch, w.newRider))
	}
}

func TestASmallClientGoesOnThoughTheMergeHasFilledTheWindows(t *testing.T) {
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	w.wantTaken(east, "greedy", w.events(east, 30_000, w.newRider))
	for i := range 3 {
		w.Run(2 * timing.Report)
		w.reportRoom(east, &feedpb.Room{FreeCells: 1 << 30, Bytes: 1 << 20, FreeBytes: -10 << 10})
		w.wantTaken(east, "modest", span("m", i, i+1))
	}
	_, err := w.try(east, "greedy", w.events(east, 1, w.newRider))
	w.wantRefused(err, "windows")
}

func TestAtTheLimitOnCellsEveryOtherEventIsStoredAndAResendGetsFurther(t *testing.T) {
	const known, events = event.Cell(0x892a100d2c3ffff), 6000
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	w.reportRoom(east, &feedpb.Room{Cells: 1000, FreeBytes: 1 << 30})
	set := budget.NewCellSet(1, 7)
	set.Add(known)
	w.leader(east).Receive(w.nodes[east][0].addr, &feedpb.KnownCells{Salt: set.Salt, Slots: set.Slots})
	batch, _ := event.DecodeBlock(nil, span("s", 0, events).Block)
	for i := 1; i < events; i += 2 {
		batch[i].Cell = 0x892a100d2c7ffff
	}
	for _, want := range []int{ingest.MaxCuts, 2 * ingest.MaxCuts, events / 2} {
		_, err := w.try(east, "mapper", event.NewSpan("s", 0, batch))
		w.wantRefused(err, `seq 1 of source "s"; its other events are still taken; cells refused: 892a100d2c7ffff`)
		if stored := len(w.recount(east, 0)); stored != want {
			t.Fatalf("%d events are stored, want %d", stored, want)
		}
	}
	w.reportRoom(east, &feedpb.Room{Cells: 1000, FreeCells: 1 << 30, FreeBytes: 1 << 30})
	w.wantTaken(east, "mapper", event.NewSpan("s", 0, batch))
	w.settle()
	w.wantEachOnce(events)
}

// No range answers the leader's question for its cells, as when their nodes have just been lost.
func TestALeaderThatLacksTheSetsRefusesOnlyAClientWhoseCellsAreNew(t *testing.T) {
	w := newTwins(t, 1)
	w.Run(10 * time.Second)
	w.reportRoom(east, &feedpb.Room{Cells: 30_000, FreeCells: 30_000, FreeBytes: 1 << 30})
	for i := range 30 {
		w.wantTaken(east, "steady", span(fmt.Sprint(i), 0, 2000))
	}
	flooded := 0
	w.fill(east, "mapper", "cells", func(i int) []event.Span {
		batch, _ := event.DecodeBlock(nil, span("m", 0, 2000).Block)
		for j := range batch {
			flooded++
			batch[j].Cell = 0x892000000003ffff + event.Cell(flooded)<<18
		}
		return []event.Span{event.NewSpan(fmt.Sprint("m", i), 0, batch)}
	})
	if flooded > 15_000 {
		t.Errorf("a flood was refused only after %d cells", flooded)
	}
}

// smallDisk is as large as size, and holds only the log.
type smallDisk struct {
	vfs.FS
	size uint64
}

func (d smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	names, err := d.List(dir)
	usage := vfs.DiskUsage{AvailBytes: d.size}
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			usage.AvailBytes -= uint64(info.Size())
		}
	}
	return usage, err
}

func TestOnlyTheClientThatFillsTheDiskInACutIsRefused(t *testing.T) {
	w := newTwins(t, 1)
	for _, n := range w.nodes[east] {
		w.kill(n)
		n.disk = smallDisk{n.disk, uint64(w.tuning.DiskReserve) + 4<<20}
		w.start(n)
	}
	w.admitted(east)
	w.cut = true
	w.fill(east, "greedy", "disk", func(i int) []event.Span { return []event.Span{span(fmt.Sprint(i), 0, 10_000)} })
	w.Run(time.Second)
	w.wantTaken(east, "modest", span("m", 0, 10_000))
}

// noise returns a span of 16 KiB, which packing can't shrink.
func (w *twins) noise(source string) event.Span {
	events := make([]event.Event, 2048)
	for i := range events {
		events[i] = event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: w.Rand.Uint64()}
	}
	return event.NewSpan(source, 0, events)
}

// newCutTwins gives each log so many bytes for its events, and cuts the link.
func newCutTwins(t *testing.T, room int64) *twins {
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve = 1 << 20 })
	for _, n := range slices.Concat(w.nodes[:]...) {
		n.FS = sizedDisk{n.FS, new(w.tuning.DiskReserve + room)}
	}
	w.cut = true
	return w
}

// A log holds both backlogs until the drain ends, but room for the twin's need be kept only until it has been merged.
func TestADrainThatFitsOnTheDiskRefusesNobody(t *testing.T) {
	const batches, clients = 300, 20 // enough that none is at its share
	w, sent := newCutTwins(t, batches*16<<10*5/2), 0
	send := func(region event.Region) {
		sent++
		w.wantTaken(region, admission.Client(fmt.Sprint(sent%clients)), w.noise(fmt.Sprint(sent)))
	}
	for range batches {
		send(east)
		send(west)
		w.Run(100 * time.Millisecond)
	}
	w.cut = false
	for healed := w.leader(west).ledger.Closed(); w.leader(east).ledger.TwinClosed() < healed; w.Run(100 * time.Millisecond) {
		send(east)
	}
}

func TestBothBacklogsFitAfterACutThatFilledBothRegions(t *testing.T) {
	w, sent := newCutTwins(t, 8<<20), 0
	for _, region := range []event.Region{east, west} {
		for err := error(nil); err == nil; w.Run(100 * time.Millisecond) {
			sent++
			_, err = w.try(region, admission.Client(fmt.Sprint(sent)), w.noise(fmt.Sprint(sent)))
		}
	}
	w.cut = false
	w.settle()
}
