package edge

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func newClient(via http.RoundTripper, url string) apiv1connect.SurgeClient {
	return apiv1connect.NewSurgeClient(&http.Client{Transport: via}, url, connect.WithAcceptCompression("gzip", nil, nil))
}

// callAlone makes a call for one caller, whom the node treats as if it had called by itself.
func callAlone[Req, Res any](ctx context.Context, e *Edge, why errand, req *Req,
	method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) (*Res, error) {
	v := transport.VisitOf(ctx)
	calls := e.reads
	if _, isSend := any(req).(*apiv1.SendRequest); isSend {
		calls = e.sends
	}
	v.ReleasePermit()
	if refused := awaitPlace(calls, v.Client); refused != nil {
		return nil, refused
	}
	defer calls.Give(v.Client, 1)
	why.authorization, why.address = v.Authorization(), v.Address()
	request := connect.NewRequest(req)
	if v.Gathered {
		request.Header().Set(apiv1.GatheredHeader, "true")
	}
	ctx, cancel := context.WithCancel(ctx) // or each attempt's context would last as long as the caller's connection
	defer cancel()
	res, err := method(why.in(ctx), request)
	if err != nil {
		return nil, refusalOf(err)
	}
	return res.Msg, nil
}

// awaitPlace lets a client with too many calls wait for a while. A prompt refusal would only bring it back.
func awaitPlace(calls *admission.Budget, client admission.Client) (refused *refusal.Error) {
	const patience = timing.Silence * 3 / 4
	for start := time.Now(); ; time.Sleep(timing.Beat) {
		if refused = calls.Take(client, 1); refused == nil || time.Since(start) >= patience {
			return refused
		}
	}
}

// refusalOf returns a node's refusal in the form that makes the port give the same one.
func refusalOf(err error) *refusal.Error {
	if own, ok := errors.AsType[*refusal.Error](err); ok {
		return own
	}
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok || failure.Meta().Get(transport.ReasonHeader) == "" {
		return refusal.New(refusal.Unavailable, "the edge had no answer from its node (%v), so events may or may not be stored: send the request again", err)
	}
	refused := &refusal.Error{Reason: refusal.Reason(failure.Meta().Get(transport.ReasonHeader)), Message: failure.Message()}
	if seconds, _ := strconv.Atoi(failure.Meta().Get("Retry-After")); seconds > 0 {
		refused.Wait = time.Duration(seconds)*time.Second - 1 // the port rounds it up
	}
	return refused
}

func (e *Edge) getRoutes(ctx context.Context, req *apiv1.GetRoutesRequest) (*apiv1.Routes, error) {
	return callAlone(ctx, e, errand{repeatable: true}, req, e.nodes.api.GetRoutes)
}

// send has been packed by the port. It goes to the leader of its first batch's log, and never to the other region.
// If that node is lost, another gets the same events, which the log counts once.
func (e *Edge) send(ctx context.Context, req *apiv1.SendRequest) (*apiv1.SendResponse, error) {
	why := errand{repeatable: true, lost: new(atomic.Bool)}
	if len(req.Batches) > 0 {
		why.preferred = e.nodes.table.Load().leaders(req.Batches[0])
	}
	ack, err := callAlone(ctx, e, why, req, e.nodes.api.Send)
	if err != nil && why.lost.Load() { // most refusals would promise that nothing was stored
		return nil, refusal.New(refusal.Unavailable, "the edge lost a node that had the events, so they may or may not be stored (then: %v): send them again", err)
	}
	return ack, err
}

// readCells leaves it to one node to ask the others, since all of an answer's windows end at the same second.
func (e *Edge) readCells(ctx context.Context, req *apiv1.ReadCellsRequest) (*apiv1.ReadCellsResponse, error) {
	return callAlone(ctx, e, errand{repeatable: true}, req, e.nodes.api.ReadCells)
}

func (e *Edge) readMultipliers(ctx context.Context, req *apiv1.ReadMultipliersRequest) (*apiv1.ReadMultipliersResponse, error) {
	return callAlone(ctx, e, errand{repeatable: true}, req, e.nodes.api.ReadMultipliers)
}
