package ingest

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// The delay is how far the commits or the ranges are behind. Up to calmDelay
	// intake may grow fast, and up to easeFrom slowly; at easeTo it has stopped.
	// From overloadDelay, requests that would have to wait are refused instead.
	calmDelay, overloadDelay = time.Duration(timing.Lagging) * time.Millisecond, time.Duration(timing.Overloaded) * time.Millisecond
	easeFrom, easeTo         = overloadDelay * 2 / 5, overloadDelay * 6 / 5
	boldGain, waryGain       = 3, 1.5
	// For this long after an overload, a calm is taken for a lull in it.
	warySpan = 10 * time.Second

	// Against a flood, intake stops once the lag is strictTo above the least that it has been,
	// which is forgotten at one part in lagDrift of the passing time. A flood is over after strictSpan.
	strictTo, strictSpan, lagDrift = time.Duration(timing.Late) * time.Millisecond, timing.Report, 100
	strainedGain                   = 0.25

	// The usual rate is that of the last usualSpan, but at least leastUsualRate bytes a second.
	usualSpan      = ledger.UsualSpan
	leastUsualRate = 1 << 20
	// A small region takes seconds to digest a step to that. So beside other clients
	// the least is firstStep more than twice the usual rate, and gets there in about two seconds.
	// A flood that has filled the cores has left less than there was, and gets no such step.
	firstStep = leastUsualRate / 16
	// An equal part of trickle, in bytes a second, is too little to be the cause of a lag.
	trickle = leastUsualRate / 4
	// Modest clients may overdraw the bucket by overdraftSpan at the usual rate. Who is modest goes by about shareSpan of intake.
	overdraftSpan, shareSpan = time.Second, 2 * time.Second
	peakMemory               = 30 * time.Second

	// In an overload the twin's events are sure of twinShare times our own rate. Beyond
	// that they are paced like ours, but ease off sooner, so that ours gain on them.
	twinShare    = 2
	twinHandicap = 300 * time.Millisecond
	twinMemory   = usualSpan / 2 // of the moving average that is their usual rate

	// A queue that has stood for standingAfter is cut to what standingWait will take.
	standingAfter, standingWait = time.Second, 300 * time.Millisecond
)

// throttle paces what a shard accepts to what its region can digest.
//
// News of a lag takes half a second to arrive, and a log can take in a minute's
// work in that time. So a shard accepts only a multiple of what it has been
// accepting, and the multiple falls as the delay grows. In an overload the two
// settle where the multiple is one, which is at capacity, whatever that is.
//
// The pace is kept at the cost of whoever takes the most. A modest client passes
// while the bucket is empty, and the others wait until that too has been earned.
// A region that is run at the very limit is slow for all, though, so while a flood
// is being held back the throttle is strict: it gives way to the first sign of a lag.
// It can't always be, since a drain or a slow node makes as much lag without any overload.
//
// What must wait is not refused for that. A burst, or the end of a stall, makes
// a queue that goes away; only one that stands is an overload.
//
// The twin's events load the ranges like our own. If they were always merged at
// once, a flood there would leave nothing for senders here. So in an overload
// they are rationed, and the rest stays in the twin's log as a backlog.
type throttle struct {
	rate, usual float64       // bytes a second, as weigh counts them
	taken       float64       // the usual rate, however small
	credit      float64       // bytes; the last request taken may overdraw it
	overdrawn   float64       // the part of that debt which modest clients have made
	trickled    float64       // and the part of that which is of clients that send only a trickle
	peak        float64       // the greatest load, fading over peakMemory
	standing    time.Duration // for how long there has been both a queue and a delay
	wary        time.Duration // what is left of warySpan
	strict      time.Duration // and of strictSpan
	leastLag    time.Duration
	delayed     bool    // the delay is past calmDelay
	ceiling     float64 // on the rate, unless zero; see twinLimit

	twinUsual, twinCredit float64
}

// pressure is what a shard knows of its load.
type pressure struct {
	lag, commitWait time.Duration
	usualBytes      int64   // accepted in the last usualSpan
	average         float64 // bytes a second, over minutes
	queued          bool    // requests are being held back
	hogging         int     // the bytes of those, if they wait for credit and are of the client that takes the most
	strained        bool    // the ranges are about to stop for their checkpoints
	twinWaits       bool    // its recent events have come, and aren't merged
	shared          bool    // there are other clients
	busy            bool    // the node has no cores to spare, which it knows sooner than of a lag
}

