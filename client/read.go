package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

const (
	maxRequestCells = 1000
	// watermarkWait is how long a node may hold a read for its MinWatermark.
	watermarkWait = 2 * time.Second
	// maxParallelReads bounds the requests that one call has out at once.
	maxParallelReads = 128
)

// ReadOptions says which windows to read. The zero value asks for the latest.
type ReadOptions struct {
	// WindowEnd is a whole second within the cluster's history.
	WindowEnd Millis
	// MinWatermark has the node wait up to 2 s for its watermark to get here.
	// It then answers anyway, so check the watermark of the answer.
	MinWatermark Millis
}

func (o ReadOptions) wait() time.Duration {
	if o.MinWatermark == 0 {
		return 0
	}
	return watermarkWait
}

// Cell reads a cell's windows and totals.
func (c *Client) Cell(ctx context.Context, cell Cell, o ReadOptions) (*apiv1.Cell, error) {
	req := &apiv1.GetCellRequest{Cell: cell.String(), WindowEndMs: int64(o.WindowEnd), MinWatermarkMs: int64(o.MinWatermark)}
	return ask(ctx, c, cellRoute(cell), o.wait(), func(ctx context.Context, n *node) (*apiv1.Cell, error) {
		return c.getCell(ctx, n, req)
	})
}

// Cells reads any number of cells, and returns them in order. Without a
// WindowEnd, their windows may end at different seconds.
func (c *Client) Cells(ctx context.Context, cells []Cell, o ReadOptions) ([]*apiv1.Cell, error) {
	answers := make([]*apiv1.Cell, len(cells))
	// Asking a standby may save a request. But a range counts far more cheaply while
	// nobody reads it, so that is not worth it for a call that would disturb them all.
	few := len(cells) < len(c.table.Load().own.ranges)
	err := c.scatter(ctx, cells, few, func(ctx context.Context, g group) error {
		req := &apiv1.ReadCellsRequest{Cells: g.names, WindowEndMs: int64(o.WindowEnd), MinWatermarkMs: int64(o.MinWatermark)}
		resp, err := ask(ctx, c, g.via, o.wait(), func(ctx context.Context, n *node) (*apiv1.ReadCellsResponse, error) {
			resp, err := message(n.api().ReadCells(ctx, connect.NewRequest(req)))
			if err == nil && len(resp.Cells) != len(g.names) {
				return nil, &Error{Reason: Unavailable, Node: n.url, Message: "the answer has the wrong number of cells"}
			}
			return resp, err
		})
		for i, answer := range resp.GetCells() {
			answers[g.indexes[i]] = answer
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return answers, nil
}

func message[T any](resp *connect.Response[T], err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	return resp.Msg, nil
}

// group is the cells of a call that one node is asked for.
type group struct {
	via     route
	names   []string
	indexes []int // of each in the call
}

// scatter divides cells among the nodes that hold them, and reads each group.
// If anyReplica will do, it prefers a node that is being asked already.
func (c *Client) scatter(ctx context.Context, cells []Cell, anyReplica bool, read func(context.Context, group) error) error {
	own := c.table.Load().own
	var groups []*group
	open := map[*node]*group{}
	for i, cell := range cells {
		via := cellRoute(cell)
		n := c.best(own, via)
		if j := slices.IndexFunc(via(own), func(n *node) bool { return open[n] != nil }); anyReplica && open[n] == nil && j >= 0 {
			n = via(own)[j]
		}
		g := open[n]
		if g == nil || len(g.names) == maxRequestCells {
			g = &group{via: via}
			open[n], groups = g, append(groups, g)
		}
		g.names, g.indexes = append(g.names, cell.String()), append(g.indexes, i)
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelReads)
	for _, g := range groups {
		reads.Go(func() error { return read(ctx, *g) })
	}
	return reads.Wait()
}
