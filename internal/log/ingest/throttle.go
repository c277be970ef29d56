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
	backlogGain              = 1.1
	// For this long after an overload, a calm is taken for a lull in it.
	warySpan = 10 * time.Second

	// Against a flood the gain is strictGain at most, and zero once the lag is strictTo above the least that it has been,
	// which is forgotten at one part in lagDrift of the passing time. A flood is over after strictSpan.
	// News of a lag takes half a second, so on a steeper slope the rate would swing, and the ranges idle at each trough.
	strictGain, strainedGain       = 1.25, 0.25
	strictTo, strictSpan, lagDrift = overloadDelay, timing.Report, 100

	// A node hears of its own cores long before a lag. While they are full, intake beyond crowdedSlack times the ordinary rate
	// stops growing once goroutines wait crowdedDelay to run, and shrinks beyond that. A flood so leaves the ranges no backlog.
	crowdedDelay                   = 15 * time.Millisecond
	crowdedSlack, leastCrowdedGain = 1.1, 0.25
	// Intake keeps crowdedParity of the twin's rate, or a delay that the twin's flood causes would hold back only our own senders.
	crowdedParity = 0.85

	// The usual rate is that of the last usualSpan. A cold shard starts as if that had been leastUsualRate bytes a second.
	usualSpan      = ledger.UsualSpan
	leastUsualRate = 1 << 20
	// A small region takes seconds to digest a step to that. So beside other clients
	// the least is firstStep more than twice the usual rate, and gets there in about two seconds.
	// In an overload there is no such step.
	firstStep = leastUsualRate / 16
	// Each node beyond the smallest region's adds this to its shards' first steps. It is a tenth of what one core can count.
	stepPerNode = leastUsualRate / 2
	// An equal part of trickle, in bytes a second, is too little to be the cause of a lag.
	trickle = leastUsualRate / 4
	// Modest clients may overdraw the bucket by overdraftSpan at the usual rate. Who is modest goes by about shareSpan of intake.
	overdraftSpan, shareSpan = time.Second, 2 * time.Second
	peakMemory               = 30 * time.Second

	// While events wait and nothing lags, the rate climbs to the highest that has been held in climbSpan,
	// and the gain by the part climbGain. A lag undoes that in retreatSpan.
	climbGain              = 0.8
	climbSpan, retreatSpan = 2 * time.Second, 500 * time.Millisecond
	// A region's ordinary rate is its mean over ordinaryMemory outside overloads, and may be exceeded by ordinarySlack.
	ordinaryMemory, ordinarySlack = 5 * time.Second, 1.2
	// While only a few ranges lag, the rate stays at recentShare of what it has just been, and so falls slowly.
	recentShare = 0.85

	// A twin whose events are overloadDelay old gets catchUpShare of the whole rate beyond its part, or a flood here would keep it so.
	catchUpShare = 0.05

	twinMemory = usualSpan / 2 // of the moving average that is the usual rate of the twin's events

	// A queue that has stood for standingAfter is cut to what standingWait will take.
	standingAfter, standingWait = time.Second, 300 * time.Millisecond
)

// throttle paces what a shard accepts to what its region can digest.
//
// News of a lag takes half a second to arrive, and a log can take in a minute's
// work in that time. So a shard accepts only a multiple of what it has been
// accepting, and the multiple, or gain, falls as the delay grows. In an overload the two
// settle where the gain is one, which is at capacity, whatever that is. A stall would leave
// nothing to multiply, so the throttle also remembers the highest rate held, and climbs back to that.
//
// A few lagging ranges can only keep intake from growing. The ordinary rate has caused no lag
// before, so it is cut only when the commits or many ranges are behind. The few go partial by themselves.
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
// one rate is found for both and divided, and the rest stays in the twin's log as a backlog.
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

	recent    float64 // the load, whose falls it follows over ordinaryMemory
	held      float64 // the greatest load without a delay, fading over timing.Lately
	inherited float64 // the same of our own events alone, under earlier leaders
	climbed   float64 // the part of the way from the load to held that is being tried

	ordinary, twinOrdinary float64
	calmFor                time.Duration // how much of ordinaryMemory those are the mean of

	twinUsual, twinCredit float64
	twinWaits             time.Duration // until the twin's events are no longer taken to be waiting
}

