package admission

import (
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// Writes give way only at writeDelay, by when reads have.
	writeDelay = 2 * starvedDelay
	// Decoding events that the logs then refuse does no harm under wasteDelay.
	wasteDelay = 2 * calmDelay
	// In each sample the limit falls by one part in gainDivisor for each multiple of writeDelay that the delay is over, up to deepestCut.
	// It grows by the part growth when it is all the cores, and faster the smaller it is, so that nodes which share cores come to equal limits.
	growth                  = 0.012
	gainDivisor, deepestCut = 20, 8
	// One late sample is enough if the spending has just jumped by jumpFactor.
	jumpFactor = 2
	// Writes may be writeSlack times what the logs take of them, so that the logs' queues stay full.
	writeSlack = 1.2
	// An idle limit stays for lingering, as clients that were told to wait come back together.
	lingering = 4 * time.Second
	// Writes that take under blamelessShare of the node's CPU time are not the cause of an overload.
	blamelessShare = 0.15
	// A limit begins at no more than surgeFactor times the rate before.
	surgeFactor = 1.3
	// So much of the limit may be saved up, and a client may have laneSpan of it waiting.
	pacedBurst, laneSpan = timing.Beat / 2, timing.Beat
)

func blameless(s Sample) (cores float64) { return max(blamelessShare*s.Cores, leastRate) }

// writeLimit keeps a node from decoding events which the logs will only refuse, and from
// starving on very many small writes. How many events the region can take is for the logs to find.
// Its rates are in cores.
type writeLimit struct {
	cores         float64 // that the node has
	limit         float64 // zero for none
	spent, wasted float64
	slack         time.Duration // for how long the limit has held nothing back
	before        float64       // spent, as of the last sample that was on time
	late          int           // samples in a row
}

func (w *writeLimit) binding() bool { return w.limit > 0 && w.slack < settling }

func (w *writeLimit) observe(s Sample, u usage, period time.Duration) {
	spent := u.spent.Seconds() / period.Seconds()
	average(&w.spent, spent, period, settling)
	average(&w.wasted, u.wasted.Seconds()/period.Seconds(), period, settling)
	if w.slack += period; u.binding() {
		w.slack = 0
	}
	useful := max(w.spent-w.wasted, 0)
	wasting := u.wasted > 0 && (w.binding() || w.spent > max(writeSlack*useful, blameless(s))) && s.Delay > wasteDelay
	w.steer(s, spent)
	switch {
	case w.late > 0 && w.limit > 0:
	case wasting:
		w.limit = max(writeSlack*useful, blameless(s))
		w.slack = 0
	case u.binding() && u.wasted == 0 && s.Delay < starvedDelay: // the logs have room again
		w.limit *= writeSlack
	}
}

// steer moves the limit so as to bring the delay to writeDelay, given what was spent since the last sample.
func (w *writeLimit) steer(s Sample, spent float64) {
	room := max(1-s.Delay.Seconds()/writeDelay.Seconds(), -deepestCut)
	gain, least, used := math.Exp(room/gainDivisor), blameless(s), max(spent, w.spent)
	before := w.before
	if w.late++; room >= 0 {
		w.before = w.spent
		w.late = 0
	}
	switch limited := w.limit > 0 && w.slack < lingering; {
	case limited && room < 0 && w.binding():
		w.limit = max(min(w.limit, used)*gain, min(least, w.limit/gain))
	case limited && room >= 0 && w.slack == 0: // a limit that isn't reached has proved nothing
		w.limit *= math.Exp(room * min(growth/math.Sqrt(w.limit/w.cores), 2.0/gainDivisor))
	case limited:
	case w.late >= overloadSamples && w.spent > least || room < 0 && spent > jumpFactor*max(before, least):
		w.limit = max(min(used*gain, surgeFactor*before), least)
		w.slack = 0
	default:
		w.limit = 0
	}
}
