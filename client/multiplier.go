package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/platform/gather"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Multiplier reads a cell's multiplier. It never returns a lower (epoch,
// version) than this Client has returned before, by a read or a watch. In a
// cut it asks the owning region itself, and fails with NotOwner if it can't
// reach that region or is pinned to the other.
func (c *Client) Multiplier(ctx context.Context, cell Cell) (*apiv1.Multiplier, error) {
	// Only a read whose zone's owner is known shares a request. That is only a hint, and every answer renews it.
	queue := func(n *node) *gather.Queue[Cell, portion[apiv1.Multiplier]] {
		switch owner, known := c.zoneOwners.Load(cell.Zone()); {
		case !known:
			return nil
		case owner == c.Region():
			return &n.shared.ownPrices
		}
		return &n.shared.foreignPrices
	}
	single := singleRead[apiv1.Multiplier]{cell, queue, func(ctx context.Context, n *node) (*apiv1.Multiplier, error) {
		return message(n.api().GetMultiplier(ctx, connect.NewRequest(&apiv1.GetMultiplierRequest{Cell: cell.String(), Product: c.productOf(cell)})))
	}}
	var m *apiv1.Multiplier
	err := c.retryInTurn(ctx, func(failing time.Duration) (err error) {
		var from target
		m, from, err = single.round(ctx, c, failing)
		if ReasonOf(err) == NotOwner || err == nil && !c.admit(cell, m) {
			m, err = c.askOtherRegion(ctx, cell, from, err, single.attempt(nil))
		}
		return err
	})
	if owner, _ := c.zoneOwners.Load(cell.Zone()); err == nil && owner != m.OwnerRegion {
		c.zoneOwners.Store(cell.Zone(), m.OwnerRegion)
	}
	return m, err
}

// askOtherRegion follows up an answer that was a refusal or, if refusal is
// nil, out of date: after a forced takeover, the old owner may still answer.
func (c *Client) askOtherRegion(ctx context.Context, cell Cell, first target, refusal error, get call[*apiv1.Multiplier]) (*apiv1.Multiplier, error) {
	t := c.table.Load()
	other := t.twin
	if first.region != t.own.name {
		other = t.own
	}
	if other != nil && c.best(other, cellRoute(cell)).trusted() {
		limited, cancel := context.WithTimeout(ctx, slowHedge)
		defer cancel()
		if m, _, err := race(limited, c, c.targets(cellRoute(cell), other), 0, get); err == nil && c.admit(cell, m) {
			return m, nil
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	return nil, &Error{Reason: Unavailable, Node: first.url, Message: "the multiplier is older than one already seen"}
}

// Price is one cell's part of the answer to Multipliers: a multiplier, or why there is none.
type Price struct {
	*apiv1.Multiplier
	Err *Error
}

// Multipliers reads the multipliers of any number of cells, in order, with the
// guarantee of Multiplier. A cell that can't be had now fails alone.
func (c *Client) Multipliers(ctx context.Context, cells []Cell) ([]Price, error) {
	groups := c.divide(c.table.Load().own, cells)
	if err := c.retry(ctx, func(time.Duration) error { return openParts(groups) }); err != nil {
		return nil, err
	}
	ctx, unbind := c.bound(ctx)
	defer unbind()
	age := beginAgeing()
	prices := make([]Price, len(cells))
	err := scatter(ctx, groups, prices, func(ctx context.Context, g *group) ([]Price, error) {
		giveUpAt := time.Now().Add(route.PartPatience)
		for g.heldBack() {
			if time.Now().After(giveUpAt) || c.sleep(ctx, jitter(timing.Beat)) != nil {
				return slices.Repeat([]Price{{Err: backlogged(g.node)}}, len(g.cells)), nil
			}
		}
		req := &apiv1.ReadMultipliersRequest{}
		req.Cells, req.Products = c.names(g.cells)
		resp, err := readPart(ctx, c, g, 0, time.Until(giveUpAt), func(ctx context.Context, n *node) (*apiv1.ReadMultipliersResponse, error) {
			method := n.api().smallMultipliers
			if g.wide {
				method = n.api().ReadMultipliers
			}
			resp, err := message(method(ctx, connect.NewRequest(req)))
			if len(resp.GetRefused()) > fewCells && slices.ContainsFunc(resp.Refused, func(r *apiv1.Refused) bool { return Reason(r.Reason) == Overloaded }) {
				return nil, holderOverloaded(n) // or mend would make a call of each
			}
			return resp, err
		})
		if refused, _ := errors.AsType[*Error](err); ReasonOf(err) == Overloaded && ctx.Err() == nil {
			return slices.Repeat([]Price{{Err: refused}}, len(g.cells)), nil
		}
		prices, given := make([]Price, len(g.cells)), resp.GetMultipliers()
		for i, cell := range g.cells {
			if len(given) > 0 && given[0].Cell == req.Cells[i] && given[0].Product == c.productOf(cell) {
				prices[i].Multiplier, given = given[0], given[1:]
			}
		}
		return prices, err
	})
	if err != nil {
		return nil, err
	}
	err = c.mend(ctx, cells, prices)
	fresh := age.freshFrom()
	for _, p := range prices {
		if p.Multiplier != nil && p.WatermarkMs < fresh {
			p.Partial = true
		}
	}
	return prices, err
}

// mend reads one by one the prices that are missing or out of date.
func (c *Client) mend(ctx context.Context, cells []Cell, prices []Price) error {
	limited, cancel := context.WithTimeout(ctx, slowHedge)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxParallelReads)
	for i, cell := range cells {
		if m := prices[i].Multiplier; prices[i].Err != nil || m != nil && c.admit(cell, m) {
			continue
		}
		reads.Go(func() error {
			m, err := c.Multiplier(limited, cell)
			prices[i] = Price{Multiplier: m}
			if err != nil && !errors.As(err, &prices[i].Err) {
				prices[i].Err = &Error{Reason: Unavailable, Message: err.Error()}
			}
			return nil
		})
	}
	_ = reads.Wait()
	return c.whyEnded(ctx)
}

// admit records a multiplier that a read returned, unless a higher one has been seen.
func (c *Client) admit(cell Cell, m *apiv1.Multiplier) bool {
	return c.record(cell, m, fromRead) == admitted
}
