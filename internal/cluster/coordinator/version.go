package coordinator

import (
	"fmt"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

// followVersion takes this node's step toward a new cluster version (see plan/version.go).
// It fails if the node must not follow the view.
func (c *Coordinator) followVersion(view *plan.View) error {
	if required := view.Required(); !format.Directory.Knows(required) {
		return fmt.Errorf("the cluster has moved to version %d, and this twinsurge reads up to version %d: run a later release", required, format.Directory.Newest)
	}
	version := min(view.ToMark(), format.Directory.Newest) // the plan may still have this node as it was before a rollback
	if uint32(version) <= c.marked.Load() {
		return nil
	}
	if err := c.cfg.MarkVersion(version); err != nil {
		return fmt.Errorf("marking the data directory as version %d: %w", version, err)
	}
	c.marked.Store(uint32(version))
	c.syncNow.raise()
	return nil
}

// raiseVersion returns next, or if every node is ready for it, a plan to follow current with a higher cluster version.
func (c *Coordinator) raiseVersion(current, next *plan.Plan) *plan.Plan {
	ripe := (&plan.View{Local: next, Twin: c.twin.latest().plan}).Ripe()
	if ripe <= next.ClusterVersion() {
		return next
	}
	if next == current {
		next = current.Successor()
	}
	c.log.Info("raising the cluster version", "to", ripe)
	next.Raised = ripe
	return next
}
