package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestRegionsFindEachOtherFromOneAddress(t *testing.T) {
	t.Parallel()
	east, west := newTestRegion(t, event.East, 3), newTestRegion(t, event.West, 3)
	for _, n := range east.nodes {
		n.join = []string{east.nodes[2].addr}
	}
	east.hasTwin = true
	seed := east.nodes[1].addr
	west.tweak = func(cfg *Config) { cfg.Twin = []string{seed} }
	start(slices.Concat(east.nodes, west.nodes)...)
	knows := func(nodes []*testNode, twin *testRegion) func() bool {
		return func() bool {
			return !slices.ContainsFunc(nodes, func(n *testNode) bool {
				v := n.view.Load()
				return v == nil || v.Twin == nil || !sameStamp(stampOf(v.Twin), twin.nodes[0].local.latest().stamp)
			})
		}
	}
	east.await("init", func() bool {
		return refusal.ReasonOf(east.nodes[0].Init(t.Context(), east.name.String())) != refusal.Unavailable
	})
	east.await("east to know west", knows(east.nodes, west))
	east.await("west to know east", knows(west.nodes, east))
	west.awaitWhole(west.nodes...)
	if s := west.nodes[1].status(); s.Verdict != "healthy" || !s.Settled || s.Partial || len(s.Nodes) != 3 {
		t.Fatal(s)
	}

	// West is lost and starts again elsewhere, so its versions do too.
	stop(west.nodes...)
	for _, n := range west.nodes {
		n.wipe()
		n.addr = freeAddr(t)
	}
	for _, n := range west.nodes {
		n.join = []string{west.nodes[0].addr}
	}
	start(west.nodes...)
	west.await("the order to refill it", func() bool {
		east.nodes[2].PrepareRefill(t.Context())
		return west.nodes[0].plan().Version > 0
	})
	east.await("east to know the new west", knows(east.nodes, west))
}

func TestEachNodeCanLoseItsDisk(t *testing.T) {
	r := runningRegion(t, 3)
	lineage := r.nodes[0].plan().Lineage
	for _, n := range r.nodes {
		n.stop()
		n.wipe()
		n.join, n.etcd = []string{n.addr}, freeAddr(t) // only the planner's knock can find it
		start(n)
		r.awaitWhole(r.nodes...)
	}
	if r.nodes[0].plan().Lineage != lineage {
		t.Fatal("the region was founded again")
	}
}

func TestTheNewestPlanSurvivesTheLossOfEtcd(t *testing.T) {
	r := runningRegion(t, 3)
	rollBack := r.nodes[0].snapshot()
	start(r.prepare(r.nodes[0].addr))
	r.awaitWhole(r.nodes...)
	before := r.nodes[0].plan()

	stop(r.nodes...)
	rollBack()
	r.nodes[1].wipe()
	if err := os.WriteFile(filepath.Join(r.nodes[2].dir, cacheFile), []byte("damaged"), 0o644); err != nil {
		t.Fatal(err)
	}
	r.nodes[3].addr = freeAddr(t)
	start(r.nodes[3])
	r.await("the cached view", func() bool { return r.nodes[3].plan().Version == before.Version })
	if s := r.nodes[3].status(); s.Verdict != "unavailable" || !strings.Contains(s.String(), "no planner") {
		t.Fatal(s)
	}
	start(r.nodes[:3]...)
	r.awaitWhole(r.nodes...)
	if after := r.nodes[0].plan(); after.Lineage != before.Lineage || after.Version <= before.Version || after.Version > before.Version+4 {
		t.Fatalf("plan %d became %+v", before.Version, after)
	}
}

