package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	confirming "github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An area is read as cells are, but the question is a range: each region's holder surveys it, for the zones that the region owns.

// maxSurveyCells bounds one range's answer.
const maxSurveyCells = 2 * maxAreaCells

// survey is a region's answer about a range, or its refusal.
type survey struct {
	board.Survey
	quotes  []forward.Quote // in place of Publications and Unsettled. The unsettled are refused
	refused *refusal.Error
	came    time.Time
}

func (s *survey) answered() bool { return s != nil && s.refused == nil }

// reason says why a zone that the survey's region owns is missing.
func (s *survey) reason() refusal.Reason {
	if s == nil || s.refused == nil {
		return refusal.Unavailable
	}
	return transport.Public(s.refused).Reason
}

// surveyedRange is what is known of one range.
type surveyedRange struct {
	id event.Range
	by [2]*survey // by region; nil until it has been asked
}

func (r *surveyedRange) zones(region event.Region) zone.Table {
	if s := r.by[region]; s.answered() {
		return s.Zones
	}
	return nil
}

// speaker returns the survey that speaks for a zone, or nil. If the zone moved during the read and both do, it is the later owner's.
func (r *surveyedRange) speaker(z event.Cell, home func(event.Cell) event.Region) (speaker *survey) {
	var highest zone.Term
	for region, s := range r.by {
		if term := r.zones(event.Region(region)).Term(z, home(z)); s.answered() && term.Owner() == event.Region(region) && term > highest {
			speaker, highest = s, term
		}
	}
	return speaker
}

func (r *surveyedRange) samples(area *event.Area, home func(event.Cell) event.Region) func(func(event.Cell) bool) {
	return zone.Samples(area, home, r.zones(event.East), r.zones(event.West))
}

// whole reports whether the surveys speak for every zone of an area.
func (r *surveyedRange) whole(area *event.Area, home func(event.Cell) event.Region) bool {
	for z := range r.samples(area, home) {
		if r.speaker(z, home) == nil {
			return false
		}
	}
	return true
}

// alike reports whether two ranges lack the same zones for the same reasons.
func (r *surveyedRange) alike(other *surveyedRange) bool {
	for region := range event.Region(2) {
		s, t := r.by[region], other.by[region]
		if s.answered() != t.answered() || s.reason() != t.reason() || !maps.Equal(r.zones(region), other.zones(region)) {
			return false
		}
	}
	return true
}

// areaRead is one read of an area.
type areaRead struct {
	*Gateway
	board.Query
	client admission.Client
	ranges []*surveyedRange
	unread []*forward.Quote // unsettled cells that could not be read by themselves either
	held   atomic.Int64     // bytes of the client's memory
}

func (g *Gateway) newAreaRead(q board.Query, client admission.Client) *areaRead {
	a := &areaRead{Gateway: g, Query: q, client: client}
	for _, id := range q.Area.Ranges(q.Product, g.Cluster.Partitioner()) {
		a.ranges = append(a.ranges, &surveyedRange{id: id})
	}
	return a
}

func (a *areaRead) release() { a.Admission.Memory.Give(a.client, int(a.held.Load())) }

// survey gets ranges surveyed afresh. It begins with the regions that last owned some of the area, turns to
// the other for what they leave open, and goes on asking both while a handover has each disowning a zone.
func (a *areaRead) survey(ctx context.Context, ranges []*surveyedRange) error {
	var due [2][]*surveyedRange
	for region := range event.Region(2) {
		if a.zonesHint().Shares(a.Area, a.Cluster.Home, region) {
			due[region] = ranges
		}
	}
	for _, r := range ranges {
		r.by = [2]*survey{}
	}
	transport.ReleasePermit(ctx)
	ctx = transport.WithoutVisit(ctx)
	for start, thorough := time.Now(), false; len(due[0])+len(due[1]) > 0; {
		var twin sync.WaitGroup
		var twinErr *refusal.Error
		twin.Go(func() { twinErr = a.surveyIn(ctx, a.Region.Twin(), due[a.Region.Twin()], thorough) })
		refused := a.surveyIn(ctx, a.Region, due[a.Region], thorough)
		if twin.Wait(); refused != nil || twinErr != nil {
			return cmp.Or(refused, twinErr)
		}
		due, thorough = [2][]*surveyedRange{}, false
		for _, r := range ranges {
			disowned := r.by[0].answered() && r.by[1].answered() && time.Since(start) < timing.Failover
			for region := range r.by {
				if (r.by[region] == nil || disowned) && !r.whole(a.Area, a.Cluster.Home) {
					list := &due[region]
					*list = append(*list, r)
					thorough = thorough || disowned
				}
			}
		}
		if ctx.Err() != nil || thorough && !sleep(ctx, timing.Beat) {
			break
		}
	}
	return nil
}

