package cores

import (
	"context"
	"testing"
	"time"
)

func TestAProbeWaitsForItsGapAndItsReader(t *testing.T) {
	const gap, wait = 20 * time.Millisecond, 30 * time.Millisecond
	p, err := NewProber()
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	start := time.Now()
	p.Probe(gap, func() {
		first := time.Since(start)
		p.Probe(gap, func() {
			if second := time.Since(start) - first; first < gap+wait || second < gap {
				t.Errorf("the probes took %v and %v", first, second)
			}
			stop()
		})
	})
	time.Sleep(gap + wait)
	p.Run(ctx)
}
