package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// wantGap requires both regions' logs to give their ranges a gap of the east that has a commit time.
func (w *twins) wantGap(at event.Millis, growing bool) {
	w.t.Helper()
	for _, region := range []event.Region{east, west} {
		list := w.leader(region).history.Extent().Integrity.Gaps
		if !slices.ContainsFunc(list, func(gap *apiv1.Gap) bool {
			return gap.Region == east.String() && gap.Growing == growing && gap.AfterMs < int64(at) && (growing || int64(at) <= gap.ThroughMs)
		}) {
			w.t.Fatalf("%s lists %v, and no gap that has %d with growing=%t", region, list, at, growing)
		}
	}
}

func TestAGapGrowsUntilTheAbandonedNodesAreHeard(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	for _, n := range w.abandoned {
		w.kill(n)
	}
	w.cut = false
	w.on(survivors, func() {
		for _, n := range slices.Concat(survivors, w.nodes[west]) {
			w.swap(n, n.disk)
		}
		w.place("c", "e")
		w.Run(time.Minute)
		w.wantGap(w.Now(), true)
	})
	returned := w.Now()
	w.apart = false
	w.restartAbandoned()
	w.awaitOneLog(w.survivor)
	w.Run(10 * time.Second)
	w.wantGap(returned, false)
}

func TestAGapEndsOnceItsNodesAreSaidToBeDestroyed(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	for _, n := range w.abandoned {
		w.kill(n)
	}
	w.cut = false
	w.on(survivors, func() {
		w.Run(time.Minute)
		w.wantGrowthUntilDestroyed(w.leader(east).Status().Unheard...)
	})
}

// wantGrowthUntilDestroyed requires a gap of the east to be growing for just those nodes, and to end on an operator's word.
func (w *twins) wantGrowthUntilDestroyed(nodes ...string) {
	w.t.Helper()
	said, leader := w.Now(), w.leader(east)
	w.wantGap(said, true)
	if got := leader.Status().Unheard; !slices.Equal(got, nodes) {
		w.t.Fatalf("the gap grows for %v, not %v", got, nodes)
	}
	leader.Receive(leader.env.Self(), &shardpb.Order{Id: 1, What: &shardpb.Order_Destroyed{Destroyed: &shardpb.Abandonment{Names: nodes}}})
	w.Run(5 * time.Second)
	w.wantGap(said, false)
}

func planOn(host string, members []string) *plan.Plan {
	p := &plan.Plan{Shards: []plan.Shard{{Nodes: members[:3], Founders: members[:3]}}}
	for _, name := range members {
		p.Members = append(p.Members, plan.Member{Name: name, PeerAddr: name + "." + host})
	}
	return p
}

// locate tells the running nodes that the east has those members, all on one host. The first three have its log.
func (w *twins) locate(host string, members ...string) {
	plans := [2]*plan.Plan{planOn(host, members), {Shards: []plan.Shard{{Nodes: names, Founders: names}}}}
	for _, n := range slices.Concat(w.nodes[:]...) {
		if n.Shard != nil {
			w.Tell(n.addr, &plan.View{Local: plans[n.addr.Region], Twin: plans[n.addr.Region.Twin()]})
		}
	}
}

func TestTheGapOfARebuildOrARestoreGrowsUnlessTheOldNodesAnswer(t *testing.T) {
	t.Parallel()
	rebuild := func(host string, members ...string) func(*twins) {
		return func(w *twins) {
			for i, n := range w.nodes[east] {
				w.kill(n)
				n.addr.Node, n.disk = members[i], vfs.NewMem()
			}
			w.startAll(east)
			w.locate(host, members...)
			w.refill(east)
		}
	}
	restore := func(host string) func(*twins) {
		return func(w *twins) {
			w.putBack(east, w.backUp(east))
			w.wipe(west)
			w.locate(host, names...)
			w.refill(west)
		}
	}
	for name, c := range map[string]struct {
		replace func(*twins)
		grows   bool
	}{
		"a rebuild in place":          {rebuild("old", names...), false},
		"a rebuild with one new node": {rebuild("old", "a", "b", "d"), false},
		"a rebuild under new names":   {rebuild("old", "d", "e", "f"), true},
		"a rebuild on other machines": {rebuild("new", names...), true},
		"a second rebuild on those":   {func(w *twins) { rebuild("new", names...)(w); rebuild("new", names...)(w) }, true},
		"a restore in place":          {restore("old"), false},
		"a restore on other machines": {restore("new"), true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			w.locate("old", names...)
			w.Run(2 * time.Second)
			replaced := w.Now()
			c.replace(w)
			if w.Run(time.Minute); c.grows {
				w.wantGrowthUntilDestroyed(names...)
			} else {
				w.wantGap(replaced+1000, false)
			}
		})
	}
}

// While d is out of reach, the abandoned log may have taken it in, and can then do without a.
func TestAGapGrowsForANodeThatHadNoReplicaAndHasFallenSilent(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.kill(a)
	w.kill(b)
	w.kill(c)
	w.goOnAlone(c)
	for _, name := range []string{"d", "e", "f"} {
		n := &testNode{addr: c.addr.At(name), disk: vfs.NewMem()}
		w.nodes[east] = append(w.nodes[east], n)
		w.start(n)
	}
	members := []string{"c", "e", "f", "a", "b", "d"}
	w.locate("old", members...)
	w.admitted(east)
	w.kill(w.nodes[east][3])
	w.Run(10 * time.Second)
	w.swap(a, vfs.NewMem())
	w.locate("old", "c", "e", "a", "f", "b", "d")
	w.Run(20 * time.Second)
	w.wantGrowthUntilDestroyed("b", "d")
}

// Plans without members leave a log with no lists, as version 4 does.
func TestALogWithoutListsGoesByThePlansOnItsDisks(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"old", "new"} {
		w := newTwins(t, 1)
		replaced := w.restoreUnlisted("old", host)
		if host == "new" {
			w.wantGrowthUntilDestroyed(names...)
		} else {
			w.wantGap(replaced+1000, false)
		}
	}
}

// OP-1456
func TestAGapGrowsThoughTheOldPlansWereReplacedBeforeTheLogHadALeader(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := planOn("old", names)
	w.earlier = &plan.View{Local: old, Twin: old}
	w.restoreUnlisted("new", "new")
	w.wantGrowthUntilDestroyed(names...)
}

// restoreUnlisted restores the east on one host, from disks whose plans name another, and returns the time of the backup.
func (w *twins) restoreUnlisted(cached, host string) event.Millis {
	p := planOn(cached, names)
	at := w.Now()
	w.cached = &plan.View{Local: p, Twin: p}
	w.putBack(east, w.backUp(east))
	w.cached = nil
	w.wipe(west)
	w.locate(host, names...)
	w.refill(west)
	w.Run(time.Minute)
	if got := w.leader(west).Status().Unheard; !slices.Equal(got, names) {
		w.t.Fatalf("the west, whose new plan has none of its old addresses, has a gap that grows for %v", got)
	}
	return at
}
