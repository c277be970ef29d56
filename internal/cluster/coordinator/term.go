package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/cluster/registry"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// maxKnocks is how many silent nodes the planner calls on each second.
const maxKnocks = 8

// A term is one node's time as the planner. A plan is stored in etcd before any
// node sees it, so a planner that has been deposed can publish nothing.
type term struct {
	c       *Coordinator
	planner *pb.Planner
	etcd    *registry.Embedded // nil with the user's etcd
	census  *census
	empty   emptyRegion
	began   time.Time
	atTwin  atomic.Pointer[pb.Stamp] // the plan of this region that the other holds

	publishing sync.Mutex // held from reading the current plan to shelving the next
	// membersSince is a version of the plan after which no node has joined. It is zero until the term has published one.
	membersSince uint64
	store        *registry.Term

	mu        sync.Mutex
	settledAt uint64
	problems  map[string]*apiv1.Problem // by topic
}

func (c *Coordinator) newTerm(generation *pb.Generation, store *registry.Term, embedded *registry.Embedded) *term {
	return &term{c: c, store: store, etcd: embedded, began: time.Now(), problems: map[string]*apiv1.Problem{},
		planner: &pb.Planner{Name: c.self.Name, Addr: c.self.Addr, Generation: generation},
		census: newCensus(planner.Config{Region: c.cfg.Region, Shards: c.cfg.Cluster.Shards, Ranges: c.cfg.Cluster.Ranges,
			Expect: c.cfg.Expect, ReplaceAfter: c.cfg.ReplaceAfter, LogReplicas: c.cfg.LogReplicas, Self: c.self.Name}, c.cfg.DiskReserve)}
}

func (t *term) run(ctx context.Context) error {
	if err := t.claim(ctx); err != nil {
		return err
	}
	t.c.log.Info("this node is the planner", "plan", t.c.local.latest().version())
	t.c.term.Store(t)
	t.c.consider(t.planner)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { t.c.term.CompareAndSwap(t, nil) }) // even if a failed etcd never lets a call return
	group.Go(func() error { return t.keepPlanning(ctx) })
	group.Go(func() error { return t.keepKnocking(ctx) })
	group.Go(func() error { return t.keepFetchingTwin(ctx) })
	if t.etcd != nil {
		group.Go(func() error { return t.keepRoster(ctx) })
	}
	return group.Wait()
}

// claim takes up a plan that the last planner stored but had not sent here. One
// of another lineage was left in the user's etcd by a region that is gone.
//
// The user's etcd also outlasts a restore. So a node that has had no planner since its start puts its own plan in place
// of that etcd's. If the later one is still the region's, a node that holds it reports it.
func (t *term) claim(ctx context.Context) error {
	stored, err := t.store.Claim(ctx, t.planner.Name)
	if err != nil {
		return err
	}
	own := t.c.local.latest()
	if t.etcd == nil && own.plan != nil && !t.c.hasReported.Load() {
		return t.save(ctx, own)
	}
	view, err := decodeView(stored)
	if err == nil && own.plan != nil && view.GetLocal().GetResult().GetLineage() == own.plan.Lineage {
		_ = t.c.local.apply(view.GetLocal()) // the node's own plan will do instead
	}
	return nil
}

func (t *term) keepPlanning(ctx context.Context) error {
	for {
		if err := t.round(ctx); err != nil {
			return err
		}
		if !pause(ctx, planner.Pace(len(t.c.local.latest().members())), nil) {
			return nil
		}
	}
}

func (t *term) round(ctx context.Context) error {
	if t.c.local.latest().plan == nil && t.census.ahead(edition{}) == nil {
		return t.awaitOrder(ctx)
	}
	t.note(emptyTopic, "", "")
	t.publishing.Lock()
	defer t.publishing.Unlock()
	current := t.c.local.latest()
	if ahead := t.census.ahead(current); ahead != nil {
		return t.overtake(ctx, current, ahead)
	}
	if current.plan == nil {
		return nil
	}
	if theirs := t.atTwin.Load(); t.wentBackFrom(theirs, current) {
		return t.publishAbove(ctx, current.plan, theirs)
	}
	next, settled := t.census.next(current.plan)
	next = t.endFounding(current.plan, next)
	next = t.c.raiseVersion(current.plan, next)
	t.mu.Lock()
	if t.settledAt = 0; settled {
		t.settledAt = current.version()
	}
	t.mu.Unlock()
	return t.publish(ctx, next)
}

// overtake deals with a node whose plan would keep it from taking this
// planner's. A later plan of the same lineage is the better one, and is adopted, unless a minority made it while cut off.
// Either way the version is raised above the node's.
func (t *term) overtake(ctx context.Context, current edition, ahead *pb.SyncRequest) error {
	best, theirs := current.plan, ahead.GetLocal()
	t.c.log.Info("a node has a plan that the planner has not", "holder", ahead.From.GetName(), "theirs", theirs, "ours", current.stamp)
	if best == nil || theirs.GetLineage() == best.Lineage && theirs.GetVersion() > best.Version {
		if reply, err := call(ctx, timing.Silence, t.c.node(ahead.From.GetName(), ahead.From.GetAddr()).Fetch, &pb.FetchRequest{From: t.c.self}); err == nil {
			if p, err := patch(nil, reply.Delta, t.c.cfg.Cluster); err == nil && (best == nil || !mostlyDown(p) || mostlyDown(best)) {
				best = p
			}
		}
	}
	if best == nil {
		return nil
	}
	return t.publishAbove(ctx, best, theirs)
}

