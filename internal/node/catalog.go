package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/gateway"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// declarations serves the calls about signals, products and settings, which the register keeps too.
type declarations struct{ *pricing }

func (c declarations) PutSignal(ctx context.Context, r *connect.Request[apiv1.PutSignalRequest]) (*connect.Response[apiv1.Signal], error) {
	current, err := c.declare(ctx, &registerpb.Declaration{What: &registerpb.Declaration_Signal{Signal: r.Msg}})
	return respondWithNamed(current.Catalog().GetSignals(), r.Msg.Name, err)
}

func (c declarations) ListSignals(ctx context.Context, _ *connect.Request[apiv1.ListSignalsRequest]) (*connect.Response[apiv1.ListSignalsResponse], error) {
	current, err := c.read(ctx)
	return respond(&apiv1.ListSignalsResponse{Signals: current.Catalog().GetSignals()}, err)
}

func (c declarations) AddProduct(ctx context.Context, r *connect.Request[apiv1.AddProductRequest]) (*connect.Response[apiv1.Product], error) {
	current, err := c.declare(ctx, &registerpb.Declaration{What: &registerpb.Declaration_Product{Product: r.Msg}})
	return respondWithNamed(c.products(current), r.Msg.Name, err)
}

func (c declarations) ListProducts(ctx context.Context, _ *connect.Request[apiv1.ListProductsRequest]) (*connect.Response[apiv1.ListProductsResponse], error) {
	current, err := c.read(ctx)
	return respond(&apiv1.ListProductsResponse{Products: c.products(current)}, err)
}

func (c declarations) UpdateSettings(ctx context.Context, r *connect.Request[apiv1.UpdateSettingsRequest]) (*connect.Response[apiv1.Settings], error) {
	r.Msg.RequestId = cmp.Or(r.Msg.RequestId, rand.Uint64()|1)
	current, err := c.declare(ctx, &registerpb.Declaration{What: &registerpb.Declaration_Settings{Settings: r.Msg}})
	return respond(c.settings(current), err)
}

func (c declarations) GetSettings(ctx context.Context, r *connect.Request[apiv1.GetSettingsRequest]) (*connect.Response[apiv1.Settings], error) {
	current, err := c.read(ctx)
	answer := c.settings(current)
	if r.Msg.Dated {
		answer.NowMs = new(max(int64(current.Closed), current.Catalog().GetCommitMs()))
	}
	return respond(answer, err)
}

func respondWithNamed[T any, P interface {
	*T
	GetName() string
}](list []P, name string, err error) (*connect.Response[T], error) {
	i := slices.IndexFunc(list, func(item P) bool { return item.GetName() == name })
	if err != nil {
		return nil, err
	} else if i < 0 { // the log has just lost entries
		return nil, errUnanswered
	}
	return connect.NewResponse((*T)(list[i])), nil
}

func (c declarations) products(current register.Copy) (all []*apiv1.Product) {
	for i, name := range c.node.Cluster.Products {
		all = append(all, &apiv1.Product{Name: name, Number: uint32(i + 1)})
	}
	return append(all, current.Catalog().GetProducts()...)
}

func (c declarations) settings(current register.Copy) *apiv1.Settings {
	answer := catalog.LastChange(current.Catalog())
	answer.Settings = catalog.Settings(current.Register, c.node.Cluster).Values()
	return answer
}

// declare returns the register once both regions have a change.
func (c declarations) declare(ctx context.Context, d *registerpb.Declaration) (register.Copy, error) {
	if c.node.view.Load() == nil {
		return register.Copy{}, gateway.ErrNoPlan
	}
	request := &registerpb.Request{Call: &registerpb.Request_Declare{Declare: d}, By: string(gateway.Caller(ctx))}
	if _, err := c.node.askRegister(request); err == errUnanswered {
		return register.Copy{}, refusal.New(refusal.Unavailable, "this change needs both regions, and %v", err)
	} else if err != nil {
		return register.Copy{}, err
	}
	// A node asks the log about a name that it doesn't know. Of all else it hears by its next pull.
	time.Sleep(timing.Heartbeat)
	return c.read(ctx)
}

// follow keeps the settings current on a node that has no feed to do so, and warns of flags that they have outdated.
func (c declarations) follow(ctx context.Context) {
	n := c.node
	var checked *settings.Cluster
	var warned string
	var known *register.Copy // as last read
	for {
		heard := n.actors.Rules.Heard()
		select {
		case <-ctx.Done():
			return
		case <-time.After(timing.Report):
		}
		if n.actors.Rules.Heard() == heard && n.mayLackFeed() && !n.isLatest(ctx, known) {
			if current, err := c.read(ctx); err == nil { // else there is a next time
				known = &current
			}
		}
		if !n.Cluster.Heard() || n.Cluster.Current() == checked {
			continue
		}
		checked = n.Cluster.Current()
		if outdated := checked.Outdated(n.Insisted); outdated != "" && outdated != warned {
			warned = outdated
			n.logger.Warn("this node follows its cluster's settings, and not its flags: " + outdated + ". Leave such a flag out, and see 'twinsurge settings'")
		}
	}
}

// isLatest reports whether the log confirms that the register is still the same as a copy, which may be nil.
// The question goes by way of the caps' relays. Asking the log's leader would give it a call a second from most of the region.
func (n *node) isLatest(ctx context.Context, known *register.Copy) bool {
	if known == nil {
		return false
	}
	read, done := serve.NewRead(n.Cluster), make(chan struct{})
	read.AddCaps()
	read.Done = func() { close(done) }
	n.runtime.Post(n.Addr(actor.Reads, 0), read)
	select {
	case <-done:
	case <-ctx.Done():
	}
	return read.Answers().Caps().KnownTo(0, 0, known.Digest())
}

// mayLackFeed reports whether the node is to publish no range. A publisher whose feed has stalled would only add to the log's troubles by asking.
func (n *node) mayLackFeed() bool {
	view := n.view.Load()
	return view != nil && !slices.ContainsFunc(view.Local.Ranges, func(r plan.Range) bool { return slices.Index(r.Replicas, n.Name) == 0 })
}
