package publisher

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAnOutgoingPriceEndsThoughTimeStandsStillAndAnotherStepIsDrafted(t *testing.T) {
	const stopped = event.Millis(1_800_000_000_000)
	r := loadEastern(t, nil, nil)
	r.schedule.advance(stopped)
	draft := func(cell event.Cell, uptime time.Duration) board.Dated {
		q := r.nextQuote(cell, 120, stopped+board.Tick)
		r.schedule.noteDraft([]board.Dated{q}, true)
		r.draftedAt = uptime
		return q
	}
	overdue := time.Minute + span(board.Tick+timing.Lagging)
	r.commit(stopped+1, draft(nthCell(0), time.Minute))
	r.commit(stopped+2, draft(nthCell(1), overdue-span(board.Tick)))
	draft(nthCell(2), overdue-time.Millisecond)
	for version, uptime := range []time.Duration{overdue - time.Millisecond, overdue} {
		r.schedule.expire(uptime)
		if q, _, _ := r.inForce(nthCell(0), stopped); q.Version != uint64(version) {
			t.Errorf("version %d is in force at %v, and not %d", q.Version, uptime, version)
		}
	}
}
