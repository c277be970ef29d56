package shard

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func digested(s event.Span) event.Span {
	s.DigestEach = true
	return s
}

func (n *testNode) digestFiles() (paths []string) {
	names, _ := n.disk.List("/log/0")
	for _, name := range names {
		if strings.HasSuffix(name, wal.DigestsSuffix) {
			paths = append(paths, "/log/0/"+name)
		}
	}
	return paths
}

func smallBlocks(w *twins) { w.tuning.DedupeBlock = 2 }

// shelved returns twins that have trimmed the events [0, 5000), and keep their digests in files.
func shelved(t *testing.T) *twins {
	w := newTwins(t, 1, trimsAtOnce, smallBlocks)
	for from := 0; from < 5000; from += 1000 {
		w.send(east, []event.Span{digested(span("s", from, from+1000))})
	}
	w.settle()
	w.awaitTrim(east)
	w.awaitTrim(west)
	return w
}

func (w *twins) awaitDigests() {
	w.t.Helper()
	w.Run(30 * time.Second)
	for _, n := range slices.Concat(w.nodes[:]...) {
		if files := n.digestFiles(); len(files) < 2 || n.Status().LackingDigestBytes > 0 {
			w.t.Fatalf("%v has %q, and lacks %d bytes", n.addr, files, n.Status().LackingDigestBytes)
		}
	}
}

func (w *twins) wantPartsJudgedRightly(region event.Region) {
	w.t.Helper()
	for _, from := range []int{3, 1020, 1995, 3990, 4500} {
		if ack, err := w.try(region, "", changedSpan(from, from+10, from+4, otherActor)); refusal.ReasonOf(err) != refusal.IdentityReused {
			w.t.Fatalf("another event %d got %+v, %v", from+4, ack, err)
		}
		if ack, err := w.try(region, "", span("s", from, from+10)); err != nil || ack.Duplicates != 10 {
			w.t.Fatalf("a resend from %d got %+v, %v", from, ack, err)
		}
	}
}

func TestDigestsOutlastRestartsAndEveryDiskOfARegion(t *testing.T) {
	w := shelved(t)
	w.wantPartsJudgedRightly(west)
	w.restart(east)
	w.wantPartsJudgedRightly(east)
	w.cut = true
	for _, n := range w.nodes[east] {
		w.swap(n, vfs.NewMem())
		w.awaitDigests()
	}
	w.wantPartsJudgedRightly(east)
}

func TestDigestsThatARegionLacksComeFromItsTwinAndNothingIsGuessedMeanwhile(t *testing.T) {
	w := shelved(t)
	w.cut = true
	for _, n := range w.nodes[east] {
		for _, path := range n.digestFiles() {
			file, _ := n.disk.OpenReadWrite(path, "")
			file.WriteAt([]byte("damage"), 100)
		}
	}
	w.Run(30 * time.Second)
	if w.leader(east).Status().LackingDigestBytes == 0 {
		t.Fatal("the damage was not found")
	}
	if ack, err := w.answer(east, []event.Span{changedSpan(3, 13, 7, otherActor)}); err != ingest.ErrFetchingDigests {
		t.Fatalf("a changed part got %+v, %v", ack, err)
	}
	if ack, err := w.answer(east, []event.Span{changedSpan(0, 1000, 7, otherActor)}); err != ingest.ErrFetchingDigests {
		t.Fatalf("a whole batch with one event changed got %+v, %v", ack, err)
	}
	if ack, err := w.answer(east, []event.Span{span("s", 0, 2000)}); err != nil || ack.Duplicates != 2000 {
		t.Fatalf("whole batches got %+v, %v", ack, err)
	}
	w.cut = false
	w.awaitDigests()
	w.wantPartsJudgedRightly(east)
}

func TestAChangedEventThatOldDisksAcknowledgeCountsInTheTwin(t *testing.T) {
	w := newTwins(t, 1, trimsAtOnce, smallBlocks)
	w.goOnFromBehind(0, func() {
		for from := 0; from < 30; from += 10 {
			w.send(east, []event.Span{digested(span("s", from, from+10))})
		}
		w.settle()
		w.awaitTrim(west)
	})
	w.resume(east)
	before := w.leader(west).ledger.Closed()
	w.send(east, []event.Span{digested(changedSpan(0, 10, 4, otherActor))})
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	w.Run(5 * time.Second)
	if counts := w.recount(west, before); len(counts) != 1 || counts[99] != (taken{east: 1}) {
		t.Fatalf("the west adds %v", counts)
	}
}

