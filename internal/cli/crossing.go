package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/operator"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// change is a cap, a lifting or a policy that one region has taken.
type change struct {
	takenIn string // empty if that isn't known
	// heldBy reports whether the region that a client is pinned to has it.
	heldBy func(context.Context, *client.Client) bool
}

// warnUnlessCrossed tells an operator who might otherwise take a change to bind both regions. Only the other region's own word will do.
func (c *connection) warnUnlessCrossed(cmd *cobra.Command, made change) {
	for _, region := range regionNames {
		if region != made.takenIn && !c.awaitChange(cmd.Context(), region, made) {
			fmt.Fprintf(cmd.ErrOrStderr(), "The regions may be out of touch: %s is not known to have this change. "+
				"Until it has, its zones are priced as before: make the change there too, with --region %[1]s.\n", region)
		}
	}
}

func (c *connection) awaitChange(ctx context.Context, region string, made change) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.Fresh)
	defer cancel()
	there, err := c.dial(ctx, regionValue(region))
	if err != nil {
		return false
	}
	defer there.Close()
	return operator.Poll(ctx, nil, func() (string, error) { return either(made.heldBy(ctx, there), "", "the change"), nil }) == nil
}
