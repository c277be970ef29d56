package publisher

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// stoppedClock is an Env that can only tell the time.
type stoppedClock struct{ actor.Env }

func (stoppedClock) Now() event.Millis     { return 1_800_000_000_000 }
func (stoppedClock) Uptime() time.Duration { return time.Hour }

func TestAPriceThatIsNearlyPartialWaitsForAStepThatIsFresher(t *testing.T) {
	for name, c := range map[string]struct {
		checked, drafted, windows event.Millis // their ages, with no draft unless a step is in flight
		rested                    time.Duration
		wait                      bool
	}{
		"fresh enough":                 {checked: 1700, windows: 1300, rested: 200 * time.Millisecond},
		"the readers' turn":            {checked: 1850, windows: 1300, rested: 90 * time.Millisecond},
		"after their turn":             {checked: 1900, windows: 1300, rested: 110 * time.Millisecond, wait: true},
		"no step came at the tick":     {checked: 1900, windows: 1300, rested: 260 * time.Millisecond},
		"windows no fresher":           {checked: 1900, windows: 1800, rested: 110 * time.Millisecond},
		"a step in flight":             {checked: 1900, drafted: 1400, windows: 1300, wait: true},
		"windows far past that step":   {checked: 2180, drafted: 1580, windows: 1180, wait: true},
		"a step that is stuck":         {checked: 2250, drafted: 2000, windows: 300},
		"caught up after a cut":        {checked: 1900, windows: 300, rested: 110 * time.Millisecond},
		"a step from within the cut":   {checked: 1900, drafted: 1900, windows: 300},
		"the first step after the cut": {checked: 1900, drafted: 350, windows: 300},
	} {
		p, r := &Publisher{env: stoppedClock{}}, new(priced)
		now := p.env.Now()
		if r.confirmedAt = p.env.Uptime() - c.rested; c.drafted != 0 {
			r.proposed, r.drafted.windows = 1, now-c.drafted
		}
		if got := p.worthAWait(r, now-c.checked, now-c.windows, true); got != c.wait {
			t.Errorf("%s: waits is %v", name, got)
		}
	}
}
