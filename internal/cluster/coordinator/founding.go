package coordinator

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Nodes on empty directories can't tell a new cluster from one whose volumes aren't mounted. So they
// make no plan, and therefore run no log, until an operator says which it is. This file carries the
// operator's two orders to the empty region's planner, and firstplan.go obeys them.

// Init founds the cluster, if both regions answer and are empty, and no node has a note of a founding. A call that founds one region
// and then fails is completed by the next. Its errors are refusals.
func (c *Coordinator) Init(ctx context.Context, name string) error {
	if own := c.guard.Badge(); own.Cluster.String() != name {
		return refusal.New(refusal.Invalid, "%v, not of %.64q, so nothing was changed; check --cluster and --addr", own, name)
	}
	regions := []event.Region{c.cfg.Region, c.cfg.Region.Twin()}
	addrs := [][]string{{c.self.Addr}, c.TwinAddrs(ctx)}
	var notReady error
	for i, region := range regions {
		answer := c.askRegion(ctx, region, addrs[i], pb.Order_ORDER_NONE)
		if answer.Stage == pb.Stage_STAGE_ESTABLISHED {
			return refusal.New(refusal.Conflict, "cluster %s is already founded, and %s has data of it, so nothing was changed; "+
				"if the cluster isn't working, 'twinsurge status' says what to do", name, answer.Node)
		}
		if answer.FoundingNote != "" {
			return c.checkReady(region, answer)
		}
		notReady = cmp.Or(notReady, c.checkReady(region, answer))
	}
	if notReady != nil {
		return notReady
	}
	for i, region := range regions {
		if err := c.checkReady(region, c.askRegion(ctx, region, addrs[i], pb.Order_ORDER_FOUND)); err != nil {
			return err
		}
	}
	return nil
}

// PrepareRefill has the twin start its logs if it is on empty directories, so that they can be refilled.
// It reports no failure, since the logs here then refuse the rebuild, and the twin's status has the cause.
func (c *Coordinator) PrepareRefill(ctx context.Context) {
	c.askRegion(ctx, c.cfg.Region.Twin(), c.TwinAddrs(ctx), pb.Order_ORDER_REFILL)
}

// TwinURL returns where clients reach a running node of the other region, or "". Neither region needs a plan.
func (c *Coordinator) TwinURL(ctx context.Context) string {
	return cmp.Or(gather(ctx, c.TwinAddrs(ctx), func(ctx context.Context, addr string) string {
		reply, _ := call(ctx, timing.Silence, c.peer(addr).Inspect, &pb.InspectRequest{From: c.self})
		if len(reply.GetReports()) == 0 {
			return ""
		}
		return reply.Reports[0].GetMember().GetUrl()
	}, func(url string) bool { return url != "" })...)
}

func (c *Coordinator) checkReady(region event.Region, answer *pb.FoundResponse) error {
	if answer.FoundingNote != "" {
		return refusal.New(refusal.Conflict, "%s", identity.FoundedBefore(c.guard.Badge().Cluster, answer.FoundingNote))
	}
	if answer.NotReady == "" {
		return nil
	}
	return refusal.New(refusal.Unavailable, "%s is not ready: %s", region, answer.NotReady)
}

// TwinAddrs returns a few peer addresses in the other region. It includes the one from which the twin last called, which only the planner knows.
func (c *Coordinator) TwinAddrs(ctx context.Context) []string {
	var reply *pb.InspectResponse
	if p, _ := c.knownPlanner(); p != nil {
		reply, _ = call(ctx, timing.Silence, c.node(p.Name, p.Addr).Inspect, &pb.InspectRequest{From: c.self})
	}
	return c.twinAddrs(reply.GetTwinAddr())
}

// askRegion gives an order to nodes of one region. The first that has data or speaks for the planner answers for all.
func (c *Coordinator) askRegion(ctx context.Context, region event.Region, addrs []string, order pb.Order) *pb.FoundResponse {
	type result struct {
		reply   *pb.FoundResponse
		failure answer
	}
	var replies []*pb.FoundResponse
	var silent []string
	for _, r := range gather(ctx, addrs, func(ctx context.Context, addr string) result {
		reply, err := call(ctx, timing.Failover, c.peer(addr).Found, &pb.FoundRequest{From: c.self, Twin: region != c.cfg.Region, Order: order})
		return result{reply, answer{addr: addr, err: err}}
	}, func(r result) bool { return r.reply.GetStage() != pb.Stage_STAGE_EMPTY || r.reply.GetFromPlanner() }) {
		if r.reply != nil {
			replies = append(replies, r.reply)
		} else {
			silent = append(silent, r.failure.describeFailure())
		}
	}
	switch {
	case len(addrs) == 0:
		return &pb.FoundResponse{NotReady: "no address of it is known: give the nodes --twin"}
	case len(replies) == 0:
		return &pb.FoundResponse{NotReady: "no node of it answers at " + strings.Join(distinct(silent), ", ")}
	}
	return replies[len(replies)-1]
}

// Found is answered by any node that has data. An empty node knows too little, and asks its planner.
func (s service) Found(ctx context.Context, r *connect.Request[pb.FoundRequest]) (*connect.Response[pb.FoundResponse], error) {
	c := s.c
	if err := s.admit(r.Msg.From, c.regionOfCaller(r.Msg.Twin)); err != nil {
		return nil, err
	}
	own := c.ownStage()
	if own.Stage != pb.Stage_STAGE_EMPTY {
		return connect.NewResponse(own), nil
	}
	if t := c.term.Load(); t != nil {
		return connect.NewResponse(t.obey(ctx, r.Msg.Order)), nil
	}
	if p, inTouch := c.knownPlanner(); inTouch && !r.Msg.Forwarded {
		if reply, err := call(ctx, timing.Failover, c.node(p.Name, p.Addr).Found, &pb.FoundRequest{From: c.self, Order: r.Msg.Order, Forwarded: true}); err == nil {
			return connect.NewResponse(reply), nil
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	own.NotReady = cmp.Or(c.waitingFor, "its nodes are looking for each other")
	return connect.NewResponse(own), nil
}

// ownStage says what this node's directory shows of its region.
func (c *Coordinator) ownStage() *pb.FoundResponse {
	reply := &pb.FoundResponse{Node: c.self.Name, Stage: pb.Stage_STAGE_ESTABLISHED}
	switch p := c.local.latest().plan; {
	case p == nil && !c.cfg.HasData:
		reply.Stage = pb.Stage_STAGE_EMPTY
	case p != nil && p.Founding && !slices.ContainsFunc(c.report().Shards, hasPaired):
		reply.Stage = pb.Stage_STAGE_FOUNDING
	}
	for _, m := range c.twin.latest().members() {
		reply.TwinMembers = append(reply.TwinMembers, encodeMember(m))
	}
	return reply
}
