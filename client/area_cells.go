package client

import (
	"context"
	"iter"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
)

// AreaCells reads the windows of every cell of some areas that has an event in any window, in order of index.
// It reads every page, and all cells have one window end.
func (c *Client) AreaCells(ctx context.Context, areas []Area, product Product, o ReadOptions) (*apiv1.ListCellsResponse, error) {
	age := beginAgeing()
	var all *apiv1.ListCellsResponse
	for page, err := range c.listCells(ctx, anyRoute, areas, nil, product, o) {
		if err != nil {
			return nil, err
		} else if all == nil {
			all = page
			continue
		}
		all.Cells = append(all.Cells, page.Cells...)
		all.WatermarkMs, all.Partial = min(all.WatermarkMs, page.WatermarkMs), all.Partial || page.Partial
		all.Gaps, all.Next = gaps.Union(all.Gaps, page.Gaps), page.Next
	}
	fresh := age.freshFrom()
	all.Partial = all.Partial || all.WatermarkMs < fresh
	for _, cell := range all.Cells {
		cell.Partial = cell.Partial || cell.WatermarkMs < fresh
	}
	return all, nil
}

// RangeCells yields the pages of AreaCells for one of the [Client.Ranges], and stops after an error.
// Going through the ranges one by one is the cheapest way to read every cell.
func (c *Client) RangeCells(ctx context.Context, r uint32, areas []Area, product Product, o ReadOptions) iter.Seq2[*apiv1.ListCellsResponse, error] {
	return c.listCells(ctx, func(in *region) []*node { return in.ranges[int(r)%len(in.ranges)] }, areas, &r, product, o)
}

func (c *Client) listCells(ctx context.Context, via choice, areas []Area, r *uint32, product Product, o ReadOptions) iter.Seq2[*apiv1.ListCellsResponse, error] {
	return func(yield func(*apiv1.ListCellsResponse, error) bool) {
		for end, after := int64(o.WindowEnd), ""; ; {
			req := &apiv1.ListCellsRequest{Area: areas, Range: r, Product: c.Grid().Products.Name(product),
				WindowEndMs: end, MinWatermarkMs: int64(o.MinWatermark), After: after}
			page, err := ask(ctx, c, via, recountWait, func(ctx context.Context, n *node) (*apiv1.ListCellsResponse, error) {
				return message(n.api().ListCells(ctx, connect.NewRequest(req)))
			})
			end, after = page.GetWindowEndMs(), page.GetNext()
			if !yield(page, err) || after == "" {
				return
			}
		}
	}
}
