package known

import (
	"math"
	"testing"
)

// recorder notes a failure in place of failing the test.
type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAMissedLimitFails(t *testing.T) {
	for name, c := range map[string]struct {
		check       func(Limits, string, float64, float64)
		met, missed float64
	}{"Below": {Limits.Below, 9, 10}, "AtMost": {Limits.AtMost, 10, 11}, "AtLeast": {Limits.AtLeast, 10, 9}} {
		for _, figure := range []float64{c.met, c.missed, math.NaN()} {
			r := &recorder{TB: t}
			c.check(Measure(r, "X-1"), "ms", figure, 10)
			if r.failed == (figure == c.met) {
				t.Errorf("%s(%v, 10): failed is %v", name, figure, r.failed)
			}
		}
	}
}
