package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// swap restarts a node on another disk, and returns the one that it had.
func (w *twins) swap(n *testNode, disk vfs.FS) (old vfs.FS) {
	w.kill(n)
	old, n.disk = n.disk, disk
	w.start(n)
	return old
}

// bootEmpty restarts a region on empty disks, and returns those that it had.
func (w *twins) bootEmpty(region event.Region) (old []vfs.FS) {
	for _, n := range w.nodes[region] {
		old = append(old, w.swap(n, vfs.NewMem()))
	}
	return old
}

func (n *testNode) holds(s event.Span) bool {
	return n.ledger.Dedupe().Overlaps(dedupe.KeyOf(s.Source, s.FirstSeq), &s) != nil
}

func (n *testNode) astrayFiles() []string {
	files, _ := n.disk.List("/log/0")
	return slices.DeleteFunc(files, func(name string) bool { return !strings.HasSuffix(name, ".astray") })
}

func (w *twins) wantLaterHistory(n *testNode, on ...string) {
	w.t.Helper()
	if got := n.Status().LaterHistoryOn; !slices.Equal(got, on) {
		w.t.Fatalf("%s says that %v have a later history, not %v", n.addr.Node, got, on)
	}
}

func (w *twins) awaitVote(n *testNode) {
	w.t.Helper()
	w.await(n.addr.Node+" to vote", 10*time.Second, func() bool { return n.replica != nil && n.group.Status().Voter && n.group.Leader() != "" })
}

// If both regions do so, the logs that they found even pair with each other.
func TestABootOnEmptyDisksLosesNothingOnceTheRealOnesAreBack(t *testing.T) {
	for _, regions := range [][]event.Region{{east}, {east, west}} {
		w := newTwins(t, 1)
		w.cut = true
		w.send(east, []event.Span{span("s", 0, 10)})
		var own [2][]vfs.FS
		for _, region := range regions {
			own[region] = w.bootEmpty(region)
		}
		w.cut = false
		w.Run(10 * time.Second)
		for _, region := range regions {
			for i, n := range w.nodes[region] {
				w.swap(n, own[region][i])
				if w.Run(10 * time.Second); i == 0 {
					w.wantLaterHistory(n, "b", "c")
				}
			}
		}
		w.settle()
		w.wantEachOnce(10)
	}
}

// The third replica was behind, and used to lead the two empty ones. Their own disks then gave way to it.
func TestTwoLateVolumesLoseNothing(t *testing.T) {
	w := newTwins(t, 1)
	own := w.emptyAllButOneThatIsBehind()
	for i, disk := range own {
		w.swap(w.nodes[east][i], disk)
		w.Run(10 * time.Second)
	}
	w.cut = false
	w.settle()
	w.wantEachOnce(10)
}

func TestALogGoesOnFromOneDiskAndTwoEmptyOnesOnAnOperatorsWord(t *testing.T) {
	w := newTwins(t, 1)
	w.emptyAllButOneThatIsBehind()
	c := w.nodes[east][2]
	if !c.Status().LostEntries {
		t.Fatalf("status doesn't ask for the operator's word: %v", c.Status())
	}
	c.Receive(c.addr, &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{LostEntries: true}}})
	w.cut = false
	w.send(east, []event.Span{span("s", 0, 10)})
	w.settle()
	w.wantEachOnce(10)
}

// emptyAllButOneThatIsBehind returns the only two disks that hold events 0 to 9.
func (w *twins) emptyAllButOneThatIsBehind() []vfs.FS {
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	w.kill(c)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	own := []vfs.FS{w.swap(a, vfs.NewMem()), w.swap(b, vfs.NewMem())}
	w.start(c)
	w.Run(10 * time.Second)
	return own
}

// The survivor has just restarted, so it has no leadership to show them. The runbook gives two ways on.
func TestAbandonedNodesThatReturnToNoLeaderWaitForAnOperator(t *testing.T) {
	for _, emptied := range []bool{true, false} {
		w := newTwins(t, 1)
		a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
		w.cut = true
		w.send(east, []event.Span{span("s", 0, 10)})
		w.Run(time.Second)
		w.kill(c)
		w.Run(2 * time.Second)
		w.kill(a)
		w.kill(b)
		w.goOnAlone(c)
		w.wantDormant(east, apiv1.DormantSettling)
		w.kill(c)
		w.startAll(east)
		w.Run(10 * time.Second)
		w.wantLaterHistory(a, "c")
		for _, n := range w.nodes[east] {
			w.kill(n)
		}
		if emptied {
			a.disk, b.disk = vfs.NewMem(), vfs.NewMem()
			w.start(c)
		} else {
			w.goOnAlone(c)
		}
		w.start(a)
		w.start(b)
		w.awaitVote(a)
		w.awaitVote(b)
		w.cut = false
		w.wantInWest(10)
	}
}

