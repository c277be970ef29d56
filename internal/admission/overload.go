package admission

import (
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// The cores are full from fullShare. With more room than that, a delay is the host's doing, and refusing work wouldn't shorten it.
	fullShare = 0.8
	// A node is calm while nothing waits longer than calmDelay. If it also has hardly any reads, its cores aren't measured.
	calmDelay = 3 * time.Millisecond
	// A node starves while its cores are full and a goroutine waits longer than starvedDelay to run, in overloadSamples in a row. One stall is not that.
	starvedDelay    = 20 * time.Millisecond
	overloadSamples = 2
	// The delay that others are told is a moving average of about delaySamples.
	delaySamples = 4
	// While a limit holds, turns are pacedGap apart. Reads that start together share their calls to other nodes.
	pacedGap = 10 * time.Millisecond
	// No rate is taken to be less than leastRate cores.
	leastRate = 0.02
	// An overload is over once nothing has been held back for settling, over which rates are averaged too.
	settling = time.Second
)

// Sample is the state of a node. There are ten a second.
type Sample struct {
	// Delay is how long a goroutine had to wait to run. The logs, the feed and every ack wait as long at each step.
	Delay time.Duration
	// Cores is how many the process has used.
	Cores float64
	// Lagging says that the node's ranges aren't keeping up with what they are fed.
	Lagging bool
	// Connections is how many the client port has open.
	Connections int64
}

// Sensors are what the Controller asks of its node.
type Sensors struct {
	// Probe calls report on another goroutine, once a gap has passed and the work that was then ready has run. One probe is out at a time.
	Probe func(gap time.Duration, report func())
	// Busy returns the share of the node's cores that anyone has just used. It takes a system call.
	Busy func() float64
}

// noSensors take the cores to be full, and a turn to take no time.
var noSensors = Sensors{Busy: func() float64 { return 1 }, Probe: func(gap time.Duration, report func()) { time.AfterFunc(gap, report) }}

// average moves a moving average on by a period.
func average(mean *float64, value float64, period, memory time.Duration) {
	*mean += (value - *mean) * min(period.Seconds()/memory.Seconds(), 1)
}

// Observe takes a sample.
func (c *Controller) Observe(s Sample) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, writes := time.Now(), c.writes.total()
	period := max(now.Sub(c.sampledAt), timing.Beat)
	average(&c.used, s.Cores, period, settling)
	c.lagging, c.connections = s.Lagging, s.Connections
	c.delay += (min(s.Delay, timing.Poll) - c.delay) / delaySamples
	c.full = (c.delay > calmDelay || s.Lagging || now.Sub(c.turnedAt) < settling) && c.Sensors.Busy() >= fullShare
	if !c.full {
		s.Delay = 0
	}
	if c.starved++; s.Delay < starvedDelay {
		c.starved = 0
	}
	if c.flooded(now) || now.Sub(c.queuedAt) < settling { // reads get the time to give way first
		s.Delay = min(s.Delay, c.delay)
	}
	if c.writeLimit.observe(s, writes.since(c.sampledWrites), period); c.writeLimit.limit > 0 {
		c.askForTurn()
	}
	c.sampledAt, c.sampledWrites = now, writes

	if c.judge(now); c.Overloaded() {
		c.backgroundSlots = max(c.backgroundSlots/2, 1)
	} else if c.backgroundSlots < c.cores/2 {
		c.backgroundSlots++
	}
	c.Background.resize(c.backgroundSlots)
	if c.copedFor += period; !c.flooded(now) || s.Lagging || c.starved > 0 {
		c.copedFor = 0
	}
	maps.DeleteFunc(c.debts, func(_ Flow, d debt) bool { return now.Sub(d.paidAt) > settling })
}

func (c *Controller) judge(now time.Time) {
	c.overloaded.Store(c.starved >= overloadSamples || now.Sub(c.refusedAt) < settling || c.writeLimit.binding())
}

// askForTurn has turn called, unless it is about to be.
func (c *Controller) askForTurn() {
	if c.turning.CompareAndSwap(false, true) {
		c.Sensors.Probe(0, c.turn)
	}
}

// turn is the pacers' clock. It comes once the node has got round to it, so requests that wait start no faster than the node can take them.
func (c *Controller) turn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	period := min(now.Sub(c.turnedAt), timing.Poll)
	c.turnedAt = now
	limit := c.writeLimit.limit
	c.writes.pace(allowance{rate: limit, earned: worth(limit, period), most: worth(limit, max(pacedBurst, period)), queue: worth(limit, laneSpan)})
	if c.reads.pace(c.readAllowance(now, period)) {
		c.refusedAt = now
	}
	if c.reads.total().waiting {
		c.queuedAt = now
	}
	switch c.judge(now); {
	case c.readLimit == 0 && c.reads.hungry():
		c.dueAt = now
		c.Sensors.Probe(0, c.turn)
	case c.readLimit > 0 || limit > 0 || c.flooded(now):
		c.dueAt = now.Add(pacedGap)
		c.Sensors.Probe(pacedGap, c.turn)
	default:
		c.dueAt = time.Time{}
		if c.turning.Store(false); c.reads.hungry() { // a read has come since
			c.askForTurn()
		}
	}
}

// Limits returns the recent delay, and the cores that reads and writes are held to by estimate, or zero for no limit.
func (c *Controller) Limits() (delay time.Duration, reads, writes float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.delay, c.readLimit, c.writeLimit.limit
}

// DelayOfEvents returns the recent delay, or zero while reads are being refused: those must give way to it before events do.
func (c *Controller) DelayOfEvents() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flooded(time.Now()) {
		return 0
	}
	return c.delay
}

// Coping reports whether the node has too many reads, and has stayed on time by limiting them.
func (c *Controller) Coping() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.copedFor >= settling/2
}

// Overloaded reports whether the node is starved of CPU, or is refusing requests so as not to be. Work that can wait should then.
func (c *Controller) Overloaded() bool { return c.overloaded.Load() }
