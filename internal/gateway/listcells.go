package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A page of an area's windows takes two steps. Each range lists the cells that may have an event in a window,
// and the first of those are then read as any cells are. So a listed cell is exactly what a read of it gives.

type listing = *relaypb.Listings_Listing

// listQuery is a checked request for such lists.
type listQuery struct {
	area         *event.Area
	product      event.Product
	after        event.Cell
	end          event.Second
	minWatermark event.Millis
	client       admission.Client
}

func (q *listQuery) wants(cell event.Cell) bool {
	return cell > q.after && cell.Product() == q.product && q.area.Contains(cell)
}

func (g *Gateway) listCells(ctx context.Context, req *apiv1.ListCellsRequest) (*apiv1.ListCellsResponse, error) {
	q, ranges, err := g.parseListQuery(ctx, req)
	if err != nil {
		return nil, err
	}
	listings, err := g.list(ctx, ranges, q)
	if err != nil {
		return nil, err
	}
	res := &apiv1.ListCellsResponse{WindowEndMs: int64(q.end.Millis()), WatermarkMs: math.MaxInt64}
	for _, l := range listings {
		res.WatermarkMs = min(res.WatermarkMs, l.Watermarks.GetEast(), l.Watermarks.GetWest())
		res.Gaps = gaps.Union(res.Gaps, l.Gaps)
	}
	cells, next := firstListed(listings)
	if next, err = g.readListed(ctx, res, cells, next, min(req.MinWatermarkMs, res.WatermarkMs)); err != nil {
		return nil, err
	}
	if res.Partial = partial(event.Millis(res.WatermarkMs), g.Latest()); next != 0 {
		res.Next = next.String()
	}
	return res, nil
}

func (g *Gateway) parseListQuery(ctx context.Context, req *apiv1.ListCellsRequest) (*listQuery, []event.Range, error) {
	common, refused := g.parseAreaQuery(ctx, &apiv1.ReadAreaRequest{Area: req.Area, Product: req.Product, After: req.After})
	switch {
	case refused != nil:
		return nil, nil, refused
	case req.MinWatermarkMs < 0:
		return nil, nil, errNegativeWatermark
	case int64(req.GetRange()) >= int64(g.Cluster.Ranges):
		return nil, nil, schema.Invalid("range", "this cluster has the ranges 0 to %d", g.Cluster.Ranges-1)
	}
	end, err := g.windowEnd(event.Millis(req.WindowEndMs))
	q := &listQuery{common.Area, common.Product, common.After, end, event.Millis(req.MinWatermarkMs), transport.ClientIn(ctx)}
	if req.Range != nil {
		return q, []event.Range{event.Range(*req.Range)}, err
	}
	return q, q.area.Ranges(q.product, g.Cluster.Partitioner()), err
}

// firstListed returns a page of the listed cells, in order. Unless next is zero, the following page begins after it.
func firstListed(listings []listing) (cells []event.Cell, next event.Cell) {
	for _, l := range listings {
		cells = append(cells, convert[event.Cell](l.Cells)...)
		if last := event.Cell(l.Last); last != 0 {
			next = min(cmp.Or(next, last), last)
		}
	}
	slices.Sort(cells)
	if len(cells) > maxAreaCells {
		last := cells[maxAreaCells-1]
		next = min(cmp.Or(next, last), last)
	}
	return cellsThrough(cells, next), next
}

// cellsThrough cuts a sorted list after a cell, unless that is zero.
func cellsThrough[C ~uint64](cells []C, last C) []C {
	if last == 0 {
		return cells
	}
	n, _ := slices.BinarySearch(cells, last+1)
	return cells[:n]
}

// readListed adds to a page the cells that have an event in a window. It returns an earlier next if they don't all fit.
func (g *Gateway) readListed(ctx context.Context, res *apiv1.ListCellsResponse, cells []event.Cell, next event.Cell, minWatermarkMs int64) (event.Cell, error) {
	var done event.Cell
	bytes := 0
	for some := range slices.Chunk(cells, schema.MaxCells) {
		if err := g.holdCells(ctx, len(some)); err != nil && done == 0 {
			return 0, err
		} else if err != nil {
			return done, nil
		}
		answers, err := g.answerCells(ctx, some, res.WindowEndMs, minWatermarkMs)
		if err != nil {
			return 0, err
		}
		for i, answer := range answers {
			if res.WatermarkMs = min(res.WatermarkMs, answer.WatermarkMs); hasEvents(answer) {
				if bytes += answer.SizeVT() + 4; bytes > board.MaxPageBytes {
					return done, nil
				}
				res.Cells = append(res.Cells, answer)
			}
			done = some[i]
		}
	}
	return next, nil
}

func hasEvents(cell *apiv1.Cell) bool {
	longest := cell.Windows[len(cell.Windows)-1]
	for _, s := range longest.Signals {
		if s.GetCount() != 0 || s.GetSum() != 0 || s.GetDistinct() != 0 || s.GetLast() != 0 {
			return true
		}
	}
	c := longest.Counts
	return c.DriverAvailable|c.DriverBusy|c.RideRequest|c.TripCompleted != 0
}

