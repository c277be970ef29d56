package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A wait that cancels the limit stands for a process that is frozen as the race begins.
func TestARaceThatAsksNobodyIsNoSuccess(t *testing.T) {
	c := &Client{life: t.Context()}
	_, _, err := race(t.Context(), c, []target{{node: new(node)}}, -raceLimit, func(context.Context, *node) (int, error) { return 1, nil })
	if ReasonOf(err) != Unavailable {
		t.Fatalf("got %v, want a reason to try again", err)
	}
}

func TestASlowRoundDoesNotUseUpTheTwinsTurn(t *testing.T) {
	for _, slow := range []time.Duration{twinAfter / 2, twinAfter, 2 * twinAfter, timing.Stuck, 4 * twinAfter} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{life: t.Context()}
			began := time.Now()
			c.retry(t.Context(), func(failing time.Duration) error {
				if failing/twinAfter%2 == 1 {
					return nil
				}
				time.Sleep(slow)
				return &Error{Reason: Unavailable}
			})
			if took := time.Since(began); took < twinAfter || took > max(slow, twinAfter)+maxBackoff {
				t.Errorf("with rounds of %v, the twin's turn came after %v", slow, took)
			}
		})
	}
}
