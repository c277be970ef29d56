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
	"github.com/twinsurge/twinsurge/internal/pricing/board"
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

type rangeSnapshot = relaypb.Snapshots_Snapshot

// snapshot returns one for each of a follower's ranges, from this region's replicas, once all of its prices are in force.
// It charges them to the client, and returns how much that is.
func (g *Gateway) snapshot(ctx context.Context, f *watch.Follower, area *event.Area, product event.Product) (_ []*rangeSnapshot, heldBytes int, _ error) {
	start, now, client := time.Now(), g.Clock.Now(), transport.ClientIn(ctx)
	// A stream passes its door unasked, but its snapshot is a large read.
	if refused := g.Admission.Admit(ctx, admission.Flow{Client: client, Priority: admission.Read}, transport.CostOf(len(f.Ranges())*rangeWorthBytes)); refused != nil {
		return nil, 0, refused
	}
	from, err := g.awaitTails(ctx, f)
	if err != nil {
		return nil, 0, err
	}
	var snapshots []*rangeSnapshot
	var inForce time.Time
	for ids := range slices.Chunk(f.Ranges(), (g.Cluster.Ranges+snapshotRounds-1)/snapshotRounds) {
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

// holders implements watch.Holders.
type holders struct{ *Gateway }

func (g holders) HasLog(s event.Shard) bool {
	return slices.Contains(g.peers.Placement(g.Region).Shards[s].Planned, g.peers.Self)
}

func (g holders) Progress(ctx context.Context, region event.Region, ids []event.Range, note func(event.Range, board.Progress)) {
	if !g.peers.HasView() { // other nodes' tails may ask for reports before this node has a plan
		return
	}
	there := g.peers.Placement(region)
	if there.Plan == nil {
		return
	}
	type report = relaypb.ProgressResponse_Progress
	s := search[event.Range, *report]{Questions: ids, Hedge: wanHedge, Patience: timing.Silence, Once: true,
		Nodes: func(id event.Range) []*forward.Peer { // the next round comes soon, so none waits for a node that is silent
			return slices.DeleteFunc(slices.Clone(there.Ranges[id].LeaderFirst()), func(p *forward.Peer) bool { return !p.Reachable() })
		},
		Ask: func(to *forward.Peer, ids []event.Range, done func([]*report, error)) {
			go func() { done(g.askProgress(ctx, to, &relaypb.ProgressRequest{Ranges: convert[uint32](ids)})) }()
		},
		Settle: func(i int, from *forward.Peer, answer **report) bool {
			m := *answer
			if m.Refusal == nil {
				there.Learn(&there.Ranges[ids[i]], from, nil)
				note(ids[i], board.Progress{Zones: decodeZones(m.Zones), Commit: event.Millis(m.CommitMs), Watermark: event.Millis(m.WatermarkMs)})
			}
			return m.Refusal == nil
		}}
	s.Enough = func(int) bool { return !s.Expecting() }
	run(ctx, g.Gateway, &s)
}

func (g *Gateway) askProgress(ctx context.Context, to *forward.Peer, req *relaypb.ProgressRequest) ([]*relaypb.ProgressResponse_Progress, error) {
	var res *relaypb.ProgressResponse
	var err error
	if to == g.peers.Self {
		res, err = plain(relay{g}.Progress)(ctx, req)
	} else {
		res, err = forward.Call(to, timing.Silence, req, to.Relay.Progress)
	}
	if err != nil || len(res.Ranges) != len(req.Ranges) {
		return nil, cmp.Or(err, forward.ErrBadAnswer)
	}
	return res.Ranges, nil
}

func (r relay) Progress(_ context.Context, req *connect.Request[relaypb.ProgressRequest]) (*connect.Response[relaypb.ProgressResponse], error) {
	ids := r.checkRanges(req.Msg.Ranges)
	if ids == nil {
		return nil, errMalformed
	}
	res := new(relaypb.ProgressResponse)
	for _, id := range ids {
		p, err := r.g.Areas.Progress(id)
		res.Ranges = append(res.Ranges, &relaypb.ProgressResponse_Progress{Refusal: forward.EncodeRefusal(transport.RefusalOf(err)),
			Zones: encodeZones(p.Zones), CommitMs: int64(p.Commit), WatermarkMs: int64(p.Watermark)})
	}
	return connect.NewResponse(res), nil
}