// list returns a listing for each range: the first that is fresh and has reached the wanted watermark, or else the freshest.
func (g *Gateway) list(ctx context.Context, ranges []event.Range, q *listQuery) ([]listing, error) {
	start, best := time.Now(), make([]listing, len(ranges))
	watermarks := func(l listing) [2]event.Millis {
		return [2]event.Millis{event.Millis(l.Watermarks.GetEast()), event.Millis(l.Watermarks.GetWest())}
	}
	reached := func(l listing) bool { return min(watermarks(l)[0], watermarks(l)[1]) >= q.minWatermark }
	var refused *refusal.Error
	s := search[event.Range, listing]{Questions: ranges, Hedge: timing.Silence, Patience: timing.SlowCall,
		Nodes: func(id event.Range) []*forward.Peer { return g.replicas(g.Region, id) },
		Ask: func(to *forward.Peer, ids []event.Range, done func([]listing, error)) {
			go func() { done(g.listAt(transport.WithoutVisit(ctx), to, ids, q)) }()
		},
		Settle: func(i int, _ *forward.Peer, answer *listing) bool {
			l := *answer
			if failed := forward.DecodeRefusal(l.Refusal); failed != nil {
				if failed.Reason == refusal.Overloaded || failed.Reason == refusal.Unsound {
					refused = failed
				}
				return false
			}
			if best[i] == nil || fresher(g.Region, watermarks(l), watermarks(best[i]), q.minWatermark) {
				best[i] = l
			}
			return reached(best[i]) && g.Clock.Now()-watermarks(best[i])[g.Region] < timing.Stale
		},
		Enough: func(i int) bool {
			if best[i] == nil {
				return refused != nil
			}
			return reached(best[i]) || time.Since(start) >= watermarkWait
		}}
	if run(ctx, g, &s); slices.Contains(best, nil) {
		return nil, cmp.Or(refused, errNoReplica)
	}
	return best, nil
}

func (g *Gateway) listAt(ctx context.Context, node *forward.Peer, ids []event.Range, q *listQuery) ([]listing, error) {
	if node == g.peers.Self {
		return g.listHere(ctx, ids, q), nil
	}
	if refused := node.Reserve(q.client); refused != nil {
		return refusedListings(refused, len(ids)), nil
	}
	defer node.Release(q.client)
	res, err := forward.Call(node, timing.SlowCall, &relaypb.ListCellsRequest{Ranges: convert[uint32](ids), Area: convert[uint64](q.area.Parts()),
		Product: uint32(q.product), After: uint64(q.after), End: int64(q.end), MinWatermarkMs: int64(q.minWatermark),
		Client: string(q.client), DeclaredMs: node.Declared()}, node.Relay.ListCells)
	if err == nil && len(res.Listings) != len(ids) {
		err = forward.ErrBadAnswer
	}
	return res.GetListings(), err
}

func refusedListings(refused *refusal.Error, n int) []listing {
	return slices.Repeat([]listing{{Refusal: forward.EncodeRefusal(refused)}}, n)
}

// listHere lists this node's replicas of some ranges. Together they give no more than a page of cells.
func (g *Gateway) listHere(ctx context.Context, ids []event.Range, q *listQuery) []listing {
	waiting, cancel := context.WithTimeout(ctx, watermarkSlice)
	defer cancel()
	for i := 0; q.minWatermark > 0 && i < len(ids); i++ {
		g.State.Await(waiting, ids[i], q.minWatermark)
	}
	permit, refused := g.Admission.Background.Join(q.client, admission.Read)
	if refused != nil {
		return refusedListings(refused, len(ids))
	}
	defer permit.End()
	var listings []listing
	var last event.Cell
	for _, id := range ids {
		found, err := g.State.List(id, q.end, func(cell event.Cell) bool { return (last == 0 || cell <= last) && q.wants(cell) })
		listings = append(listings, &relaypb.Listings_Listing{Refusal: forward.EncodeRefusal(transport.RefusalOf(err)),
			Cells: convert[uint64](found.Cells), Watermarks: fillWatermarks(new(apiv1.Watermarks), found.Watermarks), Gaps: found.Gaps})
		if len(found.Cells) > 0 {
			_, last = firstListed(listings)
		}
		for _, l := range listings {
			l.Cells, l.Last = cellsThrough(l.Cells, uint64(last)), uint64(last)
		}
	}
	return listings
}

func (r relay) ListCells(ctx context.Context, req *connect.Request[relaypb.ListCellsRequest]) (*connect.Response[relaypb.Listings], error) {
	m := req.Msg
	ids, area := r.checkRanges(m.Ranges), r.checkArea(m.Area)
	if ids == nil || area == nil {
		return nil, errMalformed
	} else if r.callerIsStale(m.DeclaredMs) {
		return nil, errStaleCaller
	}
	q := &listQuery{area, event.Product(m.Product), event.Cell(m.After), event.Second(m.End), event.Millis(m.MinWatermarkMs), admission.Client(m.Client)}
	if refused := r.admit(ctx, q.client, 0, len(ids)*rangeWorthBytes); refused != nil {
		return connect.NewResponse(&relaypb.Listings{Listings: refusedListings(refused, len(ids))}), nil
	}
	return connect.NewResponse(&relaypb.Listings{Listings: r.g.listHere(ctx, ids, q)}), nil
}
