package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// side is one region's log, with the stage's parts on it.
type side struct {
	*ledgertest.Log
	shipper *Shipper
	merger  *Merger
}

func newSide(t *testing.T, region event.Region) *side {
	log := ledgertest.Open(t, region)
	return &side{log, NewShipper(log.View), NewMerger(log.View, Config{StepWork: 1 << 20, CopiesBytes: 1 << 20})}
}

// receipt is what a side's leader would answer.
func (s *side) receipt(restart bool) *shardpb.Receipt {
	r := s.merger.Receipt(0)
	r.Greeting = &shardpb.Greeting{Nonce: 1}
	r.Restart = restart
	return r
}

// backlog returns the next shipment, or nil.
func (s *side) backlog() *shardpb.Shipment {
	shipment, from := s.shipper.NextRead(true)
	if shipment == nil {
		return nil
	}
	s.History.Fill(shipment, from)
	if !s.shipper.FinishRead(shipment, true) {
		return nil
	}
	return shipment
}

// merge commits an entry with all that can be merged.
func (s *side) merge(t *testing.T) *shardpb.Entry {
	e := s.Next()
	s.merger.Begin(e, time.Hour, 0, false)
	for {
		theirs, err := s.merger.Next(e, 1<<40)
		if err != nil {
			t.Fatal(err)
		} else if theirs == nil {
			break
		}
		s.merger.Merge(e, nil)
	}
	s.merger.End(e)
	s.Append(t, e)
	return e
}

func linked(t *testing.T) (east, west *side) {
	east = newSide(t, event.East)
	west = newSide(t, event.West)
	east.shipper.HearReceipt("a", west.receipt(true))
	return east, west
}

func TestAnEventThatBothRegionsTookIsMergedAsAnEcho(t *testing.T) {
	east, west := linked(t)
	east.Accept(t, ledgertest.Span("both", 0, 4), ledgertest.Span("east", 0, 3))
	west.Accept(t, ledgertest.Span("both", 0, 4))
	west.merger.Enqueue(east.backlog())
	e := west.merge(t)
	if m := e.Merged[0]; ledgertest.Count(m.Echoes) != 4 || ledgertest.Count(m.Fresh) != 3 || e.Clashes != 0 || west.Applied.TwinClosed() != east.Applied.Closed() {
		t.Fatalf("the west merged %v", e)
	}
}

func TestARepeatedShipmentIsMergedOnceAndOneAfterAGapNotAtAll(t *testing.T) {
	east, west := linked(t)
	east.Accept(t, ledgertest.Span("s", 0, 2))
	first := east.backlog()
	before := east.Applied.Closed()
	second := east.shipper.Fresh(before, east.Accept(t, ledgertest.Span("s", 2, 5)), true)
	if west.merger.Enqueue(second) || west.merger.Received() != 0 {
		t.Fatal("a shipment was taken across a gap")
	}
	for _, shipment := range []*shardpb.Shipment{first, first, second, first} {
		if !west.merger.Enqueue(shipment) {
			t.Fatalf("%v was not taken", shipment)
		}
	}
	if west.merge(t); west.Applied.Merged() != 5 {
		t.Fatalf("the west merged %d events of 5", west.Applied.Merged())
	}
}

func TestAShipperGoesBackOnceForAGapAndNeverForSilence(t *testing.T) {
	east, west := linked(t)
	east.Accept(t, ledgertest.Span("s", 0, 2))
	lost := east.backlog()
	east.World.Run(2 * rewindEvery)
	if east.shipper.HearReceipt("a", west.receipt(false)); east.backlog() != nil {
		t.Fatal("a receipt that shows no gap had the shipment repeated")
	}
	gap := west.receipt(true)
	gap.Rewinds = lost.Rewinds
	if east.shipper.HearReceipt("a", gap); east.backlog().GetThrough() != lost.Through {
		t.Fatal("the shipment was not repeated after proof of a gap")
	}
	east.World.Run(2 * rewindEvery)
	if east.shipper.HearReceipt("a", gap); east.backlog() != nil {
		t.Fatal("the same gap had it repeated again")
	}
}

