// Package clock gives a node a time of day that ignores a jump of its own
// clock, unless most nodes around it agree with the new time: soon if the other
// region does too and no sender refutes it, or if it looks like a correction, and otherwise only after a long wait.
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
	agreement  = 2 * time.Second // clocks this close tell the same time
	remembered = 5 * time.Second // how long a peer's reading counts
	maxPeers   = 16
	maxRemotes = 3 // beyond those
	// A node that has been in step with its peers waits this long before it
	// follows them in a jump. Commit time can't follow them back.
	patience = 10 * time.Minute
	// A step forward that the other region has seen too is most likely right, as after
	// a pause of the machines. If it isn't, it costs its own length, so it is followed
	// once it has stood for this share of that.
	confirmedShare = 60
	// A node that has followed such a step says so for this long, to nodes that don't hear the other region.
	vouchFor = 30 * time.Second
)

// Steady implements actor.Clock. All times in it are offsets from Uptime.
type Steady struct {
	wall    func() time.Time
	uptime  func() time.Duration
	offset  atomic.Int64
	latest  atomic.Int64 // the latest time that this region's or the other's clocks tell
	back    atomic.Int64 // see SteppedBack
	vouches atomic.Bool

	mu         sync.Mutex
	peers      map[string]reading
	inStep     time.Duration // when most peers last agreed with us; zero if never
	vouchUntil time.Duration
	adjustedAt time.Duration
	wokeAt     time.Duration // when the node last ran again after a pause; zero if never
	seconded   bool          // both regions have told our time at once
	evidence
}

type reading struct {
	offset, at time.Duration
	remote     bool
	kept       bool
}

// Word is what a node tells its peers of the time.
type Word struct {
	Wall    time.Time // its machine's time of day
	Vouched bool      // the other region is known to have stepped to it lately
	Kept    bool      // the node goes by it, and doesn't take it for a jump
}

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

// Latest returns the latest time that it may be: Now, the machine's own, or the middle one of either region's.
// Answers are judged partial by Latest, since a step that Now has yet to follow may be right.
func (c *Steady) Latest() event.Millis {
	offset := time.Duration(max(c.offset.Load(), c.latest.Load()))
	return event.Millis(max((offset + c.uptime()).Milliseconds(), c.wall().UnixMilli()))
}

// SteppedBack returns how far the machines' clocks are behind Now, if both regions' have stepped back and Now has yet to follow.
func (c *Steady) SteppedBack() event.Millis { return event.Millis(c.back.Load()) }

// noteLatest spares Latest the lock.
func (c *Steady) noteLatest() {
	c.latest.Store(int64(slices.Max(append(c.regionsApart(), 0))))
}

// Word returns what to tell peers.
func (c *Steady) Word() Word {
	wall := c.wall()
	return Word{Wall: wall, Vouched: c.vouches.Load(), Kept: agree(c.offsetOf(wall), time.Duration(c.offset.Load()))}
}

// Observe notes what a peer's machine says the time is. A message that was
// held up makes its sender look slow, so the latest time lately seen counts.
// A peer is remote if it is in the other region, or vouches for the time there.
func (c *Steady) Observe(peer string, word Word, otherRegion bool) {
	remote := otherRegion || word.Vouched
	now := reading{c.offsetOf(word.Wall), c.uptime(), remote, word.Kept}
	c.mu.Lock()
	defer c.mu.Unlock()
	last, known := c.peers[peer]
	room := len(c.peers) < maxPeers || remote && len(c.peers) < maxPeers+maxRemotes
	if known && (now.offset > last.offset || now.at-last.at > remembered/2) || !known && room {
		c.peers[peer] = now
		if !agree(now.offset, last.offset) {
			c.noteLatest()
		}
	}
}