// pressure is what a shard knows of its load.
type pressure struct {
	worstLag   time.Duration // of any range
	lag        time.Duration // of many: see feed.Lag
	commitWait time.Duration
	runDelay   time.Duration // how long the node's goroutines wait to run
	twinAge    time.Duration // of what was last merged
	usualBytes int64         // accepted in the last usualSpan
	queued     bool          // requests are being held back
	hogging    int           // the bytes of those, if they wait for credit and are of the client that takes the most
	strained   bool          // the ranges are about to stop for their checkpoints
	shared     bool          // there are other clients
	busy       bool          // the node has no cores to spare, which it knows sooner than of a lag

	extraNodes float64 // for each shard, beyond those of the smallest region
}

// firstStep returns the bytes a second that a shard may start at beside other clients.
func (p pressure) firstStep() float64 { return min(firstStep+p.extraNodes*stepPerNode, leastUsualRate) }

// beat moves the throttle on by one beat. Time is counted in beats, so a stall
// of the whole process neither earns credit nor makes a queue look old.
func (t *throttle) beat(period time.Duration, p pressure) {
	t.taken = float64(p.usualBytes) / usualSpan.Seconds()
	t.usual = max(t.taken, leastUsualRate)
	t.peak = max(t.usual+t.twinUsual, t.peak-t.peak*period.Seconds()/peakMemory.Seconds())
	t.classify(period, p)
	gain := t.gain(p)
	t.remember(period, p, gain)
	if gain < boldGain {
		gain *= 1 + climbGain*t.climbed
	}

	var twinRate float64
	t.rate, twinRate = t.rates(p, gain)
	if t.ceiling > 0 {
		t.rate = min(t.rate, t.ceiling)
	}
	crowded := p.busy && t.crowdedRate(p.runDelay) < t.rate && p.runDelay > crowdedDelay/3
	if crowded {
		t.rate = t.crowdedRate(p.runDelay)
	}
	t.credit = ledger.Earn(t.credit, t.rate, period)
	t.overdrawn = max(0, t.overdrawn-t.rate*period.Seconds())
	t.trickled = max(0, t.trickled-t.rate*period.Seconds())
	t.twinCredit = ledger.Earn(t.twinCredit, twinRate, period)
	t.twinUsual -= t.twinUsual * period.Seconds() / twinMemory.Seconds()
	t.twinWaits = max(t.twinWaits-period, 0)

	switch {
	case !p.queued:
		t.standing = 0
	case t.delayed || crowded || t.ceiling > 0 || t.strict > 0 || p.shared && p.hogging > 0:
		t.standing += period
	}
}

// inherit starts a new leader at the rates that the log took before the election, and at the best of its own.
// Without the twin's, divide would take the twin's ordinary rate for a fraction of what it is, and starve it.
func (t *throttle) inherit(own, twin, best float64) {
	t.twinUsual = twin
	if t.inherited = best; best > 0 {
		t.ordinary, t.twinOrdinary = own, twin
		t.calmFor = ordinaryMemory
		t.climbed = 1
	}
}

// classify decides whether there is an overload, and a flood.
func (t *throttle) classify(period time.Duration, p pressure) {
	delay := max(p.worstLag, p.commitWait)
	t.delayed = delay > calmDelay
	t.wary = max(t.wary-period, 0)
	if t.standing >= standingAfter || delay > overloadDelay {
		t.wary = warySpan
	}
	// A sender that is alone may try how much the region can take, and so start fast from cold.
	harmful := t.wary > 0 || t.strict > 0 || p.shared && (t.delayed || float64(p.hogging) > t.rate*standingAfter.Seconds())
	t.strict = max(t.strict-period, 0)
	if p.hogging > 0 && harmful {
		t.strict = strictSpan
	}
	t.leastLag = min(t.leastLag+period/lagDrift, p.worstLag)
}

func (t *throttle) gain(p pressure) float64 {
	gain := float64(boldGain)
	if t.delayed || t.wary > 0 || t.full(p) {
		gain = eased(max(p.worstLag, p.commitWait))
	}
	if t.strict > 0 || t.wary > 0 && t.twinWaits > 0 {
		gain = min(gain, strict(p.worstLag-t.leastLag))
	}
	// A backlog always has events waiting, as a flood does. A busy region's slight lag must not hold it below the twin's live rate.
	if t.twinWaits > 0 && t.strict == 0 && !p.queued && max(p.worstLag, p.commitWait) < easeFrom {
		gain = max(gain, backlogGain)
	}
	return gain
}

// full reports whether the cores are taken, and this shard's events may be why.
func (t *throttle) full(p pressure) bool { return p.busy && t.taken > 2*firstStep }

func (t *throttle) crowdedRate(runDelay time.Duration) float64 {
	gain := waryGain - (waryGain-1)*runDelay.Seconds()/crowdedDelay.Seconds()
	return max(max(gain, leastCrowdedGain)*t.taken, crowdedParity*t.twinUsual, crowdedSlack*t.ordinary, leastUsualRate/2)
}

