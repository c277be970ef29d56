package register

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// bookOf takes rules in JSON, in which AIRPORT lies within CITY.
func bookOf(t *testing.T, rules string) (*rule.Book, error) {
	rules = strings.NewReplacer("CITY", `"areas": ["852a100ffffffff"]`, "AIRPORT", `"areas": ["872a100d2ffffff"]`).Replace(rules)
	policy, cluster := new(apiv1.Policy), settings.Default()
	if err := protojson.Unmarshal([]byte(`{"rules": [`+rules+`]}`), policy); err != nil {
		t.Fatal(err)
	}
	cluster.Products = event.Products{"pool"}
	return Book(policy, nil, cluster.ForPolicy())
}

func TestABadScheduleIsRefusedByItsField(t *testing.T) {
	turns := func(arms string) string { return `"switchback": {"every_ms": 1000, "arms": [` + arms + `]}` }
	for rules, want := range map[string]string{
		`{"from_ms": -1}`:                                                     "rules[0].from_ms",
		`{"until_ms": 1798761600}`:                                            "rules[0].until_ms: 1798761600 is not",
		`{"from_ms": 5, "until_ms": 5}`:                                       "rules[0].until_ms: it must be after",
		`{"label": "a\nb"}`:                                                   "rules[0].label",
		`{"label": "` + strings.Repeat("é", 33) + `"}`:                        "rules[0].label",
		`{"switchback": {"arms": [{"label": "a"}]}}`:                          "rules[0].switchback.every_ms",
		`{` + turns(``) + `}`:                                                 "rules[0].switchback.arms:",
		`{` + turns(`{"label": "a"}, {}`) + `}`:                               "rules[0].switchback.arms[1].label",
		`{` + turns(`{"label": "a", "min": 2}`) + `}`:                         "rules[0].switchback.arms[0].min: a floor needs areas",
		`{` + turns(`{"label": "a", "target": "x"}`) + `}`:                    "rules[0].switchback.arms[0].target",
		`{CITY, "min": 2, ` + turns(`{"label": "a", "max": 1.5}`) + `}`:       "rules[0].switchback.arms[0].min is 2.0",
		`{"smoothing": 0.5, ` + turns(`{"label": "a", "smoothing": 0}`) + `}`: "rules[0].switchback.arms[0].smoothing",

		`{"from_ms": 5, "smoothing": 0.5}`:                                                      "rules[0].smoothing",
		`{AIRPORT, "from_ms": 5}, {"smoothing": 0.5}`:                                           "rules[0].smoothing",
		`{CITY, "from_ms": 5}, {AIRPORT, "smoothing": 0.5}`:                                     "rules[0].smoothing",
		`{"from_ms": 5}, {"product": "pool", "smoothing": 0.5}`:                                 "rules[0].smoothing",
		`{"from_ms": 5, "smoothing": 0.5}, {"until_ms": 5}, {"smoothing": 0.5}`:                 "rules[1].smoothing",
		`{CITY, "from_ms": 5, "smoothing": 0.5}, {AIRPORT, "smoothing": 0.5}`:                   "rules[0].smoothing",
		`{AIRPORT, "from_ms": 5, "smoothing": 0.5}, {CITY, "smoothing": 0.5}`:                   "<nil>",
		`{AIRPORT, "smoothing": 0.5}, {CITY, "from_ms": 5}`:                                     "<nil>",
		`{"product": "default", "from_ms": 5}, {"product": "pool", "smoothing": 0.5}`:           "<nil>",
		`{"smoothing": 0.5, ` + turns(`{"label": "a"}, {"label": "a", "smoothing": 0.5}`) + `}`: "<nil>",
	} {
		if _, err := bookOf(t, rules); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%s: want %s, got %v", rules, want, err)
		}
	}
}

func TestARuleMatchesInItsTimeAndAnArmInItsSlots(t *testing.T) {
	book, err := bookOf(t, `{AIRPORT, "from_ms": 3100, "until_ms": 4200, "label": "c"},
		{"max": 3, "step": 0.2, "switchback": {"every_ms": 1000, "seed": 7, "arms": [{"label": "a"}, {"label": "b", "max": 2}]}}`)
	if err != nil {
		t.Fatal(err)
	}
	const airport event.Cell = 0x892a100d2c3ffff
	const arms = "bbabbbaabaaababaaabaaabb" // by Python's hashlib
	for at := event.Millis(0); at < event.Millis(len(arms)*1000); at += 50 {
		want := string(arms[at/1000])
		if 3100 <= at && at < 4200 {
			want = "c"
		}
		then := book.At(at)
		got, limits := then.For(airport).Rule, map[string][2]rule.Hundredths{"a": {300, 20}, "b": {200, 20}, "c": {500, 50}}[want]
		if got.Label != want || [2]rule.Hundredths{got.Max, got.Step} != limits || got != book.RuleAt(airport, at) || then.Until() <= at || then != book.At(at) {
			t.Fatalf("at %d, want %s, and got %+v until %d", at, want, got, then.Until())
		}
	}
}