// The full load gives each of four logs 500,000 events a second, and a table of 512 MiB on a node of 16 GiB.
// Here the rate is a hundredth of that, the times a fifth, and the table a 128th: digests in memory would fill it 4 times over.
func TestALoneSenderIsTakenForAWholeAgeLimitAndACut(t *testing.T) {
	t.Parallel()
	const perSecond, age, cut = 5000, 12 * time.Minute, 2 * time.Minute
	w := newTwins(t, 1, func(w *twins) {
		w.cluster.MaxAge, w.memory = age, budget.Memory{Limit: 32 << 20, Available: 32 << 20}
		w.tuning.DedupeBlock, w.tuning.Log.SegmentBytes = 64, 256<<10
	})
	began, events := w.Uptime(), make([]event.Event, perSecond/5)
	for seq := 0; w.Uptime()-began < age+cut; w.Run(began + time.Duration(seq/perSecond)*time.Second - w.Uptime()) {
		w.cut = w.Uptime()-began > age
		var spans []event.Span
		for range 5 {
			for i := range events {
				events[i] = event.Event{Time: w.leader(east).ledger.Closed(), Cell: 0x892a100d2c3ffff}
			}
			spans = append(spans, digested(event.NewSpan("s", uint64(seq/len(events)*1024), events)))
			seq += len(events)
		}
		if _, err := w.try(east, "sender", spans...); err != nil {
			t.Fatalf("after %v: %v", w.Uptime()-began, err)
		}
		w.reportCheckpoints(east)
		w.reportCheckpoints(west)
	}
	if bytes := w.leader(east).ledger.Dedupe().Bytes(); bytes > 1<<20 {
		t.Errorf("the table takes %d bytes", bytes)
	}
}

func TestOneClientsDigestsLeaveRoomOnTheDiskForOthers(t *testing.T) {
	const room = 16 << 20
	w := newTwins(t, 1, trimsAtOnce, smallBlocks)
	for _, n := range slices.Concat(w.nodes[:]...) {
		n.FS = sizedDisk{n.FS, new(w.tuning.DiskReserve + room)}
	}
	w.fill(east, "greedy", "disk", func(i int) []event.Span {
		w.reportCheckpoints(east)
		w.reportCheckpoints(west)
		w.Run(time.Second)
		return []event.Span{digested(span(strconv.Itoa(i), 0, 50_000))}
	})
	if free := w.leader(east).disk.ForEvents.Free; free < room/8 || free > room/4 {
		t.Errorf("%d bytes of %d are left", free, room)
	}
	w.wantTaken(east, "modest", digested(span("m", 0, 10_000)))
}

func TestBothBacklogsFitWithTheirDigestsAfterACutThatFilledBothRegions(t *testing.T) {
	w, sent := newTwins(t, 1, smallBlocks, func(w *twins) { w.tuning.DiskReserve = 1 << 20 }), 0
	for _, n := range slices.Concat(w.nodes[:]...) {
		n.FS = sizedDisk{n.FS, new(w.tuning.DiskReserve + 8<<20)}
	}
	w.cut = true
	for region := range event.Region(2) {
		for err := error(nil); err == nil; w.Run(100 * time.Millisecond) {
			sent++
			_, err = w.try(region, admission.Client(strconv.Itoa(sent)), digested(w.noise(strconv.Itoa(sent))))
		}
	}
	w.cut = false
	w.settle()
}

func TestNoOtherEventPassesForADuplicateOnceAllDigestsAreLost(t *testing.T) {
	w := shelved(t)
	for _, n := range slices.Concat(w.nodes[:]...) {
		for _, path := range n.digestFiles() {
			file, _ := n.disk.OpenReadWrite(path, "")
			file.WriteAt([]byte("damage"), 100)
		}
	}
	for range 2 {
		w.awaitDigests()
		if ack, err := w.answer(east, []event.Span{changedSpan(3, 13, 7, otherActor)}); err != ingest.ErrDigestsLost {
			t.Fatalf("a changed part got %+v, %v", ack, err)
		}
		if ack, err := w.answer(east, []event.Span{span("s", 0, 2000)}); err != nil || ack.Duplicates != 2000 {
			t.Fatalf("whole batches got %+v, %v", ack, err)
		}
		w.restart(east)
	}
}
