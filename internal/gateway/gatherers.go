package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A feed holds a stream from every publisher, so if every node had one, streams
// would grow as nodes squared. In a region of more than gatherFrom nodes only the
// plan's few gatherers have feeds, and the rest pass a subscriber's stream through.
const gatherFrom = 32

var errGathererLost = refusal.New(refusal.Unavailable, "the node that gathers this stream is out of reach: watch again")

// gatherers returns the nodes to watch through, best first, or nil if this one gathers for itself.
func (g *Gateway) gatherers() (nodes []*peer) {
	here := g.placement(g.Region)
	if len(here.plan.Members) <= gatherFrom {
		return nil
	}
	for _, m := range here.plan.Members {
		switch {
		case m.Gatherer && m.Name == g.Node:
			return nil
		case m.Gatherer && !m.Down:
			nodes = append(nodes, here.peers[m.Name])
		}
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return byStanding(nodes)
}

// publishersBeat is how often a publisher with no news must say so. It grows with
// the region, so that a feed's heartbeats don't. No news waits for it: a feed
// already listens to whoever takes over from a dead publisher.
func (g *Gateway) publishersBeat() time.Duration {
	return heartbeat * time.Duration(1+len(g.placement(g.Region).plan.Members)/gatherFrom)
}

// watchThrough ends with the first gatherer that answers: only one feed can keep a stream in order.
func (g *Gateway) watchThrough(ctx context.Context, gatherers []*peer, zone event.Cell, send func([]*apiv1.Multiplier) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.life, cancel)()
	for _, p := range gatherers {
		var answered bool
		var ownErr error
		_ = listen(ctx, p.oneOff.WatchAll, zone, heartbeat, func(res *relaypb.Gathered) error {
			answered, ownErr = true, send(res.Multipliers)
			return ownErr
		})
		if ownErr != nil {
			return ownErr
		}
		if p.doubt(); answered {
			break
		}
	}
	return errGathererLost
}
