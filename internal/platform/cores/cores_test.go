package cores

import (
	"testing"
	"time"
)

func TestGovernorFollowsTheLoad(t *testing.T) {
	const wide = 8
	procs := wide
	g := &Governor{wide: wide, procs: wide, needed: wide, set: func(n int) int { procs = n; return n }}
	for _, step := range []struct {
		name      string
		samples   int
		used      float64
		delay     time.Duration
		computing bool
		want      int
	}{
		{name: "a short calm", samples: calmSamples - 1, used: 0.1, want: wide},
		{name: "a whole one", samples: 1, used: 0.1, want: 1},
		{name: "a burst", samples: 1, used: 0.9, want: few},
		{name: "which lasts", samples: calmSamples, used: 0.9, want: wide},
		{name: "a moderate load", samples: 4 * calmSamples, used: 0.4, want: few},
		{name: "a flood", samples: 1, used: 3, want: wide},
		{name: "calm again", samples: calmSamples, used: 0.1, want: 1},
		{name: "a stall", samples: 1, used: 0.1, delay: time.Second, want: wide},
		{name: "calm after it", samples: calmSamples, used: 0.1, want: 1},
		{name: "long work", computing: true, samples: 2 * calmSamples, used: 1.1, want: few},
		{name: "its end", samples: 1, used: 0.9, want: 1},
		{name: "the load creeps up", samples: calmSamples, used: 0.4, want: few},
		{name: "much work at once", computing: true, samples: 1, used: 3, want: wide},
	} {
		sample := func() {
			for range step.samples {
				g.change(func() { g.observe(step.used, step.delay) })
			}
		}
		if step.computing {
			g.Compute(sample)
		} else {
			sample()
		}
		if procs != step.want {
			t.Fatalf("%s: %d cores, want %d", step.name, procs, step.want)
		}
	}
}
