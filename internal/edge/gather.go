package edge

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/platform/gather"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Single reads that overlap, have the same token and are for the same node share a call. A read that
// such a call doesn't answer is asked again alone, so that the node gives it an outcome of its own.

const (
	// Shared calls leave on the beat of the Go clients' reads. A price of the other region has a round trip ahead, and so waits longer for company.
	ownGap, foreignGap = 5 * time.Millisecond, 20 * time.Millisecond
	// How long a node may hold a shared call for one multiplier.
	ownPatience, foreignPatience = 100 * time.Millisecond, timing.Silence
	// sharedCallSlack is how much longer than that a shared call may take.
	sharedCallSlack = timing.Silence / 2
	// maxSharers bounds the tokens for which one node's reads are gathered.
	maxSharers = 256
)

// sharers are one node's, by token.
type sharers struct {
	mu      sync.RWMutex
	byToken map[string]*sharer
}

// sharer gathers the reads that one token has for one node.
type sharer struct {
	node                     *node
	life                     context.Context
	api                      apiv1connect.SurgeClient
	express                  *express.Pool
	cells                    gather.Queue[subject, *apiv1.Cell]
	ownPrices, foreignPrices gather.Queue[subject, *apiv1.Multiplier]
}

// subject is what a single read asks about.
type subject struct {
	cell    event.Cell
	product string
}

func (s *sharers) of(authorization string) *sharer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byToken[authorization]
}

// addSharer is called once a read with the token has succeeded, so strangers' tokens take no room.
func (ns *nodes) addSharer(n *node, authorization string) {
	n.sharers.mu.Lock()
	defer n.sharers.mu.Unlock()
	if n.sharers.byToken[authorization] != nil {
		return
	}
	if n.sharers.byToken == nil || len(n.sharers.byToken) >= maxSharers { // the tokens that are still in use soon come back
		n.sharers.byToken = map[string]*sharer{}
	}
	via := oneNode{ns, n, authorization}
	s := &sharer{node: n, life: ns.life, api: newClient(via, "http://node"), express: &express.Pool{URL: "http://node", HTTP: &http.Client{Transport: via}, Life: ns.life}}
	share(&s.cells, ownGap, s.readCells)
	share(&s.ownPrices, ownGap, func(asked []subject) ([]*apiv1.Multiplier, error) { return s.readPrices(asked, ownPatience) })
	share(&s.foreignPrices, foreignGap, func(asked []subject) ([]*apiv1.Multiplier, error) { return s.readPrices(asked, foreignPatience) })
	n.sharers.byToken[authorization] = s
}

func share[A any](q *gather.Queue[subject, A], gap time.Duration, call func([]subject) ([]A, error)) {
	q.Gap = gap
	q.OnBeat = true
	q.Max = schema.MaxCells
	q.Call = call
}

// oneNode makes requests of one node with one token.
type oneNode struct {
	nodes         *nodes
	node          *node
	authorization string
}

func (o oneNode) RoundTrip(r *http.Request) (*http.Response, error) {
	return o.nodes.ask(o.node, r.WithContext(errand{authorization: o.authorization}.in(r.Context())))
}

func names(asked []subject) (cells, products []string) {
	cells, products = make([]string, len(asked)), make([]string, len(asked))
	for i, s := range asked {
		cells[i], products[i] = s.cell.String(), s.product
	}
	return cells, products
}

func (s *sharer) readCells(asked []subject) ([]*apiv1.Cell, error) {
	ctx, cancel := context.WithTimeout(s.life, sharedCallSlack)
	defer cancel()
	req := new(apiv1.ReadCellsRequest)
	req.Cells, req.Products = names(asked)
	res, err := express.Prefer(s.express, express.SmallCells, s.api.ReadCells)(express.InTurn(ctx), connect.NewRequest(req))
	if err != nil {
		s.node.Doubt()
		return nil, err
	}
	if len(res.Msg.Cells) != len(asked) {
		return make([]*apiv1.Cell, len(asked)), nil
	}
	return res.Msg.Cells, nil
}