// renew surveys again the ranges whose answers have aged while another range was waited for, so that one slow range
// makes no other's prices partial. That round is on top of the request's patience. An answer that can't be renewed stays.
func (a *areaRead) renew(ctx context.Context) {
	var before, fresh []*surveyedRange
	for _, r := range a.ranges {
		aged := slices.ContainsFunc(r.by[:], func(s *survey) bool { return s.answered() && s.Term != 0 && time.Since(s.came) > timing.Silence/2 })
		if aged && r.whole(a.Area, a.Cluster.Home) {
			before = append(before, r)
			fresh = append(fresh, &surveyedRange{id: r.id})
		}
	}
	if fresh == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Silence/2)
	defer cancel()
	_ = a.survey(ctx, fresh) // what it has is used
	for i, r := range fresh {
		if r.whole(a.Area, a.Cluster.Home) {
			before[i].by = r.by
		}
	}
}

// surveyIn asks one region about some ranges, as askRegion does about cells. It returns a refusal that ends the whole read, if there is one.
func (a *areaRead) surveyIn(ctx context.Context, region event.Region, ranges []*surveyedRange, thorough bool) (overloaded *refusal.Error) {
	remote, failure := region != a.Region, errNoPublisher
	if len(ranges) == 0 {
		return nil
	} else if remote && a.knownCut(ctx, []event.Cell{a.Area.Parts()[0].Parent(a.Cluster.Resolution)}) {
		failure = errCutOff[region]
	}
	ids, heardAt := make([]event.Range, len(ranges)), make([]time.Duration, len(ranges))
	for i, r := range ranges {
		ids[i] = r.id
		r.by[region] = &survey{refused: failure}
	}
	if failure != errNoPublisher {
		return nil
	}
	query := a.Query // a call may outlive the search
	var s search[event.Range, survey]
	s = search[event.Range, survey]{Questions: ids, Hedge: wanHedge, Patience: timing.Failover,
		Nodes: func(id event.Range) []*forward.Peer { return a.peers.Placement(region).Ranges[id].LeaderFirst() },
		Ask: func(to *forward.Peer, ids []event.Range, done func([]survey, error)) {
			go func() { done(a.askSurveys(ctx, to, a.client, ids, &query)) }()
		},
		Settle: func(i int, from *forward.Peer, answer *survey) bool {
			there := a.peers.Placement(region)
			if answer.refused == nil {
				answer.refused = a.Admission.Memory.Take(a.client, len(answer.quotes)*transport.BytesPerQuote)
			}
			switch heardAt[i] = s.Listened(); {
			case answer.refused == nil:
				a.held.Add(int64(len(answer.quotes) * transport.BytesPerQuote))
				answer.came = time.Now()
				a.surveyedZones.Store(new(answer.Zones))
				if ranges[i].by[region] = answer; answer.Term != 0 {
					there.Learn(&there.Ranges[ids[i]], from, nil)
				}
				return answer.Term != 0 || !thorough
			case answer.refused.Reason == refusal.Overloaded:
				overloaded = answer.refused
			case answer.refused.Reason == refusal.Unsound:
				ranges[i].by[region] = answer
			default:
				return false
			}
			return true
		},
		Enough: func(i int) bool {
			answered := ranges[i].by[region].answered()
			if remote && !answered && s.Listened()-heardAt[i] >= timing.LinkSilence+wanHedge {
				ranges[i].by[region].refused = errCutOff[region]
				if a.meetsOverload() { // silence is then no sign of a cut
					overloaded = errAgedInQueue
				}
				return true
			}
			return answered || overloaded != nil || a.peers.Placement(region).Ranges[ids[i]].Cold
		}}
	run(ctx, a.Gateway, &s)
	return overloaded
}

// surveysHere returns this node's own answers. The logs confirm its leases first, so that no survey ages while they do.
func (g *Gateway) surveysHere(ctx context.Context, client admission.Client, ids []event.Range, q *board.Query) []survey {
	surveys, heading := make([]survey, len(ids)), *q
	heading.Limit = 0
	var owned []int
	for i, id := range ids {
		s, err := g.Areas.Survey(id, &heading)
		if surveys[i] = (survey{Survey: s, refused: transport.RefusalOf(err)}); err != nil || !s.Zones.Shares(q.Area, g.Cluster.Home, g.Region) {
			continue
		}
		owned = append(owned, i)
	}
	// A survey that turns out to depend on a step in flight is made again, with the leader's word on that step.
	for _, steps := range []bool{false, true} {
		if len(owned) == 0 {
			break
		}
		read := confirming.NewRead(g.Cluster)
		for _, i := range owned {
			read.AddLease(ids[i], steps, true)
		}
		answers := g.confirm(ctx, read)
		permit, refused := g.Admission.CPU.Join(client, admission.Read)
		if refused != nil {
			return slices.Repeat([]survey{{refused: refused}}, len(ids))
		}
		owned = slices.DeleteFunc(owned, func(i int) bool {
			surveys[i] = g.surveyHere(ids[i], q, answers)
			return surveys[i].refused != errStepInFlight
		})
		permit.End()
	}
	return surveys
}

