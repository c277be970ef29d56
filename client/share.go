package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/platform/gather"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A read that crosses to the other region takes a round trip there anyway, so
	// it can wait this many times longer for company.
	foreignGathers = 4
	// And one for a node whose answers are piling up, this many.
	slowGathers = 2
	// The parts of wide reads wait this many times longer, as nobody expects hundreds of cells at once.
	partGathers = 5
	// For a node that refuses reads, they wait up to longestGather.
	longestGather = 100 * time.Millisecond
	// How long a node may hold a shared request for one multiplier. The second is
	// enough for it to find out that it is cut off.
	ownPatienceMs, foreignPatienceMs = 100, 1000

	maxAlone = 16
	// One that is refused keeps its place for this long. A region that is loading
	// refuses at once, and would otherwise spend its cores on that.
	aloneRest = 250 * time.Millisecond
)

// sharedReads turns single reads that overlap, and go to the same node, into
// many-cell reads. A request costs a node a hundred times what a cell does.
type sharedReads struct {
	cells gather.Queue[Cell, portion[apiv1.Cell]]
	// By whether the node's own region owns the cell: one that doesn't would
	// make all its companions wait for the other region.
	ownPrices, foreignPrices gather.Queue[Cell, portion[apiv1.Multiplier]]
	// A read of scattered cells calls nearly every node, so without sharing a node's calls would grow with the region's reads.
	parts gather.Queue[Cell, *apiv1.Cell]
	alone chan struct{}
}

// portion is one cell's part of a shared answer. If it is empty, the cell must be asked for alone.
type portion[T any] struct {
	value *T
	err   error
}

func (c *Client) prepareSharing(n *node) {
	s := &n.shared
	s.alone = make(chan struct{}, maxAlone)
	s.cells.Max = maxRequestCells
	s.ownPrices.Max = maxRequestCells
	s.foreignPrices.Max = maxRequestCells
	s.parts.Max = maxRequestCells
	s.space(c.readGaps(0))
	s.cells.OnBeat = true
	s.parts.OnBeat = true
	s.ownPrices.OnBeat = true
	s.foreignPrices.OnBeat = true
	setCall(n, &s.cells, func(cells []Cell) ([]portion[apiv1.Cell], error) { return c.readSharedCells(n, cells) })
	setCall(n, &s.parts, func(cells []Cell) ([]*apiv1.Cell, error) {
		ctx, cancel := context.WithTimeout(c.life, max(slowHedge, c.cfg.Patience))
		defer cancel()
		return c.callForCells(ctx, n, cells, true, ReadOptions{})
	})
	setCall(n, &s.ownPrices, func(cells []Cell) ([]portion[apiv1.Multiplier], error) {
		return c.readSharedPrices(n, cells, ownPatienceMs)
	})
	setCall(n, &s.foreignPrices, func(cells []Cell) ([]portion[apiv1.Multiplier], error) {
		return c.readSharedPrices(n, cells, foreignPatienceMs)
	})
}

// readGaps returns the beats on which single reads and the parts of wide ones leave for a region of so many nodes.
func (c *Client) readGaps(nodes int) (single, part time.Duration) {
	if gap := c.cfg.GatherReads; gap != 0 {
		return gap, partGathers * gap
	}
	single = route.ReadGap(nodes)
	return single, min(partGathers*single, timing.Beat)
}

// space sets how long each kind of read gathers.
func (s *sharedReads) space(gap, partGap time.Duration) {
	s.cells.Space(gap, slowGathers*gap)
	s.ownPrices.Space(gap, slowGathers*gap)
	s.foreignPrices.Space(foreignGathers*gap, 0)
	s.parts.Space(partGap, longestGather)
}

func setCall[A any](n *node, q *gather.Queue[Cell, A], call func([]Cell) ([]A, error)) {
	q.Call = func(cells []Cell) ([]A, error) {
		answers, err := call(cells)
		if err == nil {
			n.Heard() // the readers say so too, but in a busy process they may not run until the node is suspected
		}
		slowIfRefused(q, len(cells), err)
		return answers, err
	}
}

// slowIfRefused gathers more reads into each call to an overloaded node, while the calls have room.
// The throttle alone would do the opposite: what it refuses ends at once, so reads no longer overlap, and each call carries one.
func slowIfRefused[A any](q *gather.Queue[Cell, A], cells int, err error) {
	if ReasonOf(err) == Overloaded && cells < maxRequestCells/3 {
		q.Slow(longestGather)
	}
}

