package edge

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The reads of a batch that have the same token and are for the same node share a call. A read that
// such a call doesn't answer is asked again alone, so that the node gives it an outcome of its own.

const (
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

// sharer makes the shared calls of one token to one node.
type sharer struct {
	node    *node
	life    context.Context
	api     apiv1connect.SurgeClient
	express *express.Pool
}

func (s *sharers) of(authorization string) *sharer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byToken[authorization]
}

// addSharer is called once a read with the token has succeeded, so strangers' tokens take no room.
func (ns *nodes) addSharer(n *node, authorization string) {
	if n.sharers.of(authorization) != nil {
		return
	}
	n.sharers.mu.Lock()
	defer n.sharers.mu.Unlock()
	if n.sharers.byToken == nil || len(n.sharers.byToken) >= maxSharers { // the tokens that are still in use soon come back
		n.sharers.byToken = map[string]*sharer{}
	}
	via := oneNode{ns, n, authorization}
	s := &sharer{node: n, life: ns.life, api: newClient(via, "http://node"), express: &express.Pool{URL: "http://node", HTTP: &http.Client{Transport: via}, Life: ns.life}}
	n.sharers.byToken[authorization] = s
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

// shareKey is what the reads of one call have in common.
type shareKey struct {
	*sharer
	patience time.Duration // of a call for multipliers; zero for windows
}

// share is one call.
type share struct {
	shareKey
	cells, products []string
	zoneOf          []event.Cell
	zones           *zoneOwners
	done            []func(proto.Message, *refusal.Error)
}

func (s *share) call() {
	ctx, cancel := context.WithTimeout(s.life, s.patience+sharedCallSlack)
	defer cancel()
	call := s.readCells
	if s.patience > 0 {
		call = s.readPrices
	}
	err := call(express.InTurn(ctx))
	if err == nil {
		return
	}
	refused := refusalOf(err)
	if refused.Reason != refusal.Overloaded { // at which asking again would add to the load
		refused = nil
		s.node.Doubt()
	}
	for _, done := range s.done {
		done(nil, refused)
	}
}

// readCells ends every read, unless it returns an error.
func (s *share) readCells(ctx context.Context) error {
	req := &apiv1.ReadCellsRequest{Cells: s.cells, Products: s.products}
	res, err := express.Prefer(s.express, express.SmallCells, s.api.ReadCells)(ctx, connect.NewRequest(req))
	if err != nil {
		return err
	}
	if len(res.Msg.Cells) != len(s.cells) {
		return errors.New("the answer has the wrong number of cells")
	}
	for i, cell := range res.Msg.Cells {
		s.done[i](cell, nil)
	}
	return nil
}

// readPrices is readCells for multipliers.
func (s *share) readPrices(ctx context.Context) error {
	req := &apiv1.ReadMultipliersRequest{Cells: s.cells, Products: s.products, PatienceMs: uint32(s.patience.Milliseconds())}
	res, err := express.Prefer(s.express, express.SmallMultipliers, s.api.ReadMultipliers)(ctx, connect.NewRequest(req))
	if err != nil {
		return err
	}
	given := res.Msg.Multipliers
	for i, done := range s.done {
		if len(given) > 0 && given[0].Cell == s.cells[i] && given[0].Product == s.products[i] {
			s.zones.note(s.zoneOf[i], given[0].OwnerRegion)
			done(given[0], nil)
			given = given[1:]
		} else {
			done(nil, nil)
		}
	}
	return nil
}

// serveSingles answers the port's batch with one call for each node, token and kind. It doesn't wait.
func (e *Edge) serveSingles(batch []transport.Single) {
	t, shares := e.nodes.table.Load(), map[shareKey]*share{}
	for _, read := range batch {
		key, cell, ok := e.shareOf(t, read)
		if !ok {
			read.Done(nil, nil)
			continue
		}
		s := shares[key]
		if s == nil {
			s = &share{shareKey: key, zones: &e.zones}
			shares[key] = s
		}
		s.cells = append(s.cells, cell.String())
		s.products = append(s.products, read.Product)
		s.zoneOf = append(s.zoneOf, cell.Zone())
		s.done = append(s.done, read.Done)
		if len(s.cells) == schema.MaxCells {
			go s.call()
			delete(shares, key)
		}
	}
	for _, s := range shares {
		go s.call()
	}
}

// shareOf reports false for a read that must go alone: it may be invalid, or its token or its zone's owner is not yet known.
func (e *Edge) shareOf(t *table, read transport.Single) (key shareKey, cell event.Cell, ok bool) {
	cell, ok = t.subject(read.Location, read.Product)
	if !ok {
		return key, 0, false
	}
	key.sharer = e.nodes.firstChoice(t.holders(cell)).sharers.of(read.Authorization)
	if read.Multiplier {
		owner, known := e.zones.Load(cell.Zone())
		ok = known
		key.patience = foreignPatience
		if owner == e.Region.String() {
			key.patience = ownPatience
		}
	}
	return key, cell, ok && key.sharer != nil
}

func (t *table) subject(location, productName string) (_ event.Cell, ok bool) {
	cell, invalid := schema.Location("cell", location, t.grid.Resolution)
	product, undeclared := t.grid.Products.Find(productName)
	if invalid != nil || undeclared != nil {
		return 0, false
	}
	return cell.For(product), true
}

// readAlone asks the node that holds the cell. Once that has succeeded, reads with the same token may share calls.
func readAlone[Req schema.Question, Res any](ctx context.Context, e *Edge, req Req, call func(errand) (*Res, error)) (*Res, error) {
	t := e.nodes.table.Load()
	cell, ok := t.subject(req.GetCell(), req.GetProduct())
	if !ok { // the node words the error, or knows better
		return call(errand{repeatable: true})
	}
	answer, err := call(errand{repeatable: true, preferred: t.holders(cell)})
	if err != nil {
		return nil, err
	}
	e.nodes.addSharer(e.nodes.firstChoice(t.holders(cell)), transport.VisitOf(ctx).Authorization())
	if m, isPrice := any(answer).(*apiv1.Multiplier); isPrice {
		e.zones.note(cell.Zone(), m.OwnerRegion)
	}
	return answer, nil
}

func (e *Edge) getCell(ctx context.Context, req *apiv1.GetCellRequest) (*apiv1.Cell, error) {
	alone := func() (*apiv1.Cell, error) {
		return readAlone(ctx, e, req, func(why errand) (*apiv1.Cell, error) { return callAlone(ctx, e, why, req, e.nodes.api.GetCell) })
	}
	if req.WindowEndMs != 0 || req.MinWatermarkMs != 0 {
		return alone()
	}
	return transport.Gather(ctx, transport.Single{Location: req.Cell, Product: req.Product}, alone)
}

func (e *Edge) getMultiplier(ctx context.Context, req *apiv1.GetMultiplierRequest) (*apiv1.Multiplier, error) {
	alone := func() (*apiv1.Multiplier, error) {
		return readAlone(ctx, e, req, func(why errand) (*apiv1.Multiplier, error) {
			return callAlone(ctx, e, why, req, e.nodes.api.GetMultiplier)
		})
	}
	if req.AtMs != 0 {
		return alone()
	}
	return transport.Gather(ctx, transport.Single{Multiplier: true, Location: req.Cell, Product: req.Product}, alone)
}

// zoneOwners maps a zone to the region that last priced one of its cells. That is only a hint of which calls will be slow.
type zoneOwners struct{ sync.Map }

func (z *zoneOwners) note(zone event.Cell, owner string) {
	if known, _ := z.Load(zone); known != owner {
		z.Store(zone, owner)
	}
}