var errStepInFlight = refusal.New(refusal.Elsewhere, "the range's next prices are on their way into the log")

func (g *Gateway) surveyHere(id event.Range, q *board.Query, answers confirming.Answers) survey {
	s, err := g.Areas.Survey(id, q)
	switch confirmed := answers.Lease(id); {
	case err != nil:
		return survey{refused: transport.RefusalOf(err)}
	case confirmed != nil && !confirmed.Lacks(id, s.UnlessStep):
		return survey{refused: errStepInFlight}
	case !s.ConfirmedBy(confirmed, id, q.Area, g.Region):
		return survey{refused: errUnconfirmed}
	}
	quotes := make([]forward.Quote, 0, len(s.Publications)+len(s.Unsettled))
	for i := range s.Publications {
		if p := &s.Publications[i]; answers.Allow(p) {
			quotes = append(quotes, forward.Quote{Publication: *p, Region: g.Region, Node: g.Node})
		} else {
			s.Unsettled = append(s.Unsettled, p.Cell)
		}
	}
	for _, cell := range s.Unsettled {
		quotes = append(quotes, forward.Quote{Refused: errUnconfirmed})
		quotes[len(quotes)-1].Cell = cell
	}
	s.Publications, s.Unsettled = nil, nil
	return survey{Survey: s, quotes: quotes}
}

func (g *Gateway) askSurveys(ctx context.Context, to *forward.Peer, client admission.Client, ids []event.Range, q *board.Query) ([]survey, error) {
	if to == g.peers.Self {
		return g.surveysHere(ctx, client, ids, q), nil
	}
	req := &relaypb.SurveyRequest{DeclaredMs: to.Declared(), Ranges: convert[uint32](ids), Area: convert[uint64](q.Area.Parts()), Product: uint32(q.Product),
		AboveHundredths: uint32(q.Above), After: uint64(q.After), Highest: q.Highest, Limit: uint32(q.Limit), Client: string(client)}
	res, err := forward.Call(to, timing.Silence, req, to.Relay.Survey)
	if err != nil || len(res.Surveys) != len(ids) {
		return nil, cmp.Or(err, forward.ErrBadAnswer)
	}
	if res.Overloaded {
		g.peers.Overload.Note()
	}
	surveys := make([]survey, len(ids))
	for i, m := range res.Surveys {
		surveys[i] = survey{refused: forward.DecodeRefusal(m.Refusal), Survey: board.Survey{Term: m.Term, Zones: decodeZones(m.Zones),
			Watermark: event.Millis(m.WatermarkMs), Last: board.Price{Cell: event.Cell(m.LastCell), Value: rule.Hundredths(m.LastHundredths)}}}
		if m.Quotes != nil {
			if surveys[i].quotes, err = forward.DecodeQuotes(m.Quotes, to.Region); err != nil {
				return nil, err
			}
		}
	}
	return surveys, nil
}

func (r relay) Survey(ctx context.Context, req *connect.Request[relaypb.SurveyRequest]) (*connect.Response[relaypb.Surveys], error) {
	m := req.Msg
	ids, area := r.checkRanges(m.Ranges), r.checkArea(m.Area)
	if ids == nil || area == nil || m.Limit == 0 || m.Limit > maxSurveyCells {
		return nil, errMalformed
	} else if r.callerIsStale(req.Msg.DeclaredMs) {
		return nil, errStaleCaller
	}
	q := &board.Query{Area: area, Product: event.Product(m.Product), Above: rule.Hundredths(m.AboveHundredths), After: event.Cell(m.After), Highest: m.Highest, Limit: int(m.Limit)}
	client, res := admission.Client(m.Client), &relaypb.Surveys{Overloaded: r.g.Admission.Overloaded()}
	if refused := r.admit(ctx, client, 0, len(ids)*rangeWorthBytes); refused != nil {
		res.Surveys = slices.Repeat([]*relaypb.Surveys_Survey{{Refusal: forward.EncodeRefusal(refused)}}, len(ids))
		return connect.NewResponse(res), nil
	}
	cells := 0
	defer func() {
		r.g.Admission.Charge(admission.Flow{Client: client, Priority: admission.Relayed}, transport.CostOf(cells*transport.BytesPerQuote))
	}()
	for _, s := range r.g.surveysHere(ctx, client, ids, q) {
		cells += len(s.quotes)
		out := &relaypb.Surveys_Survey{Refusal: forward.EncodeRefusal(s.refused), Term: s.Term, Zones: encodeZones(s.Zones),
			WatermarkMs: int64(s.Watermark), LastCell: uint64(s.Last.Cell), LastHundredths: uint32(s.Last.Value)}
		if len(s.quotes) > 0 {
			out.Quotes = forward.EncodeQuotes(s.quotes, r.g.Node)
		}
		res.Surveys = append(res.Surveys, out)
	}
	return connect.NewResponse(res), nil
}
