package shard

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// readMeter counts the bytes that are read from inside a disk's files.
type readMeter struct {
	vfs.FS
	bytes *int
}

type meteredFile struct {
	vfs.File
	bytes *int
}

func (m readMeter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(name, options...)
	return meteredFile{file, m.bytes}, err
}

func (f meteredFile) ReadAt(p []byte, at int64) (int, error) {
	*f.bytes += len(p)
	return f.File.ReadAt(p, at)
}

// Many sources send an event at a time to the east, and a few of them resend all of theirs to the west in one batch.
// The east must not read its whole backlog again for each of those.
func TestMergingARebatchedResendReadsTheLogOnce(t *testing.T) {
	const sources, each, resent = 16_000, 20, 40
	w, read := newTwins(t, 1), 0
	for _, n := range w.nodes[east] {
		w.kill(n)
		n.disk = readMeter{n.disk, &read}
		w.start(n)
	}
	w.settle()
	w.cut = true
	request := func(sources, from, to int) (spans []event.Span) {
		for s := range sources {
			spans = append(spans, span(fmt.Sprint("phone-", s), from, to))
		}
		return spans
	}
	for seq := range each {
		w.send(east, request(sources, seq, seq+1))
	}
	w.send(west, request(resent, 0, each))
	logBytes, _, _ := w.leader(east).log.Bytes(0)
	read, w.cut = 0, false
	w.settle()
	if times := read / int(logBytes); times > 4 { // once to ship it, once to compare, and some to spare
		t.Fatalf("to merge one request of %d batches, the east read its log of %d bytes %d times", resent, logBytes, times)
	}
}

// allocatedBy lets memory stand in for time, which a busy machine would stretch.
func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// East takes 60 events from each of 5,000 sources, one at a time. In the same cut, some of the
// sources send theirs to west too, as one batch each. The work of merging those
// must not be the number of batches times the size of east's entries.
func TestMergingManyRebatchedResendsIsCheap(t *testing.T) {
	const sources, events, resenders = 5000, 60, 100
	w := newTwins(t, 1)
	w.cut = true
	for seq := range events {
		var spans []event.Span
		for s := range sources {
			spans = append(spans, span(fmt.Sprint("source-", s), seq, seq+1))
		}
		w.send(east, spans)
	}
	var resent []event.Span
	for s := range resenders {
		resent = append(resent, span(fmt.Sprint("source-", s), 0, events))
	}
	w.send(west, resent)
	w.cut = false
	start := time.Now()
	if allocated := allocatedBy(w.settle); allocated > 2<<30 {
		t.Errorf("merging %d resent batches allocated %d MiB, and took %v", resenders, allocated>>20, time.Since(start))
	}
}

// Twenty sources have each sent a page of events, one at a time and in order. One
// request resends a few of them, taking the sources in turn.
func TestAResendThatTakesFullPagesInTurnIsCheap(t *testing.T) {
	const sources, resent = 20, 1000
	w := newTwins(t, 1)
	for s := range sources {
		for first := 0; first < 1<<event.PageBits; first += 8192 {
			var spans []event.Span
			for seq := first; seq < first+8192; seq++ {
				spans = append(spans, span(fmt.Sprint("source-", s), seq, seq+1))
			}
			w.send(east, spans)
		}
	}
	w.settle()
	var spans []event.Span
	for i := range resent {
		spans = append(spans, span(fmt.Sprint("source-", i%sources), i/sources, i/sources+1))
	}
	start := time.Now()
	if allocated := allocatedBy(func() { w.send(east, spans) }); allocated > 256<<20 {
		t.Errorf("one request of %d events allocated %d MiB, and took %v; a request may have 50,000", resent, allocated>>20, time.Since(start))
	}
}

// shortSteps has every lookup that reads anything, and every comparison, end its step.
func shortSteps(w *twins) { w.tuning.StepWork = 1 }

