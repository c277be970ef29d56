package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// expressClient makes each unary call on an express connection if one is free, and otherwise over HTTP. A quick read waits for one.
type expressClient struct {
	apiv1connect.SurgeClient
	pool *express.Pool
	node *node
}

// rest is a node's request to be sent no reads for a while, as it is starting.
type rest struct {
	until time.Time
	why   *Error
}

// tryRead repeats a starting node's refusal without asking it. In an outage reads pile
// up, and refusing them all would leave the node little time to load its ranges.
func tryRead[Req, Res any](ctx context.Context, e expressClient, method express.Method, req *connect.Request[Req],
	overHTTP func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) (*connect.Response[Res], error) {
	if why := e.node.resting(); why != nil {
		return nil, why
	}
	throttle := &e.node.smallReads
	if method.Wide() {
		throttle = &e.node.largeReads
	}
	if why := throttle.refusal(time.Now()); why != nil {
		return nil, why
	}
	if !waitsByDesign(req.Msg) {
		ctx = express.InTurn(ctx)
	}
	res, err := tryExpress(ctx, e.pool, method, req, overHTTP)
	if err != nil {
		if why := errorFrom(e.node, err); why.Reason == Unavailable && why.RetryAfter > 0 {
			e.node.rest.Store(&rest{time.Now().Add(why.RetryAfter), why})
		} else if why.Reason == Overloaded {
			throttle.refused(why, time.Now())
		}
	}
	return res, err
}

// waitsByDesign reports whether a read names a time, for which a node may hold it for seconds.
func waitsByDesign(request any) bool {
	switch r := request.(type) {
	case interface {
		GetWindowEndMs() int64
		GetMinWatermarkMs() int64
	}:
		return r.GetWindowEndMs() != 0 || r.GetMinWatermarkMs() != 0
	case *apiv1.GetMultiplierRequest:
		return r.AtMs != 0
	}
	return false
}

func tryExpress[Req, Res any](ctx context.Context, pool *express.Pool, method express.Method, req *connect.Request[Req],
	overHTTP func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) (*connect.Response[Res], error) {
	res, err := express.Prefer(pool, method, overHTTP)(ctx, req)
	if r, refused := errors.AsType[*refusal.Error](err); refused {
		return nil, &Error{Reason: r.Reason, Message: r.Message, Node: pool.URL, RetryAfter: min(r.Wait, longestRetryAfter)}
	}
	return res, err
}

func (e expressClient) Send(ctx context.Context, req *connect.Request[apiv1.SendRequest]) (*connect.Response[apiv1.SendResponse], error) {
	req.Header().Set(apiv1.GatheredHeader, "true") // in case it goes over HTTP
	return tryExpress(ctx, e.pool, express.Send, req, e.SurgeClient.Send)
}

func (e expressClient) GetCell(ctx context.Context, req *connect.Request[apiv1.GetCellRequest]) (*connect.Response[apiv1.Cell], error) {
	return tryRead(ctx, e, express.GetCell, req, e.SurgeClient.GetCell)
}

func (e expressClient) ReadCells(ctx context.Context, req *connect.Request[apiv1.ReadCellsRequest]) (*connect.Response[apiv1.ReadCellsResponse], error) {
	return tryRead(ctx, e, express.ReadCells, req, e.SurgeClient.ReadCells)
}

func (e expressClient) GetMultiplier(ctx context.Context, req *connect.Request[apiv1.GetMultiplierRequest]) (*connect.Response[apiv1.Multiplier], error) {
	return tryRead(ctx, e, express.GetMultiplier, req, e.SurgeClient.GetMultiplier)
}

func (e expressClient) ReadMultipliers(ctx context.Context, req *connect.Request[apiv1.ReadMultipliersRequest]) (*connect.Response[apiv1.ReadMultipliersResponse], error) {
	return tryRead(ctx, e, express.ReadMultipliers, req, e.SurgeClient.ReadMultipliers)
}

func (e expressClient) smallCells(ctx context.Context, req *connect.Request[apiv1.ReadCellsRequest]) (*connect.Response[apiv1.ReadCellsResponse], error) {
	return tryRead(ctx, e, express.SmallCells, req, e.SurgeClient.ReadCells)
}

func (e expressClient) smallMultipliers(ctx context.Context, req *connect.Request[apiv1.ReadMultipliersRequest]) (*connect.Response[apiv1.ReadMultipliersResponse], error) {
	return tryRead(ctx, e, express.SmallMultipliers, req, e.SurgeClient.ReadMultipliers)
}

func (e expressClient) GetRoutes(ctx context.Context, req *connect.Request[apiv1.GetRoutesRequest]) (*connect.Response[apiv1.Routes], error) {
	return tryExpress(ctx, e.pool, express.GetRoutes, req, e.SurgeClient.GetRoutes)
}
