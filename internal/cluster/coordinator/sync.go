package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func (c *Coordinator) keepSyncing(ctx context.Context) error {
	defer c.vacate(true)
	c.awaitAgreement(ctx)
	s := &seeker{Coordinator: c, since: time.Now()}
	for {
		wait, err := c.reportOrSeek(ctx, s)
		if err != nil {
			return err
		}
		// The jitter keeps nodes that started together from reporting together.
		if !pause(ctx, wait-rand.N(wait/8), c.syncNow) {
			return nil
		}
	}
}

// ReportNow has the node's next report sent at once.
func (c *Coordinator) ReportNow() { c.syncNow.raise() }

// reportOrSeek returns how long to wait before it is called again.
func (c *Coordinator) reportOrSeek(ctx context.Context, s *seeker) (time.Duration, error) {
	c.resignIfUnreachable()
	size := len(c.local.latest().members())
	target, _ := c.knownPlanner()
	if target == nil {
		if err := s.seek(ctx); err != nil {
			return 0, err
		}
		if target, _ = c.knownPlanner(); target == nil {
			return s.backoff(size), nil
		}
	}
	settled, err := c.sync(ctx, target)
	if err != nil {
		if c.losePlanner(target, err); connect.CodeOf(err) == connect.CodeAlreadyExists {
			return 0, err
		}
		return s.backoff(size), nil
	}
	s.since = time.Now()
	if size = len(c.local.latest().members()); settled && !c.stopping.Load() {
		return planner.Interval(size), nil
	}
	return planner.Pace(size), nil
}

func (c *Coordinator) sync(ctx context.Context, target *pb.Planner) (settled bool, err error) {
	local := c.local.latest()
	request := &pb.SyncRequest{From: c.self, Report: c.report(), Local: local.stamp, Twin: c.twin.latest().stamp,
		Boot: c.boot, EtcdUrl: c.etcdHost().URL(), EtcdId: c.etcdRole.Load().memberID(), TwinAddr: c.takeTwinCaller(), HasData: c.cfg.HasData}
	timeout := 2 * planner.Interval(len(local.members()))
	if local.plan == nil { // hundreds may be asking for a whole plan at once
		request.Seeds, timeout = c.cfg.Join, timing.Stuck
		request.FoundingNote = c.cfg.FoundingNote
	}
	reply, err := call(ctx, timeout, c.node(target.GetName(), target.GetAddr()).Sync, request)
	if err != nil {
		return false, err
	}
	if err := errors.Join(c.local.apply(reply.Local), c.twin.apply(reply.Twin)); err != nil {
		return false, err
	}
	if reply.Dormant != nil {
		c.dormancy.Store(&dormancy{*reply.Dormant, time.Now()})
	}
	if c.confirmPlanner(target, reply.Planner); !c.fixed.Load() {
		c.viewChanged.raise() // the view has been waiting for this
	}
	if reply.Planner.GetName() != c.self.Name {
		c.followEtcdRole(ctx, reply)
	}
	suspect := time.Duration(request.Report.Node.RunDelayMs)*time.Millisecond > planner.Stalling/5 // its next report may show it slow
	return reply.Settled && !suspect && reply.GetDormant() == "", nil
}

func (c *Coordinator) report() *pb.Report {
	r := &pb.Report{Member: encodeMember(c.cfg.Self), Following: c.following.Load(), Stopping: c.stopping.Load()}
	r.Member.Marked = c.marked.Load()
	r.Node, r.Shards, r.Ranges = c.cfg.Report()
	if r.Node == nil {
		r.Node = &apiv1.NodeStatus{}
	}
	if len(c.cfg.Insisted) > 0 && c.fixed.Load() && c.cfg.Cluster.Heard() {
		r.OutdatedFlags = c.cfg.Cluster.Current().Outdated(c.cfg.Insisted)
	}
	if r.Unreadable = impossible.Summary(); c.cfg.LostProducts != nil {
		r.LostProducts = c.cfg.LostProducts()
	}
	if c.cfg.Failures != nil {
		r.Failures = c.cfg.Failures()
	}
	if c.cfg.DialFailures != nil {
		r.DialFailures = c.cfg.DialFailures()
	}
	r.Unreachable = c.whyUnreachable()
	return r
}

// knownPlanner returns whom to report to, and whether it has yet answered.
func (c *Coordinator) knownPlanner() (p *pb.Planner, inTouch bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.planner, c.inTouch
}

// consider switches to a planner of a higher generation than the present one.
// That is all it takes for a lower generation to give way: its members, and at
// last its planner, report to the higher and are told to run no etcd.
func (c *Coordinator) consider(p *pb.Planner) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p == nil {
		return
	}
	// Within a generation, a planner's claim counts only on its own node.
	if order := compareGenerations(p.Generation, c.planner.GetGeneration()); c.planner == nil || order > 0 || order == 0 && p.Name == c.self.Name && c.planner.Name != p.Name {
		c.planner, c.inTouch = p, false
		c.syncNow.raise()
	}
}

func (c *Coordinator) confirmPlanner(asked, answered *pb.Planner) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.planner != asked || answered == nil {
		return
	}
	if !c.inTouch {
		c.log.Info("reporting to the planner", "planner", answered.Name)
	}
	c.hasReported.Store(true)
	c.planner, c.inTouch, c.waitingFor = answered, true, ""
}

func (c *Coordinator) losePlanner(lost *pb.Planner, err error) {
	c.mu.Lock()
	if c.planner == lost {
		c.planner, c.inTouch = nil, false
	}
	c.mu.Unlock()
	if connect.CodeOf(err) != connect.CodeCanceled {
		c.waitFor(fmt.Sprintf("%s did not take this node's report: %v", lost.Name, err))
	}
}

// waitFor records, and logs once, why this node has no planner.
func (c *Coordinator) waitFor(reason string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reason != c.waitingFor {
		c.log.Info("no planner", "because", reason)
	}
	c.waitingFor = reason
}

// compareGenerations ranks a majority's generation above the earlier ones, which it replaces.
// A minority's ranks below the earlier ones, since one of those may still plan for the rest of the region.
func compareGenerations(a, b *pb.Generation) int {
	rank := func(g *pb.Generation) int64 {
		if g.GetMinority() {
			return -int64(g.Version)
		}
		return int64(g.GetVersion())
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.GetNonce(), b.GetNonce()))
}
