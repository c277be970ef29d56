package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// maxOpenParts bounds the parts of wide reads that are under way at one node. Further reads that need
	// the node wait before they begin, where they cost nothing. After a stall they would otherwise starve the sends.
	maxOpenParts = 256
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

	open  atomic.Bool                // it counts in its node's openParts
	early atomic.Pointer[sharedPart] // its place in a shared call, until an attempt takes that over
}

// divide groups cells by the node of a region that holds them. It never prefers a standby to save
// a call: under load standbys are passive, and would pass the read on.
func (c *Client) divide(r *region, cells []Cell) (groups []*group) {
	open := map[*node]*group{}
	for i, cell := range cells {
		via := cellRoute(cell)
		n := c.best(r, via)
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

// scatter reads the groups at once, and puts their answers in their places in the call.
func scatter[T any](ctx context.Context, groups []*group, answers []T, read func(context.Context, *group) ([]T, error)) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelReads)
	for _, g := range groups {
		reads.Go(func() error {
			defer g.close()
			part, err := read(ctx, g)
			place(g, part, answers)
			return err
		})
	}
	return reads.Wait()
}

func place[T any](g *group, part, answers []T) {
	for i, answer := range part {
		answers[g.indexes[i]] = answer
	}
}

// heldBack reports whether the group must wait for its node's arrears. A node serves a small read ahead of those.
func (g *group) heldBack() bool { return g.wide && !g.alone && g.node.Backlogged() }

func backlogged(n *node) *Error {
	return &Error{Reason: Overloaded, Node: n.url, Message: "the node has more reads than it has CPU for, and has yet to answer earlier ones"}
}

// awaitRoom holds back a read that needs all of its groups while any of their nodes is backlogged, or
// has maxOpenParts. That costs no node anything. On success the groups are open.
func (c *Client) awaitRoom(ctx context.Context, groups []*group) error {
	return c.retry(ctx, func(time.Duration) error {
		if i := slices.IndexFunc(groups, (*group).heldBack); i >= 0 {
			return backlogged(groups[i].node)
		}
		return openParts(groups)
	})
}

// openParts counts the groups of a wide read in their nodes' openParts, unless one of the nodes has no room.
func openParts(groups []*group) error {
	if len(groups) == 0 || !groups[0].wide {
		return nil
	}
	for _, g := range groups {
		if g.node.openParts.Load() >= maxOpenParts {
			return &Error{Reason: Overloaded, Node: g.node.url, Message: "this Client is waiting for too many earlier reads of many cells from the node"}
		}
	}
	for _, g := range groups {
		g.node.openParts.Add(1)
		g.open.Store(true)
	}
	return nil
}

// close takes the group out of its node's openParts, if it is in them.
func (g *group) close() {
	if g.open.Swap(false) {
		g.node.openParts.Add(-1)
	}
}

const forever = time.Duration(math.MaxInt64)

// readPart is read for one group. If an overloaded node refuses it while other groups' answers wait, it asks again soon,
// and counts among that node's route.Arrears. After patience it returns the refusal.
func readPart[T any](ctx context.Context, c *Client, g *group, wait, patience time.Duration, do call[T]) (value T, err error) {
	began, settle := time.Now(), func() {}
	defer func() { settle() }()
	var final *Error
	err = c.retryRead(ctx, g.via, func(targets []target) (err error) {
		value, _, err = race(ctx, c, targets, wait, do)
		defer settle() // only once the part is owed again, so that no new read slips in between
		settle = func() {}
		switch refused, _ := errors.AsType[*Error](err); {
		case err == nil && g.wide:
			g.node.Served()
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