// readPrices leaves the refused cells' answers nil.
func (s *sharer) readPrices(asked []subject, patience time.Duration) ([]*apiv1.Multiplier, error) {
	ctx, cancel := context.WithTimeout(s.life, patience+sharedCallSlack)
	defer cancel()
	req := &apiv1.ReadMultipliersRequest{PatienceMs: uint32(patience.Milliseconds())}
	req.Cells, req.Products = names(asked)
	res, err := express.Prefer(s.express, express.SmallMultipliers, s.api.ReadMultipliers)(express.InTurn(ctx), connect.NewRequest(req))
	if err != nil {
		s.node.Doubt()
		return nil, err
	}
	answers, given := make([]*apiv1.Multiplier, len(asked)), res.Msg.Multipliers
	for i := range asked {
		if len(given) > 0 && given[0].Cell == req.Cells[i] && given[0].Product == req.Products[i] {
			answers[i], given = given[0], given[1:]
		}
	}
	return answers, nil
}

// singleRead is a read of one cell's windows or multiplier.
type singleRead[A any] struct {
	location, product string
	// queue returns nil if the read may not share a call.
	queue func(*sharer, event.Cell) *gather.Queue[subject, *A]
	alone func(errand) (*A, error)
}

func (r singleRead[A]) run(ctx context.Context, e *Edge) (*A, error) {
	v, t := transport.VisitOf(ctx), e.nodes.table.Load()
	cell, invalid := schema.Location("cell", r.location, t.grid.Resolution)
	product, undeclared := t.grid.Products.Find(r.product)
	if invalid != nil || undeclared != nil { // the node words the error, or knows better
		return r.alone(errand{repeatable: true})
	}
	why := errand{repeatable: true, preferred: t.holders(cell.For(product))}
	to := e.nodes.firstChoice(why.preferred)
	s := to.sharers.of(v.Authorization())
	if s == nil {
		answer, err := r.alone(why)
		if err == nil {
			e.nodes.addSharer(to, v.Authorization())
		}
		return answer, err
	}
	q := r.queue(s, cell)
	if q == nil {
		return r.alone(why)
	}
	v.ReleasePermit()
	answer, err := q.Await(subject{cell, r.product})
	if err == nil && answer != nil {
		return answer, nil
	}
	if err != nil {
		if refused := refusalOf(err); refused.Reason == refusal.Overloaded { // asking again would add to that
			return nil, refused
		}
	}
	return r.alone(why)
}

func (e *Edge) getCell(ctx context.Context, req *apiv1.GetCellRequest) (*apiv1.Cell, error) {
	return singleRead[apiv1.Cell]{req.Cell, req.Product,
		func(s *sharer, _ event.Cell) *gather.Queue[subject, *apiv1.Cell] {
			if req.WindowEndMs != 0 || req.MinWatermarkMs != 0 {
				return nil
			}
			return &s.cells
		},
		func(why errand) (*apiv1.Cell, error) { return callAlone(ctx, e, why, req, e.nodes.api.GetCell) },
	}.run(ctx, e)
}

// zoneOwners maps a zone to the region that last priced one of its cells. That is only a hint of which calls will be slow.
type zoneOwners struct{ sync.Map }

func (e *Edge) getMultiplier(ctx context.Context, req *apiv1.GetMultiplierRequest) (*apiv1.Multiplier, error) {
	var zone event.Cell
	var owner any
	m, err := singleRead[apiv1.Multiplier]{req.Cell, req.Product,
		func(s *sharer, cell event.Cell) *gather.Queue[subject, *apiv1.Multiplier] {
			if req.AtMs != 0 {
				return nil
			}
			zone = cell.Zone()
			switch owner, _ = e.zones.Load(zone); owner {
			case nil:
				return nil
			case e.Region.String():
				return &s.ownPrices
			}
			return &s.foreignPrices
		},
		func(why errand) (*apiv1.Multiplier, error) {
			return callAlone(ctx, e, why, req, e.nodes.api.GetMultiplier)
		},
	}.run(ctx, e)
	if err == nil && zone != 0 && owner != m.OwnerRegion {
		e.zones.Store(zone, m.OwnerRegion)
	}
	return m, err
}
