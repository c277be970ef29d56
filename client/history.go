package client

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// finalWait is how long a node may hold a question about the last few seconds, until its answer is final.
const finalWait = timing.Stuck

// History returns a cell's publications from one time to another, both included, the oldest
// first. With a from of 0 it begins with the one that was in force when the history starts,
// and with a to of 0 it goes up to now. It fails with TooOld for a time before that start.
func (c *Client) History(ctx context.Context, cell Cell, from, to Millis) (*apiv1.ListMultipliersResponse, error) {
	req := &apiv1.ListMultipliersRequest{Cell: cell.String(), Product: c.productOf(cell), FromMs: int64(from), ToMs: int64(to)}
	return ask(ctx, c, cellRoute(cell), finalWait, func(ctx context.Context, n *node) (*apiv1.ListMultipliersResponse, error) {
		return message(n.api().ListMultipliers(ctx, connect.NewRequest(req)))
	})
}

// MultiplierAt returns the publication that was in force for a cell at a time.
func (c *Client) MultiplierAt(ctx context.Context, cell Cell, at Millis) (*apiv1.Multiplier, error) {
	req := &apiv1.GetMultiplierRequest{Cell: cell.String(), Product: c.productOf(cell), AtMs: int64(at)}
	return ask(ctx, c, cellRoute(cell), finalWait, func(ctx context.Context, n *node) (*apiv1.Multiplier, error) {
		return message(n.api().GetMultiplier(ctx, connect.NewRequest(req)))
	})
}

// Ranges returns how many ranges the cluster's cells are hashed into.
func (c *Client) Ranges() int { return len(c.table.Load().own.ranges) }

// RangeOf returns the range that holds a cell.
func (c *Client) RangeOf(cell Cell) int { return int(c.partitioner().Range(cell)) }

// ScanHistory returns a page of the publications of every cell and product of a range. To read
// them all, or to follow them and miss none, page through each of the Ranges.
func (c *Client) ScanHistory(ctx context.Context, req *apiv1.ScanHistoryRequest) (*apiv1.ScanHistoryResponse, error) {
	via := func(r *region) []*node { return r.ranges[int(req.Range)%len(r.ranges)] }
	return ask(ctx, c, via, watermarkWait, func(ctx context.Context, n *node) (*apiv1.ScanHistoryResponse, error) {
		return message(n.api().ScanHistory(ctx, connect.NewRequest(req)))
	})
}
