package bench

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestALostDomainMayCostFiveSecondsAtEachChange(t *testing.T) {
	for _, c := range []struct {
		from, to   event.Millis // reads are partial, from the start
		oldPriceAt int          // the second in which a multiplier is, if any
		late       float64
	}{
		{from: 5_100, to: 10_000, oldPriceAt: 7},
		{from: 15_000, to: 20_000, oldPriceAt: 19},
		{from: 5_100, to: 11_020, late: 1},
		{from: 12_000, to: 14_000, late: 2},
		{from: 15_000, to: 23_020, late: 3},
		{oldPriceAt: 11, late: 5},
	} {
		record := recordOf(1, func(m *meter, due time.Time, second, _ int) {
			if second == c.oldPriceAt && second > 0 {
				m.record(multiplierAge, due, 3*time.Second)
			}
		})
		start := record.Schedule.Start
		record.Load.Scenario = KillDomain
		record.Fault = Span{start + 5_020, start + 15_020}
		record.Partial = []Span{{start + c.from, start + c.to}}
		if got := newAnalysis(record).report().LateS; got != c.late {
			t.Errorf("%+v: %v s were late", c, got)
		}
	}
}