func TestNothingIsShippedUnlessItIsCommittedAndTheLogsExchange(t *testing.T) {
	east, _ := linked(t)
	if shipment, _ := east.shipper.NextRead(false); shipment != nil {
		t.Fatal("a log that is not admitted shipped")
	}
	east.backlog()
	e := east.Next()
	east.Propose(e)
	ledgertest.WantPanic(t, "an entry in flight", func() { east.shipper.Fresh(east.Applied.Closed(), e, true) })
}

func TestAnEntryFromTheFutureWaits(t *testing.T) {
	_, west := linked(t)
	west.merger.Enqueue(&shardpb.Shipment{Through: int64(west.World.Now() + 2*timing.Ahead)})
	if e := west.merge(t); e.TwinClosed != 0 {
		t.Fatalf("an entry of %d was merged at %d", e.TwinClosed, e.Closed)
	}
	ledgertest.WantPanic(t, "a merge without a comparison", func() { west.merger.Merge(west.Next(), nil) })
	west.World.Run(time.Duration(timing.Ahead) * time.Millisecond)
	if e := west.merge(t); e.TwinClosed == 0 {
		t.Fatal("it was not merged when its time had come")
	}
}

func TestARouterKeepsADetourUntilTheDirectWayAnswers(t *testing.T) {
	log := ledgertest.Open(t, event.East)
	r := NewRouter(log.View)
	twin := ledger.TwinAt(log.Self(), "a")
	r.HearFound(&shardpb.Detour{Found: true, From: "a", Near: "c", Far: "b"})
	m := r.Route(twin, new(shardpb.Receipt))
	if d, _ := m.Body.(*shardpb.Detour); m.To != log.Self().At("b") || d.GetFar() != "c" || d.GetReceipt() == nil {
		t.Fatalf("the receipt goes as %v", m)
	}
	r.HearDirectly("a")
	if m := r.Route(twin, new(shardpb.Receipt)); m.To != twin {
		t.Fatalf("the receipt still goes as %v", m)
	}
}

// The west's entry has the odd seqs of many pages, and the east is given the even ones while it studies that.
func TestWhatIsTakenDuringAStudyIsCheckedAgainstItCheaply(t *testing.T) {
	const sources, each = 20, 500
	c := new(comparison)
	var ours []byte
	for s := range sources {
		for i := range each {
			c.spans = append(c.spans, twinSpan{Span: ledgertest.Span(fmt.Sprint(s), 2*i+1, 2*i+2)})
			c.spans[c.looked].key, c.looked = dedupe.KeyOf(fmt.Sprint(s), 0), c.looked+1
			ours = ledger.AppendSpan(ours, new(ledgertest.Span(fmt.Sprint(s), 2*i, 2*i+1)))
		}
	}
	rc := new(reconciler)
	rc.comparison = c
	quickest := func(work func()) time.Duration {
		least := time.Hour
		for range 20 {
			start := time.Now()
			work()
			least = min(least, time.Since(start))
		}
		return least
	}
	checking := quickest(func() { rc.noteProposed(&shardpb.Entry{Accepted: ours}) })
	naming := quickest(func() {
		_ = ledger.EachSpan(ours, func(s *event.Span) error { dedupe.KeyOf(s.Source, s.FirstSeq); return nil })
	})
	if rc.comparison == nil || checking > 8*naming {
		t.Errorf("checking took %v, where finding the spans' keys takes %v; the comparison goes on: %v", checking, naming, rc.comparison != nil)
	}
}

func TestABacklogBacksOffFromADiskThatStalls(t *testing.T) {
	const period, burst, capacity = 50 * time.Millisecond, 100e6, 50e6 // bytes that the disk takes at once, and a second
	var b backlog
	var dirty, merged float64
	var wait, stalled time.Duration
	for range 2 * time.Minute / period {
		b.beat(period, strain{commitWait: wait, least: 1e6, behind: time.Hour, queued: true})
		for wait == 0 && b.allows() {
			b.spend(100e3)
			dirty, merged = dirty+100e3, merged+100e3
		}
		if dirty = max(dirty-capacity*period.Seconds(), 0); dirty > burst || wait > 0 && wait < 4*period {
			wait, stalled = wait+period, stalled+period
		} else {
			wait = 0
		}
	}
	if share := merged / 120 / capacity; stalled > 24*time.Second || share < 0.7 {
		t.Errorf("it used %.2f of the disk, which stalled for %v", share, stalled)
	}
}