// wentBackFrom reports whether the twin holds a plan that would keep it from taking this planner's, and that no node here has brought.
func (t *term) wentBackFrom(theirs *pb.Stamp, current edition) bool {
	return theirs.GetLineage() == current.plan.Lineage && theirs.GetVersion() >= current.version() && !sameStamp(theirs, current.stamp) &&
		time.Since(t.began) > 2*planner.Interval(len(current.members()))
}

func (t *term) publishAbove(ctx context.Context, p *plan.Plan, other *pb.Stamp) error {
	next := p.Successor()
	next.Version = max(next.Version, other.GetVersion()+1)
	return t.publish(ctx, next)
}

func mostlyDown(p *plan.Plan) bool {
	down := 0
	for _, m := range p.Members {
		if m.Down {
			down++
		}
	}
	return 2*down > len(p.Members)
}

var (
	errExpired     = errors.New("expires_ms: that time has passed by the planner's clock, so nothing was removed; read status again")
	errJoinedSince = errors.New("plan_version: a node may have joined since then, so nothing was removed; read status again")
)

func (t *term) remove(ctx context.Context, r *pb.RemoveRequest) error {
	t.publishing.Lock()
	defer t.publishing.Unlock()
	current := t.c.local.latest().plan
	if current == nil {
		return errNoPlan
	}
	if r.ExpiresMs != 0 && time.Now().UnixMilli() >= r.ExpiresMs {
		return errExpired
	}
	if seen := r.PlanVersion; seen != 0 && seen < cmp.Or(t.membersSince, current.Version) {
		return errJoinedSince
	}
	next, err := t.census.remove(current, r.Name)
	if err != nil {
		return err
	}
	return t.publish(ctx, next)
}

func (t *term) publish(ctx context.Context, p *plan.Plan) error {
	if p == t.c.local.latest().plan {
		return nil
	}
	if err := p.Check(t.c.cfg.Cluster.Shards, t.c.cfg.Cluster.Ranges); err != nil {
		return err
	}
	last := t.c.local.latest()
	joins := func(m plan.Member) bool {
		_, known := last.member(m.Name)
		return !known
	}
	if t.membersSince == 0 || slices.ContainsFunc(p.Members, joins) {
		t.membersSince = p.Version
	}
	e := newEdition(p)
	if err := t.save(ctx, e); err != nil {
		return err
	}
	t.logSlowness(t.c.local.latest(), p)
	t.c.local.put(e)
	return nil
}

func (t *term) save(ctx context.Context, e edition) error {
	data, err := encodeView(t.c.self, e, edition{})
	if err != nil {
		return err
	}
	return t.store.Save(ctx, data)
}

func (t *term) logSlowness(before edition, p *plan.Plan) {
	was := map[string]plan.Slowness{}
	for _, m := range before.members() {
		was[m.Name] = m.Slow
	}
	for _, m := range p.Members {
		switch {
		case m.Slow == was[m.Name]:
		case m.Slow == "":
			t.c.log.Info("a node's probation is over", "member", m.Name)
		default:
			t.c.log.Info("a node is on probation", "member", m.Name, "state", m.Slow, "spells", m.SlowSpells)
		}
	}
}

// keepKnocking calls on silent members and seeds. That is how a wiped node with
// no living seed finds its region, and how two generations find each other.
func (t *term) keepKnocking(ctx context.Context) error {
	for {
		members := t.c.local.latest().members()
		addrs := slices.Clone(t.c.cfg.Join)
		for _, m := range members {
			addrs = append(addrs, m.PeerAddr)
		}
		heard := map[string]bool{}
		for _, r := range t.census.fresh(len(members)) {
			heard[r.From.GetAddr()] = true
		}
		silent := slices.DeleteFunc(distinct(addrs), func(addr string) bool { return heard[addr] })
		for _, a := range t.c.hello(ctx, sample(silent, maxKnocks), t.planner, nil) {
			t.c.consider(a.GetPlanner())
		}
		if !pause(ctx, timing.Report, nil) {
			return nil
		}
	}
}

func (t *term) keepRoster(ctx context.Context) error {
	for wait := time.Duration(0); pause(ctx, wait, nil); {
		members := t.c.local.latest().members()
		if wait = planner.Pace(0); len(members) == 0 {
			continue
		}
		done, err := t.etcd.Step(ctx, t.census.etcdNodes(members))
		if err != nil {
			t.c.log.Debug("changing etcd's members", "error", err)
		}
		if done {
			wait = planner.Interval(0)
		}
	}
	return nil
}

// etcdIsShort reports whether a running coordinator has no vote in etcd. The region is not healthy
// then, or a rolling restart that waits for that could take the only copy of the latest plan.
func (t *term) etcdIsShort() bool {
	if t.etcd == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), timing.Heartbeat)
	defer cancel()
	running := slices.DeleteFunc(t.census.etcdNodes(t.c.local.latest().members()), func(n registry.Node) bool { return !n.Wanted || !n.Heard })
	voters := t.etcd.Voters(ctx) // zero says only that this member is slow to answer, or that the term is over
	return voters > 0 && voters < len(running) || slices.ContainsFunc(running, func(n registry.Node) bool { return n.ID == 0 })
}

// note sets or, given no words, clears a problem for Status to show.
func (t *term) note(topic, what, nextStep string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if what == "" {
		delete(t.problems, topic)
		return
	}
	if t.problems[topic].GetWhat() != what {
		t.c.log.Info(what)
	}
	t.problems[topic] = &apiv1.Problem{What: what, NextStep: nextStep}
}

func (t *term) settled() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.settledAt != 0 && t.settledAt == t.c.local.latest().version()
}
