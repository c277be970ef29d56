package watch

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// A stream would keep the surge of a cell that went unnoted, if a takeover ended it.
func TestEverySurgeIsNotedHoweverManyThereAre(t *testing.T) {
	const cells = 1<<20 + 1
	var s surges
	var q board.Quote
	for cell := range event.Cell(cells) {
		q.Cell, q.Value = cell, rule.Par+10
		s.note(1, 0, &q)
	}
	if got := len(s.of(1, 0)); got != cells {
		t.Errorf("%d of %d surges are noted", got, cells)
	}
}

// Or a stream of every zone would cost its node more for each place that has ever surged.
func TestNothingIsKeptOfAZoneWhoseSurgesAreOver(t *testing.T) {
	var s surges
	note := func(r event.Range, cell event.Cell, value rule.Hundredths) {
		var q board.Quote
		q.Cell, q.Value = cell, value
		s.note(1, r, &q)
	}
	note(0, 1, rule.Par+10)
	note(0, 2, rule.Par+10)
	note(1, 3, rule.Par+10)
	note(0, 1, rule.Par)
	note(1, 3, rule.Par)
	if len(s.cells[1]) != 1 || len(s.cells[1][0]) != 1 {
		t.Errorf("one cell surges, and %v is kept", s.cells)
	}
	if note(0, 2, rule.Par); len(s.cells) > 0 {
		t.Errorf("no cell surges, and %v is kept", s.cells)
	}
}
