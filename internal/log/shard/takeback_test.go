//go:build !race

package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// setAsideTooLate leaves events 0 to 9 in the files of every node of the east. Of those, 0 and 1 had crossed,
// and 6 and 7 were resent. Both regions have forgotten them, and the east has been rebuilt since.
func setAsideTooLate(t *testing.T) *twins {
	w := newTwins(t, 1, briefMemory, func(w *twins) { w.tuning.Log.SegmentBytes = 16 << 10 })
	w.send(east, []event.Span{span("s", 0, 2)})
	w.settle()
	w.cut = true
	w.send(east, []event.Span{span("s", 2, 10)})
	w.send(west, []event.Span{span("s", 6, 8)})
	own := w.bootEmpty(east)
	w.cut = false
	w.refill(east)
	if w.Run(90 * time.Second); w.nodes[west][0].holds(span("s", 0, 10)) {
		t.Fatal("the west still knows the identities")
	}
	w.putBack(east, own)
	w.wantDormant(east, apiv1.DormantRefused)
	w.Run(5 * time.Second)
	w.rebuild(east)
	if w.Run(5 * time.Second); len(w.recount(west, 0)) != 4 {
		t.Fatalf("before any order, the west counts %v", w.recount(west, 0))
	}
	return w
}

func TestEventsPastTheAgeLimitAreTakenBackOnce(t *testing.T) {
	t.Parallel()
	w := setAsideTooLate(t)
	w.takeBack(&shardpb.TakeBack{Id: 1}, w.nodes[east][:2]...)
	w.wantSalvaged(west, 10)

	taken := w.leader(east).ledger.Closed()
	for range 60 {
		w.reportCheckpoints(east)
		w.Run(time.Second)
	}
	w.restartEast(nil)
	if w.settle(); w.leader(east).history.Extent().Trimmed < taken {
		t.Fatal("the log still has the entries that took the events")
	}
	w.takeBack(&shardpb.TakeBack{Id: 2}, w.nodes[east]...)
	w.wantSalvaged(west, 10)
	for _, n := range w.nodes[east] {
		if logs := n.Status().SetAside; logs != nil {
			t.Errorf("status still names %v", logs)
		}
	}
}

func TestEntriesThatARangeMayHaveCountedAreNotTakenBack(t *testing.T) {
	t.Parallel()
	w := setAsideTooLate(t)
	n := w.nodes[east][0]
	w.takeBack(&shardpb.TakeBack{Id: 1, CountedThrough: int64(n.ledger.Closed())}, n)
	if logs := n.Status().SetAside; len(w.recount(west, 0)) != 4 || len(logs) == 0 || logs[0].Sending || logs[0].EventsLeftOut == 0 {
		t.Errorf("the west counts %v, and status names %v", w.recount(west, 0), logs)
	}
}

// retire replaces node c of the east.
func (w *twins) retire(c *testNode) {
	d := &testNode{addr: c.addr.At("d"), disk: vfs.NewMem()}
	w.nodes[east] = append(w.nodes[east], d)
	w.start(d)
	for _, n := range w.nodes[east] {
		w.Tell(n.addr, &plan.View{Local: &plan.Plan{Version: 2, Shards: []plan.Shard{{Nodes: []string{"a", "b", "d"}, Founders: names}}}, Twin: c.view.Twin})
	}
	w.await("the replica to retire", time.Minute, func() bool { return c.Status() == nil })
}

func TestTheFilesOfARetiredReplicaAreNamedAndTakenBack(t *testing.T) {
	t.Parallel()
	w := setAsideTooLate(t)
	c := w.nodes[east][2]
	w.retire(c)
	if w.Run(5 * time.Second); len(c.Estate()) == 0 {
		t.Fatal("nothing names its files")
	}
	w.takeBack(&shardpb.TakeBack{Id: 1}, c)
	if w.wantSalvaged(west, 10); c.Estate() != nil {
		t.Errorf("status still names %v", c.Estate())
	}
}

