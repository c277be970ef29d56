package admission

import (
	"math"
	"time"
)

const (
	// readDelay is the delay to which reads beyond their floor may bring a node. An ack waits about ten times as long.
	readDelay = 3 * time.Millisecond
	// A limit begins once the probes have been later than readDelay by startExcess in all.
	startExcess = 6 * time.Millisecond
	// For each multiple of readDelay that the delay is over, up to steepestCut, the limit falls e-fold in steerSpan.
	// One probe stands for longestStep at most, so that a stall is not taken for a lasting overload.
	steerSpan   = 500 * time.Millisecond
	longestStep = 25 * time.Millisecond
	steepestCut = 4
	// A limit of evenShare of the cores grows as fast as it falls. A smaller one grows faster, and a larger one slower, by
	// mostBias at most, so that nodes which share cores come to like limits.
	evenShare, mostBias = 0.1, 4
	// recentSpan is what the present rate of reads is averaged over.
	recentSpan = 100 * time.Millisecond

	// The ordinary rate is the mean over ordinaryMemory, outside overloads.
	ordinaryMemory = time.Minute
	// Many refusals show a flood, whose own cost leaves no room for that rate. So floodDiscount of what is refused comes off it.
	floodDiscount = 0.25
	// Cores that are under roomyShare busy are not the cause of a delay. From fullShare they may be all of it.
	roomyShare, fullShare = 0.8, 0.95
	// refusalCost is about the least that refusing a read takes, in system calls.
	refusalCost = 20 * time.Microsecond
	// Refusals come out of the limit before answers do. However low that is, they may take refusalsShare of the node's CPU time.
	refusalsShare = 0.4
	// While the node starves or events suffer, and reads are being refused, the blameless rate is starvedCut times less.
	starvedCut = 5
)

// readLimit finds the rate of reads that leaves a node's other work on time. Its rates are in cores, by estimate.
//
// The limit follows each probe, so it meets a flood or a checkpoint within milliseconds, and is back as soon after a stall.
// But a delay doesn't say who causes it. So the limit has a floor, which follows the samples: the reads that are too few
// to matter, or no more than usual, or for which the cores have room. A neighbour or a slow machine costs none of those.
type readLimit struct {
	cores float64 // that the node has
	limit float64 // zero for none
	floor float64

	// By the probes.
	recent   float64       // spent over recentSpan
	excess   time.Duration // a cumulative sum of the delay beyond readDelay
	waiting  float64       // the share of recentSpan in which reads have waited
	refused  time.Duration // what is left of settling since the last refusal
	released time.Duration // the cost of the refusals that left at the last

	// By the samples.
	spent, used, shed float64       // on reads, by the process, and what refused reads would have spent, over settling
	ordinary          float64       // spent
	calmFor           time.Duration // how much of ordinaryMemory that is the mean of
}

func (r *readLimit) binding() bool { return r.limit > 0 && (r.refused > 0 || r.waiting > 0.9) }

// observe sets the floor. behind says that events are suffering, and busy is asked only if reads are many.
func (r *readLimit) observe(s Sample, u usage, period time.Duration, behind bool, busy func() float64) {
	spent := u.spent.Seconds() / period.Seconds()
	average(&r.spent, spent, period, settling)
	average(&r.used, s.Cores, period, settling)
	shed := u.shed.Seconds() / period.Seconds()
	average(&r.shed, shed, period, settling)
	if !r.binding() && s.Delay < starvedDelay {
		r.calmFor = min(r.calmFor+period, ordinaryMemory)
		average(&r.ordinary, spent, period, r.calmFor)
	}
	if r.floor = blameless(s); r.refused > 0 && (behind || s.Delay >= starvedDelay) {
		r.floor /= starvedCut
	}
	if !behind {
		r.floor = max(r.floor, surgeFactor*r.ordinary-floodDiscount*max(shed, r.shed))
		if r.limit > 0 || spent > r.floor {
			r.floor = max(r.floor, r.affordable(busy()))
		}
	}
}

// affordable returns the rate for which the cores surely have room. Others may want the idle ones too, so the
// process counts on its present part of them, and on half of that, since costs are only estimates.
func (r *readLimit) affordable(busy float64) float64 {
	if busy < roomyShare {
		return r.spent + min(r.used/max(busy, 0.01), r.cores)*(roomyShare-busy)/2
	}
	return r.spent * max(fullShare-busy, 0) / (fullShare - roomyShare)
}

// start sets a limit, and reports so, if one more delay shows that reads need one.
func (r *readLimit) start(delay time.Duration) bool {
	if r.excess+delay-readDelay < startExcess || r.recent < r.floor {
		return false
	}
	r.limit = r.recent
	r.excess = 0
	r.waiting = 0.5
	return true
}

// steer takes a probe.
func (r *readLimit) steer(delay time.Duration, u usage, period time.Duration) {
	step := min(period, longestStep)
	average(&r.recent, u.spent.Seconds()/period.Seconds(), step, recentSpan)
	if r.limit == 0 {
		if !r.start(delay) {
			r.excess = min(max(r.excess+delay-readDelay, 0), startExcess)
		}
		return
	}
	waiting := 0.0
	if u.binding() {
		waiting = 1
	}
	average(&r.waiting, waiting, step, recentSpan)
	if r.refused = max(r.refused-period, 0); u.turnedAway > 0 {
		r.refused = settling
	}
	switch change := max(1-delay.Seconds()/readDelay.Seconds(), -steepestCut) * step.Seconds() / steerSpan.Seconds(); {
	case r.refused == 0 && r.waiting < 0.01:
		r.limit = 0
		return
	case change < 0:
		r.limit = min(r.limit, 2*r.recent) * math.Exp(change)
	case u.binding(): // a limit that isn't reached has proved nothing
		r.limit *= math.Exp(change * min(max(math.Sqrt(evenShare*r.cores/r.limit), 1.0/mostBias), mostBias))
	}
	r.limit = max(r.limit, r.floor)
}
