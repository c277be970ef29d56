package checkpoint

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	pb "github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// steadyRig has run long enough for its logs to be trimmed, with a and b the
// replicas of every range and c the keeper.
func steadyRig(t testing.TB, seed uint64) *rig {
	g := newRig(t, actortest.NewWorld(seed), event.East, "abcdef")
	g.Run(4 * interval)
	g.settle(interval)
	return g
}

// traffic counts, from now on, the messages between nodes and the bytes fetched.
func (g *rig) traffic() (messages, fetched *int) {
	messages, fetched = new(int), new(int)
	g.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		*messages++
		if m, ok := msg.(*pb.Fetched); ok {
			*fetched += len(slices.Concat(m.Parts...))
		}
		return false
	}
	return messages, fetched
}

func TestANewClusterStartsAtOnce(t *testing.T) {
	g := newRig(t, actortest.NewWorld(1), event.East, "abc")
	g.settle(5 * time.Second)
}

func TestVerifyingWaitsForTheLoadsButNotForEver(t *testing.T) {
	g := steadyRig(t, 1)
	n := g.node("a")
	n.neverLoads = true
	n.restartOn(n.disk)
	if g.Run(timing.Restart - time.Second); n.manager.verified {
		t.Error("the store was verified while the ranges loaded")
	}
	if g.Run(2 * time.Second); !n.manager.verified {
		t.Error("it was not verified")
	}
}

// The keeper is back on a disk from before a rebuild, and its log replica strands both of the others.
func TestAReplicaKeepsItsCheckpointOverAnOlderOneThatNobodyRuns(t *testing.T) {
	g := steadyRig(t, 1)
	keeper, old := g.node("c"), vfs.NewCrashableMem()
	if _, err := vfs.Clone(keeper.disk, old, "/", "/"); err != nil {
		t.Fatal(err)
	}
	g.incarnation++
	g.Run(4 * interval)
	keeper.kill()
	for _, n := range []*node{g.node("a"), g.node("b")} {
		for r, h := range n.manager.holdings {
			delete(n.running, event.Range(r))
			n.Tell(n.addr(actor.Checkpoints), Lost{Range: h.id, Attempt: h.attempt, At: h.saved.At})
		}
	}
	keeper.restartOn(old)
	g.settle(4 * interval)
}

func TestAKeeperFetchesOnlyWhatIsNew(t *testing.T) {
	g := steadyRig(t, 1)
	messages, fetched := g.traffic()
	const rounds = 6
	keeper, seen := g.node("c"), map[window.PieceID]bool{}
	source := g.node(keeper.manager.holding(0).source.Node)
	note := func(n *node) {
		for _, report := range n.reports {
			for _, p := range report.Saved.Pieces {
				seen[p.ID] = true
			}
		}
	}
	note(keeper)
	had := len(seen)
	g.RunUntil(rounds*interval, func() bool { note(source); return false })
	g.settle(time.Second)
	if limit := (len(seen) - had) * g.pieceBytes; *fetched > limit || *messages > (rounds+1)*6 {
		t.Errorf("fetched %d bytes (limit %d) in %d messages", *fetched, limit, *messages)
	}
}

func TestCheckpointsComeWithinTheInterval(t *testing.T) {
	g := steadyRig(t, 1)
	if g.RunUntil(10*interval, func() bool { return !g.settled() }) {
		t.Error("a checkpoint grew older than the interval")
	}
}

// An overload starts every node's round at once. If they stayed in step, the next
// overload would find both replicas of a range at the end of their interval.
func TestReplicasTakeTurnsAgainAfterAnOverload(t *testing.T) {
	const slowRound = 5 * time.Second
	for seed := range uint64(8) {
		g := newRig(t, actortest.NewWorld(seed), event.East, "abc")
		g.Run(2*interval + time.Duration(g.Rand.Int64N(int64(interval))))
		for _, n := range g.nodes {
			n.manager.writer.lastRound = 0
			n.Tell(n.addr(actor.Checkpoints), Behind{})
		}
		g.Run(3 * interval / 2)
		a, b := g.node("a"), g.node("b")
		rounds := map[event.Millis]bool{}
		if g.RunUntil(14*interval, func() bool {
			rounds[a.reports[0].SavedAt] = true
			age := g.Now() - max(a.reports[0].SavedAt, b.reports[0].SavedAt)
			return age > event.Millis((interval - slowRound).Milliseconds())
		}) {
			t.Errorf("seed %d: a round of %v would have ended too late", seed, slowRound)
		}
		if len(rounds) > 16 {
			t.Errorf("seed %d: %d checkpoints in 14 intervals", seed, len(rounds))
		}
	}
}

