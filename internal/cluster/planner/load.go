package planner

import (
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const (
	// smoothing is the time constant over which a range's event rate is averaged.
	smoothing = 10 * time.Second

	// A steady event a second keeps about this many bytes in the windows, which
	// puts memory and CPU on one scale.
	bytesPerRate = 9000
	memoryShare  = 0.25

	// Every range weighs something, so that idle ones are spread too, and so
	// that a trickle of events moves nothing.
	idleRate  = 100
	idleShare = 0.25

	// Answering for one cell costs as much as counting this many events, and a stream as much as this many a second.
	eventsPerRead, eventsPerStream = 20, 2000
	// So few reads a second of the busiest range, or streams from a node, move nothing.
	idleReads, idleStreams = 100, 50
)

// load is what one range has been measured to cost.
type load struct {
	known  bool
	at     time.Duration
	rate   float64 // events a second
	memory float64
}

// streamWeight is what a node's streams cost, in events a second.
func (n *node) streamWeight() float64 {
	if n.report == nil {
		return 0
	}
	return eventsPerStream * float64(max(n.report.Streams-idleStreams, 0))
}

// observe ignores copies that are catching up: they run faster than the traffic.
func (l *load) observe(c *apiv1.RangeCopy, now time.Duration) {
	rate := c.GetEventsPerS()
	if c.GetState() != serving || !(rate >= 0 && rate < 1e12) {
		return
	}
	if l.known {
		elapsed := float64(now - l.at)
		rate = l.rate + (rate-l.rate)*elapsed/(elapsed+float64(smoothing))
	}
	l.known = true
	l.at = now
	l.rate = rate
	l.memory = float64(c.GetMemoryBytes())
}

// weigh returns the weight of one replica of each range, in events a second, without its reads.
func weigh(loads []load) []float64 {
	weights := make([]float64, len(loads))
	var total, known float64
	for i, l := range loads {
		if l.known {
			weights[i] = (1-memoryShare)*l.rate + memoryShare*l.memory/bytesPerRate
			total += weights[i]
			known++
		}
	}
	mean := total / max(known, 1)
	for i, l := range loads {
		if !l.known {
			weights[i] = mean
		}
		weights[i] += max(idleRate, idleShare*mean)
	}
	return weights
}