// Adjust follows the machine's clock through small corrections, and the
// majority through large ones.
func (c *Steady) Adjust() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, wall, steady := c.uptime(), c.offsetOf(c.wall()), time.Duration(c.offset.Load())
	if c.adjustedAt != 0 && now-c.adjustedAt >= agreement {
		c.wokeAt = now
	}
	c.adjustedAt = now
	maps.DeleteFunc(c.peers, func(_ string, r reading) bool { return now-r.at > remembered })
	offsets := []time.Duration{wall}
	for _, r := range c.peers {
		offsets = append(offsets, r.offset)
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	switch step, stood := median-steady, now-c.inStep; {
	case len(offsets) < 3 || !mostAgree(offsets, median):
	case agree(steady, median):
		c.inStep, c.seconded = now, c.seconded || c.confirmed(steady, wall)
	case step > 0 && mostAgree(c.offsets(false, wall), steady): // the other region has more clocks, which makes them no better
		if c.inStep != 0 {
			c.inStep = now
		}
	case allAgree(c.offsets(false, wall), steady): // nor does being heard first
	case step < 0 && agree(steady, wall) && c.wokeAt != 0 && now-c.wokeAt <= 2*remembered: // the readings may have waited out the pause
	case c.inStep == 0 || stood > patience:
		c.inStep, steady = now, median
	case step < 0 && c.unopposed(median, wall) && c.corrects(steady, median, now):
		if !c.mayReturn(now) {
			c.left = reading{offset: steady, at: now}
		}
		c.inStep, steady, c.leapt = now, median, c.leapt+step
	case step > 0 && c.unopposed(median, wall) && c.mayReturn(now) && agree(median, c.left.offset):
		c.inStep, steady, c.leapt, c.left = now, median, c.leapt+step, reading{}
	case step > 0 && c.refutes(steady, median, now):
	case step > 0 && c.leftBehind(wall):
		c.inStep, steady = now, wall
	// A time that was never seconded may be one that the region's machines started with, and have since put right.
	case (!c.seconded || step > 0 && stood > max(remembered, step/confirmedShare)) && c.confirmed(median, wall):
		c.inStep, steady, c.vouchUntil = now, median, now+vouchFor
	}
	if agree(steady, wall) {
		steady = wall
	}
	c.offset.Store(int64(steady))
	c.noteLatest()
	var back time.Duration
	if wall < steady && c.unopposed(wall, wall) {
		back = steady - wall
	}
	c.back.Store(back.Milliseconds())
	c.vouches.Store(now < c.vouchUntil && steady == wall)
}

// leftBehind reports whether every peer goes by the time of this node's machine, as when that alone has been suspended.
func (c *Steady) leftBehind(wall time.Duration) bool {
	for _, r := range c.peers {
		if !r.kept || !agree(r.offset, wall) {
			return false
		}
	}
	return len(c.offsets(false)) >= 2
}

// confirmed reports whether both regions tell that time.
func (c *Steady) confirmed(offset, wall time.Duration) bool {
	return len(c.offsets(true)) > 0 && c.unopposed(offset, wall)
}

// unopposed reports whether all remote peers tell that time, and most of the rest. The other region may be a majority by itself.
func (c *Steady) unopposed(offset, wall time.Duration) bool {
	return allAgree(c.offsets(true), offset) && mostAgree(c.offsets(false, wall), offset)
}

// offsets returns those of the remote peers or of the others, with any more, in order.
func (c *Steady) offsets(remote bool, more ...time.Duration) []time.Duration {
	for _, r := range c.peers {
		if r.remote == remote {
			more = append(more, r.offset)
		}
	}
	slices.Sort(more)
	return more
}

// Rivals returns the times that it may be instead of Now: the machine's own, the middle one of each
// region's, and the one before a recent correction, if they disagree with it. Of a node in step, it is nil.
func (c *Steady) Rivals() (times []event.Millis) {
	c.mu.Lock()
	defer c.mu.Unlock()
	offsets := append([]time.Duration{c.offsetOf(c.wall())}, c.regionsApart()...)
	if c.mayReturn(c.uptime()) {
		offsets = append(offsets, c.left.offset)
	}
	for _, offset := range offsets {
		if !agree(offset, time.Duration(c.offset.Load())) {
			times = append(times, event.Millis((offset + c.uptime()).Milliseconds()))
		}
	}
	return times
}

// regionsApart returns the middle offset of each region whose clocks disagree with Now.
func (c *Steady) regionsApart() (middles []time.Duration) {
	for _, offsets := range [][]time.Duration{c.offsets(false, c.offsetOf(c.wall())), c.offsets(true)} {
		if len(offsets) > 0 && !agree(offsets[len(offsets)/2], time.Duration(c.offset.Load())) {
			middles = append(middles, offsets[len(offsets)/2])
		}
	}
	return middles
}

func allAgree(offsets []time.Duration, with time.Duration) bool {
	return !slices.ContainsFunc(offsets, func(o time.Duration) bool { return !agree(o, with) })
}

func mostAgree(offsets []time.Duration, with time.Duration) bool {
	agreeing := 0
	for _, o := range offsets {
		if agree(o, with) {
			agreeing++
		}
	}
	return 2*agreeing > len(offsets)
}

func agree(a, b time.Duration) bool { return (a - b).Abs() < agreement }
