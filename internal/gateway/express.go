package gateway

import (
	"context"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

var expressMethods = map[express.Method]protoreflect.Name{express.Send: "Send", express.GetCell: "GetCell", express.ReadCells: "ReadCells",
	express.GetMultiplier: "GetMultiplier", express.ReadMultipliers: "ReadMultipliers", express.GetRoutes: "GetRoutes"}

func (r *router) mountExpress() {
	handle := func(ctx context.Context, call *express.Call) {
		if handler := r.framed[surgeMethods.ByName(expressMethods[call.Method])]; handler != nil {
			handler(ctx, call, call.From, call.Authorization, call.Size)
		} else {
			call.Refuse(refusal.New(refusal.Invalid, "there is no method %d", call.Method))
		}
	}
	r.mux.Handle(express.Path, r.gateway.guarded(security.AnyScope, &express.Server{Life: r.gateway.life, Handle: handle, Ended: r.gateway.holdings.upgradeEnded,
		SlowLimit: slowClientLimit, IdleLimit: idleClientLimit, MaxDiscard: maxDiscardBytes}))
}
