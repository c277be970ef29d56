package rule

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// drawCell returns a cell of resolution 9 in one zone.
func drawCell(random *rand.Rand) event.Cell {
	cell := event.Cell(0x892a1000003ffff)
	for digit := range 6 {
		cell |= event.Cell(random.IntN(7)) << (18 + 3*digit)
	}
	return cell
}

func drawAreas(random *rand.Rand, n, coarsest int) (areas []event.Cell) {
	for range n {
		areas = append(areas, drawCell(random).Parent(coarsest+random.IntN(10-coarsest)))
	}
	return areas
}

func drawScope(random *rand.Rand) Scope {
	s := Scope{Areas: drawAreas(random, random.IntN(20), 4)}
	if random.IntN(3) == 0 {
		s.Product = new(event.Product(random.IntN(3)))
	}
	return s
}

func holds(s Scope, cell event.Cell) bool {
	inArea := len(s.Areas) == 0 || slices.ContainsFunc(s.Areas, func(area event.Cell) bool { return cell.Parent(area.Resolution()) == area })
	return inArea && (s.Product == nil || *s.Product == cell.Product())
}

func TestABookAgreesWithReadingEveryRuleAndCap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var policy Policy
		var caps []Cap
		for i := range random.IntN(12) {
			policy.Clauses = append(policy.Clauses, Clause{Scope: drawScope(random), Rule: Rule{Cushion: uint64(i), Max: Par + Hundredths(random.IntN(50))}})
			caps = append(caps, Cap{uint64(i + 1), drawScope(random), Par + Hundredths(random.IntN(50))})
		}
		book := NewBook(Default(), policy, caps)
		for range 200 {
			cell, want := drawCell(random).For(event.Product(random.IntN(3))), Default()
			if i := slices.IndexFunc(policy.Clauses, func(c Clause) bool { return holds(c.Scope, cell) }); i >= 0 {
				want = policy.Clauses[i].Rule
			}
			ceiling := want.Max
			for _, c := range caps {
				if holds(c.Scope, cell) {
					ceiling = min(ceiling, c.Max)
				}
			}
			got := book.For(cell)
			if *got.Rule != want || got.Ceiling != ceiling || (got.Cap != 0) != (ceiling < want.Max) {
				t.Fatalf("%v: got %+v under %v, want %+v under %v", cell, got.Rule, got.Ceiling, want, ceiling)
			}
			if got.Cap != 0 && (caps[got.Cap-1].Max != ceiling || !holds(caps[got.Cap-1].Scope, cell)) {
				t.Fatalf("%v: cap %d is not what holds it at %v", cell, got.Cap, ceiling)
			}
		}
	}
}

func TestTargetNamesOnlyACapThatHoldsItDown(t *testing.T) {
	terms := NewBook(Default(), Policy{}, []Cap{{ID: 7, Max: 200}}).For(0x892a100d2c3ffff)
	for _, c := range []struct {
		demand, supply uint64
		target         Hundredths
		heldBy         uint64
	}{{0, 0, Par, 0}, {0, 900, Par, 0}, {54, 30, 140, 0}, {30, 0, 200, 0}, {33, 0, 200, 7}, {1 << 50, 0, 200, 7}} {
		if target, heldBy := terms.Target(terms.Ratio(c.demand, c.supply), 0); target != c.target || heldBy != c.heldBy {
			t.Errorf("%+v: got %v, held by %d", c, target, heldBy)
		}
	}
}

func TestHundredthsAreNeverRounded(t *testing.T) {
	for _, bad := range []float64{1.255, -1, 1e9, math.NaN(), math.Inf(1)} {
		if got, err := HundredthsOf(bad); err == nil {
			t.Errorf("%v was taken for %v", bad, got)
		}
	}
	if got, err := HundredthsOf(float64(float32(2.3))); got != 230 {
		t.Errorf("2.3 was taken for %v: %v", got, err)
	}
}

// BenchmarkFor has a thousand rules and a thousand caps, over six resolutions.
func BenchmarkFor(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var policy Policy
	var caps []Cap
	for i := range 1000 {
		policy.Clauses = append(policy.Clauses, Clause{Scope: Scope{Areas: drawAreas(random, 3, 4)}, Rule: Default()})
		caps = append(caps, Cap{uint64(i + 1), Scope{Areas: drawAreas(random, 3, 4)}, 200})
	}
	book, cells := NewBook(Default(), policy, caps), drawAreas(random, 1<<16, 9)
	for i := 0; b.Loop(); i++ {
		book.For(cells[i%len(cells)])
	}
}

func TestAPriceRestsInTheDeadbandButObeysCapsAndReturnsToPar(t *testing.T) {
	terms := Terms{Rule: &Rule{Deadband: 30}, Ceiling: 300}
	for _, c := range []struct{ price, target, goal Hundredths }{
		{200, 220, 200}, {200, 180, 200}, {200, 230, 230}, {200, 170, 170}, {110, Par, Par}, {310, 300, 300}, {310, 290, 300}, {200, Failed, 200}, {400, Failed, 300},
	} {
		if goal := terms.Goal(c.price, c.target); goal != c.goal {
			t.Errorf("%+v: got %v", c, goal)
		}
	}
}

func TestAFailedTargetOfSignalsAloneKeepsItsInputs(t *testing.T) {
	r := Rule{Formula: &Formula{Signals: []SignalVariable{{Name: "opens_last_60"}, {Name: "cars_last_60"}}}}
	got := r.Receipt(&Inputs{Signals: []float64{7, 0}}, Failed, Unheard).Values()
	if len(got) != 2 || got["opens_last_60"] != 7 {
		t.Errorf("the inputs are %v", got)
	}
}
