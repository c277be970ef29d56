package catalog

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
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

func TestAReturningTailBringsItsNamesAfterLaterMoves(t *testing.T) {
	for _, moves := range []uint64{1, 2, 3} { // fewer versions than the tail has, as many, and more
		old, founding := new(pair), new(settings.Default())
		old.declare(productNamed("moto"))
		old.declare(productNamed("xl"))
		restored := &pair{now: old.now + 1000}
		for id := range moves {
			restored.declare(moveTo(event.West, id+1, 0))
		}
		salvage := func(r *register.Register) *register.Register {
			return r.Merge(Salvaged(r, Superseded(r, old.west.Records(), event.West, old.now), founding))
		}
		east := salvage(restored.east)
		was, is := restored.east.Catalog(), east.Catalog()
		if len(is.Products) != 2 || len(is.Moves) != int(moves) || is.Version <= was.Version || is.CommitMs <= was.CommitMs {
			t.Fatalf("after %d moves, the catalog went from %v to %v", moves, was, is)
		}
		if again := salvage(east).Catalog(); again != is {
			t.Errorf("after %d moves, a repeat of the tail left %v", moves, again)
		}
		if !east.Agree(event.East).Agree(event.West).MayPropose() {
			t.Errorf("after %d moves, the catalog never settles", moves)
		}
	}
}

func TestAReturningTailBringsItsNamesWhileAChangeAwaitsTheTwin(t *testing.T) {
	old, founding := new(pair), new(settings.Default())
	old.declare(productNamed("moto"))
	change := &pb.Declaration{What: &pb.Declaration_Settings{Settings: &apiv1.UpdateSettingsRequest{Settings: map[string]string{"price-history": "3h"}}}}
	east := Propose(register.Of(nil), requestsFor(change), nil, founding, register.Stamp{Region: event.East, Commit: old.now + 1000})
	rebuilt := register.Of(nil).Merge(east.Records()).Agree(event.West)
	east = east.Merge(Salvaged(east, Superseded(east, old.west.Records(), event.West, old.now), founding))
	east = east.Merge(rebuilt.Records()).Agree(event.East)
	if c := east.Catalog(); len(c.Products) != 1 || len(c.Settings) != 1 || !east.MayPropose() {
		t.Errorf("the catalog is %v", c)
	}
}

func TestANameThatIsDeclaredAgainIsStillThatOfAReturningTail(t *testing.T) {
	old, founding := new(pair), new(settings.Default())
	old.declare(productNamed("moto"))
	kept := NumbersOf(Settings(old.east, founding), 0, 0)
	old.declare(productNamed("xl"))
	east := Propose(register.Of(nil), nil, kept, founding, register.Stamp{Region: event.East, Commit: old.now + 1000}).Agree(event.West).Agree(event.East)
	east = east.Merge(Salvaged(east, Superseded(east, old.west.Records(), event.West, old.now), founding))
	if c := east.Catalog(); len(c.Products) != 2 {
		t.Errorf("the catalog is %v", c)
	}
}
