//go:build !race

package sim

import (
	"testing"
	"time"
)

// The twin has given out watermarks that the survivor never heard of, and its clock is behind them.
func TestAnOverrideInACutCommitsPastEveryWatermark(t *testing.T) {
	showBug(t, "LOG-3", "lost: the total", func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 40 * ms }, func(r *run, east, _ *region) {
		survivor := east.nodes[0]
		survivor.Kill()
		r.pass(20 * time.Second)
		end := survivor.goOnInCut(15 * time.Second)
		survivor.start()
		r.pass(8 * time.Second)
		end()
	})
}
