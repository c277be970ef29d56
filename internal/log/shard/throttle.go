package shard

import "time"

const (
	// The delay is how far the commits or the ranges are behind. Up to calmDelay
	// intake may grow fast, and up to easeFrom slowly; at easeTo it has stopped.
	// From overloadDelay, new requests don't even join the queue.
	calmDelay, overloadDelay = 250 * time.Millisecond, time.Second
	easeFrom, easeTo         = 400 * time.Millisecond, 1200 * time.Millisecond
	boldGain, waryGain       = 3, 1.5
	// For this long after an overload, a calm is taken for a lull in it.
	warySpan = 10 * time.Second

	// The usual rate is that of the last usualSpan, but at least leastUsualRate bytes a second.
	usualSpan      = 4 * time.Second
	leastUsualRate = 1 << 20
	burstSpan      = 100 * time.Millisecond // how much of the rate may be saved up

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
// What must wait is not refused for that. A burst, or the end of a stall, makes
// a queue that goes away; only one that stands is an overload.
//
// The twin's events load the ranges like our own. If they were always merged at
// once, a flood there would leave nothing for senders here. So in an overload
// they are rationed, and the rest stays in the twin's log as a backlog.
type throttle struct {
	rate     float64       // bytes a second
	credit   float64       // bytes; the last request taken may overdraw it
	standing time.Duration // for how long there has been both a queue and a delay
	wary     time.Duration // what is left of warySpan
	delayed  bool          // the delay is past calmDelay
	ceiling  float64       // on the rate, unless zero; see leash

	twinUsual, twinCredit float64
}

// beat moves the throttle on by one beat. Time is counted in beats, so a stall
// of the whole process neither earns credit nor makes a queue look old.
func (t *throttle) beat(period, delay time.Duration, usualBytes int64, queued bool) {
	t.delayed = delay > calmDelay
	if t.wary -= period; t.standing >= standingAfter || delay > overloadDelay {
		t.wary = warySpan
	}
	gain, usual := float64(boldGain), float64(usualBytes)/usualSpan.Seconds()
	if t.delayed || t.wary > 0 {
		gain = eased(delay)
	}
	t.rate = gain * max(usual, leastUsualRate)
	if t.ceiling > 0 {
		t.rate = min(t.rate, t.ceiling)
	}
	t.credit = earn(t.credit, t.rate, period)

	t.twinUsual -= t.twinUsual * period.Seconds() / twinMemory.Seconds()
	t.twinCredit = earn(t.twinCredit, max(twinShare*gain*usual, eased(delay+twinHandicap)*max(t.twinUsual, leastUsualRate)), period)

	switch {
	case !queued:
		t.standing = 0
	case t.delayed || t.ceiling > 0:
		t.standing += period
	}
}

func eased(delay time.Duration) (gain float64) {
	return waryGain * min(1, max(0, float64(easeTo-delay))/float64(easeTo-easeFrom))
}

func earn(credit, rate float64, period time.Duration) float64 {
	return min(credit+rate*period.Seconds(), rate*burstSpan.Seconds())
}

// merge reports whether so many of the twin's bytes may be merged now, and if so counts them.
func (t *throttle) merge(bytes int) bool {
	if t.wary > 0 && bytes > 0 {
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

func (t *throttle) allows() bool { return t.credit > 0 }

func (t *throttle) spend(bytes int) { t.credit -= float64(bytes) }

// room returns how many bytes may be waiting when another request joins them.
func (t *throttle) room() int {
	if t.standing < standingAfter {
		return maxWaitingBytes
	}
	return min(int(t.rate*standingWait.Seconds()), maxWaitingBytes)
}
