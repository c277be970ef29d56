package board

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func TestTheIndexHasExactlyTheSurges(t *testing.T) {
	const centre event.Cell = 0x892a100d203ffff
	random, b, term := rand.New(rand.NewPCG(1, 1)), New(new(settings.Default())), zone.Term(3)
	for commit := range event.Millis(2000) {
		step := &Step{Commit: commit + 1}
		if random.IntN(100) == 0 { // it wipes the zone
			term += 2
			step.Claim = zone.Table{centre.Zone(): term}
		}
		for range random.IntN(6) {
			q := Dated{ZoneTerm: term}
			q.Cell, q.Value = centre.WithDigit(8, random.IntN(7)).WithDigit(9, random.IntN(7)), rule.Par+rule.Hundredths(random.IntN(3))
			step.Published = append(step.Published, q)
		}
		if b.Apply(step); random.IntN(1+int(commit)%40) > 0 {
			continue
		}
		var want []Price
		for q := range b.All {
			if q.Value > rule.Par {
				want = append(want, Price{q.Cell, q.Value})
			}
		}
		if slices.SortFunc(want, byCell); !slices.Equal(b.Surging(), want) {
			t.Fatalf("after %d steps it has %v, want %v", commit, b.Surging(), want)
		}
	}
}
