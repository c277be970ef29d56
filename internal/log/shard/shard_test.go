package shard

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Clients send overlapping batches to either region while the link flaps, and
// loses, repeats and reorders what it carries.
func TestMergesInAnyOrderAndWithRepeatsGiveOneResult(t *testing.T) {
	const events = 200
	for seed := range uint64(10) {
		w := newTwins(t, seed)
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			if from.Region == to.Region {
				return false
			}
			if n := w.nodes[to.Region][slices.Index(names, to.Node)]; w.Rand.IntN(4) == 0 {
				w.After(time.Duration(w.Rand.IntN(2000))*time.Millisecond, func() { n.Receive(from, msg) })
			}
			return w.cut || w.Rand.IntN(10) == 0
		}
		for range 60 {
			w.cut = w.Rand.IntN(3) > 0
			from := w.Rand.IntN(events)
			w.send(event.Region(w.Rand.IntN(2)), []event.Span{span("s", from, min(from+1+w.Rand.IntN(20), events))})
		}
		w.send(east, []event.Span{span("s", 0, events)})
		w.cut = false
		w.settle()
		w.wantEachOnce(events)
		if !slices.ContainsFunc(slices.Collect(maps.Values(w.recount(east, 0))), func(c taken) bool { return c.both > 0 }) {
			t.Fatal("no event was accepted by both regions")
		}
	}
}

// clash has each region accept its own version of one event in three.
func (w *twins) clash() {
	other, _ := event.DecodeBlock(nil, span("s", 0, 3).Block)
	other[1].Actor = 3
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 3)})
	w.send(west, []event.Span{event.NewSpan("s", 0, other)})
	w.cut = false
	w.settle()
}

func TestAClashCountsBothVersionsInBothRegions(t *testing.T) {
	w := newTwins(t, 1)
	w.clash()
	w.wantEachOnce(4)
	if e, w := w.leader(east).ledger.Clashes(), w.leader(west).ledger.Clashes(); e != 1 || w != 1 {
		t.Fatalf("east reports %d clashes and west %d", e, w)
	}
}

func TestARebuiltRegionReportsTheClashesOfItsTwin(t *testing.T) {
	w := newTwins(t, 1)
	w.clash()
	w.wipe(west)
	survivor := w.leader(east)
	w.await("the east to miss its twin", time.Minute, func() bool { return survivor.recovery.Mismatch() == recovery.TwinLost })
	for range timing.Failover / timing.Heartbeat { // as the Dispatcher does, since the leader may change
		w.Tell(w.leader(east).env.Self(), &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}})
		w.Run(timing.Heartbeat)
	}
	for _, n := range w.nodes[west] {
		w.await("the identities", time.Minute, func() bool { return n.ledger.Pairing().GetPhase() == shardpb.Phase_PHASE_SHADOWING })
		if n.ledger.Clashes() != 1 || n.ledger.LastClash() != survivor.ledger.LastClash() {
			t.Fatalf("%s reports %d clashes, the last %q", n.addr.Node, n.ledger.Clashes(), n.ledger.LastClash())
		}
	}
}

// The survivor used to adopt the dead one, and so disowned a twin that may have acknowledged events by then.
func TestALateGreetingFromAnEarlierRebuildIsNotAdopted(t *testing.T) {
	w := newTwins(t, 1)
	wipe := func() (greeting *shardpb.Greeting) {
		w.wipe(west)
		w.await("the west to be refused", time.Minute, func() bool {
			for _, n := range w.nodes[west] {
				if n.replica != nil && n.leader != nil && n.leader.recovery.Mismatch() == recovery.Disowned && n.ledger.Pairing() != nil { // none is sent before that
					greeting = n.leader.greeting()
				}
			}
			return greeting != nil
		})
		return greeting
	}
	// order reports whether the east adopts a twin whose greeting is the last that it hears.
	order := func(id uint64, greeting *shardpb.Greeting) bool {
		w.cut = true
		defer func() { w.cut = false }()
		for range timing.Failover / timing.Heartbeat {
			l := w.leader(east)
			l.greeted(names[0], greeting)
			w.Tell(l.env.Self(), &shardpb.Order{Id: id, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}})
			w.Run(timing.Heartbeat)
		}
		return w.leader(east).ledger.Pairing().TwinIncarnation == greeting.Pairing.Incarnation
	}
	first := wipe()
	if !order(1, first) || !order(2, wipe()) {
		t.Fatal("a new log was not adopted")
	}
	if order(3, first) {
		t.Fatal("a log that is gone was adopted")
	}
}

