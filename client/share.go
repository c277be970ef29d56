package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/platform/gather"
)

// A read that crosses to the other region takes a round trip there anyway, so
// it can wait this many times longer for company.
const foreignGathers = 4

// sharedReads turns single reads that overlap, and go to the same node, into
// many-cell reads. A request costs a node a hundred times what a cell does.
type sharedReads struct {
	cells gather.Queue[string, *apiv1.Cell]
	// By whether the node's own region owns the cell: one that doesn't would
	// make all its companions wait for the other region.
	ownPrices, foreignPrices gather.Queue[string, *apiv1.Multiplier]
}

func (c *Client) prepareSharing(n *node) {
	s := &n.shared
	s.cells.Gap, s.ownPrices.Gap, s.foreignPrices.Gap = c.cfg.Gather, c.cfg.Gather, foreignGathers*c.cfg.Gather
	s.cells.Max, s.ownPrices.Max, s.foreignPrices.Max = maxRequestCells, maxRequestCells, maxRequestCells
	s.cells.Call = func(cells []string) ([]*apiv1.Cell, error) {
		ctx, cancel := context.WithTimeout(c.life, slowHedge)
		defer cancel()
		resp, err := message(n.api().ReadCells(ctx, connect.NewRequest(&apiv1.ReadCellsRequest{Cells: cells})))
		return inOrder(cells, resp.GetCells()), err
	}
	s.ownPrices.Call = func(cells []string) ([]*apiv1.Multiplier, error) {
		ctx, cancel := context.WithTimeout(c.life, slowHedge)
		defer cancel()
		resp, err := message(n.api().ReadMultipliers(ctx, connect.NewRequest(&apiv1.ReadMultipliersRequest{Cells: cells})))
		return inOrder(cells, resp.GetMultipliers()), err
	}
	s.foreignPrices.Call = s.ownPrices.Call
}

// inOrder returns each cell's answer, or nil where a response has left it out.
func inOrder[A interface{ GetCell() string }](cells []string, given []A) []A {
	answers := make([]A, len(cells))
	for i, cell := range cells {
		if len(given) > 0 && given[0].GetCell() == cell {
			answers[i], given = given[0], given[1:]
		}
	}
	return answers
}

// share gets a cell's answer in company if there is any. One sick range can hold
// up or spoil a shared request, so whatever goes wrong, short of overload, the
// cell is then asked for alone, and gets an outcome of its own.
func share[A any](ctx context.Context, c *Client, n *node, q *gather.Queue[string, *A], cell string, alone func() (*A, error)) (*A, error) {
	if q.Alone() {
		defer q.Back()
		return alone()
	}
	shared := make(chan outcome[[]*A], 1)
	q.Ask([]string{cell}, func(answers []*A, err error) { shared <- outcome[[]*A]{value: answers, err: err} })
	select {
	case o := <-shared:
		if o.err == nil && o.value[0] != nil {
			return o.value[0], nil
		}
		if o.err != nil && errorFrom(n, o.err).Reason == Overloaded {
			return nil, o.err
		}
	case <-time.After(q.Gap + c.cfg.Patience):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return alone()
}

func (c *Client) getCell(ctx context.Context, n *node, req *apiv1.GetCellRequest) (*apiv1.Cell, error) {
	alone := func() (*apiv1.Cell, error) { return message(n.api().GetCell(ctx, connect.NewRequest(req))) }
	if req.WindowEndMs != 0 || req.MinWatermarkMs != 0 {
		return alone()
	}
	return share(ctx, c, n, &n.shared.cells, req.Cell, alone)
}

// getMultiplier shares a request once it has learned who owns the cell's zone.
// That is only a hint, and every answer renews it.
func (c *Client) getMultiplier(ctx context.Context, n *node, cell Cell) (m *apiv1.Multiplier, err error) {
	req := &apiv1.GetMultiplierRequest{Cell: cell.String()}
	alone := func() (*apiv1.Multiplier, error) { return message(n.api().GetMultiplier(ctx, connect.NewRequest(req))) }
	owner, known := c.zoneOwners.Load(cell.Zone())
	switch {
	case !known:
		m, err = alone()
	case owner == c.Region():
		m, err = share(ctx, c, n, &n.shared.ownPrices, req.Cell, alone)
	default:
		m, err = share(ctx, c, n, &n.shared.foreignPrices, req.Cell, alone)
	}
	if err == nil && owner != m.OwnerRegion {
		c.zoneOwners.Store(cell.Zone(), m.OwnerRegion)
	}
	return m, err
}
