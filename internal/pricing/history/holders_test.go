package history

import (
	"errors"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// The east is resumed on its disks of second 20, and publishes from second 60 under the zone term that it had.
func TestACursorIsRefusedIfAResumedRegionHasPublishedBehindIt(t *testing.T) {
	history := func(rangeTerm uint64, seconds ...event.Millis) View {
		g := newRig(t, 1, 3_600_000, 0)
		for i, second := range append([]event.Millis{10}, seconds...) {
			q := board.Dated{ZoneTerm: 1}
			q.Cell, q.Version, q.Published = cellNumbered(0), uint64(second), epoch+1000*second
			g.add(&leasepb.Step{Term: 1 + rangeTerm*uint64(min(i, 1)), CommitMs: int64(q.Published), Body: (&board.Step{Published: board.Quotes{q}}).Body()})
		}
		return g.View()
	}
	for lostAt, astray := range map[event.Millis]bool{30: false, 80: true} {
		cursor, _, _ := readOn(history(9000, lostAt), "", 100)
		_, records, err := readOn(rebuilt(history(7000, 60, 90), 100), cursor, 100)
		if errors.Is(err, ErrAstray) != astray || !astray && records != 2 {
			t.Errorf("a cursor of second %d gets %d records, and %v", lostAt, records, err)
		}
	}
}
