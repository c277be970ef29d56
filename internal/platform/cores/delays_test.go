package cores

import (
	"testing"
	"time"
)

func TestOneLongPauseCountsForLessThanStuttering(t *testing.T) {
	var paused, stuttering Delays
	paused.Observe(time.Minute)
	for range 3 {
		stuttering.Observe(400 * time.Millisecond)
	}
	if paused.Mean() != 25*time.Millisecond || stuttering.Mean() != 60*time.Millisecond {
		t.Fatalf("a pause gives %v, and three stalls %v", paused.Mean(), stuttering.Mean())
	}
	for range len(paused.samples) {
		stuttering.Observe(0)
	}
	if stuttering.Mean() != 0 {
		t.Errorf("%v is left", stuttering.Mean())
	}
}