// singles returns the events [from, to) of a source, one to a span.
func singles(source string, from, to int) (spans []event.Span) {
	for seq := from; seq < to; seq++ {
		spans = append(spans, span(source, seq, seq+1))
	}
	return spans
}

// answer sends a request once, and returns how it was answered.
func (w *twins) answer(region event.Region, spans []event.Span) (ack Ack, err error) {
	answered := false
	w.Tell(w.leader(region).env.Self(), &Append{Spans: spans, Done: func(a Ack, e error) { ack, err, answered = a, e, true }})
	w.await("the answer", time.Minute, func() bool { return answered })
	return ack, err
}

func TestARequestThatTakesManyEntriesGetsOneAnswer(t *testing.T) {
	w := newTwins(t, 1, shortSteps)
	w.send(east, []event.Span{span("a", 2, 4), span("b", 13, 16)})
	before := w.leader(east).ledger.Closed()
	ack, err := w.answer(east, []event.Span{span("b", 10, 14), span("a", 0, 5), span("b", 14, 20), span("a", 4, 10)})
	if err != nil || ack.Accepted != 15 || ack.Duplicates != 6 || !slices.Equal(ack.DuplicatesBySpan, []uint32{1, 2, 2, 1}) {
		t.Fatalf("got %+v, %v", ack, err)
	}
	entries, after := 0, 0
	w.entries(east, before, func(events []event.Event) { entries += min(len(events), 1) })
	w.entries(east, ack.Commit, func(events []event.Event) { after += len(events) })
	if entries != 4 || after > 0 {
		t.Fatalf("the request took %d entries, and %d of its events are past the commit time of its ack", entries, after)
	}
	w.settle()
	w.wantEachOnce(20)
}

func TestACostlyRequestDoesNotHoldUpAnotherClient(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.tuning.StepWork = 1000 })
	w.send(east, singles("s", 0, 400))
	answered := false
	w.Tell(w.leader(east).env.Self(), &Append{Client: "costly", Spans: singles("s", 0, 400), Done: func(Ack, error) { answered = true }})
	w.Run(100 * time.Millisecond)
	if _, err := w.answer(east, singles("other", 0, 1)); err != nil || answered {
		t.Fatalf("the other client got %v; after the costly request: %v", err, answered)
	}
	w.await("the costly request", time.Minute, func() bool { return answered })
}

// studying heals a cut, and returns when the east is comparing the west's [0, 60) with its own [0, 50), from 50 entries.
func studying(t *testing.T) *twins {
	w := newTwins(t, 1, shortSteps)
	w.cut = true
	for _, s := range singles("s", 0, 50) {
		w.send(east, []event.Span{s})
	}
	w.send(west, []event.Span{span("s", 0, 60)})
	w.cut = false
	l := w.leader(east)
	w.await("the study", time.Minute, func() bool { return len(l.merger.Contended()) > 0 })
	return w
}

func TestEventsAreTakenWhileTheTwinsEntryIsStudied(t *testing.T) {
	w := studying(t)
	if _, err := w.answer(east, singles("s", 60, 61)); err != nil || w.leader(east).merger.Contended() == nil {
		t.Fatalf("the next event of the source got %v, or had to wait", err)
	}
	if _, err := w.answer(east, singles("s", 55, 56)); err != ingest.ErrBeingMerged {
		t.Fatalf("an event of the entry that is studied got %v", err)
	}
	w.send(east, singles("s", 55, 56))
	w.settle()
	w.wantEachOnce(61)
}

func TestAStudyStartsOverIfItsEventsAreTakenWhileItIsHeldUp(t *testing.T) {
	w := studying(t)
	l := w.leader(east)
	var spans []byte
	for _, s := range singles("s", 59, 61) {
		spans = ledger.AppendSpan(spans, &s)
	}
	if l.merger.Proposed(&shardpb.Entry{Accepted: spans}); l.merger.Contended() != nil {
		t.Fatal("the study goes on, and would call the event new")
	}
	w.settle()
	w.wantEachOnce(60)
}

