package catalog

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const pricedCell = event.Cell(0x892a100d2c3ffff)

// catalogAt has a signal and a product of each name.
func catalogAt(at int64, keep string, names ...string) *pb.Agreement {
	c := &pb.Catalog{Version: 1, CommitMs: at}
	for _, name := range names {
		c.Signals = append(c.Signals, &apiv1.Signal{Name: name, Keep: []string{keep}, CommitMs: at})
		c.Products = append(c.Products, &apiv1.Product{Name: name, CommitMs: at})
	}
	return &pb.Agreement{Agreed: c, Settled: 1}
}

// follow returns a function that gives one node's Book under each Register in turn.
func follow(t *testing.T) func(*register.Register) *rule.Book {
	source := new(rule.Source)
	reader := NewReader(settings.Default().ForNode(), source)
	closed := event.Millis(100)
	return func(r *register.Register) *rule.Book {
		t.Helper()
		closed++
		if err := reader.Update(r.UpdateFor(reader.Have(), closed, closed)); err != nil {
			t.Fatalf("prices stop: %v", err)
		}
		book, _ := source.Current()
		return book
	}
}

func TestAReturningPolicyTakesOverOnlyIfItsNamesAreDeclared(t *testing.T) {
	bySignal := &apiv1.Rule{Target: new("1.0 + eta_sum_60")}
	for name, c := range map[string]struct {
		ours      *pb.Agreement
		returning *apiv1.Rule
		inForce   uint64
	}{
		"the catalog returns too":     {nil, bySignal, 4},
		"another signal was declared": {catalogAt(20, "sum", "rating"), bySignal, 2},
		"a setting was changed":       {catalogAt(20, "sum"), bySignal, 2},
		"the signal keeps no sum now": {catalogAt(20, "count", "eta"), bySignal, 2},
		"the signal has a new number": {catalogAt(20, "sum", "rating", "eta"), bySignal, 4},
		"the product is lost":         {catalogAt(20, "sum", "rating"), &apiv1.Rule{Product: "eta"}, 2},
		"the policy names nothing":    {catalogAt(20, "sum", "rating"), &apiv1.Rule{Target: new("2.0")}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			ours := register.Of(&pb.Records{Agreement: c.ours, Policies: []*apiv1.Policy{{Version: 2}}})
			tail := &pb.Records{Agreement: catalogAt(10, "sum", "eta"), Horizon: &pb.Horizon{FirstPolicy: 4},
				Policies: []*apiv1.Policy{{Version: 4, Rules: []*apiv1.Rule{c.returning}}}}
			if book := follow(t)(ours.Merge(Salvaged(ours, tail, new(settings.Default())))); book.Version != c.inForce {
				t.Errorf("policy %d is in force", book.Version)
			}
		})
	}
}

func TestAReturningCapOfALostProductHoldsOnceThatIsDeclaredAgain(t *testing.T) {
	bookOf := follow(t)
	r := register.Of(&pb.Records{Agreement: catalogAt(20, "sum", "boat")})
	tail := &pb.Records{Agreement: catalogAt(10, "sum", "moto"), Caps: []*apiv1.Cap{{Id: register.CapID(7), Max: 1.5, Product: "moto"}}}
	r = r.Merge(Salvaged(r, tail, new(settings.Default())))
	if bookOf(r).For(pricedCell.For(1)).Cap != 0 {
		t.Error("the cap holds the product that has its number now")
	}
	r = r.Merge(&pb.Records{Agreement: catalogAt(30, "sum", "boat", "moto")})
	if bookOf(r).For(pricedCell.For(2)).Cap != 7 {
		t.Error("the cap doesn't hold its product")
	}
}

func TestATargetFailsWhileItsSignalIsLostAndReadsNoOther(t *testing.T) {
	bookOf := follow(t)
	policy := &apiv1.Policy{Version: 2, Rules: []*apiv1.Rule{{Target: new("1.0 + eta_sum_60")}}}
	r := register.Of(&pb.Records{Agreement: catalogAt(10, "sum", "eta"), Policies: []*apiv1.Policy{policy}})
	bookOf(r)
	r = r.Merge(&pb.Records{Agreement: catalogAt(20, "sum", "rating")})
	if own := bookOf(r).For(pricedCell).Own(&rule.Inputs{Riders: [3]uint32{1, 1, 1}, Signals: []float64{1}}); own != rule.Failed {
		t.Errorf("the target is %v", own)
	}
	r = r.Merge(&pb.Records{Agreement: catalogAt(30, "sum", "rating", "eta")})
	if read := bookOf(r).For(pricedCell).Formula.Signals; len(read) != 1 || read[0].Signal != 2 {
		t.Errorf("the target reads %v", read)
	}
}

func TestAReturningPolicyIsLeftOutIfAChangeUnderWayCouldDropItsSignal(t *testing.T) {
	policy := &apiv1.Policy{Version: 4, Rules: []*apiv1.Rule{{Target: new("1.0 + eta_sum_60")}}}
	tail := &pb.Records{Agreement: catalogAt(10, "sum", "eta"), Policies: []*apiv1.Policy{policy}}
	for name, c := range map[string]struct {
		agreed   *pb.Agreement
		proposer event.Region
	}{
		"this region has proposed":                        {nil, event.East},
		"the twin's proposal is on its way":               {nil, event.West},
		"so is one of a higher version than the tail has": {catalogAt(5, "sum"), event.West},
	} {
		t.Run(name, func(t *testing.T) {
			before := register.Of(&pb.Records{Agreement: c.agreed, Policies: []*apiv1.Policy{{Version: 2}}})
			regions := [2]*register.Register{before, before}
			regions[c.proposer] = before.Propose(nextCatalog(before, register.Stamp{Region: c.proposer, Commit: 20}))
			east := regions[event.East]
			west := regions[event.West].Merge(east.Records()).Agree(event.West)
			east = east.Merge(Salvaged(east, tail, new(settings.Default())))
			east = east.Merge(west.Records()).Agree(event.East)
			if declared := len(east.Catalog().Signals) > 0; declared != (east.Policy().Version == policy.Version) {
				t.Errorf("policy %d is in force under %v", east.Policy().Version, east.Catalog())
			}
		})
	}
}
