package serve

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const (
	term, index = 3, 100
	shards      = 4
)

var (
	cluster    = &settings.Cluster{Shards: shards, Ranges: shards}
	voterNodes = []string{"a", "b", "c"} // a leads every log
	reader     = actor.Addr{Node: "reader", Service: actor.Reads}
)

// region has three voters of every log, and a reader that votes in none.
type region struct {
	*actortest.World
	view      *plan.View
	positions map[string]*leasepb.Position // the same in every log
	leads     bool                         // or else questions go unanswered
	bound     *leasepb.Bound
	down      string
	lag       time.Duration // of every voter's answers
	questions int
	probes    int
}

type leader struct {
	*region
	env actor.Env
}

func (l leader) Receive(from actor.Addr, msg any) {
	if l.questions++; !l.leads {
		return
	}
	at := &leasepb.ReadIndex{Term: term, Index: index}
	for i, node := range voterNodes {
		at.Voters = append(at.Voters, &leasepb.Voter{Node: node, Id: uint64(10 + i)})
	}
	l.env.Send(from, &leasepb.Confirmation{Question: msg.(*leasepb.Question), ClosedMs: 1000, ReadIndex: at, Bound: l.bound})
}

// lagging delays a Confirmer's probes by the region's lag.
type lagging struct {
	*region
	env actor.Env
	*Confirmer
}

func (l lagging) Receive(from actor.Addr, msg any) {
	if _, probe := msg.(*leasepb.Probe); probe && l.lag > 0 {
		l.env.After(l.lag, func() { l.Confirmer.Receive(from, msg) })
		return
	}
	l.Confirmer.Receive(from, msg)
}

// newRegion returns one whose reader has a confirmation from every log, and whose leader has since fallen silent.
func newRegion(t *testing.T) *region {
	w := &region{World: actortest.NewWorld(1), positions: map[string]*leasepb.Position{}, leads: true}
	w.Lose = func(_, to actor.Addr, msg proto.Message) bool {
		if _, probe := msg.(*leasepb.Probe); probe {
			w.probes++
		}
		return to.Node == w.down
	}
	for i, node := range append(voterNodes[:3:3], reader.Node) {
		w.positions[node] = &leasepb.Position{Id: uint64(10 + i), Term: term, Changed: index, ClosedMs: 1000}
		w.Start(reader.At(node), func(env actor.Env) actor.Actor {
			return lagging{w, env, NewConfirmer(env, Config{Cluster: cluster, Cores: 4, Session: uint64(7 + i), Position: func(s event.Shard) *leasepb.Position {
				p := proto.CloneOf(w.positions[node])
				p.Shard = uint32(s)
				return p
			}})}
		})
	}
	local := new(plan.Plan)
	for s := range event.Shard(shards) {
		local.Shards = append(local.Shards, plan.Shard{Nodes: voterNodes})
		w.Start(reader.At("a").Sibling(actor.Log, s), func(env actor.Env) actor.Actor { return leader{w, env} })
	}
	w.view = &plan.View{Local: local}
	w.Tell(reader, w.view)
	for id := range event.Range(shards) {
		if w.read(id, false) == nil {
			t.Fatal("the leader confirmed nothing")
		}
	}
	w.Run(time.Second)
	w.leads = false
	w.questions = 0
	w.probes = 0
	return w
}

func (w *region) begin(id event.Range, steps bool, done func(*lease.Confirmed)) {
	r := NewRead(cluster)
	r.AddLease(id, steps, true)
	r.Done = func() { done(r.Answers().Lease(id)) }
	w.Tell(reader, r)
}

func (w *region) read(id event.Range, steps bool) (got *lease.Confirmed) {
	done := false
	w.begin(id, steps, func(c *lease.Confirmed) { got, done = c, true })
	w.RunUntil(2*lease.InquiryPatience, func() bool { return done })
	return got
}

func TestProbesDoNotGrowWithReadsOrLogs(t *testing.T) {
	const reads = 20_000
	w, given := newRegion(t), 0
	for i := range reads {
		w.begin(event.Range(i%shards), false, func(c *lease.Confirmed) {
			if c != nil {
				given++
			}
		})
		w.Run(time.Second / reads)
	}
	w.Run(time.Second)
	if most := len(voterNodes) * int(time.Second/roundGap+10); given != reads || w.probes > most {
		t.Errorf("%d reads of %d were confirmed by %d probes", given, reads, w.probes)
	}
}