func eased(delay time.Duration) (gain float64) {
	return waryGain * min(1, max(0, float64(easeTo-delay))/float64(easeTo-easeFrom))
}

func strict(lag time.Duration) (gain float64) {
	return strictGain * max(0, 1-float64(lag)/float64(strictTo))
}

// remember keeps the highest rate held and the ordinary ones.
func (t *throttle) remember(period time.Duration, p pressure, gain float64) {
	t.held -= t.held * period.Seconds() / timing.Lately.Seconds()
	t.inherited -= t.inherited * period.Seconds() / timing.Lately.Seconds()
	t.recent = max(t.load(), t.recent+(t.load()-t.recent)*period.Seconds()/ordinaryMemory.Seconds())
	if !t.delayed {
		t.held = max(t.held, t.load())
	}
	if roomy := gain > (1+strictGain)/2 && !t.delayed; roomy && (p.queued || t.twinWaits > 0) {
		t.climbed = min(t.climbed+period.Seconds()/climbSpan.Seconds(), 1)
	} else if roomy { // the usual rate takes over
		t.climbed = max(t.climbed-period.Seconds()/usualSpan.Seconds(), 0)
	} else {
		t.climbed = max(t.climbed-period.Seconds()/retreatSpan.Seconds(), 0)
	}
	if !t.delayed && t.standing == 0 && t.strict == 0 {
		t.calmFor = min(t.calmFor+period, ordinaryMemory)
		weight := period.Seconds() / t.calmFor.Seconds()
		t.ordinary += (t.taken - t.ordinary) * weight
		t.twinOrdinary += (t.twinUsual - t.twinOrdinary) * weight
	}
}

// rates returns those of our own events and of the twin's. The twin's counts only from a delay on.
func (t *throttle) rates(p pressure, gain float64) (own, twin float64) {
	held, least := t.held, p.firstStep()
	if t.delayed || t.wary > 0 { // the nodes may be sharing a machine
		least = firstStep
	}
	if !p.shared {
		held = max(held, leastUsualRate)
	}
	climb := min(gain, 1) * t.climbed * max(held-t.load(), t.inherited-t.taken, 0)
	total := gain*max(t.load(), least) + climb
	// The ordinary rates give way only to a delay of the commits or of many ranges.
	sure := ordinarySlack * min(eased(max(p.lag, p.commitWait)), 1)
	if t.strict > 0 {
		sure = min(sure, strict(p.lag-t.leastLag))
	}
	if p.lag < p.worstLag {
		total = max(total, sure*(t.ordinary+t.twinOrdinary))
	}
	if p.lag+calmDelay < p.worstLag {
		total = max(total, min(sure, 1)*recentShare*t.recent)
	}
	own, twin = t.divide(total, p)
	if t.wary == 0 {
		switch {
		case t.full(p):
		case !p.shared:
			least = leastUsualRate
		case t.strict == 0:
			least = min(leastUsualRate, least+2*t.taken)
		}
		own = gain*max(t.taken, least) + climb
		if p.lag < p.worstLag {
			own = max(own, sure*t.ordinary)
		}
	}
	if t.strict > 0 && p.strained { // what the twin has stored must come anyway, and a flood here needn't
		own = min(own, max(strainedGain*t.taken, firstStep))
	}
	return own, twin
}

// divide gives each region half of a rate, or up to three quarters if its ordinary rate needs that, and also what the other leaves.
func (t *throttle) divide(total float64, p pressure) (own, twin float64) {
	beyondHalf := func(ordinary float64) float64 { return max(ordinarySlack*ordinary-total/2, 0) }
	ownShare := total/2 + min(max(beyondHalf(t.ordinary)-beyondHalf(t.twinOrdinary), -total/4), total/4)
	if p.twinAge > overloadDelay && t.strict > 0 {
		ownShare -= catchUpShare * total
	}
	ownNeeds, twinNeeds := ownShare, total-ownShare
	if !p.queued {
		ownNeeds = min(ownNeeds, t.taken)
	}
	if t.twinWaits == 0 {
		twinNeeds = min(twinNeeds, t.twinUsual)
	}
	return total - twinNeeds, total - ownNeeds
}

// merge reports whether so many of the twin's bytes may be merged now, and if so counts them.
func (t *throttle) merge(bytes int) bool {
	if (t.wary > 0 || t.delayed) && bytes > 0 {
		if t.twinCredit <= 0 {
			t.twinWaits = timing.Heartbeat
			if t.delayed { // the twin floods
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
