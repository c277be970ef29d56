package quorum

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// diary is a replica whose state is the list of its entries.
type diary struct {
	*Group   // nil while it is down
	name     string
	disk     *vfs.MemFS
	mark     [MarkBytes]byte
	entries  []string
	strands  bool          // its readers
	lastAt   uint64        // the index of the last of them
	cutOff   bool          // from its twin
	admitted bool          // even without an override
	diskWait time.Duration // for each piece of work
	frozen   bool
	queued   []func() // while it is frozen
}

func (d *diary) Receive(from actor.Addr, msg any) {
	if d.frozen {
		d.queued = append(d.queued, func() { d.Receive(from, msg) })
		return
	}
	d.Group.Receive(from.Node, msg.(*quorumpb.Envelope))
}
func (d *diary) Lead(bool)      {}
func (d *diary) Follow()        {}
func (d *diary) Unbroken() bool { return false }
func (d *diary) Failed(error)   {}

func (d *diary) StrandsReaders() bool        { return d.strands }
func (d *diary) TwinRebuiltAt() int64        { return 0 }
func (d *diary) ReplacedAt() int64           { return 0 }
func (d *diary) RebuiltAt() int64            { return 0 }
func (d *diary) Standing() quorumpb.Standing { return quorumpb.Standing_STANDING_PAIRED }

func (d *diary) Crossed(after uint64, _ int64, unapplied [][]byte) bool {
	return len(unapplied) == 0 && (!d.cutOff || d.lastAt <= after)
}

func (d *diary) Verdict() quorumpb.Verdict {
	if d.admitted || d.Life().Cause == quorumpb.Cause_CAUSE_OVERRIDDEN {
		return quorumpb.Verdict_VERDICT_ADMITTED
	}
	return quorumpb.Verdict_VERDICT_NONE
}

func (d *diary) Restore([]byte) error {
	d.entries = nil
	d.lastAt = 0
	return nil
}

func (d *diary) Apply(c Committed) error {
	d.entries = append(d.entries, string(c.Data))
	d.lastAt = c.Index
	return nil
}

func (d *diary) tick() {
	if !d.frozen {
		d.Tick(1)
	}
}

// synced returns a copy of what a power cut would leave on the disk.
func (d *diary) synced() *vfs.MemFS { return d.disk.CrashClone(vfs.CrashCloneCfg{}) }

type trio struct {
	*actortest.World
	t       testing.TB
	a, b, c *diary
}

func newTrio(t testing.TB, seed uint64) *trio {
	fresh := func(name string) *diary { return &diary{name: name, disk: vfs.NewCrashableMem()} }
	w := &trio{actortest.NewWorld(seed), t, fresh("a"), fresh("b"), fresh("c")}
	w.start(w.a, w.b, w.c)
	w.write("first")
	w.wantEverywhere("first")
	return w
}

func (w *trio) running() []*diary {
	return slices.DeleteFunc([]*diary{w.a, w.b, w.c}, func(d *diary) bool { return d.Group == nil })
}

func (w *trio) start(diaries ...*diary) {
	for _, d := range diaries {
		log, snapshot, err := wal.Open(d.disk, "/log/0", wal.Limits{SegmentBytes: 512})
		if err == nil {
			d.Group, err = Replay(log, snapshot, d)
		}
		if err != nil {
			w.t.Fatal(err)
		}
		w.World.Start(actor.Addr{Node: d.name}, func(env actor.Env) actor.Actor {
			names := []string{"a", "b", "c"}
			d.Start(slowDisk{env, d}, Host{Mark: d.mark[:]}, d, plan.Shard{Nodes: names, Founders: names})
			actor.OnBeat(env, timing.Beat, d.tick)
			return d
		})
	}
}

// cutPower stops replicas, and drops what they had not synced.
func (w *trio) cutPower(diaries ...*diary) {
	for _, d := range diaries {
		w.Kill(actor.Addr{Node: d.name})
		d.Group, d.disk = nil, d.synced()
		clear(d.mark[:])
	}
}

