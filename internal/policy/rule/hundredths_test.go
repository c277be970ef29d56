package rule

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestEveryPriceHasACodeAndTenthsKeepTheirs(t *testing.T) {
	for price := range Highest + 1 {
		code := price.Code()
		if code.Price() != price || code >= 1<<17 || price%10 == 0 && code != Code(price/10) {
			t.Fatalf("%v has the code %d, which reads as %v", price, code, code.Price())
		}
		if parsed, err := HundredthsOf(price.Float()); parsed != price || Show(price.Float()) != price.String() {
			t.Fatalf("%v reads as %v: %v", price, parsed, err)
		}
	}
}

func TestAReceiptKeepsHundredths(t *testing.T) {
	by := Rule{Smoothing: 0.5}
	for _, own := range []Hundredths{Par, 137, 140, Highest - 1} {
		got := by.Receipt(new(Inputs), own, MeanOf(own+5*Par, 6)).Values()
		if got["own_target"] != own.Float() || math.Abs(got["neighbours_target"]-(own.Float()+5)/6) > 1e-9 {
			t.Errorf("%v gives %v", own, got)
		}
	}
}

func TestATargetIsRoundedDownToATick(t *testing.T) {
	for _, c := range []struct {
		value           float64
		tick, max, want Hundredths
	}{{1.37, 1, 500, 137}, {1.379, 1, 500, 137}, {1.37, 5, 500, 135}, {1.37, 10, 500, 130}, {1.37, 30, 500, 130}, {1.99, 100, 500, Par},
		{4.1, 1, 500, 410}, {3, 10, 125, 125}, {700.37, 1, Highest, 70_037}, {1e9, 7, Highest, Highest}} {
		by := Rule{Tick: c.tick, Max: c.max, Formula: &Formula{Eval: func(Inputs) (float64, error) { return c.value, nil }}}
		for range 2 { // the second is remembered
			if got := by.Own(&Inputs{Riders: [3]uint32{1, 1, 1}}); got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		}
	}
}

func TestAFloorComesAfterSmoothingIgnoresTheDeadbandAndYieldsToACap(t *testing.T) {
	by := Rule{Tick: 10, Min: 125, Max: 500, Deadband: 50, Smoothing: 0.5}
	for _, c := range []struct{ price, own, ceiling, want Hundredths }{
		{Par, Par, 500, 125}, {Par, 130, 500, 125}, {Par, 180, 500, 125}, {Par, 200, 500, 150}, {140, Par, 500, 125}, {130, 180, 500, 130},
		{Par, Failed, 500, 125}, {300, Failed, 500, 300}, {Par, Par, 110, 110}, {Par, Failed, 110, 110}, {125, Par, Par, Par},
	} {
		terms := Terms{Rule: &by, Ceiling: c.ceiling}
		if target, _ := terms.Target(c.own, MeanOf(Par, 1)); terms.Goal(c.price, target) != c.want {
			t.Errorf("%+v: got %v", c, terms.Goal(c.price, target))
		}
	}
}

// The wanted targets are worked out in tenths, as version 5 did.
func TestWithNoTickTargetsAreAsInVersion5(t *testing.T) {
	random, by := rand.New(rand.NewPCG(1, 2)), Default()
	for range 200_000 {
		demand, supply, around := random.Uint64N(900), random.Uint64N(300), 60+random.IntN(240)
		by.Smoothing = float64(random.IntN(101)) / 100
		own := min(max(10*(demand+30)/(supply+30), 10), 50)
		want := Hundredths(float64(own) + float64(by.Smoothing*(float64(around*5)/30-float64(own))) + 1e-9)
		if got, _ := (Terms{Rule: &by, Ceiling: by.Max}).Target(by.Ratio(demand, supply), MeanOf(Hundredths(10*around), 6)); got != 10*want {
			t.Fatalf("%d, %d, %d and %v give %v, and gave %d tenths", demand, supply, around, by.Smoothing, got, want)
		}
	}
}

func TestABookKnowsWhereItKeepsTenths(t *testing.T) {
	const airport, elsewhere event.Cell = 0x892a100d2c3ffff, 0x8928308280fffff
	city, pool := []event.Cell{airport.Parent(5)}, event.Product(1)
	changed := func(s Scope, change func(*Rule)) Clause {
		c := Clause{Scope: s, Rule: Default()}
		change(&c.Rule)
		return c
	}
	fine, plain := func(r *Rule) { r.Tick = 5 }, func(*Rule) {}
	for name, c := range map[string]struct {
		clauses []Clause
		caps    []Cap
		want    bool
	}{
		"no rule":          {want: true},
		"a tick":           {clauses: []Clause{changed(Scope{Areas: city}, fine)}},
		"a tick in a part": {clauses: []Clause{changed(Scope{Areas: []event.Cell{airport}}, fine)}},
		"a max":            {clauses: []Clause{changed(Scope{}, func(r *Rule) { r.Max = 125 })}},
		"a step":           {clauses: []Clause{changed(Scope{}, func(r *Rule) { r.Step = 25 })}},
		"a floor":          {clauses: []Clause{changed(Scope{Areas: city}, func(r *Rule) { r.Min = 125 })}},
		"a cap":            {caps: []Cap{{ID: 1, Max: 125}}},
		"a deadband":       {clauses: []Clause{changed(Scope{}, func(r *Rule) { r.Deadband = 25 })}, want: true},
		"another place":    {clauses: []Clause{changed(Scope{Areas: []event.Cell{elsewhere}}, fine)}, want: true},
		"another product":  {clauses: []Clause{changed(Scope{Product: &pool}, fine)}, want: true},
		"a hidden tick":    {clauses: []Clause{changed(Scope{Areas: city}, plain), changed(Scope{}, fine)}, want: true},
		"a later tick":     {clauses: []Clause{{Rule: changed(Scope{}, fine).Rule, Schedule: Schedule{From: 2000}}}},
		"a past tick":      {clauses: []Clause{{Rule: changed(Scope{}, fine).Rule, Schedule: Schedule{Until: 1000}}}, want: true},
		"hidden for now":   {clauses: []Clause{{Rule: Default(), Schedule: Schedule{Until: 2000}}, changed(Scope{}, fine)}},
		"a half-hidden":    {clauses: []Clause{changed(Scope{Areas: []event.Cell{airport}}, plain), changed(Scope{}, fine)}},
	} {
		if got := NewBook(Default(), Policy{Clauses: c.clauses}, c.caps).KeepsTenths(event.NewArea([]event.Cell{airport.Parent(7)}, 9), 0, 1000); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
