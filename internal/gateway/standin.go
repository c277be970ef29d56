package gateway

import (
	"context"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// standIn adds the twin's replicas to one search of this region, for the ranges that only a passive standby is left to answer for.
// A replica that is merely slow or overloaded sends no read across the link.
type standIn struct {
	g        *Gateway
	region   event.Region                   // that is searched
	standbys map[event.Range]refusal.Reason // Passive or Waking
	asked    []*forward.Peer
}

func (s *standIn) noteStandby(id event.Range, state refusal.Reason) {
	if s.region != s.g.Region {
		return
	}
	if s.standbys == nil {
		s.standbys = map[event.Range]refusal.Reason{}
	}
	s.standbys[id] = state
}

// needed doesn't wait for a standby to wake: that takes timing.Silence, and a probe finds a dead publisher at once.
func (s *standIn) needed(own []*forward.Peer, id event.Range) bool {
	silent := func(p *forward.Peer) bool { return !p.Reachable() || p.Suspect() && !s.g.meetsOverload() }
	return s.standbys[id] == refusal.Waking || s.standbys[id] == refusal.Passive && slices.ContainsFunc(own, silent)
}

// after returns the nodes to ask for a range: the region's own, and then any of the twin's.
func (s *standIn) after(own []*forward.Peer, id event.Range) []*forward.Peer {
	twin := s.g.peers.Placement(s.region.Twin())
	if !s.needed(own, id) || twin.Plan == nil {
		return own
	}
	all := slices.Clone(own)
	for _, p := range twin.Ranges[id].Planned {
		if p.Reachable() {
			all = append(all, p)
		}
		if !s.is(p) {
			s.asked = append(s.asked, p)
		}
	}
	return all
}

// is reports whether a node is one of the twin's that after has named.
func (s *standIn) is(p *forward.Peer) bool { return slices.Contains(s.asked, p) }

// behind reports whether a reading is partial only because this region lacks the twin's events.
func (g *Gateway) behind(r *replica.Reading, now event.Millis) bool {
	return route.Behind(r.Watermarks[g.Region], r.Watermarks[g.Region.Twin()], now)
}

// takesDetour reports whether a read for either region should ask the twin, as this region is behind and the twin is not.
func (g *Gateway) takesDetour(ctx context.Context, cells []event.Cell, end event.Second, ours []*replica.Reading) bool {
	now := g.Clock.Now()
	i := slices.IndexFunc(ours, func(r *replica.Reading) bool { return g.behind(r, now) })
	return i >= 0 && !g.isPast(end) && transport.ForEitherRegion(ctx) && g.twinIsAhead(cells[i], end)
}

// twinIsAhead is route.Detour.TwinIsAhead, with a cell that this region is behind with for the probe.
func (g *Gateway) twinIsAhead(cell event.Cell, end event.Second) bool {
	return g.detour.TwinIsAhead(func() bool {
		if !g.reachesTwin(g.Cluster.RangeOf(cell)) {
			return false
		}
		ctx, cancel := context.WithTimeout(g.life, timing.Silence)
		defer cancel()
		theirs, err := g.readIn(ctx, g.Region.Twin(), []event.Cell{cell}, end, 0)
		return err == nil && route.Whole(theirs[0].Watermarks.Least(), 0, g.Clock.Now())
	})
}
