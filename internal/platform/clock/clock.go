// Package clock gives a node a time of day that ignores a jump of its own
// clock, unless most nodes around it agree with the new time.
package clock

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// AdjustEvery is how often the owner calls Adjust.
	AdjustEvery = 200 * time.Millisecond

	agreement  = 2 * time.Second // clocks this close tell the same time
	remembered = 5 * time.Second // how long a peer's reading counts
	maxPeers   = 16
	// A node that has been in step with its peers waits this long before it
	// follows them in a jump. Commit time can't follow them back.
	patience = 10 * time.Minute
)

// Steady implements actor.Clock. All times in it are offsets from Uptime.
type Steady struct {
	wall   func() time.Time
	uptime func() time.Duration
	offset atomic.Int64

	mu     sync.Mutex
	peers  map[string]reading
	inStep time.Duration // when most peers last agreed with us; zero if never
}

type reading struct{ offset, at time.Duration }

// New returns a clock that starts at the machine's time of day.
func New(wall func() time.Time, uptime func() time.Duration) *Steady {
	c := &Steady{wall: wall, uptime: uptime, peers: map[string]reading{}}
	c.offset.Store(int64(c.offsetOf(wall())))
	return c
}

func (c *Steady) offsetOf(t time.Time) time.Duration { return time.Duration(t.UnixNano()) - c.uptime() }

// Uptime implements actor.Clock.
func (c *Steady) Uptime() time.Duration { return c.uptime() }

// Now implements actor.Clock.
func (c *Steady) Now() event.Millis {
	return event.Millis((time.Duration(c.offset.Load()) + c.uptime()).Milliseconds())
}

// Wall returns the machine's own time of day, to tell peers.
func (c *Steady) Wall() time.Time { return c.wall() }

// Observe notes what a peer's machine says the time is. A message that was
// held up makes its sender look slow, so the latest time lately seen counts.
func (c *Steady) Observe(peer string, wall time.Time) {
	now := reading{c.offsetOf(wall), c.uptime()}
	c.mu.Lock()
	defer c.mu.Unlock()
	last, known := c.peers[peer]
	if known && (now.offset > last.offset || now.at-last.at > remembered/2) || !known && len(c.peers) < maxPeers {
		c.peers[peer] = now
	}
}

// Adjust follows the machine's clock through small corrections, and the
// majority through large ones.
func (c *Steady) Adjust() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, wall, steady := c.uptime(), c.offsetOf(c.wall()), time.Duration(c.offset.Load())
	maps.DeleteFunc(c.peers, func(_ string, r reading) bool { return now-r.at > remembered })
	offsets := []time.Duration{wall}
	for _, r := range c.peers {
		offsets = append(offsets, r.offset)
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	agreeing := len(slices.DeleteFunc(slices.Clone(offsets), func(o time.Duration) bool { return !agree(o, median) }))
	if len(offsets) >= 3 && 2*agreeing > len(offsets) && (agree(steady, median) || c.inStep == 0 || now-c.inStep > patience) {
		if c.inStep = now; !agree(steady, median) {
			steady = median
		}
	}
	if agree(steady, wall) {
		steady = wall
	}
	c.offset.Store(int64(steady))
}

func agree(a, b time.Duration) bool { return (a - b).Abs() < agreement }
