package replica

import (
	"context"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Config sets up a Host.
type Config struct {
	Cluster *settings.Cluster
	Policy  price.Policy
	Leases  *lease.Holder
}

// Host is the actor.State actor. It needs a checkpoint.Custodian beside it,
// which it reaches by messages.
type Host struct{}

// New returns a Host of no ranges yet.
func New(env actor.Env, cfg Config) *Host { return &Host{} }

// Receive implements actor.Actor.
func (h *Host) Receive(from actor.Addr, msg any) {}

// Read implements gateway.State.
func (h *Host) Read(cell event.Cell, end event.Second, into *Reading) error { return nil }

// Await implements gateway.State.
func (h *Host) Await(ctx context.Context, r event.Range, min event.Millis) {}

// Multiplier implements gateway.State.
func (h *Host) Multiplier(cell event.Cell) (Publication, error) { return Publication{}, nil }

// Subscribe implements gateway.State.
func (h *Host) Subscribe(fn func([]Publication)) (cancel func()) { return func() {} }

// Scan implements gateway.State.
func (h *Host) Scan(r event.Range, after event.Cell, limit int) ([]window.Row, Watermarks, error) {
	return nil, Watermarks{}, nil
}

// Status describes this node's copies, in order of range. It may be called from any goroutine.
func (h *Host) Status() []*apiv1.RangeCopy { return nil }

// Ready reports whether every range that the plan has this node serve is being
// served. It may be called from any goroutine.
func (h *Host) Ready() bool { return false }

// Close frees every range. Call it once the node's actors have stopped.
func (h *Host) Close() {}