func TestAnOldEventThatBothRegionsTakeBackCountsOnce(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(w *twins){
		"at the same time": func(w *twins) {
			w.Run(90 * time.Second)
			w.cut = true
		},
		"beside a copy in the backlog": func(w *twins) {
			w.cut = true
			w.send(west, []event.Span{span("s", 0, 10)})
			w.Run(120 * time.Second)
			page := slices.Repeat([]event.Event{{Time: w.leader(east).ledger.Closed(), Cell: 0x892a100d2c3ffff, Actor: 10}}, 1<<event.PageBits)
			for n := range uint64(20) { // more than the west can merge in one entry, after which it forgets its copy
				w.send(east, []event.Span{event.NewSpan("later", n<<event.PageBits, page)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1, briefMemory, func(w *twins) { w.tuning.DedupeBlock = 1 })
			held := []*shardpb.Held{{Closed: int64(w.leader(east).ledger.Closed()), Spans: ledger.AppendSpan(nil, new(span("s", 0, 10)))}}
			before(w)
			for region := range event.Region(2) {
				w.Tell(w.leader(region).env.Self(), &shardpb.Handover{Id: 1, Settings: w.cluster.Fingerprint(), Pairing: w.leader(region).ledger.Pairing(), Entries: held, Order: new(shardpb.TakeBack)})
			}
			w.Run(time.Second)
			w.cut = false
			w.settle()
			w.wantEachOnce(10)
		})
	}
}

// The west's files are wholly taken. Both logs then lose those events, and the files outlast that.
func TestFilesThatWereTakenAreTakenBackAfterASecondLoss(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old, again := w.backUp(east), w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.settle()
	w.restartEast(old)
	if w.Run(10 * time.Second); !w.startsOver(west) {
		t.Fatal("the west doesn't start over")
	}
	w.refill(west)
	w.wantSalvaged(east, 10)

	c := w.nodes[west][2]
	files := c.astrayFiles()
	had := w.bootEmpty(west)[2]
	w.restartEast(again)
	w.refill(west)
	for _, name := range files {
		if err := vfs.CopyAcrossFS(had, "/log/0/"+name, c.disk, "/log/0/"+name); err != nil {
			t.Fatal(err)
		}
	}
	w.swap(c, c.disk)
	w.awaitVote(c)
	w.Run(time.Second)
	w.takeBack(&shardpb.TakeBack{Id: 1}, c)
	w.wantSalvaged(east, 10)
}

// LOG-18. The guarantees assume that disks return while the log can still tell their events from resends.
// Otherwise those events stay in their files, status counts them, a gap is declared, and none counts twice.
func TestEventsOfATimeWithNoOutlineStayInTheirFilesAndInAGap(t *testing.T) {
	t.Parallel()
	w := setAsideTooLate(t)
	l := w.leader(east).ledger
	if err := l.Dedupe().LoadSpent(nil, l.Closed()); err != nil {
		t.Fatal(err)
	}
	n := w.nodes[east][0]
	w.takeBack(&shardpb.TakeBack{Id: 1}, n)
	counts := w.recount(west, 0)
	for actor, c := range counts {
		if c.east+c.west-c.both != 1 {
			t.Errorf("event %d counts as %+v", actor, c)
		}
	}
	if logs := n.Status().SetAside; len(counts) != 4 || len(logs) == 0 || logs[0].EventsLeftOut < 6 {
		t.Errorf("%d of 10 events count, and status names %v", len(counts), logs)
	}
	w.wantSetAside(east, span("s", 2, 10))
	for region := range event.Region(2) {
		if len(w.leader(region).Status().Gaps) == 0 {
			t.Errorf("the %v declares no gap", region)
		}
	}
}

// commandTakeBack gives the order as a node does, with a plan in which the node's log is the last, and waits for its end.
func (w *twins) commandTakeBack(n *testNode, p *plan.Plan) (untaken uint32, err error) {
	self, done := n.addr.Sibling(actor.Orders, 0), false
	w.Start(self, func(env actor.Env) actor.Actor { return NewDispatcher(env) })
	what := &shardpb.TakeBack{Node: n.addr.Node, Id: uint64(w.Uptime())}
	command := &Command{Order: &shardpb.Order{What: &shardpb.Order_TakeBack{TakeBack: what}}, Timeout: time.Minute, Done: func(e error) { done, err = true, e }}
	w.Tell(self, &plan.View{Local: p})
	w.Run(time.Second / 10)
	w.Tell(self, command)
	w.await("the command", 2*time.Minute, func() bool { return done })
	return command.Untaken, err
}

var oneLog = &plan.Plan{Shards: make([]plan.Shard, 1)}

func TestFilesThatArePutBackAreTakenBack(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*twins, *testNode){
		"running":   func(*twins, *testNode) {},
		"restarted": func(w *twins, n *testNode) { w.swap(n, n.disk) },
		"retired": func(w *twins, n *testNode) {
			w.swap(n, n.disk)
			w.awaitVote(n)
			w.retire(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := setAsideTooLate(t)
			n := w.nodes[east][2]
			files := n.astrayFiles()
			move := func(from, to string) {
				for _, file := range files {
					if err := n.disk.Rename(from+file, to+file); err != nil {
						t.Fatal(err)
					}
				}
				w.Run(15 * time.Second)
			}
			move("/log/0/", "/")
			meanwhile(w, n)
			w.Run(5 * time.Second)
			move("/", "/log/0/")
			if untaken, err := w.commandTakeBack(n, oneLog); untaken != 0 || err != nil {
				t.Fatal(untaken, err)
			}
			w.wantSalvaged(west, 10)
		})
	}
}

