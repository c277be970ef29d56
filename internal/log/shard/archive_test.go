package shard

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// putLargePolicies returns their versions. The register holds eight, and each is compressed to about 80 KB.
func (w *twins) putLargePolicies(region event.Region, n int) (versions []uint64) {
	for range n {
		put := &apiv1.PutPolicyRequest{RequestId: w.Rand.Uint64()}
		for range 10_000 {
			put.Rules = append(put.Rules, &apiv1.Rule{Smoothing: new(w.Rand.Float64())})
		}
		request := &registerpb.Request{Call: &registerpb.Request_PutPolicy{PutPolicy: put}}
		w.leader(region).Receive(actor.Addr{Region: region, Node: "a", Service: actor.Orders}, &shardpb.Order{Id: put.RequestId, What: &shardpb.Order_Register{Register: request}})
		w.await("the policy", time.Second, func() bool { return w.leader(region).ledger.Register().Policy().RequestId == put.RequestId })
		versions = append(versions, w.leader(region).ledger.Register().Policy().Version)
		w.Run(500 * time.Millisecond) // policies within one head start share a commit time, and so a page of a seed
	}
	return versions
}

func (w *twins) lackedPolicies(region event.Region, versions []uint64) []uint64 {
	l := w.leader(region).ledger
	return slices.DeleteFunc(slices.Clone(versions), func(version uint64) bool {
		return l.Register().PolicyAt(version) != nil || l.Archive().Find(&registerpb.Names{Policies: []uint64{version}}, 1) != nil
	})
}

func TestEarlierPoliciesOutlastACutARestartAndARebuild(t *testing.T) {
	w := newTwins(t, 1, func(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 512 })
	newCapSetter(w)
	w.cut = true
	versions := append(w.putLargePolicies(east, 12), w.putLargePolicies(west, 12)...)
	w.cut = false
	wantAll := func(when string) {
		t.Helper()
		for _, region := range []event.Region{east, west} {
			if lacked := w.lackedPolicies(region, versions); len(lacked) > 0 {
				t.Fatalf("after %s, the %v lacks %d policies", when, region, len(lacked))
			}
		}
	}
	w.Run(5 * time.Second)
	wantAll("a cut")

	archivedBy := w.leader(east).ledger.Closed()
	versions = append(versions, w.putLargePolicies(east, 1)...)
	w.Run(10 * time.Second)
	w.await("a trim", time.Minute, func() bool {
		w.reportCheckpoints(east)
		return !slices.ContainsFunc(w.nodes[east], func(n *testNode) bool { return n.history.Extent().Trimmed < archivedBy })
	})
	w.restart(east)
	w.admitted(east)
	wantAll("a restart from a snapshot")

	pages := 0
	w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		if s, ok := msg.(*shardpb.Shipment); ok && len(s.Seed.GetArchived()) > 0 {
			pages++
		}
		return false
	}
	w.wipe(west)
	w.refill(west)
	if wantAll("a rebuild"); pages < 2 {
		t.Errorf("the archive was copied in %d pages", pages)
	}
}

func TestAPolicyThatALogLacksAndItsPricesNameComesFromTheTwin(t *testing.T) {
	w := newTwins(t, 1)
	newCapSetter(w)
	lost := &registerpb.Names{Policies: w.putLargePolicies(east, 10)[:1]}
	w.Run(time.Second)
	if w.leader(west).ledger.Archive().Apply(&registerpb.ArchiveChange{Dropped: lost}); len(w.lackedPolicies(west, lost.Policies)) != 1 {
		t.Fatal("the policy was not lost")
	}
	w.leader(west).view.Local.Members = []plan.Member{{Name: "ranges"}}
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		census, ok := msg.(*registerpb.Census)
		if ok {
			answer := &registerpb.CensusReturn{Id: census.Id, Watermarks: map[uint32]int64{}, Past: lost}
			for id := range uint32(w.cluster.Ranges) {
				answer.Watermarks[id] = int64(w.Now())
			}
			w.After(0, func() { w.leader(from.Region).Receive(to, answer) })
		}
		return ok
	}
	w.await("the policy's return", 3*timing.Housekeeping, func() bool { return len(w.lackedPolicies(west, lost.Policies)) == 0 })
}
