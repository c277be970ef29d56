package bench

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

// rampSteps is how many equal steps lead up to the full load. The fill is sent at the first.
const rampSteps = 10

// rampStart returns when the fill gives way to the ramp, or to the measurement if there is no
// ramp. It is zero if that depends on how long the fill takes.
func (c *Config) rampStart() time.Time {
	if c.Ramp == 0 || c.StartAt.IsZero() {
		return c.StartAt
	}
	return c.StartAt.Add(-c.Settle - c.Ramp)
}

// scheduleRamp has the load step up from a moment on. If that is zero, the load stays at the first step.
func (r *run) scheduleRamp(from time.Time) {
	if r.Ramp == 0 {
		return
	}
	s := *r.traffic.Schedule()
	s.Changes = []traffic.RateChange{{Factor: 1.0 / rampSteps}}
	for step := 2; step <= rampSteps && !from.IsZero(); step++ {
		at := from.Add(r.Ramp * time.Duration(step-1) / rampSteps)
		s.Changes = append(s.Changes, traffic.RateChange{At: traffic.Millis(at), Factor: float64(step) / rampSteps})
	}
	r.traffic.Reschedule(s)
}

// ramped returns the share of the reads that is due at t.
func (r *run) ramped(t time.Time) float64 {
	if !t.Before(r.start()) {
		return 1
	}
	return r.traffic.Schedule().Factor(traffic.Millis(t))
}