// A merge is one step of the leader's. If that took seconds, the leader would be
// deposed in the middle of it, and so would each of its successors.
func TestMergingAResendOfManyBatchesTakesLinearWork(t *testing.T) {
	const events = 4000
	var singles, ownSources []event.Span
	for seq := range events {
		singles, ownSources = append(singles, span("s", seq, seq+1)), append(ownSources, span(fmt.Sprint("source-", seq), seq, seq+1))
	}
	for name, requests := range map[string][2][]event.Span{
		"tiny sources": {ownSources, ownSources},
		"rebatched":    {{span("s", 0, events)}, singles},
	} {
		w := newTwins(t, 1)
		w.cut = true
		w.send(east, requests[east])
		w.send(west, requests[west])
		w.cut = false
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w.settle()
		runtime.ReadMemStats(&after)
		// Memory stands in for time, which a busy machine would stretch.
		if perEvent := (after.TotalAlloc - before.TotalAlloc) / events; perEvent > 32<<10 {
			t.Errorf("%s: merging allocated %d bytes for each event", name, perEvent)
		}
		w.wantEachOnce(events)
	}
}

// Equal events pack into no bits at all, and a reader unpacks an entry whole.
func TestAFewBytesOfManyEventsDoNotMakeAHugeEntry(t *testing.T) {
	const requests, each = 80, 50_000
	dense := event.NewSpan("", 0, slices.Repeat([]event.Event{{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff}}, each))
	var all [][]event.Span
	for i := range requests {
		dense.Source = fmt.Sprint("s", i)
		all = append(all, []event.Span{dense})
	}
	w := newTwins(t, 1)
	w.cut = true
	w.send(east, all...)
	w.cut = false
	w.settle()
	for _, region := range []event.Region{east, west} {
		total := 0
		w.entries(region, 0, func(events []event.Event) {
			if total += len(events); len(events) > 2<<20 {
				t.Errorf("an entry of %v's holds %d events", region, len(events))
			}
		})
		if total != requests*each {
			t.Errorf("%v has %d events", region, total)
		}
	}
}

// The merge keeps pace with the twin's commit times, which leap after an outage or with its clocks.
func TestALargeEntryAfterALeapInTimeIsMergedAtOnce(t *testing.T) {
	var large []event.Span
	for i := range 20_000 {
		large = append(large, span(fmt.Sprintf("%0128d", i), i, i+1))
	}
	w := newTwins(t, 1)
	w.Run(5 * time.Second)
	w.await("nothing in flight", time.Second, func() bool { return len(w.leader(east).proposed)+len(w.leader(west).proposed) == 0 })
	for _, region := range []event.Region{east, west} { // in the west too, or the entry would be from the future there
		l := w.leader(region)
		leap := l.tip.NextEntry()
		leap.Closed = int64(l.tip.Closed() + millis(10*time.Minute))
		l.head.Propose(leap) // and not to Raft, so that the very next entry is the one that leaps
		l.head.Commit(leap)
	}
	w.send(east, large)
	w.merged(west, 5*time.Second)
}

// East goes on from replicas that have forgotten merging west's events. It is resumed, and
// takes a resend of them for new. West has trimmed the copies that it would compare.
func TestARegionSurvivesItsTwinForgettingWhatItHadMerged(t *testing.T) {
	w := newTwins(t, 1, trimsAtOnce)
	w.forgetWhatTheWestTrimmed(west)
	w.resume(east)
	before := w.leader(west).ledger.Closed()
	w.send(east, []event.Span{span("s", 0, 11)})
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	w.Run(time.Second)
	for range 10 {
		w.Run(130 * time.Millisecond)
		if e, w := w.leader(east).Status(), w.leader(west).Status(); e.Pairing != "stranded" || !w.TwinRefused || w.Dormant != "" {
			t.Fatalf("east says %v, and west %v", e, w)
		}
	}
	counts := w.recount(west, before)
	if counts[9] != (taken{east: 1, both: 1}) || counts[10] != (taken{east: 1}) {
		t.Fatalf("west merged %v", counts)
	}
}

// East forgets a batch, is resumed, and takes it again with one event changed. West's record of
// the first says only that something differs, and it used to count them all again.
func TestAChangedResendOfWhatTheTwinForgotCountsOnlyTheChange(t *testing.T) {
	w := newTwins(t, 1)
	w.goOnFromBehind(0, func() {
		w.send(east, []event.Span{span("s", 0, 10)})
		w.merged(west, 10*time.Second)
	})
	w.resume(east)
	w.send(east, []event.Span{changedSpan(0, 10, 4, func(e *event.Event) { e.Actor = 10 })})
	w.cut = false
	w.rebuild(east)
	counts := w.recount(west, 0)
	for actor := range uint64(11) {
		if counts[actor] != (taken{east: 1}) || w.leader(west).ledger.Clashes() != 1 {
			t.Fatalf("west has %v, and %d clashes", counts, w.leader(west).ledger.Clashes())
		}
	}
}