func TestADiskFromBeforeARebuildBringsNoPlanBack(t *testing.T) {
	for stale := range 3 { // one of them is the founder
		t.Run(fmt.Sprint(stale), func(t *testing.T) {
			r := runningRegion(t, 3)
			founders := slices.Clone(r.nodes)
			start(r.prepare(founders[0].addr), r.prepare(founders[0].addr))
			r.awaitWhole(r.nodes...)
			rollBack, old := founders[stale].snapshot(), founders[stale].plan()

			stop(r.nodes...)
			for _, n := range founders {
				n.wipe()
			}
			r.found(founders...)
			rebuilt := founders[0].plan()
			if rebuilt.Version >= old.Version {
				t.Fatalf("the old plan, %d, should look newer than %d", old.Version, rebuilt.Version)
			}

			stop(founders...)
			rollBack()
			start(founders...)
			r.awaitWhole(founders...)
			if after := founders[stale].plan(); after.Lineage != rebuilt.Lineage || len(after.Members) != 3 {
				t.Fatalf("the plan became %+v", after)
			}
		})
	}
}

func TestADiskFromBeforeARebuildAsksNodesThatItNeverKnew(t *testing.T) {
	r := runningRegion(t, 3)
	founders := slices.Clone(r.nodes)
	stale := founders[0]
	rollBack := stale.snapshot()
	stop(founders...)
	for _, n := range founders {
		n.wipe()
	}
	r.found(founders...)
	newcomers := []*testNode{r.prepare(stale.addr), r.prepare(stale.addr)}
	start(newcomers...)
	r.awaitWhole(r.nodes...)
	rebuilt := stale.plan()

	// The newcomers' calls give it a majority, though it has the address of neither.
	stop(r.nodes...)
	rollBack()
	start(stale, newcomers[0], newcomers[1])
	r.await("a planner", func() bool {
		_, inTouch := newcomers[0].knownPlanner()
		return inTouch && sameStamp(stampOf(stale.plan()), stampOf(newcomers[0].plan()))
	})
	if after := stale.plan(); after.Lineage != rebuilt.Lineage {
		t.Fatalf("the plan became %+v", after)
	}
}

func TestALateNodeBringsALaterPlan(t *testing.T) {
	r := runningRegion(t, 3)
	founders := slices.Clone(r.nodes)
	var rollBacks []func()
	for _, n := range founders {
		rollBacks = append(rollBacks, n.snapshot())
	}
	late, removed := r.prepare(founders[0].addr), r.prepare(founders[0].addr)
	start(late, removed)
	r.awaitWhole(r.nodes...)
	if err := late.Remove(t.Context(), &apiv1.RemoveNodeRequest{Name: removed.name}); err != nil { // which no planner could work out again
		t.Fatal(err)
	}
	r.awaitWhole(r.nodes[:4]...)
	before := late.plan()

	stop(r.nodes...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	start(founders...)
	r.awaitWhole(founders...)
	start(late)
	r.awaitWhole(r.nodes[:4]...)
	if after := founders[0].plan(); after.Version <= before.Version || !slices.Contains(after.Removed, removed.name) || !slices.EqualFunc(after.Ranges, before.Ranges, plan.Range.Equal) {
		t.Fatalf("plan %d became %+v", before.Version, after)
	}
}

func TestWipedNodesWaitForEverySeed(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 4)
	r.found(r.nodes...)
	lineage := r.nodes[0].plan().Lineage
	stop(r.nodes...)
	for _, n := range r.nodes[1:] {
		n.wipe()
	}
	r.nodes[1].join = []string{r.nodes[1].addr} // it sees nothing to wait for; the others tell it
	start(r.nodes[1:]...)
	r.await("the reason", func() bool { return strings.Contains(r.nodes[1].status().String(), "have not: "+r.nodes[0].addr) })
	start(r.nodes[0])
	r.awaitWhole(r.nodes...)
	if r.nodes[1].plan().Lineage != lineage {
		t.Fatal("the region was founded again")
	}
}

func TestAQuorumIsLostAndItsMembersReplaced(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 7)
	r.tweak = func(cfg *Config) { cfg.ReplaceAfter = 4 * time.Second }
	r.found(r.nodes...)
	var dead, alive []*testNode
	for _, n := range r.nodes {
		if n.etcdRole.Load().taken() && len(dead) < 2 {
			dead = append(dead, n)
		} else {
			alive = append(alive, n)
		}
	}
	stop(dead...)
	r.await("new coordinators", func() bool {
		return countMembers(alive[0].plan(), func(m plan.Member) bool { return m.Coordinator && !m.Down }) == 3 &&
			countMembers(alive[0].plan(), func(m plan.Member) bool { return m.Down }) == 2
	})
	r.awaitWhole(alive...)
	start(dead...)
	r.awaitWhole(r.nodes...)
}

