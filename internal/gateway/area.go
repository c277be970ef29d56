package gateway

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	maxAreaCells    = 10_000 // in one page
	maxRefusedZones = 1000
)

// Areas is the part of this node's publisher that deals in whole ranges.
type Areas interface {
	// Survey refuses as Prices.Multiplier does. With a Limit of zero it lists no cell.
	Survey(event.Range, *board.Query) (board.Survey, error)
	// Progress refuses with Elsewhere unless this node holds the range's lease.
	Progress(event.Range) (board.Progress, error)
	// Warrant refuses likewise, and unless this node has lately heard of the caps.
	Warrant(event.Range) (board.Warrant, error)
	// Excerpt refuses with Elsewhere unless this node's replica has read the range's log up to a position, in the same history.
	Excerpt(r event.Range, area *event.Area, product event.Product, from feed.Position) (*board.Excerpt, error)
}

func (g *Gateway) readArea(ctx context.Context, req *apiv1.ReadAreaRequest) (*apiv1.ReadAreaResponse, error) {
	query, refused := g.parseAreaQuery(ctx, req)
	if refused != nil {
		return nil, refused
	}
	waiting := ctx
	if patience := time.Duration(req.PatienceMs) * time.Millisecond; patience > 0 {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	start := time.Now()
	a := g.newAreaRead(query, transport.ClientIn(ctx))
	defer a.release()
	quotes, next, err := a.page(waiting, int(cmp.Or(req.Top, maxAreaCells)))
	if err != nil {
		return nil, err
	}
	for i, bytes := 0, 0; i < len(quotes) && !query.Highest; i++ {
		if bytes += quotes[i].MessageBytes(quotes[i].Node); bytes > board.MaxPageBytes {
			quotes, next = quotes[:i], quotes[i-1].Cell
		}
	}
	if err := transport.VisitOf(ctx).Hold(len(quotes) * transport.BytesPerQuote); err != nil {
		return nil, err
	}
	transport.VisitOf(ctx).Resume(len(quotes))
	slices.SortStableFunc(quotes, func(p, q *forward.Quote) int { return cmp.Compare(q.Value, p.Value) })
	res, now := &apiv1.ReadAreaResponse{Multipliers: make([]*apiv1.Multiplier, len(quotes)), Refused: a.refusals()}, g.Latest()
	watermark := a.watermark()
	for i, q := range quotes {
		res.Multipliers[i] = g.present(new(apiv1.Multiplier), q, now)
		watermark = min(watermark, q.Watermark)
	}
	if g.spoiledByOverload(watermark, now, time.Since(start)) {
		return nil, errAgedInQueue
	}
	if len(res.Refused) == 0 {
		res.WatermarkMs = int64(g.presentWatermark(watermark))
	}
	if res.Partial = partial(event.Millis(res.WatermarkMs), now); next != 0 && !query.Highest {
		res.Next = next.String()
	}
	return res, transport.VisitOf(ctx).FitsGRPC(res, "lower top, or page through all without it")
}

func (g *Gateway) parseAreaQuery(ctx context.Context, req *apiv1.ReadAreaRequest) (q board.Query, refused *refusal.Error) {
	q = board.Query{Above: rule.Par, Highest: req.Top > 0}
	switch {
	case req.Above != nil && !(*req.Above >= 1):
		return q, schema.Invalid("above", "it must be at least 1.0: a cell that is not listed is at 1.0")
	case req.Top > maxAreaCells:
		return q, schema.Invalid("top", "it may be at most %d: leave it out, and page through all with after", maxAreaCells)
	case req.Top > 0 && req.After != "":
		return q, schema.Invalid("after", "an answer to top has only one page: leave one of them out")
	case req.Above != nil:
		const roundingError = 1e-8
		q.Above = rule.Hundredths(min(*req.Above*100+roundingError, float64(rule.Highest)))
	}
	if q.Product, refused = schema.Product("product", req.Product, g.grid()); refused != nil {
		return q, refused
	}
	if req.After != "" {
		after, refused := schema.Cell("after", req.After, g.Cluster.Resolution)
		if refused != nil {
			return q, schema.Invalid("after", "%.32q is not the next of an earlier page", req.After)
		}
		q.After = after.For(q.Product)
	}
	q.Area, refused = g.parseArea(ctx, req.Area)
	return q, refused
}

// parseArea draws an area under a permit, which a stream has none of yet, and charges the request for keeping it.
func (g *Gateway) parseArea(ctx context.Context, texts []string) (*event.Area, *refusal.Error) {
	const bytesPerPart, fewParts = 64, 16 // which transport.BytesPerVisit covers
	if len(texts) == 0 {
		return g.everywhere, nil
	}
	v := transport.VisitOf(ctx)
	if v.TakePermit() {
		defer v.ReleasePermit()
	}
	area, refused := schema.Area("area", texts, g.Cluster.Resolution)
	if refused != nil {
		return nil, refused
	}
	return area, transport.RefusalOf(v.Hold(max(len(area.Parts())-fewParts, 0) * bytesPerPart))
}

// page returns the first cells by the query's rank, and the last of them if there are more.
//
// Each range is asked for little more than its share. One that was cut short within the page is asked again for more.
func (a *areaRead) page(ctx context.Context, size int) (quotes []*forward.Quote, next event.Cell, err error) {
	share := float64(size) / float64(len(a.ranges))
	a.Limit = min(int(share+4*math.Sqrt(share))+4, size+1)
	for open := a.ranges; len(open) > 0; a.Limit = min(4*a.Limit, maxSurveyCells) {
		if err := a.survey(ctx, open); err != nil {
			return nil, 0, err
		}
		a.renew(ctx)
		quotes = a.listed(ctx)
		slices.SortFunc(quotes, func(p, q *forward.Quote) int { return a.Compare(priceOf(p), priceOf(q)) })
		var short []*surveyedRange
		for _, r := range a.ranges {
			if slices.ContainsFunc(r.by[:], func(s *survey) bool {
				return s.answered() && s.Last.Cell != 0 && (len(quotes) < size || a.Compare(s.Last, priceOf(quotes[size-1])) < 0)
			}) {
				short = append(short, r)
			}
		}
		if open = short; len(open) > 0 && a.Limit == maxSurveyCells {
			return nil, 0, errNoPublisher // thousands of a range's prices fell during the read
		}
	}
	cutShort := func(r *surveyedRange) bool {
		return slices.ContainsFunc(r.by[:], func(s *survey) bool { return s.answered() && s.Last.Cell != 0 })
	}
	if len(quotes) > size || slices.ContainsFunc(a.ranges, cutShort) {
		return quotes[:size], quotes[size-1].Cell, nil
	}
	return quotes, 0, nil
}

func priceOf(q *forward.Quote) board.Price { return board.Price{Cell: q.Cell, Value: q.Value} }

// listed returns the quotes that the surveys speak for. It reads the unsettled ones as any cell is read.
func (a *areaRead) listed(ctx context.Context) (listed []*forward.Quote) {
	var unsettled []event.Cell
	for _, r := range a.ranges {
		for _, s := range r.by {
			for i := 0; s.answered() && i < len(s.quotes); i++ {
				switch q := &s.quotes[i]; {
				case r.speaker(q.Cell.Zone(), a.Cluster.Home) != s:
				case q.Refused != nil:
					unsettled = append(unsettled, q.Cell)
				case q.Value > a.Above:
					listed = append(listed, q)
				}
			}
		}
	}
	a.unread = nil
	for cells := range slices.Chunk(unsettled, forward.MaxBatch) {
		quotes := a.quote(ctx, cells)
		for i := range quotes {
			if q := &quotes[i]; q.Refused != nil {
				a.unread = append(a.unread, q)
			} else if q.Value > a.Above {
				listed = append(listed, q)
			}
		}
	}
	return listed
}

// watermark returns the least for the cells that are left out.
func (a *areaRead) watermark() event.Millis {
	least := event.Millis(math.MaxInt64)
	for _, r := range a.ranges {
		for z := range r.samples(a.Area, a.Cluster.Home) {
			if s := r.speaker(z, a.Cluster.Home); s != nil {
				least = min(least, s.Watermark)
			}
		}
	}
	return least
}

// refusals names the zones of which cells may be missing.
func (a *areaRead) refusals() (refusals []*apiv1.Refused) {
	type lack struct {
		cell   event.Cell
		owner  event.Region
		reason refusal.Reason
	}
	lacks := map[lack]bool{}
	for _, q := range a.unread {
		lacks[lack{q.Cell.Zone(), q.Region, transport.Public(q.Refused).Reason}] = true
	}
	var seen []*surveyedRange // ranges mostly fail alike, and an area may have 41,162 zones
	for _, r := range a.ranges {
		if r.whole(a.Area, a.Cluster.Home) || slices.ContainsFunc(seen, r.alike) {
			continue
		}
		seen = append(seen, r)
		known := a.zonesHint().Merge(r.zones(event.East)).Merge(r.zones(event.West))
		for z := range a.Area.Zones {
			if r.speaker(z, a.Cluster.Home) == nil {
				owner := known.Term(z, a.Cluster.Home(z)).Owner()
				lacks[lack{z, owner, r.by[owner].reason()}] = true
			}
		}
	}
	named := map[lack][]byte{} // a parent has an event.ZoneSet
	for l := range lacks {
		if len(lacks) <= maxRefusedZones {
			named[l] = nil
			continue
		}
		parent := lack{l.cell.Parent(0), l.owner, l.reason}
		if named[parent] == nil {
			named[parent] = new(event.ZoneSet)[:]
		}
		(*event.ZoneSet)(named[parent]).Add(l.cell)
	}
	for _, l := range slices.SortedFunc(maps.Keys(named), func(l, m lack) int {
		return cmp.Or(cmp.Compare(l.cell, m.cell), cmp.Compare(l.owner, m.owner), cmp.Compare(l.reason, m.reason))
	}) {
		refusals = append(refusals, &apiv1.Refused{Cell: l.cell.String(), Product: a.grid().Products.Name(a.Product), Reason: string(l.reason), OwnerRegion: l.owner.String(), Zones: named[l]})
	}
	return refusals
}

// zonesHint returns the zones' terms in the last survey or report that this node was given,
// raised by any that replicas have given with their refusals since.
func (g *Gateway) zonesHint() zone.Table { return *cmp.Or(g.surveyedZones.Load(), new(zone.Table)) }
