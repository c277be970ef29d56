package gateway

import (
	"cmp"
	"context"
	"errors"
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
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const maxListed, maxScanned = 20_000, 10_000 // publications in one answer

func (g *Gateway) multiplierAt(ctx context.Context, req *apiv1.GetMultiplierRequest) (*apiv1.Multiplier, error) {
	res, err := g.recall(ctx, &relaypb.RecallRequest{Question: &relaypb.RecallRequest_At{At: req}})
	return res.GetAt(), err
}

func (g *Gateway) listMultipliers(ctx context.Context, req *apiv1.ListMultipliersRequest) (*apiv1.ListMultipliersResponse, error) {
	res, err := g.recall(ctx, &relaypb.RecallRequest{Question: &relaypb.RecallRequest_List{List: req}})
	return res.GetList(), cmp.Or(err, transport.VisitOf(ctx).FitsGRPC(res.GetList(), "ask for a shorter span"))
}

func (g *Gateway) scanHistory(ctx context.Context, req *apiv1.ScanHistoryRequest) (*apiv1.ScanHistoryResponse, error) {
	res, err := g.recall(ctx, &relaypb.RecallRequest{Question: &relaypb.RecallRequest_Scan{Scan: req}})
	return res.GetScan(), err
}

// recall has a range's history read. If this region's may have lost publications, the twin's is better, unless it may have too.
func (g *Gateway) recall(ctx context.Context, req *relaypb.RecallRequest) (*relaypb.RecallResponse, error) {
	q, err := g.parseRecall(req, req.GetScan() != nil)
	if err != nil {
		return nil, err
	}
	visit := transport.VisitOf(ctx)
	req.Client = string(visit.Client)
	// It waits here rather than at a replica, where it would take up a connection between nodes.
	if left := time.Duration(q.final-g.Clock.Now()) * time.Millisecond; left > 0 && q.waits {
		transport.ReleasePermit(ctx)
		sleep(ctx, left)
	}
	found, err := g.recallIn(ctx, g.Region, q.id, req)
	if (found.GetLacking() || refusal.ReasonOf(err) == refusal.Unsound) && g.reachesTwin(q.id) {
		if theirs, failed := g.recallIn(ctx, g.Region.Twin(), q.id, req); failed == nil && (err != nil || !theirs.Lacking) {
			found, err = theirs, nil
		}
	}
	if err != nil {
		return nil, err
	}
	size := len(found.List.GetPublications()) + len(found.Scan.GetRecords())
	visit.Resume(size)
	return found, visit.Hold(size * transport.BytesPerQuote)
}

// recallIn asks one region's replicas. They may have kept different amounts of the history, so only the last one's "too old" is final.
// Nor is a partial answer, which may be that of a replica that has just been frozen.
func (g *Gateway) recallIn(ctx context.Context, region event.Region, id event.Range, req *relaypb.RecallRequest) (*relaypb.RecallResponse, error) {
	client := admission.Client(req.Client)
	type answer = *relaypb.RecallResponse
	var found answer
	var refused *refusal.Error
	s := search[event.Range, answer]{Questions: []event.Range{id}, Hedge: timing.Silence, Patience: timing.Failover,
		Nodes: func(id event.Range) []*forward.Peer {
			return g.replicas(region, id)
		},
		Ask: func(to *forward.Peer, _ []event.Range, done func([]answer, error)) {
			go func(ctx context.Context) {
				if to == g.peers.Self {
					done([]answer{g.recallHere(ctx, req)}, nil)
					return
				}
				if refused := to.Reserve(client); refused != nil {
					done([]answer{{Refusal: forward.EncodeRefusal(refused)}}, nil)
					return
				}
				defer to.Release(client)
				res, err := forward.Call(to, timing.SlowCall, req, to.Relay.Recall)
				done([]answer{res}, err)
			}(transport.WithoutVisit(ctx))
		},
		Settle: func(_ int, _ *forward.Peer, a *answer) bool {
			switch r := forward.DecodeRefusal((*a).Refusal); {
			case r == nil:
				whole := !(*a).At.GetPartial() && !(*a).List.GetPartial()
				if whole || found == nil {
					found = *a
				}
				return whole
			case r.Reason != refusal.Elsewhere:
				refused = r
				return r.Reason != refusal.TooOld && r.Reason != refusal.Unsound
			}
			return false
		},
		Enough: func(int) bool { return found != nil || refused != nil }}
	if run(ctx, g, &s); found == nil {
		return nil, cmp.Or(refused, refusal.New(refusal.Unavailable, "no replica of range %d answered in time: try again", id))
	}
	return found, nil
}

// recollection is a RecallRequest that has been checked.
type recollection struct {
	id   event.Range
	cell event.Cell
	history.Query
	// start is that of the history by the clock. All replicas have at least that much, unless their disks are short.
	start event.Millis
	field string // that gave From
	// final is the watermark from which the answer can't change, as a publication is dated before its commit.
	// With no end given it is now: a multiplier that anyone has been given was committed by then.
	final event.Millis
	waits bool // for that time to come
}

// parseRecall doesn't call a time too old for having become so while the asker waited for a final answer. The history itself says what it has kept.
func (g *Gateway) parseRecall(req *relaypb.RecallRequest, mayHaveWaited bool) (q recollection, _ error) {
	var refused *refusal.Error
	now := g.Clock.Now()
	q.start, q.field = now-millis(g.Cluster.Current().PriceHistory), "from_ms"
	switch question := req.Question.(type) {
	case *relaypb.RecallRequest_At:
		q.cell, refused = schema.Subject(question.At, g.grid())
		q.id, q.From, q.To, q.field = g.Cluster.RangeOf(q.cell), event.Millis(question.At.GetAtMs()), event.Millis(question.At.GetAtMs()), "at_ms"
		if q.From > now+millis(g.Cluster.MaxAhead) {
			refused = refusal.New(refusal.TooNew, "at_ms: it is %d ms in the future; leave it out for the present multiplier", q.From-now)
		}
	case *relaypb.RecallRequest_List:
		q.cell, refused = schema.Subject(question.List, g.grid())
		q.id, q.From, q.To = g.Cluster.RangeOf(q.cell), event.Millis(question.List.GetFromMs()), event.Millis(question.List.GetToMs())
	default:
		refused = g.parseScan(req.GetScan(), &q)
	}
	if q.final = g.Latest(); q.To != 0 && req.GetScan() == nil {
		q.final = min(q.To, math.MaxInt64/2) + lease.CommitWithin(g.Cluster.Lease)
		q.waits = q.To <= now+millis(timing.Skew) && q.final < now+millis(timing.Stuck)
	}
	oldest := q.start - millis(timing.Skew)
	if mayHaveWaited {
		oldest -= lease.CommitWithin(g.Cluster.Lease) + timing.Partial
	}
	switch q.To = cmp.Or(q.To, math.MaxInt64); {
	case refused != nil:
		return q, refused
	case !g.Cluster.Heard() && req.GetScan() == nil && q.From < oldest:
		return q, errUnheard
	case q.To < q.From:
		return q, schema.Invalid("to_ms", "it is before from_ms")
	case q.From != 0 && q.From < oldest && req.GetScan() == nil:
		return q, tooOld(q.field, q.start)
	case q.To < oldest:
		return q, tooOld("to_ms", q.start)
	}
	return q, nil
}

func tooOld(field string, start event.Millis) *refusal.Error {
	return refusal.New(refusal.TooOld, "%s: the history of prices goes back only to %d; see --price-history", field, start)
}

func (g *Gateway) parseScan(req *apiv1.ScanHistoryRequest, q *recollection) *refusal.Error {
	if int64(req.GetRange()) >= int64(g.Cluster.Ranges) {
		return schema.Invalid("range", "this cluster has the ranges 0 to %d", g.Cluster.Ranges-1)
	}
	q.id, q.From, q.To = event.Range(req.GetRange()), event.Millis(req.GetFromMs()), event.Millis(req.GetToMs())
	q.Limit = int(min(cmp.Or(req.GetLimit(), maxScanned), maxScanned))
	zone, err := g.parseZone(req.GetZone())
	if q.Zone = zone; err != nil {
		return transport.RefusalOf(err)
	}
	return parseCursor(req.GetCursor(), q)
}

func (r relay) Recall(ctx context.Context, req *connect.Request[relaypb.RecallRequest]) (*connect.Response[relaypb.RecallResponse], error) {
	return connect.NewResponse(r.g.recallHere(ctx, req.Msg)), nil
}

func (g *Gateway) recallHere(ctx context.Context, req *relaypb.RecallRequest) *relaypb.RecallResponse {
	res, err := declared(g, g.readHistory)(ctx, req)
	if err == nil {
		return res
	}
	if errors.Is(err, history.ErrTooMany) {
		err = refusal.New(refusal.TooLarge, "the span has more than %d publications: ask for a shorter one", maxListed)
	} else if _, refused := errors.AsType[*refusal.Error](err); !refused { // the range's other replica has its own disk
		err = refusal.New(refusal.Elsewhere, "this node can't read the history from its disk: %v", err)
	}
	return &relaypb.RecallResponse{Refusal: forward.EncodeRefusal(transport.RefusalOf(err))}
}

// errScanOverHole keeps a cursor from passing publications that a rebuild will bring back.
var errScanOverHole = refusal.New(refusal.Unsound,
	"this region's history may have lost publications that the other region has: ask there, and see 'twinsurge status'")

// checkCursor refuses a cursor from the future, which would pass over everything until that time. Logs that had
// run ahead gave it, and have since been rebuilt or restored. It takes the word of both regions' logs to say so for good.
func (g *Gateway) checkCursor(ctx context.Context, cursor history.Cursor, marks replica.Watermarks) *refusal.Error {
	now := g.Clock.Now()
	switch lead := max(cursor[0], cursor[1]) - max(now, marks[0], marks[1]); {
	case lead <= millis(timing.Stuck):
		return nil
	case partial(marks.Least(), now) || g.mayBeBehind(ctx, now):
		return refusal.New(refusal.Unavailable, "cursor: it is %d ms in the future, by a clock that may be behind: try again, or ask the other region", lead)
	default:
		return schema.Invalid("cursor", "it is %d ms in the future, so it was given while the clocks were wrong: start again without one; see Wrong clocks in docs/guides/runbook.md", lead)
	}
}

// mayBeBehind asks the region's logs, since one whose clocks are behind merges the twin's entries as their time
// comes, and so seems fresh to itself. In a large region few nodes hear the twin's clocks.
func (g *Gateway) mayBeBehind(ctx context.Context, now event.Millis) bool {
	if g.Rivals != nil && slices.ContainsFunc(g.Rivals(), func(t event.Millis) bool { return t > now }) {
		return true
	}
	status, err := g.Admin.GetStatus(ctx, connect.NewRequest(new(apiv1.GetStatusRequest)))
	return err != nil || slices.ContainsFunc(status.Msg.Shards, func(s *apiv1.ShardStatus) bool { return s.TwinAheadMs > 0 })
}

// readHistory waits for a permit behind live reads.
func (g *Gateway) readHistory(ctx context.Context, req *relaypb.RecallRequest) (*relaypb.RecallResponse, error) {
	q, err := g.parseRecall(req, true)
	if err != nil {
		return nil, err
	}
	// This replica may be a moment behind, and so may its clock.
	awaited := q.final
	if now := g.Clock.Now(); awaited > now+millis(timing.Skew) {
		awaited = now
	}
	coming := func(mark event.Millis) bool { return mark < awaited && !partial(mark, g.Clock.Now()) }
	view, marks, err := g.Prices.PriceHistory(q.id)
	for err == nil && req.GetScan() == nil && slices.ContainsFunc(marks[:], coming) && sleep(ctx, timing.Beat) {
		view, marks, err = g.Prices.PriceHistory(q.id)
	}
	if err != nil {
		return nil, err
	}
	watermark := marks.Least()
	if view.Lacking && req.GetScan() != nil && q.To > watermark-lease.CommitWithin(g.Cluster.Lease) { // else its span ends before the hole
		return nil, errScanOverHole
	}
	if q.start = max(q.start, view.Start()); req.GetScan() == nil && cmp.Or(q.From, q.To) < view.Start() {
		return nil, tooOld(q.field, q.start)
	}
	permit, refused := g.Admission.Background.Join(admission.Client(req.Client), admission.Read)
	if refused != nil {
		return nil, refused
	}
	defer permit.End()
	if refused := g.checkCursor(ctx, q.After, marks); refused != nil {
		return nil, refused
	}
	res := &relaypb.RecallResponse{Lacking: view.Lacking}
	switch req.Question.(type) {
	case *relaypb.RecallRequest_At:
		res.At, err = g.inForce(ctx, view, &q, watermark, watermark < q.final)
	case *relaypb.RecallRequest_List:
		res.List, err = g.listed(view, &q, watermark < q.final)
	default:
		res.Scan, err = g.scanned(view, &q, watermark)
	}
	return res, err
}

func (g *Gateway) inForce(ctx context.Context, view history.View, q *recollection, watermark event.Millis, incomplete bool) (*apiv1.Multiplier, error) {
	r, err := view.At(q.cell, g.Cluster.Home(q.cell.Zone()), q.To)
	if r == nil {
		r = &history.Record{Publication: board.Publication{Watermark: min(watermark, q.To)}, Region: g.Cluster.Home(q.cell.Zone())}
		r.Cell, r.Value, r.Previous = q.cell, rule.Par, rule.Par
	}
	labelled := false
	if err == nil {
		labelled, err = g.labelAt(ctx, view, r, q.To)
	}
	m := g.recorded(r)
	m.Partial = incomplete || !labelled
	if lost := g.gapsBetween(view, q.To, q.To); len(lost) > 0 {
		m.Gap = lost[0]
	}
	m.AsOfMs = max(m.AsOfMs, int64(min(q.To, watermark)))
	return m, err
}

// labelAt gives a record the label that was in force at a time, and reports whether the policy for that could be had.
func (g *Gateway) labelAt(ctx context.Context, view history.View, r *history.Record, t event.Millis) (found bool, _ error) {
	version, err := view.FollowedAt(r.Cell, g.Cluster.Home(r.Cell.Zone()), t)
	if err != nil || version == 0 {
		r.LabelAt(t, nil)
		return true, err
	}
	book, unknown := g.Terms.Version(ctx, version)
	if unknown == nil {
		r.LabelAt(t, book.RuleAt(r.Cell, t))
	}
	return unknown == nil, nil
}

func (g *Gateway) listed(view history.View, q *recollection, incomplete bool) (*apiv1.ListMultipliersResponse, error) {
	res, from := &apiv1.ListMultipliersResponse{Partial: incomplete, Gaps: g.gapsBetween(view, q.From, q.To)}, q.From
	if from == 0 {
		first, err := view.At(q.cell, g.Cluster.Home(q.cell.Zone()), q.start)
		if from = q.start + 1; err != nil {
			return nil, err
		} else if first != nil {
			res.Publications = append(res.Publications, g.recorded(first))
		}
	}
	records, err := view.Between(q.cell, from, q.To, maxListed)
	for i := range records {
		res.Publications = append(res.Publications, g.recorded(&records[i]))
	}
	return res, err
}

// gapsBetween returns the gaps whose publications can have been in force from one time to another. A date lies shortly after its commit time.
func (g *Gateway) gapsBetween(view history.View, from, to event.Millis) gaps.List {
	since := gaps.Since(view.Scope.Gaps, from-lease.CommitWithin(g.Cluster.Lease))
	return slices.DeleteFunc(since, func(gap *apiv1.Gap) bool { return gap.AfterMs >= int64(to) })
}

func (g *Gateway) scanned(view history.View, q *recollection, watermark event.Millis) (*apiv1.ScanHistoryResponse, error) {
	page, err := view.Next(q.Query)
	if errors.Is(err, history.ErrAstray) {
		return nil, schema.Invalid("cursor", "it was given before a rebuild or a restore that took its time back, and would pass over later publications: "+
			"start again without one; see Wrong clocks in docs/guides/runbook.md")
	}
	res := &apiv1.ScanHistoryResponse{Cursor: g.formatCursor(q, &page), More: page.More, Skipped: page.Skipped,
		WatermarkMs: int64(watermark), FinalMs: int64(watermark - lease.CommitWithin(g.Cluster.Lease)), FromMs: int64(view.Start())}
	res.Lives = fillLives(new(apiv1.Lives), view.Scope.Lives)
	res.Gaps = view.Scope.Gaps
	for i := range page.Records {
		r := &page.Records[i]
		if int(r.Cell.Product()) > len(g.grid().Products) {
			return nil, errUnnamed
		}
		res.Records = append(res.Records, &apiv1.ScanHistoryResponse_Record{Multiplier: g.recorded(r), CommitMs: int64(r.Commit), Restated: r.Restated})
	}
	return res, err
}

// recorded returns a publication as it was when it was made, and so the same from either region.
func (g *Gateway) recorded(r *history.Record) *apiv1.Multiplier {
	m := g.message(new(apiv1.Multiplier), &forward.Quote{Publication: r.Publication, Region: r.Region, Node: r.Node}, r.Since())
	m.AsOfMs = int64(max(r.Since(), r.Published))
	if r.Reaffirmed {
		m.ReaffirmedMs = new(int64(r.Commit))
	}
	return m
}
