package coordinator

import (
	"context"
	"slices"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// keepFetchingTwin polls one node of the other region for its plan, and looks
// for another when that one fails or loses its own planner.
func (t *term) keepFetchingTwin(ctx context.Context) error {
	source := ""
	for {
		have := t.c.twin.latest()
		addrs := []string{source}
		if source == "" {
			addrs = t.c.twinAddrs(t.census.lastTwinAddr())
		}
		source = t.fetchTwin(ctx, addrs, have)
		if t.c.local.latest().plan == nil {
			t.empty.twin.Store(t.c.askRegion(ctx, t.c.cfg.Region.Twin(), addrs, pb.Order_ORDER_NONE))
		}
		wait := planner.Interval(0)
		if have.plan == nil || t.c.twin.latest() != have {
			wait = planner.Pace(len(have.members())) // one change is usually followed by more
		}
		if !pause(ctx, wait, nil) {
			return nil
		}
	}
}

// twinAddrs picks from every kind of lead, since any one kind may be out of date.
func (c *Coordinator) twinAddrs(lastCaller string) []string {
	var members []string
	for _, m := range c.twin.latest().members() {
		members = append(members, m.WANAddr)
	}
	addrs := slices.Concat(sample(slices.Clone(c.cfg.Twin), sampleSize), sample(members, sampleSize), []string{lastCaller})
	return slices.DeleteFunc(distinct(addrs), func(addr string) bool { return addr == "" })
}

// fetchTwin returns the address that gave a current answer, if any did.
func (t *term) fetchTwin(ctx context.Context, addrs []string, have edition) (source string) {
	type result struct {
		*pb.FetchResponse
		addr string
		err  error
	}
	from := &pb.Sender{Name: t.c.self.Name, Region: t.c.self.Region, Fingerprint: t.c.self.Fingerprint, Addr: t.c.cfg.Self.WANAddr}
	results := gather(ctx, addrs, func(ctx context.Context, addr string) result {
		reply, err := call(ctx, timing.Failover, t.c.peer(addr).Fetch, &pb.FetchRequest{From: from, Have: have.stamp, Twin: true})
		if refused(err) {
			t.c.compare(ctx, addr)
		}
		return result{reply, addr, err}
	}, result.GetCurrent)
	for _, r := range results {
		if refused(r.err) {
			t.note("twin", "the other region refuses this one: "+r.err.Error(), "check --twin, and that both regions have the same settings")
		}
		// A node without a planner may be all that is left of an earlier lineage.
		usable := r.GetCurrent() || have.plan == nil || r.GetDelta().GetResult().GetLineage() == have.plan.Lineage
		if r.err == nil && usable && t.c.twin.apply(r.Delta) == nil && r.Current {
			t.note("twin", "", "")
			t.atTwin.Store(r.Twin)
			source = r.addr
		}
	}
	return source
}

func (c *Coordinator) noteTwinCaller(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.twinCaller = addr
}

func (c *Coordinator) takeTwinCaller() (addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	addr, c.twinCaller = c.twinCaller, ""
	return addr
}
