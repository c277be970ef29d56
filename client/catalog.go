package client

import (
	"context"
	"errors"
	"math/rand/v2"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Grid returns the resolution of the cluster's cells, and its products and signals. One that another client has declared shows in a few seconds.
func (c *Client) Grid() Grid { return *c.grid.Load() }

// FreshGrid is Grid with every product and signal whose declaration has returned. It asks the cluster's log.
// It fails with Conflict if, since a restore, the cluster has other numbers for those that the Client knows.
func (c *Client) FreshGrid(ctx context.Context) (Grid, error) {
	routes, err := ask(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*apiv1.Routes, error) {
		return c.routesOf(ctx, n, &apiv1.GetRoutesRequest{Fresh: true})
	})
	if err == nil {
		err = c.extendGrid(routes)
	}
	return c.Grid(), err
}

var errRenumbered = &Error{Reason: Conflict,
	Message: "the cluster has given the number of a product or signal to another, as after a restore: restart this program, or dial a new Client"}

// extendGrid adds the names that are new. The program may hold any number that the Client has known, so none is ever dropped or renamed:
// not for a node that is behind, nor for a cluster that has been restored or replaced. A node refuses a batch whose numbers it reads otherwise.
func (c *Client) extendGrid(routes *apiv1.Routes) error {
	heard := gridOf(routes)
	c.grid.CompareAndSwap(nil, heard)
	for {
		known := c.grid.Load()
		next, agree := event.MergeGrids(*heard, *known)
		var err error
		if !agree {
			next = Grid{Resolution: heard.Resolution, Products: known.Products, Signals: known.Signals}
			err = errRenumbered
		}
		if c.grid.CompareAndSwap(known, &next) {
			return err
		}
	}
}

func gridOf(routes *apiv1.Routes) *Grid {
	grid := &Grid{Resolution: int(routes.Resolution), Products: routes.Products}
	for _, s := range routes.Signals {
		keep, _ := event.ParseKeep(s.Keep) // sending doesn't depend on it
		grid.Signals = append(grid.Signals, event.SignalSpec{Name: s.Name, Keep: keep})
	}
	return grid
}

// Product returns the one of that name, or fails with Invalid if the cluster has none such.
// For a name that is new to it, the Client asks the cluster, for up to 5 s.
func (c *Client) Product(name string) (Product, error) {
	return lookUp(c, "product", func(g Grid) (Product, error) { return g.Products.Find(name) })
}

// Signal returns the Kind for the events of a signal, as Product does. Give each its value with Event.SetValue.
func (c *Client) Signal(name string) (Kind, error) {
	signal, err := lookUp(c, "signal", func(g Grid) (event.Signal, error) { return g.Signals.Find(name) })
	if err != nil {
		return noKind, err
	}
	return signal.Kind(), nil
}

// noKind is refused by every cluster, so a caller that passes over an error counts nothing by mistake.
const noKind = ^Kind(0)

func lookUp[T any](c *Client, field string, find func(Grid) (T, error)) (T, error) {
	found, err := find(c.Grid())
	if errors.Is(err, event.ErrUndeclared) {
		ctx, cancel := context.WithTimeout(c.life, timing.Stuck)
		defer cancel()
		grid, failed := c.FreshGrid(ctx)
		if failed != nil {
			return found, failed
		}
		found, err = find(grid)
	}
	if err != nil {
		return found, &Error{Reason: Invalid, Message: field + ": " + err.Error()}
	}
	return found, nil
}

// DeclareSignal declares a signal that keeps any of "count", "sum", "distinct" and "last". Like AddProduct and UpdateSettings,
// it needs the admin scope and both regions, and is safe to repeat. It fails with Conflict if the name has another keep.
func (c *Client) DeclareSignal(ctx context.Context, name string, keep ...string) (*apiv1.Signal, error) {
	signal, err := declare(ctx, c, apiv1connect.CatalogClient.PutSignal, func(expires int64) *apiv1.PutSignalRequest {
		return &apiv1.PutSignalRequest{Name: name, Keep: keep, ExpiresMs: expires}
	})
	if err == nil {
		_, err = c.FreshGrid(ctx)
	}
	return signal, err
}

