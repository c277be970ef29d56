package transport

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAStarvedNodeShedsTheStreamsOfTheClientThatHasTheMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, writes = 200, 50
		d := &door{port: &Port{Config: Config{Admission: admission.New(1, 1<<20)}}}
		var tasks sync.WaitGroup
		tasks.Go(func() {
			for range 100 {
				time.Sleep(timing.Poll)
				d.port.Admission.Observe(admission.Sample{Delay: time.Second, Cores: 1, Lagging: true})
			}
		})
		var greedyWrites, modestWrites, ended atomic.Int64
		watch := func(client admission.Client, count *atomic.Int64) {
			err := paced(func(_ context.Context, _ *int, send func(iter.Seq[*int]) error) (err error) {
				for end := time.Now().Add(writes * timing.Poll); err == nil && time.Now().Before(end); time.Sleep(timing.Poll) {
					err = send(slices.Values(make([]*int, 100)))
				}
				return err
			})(&Visit{Context: t.Context(), door: d, Client: client}, nil, func(messages iter.Seq[*int]) error {
				count.Add(int64(len(slices.Collect(messages)) / 100))
				return nil
			})
			if refusal.ReasonOf(err) == refusal.Overloaded {
				ended.Add(1)
			}
		}
		for range streams {
			tasks.Go(func() { watch("greedy", &greedyWrites) })
		}
		watch("modest", &modestWrites)
		if tasks.Wait(); greedyWrites.Load() > streams*writes/4 || ended.Load() == 0 || modestWrites.Load() < writes*8/10 {
			t.Errorf("the greedy client had %d writes, and %d streams ended; the modest one had %d", greedyWrites.Load(), ended.Load(), modestWrites.Load())
		}
	})
}
