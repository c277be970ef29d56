package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// rig is a queue and those who use it, in made-up time.
type rig struct {
	*Queue
	t       *testing.T
	slots   int64
	working atomic.Int64
	running sync.WaitGroup
}

func inRig(t *testing.T, slots int, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Queue: NewQueue("CPU", slots), t: t, slots: int64(slots)}
		defer r.running.Wait()
		test(r)
	})
}

// outcome is how a flow has fared.
type outcome struct{ served, refused, slow atomic.Int64 }

const slowWait = 20 * time.Millisecond

func (r *rig) send(f Flow, work time.Duration, o *outcome) {
	r.running.Go(func() {
		start := time.Now()
		permit, refused := r.Join(f.Client, f.Priority)
		if refused != nil {
			o.refused.Add(1)
			return
		}
		defer permit.End()
		if time.Since(start) > slowWait {
			o.slow.Add(1)
		}
		if working := r.working.Add(1); working > r.slots {
			r.t.Errorf("%d requests work at once", working)
		}
		time.Sleep(work)
		r.working.Add(-1)
		o.served.Add(1)
	})
}

// offer starts sending, and returns at once.
func (r *rig) offer(f Flow, work time.Duration, perSecond, seconds int) *outcome {
	o := new(outcome)
	r.running.Go(func() {
		for range perSecond * seconds {
			r.send(f, work, o)
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	})
	return o
}

var writer, flooder = Flow{"ordinary", Write}, Flow{"flooder", Write}

func TestAQueueServesAtCapacityAndRefusesTheRest(t *testing.T) {
	inRig(t, 2, func(r *rig) {
		const capacity = 2000
		o := r.offer(writer, time.Millisecond, 3*capacity, 5)
		time.Sleep(5 * time.Second)
		synctest.Wait()
		if served, refused := o.served.Load(), o.refused.Load(); served < 5*capacity*99/100 || refused < 5*capacity {
			t.Errorf("in the overload, served %d and refused %d", served, refused)
		}
		if waiting := len(r.clients.Next().Backlog[Write].waiters); waiting > 3*capacity/4 {
			t.Errorf("%d are waiting", waiting)
		}
		r.offer(writer, time.Millisecond, capacity/2, 1)
		time.Sleep(time.Second)
		o = r.offer(writer, time.Millisecond, capacity/2, 2)
		if r.running.Wait(); o.refused.Load() > 0 {
			t.Errorf("after it, refused %d", o.refused.Load())
		}
	})
}

func TestAStallRefusesNobody(t *testing.T) {
	inRig(t, 1, func(r *rig) {
		r.send(writer, time.Second, new(outcome))
		synctest.Wait()
		o := r.offer(writer, time.Millisecond, 250, 4)
		if r.running.Wait(); o.refused.Load() > 0 {
			t.Errorf("refused %d", o.refused.Load())
		}
	})
}

func TestAFloodOfEveryPriorityLeavesAnotherClientItsShare(t *testing.T) {
	inRig(t, 2, func(r *rig) {
		for _, p := range []Priority{Relayed, SmallRead, Read, Write} {
			r.offer(Flow{flooder.Client, p}, 5*time.Millisecond, 1000, 5)
		}
		time.Sleep(time.Second)
		o := r.offer(writer, time.Millisecond, 700, 4) // a third of the capacity
		if r.running.Wait(); o.refused.Load()+o.slow.Load() > 0 {
			t.Errorf("%d were refused, and %d waited", o.refused.Load(), o.slow.Load())
		}
	})
}

func TestFloodersShareTimeAndNotRequests(t *testing.T) {
	inRig(t, 1, func(r *rig) {
		small, large := r.offer(writer, time.Millisecond, 2000, 10), r.offer(flooder, 20*time.Millisecond, 2000, 10)
		r.running.Wait()
		if small, large := small.served.Load()*11/10, 20*large.served.Load(); small < large*8/10 || large < small*8/10 {
			t.Errorf("one computed for %d ms, and the other for %d", small, large)
		}
	})
}

func TestAClientsOwnWritesComeBeforeItsReadsAndDoNotShutThemOut(t *testing.T) {
	inRig(t, 1, func(r *rig) {
		reads, writes := r.offer(Flow{writer.Client, Read}, time.Millisecond, 3000, 5), r.offer(writer, time.Millisecond, 3000, 5)
		smallReads := r.offer(Flow{writer.Client, SmallRead}, 100*time.Microsecond, 500, 5)
		r.running.Wait()
		if reads, writes := reads.served.Load(), writes.served.Load(); writes < 3*reads || reads < writes/20 {
			t.Errorf("%d reads and %d writes were served", reads, writes)
		}
		if smallReads.refused.Load()+smallReads.slow.Load() > 0 {
			t.Errorf("%d small reads were refused, and %d waited", smallReads.refused.Load(), smallReads.slow.Load())
		}
	})
}

func TestBackgroundWorkGivesWayWhileTheNodeStarves(t *testing.T) {
	inRig(t, 8, func(r *rig) {
		c := New(16, 1<<20)
		r.Queue = c.Background
		r.offer(Flow{flooder.Client, Read}, 50*time.Millisecond, 1000, 13)
		for _, step := range []struct {
			delay time.Duration
			want  int64
		}{{0, 8}, {starvedDelay, 1}, {0, 8}} {
			for range 40 {
				c.Observe(Sample{Delay: step.delay})
				time.Sleep(100 * time.Millisecond)
			}
			if synctest.Wait(); r.working.Load() != step.want {
				t.Errorf("with a delay of %v, %d work at once", step.delay, r.working.Load())
			}
		}
	})
}
