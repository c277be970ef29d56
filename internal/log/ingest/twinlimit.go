package ingest

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// The twin is falling behind once its windows are this much further back than they have been. For a flood, what
	// counts is anything over twinJitter, by which the periods of shipping, merging and pulling move that in a calm.
	twinSlack, twinJitter = timing.Fresh, calmDelay + timing.Poll
	// A flood leaves sureShare of the throttle's ordinary rate, so that the twin can make up its lag with the rest.
	sureShare = 0.95
	// Otherwise intake is held to twinLimitGain times its average over twinLimitMemory.
	twinLimitGain   = 2
	twinLimitMemory = timing.Lately
)

// twinLimit keeps a flood from outrunning the twin.
//
// Both regions count every event, so what the stronger takes beyond the other's
// capacity becomes a backlog, and keeps reads partial long after the flood.
// But a region must not depend on its twin: its ordinary traffic is never held,
// and nor is any in a cut or a stall, or while a backlog is shrinking.
type twinLimit struct {
	age     time.Duration
	average float64       // bytes a second
	sure    float64       // bytes a second that the twin is known to have kept up with just before a flood
	matched float64       // the most bytes a second that the twin has kept up with, fading over peakMemory
	climbed float64       // from 0 to 1, as a flood causes the twin no lag
	excused time.Duration // the least that the twin has been behind, and the time without merging since
}

// beat returns the most bytes a second that may be accepted, or zero for no limit.
//
// Intake that is already being held back as a flood gives way to the twin's first sign of a lag, as it does to ours, down to a little over its average.
// Without a lag it may return to what the twin has lately matched, and climbs as the throttle does.
// To grow back by the gain alone takes longer than the time between a large region's stalls.
func (l *twinLimit) beat(period time.Duration, usual float64, flood, merging bool, behind time.Duration) (ceiling float64) {
	if l.age == 0 {
		l.excused = behind
	} else if !merging {
		l.excused += period
	}
	l.age = min(l.age+period, twinLimitMemory)
	l.excused = min(l.excused, behind)
	ordinary := max(twinLimitGain*l.average, leastUsualRate)
	counted := usual
	if flood { // which would otherwise soon pass for ordinary
		counted = min(usual, ordinary)
	}
	l.average += (counted - l.average) * period.Seconds() / l.age.Seconds()
	lag := behind - l.excused
	l.matched -= l.matched * period.Seconds() / peakMemory.Seconds()
	if merging && lag <= twinJitter {
		l.matched = max(l.matched, usual)
		l.climbed = min(l.climbed+period.Seconds()/climbSpan.Seconds(), 1)
	} else {
		l.climbed = max(l.climbed-period.Seconds()/retreatSpan.Seconds(), 0)
	}
	switch {
	case merging && flood && ledger.Millis(lag) < timing.Replaying: // beyond that, the flood is not what ails the twin
		coldStart := leastUsualRate * (1 - float64(lag)/float64(2*twinJitter))
		gain := strict(lag - twinJitter)
		grown := max(usual*(1+climbGain*l.climbed), coldStart) * gain
		return max(ordinarySlack*l.average, l.sure, firstStep, grown, l.matched*min(gain/strictGain, 1))
	case merging && lag >= twinSlack:
		return ordinary
	}
	return 0
}