func (w *trio) leader() *diary {
	for _, d := range w.running() {
		if d.CanPropose() {
			return d
		}
	}
	return nil
}

// write returns the moment that an entry is committed.
func (w *trio) write(entry string) {
	w.t.Helper()
	if !w.RunUntil(time.Minute, func() bool { return w.leader() != nil }) {
		w.t.Fatalf("no leader to write %q", entry)
	}
	d := w.leader()
	d.Propose([]byte(entry))
	if !w.RunUntil(time.Minute, func() bool { return slices.Contains(d.entries, entry) }) {
		w.t.Fatalf("%q was not committed", entry)
	}
}

func (w *trio) wantEverywhere(entries ...string) {
	w.t.Helper()
	amiss := func(d *diary) bool {
		return !slices.Equal(d.entries, entries) || !d.Status().Voter || len(d.roster) != plan.Copies || d.Leader() == ""
	}
	if !w.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.running(), amiss) }) {
		w.t.Fatalf("a has %q, b %q and c %q, not %q", w.a.entries, w.b.entries, w.c.entries, entries)
	}
}

func eachSeed(t *testing.T, script func(*trio)) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { script(newTrio(t, seed)) })
	}
}

// strandMajority leaves b and c running, neither with the entry that a and b acknowledged.
func (w *trio) strandMajority() {
	w.cutPower(w.c)
	old := w.b.synced()
	w.write("acknowledged")
	w.cutPower(w.a, w.b)
	w.b.disk = old
	w.start(w.b, w.c)
	if w.RunUntil(30*time.Second, func() bool { return w.leader() != nil }) {
		w.t.Fatal("b and c elected a leader")
	}
}

func TestAStaleMajorityWaitsForTheMissingDisk(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.strandMajority()
		if !slices.Contains(slices.Concat(w.b.Status().WaitingFor, w.c.Status().WaitingFor), "a") {
			w.t.Fatalf("nobody says that a is awaited: %+v, %+v", w.b.Status(), w.c.Status())
		}
		w.start(w.a)
		w.wantEverywhere("first", "acknowledged")
	})
}

func TestAnAbandonedReplicaReturnsWithoutWhatOnlyItHad(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.strandMajority()
		w.b.Abandon([]string{"a"}, nil)
		w.c.Abandon([]string{"a"}, nil)
		w.write("after")
		w.start(w.a)
		w.wantEverywhere("first", "after")
	})
}

// The stray has the only copy of an acknowledged entry. No leader needs it, so it must speak for itself.
func TestWhatOnlyALeftOverOverrideHoldsIsNotGivenUpUnasked(t *testing.T) {
	eachSeed(t, func(w *trio) {
		stray := w.leaveAnOverrideOver()
		stray.SetWish(plan.Shard{Nodes: []string{"a", "b", "c"}})
		if w.Run(time.Minute); !slices.Contains(stray.entries, "alone again") {
			w.t.Fatal("the entry is in no log, and no operator gave it up")
		}
		if got := stray.Status().EarlierHistories; !slices.Equal(got, []string{w.leader().name}) {
			w.t.Fatalf("the stray says that %v lead the log without it", got)
		}
	})
}

func TestALeftOverOverrideRetiresOnAnEmptyDisk(t *testing.T) {
	eachSeed(t, func(w *trio) {
		stray := w.leaveAnOverrideOver()
		w.cutPower(stray)
		stray.disk = vfs.NewCrashableMem()
		w.start(stray)
		if !w.RunUntil(time.Minute, func() bool { return stray.Status().Retired }) {
			w.t.Fatalf("the stray still waits: %+v", stray.Status())
		}
		w.wantEverywhere("first", "after")
	})
}

