package gateway

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// leastCrowd requests are always let in.
	leastCrowd = 32
	// The node is starved if a goroutine waits starvedWait to run, in starvedSamples in a row. One stall is not that.
	crowdSampleEvery, starvedWait, starvedSamples = 50 * time.Millisecond, 40 * time.Millisecond, 3
)

// doorman bounds the requests in progress while the process is starved of CPU.
//
// The lines see only what requests compute. Once logs lose their leaders, most
// of the cost is outside them: each request goes from peer to peer for seconds,
// over connections that time out and are dialled again. That keeps the logs from
// being heard, and so the outage would last as long as clients keep coming.
type doorman struct {
	// Unlike the damper's count, this leaves out refusals that are being held.
	// They cost nothing meanwhile, and would keep the door shut by their own number.
	inside   atomic.Int64
	limit    atomic.Int64 // zero for none
	watching atomic.Bool
}

// enter reports whether there is room. If so, call leave.
func (d *doorman) enter() bool {
	inside := d.inside.Add(1)
	if inside <= leastCrowd {
		return true
	}
	if !d.watching.Load() && d.watching.CompareAndSwap(false, true) {
		go d.watch()
	}
	if limit := d.limit.Load(); limit != 0 && inside > limit {
		d.leave()
		return false
	}
	return true
}

func (d *doorman) leave() { d.inside.Add(-1) }

// watch runs only while there is a crowd or a limit, so that a quiet node isn't woken for it.
func (d *doorman) watch() {
	defer d.watching.Store(false)
	for starved := 0; d.inside.Load() > leastCrowd || d.limit.Load() != 0; {
		due := time.Now().Add(crowdSampleEvery)
		time.Sleep(crowdSampleEvery)
		runtime.Gosched() // to the back of the queue, where a goroutine that the network wakes starts
		if starved++; time.Since(due) < starvedWait {
			starved = 0
		}
		d.adjust(starved)
	}
}

// adjust halves the limit while the node is starved. Otherwise it raises it a little, until it is out of sight.
func (d *doorman) adjust(starved int) {
	inside, limit := d.inside.Load(), d.limit.Load()
	switch {
	case starved >= starvedSamples:
		limit = max(min(inside, cmp.Or(limit, inside))/2, leastCrowd)
	case starved > 0 || limit == 0:
	case limit > 4*max(inside, leastCrowd):
		limit = 0
	default:
		limit += limit / leastCrowd
	}
	d.limit.Store(limit)
}
