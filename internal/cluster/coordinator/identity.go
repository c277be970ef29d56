package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb/clusterpbconnect"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A node's flags say which cluster it is meant for, and its directory which one it is of. Before
// it follows any plan it asks its seeds, and it waits for as long as they outvote its directory.
// It doesn't exit, since it may be the seeds that are on the wrong disks, and about to be mended.
// One that was told its cluster's name also waits until its directory, or a node that has it, bears that out.
//
// The planners name the cluster (see nameCluster), and the name spreads on every call (see identity.Guard).

// badgePath is answered with nothing but the badge that every answer has.
const badgePath = "/badge"

// awaitKin returns once the node may take part, or ctx has ended.
func (c *Coordinator) awaitKin(ctx context.Context) {
	for {
		reason := c.askSeeds(ctx)
		if c.setApart(reason); reason == "" || !pause(ctx, timing.Heartbeat, nil) {
			return
		}
	}
}

// askSeeds returns why the node must keep apart, or "". One that belongs nowhere yet expects to belong where they do.
func (c *Coordinator) askSeeds(ctx context.Context) (reason string) {
	addrs := distinct(slices.Concat(sample(slices.Clone(c.cfg.Join), firstBatch), sample(slices.Clone(c.cfg.Twin), sampleSize)))
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == c.self.Addr })
	self, listed := c.local.latest().member(c.self.Name)
	v := vote{own: c.guard.Badge(), moved: listed && self.PeerAddr != c.self.Addr, pending: len(addrs)}
	gather(ctx, addrs, c.badgeAt, func(b *identity.Badge) bool {
		if v.count(b); b != nil {
			c.guard.Meet(*b)
			if b.Region != v.own.Region && b.TwinLineage != 0 {
				c.foundedBefore.Store(true)
			}
		}
		return !v.moved && v.lead() > v.pending && c.guard.Doubt() == ""
	})
	if doubt := c.guard.Doubt(); doubt != "" {
		return doubt
	}
	if v.own.Blank() {
		c.guard.Expect(v.favourite())
	}
	return v.objection()
}

// badgeAt returns nil if there is no answer. It goes around the guard, as it has to hear strangers too.
func (c *Coordinator) badgeAt(ctx context.Context, addr string) *identity.Badge {
	ctx, cancel := context.WithTimeout(ctx, timing.Silence)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.cfg.PeerScheme+"://"+addr+badgePath, nil)
	if err != nil {
		return nil
	}
	c.guard.Show(request.Header)
	answer, err := c.cfg.PeerClient.Do(request)
	if err != nil {
		return nil
	}
	answer.Body.Close()
	return new(identity.BadgeIn(answer.Header))
}

// A vote is what a node's seeds, of both regions, have shown it.
type vote struct {
	own     identity.Badge
	moved   bool // its directory's plan has it at another address
	seeds   []identity.Badge
	pending int
}

func (v *vote) count(b *identity.Badge) {
	if v.pending--; b != nil && *b != v.own {
		v.seeds = append(v.seeds, *b)
	}
}

// margin returns how many more of the seeds are kin to a badge than are strangers to it.
func (v *vote) margin(b identity.Badge) (n int) {
	for _, seed := range v.seeds {
		if b.Kin(seed) {
			n++
		} else if b.Stranger(seed) {
			n--
		}
	}
	return n
}

// favourite returns the node's own badge, or if that is blank, the best backed of its region's.
func (v *vote) favourite() identity.Badge {
	local := slices.DeleteFunc(slices.Clone(v.seeds), func(b identity.Badge) bool { return b.Blank() || b.Region != v.own.Region })
	if !v.own.Blank() || len(local) == 0 {
		return v.own
	}
	return slices.MaxFunc(local, func(a, b identity.Badge) int {
		return cmp.Or(cmp.Compare(v.margin(a), v.margin(b)), cmp.Compare(a.Cluster, b.Cluster))
	})
}

// lead is above zero if the favourite has won. A directory has a vote, and wins a tie, so that
// a region goes on when all of its twin is on the wrong disks. A newcomer waits for a majority.
func (v *vote) lead() int {
	if v.own.Blank() {
		return v.margin(v.favourite())
	}
	if v.moved && v.twinRefuses() {
		return 0
	}
	return v.margin(v.own) + 2
}

// twinRefuses reports whether the other region's seeds are strangers, by more than one. When each region is of one mind,
// only the addresses show which of them is on the wrong disks.
func (v *vote) twinRefuses() bool {
	twin := vote{seeds: slices.DeleteFunc(slices.Clone(v.seeds), func(b identity.Badge) bool { return b.Outdated() || b.Region == v.own.Region })}
	return twin.margin(v.own) < -1
}

func (v *vote) objection() string {
	favourite := v.favourite()
	if favourite.Blank() || v.lead() > 0 {
		return ""
	}
	var others []string
	for _, seed := range v.seeds {
		if favourite.Stranger(seed) {
			others = append(others, fmt.Sprintf("%s is of %s", cmp.Or(seed.Node, "one"), seed.Belonging()))
		}
	}
	if v.own.Blank() {
		return fmt.Sprintf("its seeds disagree: %s is of %s, but %s", favourite.Node, favourite.Belonging(), strings.Join(distinct(others), ", "))
	}
	return fmt.Sprintf("its data directory is of %s, but of its seeds, %s", v.own.Belonging(), strings.Join(distinct(others), ", "))
}

