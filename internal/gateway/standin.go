package gateway

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
)

// standIn adds the twin's replicas to one search of this region, for the ranges whose passive standbys say that they are waking.
// A replica that is merely slow or overloaded sends no read across the link.
type standIn struct {
	peers  *forward.Peers
	region event.Region // that is searched
	ranges []event.Range
	asked  []*forward.Peer
}

func (s *standIn) callFor(id event.Range) {
	if s.region == s.peers.Region && !slices.Contains(s.ranges, id) {
		s.ranges = append(s.ranges, id)
	}
}

// after returns the nodes to ask for a range: the region's own, and then any of the twin's.
func (s *standIn) after(own []*forward.Peer, id event.Range) []*forward.Peer {
	twin := s.peers.Placement(s.region.Twin())
	if !slices.Contains(s.ranges, id) || twin.Plan == nil {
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
