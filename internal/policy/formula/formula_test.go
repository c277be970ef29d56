package formula

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const defaultPrice = "(3.0*riders_60 + 2.0*riders_300 + riders_900 + 30.0) / (3.0*drivers_60 + 2.0*drivers_300 + drivers_900 + 30.0)"

func termsOf(t testing.TB, text string) rule.Terms {
	t.Helper()
	r := rule.Default()
	var err error
	if r.Formula, err = Compile(text, true); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return rule.Terms{Rule: &r, Ceiling: r.Max}
}

func TestTheDefaultPriceCanBeWrittenOut(t *testing.T) {
	terms, random := termsOf(t, defaultPrice), rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		var in rule.Inputs
		for w := range in.Riders {
			in.Riders[w], in.Drivers[w] = random.Uint32N(60), random.Uint32N(20)
		}
		want := terms.Ratio(terms.Weigh(&in.Riders), terms.Weigh(&in.Drivers))
		if got := terms.Own(&in); got != want {
			t.Fatalf("%+v: got %v, want %v", in, got, want)
		}
	}
}

func TestTargets(t *testing.T) {
	in := rule.Inputs{Riders: [3]uint32{11, 12, 13}, Drivers: [3]uint32{14, 15, 16}, Requests: [3]uint64{17, 18, 19}, Trips: [3]uint64{20, 21, 22}, FreeDrivers: 23}
	cases := map[string]rule.Hundredths{
		"free_drivers / 10.0": 230, "4.1": 410, "2.39": 230, "-7.0": 100, "1e300": 500, "trips_60 > 3 ? math.least(2.0, 3.0, riders_60) : 1.0": 200, "math.sqrt(drivers_900)": 400,
		"1.0 / (trips_60 - 20.0)": rule.Failed, "math.sqrt(-1.0)": rule.Failed, "double(1 / (int(trips_60) - 20))": rule.Failed, "[1.5][int(trips_60)]": rule.Failed,
	}
	for i, name := range []string{"riders", "drivers", "requests", "trips"} {
		for w, seconds := range []int{60, 300, 900} {
			cases[fmt.Sprintf("%s_%d / 10.0", name, seconds)] = 10 * rule.Hundredths(11+3*i+w)
		}
	}
	for text, want := range cases {
		terms := termsOf(t, text)
		if got := terms.Own(&in); got != want {
			t.Errorf("%s: got %v, want %v", text, got, want)
		}
		if got := terms.Own(&rule.Inputs{}); got != rule.Par {
			t.Errorf("%s: a silent cell has the target %v", text, got)
		}
		if counts := strings.Contains(text, "trips") || strings.Contains(text, "requests"); (terms.Formula.Reads&rule.Rides != 0) != counts {
			t.Errorf("%s: it reads %b", text, terms.Formula.Reads)
		}
	}
}

func TestMistakesAreRefusedWithTheirPlace(t *testing.T) {
	for text, want := range map[string]string{
		"1.0 +\n  rider_60":                 "line 2, column 3: undeclared reference to 'rider_60'",
		"riders_60 / 2":                     "line 1, column 11: found no matching overload",
		"(1.0":                              "line 1, column 5: Syntax error",
		"2":                                 "must give a double",
		"1.0 + free_drivers":                "line 1, column 7: free_drivers is not available",
		".free_drivers":                     "free_drivers is not available",
		"'a'.matches('a+') ? 1.0 : 2.0":     "only numbers",
		"[1.0].map(x, x)[0]":                "undeclared reference",
		strings.Repeat("1.0+", 100) + "1.0": "costs too much",
		strings.Repeat(" ", 1000) + "1.0":   "costs too much",
	} {
		if _, err := Compile(text, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", text, err, want)
		}
	}
}

// Allocations stand in for time, which a busy machine would stretch.
func TestATargetIsQuickToCompileOrToRefuse(t *testing.T) {
	const depth = 100
	for open, end := range map[string]string{"[": "]", "{1:": "}", "type(": ")"} {
		text := "double(size(" + strings.Repeat(open, depth) + "1" + strings.Repeat(end, depth) + "))"
		if n := testing.AllocsPerRun(1, func() { Compile(text, false) }); n > 100_000 {
			t.Errorf("a target of %d bytes took %.0f allocations", len(text), n)
		}
	}
	if _, err := Compile("[[1.0, 2.0], [3.0, 4.0]][int(riders_60) % 2][0]", false); err != nil {
		t.Errorf("a table is refused: %v", err)
	}
}

func BenchmarkEvaluate(b *testing.B) {
	terms := termsOf(b, defaultPrice)
	for b.Loop() {
		terms.Own(&rule.Inputs{Riders: [3]uint32{11, 12, 13}, Drivers: [3]uint32{4, 5, 6}})
	}
}

func BenchmarkCompileTheLargest(b *testing.B) {
	for b.Loop() {
		termsOf(b, strings.Repeat("trips_60+", 99)+"1.0")
	}
}

func TestATargetReadsWhatSignalsKeep(t *testing.T) {
	signals := event.Signals{{Name: "eta", Keep: event.KeepCount | event.KeepSum}, {Name: "eta_sum", Keep: event.KeepLast}}
	for text, want := range map[string]string{"eta_last_60": "eta keeps count,sum", "eta_sum_mean_60": "needs count,sum", "1.0 + rain_sum_60": `column 7: the signal "rain" is not declared`} {
		if _, err := Compile(text, false, signals...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
	r := rule.Default()
	var err error
	if r.Formula, err = Compile("1.5 + eta_mean_300 - eta_sum_last_60 + 0.0 * eta_mean_300", false, signals...); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		mean, last float64
		want       rule.Hundredths
	}{{0, 0, rule.Par}, {1, 0, 250}, {0, 1, 100}, {1.25, 0, 270}, {1, -1, 350}, {1 << 40, 1<<40 - 2, 350}, {1, 0, 250}} {
		in := &rule.Inputs{Signals: []float64{c.mean, c.last}}
		own := r.Own(in)
		want := map[string]float64{"own_target": c.want.Float(), "eta_mean_300": c.mean, "eta_sum_last_60": c.last}
		if got := r.Receipt(in, own, rule.Unheard).Values(); !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
