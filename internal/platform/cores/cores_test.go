package cores

import (
	"testing"
	"time"
)

func TestGovernorFollowsTheLoad(t *testing.T) {
	procs := 8
	g := &Governor{wide: procs, set: func(n int) int { procs = n; return n }}
	for _, step := range []struct {
		name    string
		samples int
		used    float64
		delay   time.Duration
		widen   bool
		want    int
	}{
		{name: "a short calm", samples: calmSamples - 1, used: 0.1, want: 8},
		{name: "a whole one", samples: 1, used: 0.1, want: 1},
		{name: "a burst", samples: 1, used: 0.9, want: 8},
		{name: "a moderate load", samples: 4 * calmSamples, used: 0.4, want: 8},
		{name: "calm again", samples: calmSamples, used: 0.1, want: 1},
		{name: "a stall", samples: 1, used: 0.1, delay: time.Second, want: 8},
		{name: "calm after it", samples: calmSamples, used: 0.1, want: 1},
		{name: "long work is announced", widen: true, samples: calmSamples - 1, used: 0.1, want: 8},
		{name: "and was short", samples: 1, used: 0.1, want: 1},
		{name: "the load creeps up", samples: calmSamples, used: 0.4, want: 8},
	} {
		if step.widen {
			g.Widen()
		}
		for range step.samples {
			g.observe(step.used, step.delay)
		}
		if procs != step.want {
			t.Fatalf("%s: %d cores, want %d", step.name, procs, step.want)
		}
	}
}
