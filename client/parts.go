package client

import (
	"context"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// In a large region a read of windows has a thin part for nearly every node. Failover needs
// goroutines, contexts and timers for each part, which cost far more than the part's few cells.
// So all parts first join their nodes' shared calls from the reader's own goroutine, and only
// those that fail or are late go on to failover.

// sharedPart is a group's place in a shared call.
type sharedPart struct {
	outcome[[]*apiv1.Cell]
	done chan struct{} // closed once the outcome is set
}

// joinPart adds a group to its node's next shared call.
func joinPart(g *group) *sharedPart {
	p := &sharedPart{done: make(chan struct{})}
	g.node.shared.parts.Ask(g.cells, func(cells []*apiv1.Cell, err error) {
		if err == nil {
			g.close() // the reader may be waiting for another node
		}
		p.value, p.err = cells, err
		close(p.done)
	})
	return p
}

// back reports whether the call has returned.
func (p *sharedPart) back() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// readSharedParts fills in the answers that shared calls bring in good time, and returns the other groups.
func (c *Client) readSharedParts(ctx context.Context, groups []*group, answers []*apiv1.Cell) (rest []*group) {
	if len(groups) == 0 || !groups[0].thin {
		return groups
	}
	for _, g := range groups {
		if g.node.trusted() && g.node.resting() == nil {
			g.early.Store(joinPart(g))
		}
	}
	awaitParts(ctx, groups, c.cfg.Patience/3)
	for _, g := range groups {
		switch p := g.early.Load(); {
		case p == nil:
		case !p.back():
			g.node.Doubt() // as a race would by now
		case p.err == nil:
			g.node.Served()
			c.detour.Count()
			place(g, p.value, answers)
			continue
		}
		rest = append(rest, g)
	}
	return rest
}

// awaitParts returns when every shared call that the groups have joined is back, or after limit.
func awaitParts(ctx context.Context, groups []*group, limit time.Duration) {
	alarm := time.NewTimer(limit)
	defer alarm.Stop()
	for _, g := range groups {
		p := g.early.Load()
		if p == nil {
			continue
		}
		select {
		case <-p.done:
		case <-alarm.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// sharePart is share for one node's part of a wide read. The first attempt takes over the group's
// earlier place in a shared call, so that nothing is asked twice.
func sharePart(ctx context.Context, g *group, alone func() ([]*apiv1.Cell, error)) ([]*apiv1.Cell, error) {
	p := g.early.Swap(nil)
	if p == nil {
		p = joinPart(g)
	}
	select {
	case <-p.done:
		if p.err != nil && !refusesAll(g.node, p.err) {
			return askAlone(ctx, g.node, alone)
		}
		return p.value, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
