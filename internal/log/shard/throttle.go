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
type throttle struct {
	rate     float64       // bytes a second
	credit   float64       // bytes; the last request taken may overdraw it
	standing time.Duration // for how long there has been both a queue and a delay
	wary     time.Duration // what is left of warySpan
}

// beat moves the throttle on by one beat. Time is counted in beats, so a stall
// of the whole process neither earns credit nor makes a queue look old.
func (t *throttle) beat(period, delay time.Duration, usualBytes int64, queued bool) {
	if t.wary -= period; t.standing >= standingAfter || delay > overloadDelay {
		t.wary = warySpan
	}
	gain := float64(boldGain)
	if delay > calmDelay || t.wary > 0 {
		gain = waryGain * min(1, max(0, float64(easeTo-delay))/float64(easeTo-easeFrom))
	}
	t.rate = gain * max(float64(usualBytes)/usualSpan.Seconds(), leastUsualRate)
	t.credit = min(t.credit+t.rate*period.Seconds(), t.rate*max(burstSpan, period).Seconds())
	switch {
	case !queued:
		t.standing = 0
	case delay > calmDelay:
		t.standing += period
	}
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