// Signals lists those that are declared.
func (c *Client) Signals(ctx context.Context) ([]*apiv1.Signal, error) {
	list, err := askCatalog(ctx, c, apiv1connect.CatalogClient.ListSignals, &apiv1.ListSignalsRequest{})
	return list.GetSignals(), err
}

// AddProduct adds a product to the running cluster.
func (c *Client) AddProduct(ctx context.Context, name string) (*apiv1.Product, error) {
	product, err := declare(ctx, c, apiv1connect.CatalogClient.AddProduct, func(expires int64) *apiv1.AddProductRequest {
		return &apiv1.AddProductRequest{Name: name, ExpiresMs: expires}
	})
	if err == nil {
		_, err = c.FreshGrid(ctx)
	}
	return product, err
}

// Products lists all but the default one.
func (c *Client) Products(ctx context.Context) ([]*apiv1.Product, error) {
	list, err := askCatalog(ctx, c, apiv1connect.CatalogClient.ListProducts, &apiv1.ListProductsRequest{})
	return list.GetProducts(), err
}

// Settings returns those in force, by the names of their flags.
func (c *Client) Settings(ctx context.Context) (*apiv1.Settings, error) {
	return askCatalog(ctx, c, apiv1connect.CatalogClient.GetSettings, &apiv1.GetSettingsRequest{})
}

// UpdateSettings changes any of "history", "price-history" and "zone-home", each written as for its flag.
// It fails with Conflict if another caller changes one of them meanwhile.
func (c *Client) UpdateSettings(ctx context.Context, settings map[string]string) (*apiv1.Settings, error) {
	seen, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	id := rand.Uint64() | 1
	return declare(ctx, c, apiv1connect.CatalogClient.UpdateSettings, func(expires int64) *apiv1.UpdateSettingsRequest {
		if expires == 0 {
			return &apiv1.UpdateSettingsRequest{Settings: settings, RequestId: id}
		}
		return &apiv1.UpdateSettingsRequest{Settings: settings, RequestId: id, IfVersion: &seen.Version, ExpiresMs: expires}
	})
}

// declare is askExpiring for the catalog.
func declare[Req, Res any](ctx context.Context, c *Client,
	method func(apiv1connect.CatalogClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), request func(expires int64) *Req) (*Res, error) {
	return askExpiring(ctx, c, func(ctx context.Context, n *node, expires int64) (*connect.Response[Res], error) {
		return method(apiv1connect.NewCatalogClient(n.calls, n.url, uncompressed), ctx, connect.NewRequest(request(expires)))
	})
}

// askExpiring is ask for a change. Each try expires with the call, by the log's own time.
// A region that has yet to be upgraded takes no guards, and expires is then zero.
func askExpiring[Res any](ctx context.Context, c *Client, try func(ctx context.Context, n *node, expires int64) (*connect.Response[Res], error)) (*Res, error) {
	return ask(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*Res, error) {
		current, err := message(apiv1connect.NewCatalogClient(n.calls, n.url, uncompressed).GetSettings(ctx, connect.NewRequest(&apiv1.GetSettingsRequest{Dated: true})))
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			return message(try(ctx, n, 0))
		} else if err != nil {
			return nil, err
		}
		return message(try(ctx, n, current.GetNowMs()+timing.TryLasts(ctx).Milliseconds()))
	})
}

func askCatalog[Req, Res any](ctx context.Context, c *Client,
	method func(apiv1connect.CatalogClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), request *Req) (*Res, error) {
	return ask(ctx, c, anyRoute, 0, func(ctx context.Context, n *node) (*Res, error) {
		return message(method(apiv1connect.NewCatalogClient(n.calls, n.url, uncompressed), ctx, connect.NewRequest(request)))
	})
}
