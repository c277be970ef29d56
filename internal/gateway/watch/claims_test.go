package watch

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
)

// A stream would keep the surge of a cell that went unnoted, if a takeover ended it.
func TestEverySurgeIsNotedHoweverManyThereAre(t *testing.T) {
	const cells = 1<<20 + 1
	var s surges
	var q board.Quote
	for cell := range event.Cell(cells) {
		q.Cell, q.Value = cell, rule.Par+1
		s.note(1, 0, &q)
	}
	if got := len(s.of(1, 0)); got != cells {
		t.Errorf("%d of %d surges are noted", got, cells)
	}
}
