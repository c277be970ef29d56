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

func (m *meanDelay) add(delay time.Duration) {
	m.weighted += float64(delay) * float64(delay+probeGap)
	m.span += float64(delay + probeGap)
}

// Observe takes a sample.
func (c *Controller) Observe(s Sample) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reads, writes, period := c.advance(&c.sampled, s.Delay)
	period = max(period, timing.Beat)
	if c.probes.span > float64(period/2) { // one probe is too noisy to steer by
		c.probes.add(s.Delay)
		s.Delay = time.Duration(c.probes.weighted / c.probes.span)
	}
	c.probes = meanDelay{}
	c.delay += (min(s.Delay, timing.Poll) - c.delay) / delaySamples
	c.writeLimit.observe(s, writes, period)
	c.readLimit.observe(s, reads, period, s.Lagging || c.writeLimit.binding(), c.Sensors.Busy)
	c.backoff.observe(reads, period)
	c.held.observe(c.readLimit.refused > 0, s.Connections, period)
	if c.starved++; s.Delay < starvedDelay {
		c.starved = 0
	}
	if c.starved > 0 || c.writeLimit.limit > 0 {
		c.startProbing()
	}

	if c.judge(); c.Overloaded() {
		c.backgroundSlots = max(c.backgroundSlots/2, 1)
	} else if c.backgroundSlots < c.cores/2 {
		c.backgroundSlots++
	}
	c.Background.resize(c.backgroundSlots)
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
		if out := time.Since(c.probed.at); r.limit == 0 && r.start(out-probeGap) {
			c.reads.pace(r.limit, -worth(r.floor, out), false) // the probe will earn what has been spent already
		}
	case c.reads.total().since(c.sampled.reads).spent > worth(r.floor, time.Since(c.sampled.at)+startExcess)+watchStep:
		r.excess = readDelay // one late probe will do
		c.startProbing()
		r.recent = max(r.recent, r.floor)
	}
}

func (c *Controller) startProbing() {
	c.probeUntil = time.Now().Add(probeFor)
	if !c.probing {
		c.probing = true
		c.advance(&c.probed, 0)
		c.readLimit.recent = c.readLimit.spent
		c.Sensors.Probe(probeGap, c.onProbe)
	}
}

// onProbe is the pacers' clock: requests that wait start only once the node has got round to a probe.
func (c *Controller) onProbe(delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reads, _, period := c.advance(&c.probed, delay)
	c.probes.add(delay)
	c.writes.pace(c.writeLimit.limit, worth(c.writeLimit.limit, period), true)
	r := &c.readLimit
	reads.spent += r.released
	r.steer(delay, reads, period)
	// Time in which the node was late earns only the floor, or each delay would end in a burst.
	onTime := min(period, probeGap+readDelay)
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
		c.Sensors.Probe(probeGap, c.onProbe)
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

// Overloaded reports whether the node is starved of CPU, or is pacing requests so as not to be. Work that can wait should then.
func (c *Controller) Overloaded() bool { return c.overloaded.Load() }