// The first override drops an entry that the twin never got, and the second brings it back, behind
// what the twin has merged. A resend of its events used to be acknowledged, and never shipped.
func TestAResendReachesTheTwinAfterAnOverrideHasUndoneAnother(t *testing.T) {
	for _, cutMeanwhile := range []bool{false, true} {
		w := newTwins(t, 1)
		a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
		w.send(east, []event.Span{span("s", 0, 5)})
		w.send(west, []event.Span{span("s", 5, 10)})
		w.settle()
		w.kill(c)
		w.cut = true
		w.send(east, []event.Span{span("s", 10, 20)})
		w.kill(a)
		w.kill(b)
		w.cut = false
		w.goOnAlone(c)
		old := w.swap(b, vfs.NewMem())
		w.settle()
		w.kill(b)
		w.kill(c)
		b.disk = old
		w.cut = cutMeanwhile
		w.goOnWithout(c)
		w.swap(c, vfs.NewMem())

		if w.cut { // the west can't know that the east has these
			w.send(west, []event.Span{span("s", 18, 20)})
			w.wantDormant(east, apiv1.DormantTwin)
			w.resume(east)
		} else {
			w.Run(5 * time.Second)
			w.rebuild(east)
		}
		changed, _ := event.DecodeBlock(nil, span("s", 1, 3).Block)
		changed[0].Actor = 99 // which a part of a batch doesn't show, so it passes for a duplicate
		w.send(east, []event.Span{event.NewSpan("s", 1, changed)}, []event.Span{span("s", 2, 15)}, []event.Span{span("s", 12, 22)}, []event.Span{span("s", 12, 22)})
		if w.cut {
			w.cut = false
			w.wantKeptThroughRebuild(22)
		}
		w.wantInWest(22)
	}
}

// goOnAlone starts a replica, and has it abandon the others, which must be down.
func (w *twins) goOnAlone(n *testNode) {
	w.start(n)
	w.Run(time.Second)
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == n.addr.Node })
	n.Receive(n.addr, &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: others}}})
	w.Run(5 * time.Second)
}

// reportCheckpoints tells a region's leader that three nodes have read and saved all of its log.
func (w *twins) reportCheckpoints(region event.Region) { w.reportCheckpointsTo(w.leader(region)) }

func (w *twins) reportCheckpointsTo(l *leader) {
	head := l.history.Extent().Head
	at := []*feedpb.Cursor{{At: &feedpb.Position{Incarnation: head.Incarnation, Closed: int64(head.Closed)}, Ranges: []uint32{0}}}
	for _, n := range w.nodes[l.ledger.Region()] {
		l.Receive(n.addr, &feedpb.Progress{Seq: uint64(head.Closed), ValidForMs: 1000, Applied: at, Saved: at})
	}
}

func TestIdleLinksCarryBallastOnceAndOnlyUnderLoad(t *testing.T) {
	sent := map[[2]actor.Addr]int{}
	w := newTwins(t, 1, func(w *twins) {
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			if knock, ok := msg.(*shardpb.Knock); ok && len(knock.Warmup) > 0 {
				sent[[2]actor.Addr{from, to}]++
			}
			return false
		}
	})
	if w.Run(time.Minute); len(sent) > 0 {
		t.Fatalf("an idle shard sent warmup: %v", sent)
	}
	for seq := 0; seq < 200*4096; seq += 4096 {
		var spans []event.Span
		for _, source := range names {
			spans = append(spans, span(source, seq, seq+4096))
		}
		w.send(east, spans)
		w.Run(20 * time.Millisecond)
	}
	for _, from := range w.nodes[east] {
		for _, to := range w.nodes[west] {
			if n := sent[[2]actor.Addr{from.addr, to.addr}]; (n == 0) != (from.leader != nil && to.leader != nil) || n > 3 {
				t.Errorf("%v sent warmup to %v %d times", from.addr, to.addr, n)
			}
		}
	}
}

// Such a twin's senders come here, and may well be more than this region's own.
func TestATwinThatAnswersButMergesNothingHoldsNothingBack(t *testing.T) {
	for name, stall := range map[string]func(*twins){
		"its disks are full": func(w *twins) {
			for _, n := range w.nodes[west] {
				n.FS = sizedDisk{n.FS, new(int64)}
			}
		},
		"it changes leader in a one-way cut": func(w *twins) {
			w.Lose = func(from, to actor.Addr, _ proto.Message) bool { return from.Region == east && to.Region == west }
			w.kill(w.nodes[west][slices.IndexFunc(w.nodes[west][:], func(n *testNode) bool { return n.leader != nil })])
		},
	} {
		w := newTwins(t, 1)
		w.Run(5 * time.Second)
		stall(w)
		for seq := range 20 {
			w.send(east, []event.Span{span("s", seq, seq+1)})
			w.Run(time.Second)
		}
		if l := w.leader(east); !l.linked() || l.ingest.HeldForTwin() {
			t.Errorf("%s: linked is %t, and east is held for its twin: %t", name, l.linked(), l.ingest.HeldForTwin())
		}
	}
}

