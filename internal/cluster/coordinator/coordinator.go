// Package coordinator keeps a node's view of both regions up to date.
package coordinator

import (
	"context"
	"errors"
	"net/http"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// ErrRemoved is returned by Run once this node has been removed and drained.
var ErrRemoved = errors.New("this node has been removed from its region")

// Coordinator is one node's part in the control plane.
type Coordinator struct{}

// New reads the cached view, if there is one. It starts nothing.
func New(cfg Config) (*Coordinator, error) { return &Coordinator{}, nil }

// Mount adds the coordinator's service to the node's peer port.
func (c *Coordinator) Mount(mux *http.ServeMux) {}

// Run takes part in the region until ctx ends, and then returns nil.
func (c *Coordinator) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Status describes the region.
func (c *Coordinator) Status(ctx context.Context) (*apiv1.Status, error) {
	return nil, errors.ErrUnsupported
}

// Remove starts draining a node. Its errors are refusals.
func (c *Coordinator) Remove(ctx context.Context, name string) error { return errors.ErrUnsupported }

// Leave has this node's leaders and publishers moved off, ahead of a graceful
// stop. Call it while Run is still running, with a deadline of a few seconds.
func (c *Coordinator) Leave(ctx context.Context) error { return errors.ErrUnsupported }
