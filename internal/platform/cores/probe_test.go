package cores

import (
	"context"
	"testing"
	"time"
)

func TestAProbeCountsTheWaitForItsReaderAndNotItsGap(t *testing.T) {
	const gap, wait = 20 * time.Millisecond, 30 * time.Millisecond
	p, err := NewProber()
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	start := time.Now()
	p.Probe(gap, func(delay time.Duration) {
		if delay < wait || delay > time.Since(start)-gap {
			t.Errorf("a delay of %v, %v after the call", delay, time.Since(start))
		}
		p.Probe(0, func(time.Duration) { stop() })
	})
	time.Sleep(gap + wait)
	p.Run(ctx)
}