func TestAConfirmationIsRenewedOnlyByAMajorityThatHasSeenNoChange(t *testing.T) {
	for name, spoil := range map[string]func(*leasepb.Position){
		"a change":     func(p *leasepb.Position) { p.Changed++ },
		"a later term": func(p *leasepb.Position) { p.Term++ },
		"a restart":    func(p *leasepb.Position) { p.Id += 10 },
		"no replica":   func(p *leasepb.Position) { p.Reset() },
	} {
		w := newRegion(t)
		if spoil(w.positions["b"]); w.read(1, false) == nil {
			t.Errorf("%s at one voter stopped a read", name)
		}
		if spoil(w.positions["c"]); w.read(1, false) != nil {
			t.Errorf("%s at two voters let a read pass", name)
		}
		if w.leads = true; w.read(1, false) == nil {
			t.Errorf("after %s, the leader's word didn't do", name)
		}
	}
}

func TestASilentVoterDelaysOnlyTheFirstReads(t *testing.T) {
	for _, down := range voterNodes {
		w := newRegion(t)
		w.down = down
		w.read(1, false)
		for range 20 {
			if began := w.Uptime(); w.read(1, false) == nil || w.Uptime()-began > leastHedgeDelay+roundGap {
				t.Fatalf("with %s down, a read took %v", down, w.Uptime()-began)
			}
		}
	}
}

// The voters' answers to the first read are on their way when the change is committed, and the second read begins.
func TestAReadUsesNoRoundThatBeganBeforeIt(t *testing.T) {
	w, answers := newRegion(t), 0
	lose := w.Lose
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		if _, answer := msg.(*leasepb.Positions); answer {
			answers++
		}
		return lose(from, to, msg)
	}
	var first *lease.Confirmed
	w.begin(0, false, func(c *lease.Confirmed) { first = c })
	w.RunUntil(time.Second, func() bool { return answers == 2 })
	for _, p := range w.positions {
		p.Changed++
	}
	if second := w.read(0, false); first == nil || second != nil {
		t.Errorf("the first read got %v, and the second %v", first, second)
	}
}

func TestARenewalHasTheLogsTimeAndNotItsSteps(t *testing.T) {
	w := newRegion(t)
	w.positions["b"].ClosedMs = 2000
	w.positions["c"].ClosedMs = 2000
	if c := w.read(1, false); c.Within(1999) || !c.Within(2000) || c.Lacks(1, 5) {
		t.Errorf("got %+v", c)
	}
	if c := w.read(1, true); c != nil {
		t.Errorf("without the leader, a read of a step in flight got %+v", c)
	}
	if w.leads = true; !w.read(1, true).Lacks(1, 5) {
		t.Error("the leader's word on a step didn't do")
	}
}

func TestALargeBoundRegionLeavesTheOtherSitesToItsLeaders(t *testing.T) {
	w := newRegion(t)
	w.view.Local.Members = make([]plan.Member, mostAskingFar+1)
	w.bound = &leasepb.Bound{Twin: &leasepb.ReadIndex{Voters: []*leasepb.Voter{{Node: "twin", Id: 20}}}}
	w.leads = true
	w.read(0, true)
	w.Run(time.Second)
	if w.probes = 0; w.read(0, false) == nil || w.probes > 0 {
		t.Errorf("a read took %d probes", w.probes)
	}
}

// stream begins a read in each millisecond for a second, and returns how many were confirmed, caps and all.
func (w *region) stream() (given int) {
	for range 1000 {
		r := NewRead(cluster)
		r.AddLease(1, false, true)
		r.Done = func() {
			if r.Answers().Lease(1) != nil && r.Answers().Caps() != nil {
				given++
			}
		}
		w.Tell(reader, r)
		w.Run(time.Millisecond)
	}
	w.Run(time.Second)
	return given
}

