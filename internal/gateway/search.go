package gateway

import (
	"context"

	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// search is how appends, reads, multipliers and scans all fail over.
type search[Q, A any] = route.Search[*forward.Peer, Q, A]

// run gives up the request's permit while it waits. One layer hedges: the Go client does so by itself,
// so for its requests a node that is merely slow is waited for, and for others' the gateway has a budget.
func run[Q, A any](ctx context.Context, g *Gateway, s *search[Q, A]) {
	if v := transport.VisitIn(ctx); v != nil {
		s.Idle = func(context.Context) { v.Idle() }
		if s.Budget = &g.hedges; v.Routed {
			s.Restraint = max(s.Restraint, timing.Silence)
		}
	}
	s.Run(ctx)
}
