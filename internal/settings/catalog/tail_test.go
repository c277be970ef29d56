package catalog

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

func TestASupersededLogBringsOnlyThePoliciesAndLiftingsThatNeverCrossed(t *testing.T) {
	ours := register.Of(&pb.Records{Caps: []*apiv1.Cap{{Id: "a", CommitMs: 1}, {Id: "forgotten there", CommitMs: 2}}})
	tail := &pb.Records{Caps: []*apiv1.Cap{{Id: "a", CommitMs: 1, LiftedMs: 10, LiftedIn: "west"}},
		Policies: []*apiv1.Policy{{Version: 21, CommitMs: 10, SetIn: "west"}, {Version: 40, CommitMs: 20, SetIn: "east"}},
		Horizon:  &pb.Horizon{Before: 5, Kept: map[string]int64{"a": 1}}}
	for crossed, want := range map[event.Millis]struct {
		caps   int
		policy uint64
	}{9: {1, 21}, 10: {2, 0}} {
		if got := ours.Merge(Superseded(ours, tail, event.West, crossed)); got.InForce(30) != want.caps || got.Policy().Version != want.policy {
			t.Errorf("after a log that crossed up to %d, %d caps and policy %d are in force", crossed, got.InForce(30), got.Policy().Version)
		}
	}
}

func TestOutdatingATailLosesNoDeclarationThatTheTwinHasAgreedTo(t *testing.T) {
	proposal := catalogAt(10, "sum", "eta").Agreed
	proposal.SetIn = "east"
	east := register.Of(nil).Propose(proposal)
	west := register.Of(east.Records()).Agree(event.West)
	east = Outdate(east, &pb.Records{Agreement: catalogAt(20, "sum", "rating")})
	west = west.Merge(east.Records()).Agree(event.West)
	east = east.Merge(west.Records()).Agree(event.East)
	if c := east.Catalog(); c.CommitMs <= 20 || len(c.Signals) != 1 || c.Signals[0].Name != "eta" || !east.MayPropose() {
		t.Errorf("the catalog is %v", c)
	}
}
