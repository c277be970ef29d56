package control

import (
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// amend carries out a request at a commit time.
func (r *Registrar) amend(at int64, request *registerpb.Request) *registerpb.Reply {
	r.requests = append(r.requests, &Request{order: &shardpb.Order{What: &shardpb.Order_Register{Register: request}}})
	return r.Amend(&shardpb.Entry{Closed: at}, Standing{})[0].reply
}

func (r *Registrar) put(at int64, id uint64, areas int) (version uint64) {
	rules := []*apiv1.Rule{{Areas: slices.Repeat([]string{"832a10fffffffff"}, areas)}}
	return r.amend(at, &registerpb.Request{Call: &registerpb.Request_PutPolicy{PutPolicy: &apiv1.PutPolicyRequest{RequestId: id, Rules: rules}}}).Policy.GetVersion()
}

// crowdOut puts policies that move all earlier ones to the archive.
func (r *Registrar) crowdOut(at int64) (last uint64) {
	for i := range int64(3) {
		last = r.put(at+i, uint64(100+i), 35_000)
	}
	return last
}

func TestAPolicyThatBothRegionsTookUndoesNoLaterOne(t *testing.T) {
	for _, archived := range []bool{false, true} {
		east, west := NewRegistrar(ledgertest.Open(t, event.East).View), NewRegistrar(ledgertest.Open(t, event.West).View)
		east.put(1000, 1, 1)
		last := east.put(2000, 2, 2)
		shipped := []*registerpb.Records{east.draft.Records()}
		if archived {
			last = east.crowdOut(3000)
			shipped = append(shipped, east.draft.Records())
		}
		west.put(4000, 1, 1)
		follower := east.draft
		east.Merge(west.draft.Records())
		for _, records := range shipped {
			west.Merge(records)
		}
		if e, w := east.draft.Policy().Version, west.draft.Policy().Version; e != last || w != last {
			t.Errorf("the east goes by policy %d, and the west by %d, not %d", e, w, last)
		}
		east.Merge(west.draft.Records())
		west.Merge(east.draft.Records())
		if east.Digest() != west.Digest() || follower.Apply(east.draft.Since(follower)).Digest() != east.Digest() {
			t.Error("the registers differ")
		}
	}
}

func TestAResendOfWhatWasArchivedGetsTheFirstAnswer(t *testing.T) {
	r := NewRegistrar(ledgertest.Open(t, event.East).View)
	first := r.put(1000, 1, 1)
	last := r.crowdOut(2000)
	if again := r.put(3000, 1, 1); again != first || r.draft.Policy().Version != last {
		t.Errorf("policy %d was put again as %d", first, again)
	}

	const id = "00000000000000a1"
	set := &registerpb.Request{Call: &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: id, Max: 1}}}
	lift := &registerpb.Request{Call: &registerpb.Request_LiftCap{LiftCap: &apiv1.LiftCapRequest{Id: id}}}
	r.amend(4000, set)
	r.amend(5000, lift)
	r.Merge(&registerpb.Records{Horizon: &registerpb.Horizon{Before: 4001}})
	for _, request := range []*registerpb.Request{set, lift} {
		if reply := r.amend(6000, request); reply.Cap.GetLiftedMs() != 5000 || r.draft.InForce(6000) != 0 {
			t.Errorf("%v got %v", request, reply)
		}
	}
}

func TestAPolicyThatLosesToLargeOnesIsReportedUntilTheNext(t *testing.T) {
	east, west := NewRegistrar(ledgertest.Open(t, event.East).View), NewRegistrar(ledgertest.Open(t, event.West).View)
	west.put(1000, 1, 1)
	east.crowdOut(2000)
	east.Merge(west.draft.Records())
	west.Merge(east.draft.Records())
	if east.draft.Conflict() == "" || east.Digest() != west.Digest() {
		t.Errorf("the conflicts are %q and %q", east.draft.Conflict(), west.draft.Conflict())
	}
	east.put(3000, 2, 1)
	if east.draft.Conflict() != "" {
		t.Errorf("it is still reported: %s", east.draft.Conflict())
	}
}

func TestAPolicyExpiresAndItsRepeatDoesNot(t *testing.T) {
	r := NewRegistrar(ledgertest.Open(t, event.East).View)
	put := func(at int64, id uint64) *registerpb.Reply {
		return r.amend(at, &registerpb.Request{Call: &registerpb.Request_PutPolicy{PutPolicy: &apiv1.PutPolicyRequest{RequestId: id, ExpiresMs: 2000}}})
	}
	first := put(1999, 1).Policy.GetVersion()
	if late := put(2000, 2); late.Policy != nil {
		t.Errorf("a policy that had expired was stored: %v", late)
	}
	if again := put(3000, 1); first == 0 || again.Policy.GetVersion() != first {
		t.Errorf("the repeat of policy %d got %v", first, again)
	}
}
