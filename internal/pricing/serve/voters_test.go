package serve

import (
	"testing"
	"time"
)

func TestAVoterThatWasLateIsProbedBeforeOneThatIsDown(t *testing.T) {
	for _, down := range voterNodes {
		w := newRegion(t)
		w.down = down
		for range 2 {
			w.Run(time.Second / 2)
			w.lag = 5 * leastHedgeDelay
			w.read(1, false)
			w.Run(2 * w.lag)
			w.lag = 0
		}
		for range 100 {
			if began := w.Uptime(); w.read(1, false) == nil || w.Uptime()-began > leastHedgeDelay+roundGap {
				t.Fatalf("with %s down, a read took %v", down, w.Uptime()-began)
			}
		}
	}
}
