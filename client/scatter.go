package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// maxOpenParts bounds the parts of wide reads that are under way. The other reads wait before they begin, where
	// they cost nothing. In a large region each has dozens of parts, and after a stall those would starve the sends.
	maxOpenParts = 2048
	// Parts share calls if they have no more than thinPart cells on average. A larger one is worth a call of its own.
	thinPart = 2 * fewCells
)

// group is the cells of a call that one node is asked for.
type group struct {
	node    *node
	via     choice
	cells   []Cell
	indexes []int // of each in the call
	alone   bool  // it is the whole call
	wide    bool  // the call has over fewCells
	thin    bool  // and is spread over so many nodes that its parts share calls
}

// divide groups cells by the node that holds them. If anyReplica will do, it
// prefers a node that is being asked already.
func (c *Client) divide(cells []Cell, anyReplica bool) (groups []*group) {
	own := c.table.Load().own
	open := map[*node]*group{}
	for i, cell := range cells {
		via := cellRoute(cell)
		n := c.best(own, via)
		if j := slices.IndexFunc(via(own), func(n *node) bool { return open[n] != nil }); anyReplica && open[n] == nil && j >= 0 {
			n = via(own)[j]
		}
		g := open[n]
		if g == nil || len(g.cells) == maxRequestCells {
			g = &group{node: n, via: via, wide: len(cells) > fewCells}
			open[n], groups = g, append(groups, g)
		}
		g.cells, g.indexes = append(g.cells, cell), append(g.indexes, i)
	}
	for _, g := range groups {
		g.alone = len(groups) == 1
		g.thin = g.wide && !g.alone && len(cells) <= thinPart*len(groups)
	}
	return groups
}

// scatter reads the groups at once, and returns their answers in the order of the call.
func scatter[T any](ctx context.Context, groups []*group, read func(context.Context, group) ([]T, error)) ([]T, error) {
	total := 0
	for _, g := range groups {
		total += len(g.cells)
	}
	answers := make([]T, total)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelReads)
	for _, g := range groups {
		reads.Go(func() error {
			part, err := read(ctx, *g)
			for i, answer := range part {
				answers[g.indexes[i]] = answer
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return answers, nil
}

// heldBack reports whether the group must wait for its node's arrears. A node serves a small read ahead of those.
func (g *group) heldBack() bool { return g.wide && !g.alone && g.node.Backlogged() }

func backlogged(n *node) *Error {
	return &Error{Reason: Overloaded, Node: n.url, Message: "the node has more reads than it has CPU for, and has yet to answer earlier ones"}
}

var errTooManyParts = &Error{Reason: Overloaded, Message: "this Client is waiting for too many earlier reads of many cells"}

// awaitRoom holds back a read that needs all of its groups while any of their nodes is backlogged, or the Client has
// maxOpenParts. That costs no node anything. On success each thin group counts in openParts, until the caller takes it out.
func (c *Client) awaitRoom(ctx context.Context, groups []*group) error {
	return c.retry(ctx, func(time.Duration) error {
		if i := slices.IndexFunc(groups, (*group).heldBack); i >= 0 {
			return backlogged(groups[i].node)
		}
		if len(groups) > 0 && groups[0].thin {
			return c.openMoreParts(len(groups))
		}
		return nil
	})
}

// openMoreParts counts a read's parts in openParts, unless there is no room.
func (c *Client) openMoreParts(n int) error {
	if parts := int64(n); c.openParts.Add(parts)-parts >= maxOpenParts {
		c.openParts.Add(-parts)
		return errTooManyParts
	}
	return nil
}

const forever = time.Duration(math.MaxInt64)

// readPart is read for one group. If an overloaded node refuses it while other groups' answers wait, it asks again soon,
// and counts among that node's route.Arrears. After patience it returns the refusal.
func readPart[T any](ctx context.Context, c *Client, g group, wait, patience time.Duration, do call[T]) (value T, err error) {
	began, settle := time.Now(), func() {}
	defer func() { settle() }()
	var final *Error
	err = c.retryRead(ctx, g.via, func(targets []target) (err error) {
		value, _, err = race(ctx, c, targets, wait, do)
		defer settle() // only once the part is owed again, so that no new read slips in between
		settle = func() {}
		switch refused, _ := errors.AsType[*Error](err); {
		case ReasonOf(err) != Overloaded:
		case time.Since(began) >= patience:
			final = refused
			return nil
		case !g.alone:
			settle = g.node.Owe()
			soon := *refused
			soon.RetryAfter = min(soon.RetryAfter, timing.Beat)
			return &soon
		}
		return err
	})
	if final != nil {
		return value, final
	}
	return value, err
}
