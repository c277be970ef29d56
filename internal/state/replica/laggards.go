package replica

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
)

const (
	// A replica trails if it is this much further behind the other than a round of pulls explains.
	trailsBy = 400 * time.Millisecond
	// Once may be a log that paused, and that the deputy happened to read first.
	// So a publisher must trail twice, at least three rounds apart and within twiceWithin.
	twiceWithin = 5 * time.Second
	// It then loses its prices, until it has kept up for this long.
	shunnedFor = 30 * time.Second
)

// laggards are the nodes that this one outbids, against the plan's preference.
//
// A moving price has the watermark of its step for a whole second. So a publisher
// that is short of CPU gives partial answers long before it counts as lagging. It
// can't tell that from a slow log or a wrong clock, but its deputy can.
type laggards struct {
	round time.Duration // of pulls: by that much any two nodes may differ
	nodes map[string]laggard

	tickedAt, judgeFrom time.Duration
}

type laggard struct{ trailedAt, shunnedUntil time.Duration }

// noteTick keeps a node that has stalled from judging others. It may have missed their bulletins.
func (l *laggards) noteTick(uptime time.Duration) {
	if uptime-l.tickedAt > slot+trailsBy {
		l.judgeFrom = uptime + 2*overdue
	}
	l.tickedAt = uptime
}

func (l *laggards) trails(behind event.Millis) bool {
	return behind > event.Millis((l.round + trailsBy).Milliseconds())
}

// watchPublisher compares a deputy's prices with what it has read by now. Both marks must have
// gained, since steps wait when the twin pauses, and its events come fast in a drain.
func (h *Host) watchPublisher(r *running, now event.Millis, uptime time.Duration) {
	l := &h.laggards
	if r.deputy.series == 0 || h.plan == nil || uptime < l.judgeFrom || h.holdsLease(r) || !h.atRestWith(r, r.deputy.publisher) {
		return
	}
	if !l.trails(now - r.at.Least()) { // in an overload all do, and moving leases would only add to it
		gained := min(r.at.Least()-r.succession.priced, r.leastMark()-r.pricedAt)
		l.notePublisher(r.deputy.publisher, gained-1000, uptime)
	}
}

// atRestWith reports whether r's replicas are this node and that one. In a move the lease
// may pass to a third, and a publisher that has fallen silent for that is no laggard.
func (h *Host) atRestWith(r *running, node string) bool {
	placed := &h.plan.Ranges[r.id]
	return placed.Goal == nil && slices.Contains(placed.Replicas, h.node) && slices.Contains(placed.Replicas, node)
}

func (l *laggards) notePublisher(node string, behind event.Millis, uptime time.Duration) {
	n, known := l.nodes[node]
	since := uptime - n.trailedAt
	if !l.trails(behind) || known && since < 3*l.round {
		return
	}
	if n.trailedAt = uptime; known && since < twiceWithin {
		n.shunnedUntil = uptime + shunnedFor
	}
	l.nodes[node] = n
}

// noteDeputy goes on shunning a node that has lost its prices and still trails.
func (l *laggards) noteDeputy(node string, behind event.Millis, uptime time.Duration) {
	if n := l.nodes[node]; l.trails(behind) && uptime < n.shunnedUntil {
		n.shunnedUntil = uptime + shunnedFor
		l.nodes[node] = n
	}
}

// overtakes reports whether r, with that fitness, should be published here though
// another node is preferred. It doesn't stand in the way of a move, or of this node's stop.
func (h *Host) overtakes(r *running, fitness lease.Fitness, uptime time.Duration) bool {
	shunned := func(node string) bool { return uptime < h.laggards.nodes[node].shunnedUntil && h.atRestWith(r, node) }
	if fitness != lease.InStep || len(h.laggards.nodes) == 0 || !slices.ContainsFunc(h.plan.Ranges[r.id].Replicas, shunned) {
		return false
	}
	self, _ := h.plan.Member(h.node)
	return !self.Down
}
