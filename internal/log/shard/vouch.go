package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A watermark binds the region's next life too, which a rebuild begins at the twin's time. So a log that leaps where
// the twin can't follow, as in a cut, vouches only for the time that has been seen to pass since the twin's last entry.

// vouchSlack is how far a log vouches past the twin's time. It covers the link, timing.Skew and clocks that differ in rate.
// A rebuilt log opens only when timing.Ahead has passed, which is more.
const vouchSlack = timing.Overloaded

// vouched returns the latest commit time that the region's own watermark may name.
func (f *frontier) vouched() event.Millis { return f.closed - f.unvouched }

// vouchedLessUptime is where a new leader takes over from the last.
func (s *Shard) vouchedLessUptime() event.Millis {
	return s.ledger.vouched() - millis(s.lastSeen)
}

// vouch notes in an entry how far it is past that.
func (l *leader) vouch(p *proposal, now time.Duration) {
	closed := event.Millis(p.Closed)
	limit := max(l.vouchOffset+millis(now), l.received+vouchSlack)
	l.vouchOffset, p.Unvouched = min(limit, closed+vouchSlack)-millis(now), int64(max(closed-limit, 0))
}
