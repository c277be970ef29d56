package shard

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// While both regions change their caps and the link lags, neither knows the other's digest. Every shipment used to carry every cap.
func TestABacklogDrainsThoughBothRegionsKeepChangingManyCaps(t *testing.T) {
	const rate, share, cut = 32 << 10, 0.3, 20 * time.Second
	w := newTwins(t, 1)
	caps := newCapSetter(w)
	w.Run(5 * time.Second)
	for range 500 {
		caps.set(east)
		w.Run(20 * time.Millisecond)
	}
	w.narrow(rate)
	w.steadyLoad(share * rate)
	ageAfter := func(d time.Duration) event.Millis {
		for range d / (2 * time.Second) {
			caps.set(east)
			w.Run(time.Second)
			caps.set(west)
			w.Run(time.Second)
		}
		return w.Now() - min(w.leader(east).ledger.TwinClosed(), w.leader(west).ledger.TwinClosed())
	}
	if age := ageAfter(10 * time.Second); age > 1000 {
		t.Fatalf("before the cut, the watermark is %d ms old", age)
	}
	w.cut = true
	ageAfter(cut)
	w.cut = false
	if age := ageAfter(time.Minute); age > 1000 {
		t.Errorf("a minute after the heal, the watermark is %d ms old", age)
	}
}

func TestACapCrossesAheadOfABacklog(t *testing.T) {
	const rate = 256 << 10
	w := newTwins(t, 1)
	caps := newCapSetter(w)
	w.narrow(rate)
	w.steadyLoad(0.7 * rate)
	w.cut = true
	w.Run(30 * time.Second)
	w.cut = false
	w.Run(3 * time.Second)
	caps.set(east)
	w.Run(6 * time.Second)
	if theirs := w.leader(west).ledger; theirs.Register().InForce(1) != 1 || int64(theirs.TwinClosed()) >= caps.acked[0].CommitMs {
		t.Fatalf("the west has %d caps, and is %d ms behind", theirs.Register().InForce(1), w.Now()-theirs.TwinClosed())
	}
}

func TestRegistersThatDifferWithNothingOnItsWayAreMended(t *testing.T) {
	w := newTwins(t, 1)
	caps, stripping, copies := newCapSetter(w), true, 0
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		s, ok := msg.(*shardpb.Shipment)
		if !ok || from.Region != east || !slices.ContainsFunc(s.Register.GetCaps(), func(c *apiv1.Cap) bool { return c.SetIn == "east" }) {
			return false
		}
		if copies++; stripping {
			s = proto.CloneOf(s)
			s.Register = nil
			w.After(0, func() { w.nodes[west][slices.Index(names, to.Node)].Receive(from, s) })
		}
		return stripping
	}
	caps.set(east)
	if w.Run(2 * time.Second); w.leader(west).ledger.Register().InForce(1) != 0 {
		t.Fatal("the cap was not lost")
	}
	stripping, copies = false, 0
	if w.Run(30 * time.Second); w.leader(west).ledger.Register().InForce(1) != 1 || copies != 1 {
		t.Fatalf("the cap was sent %d more times, and the west has %d", copies, w.leader(west).ledger.Register().InForce(1))
	}
}
