package replica

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// progress is how a range stands against the logs' heads. Those are known only
// by hearsay, and the log replica that named one may itself be catching up. So
// a range starts serving at once only if the clock agrees; if the clock is wrong,
// a shard has stalled or the node is busy, it starts once no newer head has turned up for a while.
type progress struct {
	awaited bool // nobody served it when it loaded, so no reader has had a newer answer
	level   bool
	since   time.Duration
	head    event.Millis // the latest of the heads
	behind  event.Millis // the most that it trails any of them

	leaseHead event.Millis // that of the range's lease shard
	clock     event.Millis // the node's, at the same moment
}

func (r *running) measure(heads []event.Millis, now event.Millis, uptime time.Duration) {
	var behind event.Millis
	for s, at := range r.at {
		behind = max(behind, heads[s]-at.Closed)
		r.progress.head = max(r.progress.head, heads[s])
	}
	r.progress.behind, r.progress.clock = behind, now
	r.progress.leaseHead = heads[r.leaseShard()]
	switch p := &r.progress; {
	case r.unheard != nil || r.paused || behind > timing.Backlog:
		p.level = false
	case !p.level && behind <= timing.Overloaded:
		p.level, p.since = true, uptime
	}
}

// mayStart holds a range that moves to a stricter age than one that is awaited, so that no reader sees an older answer.
func (r *running) mayStart(now event.Millis, uptime time.Duration) bool {
	age, within := now-r.at.Least(), timing.Lagging
	if r.progress.awaited {
		within = timing.Overloaded
	}
	return r.progress.level && !r.retired && (max(age, -age) <= within || uptime-r.progress.since >= timing.Failover)
}
