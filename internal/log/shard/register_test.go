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
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// capSetter is an operator in each region. It notes the caps that are acknowledged.
type capSetter struct {
	w     *twins
	asked uint64
	acked []*apiv1.Cap
}

func newCapSetter(w *twins) *capSetter {
	c := &capSetter{w: w}
	for _, region := range []event.Region{east, west} {
		w.Start(actor.Addr{Region: region, Node: "a", Service: actor.Orders}, func(actor.Env) actor.Actor { return c })
	}
	return c
}

func (c *capSetter) Receive(_ actor.Addr, msg any) {
	if outcome, ok := msg.(*shardpb.Outcome); ok && outcome.Done {
		c.acked = append(c.acked, outcome.Reply.Cap)
	}
}

func (c *capSetter) set(region event.Region) {
	c.asked++
	request := &registerpb.Request{Call: &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: register.CapID(c.asked), Max: 1}}}
	c.w.leader(region).Receive(actor.Addr{Region: region, Node: "a", Service: actor.Orders},
		&shardpb.Order{Id: c.asked, What: &shardpb.Order_Register{Register: request}})
}

// check fails a replica that offers the feed a time, but not a cap from before it.
func (c *capSetter) check() bool {
	for _, n := range slices.Concat(c.w.nodes[east], c.w.nodes[west]) {
		at := n.history.Extent()
		for _, k := range c.acked {
			through := at.Head.TwinClosed
			if k.SetIn == n.addr.Region.String() {
				through = at.Head.Closed
			}
			if k.CommitMs <= int64(through) && !slices.ContainsFunc(at.Register.Records().GetCaps(), func(held *apiv1.Cap) bool { return held.Id == k.Id }) {
				c.w.t.Fatalf("%v is at %+v without %v", n.addr, at.Head, k)
			}
		}
	}
	return false
}

func TestNoReplicaPassesACapsCommitTimeWithoutTheCap(t *testing.T) {
	for seed := range uint64(5) {
		w := newTwins(t, seed, func(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 512 })
		caps := newCapSetter(w)
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			if from.Region == to.Region {
				return false
			}
			if n := w.nodes[to.Region][slices.Index(names, to.Node)]; w.Rand.IntN(4) == 0 {
				w.After(time.Duration(w.Rand.IntN(2000))*time.Millisecond, func() { n.Receive(from, msg) })
			}
			return w.cut || w.Rand.IntN(10) == 0
		}
		for range 30 {
			region := event.Region(w.Rand.IntN(2))
			w.cut = w.Rand.IntN(3) == 0
			w.reportCheckpoints(region)
			caps.set(region)
			w.RunUntil(time.Duration(w.Rand.IntN(800))*time.Millisecond, caps.check)
			if n := w.nodes[region][w.Rand.IntN(3)]; w.Rand.IntN(5) == 0 {
				w.kill(n)
				w.start(n)
				w.RunUntil(3*time.Second, caps.check)
			}
		}
		w.cut = false
		w.RunUntil(5*time.Second, caps.check)
		if e, w := w.leader(east).ledger.Register(), w.leader(west).ledger.Register(); e.Digest() != w.Digest() || len(caps.acked) < 20 {
			t.Fatalf("seed %d: of %d caps, east has %d and west %d", seed, len(caps.acked), e.InForce(1), w.InForce(1))
		}
	}
}

func TestTheTwinIsSentOnlyTheCapsThatItLacks(t *testing.T) {
	w := newTwins(t, 1)
	caps, most := newCapSetter(w), 0
	w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		if s, ok := msg.(*shardpb.Shipment); ok {
			most = max(most, len(s.Register.GetCaps()))
		}
		return false
	}
	for range 100 {
		caps.set(east)
		w.Run(100 * time.Millisecond)
	}
	if w.Run(time.Second); most > 5 || w.leader(west).ledger.Register().InForce(1) != len(caps.acked) || len(caps.acked) < 90 {
		t.Fatalf("a shipment had %d caps, and %d arrived", most, w.leader(west).ledger.Register().InForce(1))
	}
}
