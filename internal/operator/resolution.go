package operator

import (
	"context"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/caller"
	"github.com/twinsurge/twinsurge/internal/event"
)

// Resolution returns that of the cluster's cells, as either region gives it.
func (c Cluster) Resolution(ctx context.Context) (resolution int, err error) {
	either := Region{URLs: slices.Concat(c[event.East].ways(), c[event.West].ways()), HTTP: caller.InRegion(c[event.East].HTTP, "")}
	err = Poll(ctx, nil, func() (string, error) {
		routes, err := ask(ctx, either, node.GetRoutes, &apiv1.GetRoutesRequest{})
		resolution = int(routes.GetResolution())
		return setback(err)
	})
	return resolution, err
}
