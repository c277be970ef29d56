package clock

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Every machine steps back an hour. The benches' clocks start that far ahead, so the error that is left tells whether it was followed.
func TestAStepBackIsFollowedAtOnceIfItLooksLikeACorrection(t *testing.T) {
	const step, none = time.Hour, time.Duration(1)
	for name, c := range map[string]struct {
		leapt, senders time.Duration
		remotes        int
		followed       bool
	}{
		"it undoes a leap":                    {step + 10*time.Second, none, 2, true},
		"it undoes a leap, in a cut":          {step, none, 0, true},
		"the senders had that time all along": {0, 0, 2, true},
		"it undoes a leap, and some are late": {step, -step / 2, 2, true},
		"nothing speaks for it":               {0, none, 2, false},
		"it is longer than the outage was":    {step / 2, none, 2, false},
		"the senders keep the old time":       {2 * step, step, 2, false},
		"the senders replay old events":       {0, -step / 2, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench([6]time.Duration{step, step, step, step, step, step})
			b.remotes = c.remotes
			b.Leapt(event.Millis(c.leapt.Milliseconds()))
			b.expect(t, time.Minute, step)
			b.wrong = [6]time.Duration{}
			if c.senders != none {
				b.Stamped(event.Millis(b.machine(0).Add(c.senders).UnixMilli()))
			}
			want := step
			if c.followed {
				want = 0
			}
			b.expect(t, remembered, want)
		})
	}
}

func TestAStepBackThatTheOtherRegionOpposesIsNoCorrection(t *testing.T) {
	b := newBench([6]time.Duration{})
	b.remotes = 2
	b.Leapt(event.Millis(time.Hour.Milliseconds()))
	b.expect(t, time.Minute, 0)
	b.wrong = [6]time.Duration{-time.Minute, -time.Minute, -time.Minute, -time.Minute}
	b.expect(t, time.Minute, 0)
}