// setApart records, and logs once, why the node takes no part. Given "" it lets it.
func (c *Coordinator) setApart(reason string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reason != "" && reason != c.apartBecause {
		c.log.Error("this node takes no part, and changes nothing: " + reason)
	}
	c.apartBecause = reason
}

// Apart returns why the node takes no part in any cluster, or "".
func (c *Coordinator) Apart() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.apartBecause
}

// showPlans keeps the badge up to date. The caches call it before anyone else can know of a plan.
func (c *Coordinator) showPlans() {
	c.showing.Lock()
	defer c.showing.Unlock()
	c.guard.Follow(c.local.lineage.Load(), c.twin.lineage.Load())
}

// keepName stores the name, once there is one. Until that is done, the cached plan's lineage vouches for the directory.
func (c *Coordinator) keepName(ctx context.Context) error {
	select {
	case <-c.guard.Named():
	case <-ctx.Done():
		return nil
	}
	for name := c.guard.Badge().Cluster; ; {
		err := c.cfg.StoreName(name)
		if err == nil {
			c.log.Info("this node is of cluster " + name.String())
			return nil
		}
		if c.log.Warn("could not store the cluster's name", "error", err); !pause(ctx, timing.Stuck, nil) {
			return nil
		}
	}
}

// nameCluster is given the badge of the node that has just sent the twin's current plan. A region takes
// its twin's name once their logs are joined: when it is new, that is, or is being refilled on an operator's word.
// If neither has one, the east chooses.
func (t *term) nameCluster(twin identity.Badge) {
	own, local := t.c.guard.Badge(), t.c.local.latest().plan
	switch {
	case own.Cluster != 0 || local == nil || twin.TwinLineage != own.Lineage || !t.joinedToTwin():
	case twin.Cluster != 0:
		t.c.guard.Adopt(twin.Cluster)
	case own.Region == event.East && (&plan.View{Local: local}).Allows(identity.Since):
		t.c.guard.Adopt(identity.NameAfter(own.Lineage))
	}
}

// joinedToTwin reports whether some log has its twin's data, or is being given it.
func (t *term) joinedToTwin() bool {
	for _, r := range t.census.fresh(len(t.c.local.latest().members())) {
		if slices.ContainsFunc(r.Report.GetShards(), func(s *apiv1.ShardStatus) bool {
			return s.Role == "leader" && (s.Pairing == "paired" || s.Pairing == "rebuilding")
		}) {
			return true
		}
	}
	return false
}

// awaitsName reports whether the region has a plan and no name, though no older release holds that back.
func (c *Coordinator) awaitsName() bool {
	local := c.local.latest()
	older := func(m plan.Member) bool { return m.Reads < identity.Since }
	return c.guard.Badge().Cluster == 0 && local.plan != nil && !slices.ContainsFunc(slices.Concat(local.members(), c.twin.latest().members()), older)
}

// etcdPrefix keeps clusters that share the user's etcd apart. Older releases know only the last,
// which a new region holds just until it is founded.
func (c *Coordinator) etcdPrefix() string {
	switch own := c.guard.Badge(); {
	case own.Cluster != 0:
		return fmt.Sprintf("/twinsurge/%s/%s/", own.Cluster, own.Region)
	case c.awaitsName():
		return fmt.Sprintf("/twinsurge/unnamed-%x/%s/", own.Lineage, own.Region)
	default:
		return fmt.Sprintf("/twinsurge/%s/", own.Region)
	}
}

// outdated serves programs that show no badge, once the cluster has a name. It takes nothing from them.
// One that may be of this region is led to the plan, from which it learns that it is too old, and exits.
type outdated struct {
	clusterpbconnect.UnimplementedCoordinatorHandler
	c *Coordinator
}

var errOutdated = connect.NewError(connect.CodeUnavailable, errors.New("that node is of another cluster, or of one that has moved to version 3"))

func (o outdated) Compare(context.Context, *connect.Request[pb.Declaration]) (*connect.Response[pb.Declaration], error) {
	return connect.NewResponse(o.c.declaration()), nil
}

func (o outdated) Hello(_ context.Context, r *connect.Request[pb.HelloRequest]) (*connect.Response[pb.HelloResponse], error) {
	if r.Msg.Planner != nil || r.Msg.From.GetRegion() != o.c.self.Region {
		return nil, errOutdated
	}
	return connect.NewResponse(o.c.introduce()), nil
}

func (o outdated) Sync(_ context.Context, r *connect.Request[pb.SyncRequest]) (*connect.Response[pb.SyncResponse], error) {
	t, have := o.c.term.Load(), r.Msg.Local
	if t == nil || have != nil && have.Lineage != o.c.guard.Badge().Lineage {
		return nil, errOutdated
	}
	return connect.NewResponse(&pb.SyncResponse{Planner: t.planner, Local: o.c.local.deltaFor(have), Twin: o.c.twin.deltaFor(r.Msg.Twin)}), nil
}
