// Package registry elects a region's planner and stores its plan, in etcd:
// either a cluster embedded in a few of the nodes, or the user's own.
//
// What it holds is soft state. Every node has a copy of the plan, so an etcd
// that is lost is replaced by an empty one and nothing is recovered from disk.
package registry

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// An embedded etcd's history is dropped after this many plans.
const compactEvery = 16

// etcd takes 1.5 MiB, so a plan of over packFrom is compressed. No plan begins with packedPrefix.
const packFrom = 1 << 20

var packedPrefix = []byte{0}

// ErrDeposed means that another node has since become the planner.
var ErrDeposed = errors.New("another node has become the planner")

// Registry is a connection to etcd.
type Registry interface {
	// Lead waits until this node is elected, and calls lead with a context that
	// ends when it no longer is. An error means that the registry is of no more use.
	Lead(ctx context.Context, lead func(context.Context, *Term)) error
	Close()
}

// TLSFiles names PEM files for mutual TLS. The zero value means plain text.
type TLSFiles struct{ Cert, Key, CA string }

func (f TLSFiles) info() transport.TLSInfo {
	return transport.TLSInfo{CertFile: f.Cert, KeyFile: f.Key, TrustedCAFile: f.CA, ClientCertAuth: f.CA != ""}
}

// Term is one planner's right to write the plan. It is for one goroutine at a time.
type Term struct {
	store   store
	compact bool
	fence   int64 // the revision at which this term claimed the planner key
	saves   int
}

// Claim fences off all earlier terms and returns the plan that they left, if any.
func (t *Term) Claim(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	c, err := t.store.claim(ctx, name)
	t.fence = c.Fence
	if packed, isPacked := bytes.CutPrefix(c.Plan, packedPrefix); isPacked {
		c.Plan, _ = zstd.DecodeTo(nil, packed) // the nodes' own copies stand in for one that is damaged
	}
	return c.Plan, err
}

// Save stores a plan, unless a later term has been claimed.
func (t *Term) Save(ctx context.Context, plan []byte) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	if t.saves++; len(plan) > packFrom {
		plan = slices.Concat(packedPrefix, zstd.EncodeTo(nil, plan))
	}
	saved, err := t.store.save(ctx, saving{Fence: t.fence, Plan: plan, Compact: t.compact && t.saves%compactEvery == 1})
	if err == nil && !saved {
		return ErrDeposed
	}
	return err
}

// store is the planner's two transactions, in this process or in a member's.
type store interface {
	claim(ctx context.Context, name string) (claimed, error)
	save(context.Context, saving) (saved bool, _ error)
}

// These are aliases because net/rpc takes only types that are exported or have no name.
type (
	claimed = struct {
		Fence int64
		Plan  []byte
	}
	saving = struct {
		Fence   int64
		Plan    []byte
		Compact bool
	}
)

type kvStore struct {
	kv     clientv3.KV
	prefix string
}

func (s kvStore) claim(ctx context.Context, name string) (c claimed, _ error) {
	resp, err := s.kv.Txn(ctx).Then(clientv3.OpPut(s.prefix+"planner", name), clientv3.OpGet(s.prefix+"plan")).Commit()
	if err != nil {
		return c, err
	}
	if found := resp.Responses[1].GetResponseRange().GetKvs(); len(found) > 0 {
		c.Plan = found[0].Value
	}
	c.Fence = resp.Header.Revision
	return c, nil
}

func (s kvStore) save(ctx context.Context, what saving) (bool, error) {
	resp, err := s.kv.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(s.prefix+"planner"), "=", what.Fence)).
		Then(clientv3.OpPut(s.prefix+"plan", string(what.Plan))).Commit()
	if err != nil {
		return false, err
	}
	if resp.Succeeded && what.Compact {
		_, _ = s.kv.Compact(ctx, resp.Header.Revision) // the next one makes up for a failure
	}
	return resp.Succeeded, nil
}