func TestAKeeperOutlivesItsSource(t *testing.T) {
	g := steadyRig(t, 1)
	keeper := g.node("c")
	g.node(keeper.manager.holding(0).source.Node).kill()
	died := g.Now()
	if !g.RunUntil(4*interval, func() bool { return keeper.reports[0].Saved.At.Least() > died }) {
		t.Error("the keeper didn't turn to the other replica")
	}
}

func TestLargePiecesCrossALossyLink(t *testing.T) {
	g := newRig(t, actortest.NewWorld(1), event.East, "abcd")
	g.pieceBytes, g.protected = 2*fetchBytes+16, false
	g.settle(interval)
	g.Lose = func(_, _ actor.Addr, _ proto.Message) bool { return g.Rand.IntN(20) == 0 }
	g.place("dbc")
	g.settle(8 * interval)
}

func TestMovesSurviveADeathAtEveryStep(t *testing.T) {
	for _, target := range []string{"dbc", "acb", "dea", "def"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			for step, reached := 0, true; reached; step++ {
				g := steadyRig(t, uint64(step))
				victim, left := g.nodes[g.Rand.IntN(len(g.nodes))], step
				g.Lose = func(from, to actor.Addr, _ proto.Message) bool {
					if left >= 0 {
						victim = g.node([]string{from.Node, to.Node}[step%2])
					}
					left--
					return false
				}
				g.place(target)
				g.RunUntil(5*time.Second, func() bool { return left < 0 })
				reached = left < 0 && step < 60
				victim.kill()
				g.Run(time.Duration(step%3) * interval)
				victim.start()
				g.settle(4 * interval)
			}
		})
	}
}

func TestAMoveTakesSeconds(t *testing.T) {
	g := steadyRig(t, 1)
	g.place("dbc")
	g.settle(6 * time.Second)
}

func TestNoCopyIsDroppedOnTheWordOfAnOlderPlan(t *testing.T) {
	g := steadyRig(t, 1)
	g.place("abc")
	// c, d and both replicas hold copies; then c and d each hear that the other is the keeper.
	g.node("d").tell(plan.View{Local: g.nextPlan("abd")})
	g.Run(interval)
	g.view.Local = g.nextPlan("abd")
	g.node("c").tell(g.view)
	g.Run(3 * interval)
	if g.node("c").reports[0].Saved == nil {
		t.Fatal("c dropped its copy, though a and b still follow a plan that counts on it")
	}
	g.place("abd")
	g.settle(interval)
}

func TestALeaverWaitsForThreeCopies(t *testing.T) {
	g := steadyRig(t, 1)
	g.node("d").full = true
	g.place("dbc")
	g.Run(4 * interval)
	if a := g.node("a"); a.reports[0].Saved == nil || a.running[0] == nil {
		t.Fatal("a stopped before d had a copy")
	}
	g.node("d").full = false
	g.settle(2 * interval)
}

func TestLeaversDoNotCountOnEachOther(t *testing.T) {
	g := steadyRig(t, 1)
	g.place("dbc")
	g.RunUntil(interval, func() bool { return g.node("d").reports[0].Saved != nil })
	a, d := g.node("a"), g.node("d")
	g.node("e").full = true
	g.place("ebc")
	// Each is asked by the other, as a stale plan would have it.
	for _, n := range []*node{a, d} {
		stale := *g.view.Local
		stale.Ranges = g.nextPlan(map[*node]string{a: "dbc", d: "abc"}[n]).Ranges
		n.tell(plan.View{Local: &stale})
	}
	if g.Run(2 * interval); a.reports[0].Saved == nil || d.reports[0].Saved == nil {
		t.Fatal("a copy was dropped on the word of a node that is leaving too")
	}
}

func TestAKeeperNeverStepsBack(t *testing.T) {
	g := steadyRig(t, 1)
	keeper := g.node("c")
	for _, n := range g.nodes[:2] {
		n.full = n.name != keeper.manager.holding(0).source.Node
	}
	g.Run(2 * interval)
	g.node(keeper.manager.holding(0).source.Node).kill()
	before := keeper.reports[0].Saved
	if g.Run(4 * interval); keeper.reports[0].Saved != before {
		t.Fatal("the keeper took an older checkpoint")
	}
}

func TestAheadInOneShardIsNotEnough(t *testing.T) {
	h := holding{saved: &Manifest{At: Positions{{Closed: 5}, {Closed: 5}}}}
	mixed := &Manifest{At: Positions{{Closed: 9}, {Closed: 4}}}
	if h.improvedBy(mixed) {
		t.Error("the second shard may already be trimmed to 5 on this node's word")
	}
	if h.damaged = true; !h.improvedBy(mixed) {
		t.Error("any whole checkpoint is better than a damaged one")
	}
}

