package admission

import (
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A node starves while a goroutine waits longer than starvedDelay to run, in overloadSamples in a row. One stall is not that.
	starvedDelay    = 20 * time.Millisecond
	overloadSamples = 2
	// The delay that others are told is a moving average of about delaySamples.
	delaySamples = 4
	// While a limit holds or may soon be needed, and for probeFor after, the delay is probed every probeGap.
	probeGap = 3 * time.Millisecond
	probeFor = 2 * timing.Poll
	// Under a limit, a node that has little CPU leaves workPerProbe of its time between two probes, but no more than longestProbeGap.
	workPerProbe, longestProbeGap = 1500 * time.Microsecond, 20 * time.Millisecond
	// While some reads are refused, the others start up to batchGap apart, in batches too small to be a delay themselves.
	// Those of a batch share their calls to other nodes and their quorum read.
	batchGap = 18 * time.Millisecond

	// Reads or writes that take under blamelessShare of the node's CPU time, or under leastRate cores, are not the cause of an overload.
	blamelessShare, leastRate = 0.15, 0.02
	// A rate has surged once it is surgeFactor times what it was.
	surgeFactor = 1.3
	// An overload is over once a limit has held nothing back for settling, over which rates are averaged too.
	settling = time.Second
)

// Sample is a node's signal of overload, and what it is judged by. There are ten a second.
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

// Sensors take the measures that are too dear to take in a calm.
type Sensors struct {
	// Probe measures the delay once more, after a gap, and reports it on another goroutine. One probe is out at a time.
	Probe func(gap time.Duration, report func(delay time.Duration))
	// Busy returns the share of the node's cores that anyone has used in the last second or so.
	Busy func() float64
}

// sampledOnly returns sensors that know no more than the last sample.
func (c *Controller) sampledOnly() Sensors {
	return Sensors{Busy: func() float64 { return 1 }, Probe: func(gap time.Duration, report func(time.Duration)) {
		delay := c.sampled.delay
		time.AfterFunc(gap, func() { report(delay) })
	}}
}

func blameless(s Sample) (cores float64) { return max(blamelessShare*s.Cores, leastRate) }

// average moves a moving average on by a period.
func average(mean *float64, value float64, period, memory time.Duration) {
	*mean += (value - *mean) * min(period.Seconds()/memory.Seconds(), 1)
}

// observation is the state of things at a sample or a probe.
type observation struct {
	at            time.Time
	delay         time.Duration
	reads, writes usage
}

// advance moves an observation on to the present, and returns what has happened since it was made.
func (c *Controller) advance(o *observation, delay time.Duration) (reads, writes usage, period time.Duration) {
	last := *o
	*o = observation{time.Now(), delay, c.reads.total(), c.writes.total()}
	return o.reads.since(last.reads), o.writes.since(last.writes), o.at.Sub(last.at)
}

// meanDelay weighs each probe by the time that it stands for, since a late one has kept others from being made.
type meanDelay struct{ weighted, span float64 }

func (m *meanDelay) add(delay, gap time.Duration) {
	m.weighted += float64(delay) * float64(delay+gap)
	m.span += float64(delay + gap)
}

// Observe takes a sample.
func (c *Controller) Observe(s Sample) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reads, writes, period := c.advance(&c.sampled, s.Delay)
	period = max(period, timing.Beat)
	if c.probes.span > float64(period/2) { // one probe is too noisy to steer by
		c.probes.add(s.Delay, c.gap)
		s.Delay = time.Duration(c.probes.weighted / c.probes.span)
	}
	c.probes = meanDelay{}
	c.delay += (min(s.Delay, timing.Poll) - c.delay) / delaySamples
	forWrites := s
	if c.readLimit.limit > 0 { // reads get the time to give way first
		forWrites.Delay = min(s.Delay, c.delay)
	}
	c.writeLimit.observe(forWrites, writes, period)
	c.readLimit.observe(s, reads, period, s.Lagging || c.writeLimit.binding(), c.Sensors.Busy)
	c.backoff.observe(reads, period)
	c.connections = s.Connections
	c.held.observe(c.readLimit.refused > 0, s.Connections, period)
	if c.starved++; s.Delay < starvedDelay {
		c.starved = 0
	}
	if c.starved > 0 || c.writeLimit.limit > 0 {
		c.startProbing(c.readLimit.spent)
	}

	if c.judge(); c.Overloaded() {
		c.backgroundSlots = max(c.backgroundSlots/2, 1)
	} else if c.backgroundSlots < c.cores/2 {
		c.backgroundSlots++
	}
	c.Background.resize(c.backgroundSlots)
	if c.copedFor += period; !c.readLimit.binding() || s.Lagging || c.delay > 2*readDelay {
		c.copedFor = 0
	}
	maps.DeleteFunc(c.debts, func(_ Flow, d debt) bool { return c.sampled.at.Sub(d.paidAt) > settling })
}