// Senders repeat overlapping batches to both regions at once, while the link flaps and leaders die.
func TestShortStepsChangeNoCount(t *testing.T) {
	const sources, each = 3, 100
	for seed := range uint64(20) {
		w := newTwins(t, seed, func(w *twins) { w.tuning.StepWork = 1 + int(seed%4)*10 })
		for range 60 {
			w.cut = w.Rand.IntN(3) > 0
			var spans []event.Span
			for range 1 + w.Rand.IntN(6) {
				source, from := w.Rand.IntN(sources), w.Rand.IntN(each)
				spans = append(spans, span(fmt.Sprint(source), source*each+from, source*each+min(from+1+w.Rand.IntN(8), each)))
			}
			region := event.Region(w.Rand.IntN(2))
			w.Tell(w.leader(region).env.Self(), &Append{Spans: spans, Done: func(Ack, error) {}})
			w.Run(time.Duration(w.Rand.IntN(600)) * time.Millisecond)
			if w.Rand.IntN(20) == 0 {
				n := w.nodes[region][slices.Index(names, w.leader(region).env.Self().Node)]
				w.kill(n)
				w.start(n)
				w.Run(5 * time.Second)
			}
		}
		w.cut = false
		for source := range sources {
			w.send(east, []event.Span{span(fmt.Sprint(source), source*each, (source+1)*each)})
		}
		w.settle()
		w.wantEachOnce(sources * each)
	}
}

// failOver has many sources send an event at a time to the east, far more than its cache holds. Some then resend theirs to
// the west, each in an entry of its own, beside so many other events. It returns how many of its entries the east read to merge those.
func failOver(t *testing.T, resent, beside int) (reads, entries int) {
	const sources, each = 1000, 20
	w := newTwins(t, 1, func(w *twins) { w.tuning.CopiesBytes = 1 << 20 })
	w.cut = true
	phone := func(s, from, to int) event.Span { return span(fmt.Sprint("phone-", s), s*each+from, s*each+to) }
	for seq := range each {
		var spans []event.Span
		for s := range sources {
			spans = append(spans, phone(s, seq, seq+1))
		}
		w.send(east, spans)
	}
	for s := range resent {
		first := sources*each + s*beside
		w.send(west, []event.Span{span("other", first, first+beside), phone(s, 0, each)})
	}
	l := w.leader(east)
	w.cut = false
	w.settle()
	w.wantEachOnce(sources*each + resent*beside)
	return l.merger.EntriesRead(), each
}

func TestResendsInManyOfTheTwinsEntriesShareOneReadingOfTheLog(t *testing.T) {
	if reads, entries := failOver(t, 40, 1); reads > 2*entries {
		t.Errorf("the east read %d entries, and has %d", reads, entries)
	}
}

func TestResendsAmongManyOtherEventsShareOneReadingOfTheLog(t *testing.T) {
	if reads, entries := failOver(t, 10, 2000); reads > 2*entries {
		t.Errorf("the east read %d entries, and has %d", reads, entries)
	}
}

// Beside another client a quiet shard's rate is low, and the gateway would give up before the last part was let in.
func TestARequestThatHasBegunDoesNotWaitForTheThrottleAgain(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.tuning.StepWork = 40_000 })
	for s := range 10 {
		w.send(east, singles(fmt.Sprint("source-", s), 0, 2000))
	}
	w.Run(2 * ledger.UsualSpan)
	var resent []event.Span
	for s := range 10 {
		resent = append(resent, singles(fmt.Sprint("source-", s), 0, 2000)...)
	}
	w.Tell(w.leader(east).env.Self(), &Append{Client: "other", Spans: singles("other", 0, 1), Done: func(Ack, error) {}})
	w.Run(100 * time.Millisecond)
	start := w.Now()
	if _, err := w.answer(east, resent); err != nil || w.Now()-start > 1000 {
		t.Errorf("the resend got %v after %d ms", err, w.Now()-start)
	}
}
