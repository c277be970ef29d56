package cores

import (
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// longestDelay is the most that one sample counts for, so that a single pause is not taken for stuttering.
const longestDelay = timing.Silence / 2

// Delays averages how long a timer has had to wait to run. It goes by the last samples, and
// not the last seconds, since a process that mostly stands still takes few.
type Delays struct {
	mu      sync.Mutex
	samples [timing.Fresh / timing.Poll]time.Duration
	next    int
}

// Observe takes a sample. One is due at each timing.Poll.
func (d *Delays) Observe(delay time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples[d.next] = min(max(delay, 0), longestDelay)
	d.next = (d.next + 1) % len(d.samples)
}

// Mean returns the average of the latest samples.
func (d *Delays) Mean() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	var sum time.Duration
	for _, delay := range d.samples {
		sum += delay
	}
	return sum / time.Duration(len(d.samples))
}
