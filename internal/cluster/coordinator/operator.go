package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Up to this size, Status asks every node instead of using the planner's last reports.
const askEveryone = 32

// Status describes the region. It needs neither etcd nor a planner. Callers that come
// together share one inspection, which begins after their calls, and must not change the result.
func (c *Coordinator) Status(ctx context.Context) (*apiv1.Status, error) {
	c.statusAsked.Store(new(time.Now()))
	found := make(chan *apiv1.Status, 1)
	c.statuses.Ask([]struct{}{{}}, func(s []*apiv1.Status, _ error) { found <- s[0] })
	select {
	case status := <-found:
		return status, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *Coordinator) shareStatus(askers []struct{}) ([]*apiv1.Status, error) {
	return slices.Repeat([]*apiv1.Status{c.assess(context.Background())}, len(askers)), nil
}

func (c *Coordinator) assess(ctx context.Context) *apiv1.Status {
	facts := c.gatherFacts(ctx)
	if facts.JustStarted && facts.AwaitsTwin() {
		if facts.TwinAnswers = c.twinAnswers(ctx); !facts.TwinAnswers {
			facts = c.gatherFacts(ctx) // the wait has aged the reports, and an order's guard is dated by them
		}
	}
	return health.Assess(facts)
}

func (c *Coordinator) gatherFacts(ctx context.Context) health.Facts {
	local := c.local.latest()
	facts := health.Facts{Region: c.cfg.Region, Node: c.self.Name, URL: c.cfg.Self.URL, Plan: local.plan, Reports: map[string]*pb.Report{}, ReplaceAfter: c.cfg.ReplaceAfter,
		Settings: c.cfg.Cluster.Current().Values(), Signals: c.cfg.Cluster.Current().Signals, Disputes: map[string]string{}}
	for _, reply := range c.inspectRegion(ctx, local) {
		facts.Strangers = append(facts.Strangers, reply.GetStrangers()...)
		facts.OtherVersions = append(facts.OtherVersions, reply.GetOtherVersions()...)
		facts.Arrivals = append(facts.Arrivals, reply.GetArrivals()...)
		facts.AwaitsRefill = facts.AwaitsRefill || reply.GetAwaitsRefill()
		for _, r := range reply.GetReports() {
			facts.Reports[r.GetMember().GetName()] = r
		}
		maps.Copy(facts.Disputes, reply.GetDisputes())
		if reply.GetPlanner() != "" {
			facts.Planner, facts.SettledAt, facts.Problems = reply.Planner, reply.SettledAt, reply.Problems
		}
	}
	if facts.Arrivals == nil && len(local.members()) > askEveryone {
		facts.Arrivals = c.leadersArrivals(ctx, local.members(), facts.Reports)
	}
	if len(facts.Reports) < len(local.members()) && len(local.members()) <= askEveryone && facts.Planner != "" {
		c.addUnreachable(ctx, facts.Reports)
	}
	c.mu.Lock()
	facts.NoPlannerBecause = c.waitingFor
	c.mu.Unlock()
	facts.JustStarted = time.Since(c.started) < timing.Gone
	facts.Calling = c.callersWithin(2 * planner.Interval(len(local.members())))
	facts.Now, facts.Cluster = time.Now(), c.guard.Badge().Cluster.String()
	return facts
}

func (c *Coordinator) twinAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.LinkSilence)
	defer cancel()
	answered := func(s sighting) bool { return s.node != "" }
	return slices.ContainsFunc(c.survey(ctx, c.twinAddrs(""), answered), answered)
}

// callersWithin names the nodes that have asked this one for a planner within that time.
func (c *Coordinator) callersWithin(d time.Duration) map[string]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := map[string]bool{}
	for name, k := range c.callers {
		names[name] = time.Since(k.at) < d
	}
	return names
}

// addUnreachable adds the planner's reports of the nodes that run, but take no calls.
func (c *Coordinator) addUnreachable(ctx context.Context, reports map[string]*pb.Report) {
	p, _ := c.knownPlanner()
	if p == nil {
		return
	}
	reply, _ := call(ctx, timing.Heartbeat, c.node(p.Name, p.Addr).Inspect, &pb.InspectRequest{From: c.self, All: true})
	for _, r := range reply.GetReports() {
		if name := r.GetMember().GetName(); r.Unreachable != "" && reports[name] == nil {
			reports[name] = r
		}
	}
}