// sizedDisk is a disk that holds only the log, and has so many bytes.
type sizedDisk struct {
	vfs.FS
	bytes *int64
}

func (d sizedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := *d.bytes
	names, err := d.List(dir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			free -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(free, 0))}, err
}

func TestABacklogThatDoesNotFitSaysSoAndWaitsForRoom(t *testing.T) {
	const batch, batches = 2048, 200 // 3 MB
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve = 1 << 20 })
	size := int64(2 << 20)
	for _, n := range w.nodes[west] {
		n.FS = sizedDisk{n.FS, &size}
	}
	w.cut = true
	events := make([]event.Event, batch)
	for seq := 0; seq < batch*batches; seq += batch {
		for i := range events {
			events[i] = event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: w.Rand.Uint64()}
		}
		w.send(east, []event.Span{event.NewSpan("s", uint64(seq), events)})
	}
	w.cut = false
	w.Run(time.Minute)
	if status := w.leader(west).Status(); !status.NoRoomToMerge || status.EventsMerged >= batch*batches {
		t.Fatalf("with too small a disk, west says %v", status)
	}
	size *= 4
	w.settle()
	w.Run(time.Second)
	if status := w.leader(west).Status(); status.NoRoomToMerge || status.EventsMerged != batch*batches {
		t.Fatalf("with room, west says %v", status)
	}
}

func TestALeaderWithoutRoomHandsOverToAReplicaThatCanMerge(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve = 1 << 20 })
	w.Run(10 * time.Second)
	first, size := w.leader(west), int64(0)
	first.FS = sizedDisk{first.FS, &size}
	var oldest event.Millis
	for range 200 {
		w.Run(50 * time.Millisecond)
		oldest = max(oldest, w.TrueTime()-w.leader(west).ledger.TwinClosed())
	}
	if now := w.leader(west); now.Shard == first.Shard || oldest > 1000 {
		t.Fatalf("%s leads, and the twin's watermark got %d ms old", now.env.Self().Node, oldest)
	}
	size = 1 << 30
	if w.Run(10 * time.Second); w.leader(west).Shard != first.Shard {
		t.Fatal("with room again, it didn't get the lead back")
	}
}

func TestALeaderThatIsStoppingHandsOverThoughOthersLackRoom(t *testing.T) {
	for low, want := range map[int]string{1: names[2], 2: names[0]} {
		w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve = 1 << 20 })
		nodes, size := w.nodes[west], int64(0)
		for _, n := range []*testNode{nodes[0], nodes[2]}[:low] {
			n.FS = sizedDisk{n.FS, &size}
		}
		if w.Run(10 * time.Second); w.leader(west).Shard != nodes[1].Shard {
			t.Fatal("the first node with room doesn't lead")
		}
		p := &plan.Plan{Version: 1, Members: []plan.Member{{Name: names[1], Down: true}}, Shards: []plan.Shard{{Nodes: names, Founders: names}}}
		for _, n := range nodes {
			w.Tell(n.addr, &plan.View{Local: p, Twin: p})
		}
		w.Run(3 * time.Second)
		for range 100 {
			if w.Run(50 * time.Millisecond); w.leader(west) == nil || w.leader(west).env.Self().Node != want {
				t.Fatalf("with %d short of room, %s doesn't lead", low, want)
			}
		}
	}
}

// The bids of a region's dead holders used to count until their leases expired, so it
// could be handed a zone just after a restart, with nobody to price it.
func TestAZoneDoesNotMoveOnTheBidsOfDeadHolders(t *testing.T) {
	w := newTwins(t, 1)
	order := &shardpb.Order{Id: 1, What: &shardpb.Order_HandOver{HandOver: uint64(zone.AllOf(east))}}
	var seq uint64
	// moves has the holders of some regions bid for a while, and reports whether east takes the order on.
	moves := func(order *shardpb.Order, holders ...event.Region) bool {
		for range 15 {
			seq++
			for _, region := range holders {
				l := w.leader(region)
				l.receive(l.env.Self(), &leasepb.Renewal{Session: 1, Node: "a", Seq: seq, Bids: []*leasepb.Bid{{Load: 1}}})
			}
			if w.Run(timing.Heartbeat); order != nil {
				w.Tell(w.leader(east).env.Self(), order)
			}
		}
		return len(w.leader(east).orders) > 0
	}
	moves(nil, east, west)
	for _, n := range w.nodes[west] {
		w.kill(n)
		w.start(n)
	}
	if w.settle(); moves(order, east) {
		t.Fatal("the zone went to a region with no holder")
	}
	if !moves(order, east, west) {
		t.Fatal("the zone stayed, though both regions have holders")
	}
}
