package client

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// ageing is the start of a call that joins several answers. A node judges Partial when it answers, and
// its part may then wait here for seconds while another is retried.
type ageing struct{ began time.Time }

func beginAgeing() ageing { return ageing{time.Now()} }

// freshFrom returns the least watermark that is not partial now, by this machine's clock.
// After a quick call it returns zero: the nodes' verdict is then the better one, and a wrong clock here changes nothing.
func (a ageing) freshFrom() int64 {
	now := time.Now()
	if now.Sub(a.began) <= timing.Skew {
		return 0
	}
	return now.Add(-timing.Fresh).UnixMilli()
}