func TestTwoGenerationsMerge(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 6)
	r.tweak = func(cfg *Config) { cfg.ReplaceAfter = 2 * time.Second }
	r.found(r.nodes...)
	stop(r.nodes...)
	for _, n := range r.nodes[:3] {
		r.sides.Store(n.addr, "left")
	}
	start(r.nodes...)
	for _, side := range [][]*testNode{r.nodes[:3], r.nodes[3:]} {
		r.await("a planner on this side", func() bool { return countMembers(side[0].plan(), func(m plan.Member) bool { return m.Down }) == 3 })
	}
	r.sides.Clear()
	r.awaitWhole(r.nodes...)
}

func TestAThirdThatWasCutOffDisplacesNeitherThePlannerNorItsPlan(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 9)
	r.tweak = func(cfg *Config) { cfg.ReplaceAfter = 2 * time.Second }
	r.found(r.nodes...)
	third := slices.DeleteFunc(slices.Clone(r.nodes), func(n *testNode) bool { return n.etcdRole.Load().taken() })[:3]
	stop(third...) // which ends their connections
	for _, n := range third {
		r.sides.Store(n.addr, "cut off")
	}
	start(third...)

	// The third's plan is marked, and made the later one.
	var generation uint64
	r.await("the third's own plan", func() bool {
		return slices.ContainsFunc(third, func(n *testNode) bool {
			own := n.term.Load()
			if own == nil || countMembers(n.plan(), func(m plan.Member) bool { return m.Down }) < 6 {
				return false
			}
			generation = own.planner.Generation.Nonce
			own.publishing.Lock()
			defer own.publishing.Unlock()
			marked := n.local.latest().plan.Successor()
			marked.Version += 1000
			marked.Removed = []string{"mark"}
			return own.publish(t.Context(), marked) == nil
		})
	})
	r.sides.Clear()
	r.awaitWhole(r.nodes...)
	if known, _ := third[0].knownPlanner(); known.GetGeneration().GetNonce() == generation {
		t.Error("the third's etcd has displaced the majority's")
	}
	if slices.Contains(third[0].plan().Removed, "mark") {
		t.Error("the region follows a plan that had most of it down")
	}
}

func TestGenerationsRankByWhoFoundedThem(t *testing.T) {
	rising := []*pb.Generation{{Version: 9, Minority: true}, {Version: 4, Minority: true}, {Version: 0}, {Version: 2}, {Version: 2, Nonce: 1}}
	for i := 1; i < len(rising); i++ {
		if compareGenerations(rising[i-1], rising[i]) >= 0 {
			t.Errorf("%v doesn't give way to %v", rising[i-1], rising[i])
		}
	}
}

func TestRemovingThePlanner(t *testing.T) {
	r := runningRegion(t, 4)
	leaving, others := split(r.nodes)
	rollBack := leaving.snapshot()
	if err := others[0].Remove(t.Context(), &apiv1.RemoveNodeRequest{Name: leaving.name}); err != nil {
		t.Fatal(err)
	}
	wantRemoved := func() {
		t.Helper()
		if err := <-leaving.exited; !errors.Is(err, ErrRemoved) {
			t.Fatal(err)
		}
		leaving.stop()
		r.awaitWhole(others...)
	}
	wantRemoved()
	rollBack()
	start(leaving)
	wantRemoved()

	for name, want := range map[string]refusal.Reason{leaving.name: "", others[0].name: refusal.Invalid, "nobody": refusal.Invalid} {
		if err := others[1].Remove(t.Context(), &apiv1.RemoveNodeRequest{Name: name}); refusal.ReasonOf(err) != want {
			t.Errorf("removing %s: %v", name, err)
		}
	}
	seen := others[1].plan().Version
	leaving.wipe()
	start(leaving)
	r.awaitWhole(r.nodes...)
	if err := others[1].Remove(t.Context(), &apiv1.RemoveNodeRequest{Name: leaving.name, PlanVersion: seen}); err == nil {
		t.Error("a late copy of the order removes the new node of that name")
	}
	if err := others[1].Remove(t.Context(), &apiv1.RemoveNodeRequest{Name: leaving.name, ExpiresMs: time.Now().UnixMilli()}); err == nil {
		t.Error("an order that has expired removes a node")
	}
}

