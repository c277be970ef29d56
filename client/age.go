package client

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// ageing is the start of a read. A node judges Partial when it answers, and the client checks that
// again, for two reasons. A part may wait here for seconds while another is retried. And a node that
// was paused with its clocks doesn't know that time has passed.
type ageing struct{ began time.Time }

func beginAgeing() ageing { return ageing{time.Now()} }

// freshFrom returns the least watermark that is not partial now, by this machine's clock.
// After a quick call it allows for this clock being ahead of the nodes' by timing.Skew.
func (a ageing) freshFrom() int64 {
	now := time.Now()
	if now.Sub(a.began) <= timing.Skew {
		now = now.Add(-timing.Skew)
	}
	return now.Add(-timing.Fresh).UnixMilli()
}