func (c *Controller) judge() {
	c.overloaded.Store(c.starved >= overloadSamples || c.readLimit.binding() || c.writeLimit.binding())
}

// watchReads meets a flood, which can't wait for the next sample. It starts the probes if
// reads have outrun their floor since the last one, and a limit if the probe that is out is overdue.
func (c *Controller) watchReads() {
	if c.PacesReads() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch r := &c.readLimit; {
	case c.probing:
		if out := time.Since(c.probed.at); r.limit == 0 && r.start(out-c.gap) {
			c.reads.pace(r.limit, -worth(r.floor, out), false) // the probe will earn what has been spent already
		}
	case c.reads.total().since(c.sampled.reads).spent > worth(r.floor, time.Since(c.sampled.at)+startExcess)+watchStep:
		r.excess = readDelay // one late probe will do
		c.startProbing(max(r.spent, r.floor))
	}
}

// startProbing takes the present rate of reads, as far as it is known.
func (c *Controller) startProbing(reads float64) {
	c.probeUntil = time.Now().Add(probeFor)
	if !c.probing {
		c.probing = true
		c.advance(&c.probed, 0)
		c.readLimit.recent = reads
		c.probe()
	}
}

func (c *Controller) probe() {
	switch r := &c.readLimit; {
	case r.limit > 0:
		c.gap = min(max(time.Duration(float64(workPerProbe)/max(r.used, leastRate)), probeGap), longestProbeGap)
	case r.recent >= r.floor:
		c.gap = probeGap
	default:
		c.gap = longestProbeGap
	}
	c.Sensors.Probe(c.gap, c.onProbe)
}

// onProbe is the pacers' clock: requests that wait start only once the node has got round to a probe.
func (c *Controller) onProbe(delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reads, _, period := c.advance(&c.probed, delay)
	c.probes.add(delay, c.gap)
	c.writes.pace(c.writeLimit.limit, worth(c.writeLimit.limit, period), true)
	r := &c.readLimit
	reads.spent += r.released
	r.steer(delay, reads, period)
	// Time in which the node was late earns only the floor, or each delay would end in a burst.
	onTime := min(period, c.gap+readDelay)
	r.released = c.held.release(r.limit > 0, worth(max(r.limit, refusalsShare*r.used), onTime))
	gathered := c.probed.at.Sub(c.batchedAt)
	due := r.refused == 0 || gathered >= batchGap || worth(r.limit, gathered) >= worth(r.cores, readDelay/2)
	if due {
		c.batchedAt = c.probed.at
	}
	c.reads.pace(r.limit, max(worth(r.limit, onTime)-r.released, worth(r.floor, period)), due)
	c.judge()
	if c.readLimit.limit > 0 || c.writeLimit.limit > 0 || c.readLimit.recent > c.readLimit.floor {
		c.probeUntil = c.probed.at.Add(probeFor)
	}
	if c.probed.at.Before(c.probeUntil) {
		c.probe()
	} else {
		c.probing = false
		r.excess = 0
	}
}

// Limits returns the recent delay, and the cores that reads and writes are held to by estimate, or zero for no limit.
func (c *Controller) Limits() (delay time.Duration, reads, writes float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.delay, c.readLimit.limit, c.writeLimit.limit
}

// DelayOfEvents returns the recent delay, or zero while reads are being refused: those must give way to it before events do.
func (c *Controller) DelayOfEvents() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readLimit.refused > 0 {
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

// Overloaded reports whether the node is starved of CPU, or is pacing requests so as not to be. Work that can wait should then.
func (c *Controller) Overloaded() bool { return c.overloaded.Load() }
