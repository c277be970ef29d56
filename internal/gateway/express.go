package gateway

import (
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/security"
)

var expressMethods = map[protoreflect.Name]express.Method{"Send": express.Send, "GetCell": express.GetCell, "ReadCells": express.ReadCells,
	"GetMultiplier": express.GetMultiplier, "ReadMultipliers": express.ReadMultipliers, "GetRoutes": express.GetRoutes}

type expressHandler func(context.Context, *express.Call)

func (r *router) mountExpress() {
	handle := func(ctx context.Context, call *express.Call) {
		if handler := r.express[call.Method]; handler != nil {
			handler(ctx, call)
		} else {
			call.Refuse(refusal.New(refusal.Invalid, "there is no method %d", call.Method))
		}
	}
	r.mux.Handle(express.Path, r.gateway.guarded(security.AnyScope, &express.Server{Life: r.gateway.life, Handle: handle, Ended: r.gateway.holdings.upgradeEnded,
		SlowLimit: slowClientLimit, IdleLimit: idleClientLimit, MaxDiscard: maxDiscardBytes}))
}

// overExpress takes each call through the same door as any other: its token,
// its limits, the budget, the queue and the metrics.
func overExpress[Req, Res any](d *door, answer func(context.Context, *Req) (*Res, error)) expressHandler {
	return func(ctx context.Context, call *express.Call) {
		v, err := d.enter(ctx, call.RemoteAddr, call.Authorization, call, call.Size)
		defer v.end()
		req := new(Req)
		if err == nil {
			err = express.ReadAll(v, func(body []byte) error { return decodeProto(body, any(req).(proto.Message)) })
		}
		var res *Res
		if err == nil {
			res, err = answer(v, req)
		}
		if err != nil {
			refused := public(v.refuse(err))
			refused.Wait = retryAfter(refused)
			v.release()
			call.Refuse(refused)
			return
		}
		v.endTurn()
		call.Answer(any(res).(proto.Message))
	}
}
