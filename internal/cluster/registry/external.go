package registry

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A dead planner's lease runs out after this many seconds.
const sessionSeconds = 3

// External is the user's own etcd. Compacting it is left to them.
type External struct {
	client *clientv3.Client
	prefix string
}

// Connect uses the keys under prefix. It does not wait for an answer.
func Connect(endpoints []string, files TLSFiles, prefix string) (*External, error) {
	cfg := clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: timing.Failover}
	if files != (TLSFiles{}) {
		var err error
		if cfg.TLS, err = files.info().ClientConfig(); err != nil {
			return nil, err
		}
	}
	client, err := clientv3.New(cfg)
	if err != nil {
		return nil, err
	}
	return &External{client: client, prefix: prefix}, nil
}

// Lead implements Registry, with an election on a lease.
func (e *External) Lead(ctx context.Context, lead func(context.Context, *Term)) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx)) // or a watch at a member that is cut off never ends
	defer cancel()
	asking, done := context.WithTimeout(ctx, timing.Failover)
	lease, err := e.client.Grant(asking, sessionSeconds)
	done()
	if err != nil {
		return err
	}
	defer e.revoke(lease.ID)
	session, err := concurrency.NewSession(e.client, concurrency.WithLease(lease.ID), concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	go func() {
		<-session.Done()
		cancel()
	}()
	// An abandoned campaign resigns, and only closing the client interrupts that.
	won := make(chan error, 1)
	go func() { won <- concurrency.NewElection(session, e.prefix+"election").Campaign(ctx, "") }()
	select {
	case err = <-won:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		lead(ctx, &Term{store: kvStore{e.client, e.prefix}})
	}
	return err
}

// revoke spares a successor the wait, if etcd can be reached.
func (e *External) revoke(lease clientv3.LeaseID) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = e.client.Revoke(ctx, lease)
}

// Close implements Registry.
func (e *External) Close() { _ = e.client.Close() }
