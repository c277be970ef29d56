package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A rebuilt region starts at the other region's commit time, and must still honour its earlier watermarks. So when a log leaps
// where the twin can't follow, as in a cut, its watermark is bounded by the time that has been seen to pass since the twin's last entry.

// boundSlack is how far the watermark may be past the twin's time. It covers the link, timing.Skew and clocks that differ in rate.
// A rebuilt log opens only when timing.Ahead has passed, which is more.
const boundSlack = timing.Overloaded

// boundLessUptime is where a new leader takes the watermark's bound over from the last.
func (s *Shard) boundLessUptime() event.Millis {
	return s.ledger.WatermarkBound() - millis(s.lastSeen)
}

// boundWatermark notes in an entry how far its commit time is past the bound. It follows noteLeap,
// since a leap in doubt is left out even if the twin has taken it too: the clocks of both may be wrong.
func (l *leader) boundWatermark(p *proposal, now time.Duration) {
	closed := event.Millis(p.Closed)
	limit := max(l.boundOffset+millis(now), l.merger.Received()+boundSlack)
	l.boundOffset = min(limit, closed+boundSlack) - millis(now)
	if l.holdsWindows(closed) {
		confirmed := control.ConfirmedTime(closed, p.Leap, l.ledger.Ownership().RestoredAt())
		limit = min(limit, max(confirmed, l.tip.WatermarkBound()))
	}
	p.Unvouched = int64(max(closed-limit, 0))
}
