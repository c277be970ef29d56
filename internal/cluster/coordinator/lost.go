package coordinator

import (
	"context"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// ConfirmLost checks an operator's word that the region's logs must go on without those nodes, and reports
// whether any has stopped. A node that is cut off from its region, or on an old disk, takes a running log
// for stopped, and would start a second beside it. So the twin is asked too, and the replicas that it knows of.
func (c *Coordinator) ConfirmLost(ctx context.Context, names []string) (stopped bool, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return false, err
	}
	shards := slices.DeleteFunc(slices.Clone(status.Shards), func(s *apiv1.ShardStatus) bool { return s.Role == "leader" })
	if len(shards) == 0 {
		return len(status.Shards) == 0, nil
	}
	for _, n := range status.Nodes {
		if n.Up && slices.Contains(names, n.Name) {
			return true, refusal.New(refusal.Unavailable, "%s is up, so nothing was done; wait for the election, or stop that node first if its disk is beyond use", n.Name)
		}
	}
	if witness := c.seesAdvance(ctx, shards); witness != "" {
		return true, refusal.New(refusal.Unavailable, "%s takes a log for stopped, but %s sees it running, so nothing was done; "+
			"mend its network, or if it came back on an old disk, start it with --join naming a present node", c.self.Name, witness)
	}
	return true, ctx.Err()
}

// seesAdvance returns a node, of those that Status doesn't ask, by whose account one of those logs moves on, or "".
func (c *Coordinator) seesAdvance(ctx context.Context, shards []*apiv1.ShardStatus) string {
	var leaders []string
	before := slices.DeleteFunc(c.survey(ctx, c.distantReplicas(ctx), nil), func(s sighting) bool { return len(s.closed) == 0 })
	for _, s := range before {
		leaders = append(leaders, s.addr)
	}
	if len(leaders) == 0 || !pause(ctx, timing.Silence, nil) {
		return ""
	}
	for _, is := range c.survey(ctx, leaders, nil) {
		was := before[slices.Index(leaders, is.addr)]
		advanced := func(s *apiv1.ShardStatus) bool {
			return was.closed[s.Shard] != 0 && is.closed[s.Shard] > was.closed[s.Shard]
		}
		if slices.ContainsFunc(shards, advanced) {
			return is.node
		}
	}
	return ""
}

// distantReplicas asks the twin where the logs of both regions are, and leaves out the nodes of this one's plan.
func (c *Coordinator) distantReplicas(ctx context.Context) (addrs []string) {
	leads := slices.Concat(c.cfg.Twin, logAddrs(c.twin.latest(), wanAddr))
	for _, s := range c.survey(ctx, distinct(leads), func(s sighting) bool { return len(s.logAddrs) > 0 }) {
		addrs = append(addrs, s.logAddrs...)
	}
	own := c.local.latest()
	return slices.DeleteFunc(distinct(addrs), func(addr string) bool { return len(own.namesAt(addr)) > 0 })
}

// A sighting is what a node says of this region's logs.
type sighting struct {
	addr, node string
	closed     map[uint32]int64 // how far they have come, for the shards that it leads in either region
	logAddrs   []string
}

func (c *Coordinator) survey(ctx context.Context, addrs []string, enough func(sighting) bool) []sighting {
	return gather(ctx, addrs, func(ctx context.Context, addr string) sighting {
		reply, _ := call(ctx, timing.Silence, c.peer(addr).Inspect, &pb.InspectRequest{From: c.self})
		seen := sighting{addr: addr, closed: map[uint32]int64{}, logAddrs: reply.GetLogAddrs()}
		for _, r := range reply.GetReports() {
			seen.node = r.GetMember().GetName()
			for _, s := range r.Shards {
				if s.Role == "leader" && len(seen.logAddrs) > 0 { // only the twin sends those
					seen.closed[s.Shard] = s.TwinClosedMs
				} else if s.Role == "leader" {
					seen.closed[s.Shard] = s.ClosedMs
				}
			}
		}
		return seen
	}, enough)
}

// logAddrs returns where a node of the twin can reach the replicas of both regions' logs.
func (c *Coordinator) logAddrs() []string {
	return slices.Concat(logAddrs(c.local.latest(), wanAddr), logAddrs(c.twin.latest(), peerAddr))
}

func wanAddr(m plan.Member) string  { return m.WANAddr }
func peerAddr(m plan.Member) string { return m.PeerAddr }

func logAddrs(e edition, addrOf func(plan.Member) string) (addrs []string) {
	if e.plan == nil {
		return nil
	}
	for s := range e.plan.Shards {
		for _, name := range e.plan.LogNodes(event.Shard(s)) {
			if m, listed := e.member(name); listed {
				addrs = append(addrs, addrOf(m))
			}
		}
	}
	return distinct(addrs)
}
