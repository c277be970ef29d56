// Package coordinator keeps a node's view of both regions up to date.
//
// Each node reports to its region's planner, and is answered with what has
// changed in the two plans (sync.go). A node that has lost the planner asks a
// few others for it, and if there is none, the best placed of them founds a
// new etcd (seek.go). Whichever node etcd elects (etcd.go) runs the planner
// (term.go), and fetches the other region's plan for everyone (twin.go).
// A region on empty directories gets its first plan only from an operator (founding.go).
//
// None of this is on the path of a request. A node starts from the view on its
// own disk, and goes on with it for as long as it hears of no other.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/durable"
	sharing "github.com/twinsurge/twinsurge/internal/platform/gather"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// ErrRemoved is returned by Run once this node has been removed and drained.
var ErrRemoved = errors.New("this node has been removed from its region")

// Coordinator is one node's part in the control plane.
type Coordinator struct {
	cfg  Config
	log  *slog.Logger
	self *pb.Sender
	boot uint64

	guard *identity.Guard

	local, twin *planCache
	viewChanged signal
	following   atomic.Uint64 // the version last given to OnView
	marked      atomic.Uint32 // the format.Version last given to MarkVersion

	fixed atomic.Bool // see settings.go

	hasReported atomic.Bool // to any planner, since the start
	ending      chan error

	statuses    sharing.Queue[struct{}, *apiv1.Status]
	statusAsked atomic.Pointer[time.Time]

	syncNow  signal
	stopping atomic.Bool
	etcdRole atomic.Pointer[etcdRole] // nil unless this node has a part in etcd
	wasVoter atomic.Bool              // it has been a voter in the embedded etcd since the start
	term     atomic.Pointer[term]     // nil unless it is the planner

	started  time.Time
	dormancy atomic.Pointer[dormancy]

	// See reach.go.
	unreachable   atomic.Pointer[string] // why, or empty; nil until the first check has a result
	callsBackFail atomic.Bool            // no node called this one back in the latest check

	mu         sync.Mutex
	planner    *pb.Planner        // whom to report to; nil if unknown
	inTouch    bool               // the planner took the last report
	callers    map[string]caller  // nodes that have asked after the planner, by name
	disputes   map[string]dispute // nodes with other settings, by name
	twinCaller string             // the WAN address of the twin's planner, until passed on
	unfitUntil time.Time          // etcd would not start here: let another node try
	waitingFor string             // why there is no planner
}

// New reads the cached view, if there is one. It starts nothing.
func New(cfg Config) (*Coordinator, error) {
	if err := cfg.fillDefaults(); err != nil {
		return nil, err
	}
	c := &Coordinator{cfg: cfg, log: cfg.Logger, boot: rand.Uint64(), viewChanged: newSignal(), syncNow: newSignal(), callers: map[string]caller{},
		disputes: map[string]dispute{}, ending: make(chan error, 1), started: time.Now(),
		self: &pb.Sender{Name: cfg.Self.Name, Region: uint32(cfg.Region), Fingerprint: cfg.Cluster.Fingerprint(), Addr: cfg.Self.PeerAddr}}
	c.guard = cfg.Guard
	c.statuses = sharing.Queue[struct{}, *apiv1.Status]{Gap: timing.Beat, LongestGap: timing.Heartbeat, Max: math.MaxInt, Call: c.shareStatus}
	c.fixed.Store(cfg.FixSettings == nil)
	c.local = &planCache{cluster: cfg.Cluster, supersedes: laterVersion, changed: c.viewChanged}
	c.twin = &planCache{cluster: cfg.Cluster, supersedes: laterOrRefounded, changed: c.viewChanged}
	if err := durable.MakeDir(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	if err := c.loadCache(); err != nil {
		return nil, err
	}
	return c, nil
}

// Run takes part in the region until ctx ends, and then returns nil. It returns
// an error sooner if the node is removed, is refused when it first joins, has a running node's name, or must Adopt settings.
func (c *Coordinator) Run(ctx context.Context) error {
	if c.local.latest().plan == nil && !c.cfg.HasData {
		c.log.Warn("the data directory is empty, so this node waits for a node that has the cluster's data; " + health.EmptyAdvice(c.guard.Badge().Cluster.String(), c.cfg.Self.URL))
	}
	// The first report must name the cached plan: a node with none is a newcomer.
	select {
	case <-c.viewChanged:
		if err := c.deliver(c.local.latest(), c.twin.latest()); err != nil {
			return err
		}
	default:
	}
	life := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.keepDelivering(ctx) })
	group.Go(func() error { return c.keepSyncing(ctx) })
	group.Go(func() error { return c.keepCheckingReach(ctx) })
	group.Go(func() error {
		select {
		case err := <-c.ending:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	err := group.Wait()
	if asked := c.statusAsked.Load(); errors.Is(err, ErrRemoved) && asked != nil && time.Since(*asked) < timing.Stuck {
		pause(life, timing.Fresh, nil) // whoever waits for the removal may have no other node to ask
	}
	return err
}

// keepDelivering has a goroutine to itself so that a slow disk delays no report.
func (c *Coordinator) keepDelivering(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.viewChanged:
		}
		local, twin := c.local.latest(), c.twin.latest()
		if local.plan == nil {
			continue
		}
		if fixed, err := c.fixSettings(); err != nil {
			return fmt.Errorf("storing the cluster's settings: %w", err)
		} else if !fixed {
			continue
		}
		if err := c.saveCache(local, twin); err != nil {
			c.log.Warn("could not cache the plan", "error", err)
		}
		if err := c.deliver(local, twin); err != nil {
			return err
		}
	}
}

func (c *Coordinator) deliver(local, twin edition) error {
	if local.plan == nil {
		return nil
	}
	if slices.Contains(local.plan.Removed, c.self.Name) {
		return ErrRemoved
	}
	view := &plan.View{Local: local.plan, Twin: twin.plan}
	if err := c.followVersion(view); err != nil {
		return err
	}
	if c.fixed.Load() {
		c.cfg.OnView(view)
	}
	c.following.Store(local.version())
	return nil
}

// pause waits for d, or for wake if that is not nil, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration, wake signal) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-wake:
	}
	return ctx.Err() == nil
}
