//go:build !race

package sim

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/excuses"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

func TestOnlyALaterLossExcusesACapThatHadNotCrossed(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []loss
		excused       bool
	}{
		"no loss":                  {},
		"an earlier loss":          {before: []loss{{kept: 50}}},
		"a loss after it crossed":  {after: []loss{{kept: 100}}},
		"a loss before it crossed": {after: []loss{{kept: 99}}, excused: true},
	} {
		g, judge := &region{lost: c.before}, &audit.Steering{Excuses: excuses.Tally{}}
		judge.AddCap(&audit.Cap{ID: 1, Max: 110, Set: g.acknowledged(100)})
		g.lost = append(g.lost, c.after...)
		var above board.Publication
		above.Value, above.Watermark = 120, 100
		if err := judge.Saw(&above); (err == nil) != c.excused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
