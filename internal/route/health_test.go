package route

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestAnAnswerBetweenTwoFailedProbesEndsTheDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Health{Life: t.Context(), Ping: func(context.Context) error { return errors.New("502") }, Overdue: time.Second, Limit: time.Second}
		h.Doubt()
		if time.Sleep(timing.Poll / 2); h.Reachable() {
			t.Fatal("a failed probe left the node reachable")
		}
		h.Heard()
		if time.Sleep(time.Second); h.Suspect() {
			t.Error("the answer was forgotten")
		}
	})
}
