//go:build linux

package window_test

import (
	"context"
	"flag"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

var loaders = flag.Int("loaders", 1, "loads that BenchmarkLoad runs at once")

// BenchmarkLoad loads one range with full windows. With this scale it is as busy as at the full load:
//
//	go test ./internal/state/window -run - -bench Load -scale 0.0078
func BenchmarkLoad(b *testing.B) {
	for _, name := range []string{"backdated", "standard", "late", "harsh", "concert"} {
		b.Run(name, func(b *testing.B) {
			s := shapes[max(0, slices.IndexFunc(shapes, func(s shape) bool { return s.name == name }))]
			s.crowd /= 10
			h := savedRange(b, newSeededTraffic(s, *scale, 1), name == "backdated")
			var memory atomic.Int64
			start := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
			pprof.Do(context.Background(), pprof.Labels("phase", "measured"), func(context.Context) {
				for b.Loop() {
					var loads sync.WaitGroup
					for range *loaders {
						loads.Go(func() {
							r, err := window.Load(h.checkpoint, h, window.Spans{History: 900}, func() {})
							if err != nil {
								b.Error(err)
								return
							}
							memory.Store(r.MemoryBytes())
							r.Close()
						})
					}
					loads.Wait()
				}
			})
			b.ReportMetric((cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-start).Seconds()*1000/float64(b.N**loaders), "cpu-ms")
			b.ReportMetric(float64(memory.Load())/1e6, "memory-MB")
			b.ReportMetric(float64(h.written)/1e6, "disk-MB")
		})
	}
}

// savedRange saves 15 minutes of traffic in 60 pieces. Backdated traffic arrives in a third of that
// time, from sources that catch up at different speeds, as in the fill of `twinsurge bench`.
func savedRange(b *testing.B, t *traffic, backdated bool) *hosted {
	const start, seconds, sources = event.Second(1_798_761_600), 900, 200
	h := &hosted{pieces: map[window.PieceID][]byte{}}
	h.Range, _ = window.Load(nil, h, window.Spans{History: 900}, func() {})
	defer h.Close()
	var sent [sources]event.Second
	var batch []event.Event
	for step := event.Second(1); step <= seconds; step++ {
		now := start + step
		if backdated {
			now = start + seconds - (seconds-step)/3
		}
		h.Advance(now, now)
		for i := range sent {
			due := step
			if backdated {
				due += min(step, seconds-step) * event.Second(2*i-sources) / sources / 2
			}
			for batch = batch[:0]; sent[i] < due; sent[i]++ {
				for range (t.rate + t.crowd) / sources {
					batch = append(batch, t.next((start+sent[i]).Millis()+500))
				}
			}
			h.Apply(batch)
		}
		if step%checkpointEvery == 0 {
			cut := h.Cut()
			var err error
			if h.checkpoint, err = cut.Encode(h.put); err != nil {
				b.Fatal(err)
			}
			h.Saved(cut)
		}
	}
	return h
}
