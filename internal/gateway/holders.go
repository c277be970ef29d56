package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	confirming "github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file holds what streams ask of the ranges' holders.

type report = relaypb.ProgressResponse_Progress

// holders implements watch.Holders.
type holders struct{ *Gateway }

func (g holders) HasLog(s event.Shard) bool {
	return slices.Contains(g.peers.Placement(g.Region).Shards[s].Planned, g.peers.Self)
}

func (g holders) Progress(ctx context.Context, region event.Region, ids []event.Range, note func(event.Range, board.Progress)) {
	g.ask(ctx, region, ids, false, func(id event.Range, m *report, zones zone.Table) {
		note(id, board.Progress{Zones: zones, Commit: event.Millis(m.CommitMs), Watermark: event.Millis(m.WatermarkMs)})
	})
}

// RangesDown counts the ranges of which no holder in either region answers, though it is given the time of a failover.
func (g *Gateway) RangesDown(ctx context.Context) int {
	ctx = transport.WithoutVisit(ctx)
	down := map[event.Range]bool{}
	for id := range event.Range(g.Cluster.Ranges) {
		down[id] = true
	}
	for start := time.Now(); ; {
		for _, region := range [...]event.Region{g.Region, g.Region.Twin()} {
			holders{g}.Progress(ctx, region, slices.Sorted(maps.Keys(down)), func(id event.Range, _ board.Progress) { delete(down, id) })
			if len(down) == 0 {
				return 0
			}
		}
		if time.Since(start) > timing.Failover || !sleep(ctx, timing.Heartbeat) {
			return len(down)
		}
	}
}

func (g holders) Warrants(ctx context.Context, region event.Region, ids []event.Range, note func(event.Range, board.Warrant)) {
	g.ask(ctx, region, ids, true, func(id event.Range, m *report, zones zone.Table) {
		w := m.Warrant
		note(id, board.Warrant{Term: w.GetTerm(), Node: w.GetNode(), Zones: zones, Commit: event.Millis(m.CommitMs), Inherited: event.Millis(w.GetInheritedMs()),
			Capped: event.Millis(w.GetCappedMs()), Now: event.Millis(w.GetNowMs()), Until: event.Millis(w.GetUntilMs()), Present: event.Millis(w.GetPresentMs())})
	})
}

func (g holders) ask(ctx context.Context, region event.Region, ids []event.Range, warrants bool, note func(event.Range, *report, zone.Table)) {
	if !g.peers.HasView() { // other nodes' tails may ask for reports before this node has a plan
		return
	}
	there := g.peers.Placement(region)
	if there.Plan == nil {
		return
	}
	s := search[event.Range, *report]{Questions: ids, Hedge: wanHedge, Patience: timing.Silence, Once: true,
		Nodes: func(id event.Range) []*forward.Peer { // the next round comes soon, so none waits for a node that is silent
			return slices.DeleteFunc(slices.Clone(there.Ranges[id].LeaderFirst()), func(p *forward.Peer) bool { return !p.Reachable() })
		},
		Ask: func(to *forward.Peer, ids []event.Range, done func([]*report, error)) {
			go func() {
				done(g.askProgress(ctx, to, &relaypb.ProgressRequest{Ranges: convert[uint32](ids), Warrants: warrants}))
			}()
		},
		Settle: func(i int, from *forward.Peer, answer **report) bool {
			m := *answer
			if m.Refusal == nil {
				there.Learn(&there.Ranges[ids[i]], from, nil)
				zones := decodeZones(m.Zones)
				g.surveyedZones.Store(&zones)
				note(ids[i], m, zones)
			} else if m.Zones != nil { // a replica without the lease may be behind, so it can only raise terms
				g.surveyedZones.Store(new(g.zonesHint().Merge(decodeZones(m.Zones))))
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

func (r relay) Progress(ctx context.Context, req *connect.Request[relaypb.ProgressRequest]) (*connect.Response[relaypb.ProgressResponse], error) {
	ids := r.checkRanges(req.Msg.Ranges)
	if ids == nil {
		return nil, errMalformed
	} else if req.Msg.Warrants {
		return connect.NewResponse(&relaypb.ProgressResponse{Ranges: r.g.warrantsHere(ctx, ids)}), nil
	}
	res := new(relaypb.ProgressResponse)
	for _, id := range ids {
		p, err := r.g.Areas.Progress(id)
		res.Ranges = append(res.Ranges, &relaypb.ProgressResponse_Progress{Refusal: forward.EncodeRefusal(transport.RefusalOf(err)),
			Zones: encodeZones(p.Zones), CommitMs: int64(p.Commit), WatermarkMs: int64(p.Watermark)})
	}
	return connect.NewResponse(res), nil
}

// warrantsHere has the logs confirm this node's warrants, in one round.
func (g *Gateway) warrantsHere(ctx context.Context, ids []event.Range) []*report {
	warrants, refused := make([]board.Warrant, len(ids)), make([]error, len(ids))
	start, read := time.Now(), confirming.NewRead(g.Cluster)
	for i, id := range ids {
		if warrants[i], refused[i] = g.Areas.Warrant(id); refused[i] == nil {
			read.AddLease(id, false, false)
		}
	}
	var answers confirming.Answers
	if len(read.Needs()) > 0 {
		answers = g.confirm(ctx, read)
	}
	reports := make([]*report, len(ids))
	for i, id := range ids {
		w := &warrants[i]
		w.Now += millis(time.Since(start))
		if refused[i] == nil && !w.ConfirmedBy(answers.Lease(id), id, g.everywhere, g.Region) {
			refused[i] = errUnconfirmed
		}
		reports[i] = &report{Refusal: forward.EncodeRefusal(transport.RefusalOf(refused[i])), Zones: encodeZones(w.Zones), CommitMs: int64(w.Commit),
			Warrant: &relaypb.ProgressResponse_Warrant{Term: w.Term, Node: w.Node, InheritedMs: int64(w.Inherited), CappedMs: int64(w.Capped), NowMs: int64(w.Now), UntilMs: int64(w.Until),
				PresentMs: int64(w.Present)}}
	}
	return reports
}
