package admission

import (
	"math"
	"time"
)

const (
	// A node is overloaded while a goroutine waits longer than starvedDelay to run, in overloadSamples in a row.
	// One stall is not that. The limit is strictDelay while reads are likely to be the cause: see readLimit.
	starvedDelay, strictDelay = 20 * time.Millisecond, 4 * time.Millisecond
	// Writes give way only at writeDelay, by when reads have.
	writeDelay      = 2 * starvedDelay
	overloadSamples = 2

	// In each sample a limit falls by one part in gainDivisor for each multiple of its target that the delay is over, up to deepestCut.
	// It grows by the part growth when it is all the cores, and faster the smaller it is, so that nodes which share cores come to equal limits.
	growth                  = 0.012
	gainDivisor, deepestCut = 20, 8
	// Reads or writes that take under blamelessShare of the node's CPU time or under leastRate cores, are not the cause of an overload.
	// A limit stays above both, unless the node is close to starving: then that of reads may be starvedCut times less.
	starvedCut                = 5
	blamelessShare, leastRate = 0.15, 0.02
	// Reads have surged once they are surgeFactor times their mean over ordinaryMemory.
	surgeFactor, ordinaryMemory = 1.3, time.Minute
	// One late sample is enough if the spending has just jumped by jumpFactor.
	jumpFactor = 2
	// Writes may be writeSlack times what the logs take of them, so that the logs' queues stay full.
	writeSlack = 1.2
	// An overload is over once a limit has held nothing back for settling, over which rates are averaged too.
	// The limit stays for lingering, as clients that were told to wait come back together.
	settling, lingering = time.Second, 4 * time.Second
)

// Sample is a node's signal of overload, and what it is judged by. There are ten a second.
type Sample struct {
	// Delay is how long a goroutine had to wait to run. The logs, the feed and every ack wait as long at each step.
	Delay time.Duration
	// Cores is how many the process has used.
	Cores float64
	// Lagging says that the node's ranges aren't keeping up with what they are fed.
	Lagging bool
}

// rates are a pacer's recent usage, in cores.
type rates struct {
	yields        bool    // to a node that starves, even if it takes little
	cores         float64 // that the node has
	limit         float64 // zero for none
	spent, wasted float64
	slack         time.Duration // for how long the limit has held nothing back
	before        float64       // spent, as of the last sample that was on time
	late          int           // samples in a row
}

func (r *rates) note(u usage, period time.Duration) {
	weight := min(period.Seconds()/settling.Seconds(), 1)
	average := func(mean *float64, used time.Duration) { *mean += (used.Seconds()/period.Seconds() - *mean) * weight }
	average(&r.spent, u.spent)
	average(&r.wasted, u.wasted)
	if r.slack += period; u.binding {
		r.slack = 0
	}
}

func (r *rates) binding() bool { return r.limit > 0 && r.slack < settling }

func blameless(s Sample) (cores float64) { return max(blamelessShare*s.Cores, leastRate) }

// steer moves the limit so as to bring the delay to a target, given what was spent since the last sample.
func (r *rates) steer(s Sample, target time.Duration, spent float64) {
	room := max(1-s.Delay.Seconds()/target.Seconds(), -deepestCut)
	gain, least, used := math.Exp(room/gainDivisor), blameless(s), max(spent, r.spent)
	before := r.before
	if r.late++; room >= 0 {
		r.before = r.spent
		r.late = 0
	}
	switch limited := r.limit > 0 && r.slack < lingering; {
	case limited && room < 0 && r.binding():
		if r.yields && (s.Lagging || s.Delay > starvedDelay/2) {
			least /= starvedCut
		}
		r.limit = max(min(r.limit, used)*gain, min(least, r.limit/gain))
	case limited && room >= 0 && r.slack == 0: // a limit that isn't reached has proved nothing
		r.limit *= math.Exp(room * min(growth/math.Sqrt(r.limit/r.cores), 2.0/gainDivisor))
	case limited:
	case r.late >= overloadSamples && r.spent > least || room < 0 && spent > jumpFactor*max(before, least):
		r.limit, r.slack = max(min(used*gain, surgeFactor*before), least), 0
	default:
		r.limit = 0
	}
}

// readLimit finds the rate of reads that leaves a node's other work on time.
//
// It can't tell who is using the cores. So it holds only the reads beyond the ordinary rate to a strict delay.
// A busy neighbour or a checkpoint costs no others until the node starves or its ranges lag, and then none that are few.
type readLimit struct {
	rates
	ordinary float64       // the mean of what was spent while there was no limit and little delay
	calmFor  time.Duration // how much of ordinaryMemory that is the mean of
}

func (r *readLimit) observe(s Sample, u usage, period time.Duration) {
	r.note(u, period)
	spent, target := u.spent.Seconds()/period.Seconds(), starvedDelay
	if r.limit == 0 && s.Delay < starvedDelay/2 {
		r.calmFor = min(r.calmFor+period, max(ordinaryMemory, period))
		r.ordinary += (spent - r.ordinary) * period.Seconds() / r.calmFor.Seconds()
	}
	switch surged := surgeFactor * r.ordinary; {
	case s.Lagging || r.limit > surged:
		target = strictDelay
	case r.limit == 0 && r.spent > surged:
		target = starvedDelay / 2
	}
	r.steer(s, target, spent)
}

// writeLimit keeps a node from decoding events which the logs will only refuse, and from
// starving on very many small writes. How many events the region can take is for the logs to find.
type writeLimit struct{ rates }

func (w *writeLimit) observe(s Sample, u usage, period time.Duration) {
	w.note(u, period)
	useful := max(w.spent-w.wasted, 0)
	wasting := u.wasted > 0 && (w.binding() || w.spent > max(writeSlack*useful, blameless(s))) && s.Delay > strictDelay
	w.steer(s, writeDelay, u.spent.Seconds()/period.Seconds())
	switch {
	case w.late > 0 && w.limit > 0:
	case wasting:
		w.limit, w.slack = max(writeSlack*useful, blameless(s)), 0
	case u.binding && u.wasted == 0 && s.Delay < starvedDelay: // the logs have room again
		w.limit *= writeSlack
	}
}
