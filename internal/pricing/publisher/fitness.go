package publisher

import (
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A replica is late if a tick, or a round of the feed, is overdue by lateBy.
	lateBy = timing.Fresh / 4
	// recovery is how long a replica must go without being late before it takes a lease from
	// another. A holder needs half as long, so one that was late together with its standby keeps it.
	recovery = timing.Gone
	// A replica is starved once it has been late for starvedAfter, with no break as long as spellGap. One short pause is not that.
	starvedAfter, spellGap = timing.Silence, timing.Fresh
)

// lateness is a replica's latest spell of being late, in Uptime.
type lateness struct {
	from, to time.Duration
	caughtUp bool // it has been on time since its load. The end of a replay starts no spell
}

func (l *lateness) note(late bool, now time.Duration) {
	switch {
	case !late:
		l.caughtUp = true
	case l.caughtUp:
		if now-l.to >= spellGap {
			l.from = now
		}
		l.to = now
	}
}

func (l *lateness) starved(now time.Duration) bool {
	return l.to-l.from >= starvedAfter && now-l.to < spellGap
}

func (p *Publisher) candidate(id event.Range, r *priced, locked replica.Locked, tenure lease.Tenure) lease.Candidate {
	c := lease.Candidate{Load: r.load, Fitness: p.fitness(id, r, locked, tenure)}
	c.Starved = r.late.starved(p.tickedAt)
	if len(locked.At()) == 1 { // a lone log's receipts say as much
		return c
	}
	if !locked.Abstains() { // or any windows are better than these
		c.OwnThrough = locked.At().Least()
	}
	c.TwinThrough = math.MaxInt64
	for _, at := range locked.At() {
		c.TwinThrough = min(c.TwinThrough, max(at.TwinClosed, 1))
	}
	return c
}

// fitness judges a replica by the stamp of its last grant, which tells how far the log has got
// whatever the clocks say, and also when the actor that reads the log is short of CPU.
func (p *Publisher) fitness(id event.Range, r *priced, locked replica.Locked, tenure lease.Tenure) lease.Fitness {
	trails := span(tenure.Stamp-locked.At().Least())+p.tickedAt-tenure.StampedAt > p.round+lateBy
	r.late.note(trails || p.stalledAt == p.tickedAt, p.tickedAt)
	calm := p.tickedAt - max(r.late.to, p.stalledAt)
	switch {
	case span(tenure.Stamp-p.read(id, locked)) > timing.Failover || p.clockAhead(tenure) || locked.Strayed():
		return lease.Lagging
	case r.late.caughtUp && (calm >= recovery || calm >= recovery/2 && tenure.Term != 0):
		return lease.Steady
	}
	return lease.Recovering
}

// clockAhead reports whether this node's clock is so far past the log that every price is partial by it. It must not date
// one then. If the clock is right, the windows end too long before that date. If not, a cell's dates never go back,
// so its history would be wrong until that time came.
func (p *Publisher) clockAhead(tenure lease.Tenure) bool {
	return tenure.Stamp != 0 && p.env.Now()-tenure.LogTime(p.env.Uptime()) > timing.Partial
}

func span(ms event.Millis) time.Duration { return time.Duration(ms) * time.Millisecond }