func TestLeaveHandsOver(t *testing.T) {
	r := runningRegion(t, 3)
	leaving, others := split(r.nodes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := leaving.Leave(ctx); err != nil {
		t.Fatal(err)
	}
	if slices.ContainsFunc(leaving.plan().Ranges, func(g plan.Range) bool { return g.Replicas[0] == leaving.name }) {
		t.Fatal("it still publishes")
	}
	leaving.stop()
	r.awaitWhole(others...)
	if s := others[0].status(); s.Verdict != "degraded" || !strings.Contains(s.String(), "down: "+leaving.name) {
		t.Fatal(s)
	}
}

func TestLeaveWaitsForAPlannerButNotForGood(t *testing.T) {
	r := runningRegion(t, 3)
	planner, others := split(r.nodes)
	leaving := others[0]
	stop(planner, others[1])
	r.await("the planner to be lost", func() bool {
		p, _ := leaving.knownPlanner()
		return p == nil
	})
	ended, end := context.WithCancel(t.Context())
	end()
	if leaving.Leave(ended) == nil {
		t.Error("it gave up its handover as soon as it knew no planner")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := leaving.Leave(ctx); err != nil {
		t.Errorf("it kept waiting for a planner that cannot come: %v", err)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	r := runningRegion(t, 3)
	for want, tweak := range map[string]func(*Config){
		"other settings":    func(cfg *Config) { cfg.Cluster.MaxAge++ },
		"is in region east": func(cfg *Config) { cfg.Region = event.West },
	} {
		r.tweak = tweak
		n := r.prepare(r.nodes[0].addr)
		start(n)
		if err := <-n.exited; !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	r.tweak = func(cfg *Config) { cfg.Self.Name = r.nodes[1].name }
	namesake := r.prepare(r.nodes[0].addr)
	start(namesake)
	r.await("a namesake's refusal", func() bool { return strings.Contains(namesake.status().String(), "already running") })
	if _, err := New(r.nodes[0].config()); !strings.Contains(fmt.Sprint(err), "belongs to node east-1") {
		t.Fatalf("on another node's directory: %v", err)
	}
}

func TestASecondProcessWithARunningNodesNameExits(t *testing.T) {
	r := runningRegion(t, 3)
	founders := slices.Clone(r.nodes)
	planner, others := split(founders)
	r.tweak = func(cfg *Config) { cfg.Self.Name = others[0].name }
	second := r.prepare(planner.addr)
	start(second)
	r.await("its exit", func() bool { return len(second.exited) > 0 })
	if err := <-second.exited; !strings.Contains(fmt.Sprint(err), "already running at "+others[0].addr) {
		t.Fatal(err)
	}
	planner.awaitStatus("a second process named " + others[0].name)

	// One that takes a dead node's place is refused only for a moment.
	others[0].stop()
	others[0].addr = freeAddr(t)
	start(others[0])
	r.awaitWhole(founders...)
}

func TestANamesakeOfThePlannerExitsThoughItJoinsThroughAnother(t *testing.T) {
	r := runningRegion(t, 3)
	planner, others := split(r.nodes)
	r.tweak = func(cfg *Config) { cfg.Self.Name = planner.name }
	second := r.prepare(others[0].addr)
	start(second)
	r.await("its exit", func() bool { return len(second.exited) > 0 })
	if err := <-second.exited; !strings.Contains(fmt.Sprint(err), "already running at "+planner.addr) {
		t.Fatal(err)
	}
}

// As when a machine has been cloned. The real node later stalls for a moment.
func TestANamesakeDoesNotTakeTheNameOfANodeThatStalls(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 3)
	var stalled atomic.Value // a node's name
	r.tweak = func(cfg *Config) {
		name, report := cfg.Self.Name, cfg.Report
		cfg.Report = func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) {
			for stalled.Load() == name {
				time.Sleep(10 * time.Millisecond)
			}
			return report()
		}
	}
	r.found(r.nodes...)
	planner, others := split(r.nodes)
	first := others[0]
	r.tweak = func(cfg *Config) { cfg.Self.Name = first.name }
	second := r.prepare(planner.addr)
	start(second)
	exited := func() bool { return len(second.exited) > 0 }
	taken := func() bool {
		member, _ := planner.plan().Member(first.name)
		return member.PeerAddr == second.addr
	}
	r.await("the namesake's refusal", func() bool {
		return exited() || taken() || strings.Contains(second.status().String(), "already running")
	})
	time.Sleep(6 * time.Second) // in which it might give up
	stalled.Store(first.name)
	defer stalled.Store("")
	if r.await("the namesake's end, or its success", func() bool { return exited() || taken() }); taken() {
		t.Errorf("the second process has taken the name %s", first.name)
	}
}

func TestANodeThatCannotRunEtcdLetsAnotherFound(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 3)
	r.nodes[0].etcd = r.nodes[0].addr // taken
	start(r.nodes...)
	r.orderFounding()
	r.await("a plan", func() bool { return r.nodes[0].plan().Version > 0 })
}

func TestTheUsersOwnEtcd(t *testing.T) {
	t.Parallel()
	r := newTestRegion(t, event.East, 4)
	endpoint := freeAddr(t)
	r.tweak = func(cfg *Config) { cfg.EtcdListen, cfg.EtcdEndpoints = "", []string{endpoint} }
	etcd := startEtcd(t, endpoint)
	r.found(r.nodes...)
	lineage := r.nodes[0].plan().Lineage

	first, others := split(r.nodes)
	first.stop()
	r.awaitWhole(others...)

	etcd.Close()
	r.await("the planner to give up", func() bool { return strings.Contains(others[0].status().String(), "no planner") })
	startEtcd(t, endpoint) // and it is empty
	start(first)
	r.awaitWhole(r.nodes...)
	if first.plan().Lineage != lineage {
		t.Fatal("the region was founded again")
	}
}

func startEtcd(t *testing.T, endpoint string) *embed.Etcd {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	cfg.ListenClientUrls, cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: endpoint}}, []url.URL{{Scheme: "http", Host: freeAddr(t)}}
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = cfg.ListenClientUrls, cfg.ListenPeerUrls
	cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		select {
		case <-etcd.Server.StopNotify():
		default:
			etcd.Close()
		}
	})
	return etcd
}

