package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file holds what a stream with a snapshot needs from other nodes.

const (
	// snapshotRounds divides the ranges, so that no answer outgrows forward.MaxRelayBytes even if the whole world surges.
	snapshotRounds = 4
	// snapshotWait is how long a snapshot waits to have every price that a read could have given before it was asked for.
	snapshotWait = timing.Silence
)

var errNoSnapshot = refusal.New(refusal.Unavailable, "a log or a range of this area didn't answer in time for its snapshot: try again, or at another node")

var errUnconfirmedSnapshot = refusal.New(refusal.Unavailable, "the owner of some of this area's prices can't confirm them: try again, or in the other region")

type rangeSnapshot = relaypb.Snapshots_Snapshot

// snapshot returns one for each of some of a follower's ranges, from this region's replicas, once all of its prices are in force.
// It charges them to the client, and returns how much that is.
func (g *Gateway) snapshot(ctx context.Context, f *watch.Follower, ranges []event.Range, area *event.Area, product event.Product) (_ []*rangeSnapshot, heldBytes int, _ error) {
	start, now, client := time.Now(), g.Clock.Now(), transport.ClientIn(ctx)
	// A stream passes its door unasked, but its snapshot is a large read.
	if refused := g.Admission.Admit(ctx, admission.Flow{Client: client, Priority: admission.Read}, transport.CostOf(len(ranges)*rangeWorthBytes)); refused != nil {
		return nil, 0, refused
	}
	from, err := g.awaitTails(ctx, f)
	if err != nil {
		return nil, 0, err
	}
	var snapshots []*rangeSnapshot
	var inForce time.Time
	for ids := range slices.Chunk(ranges, (g.Cluster.Ranges+snapshotRounds-1)/snapshotRounds) {
		got := make([]*rangeSnapshot, len(ids))
		var overloaded *refusal.Error
		s := search[event.Range, *rangeSnapshot]{Questions: ids, Hedge: wanHedge, Restraint: snapshotWait + wanHedge, Patience: timing.Failover,
			Nodes: func(id event.Range) []*forward.Peer {
				return g.replicas(g.Region, id)
			},
			Ask: func(to *forward.Peer, ids []event.Range, done func([]*rangeSnapshot, error)) {
				req := &relaypb.SnapshotRequest{DeclaredMs: to.Declared(), Ranges: convert[uint32](ids), Area: convert[uint64](area.Parts()), Product: uint32(product),
					MinWatermarkMs: int64(now), WaitMs: uint32(max(snapshotWait-time.Since(start), 0).Milliseconds()), Client: string(client)}
				for _, at := range from {
					req.FromMs = append(req.FromMs, int64(at.Closed))
					req.Branches = append(req.Branches, watch.BranchOf(at))
				}
				go func() { done(g.askSnapshots(transport.WithoutVisit(ctx), to, req)) }()
			},
			Settle: func(i int, _ *forward.Peer, answer **rangeSnapshot) bool {
				refused, size := forward.DecodeRefusal((*answer).Refusal), 0
				for _, step := range (*answer).Steps {
					size += len(step.Body)
				}
				if refused == nil {
					refused = g.Admission.Memory.Take(client, size)
				}
				if refused == nil {
					got[i] = *answer
					heldBytes += size
					inForce = later(inForce, time.Now().Add(time.Duration(got[i].LeadMs)*time.Millisecond))
				} else if refused.Reason == refusal.Overloaded {
					overloaded = refused
				}
				return refused == nil || overloaded != nil
			}}
		if run(ctx, g, &s); slices.Contains(got, nil) {
			return nil, heldBytes, cmp.Or(overloaded, errNoSnapshot)
		}
		snapshots = append(snapshots, got...)
	}
	sleep(ctx, time.Until(inForce))
	return snapshots, heldBytes, ctx.Err()
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// awaitTails returns the follower's From.
func (g *Gateway) awaitTails(ctx context.Context, f *watch.Follower) ([]feed.Position, error) {
	for patience := time.After(timing.Failover); ; {
		if from := f.From(); from != nil {
			return from, nil
		}
		select {
		case <-f.Ready():
		case <-patience:
			return nil, errNoSnapshot
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (g *Gateway) askSnapshots(ctx context.Context, to *forward.Peer, req *relaypb.SnapshotRequest) ([]*rangeSnapshot, error) {
	var res *relaypb.Snapshots
	var err error
	if to == g.peers.Self {
		res, err = plain(relay{g}.Snapshot)(ctx, req)
	} else {
		res, err = forward.Call(to, timing.Failover, req, to.Relay.Snapshot)
	}
	if err != nil || len(res.Snapshots) != len(req.Ranges) {
		return nil, cmp.Or(err, forward.ErrBadAnswer)
	}
	return res.Snapshots, nil
}

func (r relay) Snapshot(ctx context.Context, req *connect.Request[relaypb.SnapshotRequest]) (*connect.Response[relaypb.Snapshots], error) {
	m, g := req.Msg, r.g
	ids, area := r.checkRanges(m.Ranges), r.checkArea(m.Area)
	if ids == nil || area == nil || len(m.FromMs) != g.Cluster.Shards || len(m.Branches) != g.Cluster.Shards {
		return nil, errMalformed
	} else if r.callerIsStale(req.Msg.DeclaredMs) {
		return nil, errStaleCaller
	}
	waiting, cancel := context.WithTimeout(ctx, min(time.Duration(m.WaitMs)*time.Millisecond, snapshotWait))
	defer cancel()
	res := new(relaypb.Snapshots)
	if refused := r.admit(ctx, admission.Client(m.Client), 0, len(ids)*rangeWorthBytes); refused != nil {
		res.Snapshots = slices.Repeat([]*rangeSnapshot{{Refusal: forward.EncodeRefusal(refused)}}, len(ids))
		return connect.NewResponse(res), nil
	}
	for _, id := range ids {
		g.State.Await(waiting, id, event.Millis(m.MinWatermarkMs))
		s := id.LeaseShard(g.Cluster.Shards)
		res.Snapshots = append(res.Snapshots, g.snapshotHere(admission.Client(m.Client), id, area, event.Product(m.Product), watch.PositionOn(m.Branches[s], event.Millis(m.FromMs[s]))))
	}
	return connect.NewResponse(res), nil
}

func (g *Gateway) snapshotHere(client admission.Client, id event.Range, area *event.Area, product event.Product, from feed.Position) *rangeSnapshot {
	permit, refused := g.Admission.CPU.Join(client, admission.Read)
	if refused != nil {
		return &rangeSnapshot{Refusal: forward.EncodeRefusal(refused)}
	}
	defer permit.End()
	x, err := g.Areas.Excerpt(id, area, product, from)
	if err != nil {
		return &rangeSnapshot{Refusal: forward.EncodeRefusal(transport.RefusalOf(err))}
	}
	out := &rangeSnapshot{Zones: encodeZones(x.Zones), LeadMs: int64(x.Lead)}
	for i := range x.Steps {
		s := &x.Steps[i]
		out.Steps = append(out.Steps, &leasepb.Step{Range: uint32(id), Term: s.Term, Region: uint32(s.Region), CommitMs: int64(s.Commit), Body: s.Body()})
	}
	return out
}