// The twin has long trimmed what such a log has yet to copy, and both used to wait for good.
func TestARebuildCanBeginAgainAfterAnOverrideOntoADiskFromTheMiddleOfOne(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 4<<10 })
	c := w.nodes[west][2]
	// until repeats an order to a region's leader, as the Dispatcher does.
	until := func(region event.Region, order *shardpb.Order, phase shardpb.Phase) {
		t.Helper()
		for range 100 {
			for _, n := range w.nodes[region] {
				w.Tell(n.addr, order)
			}
			if w.Run(timing.Heartbeat); c.replica != nil && c.ledger.Pairing().GetPhase() == phase {
				return
			}
		}
		t.Fatalf("%v has not led to %v: %v", order, phase, c.Status())
	}
	checkpoint := func() {
		for range 60 {
			for _, n := range slices.Concat(w.nodes[:]...) {
				if n.Shard != nil && n.replica != nil && n.leader != nil {
					w.reportCheckpointsTo(n.leader)
				}
			}
			w.Run(500 * time.Millisecond)
		}
	}
	w.wipe(west)
	w.Run(10 * time.Second)
	until(east, &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, shardpb.Phase_PHASE_SHADOWING)
	w.Run(time.Second)
	w.kill(c)
	checkpoint()
	w.leader(west)
	w.kill(w.nodes[west][0])
	w.kill(w.nodes[west][1])
	w.goOnAlone(c)
	w.start(w.nodes[west][0])
	w.start(w.nodes[west][1])
	if w.Run(10 * time.Second); !slices.ContainsFunc(w.nodes[west], func(n *testNode) bool { return n.Status().Pairing == "stranded" }) {
		t.Fatalf("status doesn't ask for a rebuild: %v", c.Status())
	}
	until(west, &shardpb.Order{Id: 2, What: &shardpb.Order_StartOver{StartOver: true}}, shardpb.Phase_PHASE_PAIRING)
	w.Run(5 * time.Second)
	until(east, &shardpb.Order{Id: 3, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, shardpb.Phase_PHASE_SHADOWING)
	checkpoint()
	w.leader(west)
	w.settle()
}

// Such a log stays under each mount point, and is found again whenever a volume is late.
func TestALogThatWasFoundedByMistakeGivesWayToTheRealOne(t *testing.T) {
	w := newTwins(t, 1)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	own := w.bootEmpty(east)
	w.Run(10 * time.Second)
	var stray []vfs.FS
	for i, n := range w.nodes[east] {
		stray = append(stray, w.swap(n, own[i]))
	}
	for i, n := range w.nodes[east] {
		w.Run(10 * time.Second)
		w.swap(n, stray[i])
		w.awaitVote(n)
	}
	w.cut = false
	w.settle()
	w.wantEachOnce(10)
}

func TestAnotherClustersDiskDoesNotReplaceTheLog(t *testing.T) {
	w := newTwins(t, 1)
	w.founded = false
	real := [2][]vfs.FS{w.bootEmpty(east), w.bootEmpty(west)}
	w.Run(10 * time.Second)
	w.founded = true
	var foreign vfs.FS
	for region, disks := range real {
		for i, n := range w.nodes[region] {
			if disk := w.swap(n, disks[i]); n == w.nodes[east][2] {
				foreign = disk
			}
		}
	}
	w.settle()
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.wantBothKept(foreign)
}

// The disk that went on alone is replaced by an empty one, and the log runs on three disks again, under the earlier lineage.
func TestAnOldDiskFromAnOverrideDoesNotWipeTheLog(t *testing.T) {
	for _, running := range []bool{true, false} {
		w := newTwins(t, 1)
		a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
		w.Run(time.Second)
		for _, n := range w.nodes[east] {
			w.kill(n)
		}
		w.goOnAlone(c)
		old := w.swap(c, vfs.NewMem())
		w.start(a)
		w.start(b)
		w.settle()
		w.Run(time.Minute)

		w.cut = true
		w.send(east, []event.Span{span("s", 0, 10)})
		if !running {
			w.wantBothKept(old)
			continue
		}
		w.swap(c, old)
		w.awaitVote(c)
		w.swap(a, a.disk)
		w.cut = false
		w.settle()
		w.wantEachOnce(10)
	}
}

