package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/registry"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An etcdRole is this node's part in etcd: a member of the embedded cluster, or a
// client of the user's. Only the goroutine that reports changes it.
type etcdRole struct {
	generation *pb.Generation // nil with the user's etcd
	id         atomic.Uint64  // of the embedded member
	leave      context.CancelFunc
	left       atomic.Bool
	closed     chan struct{}
}

func (s *etcdRole) taken() bool { return s != nil && !s.left.Load() }

func (s *etcdRole) memberID() uint64 {
	if !s.taken() {
		return 0
	}
	return s.id.Load()
}

// AwaitsEtcdVote returns an error while a restarted coordinator is not yet a voter in the embedded
// etcd. A restart replaces the node's etcd member, so stopping the next coordinator before then costs
// etcd its quorum. The wait ends timing.Restart after the start, because a node can serve without etcd.
func (c *Coordinator) AwaitsEtcdVote() error {
	if c.wasVoter.Load() || len(c.cfg.EtcdEndpoints) > 0 || time.Since(c.started) > timing.Restart {
		return nil
	}
	if self, _ := c.local.latest().member(c.self.Name); !self.Coordinator {
		return nil
	}
	return errors.New("waiting to become a voter in etcd")
}

func (c *Coordinator) etcdHost() registry.Host {
	return registry.Host{Name: c.self.Name, Dir: filepath.Join(c.cfg.Dir, "etcd"),
		Listen: c.cfg.EtcdListen, Advertise: c.cfg.EtcdAdvertise, TLS: c.cfg.EtcdTLS}
}

func (c *Coordinator) etcdHostWithAddresses() registry.Host {
	host := c.etcdHost()
	if c.cfg.PeerAddresses != nil {
		host.Addresses = c.cfg.PeerAddresses()
	}
	return host
}

// foundEtcd starts a new generation, or stands for election in the user's etcd.
func (c *Coordinator) foundEtcd(ctx context.Context, minority bool) {
	if len(c.cfg.EtcdEndpoints) > 0 {
		c.occupy(ctx, nil, 0, func() (registry.Registry, error) {
			return registry.Connect(c.cfg.EtcdEndpoints, c.cfg.EtcdTLS, fmt.Sprintf("/twinsurge/%s/%s/version-%d/", c.guard.Badge().Cluster, c.cfg.Region, format.Base))
		})
		return
	}
	generation := &pb.Generation{Version: c.local.latest().version(), Nonce: rand.Uint64(), Minority: minority}
	c.log.Info("founding a generation of etcd", "plan", generation.Version, "minority", minority)
	c.occupy(ctx, generation, 0, func() (registry.Registry, error) {
		return registry.Found(c.etcdHostWithAddresses(), fmt.Sprint(generation.Nonce), c.log)
	})
}

// followEtcdRole starts or stops this node's etcd member, as the planner says.
func (c *Coordinator) followEtcdRole(ctx context.Context, told *pb.SyncResponse) {
	if s := c.etcdRole.Load(); told.EtcdId != 0 && s != nil && s.id.Load() == told.EtcdId {
		return // it is running, or has run: an ID is never started twice
	}
	if len(told.EtcdPeers) == 0 {
		c.vacate(false)
		return
	}
	c.occupy(ctx, told.Planner.GetGeneration(), told.EtcdId, func() (registry.Registry, error) {
		return registry.Join(c.etcdHostWithAddresses(), told.EtcdPeers, c.log)
	})
}

func (c *Coordinator) vacate(wait bool) {
	if s := c.etcdRole.Load(); s != nil {
		s.left.Store(true)
		s.leave()
		if wait {
			pause(context.Background(), timing.Failover, s.closed)
		}
	}
}

func (c *Coordinator) occupy(ctx context.Context, generation *pb.Generation, id uint64, open func() (registry.Registry, error)) {
	c.vacate(false)
	ctx, leave := context.WithCancel(ctx)
	s := &etcdRole{generation: generation, leave: leave, closed: make(chan struct{})}
	s.id.Store(id)
	previous := c.etcdRole.Swap(s)
	go func() {
		defer close(s.closed)
		defer s.left.Store(true)
		if previous != nil {
			<-previous.closed // it has the port and the directory
		}
		if ctx.Err() != nil {
			return
		}
		if err := c.sit(ctx, s, open); ctx.Err() == nil {
			c.log.Warn("left etcd", "error", err)
		}
	}()
}

// sit plans whenever this node is elected, until the registry fails or ctx ends.
func (c *Coordinator) sit(ctx context.Context, s *etcdRole, open func() (registry.Registry, error)) error {
	reg, err := open()
	if err != nil {
		if s.id.Load() == 0 {
			c.mu.Lock()
			c.unfitUntil = time.Now().Add(timing.Restart) // so that others go first
			c.mu.Unlock()
		}
		return err
	}
	defer reg.Close()
	embedded, _ := reg.(*registry.Embedded)
	if embedded != nil {
		s.id.Store(embedded.ID())
		go func() {
			if embedded.AwaitVote(ctx) == nil { // it fails once the member is closed
				c.log.Info("became a voter in etcd")
				c.wasVoter.Store(true)
			}
		}()
	}
	for {
		err := reg.Lead(ctx, func(ctx context.Context, store *registry.Term) {
			if err := c.newTerm(s.generation, store, embedded).run(ctx); ctx.Err() == nil {
				c.log.Warn("stopped planning", "error", err)
			}
		})
		if err != nil || !pause(ctx, timing.Poll, nil) {
			return err
		}
	}
}