// The log may have lost them since, as in a restore.
func TestFilesThatWereTakenAreNamedAgainIfAnOrderLeavesEventsOut(t *testing.T) {
	t.Parallel()
	w := setAsideTooLate(t)
	n := w.nodes[east][0]
	w.takeBack(&shardpb.TakeBack{Id: 1}, n)
	w.takeBack(&shardpb.TakeBack{Id: 2, CountedThrough: int64(n.ledger.Closed())}, n)
	if logs := n.Status().SetAside; len(logs) == 0 || logs[0].EventsLeftOut == 0 {
		t.Errorf("status names %v", logs)
	}
}

func TestTakingBackWaitsForAReplicaThatHasNotJoinedItsLog(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	copies := [2][]vfs.FS{w.backUp(east), w.backUp(west)}
	w.send(east, []event.Span{span("s", 0, 10)})
	w.Run(90 * time.Second)
	later := w.putBack(east, copies[east])[2]
	w.putBack(west, copies[west])
	w.Run(2 * time.Minute)
	w.swap(w.nodes[east][2], later)
	w.Run(10 * time.Second)
	if _, err := w.commandTakeBack(w.nodes[east][2], oneLog); err != ErrUnfinished {
		t.Errorf("the command ended with %v", err)
	}
}

// logZero stands in for the log that counts the others. It has nothing set aside.
type logZero struct {
	env   actor.Env
	count func() uint32
}

func (l logZero) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *shardpb.CountQuery:
		l.env.Send(from, &shardpb.ShardCount{Own: l.count(), Twin: l.count(), Closed: 1, Linked: true})
	case *shardpb.Order:
		l.env.Send(from, &shardpb.Outcome{Id: msg.Id, Done: true})
	}
}

func TestALogThatWasAddedAfterTheBackupIsTakenBack(t *testing.T) {
	t.Parallel()
	w, count := newTwins(t, 1), uint32(1)
	opened := func(n *testNode) bool {
		return n.Shard != nil && n.replica != nil && n.leader != nil && n.ledger.TwinSaw() != 0
	}
	counted := func() uint32 {
		if slices.ContainsFunc(w.nodes[east], opened) && slices.ContainsFunc(w.nodes[west], opened) {
			count = 2
		}
		return count
	}
	all, later := slices.Concat(w.nodes[:]...), w.nodes[west][2]
	for _, n := range all {
		w.kill(n)
		w.Start(n.addr, func(env actor.Env) actor.Actor { return logZero{env, counted} })
		n.addr.Shard = 1
	}
	p := &plan.Plan{Shards: []plan.Shard{{Nodes: names}, {Nodes: names, Founders: names}}, Adding: 1}
	addLog := func(kept *testNode) {
		count = 1
		for _, n := range all {
			if w.kill(n); n != kept {
				n.disk = vfs.NewMem()
			}
			w.start(n)
			w.Tell(n.addr, &plan.View{Local: p, Twin: p})
		}
		w.Run(30 * time.Second)
	}
	addLog(nil)
	w.send(east, []event.Span{span("s", 0, 5)})
	w.send(west, []event.Span{span("s", 5, 10)})
	w.settle()

	addLog(later)
	for range 2 {
		if untaken, err := w.commandTakeBack(later, p); untaken != 0 || err != nil {
			t.Fatal(untaken, err)
		}
		w.settle()
		w.wantEachOnce(10)
	}
}