func TestAFullDiskReportsNothingSaved(t *testing.T) {
	g := steadyRig(t, 1)
	a := g.node("a")
	before := a.reports[0].Saved
	a.full = true
	g.Run(4 * interval)
	if a.reports[0].Saved != before {
		t.Fatal("a reported a checkpoint that it couldn't write")
	}
	a.full = false
	g.settle(3 * interval)
}

func TestEmptyAndOldDisksAreRefilled(t *testing.T) {
	for _, name := range []string{"a", "c"} {
		g := steadyRig(t, 1)
		n := g.node(name)
		old := n.disk.CrashClone(vfs.CrashCloneCfg{})
		n.restartOn(vfs.NewCrashableMem())
		g.settle(2 * time.Second)
		g.Run(4 * interval)
		n.restartOn(old)
		g.settle(2 * time.Second)
	}
}

// damage flips a bit in the i-th piece of each of the node's checkpoints.
func (n *node) damage(i int) {
	n.protected = false
	s := n.manager.store
	for _, m := range s.held() {
		at, _ := s.find(m.Pieces[i].ID)
		flipBit(n.disk, s.path(at.pack.number, packSuffix), at.offset)
	}
}

func TestDamageIsFoundAndMended(t *testing.T) {
	for _, name := range []string{"a", "b", "c"} {
		g := steadyRig(t, 1)
		n := g.node(name)
		n.damage(2)
		if !g.RunUntil(2*interval, func() bool { return n.reports[0].Saved == nil }) {
			t.Fatalf("%s went on vouching for a damaged checkpoint", name)
		}
		if g.settle(2 * time.Second); g.audit() < plan.Copies {
			t.Errorf("%s wasn't mended", name)
		}
	}
}

// NEW6-3
func TestDamageToAnotherStoreHasEveryCheckpointReadAgain(t *testing.T) {
	for _, name := range []string{"a", "b", "c"} {
		g := steadyRig(t, 1)
		n := g.node(name)
		disk := n.manager.cfg.Scrubs
		n.damage(2)
		other := disk.NewReader()
		other.Found()
		other.Close()
		if !disk.Suspect() || !g.RunUntil(4*interval, func() bool { return !disk.Suspect() }) {
			t.Fatalf("%s's suspicion doesn't begin, or doesn't end", name)
		}
		s := n.manager.store
		if s.verify(); len(s.lacking(s.held()[0])) > 0 {
			t.Errorf("%s trusts its disk again with a damaged checkpoint", name)
		}
	}
}

func TestDamagedCopiesMendEachOther(t *testing.T) {
	g := steadyRig(t, 1)
	keeper := g.node("c")
	source := g.node(keeper.manager.holding(0).source.Node)
	for _, n := range g.nodes[:2] {
		if n != source {
			n.kill()
			n.disk = vfs.NewCrashableMem()
			defer g.settle(2 * interval)
			defer n.start()
		}
	}
	for i, n := range []*node{source, keeper} {
		n.damage(i)
		n.restartOn(n.disk)
	}
	if !g.RunUntil(interval, func() bool { return len(source.running) == testCluster.Ranges }) {
		t.Fatal("two copies with different damage should make a whole one")
	}
}

func TestCheckpointsAreFoundWhereThePlanDoesNotLook(t *testing.T) {
	g := steadyRig(t, 1)
	g.place("def")
	g.settle(interval)
}

func TestARegionIsRebuiltFromItsTwin(t *testing.T) {
	east := steadyRig(t, 1)
	west := newRig(t, east.World, event.West, "abc")
	west.view.Twin, west.protected = east.view.Local, false
	west.place("abc")
	for r := range west.trimmed {
		west.trimmed[r] = east.Now() - 60_000
	}
	if west.Run(2 * interval); len(west.node("a").running) > 0 {
		t.Fatal("took the twin's checkpoints without being told to rebuild")
	}
	west.rebuilding = true
	west.settle(3 * interval)
}

// A node that stops running a range, as a passive standby does, copies the checkpoints of the last node that it fetched from.
func TestANodeThatFetchedTheTwinsCheckpointGoesOnToCopyItsOwnRegions(t *testing.T) {
	for _, order := range []string{"acb", "bca"} {
		east := steadyRig(t, 1)
		west := newRig(t, east.World, event.West, "abc")
		west.view.Twin = east.view.Local
		west.protected = false
		west.rebuilding = true
		west.incarnation = 1
		for r := range west.trimmed {
			west.trimmed[r] = east.Now() - 60_000
		}
		west.place("abc")
		west.settle(3 * interval)
		west.place(order)
		west.Run(4 * interval)
		for r, report := range west.node(order[2:]).reports {
			if report.Saved.At[0].Incarnation != west.incarnation {
				t.Fatalf("%s keeps range %d at %v, in the twin's log", order[2:], r, report.Saved.At)
			}
		}
	}
}

