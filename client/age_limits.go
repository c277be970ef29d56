package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// AgeLimits returns how old an event may be, and how far ahead of the cluster's time.
func (c *Client) AgeLimits(ctx context.Context) (maxAge, maxAhead time.Duration, _ error) {
	routes, err := ask(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*apiv1.Routes, error) {
		return message(n.api().GetRoutes(ctx, connect.NewRequest(&apiv1.GetRoutesRequest{})))
	})
	return time.Duration(routes.GetMaxAgeSeconds()) * time.Second, time.Duration(routes.GetMaxAheadSeconds()) * time.Second, err
}