// beat moves the throttle on by one beat. Time is counted in beats, so a stall
// of the whole process neither earns credit nor makes a queue look old.
func (t *throttle) beat(period time.Duration, p pressure) {
	delay := max(p.lag, p.commitWait)
	t.delayed = delay > calmDelay
	t.wary -= period
	if t.standing >= standingAfter || delay > overloadDelay {
		t.wary = warySpan
	}
	// A sender that is alone may try how much the region can take, and so start fast from cold.
	harmful := t.wary > 0 || t.strict > 0 || p.shared && (t.delayed || float64(p.hogging) > t.rate*standingAfter.Seconds())
	t.strict -= period
	if p.hogging > 0 && harmful {
		t.strict = strictSpan
	}
	t.leastLag = min(t.leastLag+period/lagDrift, p.lag)
	gain := float64(boldGain)
	usual := float64(p.usualBytes) / usualSpan.Seconds()
	if t.delayed || t.wary > 0 {
		gain = eased(delay)
	}
	twinGain := gain // what the twin has stored must come anyway, and a flood here needn't
	if t.strict > 0 {
		gain = min(gain, waryGain*max(0, 1-float64(p.lag-t.leastLag)/float64(strictTo)))
		// After an outage every sender has a queue, and passes for a flood. The twin gets only what is beyond their average.
		if p.strained || p.twinWaits && usual > p.average {
			gain = min(gain, strainedGain)
		}
	}
	least := float64(leastUsualRate)
	if p.shared && p.busy && t.strict > 0 {
		least = firstStep
	} else if p.shared {
		least = min(least, firstStep+2*usual)
	}
	t.taken = usual
	t.usual = max(usual, leastUsualRate)
	t.rate = gain * max(usual, least)
	t.peak = max(t.usual+t.twinUsual, t.peak-t.peak*period.Seconds()/peakMemory.Seconds())
	if t.ceiling > 0 {
		t.rate = min(t.rate, t.ceiling)
	}
	t.credit = ledger.Earn(t.credit, t.rate, period)
	t.overdrawn = max(0, t.overdrawn-t.rate*period.Seconds())
	t.trickled = max(0, t.trickled-t.rate*period.Seconds())

	t.twinUsual -= t.twinUsual * period.Seconds() / twinMemory.Seconds()
	t.twinCredit = ledger.Earn(t.twinCredit, max(twinShare*twinGain*usual, eased(delay+twinHandicap)*max(t.twinUsual, leastUsualRate)), period)

	switch {
	case !p.queued:
		t.standing = 0
	case t.delayed || t.ceiling > 0 || t.strict > 0 || p.shared && p.hogging > 0:
		t.standing += period
	}
}

func eased(delay time.Duration) (gain float64) {
	return waryGain * min(1, max(0, float64(easeTo-delay))/float64(easeTo-easeFrom))
}

// merge reports whether so many of the twin's bytes may be merged now, and if so counts them.
func (t *throttle) merge(bytes int) bool {
	// While a flood here is held to the first sign of a lag, there is room for the twin until there is a delay.
	if t.wary > 0 && bytes > 0 && (t.strict <= 0 || t.delayed) {
		if t.twinCredit <= 0 {
			if t.delayed { // the flood goes on
				t.wary = warySpan
			}
			return false
		}
		t.twinCredit -= float64(bytes)
	}
	t.twinUsual += float64(bytes) / twinMemory.Seconds()
	return true
}

func (t *throttle) earned() bool { return t.credit > 0 }

// mayOverdraw leaves out what a flooder owes, or one large request would use up the overdraft of all the others.
func (t *throttle) mayOverdraw() bool { return t.overdrawn < t.overdraft() }

// mayTrickle leaves out large requests too, as a few clients that have been silent can use up the overdraft with one each.
func (t *throttle) mayTrickle() bool { return t.trickled < t.overdraft() }

func (t *throttle) overdraft() float64 { return t.usual * overdraftSpan.Seconds() }

// overdraw lets no request use up more than half of the overdraft. A flooder's first may, as it is modest until then.
func (t *throttle) overdraw(bytes int) { t.overdrawn += min(float64(bytes), t.overdraft()/2) }

// load returns the bytes a second that have lately gone to the ranges, from both regions.
func (t *throttle) load() float64 { return t.taken + t.twinUsual }

// memory returns how many bytes of intake count as lately, when it is shared among clients.
func (t *throttle) memory() int64 { return int64(max(t.load(), firstStep) * shareSpan.Seconds()) }

func (t *throttle) spend(bytes int) {
	t.credit -= float64(bytes)
	t.taken = t.taken + float64(bytes)/usualSpan.Seconds()
}

// room returns how many bytes may be waiting when another request joins them.
func (t *throttle) room() int {
	if t.standing < standingAfter && t.strict <= 0 {
		return maxWaitingBytes
	}
	// Not none when the rate is, or modest clients would be refused too.
	return min(int(max(t.rate, t.usual/2)*standingWait.Seconds()), maxWaitingBytes)
}