func TestARebuildLoadsNoCheckpointFromBeforeItsStart(t *testing.T) {
	east := steadyRig(t, 1)
	west := newRig(t, east.World, event.West, "abc")
	west.view.Twin, west.protected, west.rebuilding = east.view.Local, false, true
	for r := range west.trimmed {
		west.trimmed[r] = east.Now()
	}
	west.place("abc")
	if west.settle(3 * interval); west.wasted > 0 {
		t.Errorf("%d loads were stranded", west.wasted)
	}
}

// The keeper's offer was too old to take, and yet kept the twin's from being considered.
func TestARebuildPassesOverAKeepersCheckpointOfTheOldLog(t *testing.T) {
	east := steadyRig(t, 1)
	west := newRig(t, east.World, event.West, "abc")
	west.view.Twin, west.protected, west.incarnation = east.view.Local, false, 1
	west.place("abc")
	west.settle(3 * interval)
	for _, n := range west.nodes {
		n.kill()
	}
	west.Run(2 * interval)
	west.rebuilding, west.incarnation = true, 2
	for r := range west.trimmed {
		west.trimmed[r] = east.Now() + 10_000
	}
	for _, name := range []string{"a", "b"} { // each has fetched the twin's as a head start
		west.node(name).restartOn(east.node(name).disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	west.node("c").start()
	west.settle(4 * interval)
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := steadyRig(t, seed)
			g.Lose = func(_, _ actor.Addr, _ proto.Message) bool { return g.Rand.IntN(10) == 0 }
			for range 40 {
				g.randomFault()
				g.Run(time.Duration(g.Rand.Int64N(int64(interval)) >> g.Rand.IntN(10)))
			}
			g.Lose = nil
			for _, n := range g.nodes {
				if n.full = false; n.manager == nil {
					n.start()
				}
				n.tell(g.view)
			}
			g.settle(5 * interval)
		})
	}
}

func (g *rig) randomFault() {
	switch n := g.nodes[g.Rand.IntN(len(g.nodes))]; {
	case n.manager == nil:
		n.start()
	case g.Rand.IntN(4) == 0:
		n.kill()
	case g.Rand.IntN(6) == 0:
		n.full = !n.full
	default: // a new plan, which only some hear of
		order := g.Rand.Perm(len(g.nodes))
		g.view.Local = g.nextPlan(g.nodes[order[0]].name + g.nodes[order[1]].name + g.nodes[order[2]].name)
		for _, n := range g.nodes {
			if g.Rand.IntN(4) > 0 {
				n.tell(g.view)
			}
		}
	}
}

func FuzzPeerMessages(f *testing.F) {
	kinds := []proto.Message{&pb.Ask{}, &pb.Offers{}, &pb.Fetch{}, &pb.Fetched{}}
	m := &pb.Manifest{Positions: []*pb.Manifest_Position{{ClosedMs: 1}, {}}, Pieces: []*pb.Manifest_Piece{{Id: make([]byte, 16), Size: 9}}}
	f.Add(uint8(0), must(proto.Marshal(&pb.Ask{Wanted: []uint32{0, 1 << 31}, Leaving: []*pb.Manifest{m}})))
	f.Add(uint8(1), must(proto.Marshal(&pb.Offers{Offers: []*pb.Offers_Offer{{}, {Manifest: m}}})))
	f.Add(uint8(2), must(proto.Marshal(&pb.Fetch{Parts: []*pb.Fetch_Part{{Piece: make([]byte, 16), Offset: -1, Length: 4}}})))
	f.Add(uint8(3), must(proto.Marshal(&pb.Fetched{Parts: [][]byte{{1}, nil}})))
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		forged := proto.Clone(kinds[int(kind)%len(kinds)])
		if proto.Unmarshal(data, forged) != nil {
			return
		}
		g := newRig(t, actortest.NewWorld(1), event.East, "abc")
		g.protected = false
		// Forge what the keeper sends and gets, under the real messages' numbers.
		g.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			kind := msg.ProtoReflect().Descriptor()
			if kind == forged.ProtoReflect().Descriptor() && (from.Node == "c" || to.Node == "c") {
				id := kind.Fields().ByNumber(1)
				value := msg.ProtoReflect().Get(id)
				proto.Reset(msg)
				proto.Merge(msg, forged)
				msg.ProtoReflect().Set(id, value)
			}
			return false
		}
		g.Run(interval)
	})
}