// inspectRegion returns nil for each node that does not answer.
func (c *Coordinator) inspectRegion(ctx context.Context, local edition) []*pb.InspectResponse {
	if p, _ := c.knownPlanner(); p != nil && (local.plan == nil || len(local.members()) > askEveryone) {
		if reply, err := call(ctx, 2*timing.Silence, c.node(p.Name, p.Addr).Inspect, &pb.InspectRequest{From: c.self, All: true}); err == nil && reply.Planner != "" {
			return []*pb.InspectResponse{reply}
		}
	}
	others := slices.DeleteFunc(slices.Clone(local.members()), func(m plan.Member) bool { return m.Name == c.self.Name })
	return append(gather(ctx, others, func(ctx context.Context, m plan.Member) *pb.InspectResponse {
		timeout := timing.Silence
		if m.Down {
			timeout = timing.Heartbeat
		}
		reply, _ := call(ctx, timeout, c.node(m.Name, m.PeerAddr).Inspect, &pb.InspectRequest{From: c.self})
		return reply
	}, nil), c.inspect(false))
}

// Remove starts draining a node if the request's conditions hold. Its errors are refusals.
func (c *Coordinator) Remove(ctx context.Context, what *apiv1.RemoveNodeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, timing.SlowCall)
	defer cancel()
	for {
		if p, _ := c.knownPlanner(); p != nil {
			reply, err := call(ctx, timing.SlowCall/3, c.node(p.Name, p.Addr).Remove, &pb.RemoveRequest{From: c.self, Name: what.Name, PlanVersion: what.PlanVersion,
				ExpiresMs: what.ExpiresMs, Have: c.local.latest().stamp})
			if err == nil {
				if c.local.latest().plan != nil {
					_ = c.local.apply(reply.Delta) // so that Status shows it at once; the next report would too
				}
				return nil
			}
			if e, ok := errors.AsType[*connect.Error](err); ok && e.Code() == connect.CodeInvalidArgument {
				return refusal.New(refusal.Invalid, "%s", e.Message())
			} else if ok && e.Code() == connect.CodeAborted {
				return refusal.New(refusal.Unavailable, "%s", e.Message())
			}
		}
		if !pause(ctx, timing.Poll, nil) {
			return refusal.New(refusal.Unavailable, "the region has no planner just now: see `twinsurge status`, and ask again")
		}
	}
}

// Leave has this node's leaders and publishers moved off, ahead of a graceful
// stop. Call it while Run is still running, with a deadline.
// It returns nil once nothing more can be handed over. The planner may be changing, so
// it waits for one, but only for timing.Silence in all: a region that is stopping gets no other.
func (c *Coordinator) Leave(ctx context.Context) error {
	c.stopping.Store(true)
	c.syncNow.raise()
	for patience := timing.Silence; patience > 0 && c.handingOver(); {
		if p, _ := c.knownPlanner(); p == nil {
			patience -= timing.Poll
		}
		if !pause(ctx, timing.Poll, nil) {
			return ctx.Err()
		}
	}
	return nil
}

// handingOver reports whether the plan has yet to learn that this node is
// stopping, or has named a living successor for something that it still leads.
func (c *Coordinator) handingOver() bool {
	local := c.local.latest()
	self, member := local.member(c.self.Name)
	if !member {
		return false
	}
	up := func(name string) bool {
		m, _ := local.member(name)
		return !m.Down
	}
	r := c.report()
	return !self.Down ||
		slices.ContainsFunc(r.Shards, func(s *apiv1.ShardStatus) bool {
			return s.Role == "leader" && int(s.Shard) < len(local.plan.Shards) && up(local.plan.Shards[s.Shard].Nodes[0])
		}) ||
		slices.ContainsFunc(r.Ranges, func(g *apiv1.RangeCopy) bool {
			return g.PublisherTerm != 0 && local.plan.GivesUpLease(c.self.Name, event.Range(g.Range))
		})
}