// The others had taken c out of the log while it was down, so they elect a leader before they hear of it.
func TestAbandonedNodesFoundNoSecondLogBesideOneThatTheyHadDropped(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.cutPower(w.c)
		d := &diary{name: "d", disk: vfs.NewCrashableMem()}
		w.start(d)
		others := []*diary{w.a, w.b, d}
		for _, d := range others {
			d.SetWish(plan.Shard{Nodes: []string{"a", "b", "d"}})
		}
		w.Run(10 * time.Second)
		w.cutPower(others...)
		w.start(w.c)
		w.c.Abandon([]string{"a", "b", "d"}, nil)
		w.write("alone")
		w.Lose = func(from, to actor.Addr, _ proto.Message) bool { return from.Node == "c" || to.Node == "c" }
		w.start(others...)
		w.Run(3 * time.Second)
		w.Lose = nil
		for _, d := range append(others, w.c) {
			d.SetWish(plan.Shard{Nodes: []string{"a", "b", "c", "d"}})
		}
		if w.Run(time.Minute); w.a.Leader() != w.c.Leader() {
			w.t.Errorf("%q and %q both lead", w.a.Leader(), w.c.Leader())
		}
	})
}

// The override's disk has the last copy of an entry from before the fork.
func TestAnOverrideKeepsWhatTheLogThatOutlivedItHasLost(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.settle()
		w.cutPower(w.c)
		oldA, oldB := w.a.synced(), w.b.synced()
		w.write("acknowledged")
		w.cutPower(w.a, w.b)
		w.start(w.a)
		w.a.Abandon([]string{"b", "c"}, nil)
		w.Run(3 * time.Second)
		w.cutPower(w.a)
		override := w.a.disk
		w.a.disk, w.b.disk = oldA, oldB
		w.start(w.a, w.b, w.c)
		w.wantEverywhere("first", "settled")
		w.b.admitted, w.c.admitted = true, true
		w.cutPower(w.a)
		w.a.disk = override
		w.a.cutOff = true
		w.start(w.a)
		if w.Run(10 * time.Second); !slices.Contains(w.a.entries, "acknowledged") {
			w.t.Fatal("the entry is in no log, and no operator gave it up")
		}
	})
}

// leaveAnOverrideOver returns a newcomer that has a copy of a second override, beside the first log, which runs again.
func (w *trio) leaveAnOverrideOver() *diary {
	w.cutPower(w.b, w.c)
	before := w.a.synced()
	for _, entry := range []string{"alone", "alone again"} {
		w.cutPower(w.a)
		w.start(w.a)
		w.a.Abandon([]string{"b", "c"}, nil)
		w.write(entry)
	}
	stray := &diary{name: "d", disk: vfs.NewCrashableMem()}
	w.start(stray)
	for _, d := range []*diary{w.a, stray} {
		d.SetWish(plan.Shard{Nodes: []string{"a", "b", "d"}})
	}
	w.Run(5 * time.Second)
	w.cutPower(w.a)
	w.a.disk = before
	w.Run(5 * time.Second)
	w.start(w.a, w.b, w.c)
	w.write("after")
	if w.Run(10 * time.Second); !slices.Contains(stray.entries, "alone again") {
		w.t.Fatalf("a replica that the plan wants has %q", stray.entries)
	}
	return stray
}

// The word used to stand for its full time, so the next election did without a
// node that had rejoined, and without what it had acknowledged since.
func TestAnAbandonedReplicaThatHasRejoinedIsWaitedForAgain(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.strandMajority()
		w.b.Abandon([]string{"a"}, nil)
		w.c.Abandon([]string{"a"}, nil)
		w.write("after")
		w.start(w.a)
		w.wantEverywhere("first", "after")
		w.Run(time.Second)
		w.cutPower(w.a, w.c)
		w.c.disk = vfs.NewCrashableMem()
		w.start(w.c)
		w.Run(2 * time.Second) // for b to notice, if it led
		if w.RunUntil(30*time.Second, func() bool { return w.leader() != nil }) {
			w.t.Fatal("b and c elected a leader")
		}
		w.start(w.a)
		w.wantEverywhere("first", "after")
	})
}

