package feed

import (
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

// addNumbers tells the log that keeps the catalog which numbers of signals and products the node uses.
func (f *Follower) addNumbers(s event.Shard, progress *feedpb.Progress) {
	if s != register.Shard {
		return
	}
	progress.Numbers = f.sink.Numbers()
	progress.NumbersThrough = math.MaxInt64
	for _, r := range f.ranges {
		if f.sink.Serving(r.id) {
			for _, at := range r.at {
				progress.NumbersThrough = min(progress.NumbersThrough, int64(at.Closed))
			}
		}
	}
}

// NumbersReported reports whether every range has lately given the numbers of all the logs' events up to a commit time.
func (t *Tracker) NumbersReported(through event.Millis, now time.Duration) bool {
	counted := func(h heard) []*feedpb.Cursor {
		if event.Millis(h.NumbersThrough) < through {
			return nil
		}
		return h.Applied
	}
	return t.everyRange(now, counted, func(Position) bool { return true })
}