func (c *Client) readSharedCells(n *node, cells []Cell) ([]portion[apiv1.Cell], error) {
	ctx, cancel := context.WithTimeout(c.life, slowHedge) // a range without replicas would hold it for longer
	defer cancel()
	req := new(apiv1.ReadCellsRequest)
	req.Cells, req.Products = c.names(cells)
	resp, err := message(n.api().smallCells(ctx, connect.NewRequest(req)))
	portions := make([]portion[apiv1.Cell], len(cells))
	if len(resp.GetCells()) == len(cells) {
		for i, cell := range resp.Cells {
			portions[i].value = cell
		}
	}
	return portions, err
}

func (c *Client) readSharedPrices(n *node, cells []Cell, patienceMs uint32) ([]portion[apiv1.Multiplier], error) {
	req := &apiv1.ReadMultipliersRequest{PatienceMs: patienceMs}
	req.Cells, req.Products = c.names(cells)
	ctx, cancel := context.WithTimeout(c.life, raceLimit)
	defer cancel()
	resp, err := message(n.api().smallMultipliers(ctx, connect.NewRequest(req)))
	portions, given, refused := make([]portion[apiv1.Multiplier], len(req.Cells)), resp.GetMultipliers(), resp.GetRefused()
	for i, cell := range req.Cells {
		switch product := c.productOf(cells[i]); {
		case len(given) > 0 && given[0].Cell == cell && given[0].Product == product:
			portions[i].value, given = given[0], given[1:]
		case len(refused) > 0 && refused[0].Cell == cell && refused[0].Product == product:
			switch Reason(refused[0].Reason) {
			case NotOwner:
				portions[i].err = &Error{Reason: NotOwner, Node: n.url, Message: refused[0].OwnerRegion + " owns the cell, and can't be reached"}
			case Overloaded: // asking for it alone would add to that
				portions[i].err = holderOverloaded(n)
			}
			refused = refused[1:]
		}
	}
	return portions, err
}

func holderOverloaded(asked *node) *Error {
	return &Error{Reason: Overloaded, Node: asked.url, Message: "the node that prices the cell has more reads than it has CPU for", RetryAfter: time.Second}
}

// share gets a cell's answer in company if there is any. One sick range can
// spoil a shared request, so if that fails, short of overload, the cell is
// asked for alone, and gets an outcome of its own.
func share[T any](ctx context.Context, n *node, q *gather.Queue[Cell, portion[T]], cell Cell, early *ticket[T], alone func() (*T, error)) (*T, error) {
	answer := early.redeem(n)
	if answer == nil && q.Alone() {
		defer q.Back()
		value, err := alone()
		slowIfRefused(q, 1, err)
		return value, err
	} else if answer == nil {
		answer = join(n, q, cell)
	}
	select {
	case p := <-answer:
		if p.value == nil && p.err == nil {
			return askAlone(ctx, n, alone)
		}
		return p.value, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// join adds a cell to the next shared request, and returns where its portion will come.
func join[T any](n *node, q *gather.Queue[Cell, portion[T]], cell Cell) chan portion[T] {
	shared := make(chan portion[T], 1)
	q.Ask([]Cell{cell}, func(portions []portion[T], err error) {
		switch {
		case err == nil:
			shared <- portions[0]
		case refusesAll(n, err):
			shared <- portion[T]{err: err}
		default:
			shared <- portion[T]{}
		}
	})
	return shared
}

// refusesAll reports whether a shared request's failure would also be that of each of its reads alone.
func refusesAll(n *node, err error) bool {
	why := errorFrom(n, err)
	return why.Reason == Overloaded || why.RetryAfter > 0
}

// askAlone asks for what a shared request failed to bring. Only a few do
// so at a time, or one slow answer would turn into thousands of calls; the rest
// give up, to be tried again in company.
func askAlone[T any](ctx context.Context, n *node, alone func() (T, error)) (none T, _ error) {
	select {
	case n.shared.alone <- struct{}{}:
		value, err := alone()
		if err != nil && ctx.Err() == nil && errorFrom(n, err).Reason == Unavailable {
			time.AfterFunc(aloneRest, func() { <-n.shared.alone })
		} else {
			<-n.shared.alone
		}
		return value, err
	case <-time.After(ownPatienceMs * time.Millisecond):
		return none, &Error{Reason: Unavailable, Node: n.url, Message: "the node is not keeping up with reads", silent: true}
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