// A roster of two nodes is never "everyone": see NO_SEAT in models/restart.pml.
func TestTwoVotersLeftByAnOverrideOutliveOneRestartButNotTwo(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.strandMajority()
		w.b.Abandon([]string{"a"}, nil)
		w.c.Abandon([]string{"a"}, nil)
		w.write("after")
		w.Run(timing.Restart)
		w.cutPower(w.b)
		w.start(w.b)
		w.Run(5 * time.Second)
		w.write("later")
		w.cutPower(w.b, w.c)
		w.start(w.b, w.c)
		if w.RunUntil(30*time.Second, func() bool { return w.leader() != nil }) {
			w.t.Fatal("b and c elected a leader")
		}
		w.start(w.a)
		w.wantEverywhere("first", "after", "later")
	})
}

// For a moment both of its IDs are voters, and the other two are then no quorum.
func TestAReplicaThatDiesAgainAsItIsAdmittedIsNotMissed(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.cutPower(w.c)
		w.write("second")
		w.start(w.c)
		if !w.RunUntil(time.Minute, func() bool { return len(w.leader().Status().Voters) == 4 }) {
			w.t.Fatal("there never were four voters")
		}
		w.cutPower(w.c)
		w.Run(5 * time.Second)
		w.write("third")
		if voters := w.leader().Status().Voters; len(voters) != plan.Copies {
			w.t.Fatalf("the voters are %v", voters)
		}
		w.start(w.c)
		w.wantEverywhere("first", "second", "third")
	})
}

func TestPowerLossEverywhereAndOneEmptyDiskLoseNothing(t *testing.T) {
	eachSeed(t, func(w *trio) {
		w.write("acknowledged")
		leader := w.leader()
		w.cutPower(w.a, w.b, w.c)
		leader.disk = vfs.NewCrashableMem()
		w.start(w.a, w.b, w.c)
		w.wantEverywhere("first", "acknowledged")
	})
}

// An override makes its abandoned replicas delete their logs. If the sole voter's
// disk went back before they had caught up, nobody could win, and nobody said why.
func TestEntriesThatEveryDiskHasLostAreGivenUpOnlyOnAnOperatorsWord(t *testing.T) {
	eachSeed(t, func(w *trio) {
		old := w.a.synced()
		w.write("acknowledged")
		w.Run(time.Second)
		w.cutPower(w.a)
		w.write("abandoned")
		w.Run(time.Second)
		w.cutPower(w.b, w.c)
		w.start(w.a)
		w.a.Abandon([]string{"b", "c"}, nil)
		w.write("alone")
		w.a.SetWish(plan.Shard{Nodes: []string{"a"}}) // so that they hear of it, and are not admitted
		w.start(w.b, w.c)
		w.Run(time.Second)
		w.cutPower(w.a)
		w.a.disk = old
		w.start(w.a)
		lost := func(d *diary) bool { return d.Status().LostEntries }
		if w.RunUntil(time.Minute, func() bool { return w.leader() != nil }) || !slices.ContainsFunc(w.running(), lost) {
			w.t.Fatalf("no wait for lost entries: %+v, %+v, %+v", w.a.Status(), w.b.Status(), w.c.Status())
		}
		for _, d := range w.running() {
			d.AbandonLostEntries(nil)
		}
		w.write("after")
		w.wantEverywhere("first", "after")
		if slices.ContainsFunc(w.running(), lost) {
			w.t.Fatal("entries are still said to be lost")
		}
	})
}

