package lease

import (
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Hearing is a leader's record of whether its grants arrive. A holder that is heard but doesn't
// hear can't use its lease, and its renewals would keep the ranges from their standbys for good.
// Passing over a renewal is always safe: it might as well have been lost.
type Hearing struct {
	unheard map[uint64]unheard // by session
}

// unheard is the first grant that a session has not said that it has had.
type unheard struct {
	stamp           int64
	sentAt, askedAt time.Duration
}

// Sent notes a grant.
func (h *Hearing) Sent(g *leasepb.Grant, now time.Duration) {
	if h.unheard == nil {
		h.unheard = map[uint64]unheard{}
	}
	if _, waiting := h.unheard[g.Session]; !waiting {
		h.unheard[g.Session] = unheard{g.Stamp, now, now}
	}
}

// Doubt returns nil if a renewal may be committed, and otherwise what to answer it with.
func (h *Hearing) Doubt(r *leasepb.Renewal, lease, now time.Duration) *leasepb.Grant {
	u, waiting := h.unheard[r.Session]
	if !waiting || r.Heard == nil || r.GetHeard() >= u.stamp {
		delete(h.unheard, r.Session)
		return nil
	}
	u.askedAt = now
	if h.unheard[r.Session] = u; now-u.sentAt <= lease/4 {
		return nil
	}
	return &leasepb.Grant{Session: r.Session, Stamp: u.stamp}
}

// Forget drops the sessions that have stopped asking.
func (h *Hearing) Forget(now time.Duration) {
	maps.DeleteFunc(h.unheard, func(_ uint64, u unheard) bool { return now-u.askedAt > timing.Gone })
}