// As above, but no operator empties that disk before another replica restarts.
func TestALogOutlastsARestartBesideAnOldDiskFromAnOverride(t *testing.T) {
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	w.goOnAlone(c)
	old := w.swap(c, vfs.NewMem())
	w.start(a)
	w.start(b)
	w.settle()
	w.Run(time.Minute)

	w.swap(c, old)
	w.Run(10 * time.Second)
	w.swap(a, a.disk)
	leads := func(n *testNode) bool {
		return n.Shard != nil && n.replica != nil && n.leader != nil && n.leader.tip.Open()
	}
	if w.Run(30 * time.Second); !slices.ContainsFunc(w.nodes[east], leads) {
		t.Error("the log has no leader")
	}
}

// If it stops at once, the disk has not yet recorded that the entry was committed.
func TestAnOldDiskFromAnOverrideKeepsWhatNeverCrossed(t *testing.T) {
	acts := map[string]func(*twins){
		"events":  func(w *twins) { w.send(east, []event.Span{span("s", 0, 10)}) },
		"a price": func(w *twins) { w.commitStep("quotes") },
		"a cap": func(w *twins) {
			caps := newCapSetter(w)
			caps.set(east)
			w.await("the cap", 10*time.Second, func() bool { return len(caps.acked) > 0 })
		},
	}
	for name, act := range acts {
		for _, lasts := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(name, " ", lasts), func(t *testing.T) {
				w := newTwins(t, 1)
				w.cut = true
				a, c := w.returnFromAnOverride(func() { act(w); w.Run(lasts) })
				if w.wantLaterHistory(a, "c"); len(c.astrayFiles()) > 0 {
					t.Fatal("the override has given way, with no word from an operator")
				}
			})
		}
	}
}

func TestAnOldDiskFromAnOverrideRejoinsIfItAcknowledgedNothing(t *testing.T) {
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.Run(time.Second)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	w.goOnAlone(c)
	w.commitStep("")
	w.wantDormant(east, apiv1.DormantVoters)
	old := w.swap(c, vfs.NewMem())
	w.start(a)
	w.start(b)
	w.cut = false
	w.admitted(east)
	w.swap(c, old)
	if w.awaitVote(c); len(c.astrayFiles()) == 0 {
		t.Error("its log was not set aside")
	}
	w.settle()
	w.wantEachOnce(10)
}

// The earlier log lacks those events, so it is refused. Its rebuild needs that node's vote.
func TestAnOldDiskFromAnOverrideRejoinsIfAllThatItTookHasCrossed(t *testing.T) {
	w := newTwins(t, 1)
	_, c := w.returnFromAnOverride(func() {
		w.send(east, []event.Span{span("s", 0, 10)})
		w.Run(3 * time.Second)
		w.cut = true
		w.commitStep("")
		w.Run(time.Second)
	})
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	if w.awaitVote(c); len(c.astrayFiles()) == 0 {
		t.Error("its log was not set aside")
	}
	w.wantSalvaged(west, 10)
}

// The twin confirmed the events, lost them with its disks, and is refilled from the log that never had them.
func TestAnOldDiskFromAnOverrideKeepsWhatARebuiltTwinHadConfirmed(t *testing.T) {
	w := newTwins(t, 1)
	a, c := w.returnFromAnOverride(func() {
		w.send(east, []event.Span{span("s", 0, 10)})
		w.Run(3 * time.Second)
	}, func() {
		w.wipe(west)
		w.refill(west)
	})
	w.wantLaterHistory(a, "c")
	w.Run(10 * time.Second)
	w.kill(c) // so that only its disk counts
	w.start(c)
	if w.Run(10 * time.Second); !c.holds(span("s", 0, 10)) {
		t.Fatal("the replica has given up its log, with no word from an operator")
	}
	w.wantLaterHistory(a, "c")
	w.Tell(c.addr, &shardpb.Order{What: &shardpb.Order_TakeBack{TakeBack: &shardpb.TakeBack{Id: 1}}})
	if w.Run(5 * time.Second); !a.holds(span("s", 0, 10)) {
		t.Error("the running log doesn't take the events back")
	}
	w.wantSalvaged(east, 10)
	if got := w.recount(west, w.leader(west).history.Extent().Trimmed); len(got) != 10 {
		t.Errorf("the west counts %v", got)
	}
}

// The runbook's way to keep the events of both sides: each hands them to the twin in turn.
func TestAnOldDiskFromAnOverrideHandsOverItsEventsOnASecondAbandon(t *testing.T) {
	w := newTwins(t, 1)
	w.cut = true
	a, c := w.returnFromAnOverride(func() { w.send(east, []event.Span{span("s", 0, 10)}) }, func() {
		w.wantDormant(east, apiv1.DormantTwin)
		w.resume(east) // which takes every voter, so c's old disk is not back yet
	})
	b := w.nodes[east][1]
	w.send(east, []event.Span{span("s", 10, 20)})
	w.cut = false
	w.Run(5 * time.Second)
	w.kill(a)
	w.kill(b)
	w.kill(c)
	w.goOnAlone(c)
	w.start(a)
	w.start(b)
	w.awaitVote(a)
	w.awaitVote(b)
	w.wantSalvaged(west, 20)
}

