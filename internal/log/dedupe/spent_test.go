package dedupe

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Each source sends one event, at the time of its number. So no two share a run, and the outline fills several times.
func TestTheOutlineHasEveryIdentityOfTheTimesThatItClaims(t *testing.T) {
	const sources = 2 * maxSpentRuns
	for name, c := range map[string]struct {
		wanted Stretch
		stays  bool
	}{"a short gap": {Stretch{1000, 5000}, true}, "one that doesn't fit": {Stretch{1000, maxSpentRuns}, false}} {
		table := NewTable()
		for at := range event.Millis(sources) {
			table.Add(KeyOf(fmt.Sprint(int64(at)), 0), Record{Earliest: at, Latest: at, Stamp: at + 1})
			table.Forget(at)
			table.BoundSpent(func() []Stretch { return []Stretch{c.wanted} })
		}
		table.Forget(sources)
		loaded := NewTable()
		if err := loaded.LoadSpent(table.View().Spent.Encode(), sources); err != nil || len(loaded.spent.runs) > maxSpentRuns+blockRecords {
			t.Fatalf("%s: %d runs: %v", name, len(loaded.spent.runs), err)
		}
		claims := func(at event.Millis) bool {
			return slices.ContainsFunc(loaded.Outlined(), func(s Stretch) bool { return s.Has(at) })
		}
		if claims(0) || claims(c.wanted.From) != c.stays || !claims(sources-maxSpentRuns/2) {
			t.Errorf("%s: it claims %v", name, loaded.Outlined())
		}
		for at := range event.Millis(sources) {
			if verdicts := make([]Verdict, 2); claims(at) {
				loaded.SiftSpent(KeyOf(fmt.Sprint(int64(at)), 0), 0, []event.Event{{Time: at}, {Time: at}}, verdicts)
				if verdicts[0] != Duplicate || verdicts[1] != New {
					t.Fatalf("%s: the event of %d and the next are %v", name, at, verdicts)
				}
			}
		}
	}
}

func TestATableOfAnEarlierReleaseClaimsNoEarlierTime(t *testing.T) {
	table := NewTable()
	if err := table.LoadSpent(nil, 100); err != nil || len(table.Outlined()) != 1 || table.Outlined()[0].From != 100 {
		t.Errorf("it claims %v: %v", table.Outlined(), err)
	}
}
