package bench

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

func TestARampStepsUpEventsAndReadsBeforeTheSettling(t *testing.T) {
	r := &run{traffic: new(traffic.Traffic), Config: Config{StartAt: time.Unix(1000, 0), Settle: 20 * time.Second,
		Load: Load{Scenario: Steady, Ramp: 100 * time.Second, Duration: time.Minute, Steps: []float64{1, 2}}}}
	r.traffic.Reschedule(traffic.Schedule{})
	r.scheduleRamp(r.rampStart())
	r.scheduleFrom(r.StartAt)
	for second, want := range map[int64][2]float64{500: {0.1, 0.1}, 889: {0.1, 0.1}, 890: {0.2, 0.2}, 969: {0.9, 0.9}, 970: {1, 1}, 1000: {1, 1}, 1030: {2, 1}} {
		at := time.Unix(second, 0)
		if got := [2]float64{r.traffic.Schedule().Factor(traffic.Millis(at)), r.ramped(at)}; got != want {
			t.Errorf("at %d s the events and reads are at %v, not %v", second, got, want)
		}
	}
}

func TestARampedRunIsRecountedExactly(t *testing.T) {
	t.Parallel()
	f := new(fake)
	f.start(t)
	cfg := f.config("standard")
	// Most of the ramp lies in the past, and is sent with the fill.
	cfg.Ramp, cfg.StartAt = 20*time.Second, time.Now().Add(3*time.Second)
	if r := merge(t, runParts(t, cfg)); r.Err() != nil || int(r.EventsChecked) != len(f.known)-2 {
		t.Errorf("checked %d of %d events: %v", r.EventsChecked, len(f.known), r.Err())
	}
}