func TestAReplicaThatIsAheadAloneWaitsForItsReadersOrAnOperator(t *testing.T) {
	for name, release := range map[string]func(*diary){
		"readers":  func(d *diary) { d.strands = false },
		"operator": func(d *diary) { d.AbandonLostEntries(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTrio(t, 1)
			w.cutPower(w.c)
			w.write("second")
			w.Run(time.Second)
			w.cutPower(w.a, w.b)
			w.start(w.a, w.b, w.c)
			w.wantEverywhere("first", "second")

			w.a.strands, w.b.strands, w.c.strands = true, true, true
			w.Run(time.Second)
			oldB, oldC := w.b.synced(), w.c.synced()
			w.write("acknowledged")
			w.write("last") // its disk then says that the one before is committed
			w.Run(time.Second)
			w.cutPower(w.a, w.b, w.c)
			w.b.disk, w.c.disk = oldB, oldC
			w.start(w.a, w.b, w.c)
			if w.RunUntil(30*time.Second, func() bool { return w.leader() != nil }) || !w.a.Status().AheadAlone {
				t.Fatalf("no wait for the readers: %+v", w.a.Status())
			}
			release(w.a)
			w.wantEverywhere("first", "second", "acknowledged", "last")
			if overrides, _ := w.a.Overrides(); overrides > 0 || w.a.Status().AheadAlone {
				t.Fatalf("%d overrides, and %+v", overrides, w.a.Status())
			}
		})
	}
}

// The ranges report only to the plan's replicas. One that the plan has dropped may never hear them, so it waits only if it is ahead of most.
func TestAReplicaThatThePlanHasDroppedWaitsForItsReadersOnlyIfItIsAheadAlone(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		w := newTrio(t, 1)
		w.a.strands, w.b.strands, w.c.strands = true, true, true
		w.Run(time.Second)
		oldB, oldC := w.b.synced(), w.c.synced()
		w.write("acknowledged")
		w.write("last") // its disk then says that the one before is committed
		w.Run(time.Second)
		w.cutPower(w.a, w.b, w.c)
		if ahead {
			w.b.disk, w.c.disk = oldB, oldC
		}
		w.start(w.a, w.b, w.c)
		for _, d := range w.running() {
			d.SetWish(plan.Shard{Nodes: []string{"b", "c", "d"}})
		}
		if led := w.RunUntil(30*time.Second, func() bool { return w.leader() != nil }); led == ahead || w.a.Status().AheadAlone != ahead {
			t.Errorf("ahead: %t, has a leader: %t, and %+v", ahead, led, w.a.Status())
		}
	}
}

// All three may have been left on their later disks in a restore.
func TestReplicasThatAreLevelWaitForTheirReadersToo(t *testing.T) {
	w := newTrio(t, 1)
	w.a.strands, w.b.strands, w.c.strands = true, true, true
	w.cutPower(w.a, w.b, w.c)
	w.start(w.a, w.b, w.c)
	if w.RunUntil(30*time.Second, func() bool { return w.leader() != nil }) {
		t.Fatal("no wait for the readers")
	}
	w.a.strands, w.b.strands, w.c.strands = false, false, false
	w.write("second")
	w.wantEverywhere("first", "second")
}

func TestVotersThatAreRunningElectALeaderWithoutTheirReaders(t *testing.T) {
	w := newTrio(t, 1)
	w.a.strands, w.b.strands, w.c.strands = true, true, true
	lost := w.leader()
	w.cutPower(lost)
	w.write("second")
	w.start(lost)
	w.wantEverywhere("first", "second")
}

func TestTrimmedSegmentsAreDeletedSlowlyUnlessTheDiskIsLow(t *testing.T) {
	w := newTrio(t, 1)
	for range 40 {
		w.write(strings.Repeat("x", 512))
		w.Run(timing.Beat)
	}
	d := w.leader()
	files := d.files
	w.Run(time.Second)
	before := files()
	if !d.Trim(d.TrimPoint(), func(io.Writer) error { return nil }, func() {}) {
		t.Fatal("not trimmed")
	}
	w.Run(10 * timing.Heartbeat)
	if gone := before - files(); gone < 5 || gone > 10 {
		t.Fatalf("%d of %d files went in ten sweeps", gone, before)
	}
	d.SetDiskLow(true)
	if w.Run(2 * timing.Heartbeat); files() > 3 {
		t.Fatalf("%d files are left on a disk that is low", files())
	}
}