// commitStep puts a step in the east's log, past the fence.
func (w *twins) commitStep(body string) {
	l := w.leader(east)
	p := l.begin()
	p.Closed = int64(l.tip.Closed() + 1)
	p.Steps = []*leasepb.Step{{Body: []byte(body), CommitMs: p.Closed}}
	l.propose(p)
	w.await("the step", time.Second, func() bool { return int64(l.ledger.Closed()) >= p.Closed })
}

// goOnWithAnEmptyDisk has c go on alone, and be admitted once b has joined it on a new disk. The result gives b its own disk back.
func (w *twins) goOnWithAnEmptyDisk() (undo func()) {
	b, c := w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	w.goOnAlone(c)
	w.wantDormant(east, apiv1.DormantSettling)
	own := w.swap(b, vfs.NewMem())
	cut := w.cut
	w.cut = false
	w.admitted(east)
	w.cut = cut
	return func() {
		w.kill(b)
		b.disk = own
	}
}

// returnFromAnOverride has c go on without the others' disks, and the east then do without that of c, which comes back.
func (w *twins) returnFromAnOverride(alone func(), meanwhile ...func()) (a, c *testNode) {
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	undo := w.goOnWithAnEmptyDisk()
	alone()
	undo()
	old := w.swap(c, vfs.NewMem())
	w.start(a)
	w.start(b)
	w.awaitVote(c)
	for _, do := range meanwhile {
		do()
	}
	w.swap(c, old)
	w.Run(5 * time.Second)
	return a, c
}

// The plan has taken the log from its node, so the leader has no cause to name it.
func TestStatusNamesAnOverrideThatIsLeftOver(t *testing.T) {
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.cut = true
	undo := w.goOnWithAnEmptyDisk()
	acked := span("s", 0, 10)
	w.send(east, []event.Span{acked})
	w.Run(time.Second)
	undo()
	old := w.swap(c, vfs.NewMem())
	w.start(a)
	w.start(b)
	w.awaitVote(c)

	w.swap(c, old)
	moved := &plan.Plan{Version: 1, Shards: []plan.Shard{{Nodes: []string{"a", "b", "d"}}}}
	for _, n := range w.nodes[east] {
		w.Tell(n.addr, &plan.View{Local: moved, Twin: moved})
	}
	if w.Run(time.Minute); c.replica == nil || !c.holds(acked) {
		t.Fatal("acknowledged events were given up, with no word from an operator")
	}
	w.wantLaterHistory(c, "c")
}

// wantBothKept gives the east's last node a disk of a later lineage as another restarts, and then does as status says.
func (w *twins) wantBothKept(disk vfs.FS) {
	w.t.Helper()
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second) // for the disks to say that it is committed
	w.kill(c)
	w.swap(a, a.disk)
	w.Run(5 * time.Second)
	w.swap(c, disk)
	w.Run(10 * time.Second)
	if acked := span("s", 0, 10); !a.holds(acked) || !b.holds(acked) {
		w.t.Fatal("a replica on a sound disk has deleted acknowledged events, with no word from an operator")
	}
	w.wantLaterHistory(b, "c")
	w.swap(c, vfs.NewMem())
	w.cut = false
	w.settle()
	w.wantEachOnce(10)
}

func TestALogThatAnOverrideGaveUpIsKeptOnAFullDisk(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve = 1 << 20 })
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	w.kill(c)
	w.cut = true
	acked := span("s", 0, 10)
	w.send(east, []event.Span{acked})
	w.Run(time.Second)
	w.kill(a)
	w.kill(b)
	w.goOnAlone(c)
	w.start(a)
	w.awaitVote(a)
	w.swap(a, a.disk)
	w.Run(time.Second)

	w.kill(c)
	w.kill(a)
	b.disk = vfs.NewMem()
	b.disk.MkdirAll("/log/0", 0o755)
	for _, name := range a.astrayFiles() {
		vfs.CopyAcrossFS(a.disk, "/log/0/"+name, b.disk, "/log/0/"+strings.Join(strings.Split(name, ".")[:strings.Count(name, ".")-1], "."))
	}
	w.start(b)
	if w.Run(time.Second); !b.holds(acked) {
		t.Fatalf("the files %v don't make the log that was given up", a.astrayFiles())
	}

	kept := len(a.astrayFiles())
	a.disk = sizedDisk{a.disk, new(int64)}
	w.start(a)
	if w.Run(time.Second); len(a.astrayFiles()) != kept {
		t.Fatalf("a full disk has only %v left", a.astrayFiles())
	}
}
