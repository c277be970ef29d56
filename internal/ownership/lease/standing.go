package lease

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// standing is the latest Candidacy, for other goroutines.
type standing struct {
	Candidacy
	at time.Duration
}

// Keeps reports whether this node holds a range's lease, and is fit enough that no recovering replica would outbid it.
// The lease is measured in its log's commit time, which is known to have reached head: while a log stands still, no other node can do better.
// It may be called from any goroutine.
func (h *Holder) Keeps(r event.Range, head event.Millis) bool {
	s := h.standing.Load()
	if s == nil || h.env.Uptime()-s.at > h.cluster.Lease {
		return false
	}
	c, stands := s.Candidacy[r]
	last := h.shards[r.LeaseShard(len(h.shards))].granted.Load()
	_, given := last.steps[r] // unlike holdings, this outlasts a lapse
	return stands && c.Fitness != Lagging && given && head-last.Stamp < event.Millis(h.cluster.Lease.Milliseconds())
}

// Late reports whether this node holds a lease that a steady replica would take from it. It may be called from any goroutine.
func (h *Holder) Late() bool {
	return h.holdsAny(func(c Candidate) bool { return c.Fitness != Steady })
}

// Starved reports whether this node holds the lease of a range that is Candidate.Starved. It may be called from any goroutine.
func (h *Holder) Starved() bool { return h.holdsAny(func(c Candidate) bool { return c.Starved }) }

func (h *Holder) holdsAny(such func(Candidate) bool) bool {
	s := h.standing.Load()
	if s == nil {
		return false
	}
	for r, c := range s.Candidacy {
		if _, given := h.shards[r.LeaseShard(len(h.shards))].granted.Load().steps[r]; given && such(c) {
			return true
		}
	}
	return false
}
