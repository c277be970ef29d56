package shard

import (
	"testing"
	"time"
)

// The abandoned side takes no events, so nothing but the side shows that the twin's position is not in the survivor's log.
func TestTheTwinGetsWhatItPassedOverThoughTheSurvivorGoesOnAloneAgain(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		w := newTwoLogs(t, 1, false)
		w.survivorCut = true
		for from := 0; from < 20; from += 2 {
			w.sendTo([]*testNode{w.survivor}, span("s", from, from+2))
			w.Run(500 * time.Millisecond)
		}
		for _, n := range w.nodes[east] {
			w.kill(n)
		}
		w.cut, w.survivorCut = cut, false
		w.goOnAlone(w.survivor)
		w.restartAbandoned()
		w.awaitOneLog()
		w.cut = false
		w.wantInWest(20)
	}
}