func TestABacklogSoonTakesTheSpareCoresAndNoMore(t *testing.T) {
	const period, live, liveShare = 50 * time.Millisecond, 1e6, 0.4
	const reportDelay = 1500 * time.Millisecond
	for _, fits := range []float64{1, 2, 5} { // times the live rate
		var b backlog
		reports := slices.Repeat([]float64{liveShare}, int(reportDelay/period))
		for elapsed := period; elapsed < time.Minute; elapsed += period {
			b.beat(period, strain{busy: reports[0], live: live, least: leastShare * live, behind: time.Hour, queued: true})
			for b.allows() {
				b.spend(1000)
			}
			used := b.rate / (fits * live)
			reports = append(reports[1:], liveShare+(BusyTarget-liveShare)*used)
			if used > 1.3 || used < 0.85 && elapsed > 12*time.Second {
				t.Fatalf("with room for %v times the live rate, it takes %.2f of that after %v", fits, used, elapsed)
			}
		}
	}
}

// The two sides of an override may each have acknowledged an identity, and both reach the twin as a cut heals.
func TestTwoVersionsOfAnIdentityThatArriveTogetherBothCount(t *testing.T) {
	east, west := linked(t)
	first := ledgertest.Span("s", 0, 10)
	east.Accept(t, first)
	west.merger.Enqueue(east.backlog())
	events, _ := event.DecodeBlock(nil, first.Block)
	events[4].Actor = 99
	second := ledger.AppendSpan(nil, new(event.NewSpan("s", 0, events)))
	west.merger.EnqueueTail([]*shardpb.Shipped{{Closed: int64(west.merger.Received()), Spans: second, Salvaged: true}})
	west.merge(t)
	if west.merge(t); west.Applied.Merged() != 11 {
		t.Fatalf("the west merged %d events of 11", west.Applied.Merged())
	}
}

// The node's share is as the meter reports it: a moving average, and some beats late.
func TestABacklogLosesLittleTimeInFindingItsRate(t *testing.T) {
	const period, live, meterMemory = 50 * time.Millisecond, 1e6, 1500 * time.Millisecond
	for _, c := range []struct{ liveShare, fits, mostLost float64 }{{0.4, 5, 3}, {0.1, 20, 4.5}} {
		var b backlog
		var lost time.Duration
		reports := slices.Repeat([]float64{c.liveShare}, 8)
		for range 20 * time.Second / period {
			b.beat(period, strain{busy: reports[0], live: live, least: leastShare * live, behind: time.Hour, queued: true})
			for b.allows() {
				b.spend(1000)
			}
			used, metered := b.rate/(c.fits*live), reports[len(reports)-1]
			reports = append(reports[1:], metered+(c.liveShare+(BusyTarget-c.liveShare)*used-metered)*period.Seconds()/meterMemory.Seconds())
			if lost += time.Duration(max(1-used, 0) * float64(period)); used > 1.3 {
				t.Fatalf("with room for %v times the live rate, it takes %.2f of that", c.fits, used)
			}
		}
		if lost.Seconds() > c.mostLost {
			t.Errorf("with room for %v times the live rate, it loses %v", c.fits, lost)
		}
	}
}

func TestADiskThatIsAlwaysSlowDoesNotHoldABacklogBack(t *testing.T) {
	const period, least = 50 * time.Millisecond, 1e6
	var b backlog
	run := func(span time.Duration, s strain) {
		for range span / period {
			b.beat(period, s)
			for b.allows() {
				b.spend(100e3)
			}
		}
	}
	run(time.Minute, strain{commitWait: 70 * time.Millisecond, least: least})
	if run(15*time.Second, strain{commitWait: 70 * time.Millisecond, least: least, behind: time.Hour, queued: true}); b.rate < 5*least {
		t.Errorf("commits are no slower than before the drain, and its rate is %.0f", b.rate)
	}
	if run(15*time.Second, strain{commitWait: 150 * time.Millisecond, least: least, behind: time.Hour, queued: true}); b.rate > least {
		t.Errorf("commits are twice as slow as before the drain, and its rate is %.0f", b.rate)
	}
}
