package gateway

import (
	"context"
	"errors"
	"iter"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A node hears of a new product or signal a moment after its declaration, or later if its feed has stalled. So before
// it calls a name undeclared, or answers with a number that it can't name, it asks the log.

func (g *Gateway) grid() event.Grid { return g.Cluster.Current().Grid() }

// widestGrid has every number that can be declared. It is for events that another node has checked, since that node may have heard more.
func (g *Gateway) widestGrid() event.Grid {
	resolution := g.Cluster.Resolution
	return event.Grid{Resolution: resolution, Products: anyProducts[:event.MaxProducts(resolution)], Signals: anySignals}
}

var (
	anyProducts = make(event.Products, event.MaxProducts(1))
	anySignals  = make(event.Signals, event.MaxSignals)
)

// refresh returns once the node's settings have every change that had returned when it was called.
func (g *Gateway) refresh(ctx context.Context) error {
	if g.Refresh == nil {
		return nil
	}
	transport.ReleasePermit(ctx)
	if g.Refresh(ctx) != nil {
		return errUnheard
	}
	return nil
}

var errUnheard = refusal.New(refusal.Unavailable, "the answer depends on the latest products, signals or settings, and this node can't reach the log that keeps those: try again, or ask the other region")

// afresh runs a call, and again if it failed only because the node was behind. The call must have no effect when it fails so.
func (g *Gateway) afresh(ctx context.Context, call func() error) error {
	known := g.Cluster.Current()
	err := call()
	if err == nil && g.Cluster.Current().Lost(known.LastDeclared()) {
		return errLostName
	} else if err == nil || !errors.Is(err, event.ErrUndeclared) {
		return err
	}
	if failed := g.refresh(ctx); failed != nil {
		return failed
	} else if g.Cluster.Current().ChangedAt == known.ChangedAt {
		return err
	}
	return call()
}

// declared has a method run afresh.
func declared[Req, Res any](g *Gateway, method func(context.Context, *Req) (*Res, error)) func(context.Context, *Req) (*Res, error) {
	return func(ctx context.Context, req *Req) (res *Res, err error) {
		err = g.afresh(ctx, func() error {
			res, err = method(ctx, req)
			return err
		})
		return res, err
	}
}

// declaredStream is the same for a stream.
func declaredStream[Req, M any](g *Gateway, stream transport.Streamer[Req, M]) transport.Streamer[Req, M] {
	return func(ctx context.Context, req *Req, send func(iter.Seq[*M]) error) error {
		return g.afresh(ctx, func() error {
			declared := g.Cluster.Current().LastDeclared()
			return stream(ctx, req, func(messages iter.Seq[*M]) error {
				if g.Cluster.Current().Lost(declared) {
					return errLostName
				}
				return send(messages)
			})
		})
	}
}

// errUnnamed stands for an answer with a product or a signal that the node has yet to hear of.
var errUnnamed = &refusal.Error{Reason: refusal.Unavailable, Cause: event.ErrUndeclared,
	Message: "the answer has a product or a signal whose declaration has yet to reach this region: try again, or ask the other region"}

// errLostName ends a call that began under names which both regions' logs have since lost.
var errLostName = refusal.New(refusal.Unavailable, "the cluster has lost a declaration that this node went by: try again")

// errOtherNames refuses another node's events if this node lacks their products or signals, or numbers them otherwise.
var errOtherNames = &refusal.Error{Reason: refusal.Unavailable, Cause: event.ErrUndeclared,
	Message: "the cluster has lost the declaration of a product or signal of these events: declare any that are missing, and resend"}
