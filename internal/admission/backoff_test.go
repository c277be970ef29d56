package admission

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestReadersStayAwayLongerTheMoreAreRefused(t *testing.T) {
	var b backoff
	for _, step := range []struct{ turnedAway, want int32 }{{50, 0}, {250, 2}, {10_000, 4}, {0, 0}} {
		for range timing.Stuck / timing.Poll {
			b.observe(usage{admitted: 100, turnedAway: int(step.turnedAway)}, timing.Poll)
		}
		if got := b.level.Load(); got != step.want {
			t.Errorf("with %d refused for 100 admitted, the level is %d, not %d", step.turnedAway, got, step.want)
		}
	}
}