// files counts the log's files, but for the empty one whose name is its secret.
func (d *diary) files() int {
	names, _ := d.disk.List("/log/0")
	return len(slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "secret-") }))
}

// A retired replica is closed and never opened again, so its segments used to stay for good.
func TestARetiredReplicaLeavesNoSegments(t *testing.T) {
	w := newTrio(t, 1)
	for range 40 {
		w.write(strings.Repeat("x", 512))
		w.Run(timing.Beat)
	}
	d := &diary{name: "d", disk: vfs.NewCrashableMem()}
	w.start(d)
	for _, each := range append(w.running(), d) {
		each.SetWish(plan.Shard{Nodes: []string{"a", "b", "d"}})
	}
	if !w.RunUntil(time.Minute, func() bool { return w.c.Status().Retired }) {
		t.Fatal("it never retired")
	}
	w.c.Stop(io.EOF)
	w.Run(time.Second)
	if w.c.files() > 2 {
		t.Fatalf("it retired with %d files", w.c.files())
	}
}

func TestAVoterThatWasCutOffCatchesUpWithRestsUnlessTheLogNeedsIt(t *testing.T) {
	catchUpTime := func(needed bool) time.Duration {
		w := newTrio(t, 1)
		w.write("first")
		w.Run(time.Second)
		apart := w.c
		w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
			return (from.Node == apart.name) != (to.Node == apart.name)
		}
		for i := range 24 {
			w.write(fmt.Sprint(i, strings.Repeat("x", maxMessageBytes)))
		}
		w.Run(2 * timing.Stuck)
		if apart = new(diary); needed {
			apart = w.b
			w.leader().peers[w.b.id].heard = 0
		}
		w.RunUntil(time.Minute, func() bool { return len(w.c.entries) > 2 })
		began := w.Uptime()
		if !w.RunUntil(timing.Stuck, func() bool { return len(w.c.entries) == len(w.a.entries) }) {
			t.Fatalf("it has only %d entries", len(w.c.entries))
		}
		return w.Uptime() - began
	}
	if spare, needed := catchUpTime(false), catchUpTime(true); spare < needed*3/2 {
		t.Errorf("it took %v, and %v when the log had no majority without it", spare, needed)
	}
}

func TestAMoveAndARepairCopyTheLogWithRestsWhileTheyGain(t *testing.T) {
	copyTime := func(lose, gains bool) time.Duration {
		w := newTrio(t, 1)
		for i := range 24 {
			w.write(fmt.Sprint(i, strings.Repeat("x", maxMessageBytes)))
		}
		w.Run(time.Second)
		if lose {
			w.cutPower(w.c)
			w.Run(timing.Silence)
		}
		d := &diary{name: "d", disk: vfs.NewCrashableMem()}
		w.start(d)
		for _, each := range append(w.running(), d) {
			each.SetWish(plan.Shard{Nodes: []string{"a", "b", "d"}})
		}
		w.RunUntil(time.Minute, func() bool { return len(d.entries) > 1 })
		if !gains {
			w.leader().peers[d.id].began = w.Uptime() - 2*timing.Restart
		}
		began, took := w.Uptime(), time.Minute
		if w.RunUntil(timing.Stuck, func() bool { return len(d.entries) == 25 }) {
			took = w.Uptime() - began
		}
		if !w.RunUntil(time.Minute, func() bool { return d.Status().Voter }) {
			t.Fatal("the copy never got its vote")
		}
		return took
	}
	for _, lose := range []bool{false, true} {
		if rested, hurried := copyTime(lose, true), copyTime(lose, false); rested < hurried*3/2 || rested > timing.Stuck {
			t.Errorf("a voter is lost: %t; the copy took %v, and %v once it had long failed to gain", lose, rested, hurried)
		}
	}
}
