package bench

import (
	"io"
	"slices"
	"testing"
	"time"
)

func TestTheLargeGateExceptsNoTenSeconds(t *testing.T) {
	for _, c := range []struct {
		change func(*Record)
		failed int // reads in one second, of the 1,000 in 10 s
		missed []string
	}{
		{change: func(r *Record) { r.Slots[7].Times[ackTime] = Bars{{4900, 1}} }},
		{change: func(r *Record) { r.Slots[7].Times[ackTime] = Bars{{5100, 1}} }, missed: []string{"ack_p99_ms"}},
		{change: func(r *Record) { r.Slots[7].Times[strayReadTime] = Bars{{5100, 1}} }, missed: []string{"read_p99_ms"}},
		{change: func(r *Record) { r.Slots[7].Shed = 1 }, missed: []string{"events_shed"}},
		{change: func(*Record) {}, failed: 1, missed: []string{"partial_or_failed_share"}},
	} {
		record := recordOfReads(func(read *endedRead, second, i int) {
			if second == 30 && i < c.failed {
				read.err = io.EOF
			}
		})
		record.Load.Scenario = Large
		c.change(record)
		if missed := missedGates(newAnalysis(record).report()); !slices.Equal(missed, c.missed) {
			t.Errorf("missed %q, not %q", missed, c.missed)
		}
	}
}

func TestGrowthMayPauseNoCellForFiveSeconds(t *testing.T) {
	for pause, want := range map[time.Duration][]string{4900 * time.Millisecond: nil, 5100 * time.Millisecond: {"max_pause_ms"}} {
		record := recordOf(1, func(m *meter, due time.Time, second, _ int) {
			if second == 20 {
				m.record(pricePause, due, pause)
			}
		})
		record.Load.Scenario, record.EpochChanges = Growth, 1
		if missed := missedGates(newAnalysis(record).report()); !slices.Equal(missed, want) {
			t.Errorf("a pause of %v missed %q", pause, missed)
		}
	}
}
