package replica

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// levelWithin is how close to the clock every shard must be for a range to start serving.
	levelWithin event.Millis = 1000
	// settleTime is how long a range that isn't level by the clock must have
	// stopped gaining on the logs before it serves anyway.
	settleTime = 5 * time.Second
	// laggingBy is how far behind a range must be to let the other replica price it.
	laggingBy event.Millis = 3000
)

// progress judges how near a range is to the head of the logs. The clock is
// the quick way to tell, but it may be wrong, or a shard may have stalled. So
// progress also watches the lead: closed time less uptime, which grows while
// the range is catching up and holds steady at the head, whatever the clock says.
type progress struct {
	started   bool
	leastLead event.Millis // when it last grew by much
	gainedAt  time.Duration
	bestLead  event.Millis // of the newest shard, ever
}

func lead(closed event.Millis, uptime time.Duration) event.Millis {
	return closed - event.Millis(uptime.Milliseconds())
}

// level reports whether a range that is least this far through every shard should start serving.
func (p *progress) level(least, now event.Millis, uptime time.Duration) bool {
	if l := lead(least, uptime); !p.started || l > p.leastLead+levelWithin/2 {
		p.started, p.leastLead, p.gainedAt, p.bestLead = true, l, uptime, l
	} else {
		p.leastLead = min(p.leastLead, l)
	}
	return max(now-least, least-now) <= levelWithin || uptime-p.gainedAt >= settleTime
}

// lagging reports whether a serving range has fallen behind. It goes by the
// newest shard, because one stalled shard holds back both replicas alike.
func (p *progress) lagging(newest, now event.Millis, uptime time.Duration) bool {
	l := lead(newest, uptime)
	p.bestLead = max(p.bestLead, l)
	return now-newest > laggingBy && p.bestLead-l > laggingBy
}
