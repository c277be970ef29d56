package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAPatientReadOutwaitsARefusalButNotItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, flow := New(1, 1<<20), Flow{Client: "reader", Priority: SmallRead}
		c.Sensors.Probe = func(gap time.Duration, turn func()) { time.AfterFunc(gap+timing.Beat, turn) }
		starveUntil := time.Now().Add(8 * time.Second)
		go func() {
			for ; time.Now().Before(starveUntil); time.Sleep(time.Millisecond) {
				c.Charge(flow, time.Second)
			}
		}()
		time.Sleep(timing.Poll)
		start := time.Now()
		if refused := c.AdmitWithin(t.Context(), flow, 0, timing.Stuck); refused == nil || time.Since(start) < timing.Stuck/2 || time.Since(start) > timing.Stuck {
			t.Errorf("in an overload: %v after %v", refused, time.Since(start))
		}
		time.Sleep(time.Until(starveUntil) - 2*time.Second)
		if refused := c.AdmitWithin(t.Context(), flow, 0, timing.Stuck); refused != nil {
			t.Errorf("when the overload ends meanwhile: %v", refused)
		}
	})
}
