package ledger

import "time"

// UsualSpan is the stretch of the log over which its usual rate is measured.
const UsualSpan = 4 * time.Second

// UsualBytes returns the weight of the events that this region accepted in the last UsualSpan.
func (v *View) UsualBytes() int64 {
	return v.History.VolumeAfter(v.Applied.closed - Millis(UsualSpan)).Weight
}

// Earn returns a token bucket's credit after a period at some rate. A bucket saves up for a short burst at most.
func Earn(credit, rate float64, period time.Duration) float64 {
	const burstSpan = 100 * time.Millisecond
	return min(credit+rate*period.Seconds(), rate*burstSpan.Seconds())
}