func TestCallersOfStatusShareInspections(t *testing.T) {
	t.Parallel()
	const callers = 1000
	r := newTestRegion(t, event.East, 3)
	r.found(r.nodes...)
	statuses := make(chan *apiv1.Status)
	for range callers {
		go func() {
			status, _ := r.nodes[0].Status(t.Context())
			statuses <- status
		}()
	}
	distinct := map[*apiv1.Status]bool{}
	for range callers {
		distinct[<-statuses] = true
	}
	if len(distinct) > callers/2 || distinct[nil] {
		t.Errorf("%d callers caused %d inspections", callers, len(distinct))
	}
}

// The next node of a rolling restart is stopped as soon as this one is ready (OP-2552).
func TestARestartedNodeIsReadyOnlyOnceItVotesInEtcd(t *testing.T) {
	r := runningRegion(t, 3)
	_, others := split(r.nodes)
	restarted := others[0]
	restarted.stop()
	r.sides.Store(restarted.addr, "cut off")
	start(restarted)
	if restarted.AwaitsEtcdVote() == nil {
		t.Fatal("it has no etcd member, and is ready")
	}
	r.sides.Delete(restarted.addr)
	r.await("its vote", restarted.wasVoter.Load)
	if err := restarted.AwaitsEtcdVote(); err != nil {
		t.Fatal(err)
	}
	r.awaitWhole(r.nodes...)
}
