package client

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// ListBatches returns what a region remembers of one page of a source's seqs.
// It fails with Conflict until the cluster's version has risen to 3.
func (c *Client) ListBatches(ctx context.Context, source string, page uint64) (*apiv1.ListBatchesResponse, error) {
	req := &apiv1.ListBatchesRequest{Source: source, Page: page}
	shard := event.ShardOf(source, page<<event.PageBits, len(c.table.Load().own.shards))
	return ask(ctx, c, shardRoute(int(shard)), 0, func(ctx context.Context, n *node) (*apiv1.ListBatchesResponse, error) {
		res, err := message(n.api().ListBatches(ctx, connect.NewRequest(req)))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return nil, &Error{Reason: Conflict, Message: "the node is of a release that can't list batches", Node: n.url}
		}
		return res, err
	})
}
