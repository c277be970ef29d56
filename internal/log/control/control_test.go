package control

import (
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var holder = actor.Addr{Node: "a", Service: actor.Lease}

// tested is an Ownership on a log of its own, which the twin has answered.
type tested struct {
	*Ownership
	log *ledgertest.Log
}

func newTested(t *testing.T) *tested {
	log := ledgertest.Open(t, event.East)
	o := &tested{NewOwnership(log.View, Config{Nonce: 7, Wall: log.World.Now}), log}
	o.Hear(&shardpb.Greeting{Nonce: 9, Echo: 7, ZonesDigest: log.Applied.Ownership().ZonesDigest()}, Standing{})
	return o
}

// propose fills an entry in the order that the shard does.
func (o *tested) propose(s Standing, paused bool) (*shardpb.Entry, Pending) {
	e := o.log.Next()
	o.Begin(e, s)
	o.DecideSupport(e, s, o.Uptime())
	o.AcceptSteps(e, paused)
	pending := o.Seal(e, ledger.Elections{}, o.Uptime(), o.Uptime())
	o.log.Propose(e)
	return e, pending
}

func (o *tested) greeting() *shardpb.Greeting {
	g := new(shardpb.Greeting)
	o.Greet(g, Standing{})
	return g
}

// lease gives range 0 to a holder, and returns the holder's first step.
func (o *tested) lease(t *testing.T) *leasepb.Proposal {
	o.Renew(holder, &leasepb.Renewal{Session: 1, Seq: 1, Node: holder.Node, Bids: []*leasepb.Bid{{Range: 0}}})
	o.propose(Standing{}, false)
	sessions := o.log.Commit(t)
	grant := o.Grant(sessions[0], o.Applied.Closed(), false).Body.(*leasepb.Grant)
	return &leasepb.Proposal{StampMs: grant.Stamp, ZonesSeen: grant.ZonesDigest, Steps: []*leasepb.Step{{Term: grant.Holdings[0].Term, Seq: 1}}}
}

func TestOnlyTheHoldersNextStepPassesTheFence(t *testing.T) {
	o := newTested(t)
	step := o.lease(t)
	deposed := proto.CloneOf(step)
	deposed.Steps[0].Term--
	for _, c := range []struct {
		what   string
		offer  *leasepb.Proposal
		paused bool
		want   int
	}{{"an earlier term's step", deposed, false, 0}, {"a step in a pause", step, true, 0}, {"the next step", step, false, 1}, {"its repeat", step, false, 0}} {
		o.Offer(holder, c.offer)
		e, pending := o.propose(Standing{}, c.paused)
		if confirmed := o.Confirm(pending); len(e.Steps) != c.want || len(confirmed) != c.want {
			t.Errorf("%s gave %d steps and %d confirmations", c.what, len(e.Steps), len(confirmed))
		}
	}
}

func TestARegionPublishesOnlyOnceItsLeaderIsAnsweredAndItServes(t *testing.T) {
	o := newTested(t)
	if e, _ := o.propose(Standing{Dormant: true}, false); e.Pricing {
		t.Error("a dormant log publishes")
	}
	if e, _ := o.propose(Standing{}, false); !e.Pricing {
		t.Error("a log that the twin has answered doesn't publish")
	}
	o.Ownership = NewOwnership(o.View, Config{Nonce: 8, Wall: o.log.World.Now})
	o.Hear(&shardpb.Greeting{Echo: 7, ZonesDigest: o.Applied.Ownership().ZonesDigest()}, Standing{})
	if e, _ := o.propose(Standing{}, false); e.Pricing {
		t.Error("an answer to the last leader lets the next one publish")
	}
	ledgertest.WantPanic(t, "a dormant log that publishes", func() { o.Begin(&shardpb.Entry{Pricing: true}, Standing{Dormant: true}) })
}

func TestTheTwinsNonceIsEchoedOnlyAfterACommit(t *testing.T) {
	o := newTested(t)
	_, pending := o.propose(Standing{}, false)
	if echo := o.greeting().Echo; echo != 0 {
		t.Fatalf("%d is echoed before the commit", echo)
	}
	o.log.Commit(t)
	o.Commit(pending)
	if o.Confirm(pending); o.greeting().Echo != 9 {
		t.Fatalf("%d is echoed after it", o.greeting().Echo)
	}
}

func TestATakeoverAfterAnOutageMustNameATerm(t *testing.T) {
	o := newTested(t)
	order := &shardpb.Order{What: &shardpb.Order_TakeOver{TakeOver: true}}
	if running, down := o.Objection(order, Standing{}), o.Objection(order, Standing{Muted: true}); running != "" || down != NeedsAfter {
		t.Fatalf("a running region says %q, and one that was down %q", running, down)
	}
}

func TestAnOrderIsDoneOnlyOnceItsEntryIsCommitted(t *testing.T) {
	o := newTested(t)
	var orders Orders
	orders.Add(&shardpb.Order{Id: 5, What: new(shardpb.Order_ResumePricing)}, 0)
	order := orders.Find(5)
	earlier := o.log.Next()
	own := o.log.Next()
	order.Propose(own)
	if orders.Committed(earlier); o.Done(order) {
		t.Fatal("an earlier entry completed the order")
	}
	if orders.Committed(own); !o.Done(order) {
		t.Fatal("its own entry did not")
	}
	ledgertest.WantPanic(t, "a second entry", func() { order.Propose(o.log.Next()) })
}

func TestAReadOfTheRegisterWaitsForAnEntryOfALogThatServes(t *testing.T) {
	log := ledgertest.Open(t, event.East)
	r := NewRegistrar(log.View)
	read := &shardpb.Order{Id: 3, What: &shardpb.Order_Register{Register: new(registerpb.Request)}}
	if answers := r.Submit(holder, read, log.World.Now()); answers != nil || r.Wants(read) {
		t.Fatalf("the read got %v at once, or is wanted twice", answers)
	}
	if answerable := r.Amend(log.Next(), Standing{Dormant: true}); answerable != nil {
		t.Fatal("a dormant log would answer")
	}
	r.Submit(holder, read, log.World.Now())
	answerable := r.Amend(log.Next(), Standing{})
	if len(answerable) != 1 {
		t.Fatalf("the entry answers %d requests", len(answerable))
	}
	if m := r.Answer(answerable[0]); m.To != holder || !m.Body.(*shardpb.Outcome).Done {
		t.Fatalf("the answer is %v", m)
	}
}

func TestARepeatThatCrossesADeclarationsRefusalIsNotCarriedOut(t *testing.T) {
	log := ledgertest.Open(t, event.East)
	r := NewRegistrar(log.View)
	order := longerHistory()
	came, before := log.World.Now(), r.Digest()
	r.Submit(holder, order, came)
	late := came + timing.Backlog
	if refused := r.Amend(&shardpb.Entry{Closed: int64(late)}, Standing{}); len(refused) != 1 || refused[0].reply.Reason != string(refusal.Unavailable) {
		t.Fatalf("in a cut, the entry answers %v", refused)
	}
	r.Submit(holder, order, late)
	r.Amend(&shardpb.Entry{Closed: int64(late + 1)}, Standing{Linked: true, Acked: late})
	if r.Digest() != before {
		t.Fatal("the change was proposed after its refusal")
	}
}

func TestADeclarationGetsNoNewWaitFromANewLeader(t *testing.T) {
	log := ledgertest.Open(t, event.East)
	r := NewRegistrar(log.View)
	order := longerHistory()
	order.AgeMs = int64(timing.Backlog) - 100
	now, before := log.World.Now(), r.Digest()
	r.Submit(holder, order, now)
	answered := r.Amend(&shardpb.Entry{Closed: int64(now + 100)}, Standing{Linked: true, Acked: now})
	if r.Digest() != before || len(answered) != 1 {
		t.Fatalf("the change outlived its call; the entry answers %v", answered)
	}
}

func longerHistory() *shardpb.Order {
	change := &apiv1.UpdateSettingsRequest{Settings: map[string]string{"history": "1h"}, RequestId: 1}
	return &shardpb.Order{Id: 3, What: &shardpb.Order_Register{Register: &registerpb.Request{
		Call: &registerpb.Request_Declare{Declare: &registerpb.Declaration{What: &registerpb.Declaration_Settings{Settings: change}}}}}}
}
