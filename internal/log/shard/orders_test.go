package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

func TestThe256thOverrideIsRefused(t *testing.T) {
	w := newTwins(t, 1)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	last := w.nodes[east][0]
	w.start(last)
	w.Run(time.Second)
	last.ledger.ownership.Apply(&leasepb.Change{Overrides: 255}, 0)
	last.Receive(last.addr, &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: names[1:]}}})
	if w.Run(5 * time.Second); last.leader != nil {
		t.Error("the log went on")
	}
}

// The last override knows nothing of the two before it, so no clock could put its terms after theirs.
func TestTheTwinPutsTwoOverridesInOrder(t *testing.T) {
	w := newTwins(t, 1)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	var last uint64
	for _, n := range []*testNode{w.nodes[east][0], w.nodes[east][0], w.nodes[east][1]} {
		w.goOnAlone(n)
		n.Receive(n.addr, &leasepb.Renewal{Session: 1, Node: "nobody", Seq: last + 1, Bids: []*leasepb.Bid{{Load: 1}}})
		w.Run(time.Second)
		term := n.ledger.ownership.Snapshot().LastTerm
		if term <= last {
			t.Errorf("term %#x came after %#x", term, last)
		}
		last = term
		w.kill(n)
	}
}

// As above, but in a cut.
func TestATermThatTheOperatorCarriesOrdersTwoOverrides(t *testing.T) {
	w := newTwins(t, 1)
	w.cut = true
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	var last uint64
	for _, n := range []*testNode{w.nodes[east][0], w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]} {
		w.goOnAloneAfter(n, last)
		n.Receive(n.addr, &leasepb.Renewal{Session: 1, Node: "nobody", Seq: last + 1, Bids: []*leasepb.Bid{{Load: 1}}})
		w.Run(time.Second)
		term := n.ledger.ownership.LastTerm()
		if !lease.Overridden(last, term) || term < last {
			t.Errorf("term %#x came after %#x", term, last)
		}
		last = term
		w.kill(n)
	}
}

// That is more terms than are left before those of the next override, which must still clear them.
func TestALogThatWasDownForYearsBesideAWitnessCountsThatAsAnOverride(t *testing.T) {
	w := newTwins(t, 1)
	l := w.leader(east)
	l.Receive(l.env.Self(), &leasepb.Renewal{Session: 1, Node: "nobody", Seq: 1, Bids: []*leasepb.Bid{{Load: 1}}})
	w.Run(time.Second)
	l.HasWitness, l.unmuted, l.ledFrom = true, false, l.tip.closed
	p := l.begin()
	p.Closed = int64(l.tip.closed) + 3*365*24*time.Hour.Milliseconds()
	l.clearLostTerms(p)
	if count, _ := l.breaks(p); count != 1 || l.ownership == nil || l.ownership.TermsAfter != 0 {
		t.Errorf("it counts %d overrides, and makes the change %v", count, l.ownership)
	}
}