func TestSlowVotersAreAskedHardlyMoreThanFastOnes(t *testing.T) {
	var onTime int
	for _, lag := range []time.Duration{0, 20 * time.Millisecond, 80 * time.Millisecond} {
		w := newRegion(t)
		w.leads = true
		w.lag = lag
		given := w.stream()
		sent := w.probes + w.questions
		if lag == 0 {
			onTime = sent
		}
		if t.Logf("%v late: %d probes and %d questions", lag, w.probes, w.questions); given != 1000 || sent > onTime*11/10 {
			t.Errorf("%d reads were confirmed", given)
		}
	}
}

// relayBy has the reader ask about the caps by way of a new node, which votes in no log.
func (w *region) relayBy(node string) {
	local := w.view.Local.Successor()
	local.Shards[1].Nodes = []string{"a", node, "c"}
	local.Ranges = []plan.Range{{}, {Replicas: []string{reader.Node}}}
	w.Start(reader.At(node), func(env actor.Env) actor.Actor { return NewConfirmer(env, Config{Cluster: cluster, Session: 99}) })
	w.Tell(reader, &plan.View{Local: local})
	w.Tell(reader.At(node), &plan.View{Local: local})
	w.leads = true
}

func TestTheCapsAreReadWhateverBefallsARelay(t *testing.T) {
	for name, lost := range map[string]func(from, to string) bool{
		"nothing":                func(_, _ string) bool { return false },
		"its death":              func(_, to string) bool { return to == "relay" },
		"a cut from the voters":  func(from, to string) bool { return from == "relay" && to != reader.Node },
		"the loss of its answer": func(from, to string) bool { return from == "relay" && to == reader.Node },
	} {
		w, direct := newRegion(t), 0
		w.relayBy("relay")
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			probe, _ := msg.(*leasepb.Probe)
			question, _ := msg.(*leasepb.Question)
			if from == reader && (slices.Contains(probe.GetShards(), 0) || question.GetOnlyCaps()) {
				direct++
			}
			return lost(from.Node, to.Node)
		}
		if given := w.stream(); given != 1000 || (direct == 0) != (name == "nothing") {
			t.Errorf("after %s, %d reads were confirmed, and the caps' log was asked %d times", name, given, direct)
		}
	}
}

func TestFewNodesAskAnyOneAboutTheCaps(t *testing.T) {
	for _, logs := range []int{2, 5, 6, 14, 64} {
		p := new(plan.Plan)
		for s := range logs {
			p.Shards = append(p.Shards, plan.Shard{Nodes: []string{fmt.Sprint("a", s), fmt.Sprint("b", s), fmt.Sprint("c", s)}})
		}
		for id := range fanIn * logs {
			p.Ranges = append(p.Ranges, plan.Range{Replicas: []string{fmt.Sprint("holder", id)}})
		}
		asks := map[string]string{}
		for _, r := range p.Ranges {
			for node := r.Replicas[0]; node != ""; node = asks[node] {
				upstream := RelaysOf(p, len(p.Shards), node)
				if asks[node] = cmp.Or(upstream...); len(upstream) > 3 || upstream != nil && !slices.Equal(RelaysOf(p, len(p.Shards), upstream[0]), upstream[1:]) {
					t.Fatalf("among %d logs, %s has the relays %q", logs, node, upstream)
				}
			}
		}
		askers := map[string]int{"": -fanIn} // the log's own holders probe it anyway
		for _, asked := range asks {
			if askers[asked]++; askers[asked] > fanIn {
				t.Fatalf("among %d logs, too many ask %q", logs, asked)
			}
		}
	}
}

func TestNodesWithoutRangesAreSpreadOverTheRelays(t *testing.T) {
	const logs, nodes = 64, 320
	p, askers := &plan.Plan{Members: make([]plan.Member, 500)}, map[string]int{}
	for s := range logs {
		p.Shards = append(p.Shards, plan.Shard{Nodes: []string{fmt.Sprint("a", s), fmt.Sprint("b", s), fmt.Sprint("c", s)}})
	}
	for i := range nodes {
		asked := cmp.Or(RelaysOf(p, logs, fmt.Sprint("idle", i))...)
		if askers[asked]++; askers[asked] > 3*nodes/logs {
			t.Fatalf("too many ask %q", asked)
		}
	}
}
