package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A node is overloaded while a goroutine waits longer than starvedDelay to run, in overloadSamples in a row.
	// One stall is not that. The limit is strictDelay while reads are likely to be the cause: see readLimit.
	starvedDelay, strictDelay = 20 * time.Millisecond, 4 * time.Millisecond
	// Writes give way only at writeDelay, by when reads have.
	writeDelay      = 2 * starvedDelay
	overloadSamples = 2

	// A limit moves by up to one part in gainDivisor in each sample, and down by up to deepestCut times as much.
	gainDivisor, deepestCut = 10, 3
	// Reads or writes that take under blamelessShare of the node's CPU time are not the cause of an overload. No limit is under leastRate cores.
	blamelessShare, leastRate = 0.15, 0.02
	// Reads have surged once they are surgeFactor times the most that the node has lately served without starving.
	surgeFactor = 1.3
	// Writes may be writeSlack times what the logs take of them, so that the logs' queues stay full.
	writeSlack = 1.2
	// A limit is lifted once it has held nothing back for so long. Rates are averaged over as long.
	settling = time.Second
)

// Sample is a node's signal of overload, and what it is judged by. There is one for each timing.Poll.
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
	limit                 float64 // zero for none
	spent, wasted, wanted float64
	slack                 time.Duration // for how long the limit has held nothing back
	late                  int           // samples in a row
}

func (r *rates) note(u usage, period time.Duration) {
	weight := min(period.Seconds()/settling.Seconds(), 1)
	average := func(mean *float64, used time.Duration) { *mean += (used.Seconds()/period.Seconds() - *mean) * weight }
	average(&r.spent, u.spent)
	average(&r.wasted, u.wasted)
	average(&r.wanted, u.wanted)
	if r.slack += period; u.binding {
		r.slack = 0
	}
}

// steer moves the limit so as to bring the delay to a target, given what was spent since the last sample.
func (r *rates) steer(s Sample, target time.Duration, spent float64) {
	room := max(1-s.Delay.Seconds()/target.Seconds(), -deepestCut)
	gain, least, used := math.Exp(room/gainDivisor), max(blamelessShare*s.Cores, leastRate), max(spent, r.spent)
	if r.late++; room >= 0 {
		r.late = 0
	}
	switch limited := r.limit > 0 && r.slack < settling; {
	case limited && room < 0:
		r.limit = max(min(r.limit, used)*gain, min(least, r.limit/gain))
	case limited && r.slack == 0: // a limit that isn't reached has proved nothing
		r.limit *= gain
	case limited:
	case r.late >= overloadSamples && r.spent > least:
		r.limit, r.slack = max(used*gain, least), 0
	default:
		r.limit = 0
	}
}

// readLimit finds the rate of reads that leaves a node's other work on time.
//
// It can't tell who is using the cores. So it holds reads to a strict delay only if they have surged or the
// ranges lag. A busy neighbour or a checkpoint costs no reads until the node starves, and then none that are few.
type readLimit struct {
	rates
	proven float64 // the most that has lately been served without starving
}

func (r *readLimit) observe(s Sample, u usage, period time.Duration) {
	r.note(u, period)
	target := starvedDelay
	if s.Lagging || r.wanted > surgeFactor*r.proven {
		target = strictDelay
	}
	if r.proven *= 1 - min(period.Seconds()/timing.Lately.Seconds(), 1); s.Delay < starvedDelay {
		r.proven = max(r.proven, r.spent)
	}
	r.steer(s, target, u.spent.Seconds()/period.Seconds())
}

// writeLimit keeps a node from decoding events which the logs will only refuse, and from
// starving on very many small writes. How many events the region can take is for the logs to find.
type writeLimit struct{ rates }

func (w *writeLimit) observe(s Sample, u usage, period time.Duration) {
	w.note(u, period)
	useful := max(w.spent-w.wasted, 0)
	wasting := u.wasted > 0 && (w.limit > 0 || w.spent > writeSlack*useful) && s.Delay > strictDelay
	if w.steer(s, writeDelay, u.spent.Seconds()/period.Seconds()); wasting {
		w.limit, w.slack = max(min(writeSlack*useful, cmp.Or(w.limit, math.Inf(1))), leastRate), 0
	}
}
