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
// It may be called from any goroutine.
func (h *Holder) Keeps(r event.Range) bool {
	s := h.standing.Load()
	if s == nil || h.env.Uptime()-s.at > h.cluster.Lease {
		return false
	}
	c, stands := s.Candidacy[r]
	return stands && c.Fitness != Lagging && h.Tenure(r, c.Load).Term != 0
}
