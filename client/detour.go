package client

import (
	"context"
	"errors"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file takes reads of windows to the other region, by the rules of route.Detour.

// mayDetour is false for a pinned Client, and for a past window, whose recount is too costly to do twice.
func (c *Client) mayDetour(o ReadOptions) bool { return o.WindowEnd == 0 && c.table.Load().twin != nil }

// hedged reads cells by own, and from the twin too if that is late. It has been under way for waited.
func (c *Client) hedged(ctx context.Context, cells []Cell, o ReadOptions, waited time.Duration, own func(context.Context) ([]*apiv1.Cell, error)) ([]*apiv1.Cell, error) {
	if !c.mayDetour(o) {
		return own(ctx)
	}
	after := max(route.LateAfter, c.cfg.Patience/3) - waited
	if o.MinWatermark != 0 { // a healthy node takes a while to get there
		after += time.Duration(timing.Late) * time.Millisecond
	}
	return route.Hedge(ctx, &c.detour, after, own, func(ctx context.Context) ([]*apiv1.Cell, bool) { return c.readFromTwin(ctx, cells, o) })
}

// replaceBehind gives the twin's answers in place of those for which the Client's region lacks the twin's events.
func (c *Client) replaceBehind(ctx context.Context, cells []Cell, o ReadOptions, answers []*apiv1.Cell) {
	if !slices.ContainsFunc(answers, (*apiv1.Cell).GetPartial) || !c.mayDetour(o) {
		return
	}
	var behind group
	now, inEast := Millis(time.Now().UnixMilli()), c.Region() == event.East.String()
	for i, answer := range answers {
		own, twin := Millis(answer.Watermarks.GetEast()), Millis(answer.Watermarks.GetWest())
		if !inEast {
			own, twin = twin, own
		}
		if answer.Partial && route.Behind(own, twin, now) {
			behind.cells = append(behind.cells, cells[i])
			behind.indexes = append(behind.indexes, i)
		}
	}
	probe := func() bool {
		_, whole := c.readFromTwin(c.life, behind.cells[:1], ReadOptions{})
		return whole
	}
	if len(behind.cells) == 0 || !c.detour.TwinIsAhead(probe) {
		return
	}
	if theirs, whole := c.readFromTwin(ctx, behind.cells, o); whole {
		c.detour.TwinWasWhole()
		place(&behind, theirs, answers)
	}
}

var errNotWhole = errors.New("the twin has no whole answer")

// readFromTwin asks each of the twin's nodes once, and reports whether all had a whole answer.
func (c *Client) readFromTwin(ctx context.Context, cells []Cell, o ReadOptions) (_ []*apiv1.Cell, whole bool) {
	ctx, cancel := context.WithTimeout(ctx, slowHedge)
	defer cancel()
	answers := make([]*apiv1.Cell, len(cells))
	err := scatter(ctx, c.divide(c.table.Load().twin, cells), answers, func(ctx context.Context, g *group) (part []*apiv1.Cell, err error) {
		if !g.node.trusted() {
			return nil, errNotWhole
		}
		alone := func() ([]*apiv1.Cell, error) { return c.callForCells(ctx, g.node, g.cells, true, o) }
		if o == (ReadOptions{}) && len(g.cells) <= thinPart {
			part, err = sharePart(ctx, g, alone)
		} else {
			part, err = alone()
		}
		if err != nil {
			return nil, g.node.failed(err)
		}
		now := Millis(time.Now().UnixMilli())
		if slices.ContainsFunc(part, func(a *apiv1.Cell) bool { return a.Partial || !route.Whole(Millis(a.WatermarkMs), o.MinWatermark, now) }) {
			return nil, errNotWhole
		}
		return part, nil
	})
	return answers, err == nil
}
