package cli

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/uber/h3-go/v4"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

const testCity, testAirport = "852a100ffffffff", "872a100d2ffffff"

func childrenOf(area string, resolution int) (children []string) {
	cell, _ := event.ParseCell(area)
	for _, child := range h3.Cell(cell).Children(resolution) {
		children = append(children, event.Cell(child).String())
	}
	return children
}

// ruleFor finds a cell's rule in the plainest way. Its number is len(rules) for the default.
func ruleFor(rules []*apiv1.Rule, text, product string) (int, *apiv1.Rule) {
	cell, _ := event.ParseCell(text)
	for i, r := range rules {
		inAreas := len(r.Areas) == 0 || slices.ContainsFunc(r.Areas, func(text string) bool {
			area, _ := event.ParseCell(text)
			return cell.Parent(area.Resolution()) == area
		})
		if inAreas && (r.Product == "" || r.Product == product) {
			terms := proto.CloneOf(r)
			terms.Areas, terms.Product = nil, ""
			return i, terms
		}
	}
	return len(rules), &apiv1.Rule{}
}

func setMax(to float64) func(*apiv1.Rule)  { return func(r *apiv1.Rule) { r.Max = &to } }
func setStep(to float64) func(*apiv1.Rule) { return func(r *apiv1.Rule) { r.Step = &to } }

func TestPolicySetLoosensNothingThatItWasNotToldTo(t *testing.T) {
	type order struct {
		area, product string
		edit          func(*apiv1.Rule)
	}
	for name, c := range map[string]struct {
		orders    []order
		max, step float64 // of pool rides at the airport
	}{
		"a new rule keeps the maximum that covered it": {[]order{{"", "", setMax(2)}, {testAirport, "", setStep(0.4)}}, 2, 0.4},
		"a city doesn't hide its airport":              {[]order{{testAirport, "", setMax(1.5)}, {testCity, "", setMax(3)}}, 1.5, 0},
		"an area keeps a product's maximum":            {[]order{{"", "pool", setMax(2)}, {testAirport, "", setStep(0.4)}}, 2, 0.4},
		"a narrower rule with equal values stays":      {[]order{{testAirport, "", setMax(2)}, {testAirport, "pool", setMax(2)}, {"", "pool", setStep(0.2)}, {testAirport, "", setMax(4)}}, 2, 0},
		"an overlap with a value of its own stays":     {[]order{{"", "pool", setMax(4)}, {testAirport, "", setMax(2)}, {testAirport, "pool", setMax(1.5)}, {testAirport, "", setMax(3)}}, 1.5, 0},
	} {
		var rules []*apiv1.Rule
		for _, o := range c.orders {
			target := &apiv1.Rule{Product: o.product}
			if o.area != "" {
				target.Areas = []string{o.area}
			}
			rules, _ = setRule(rules, target, o.edit)
		}
		if _, got := ruleFor(rules, testAirport, "pool"); got.GetMax() != c.max || got.GetStep() != c.step || hiddenRules(rules) != nil {
			t.Errorf("%s: the airport has {%v} in %v", name, got, rules)
		}
	}
}

func TestPolicySetChangesOnlyItsOwnFieldAndCells(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	cells, districts := childrenOf(testCity, 7), childrenOf(testCity, 6)
	pool := slices.Concat([]string{testCity}, districts[:3], cells[:9])
	products := []string{"", "pool", "xl"}
	for range 100 {
		var rules []*apiv1.Rule
		for n := range 6 {
			target := &apiv1.Rule{Product: products[random.IntN(3)]}
			for range random.IntN(4) {
				target.Areas = append(target.Areas, pool[random.IntN(len(pool))])
			}
			edit := []func(float64) func(*apiv1.Rule){setMax, setStep}[random.IntN(2)](float64(n + 1))
			after, narrower := setRule(rules, target, edit)
			matched := map[int]bool{}
			for _, cell := range append(cells, "872830828ffffff") {
				for _, product := range []string{"default", "pool", "xl"} {
					_, want := ruleFor(rules, cell, product)
					number, got := ruleFor(after, cell, product)
					matched[number] = true
					if first, _ := ruleFor([]*apiv1.Rule{target}, cell, product); first == 0 && !slices.Contains(narrower, number) {
						edit(want)
					}
					if !proto.Equal(got, want) {
						t.Fatalf("setting %v in %v gave %s of %s {%v}, not {%v}", target, rules, product, cell, got, want)
					}
				}
			}
			for i := range after {
				if hidden := slices.Contains(hiddenRules(after), i); hidden == matched[i] {
					t.Fatalf("rule %d of %v: called hidden %v, and matched %v", i, after, hidden, matched[i])
				}
			}
			rules = after
		}
	}
}

func TestARuleIsHiddenBySeveralEarlierOnesTogether(t *testing.T) {
	districts := childrenOf(testCity, 6)
	rules := []*apiv1.Rule{{Areas: districts[:3]}, {Areas: districts[3:], Product: "pool"},
		{Areas: []string{testCity}, Product: "pool"}, {Areas: []string{testCity}}, {Areas: []string{testAirport}}}
	if got := hiddenRules(rules); !slices.Equal(got, []int{2, 4}) {
		t.Errorf("hidden rules: %v", got)
	}
}

func TestPolicySetForATimeChangesNothingOutsideIt(t *testing.T) {
	const downtown = "872a100d0ffffff"
	rules, _ := setRule(nil, &apiv1.Rule{Areas: []string{testAirport}}, setMax(2))
	rules, _ = setRule(rules, &apiv1.Rule{Areas: []string{testCity}, FromMs: new(int64(10)), UntilMs: new(int64(20))}, setMax(4))
	rules, _ = setRule(rules, &apiv1.Rule{Areas: []string{downtown}, FromMs: new(int64(15))}, setStep(0.2))
	rules, _ = setRule(rules, &apiv1.Rule{}, setMax(3))
	for _, c := range []struct {
		area      string
		at        int64
		max, step float64
	}{{testAirport, 15, 2, 0}, {downtown, 9, 3, 0}, {downtown, 10, 4, 0}, {downtown, 15, 4, 0.2}, {downtown, 20, 0, 0.2}, {testCity, 20, 3, 0}} {
		then := slices.DeleteFunc(slices.Clone(rules), func(r *apiv1.Rule) bool { return c.at < scopeOf(r).from || c.at >= scopeOf(r).until })
		if _, got := ruleFor(then, c.area, ""); got.GetMax() != c.max || got.GetStep() != c.step || hiddenRules(rules) != nil {
			t.Errorf("%+v: got {%v} of %v", c, got, rules)
		}
	}
}
