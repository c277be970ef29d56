package replica

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// levelWithin is how near a range must be to the head of every log to be level.
	levelWithin event.Millis = 1000
	// freshWithin is how near the clock it must be to serve at once, so that a move shows no reader an older answer.
	freshWithin event.Millis = 300
	// laggingBy is how far behind it must fall to stop being so.
	laggingBy event.Millis = 3000
	// settleTime is how long a range must be level before it serves against the clock's word.
	settleTime = 3 * time.Second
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
}

func (r *running) measure(heads []event.Millis, uptime time.Duration) {
	var behind event.Millis
	for s, at := range r.at {
		behind = max(behind, heads[s]-at.Closed)
		r.progress.head = max(r.progress.head, heads[s])
	}
	switch p := &r.progress; {
	case r.unheard != nil || r.paused || behind > laggingBy:
		p.level = false
	case !p.level && behind <= levelWithin:
		p.level, p.since = true, uptime
	}
}

func (r *running) mayStart(now event.Millis, uptime time.Duration) bool {
	age, within := now-r.at.Least(), freshWithin
	if r.progress.awaited {
		within = levelWithin
	}
	return r.progress.level && !r.retired && (max(age, -age) <= within || uptime-r.progress.since >= settleTime)
}
