package kafka

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSurgesAreReviewedEveryFewSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r review
		for range 100 {
			r.endedSurges(t.Context(), nil, new(position), 0)
			if time.Sleep(time.Second / 2); time.Since(r.began) > 5*time.Second {
				t.Fatalf("the last review began %s ago", time.Since(r.began))
			}
		}
	})
}
