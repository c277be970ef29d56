package transport

import (
	"context"

	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

var expressMethods = map[express.Method]protoreflect.Name{express.Send: "Send", express.GetCell: "GetCell", express.ReadCells: "ReadCells",
	express.GetMultiplier: "GetMultiplier", express.ReadMultipliers: "ReadMultipliers", express.GetRoutes: "GetRoutes",
	express.SmallCells: "ReadCells", express.SmallMultipliers: "ReadMultipliers"}

func (p *Port) mountExpress() {
	methods := apiv1.File_twinsurge_v1_surge_proto.Services().ByName("Surge").Methods()
	handle := func(ctx context.Context, call *express.Call) {
		if handler := p.framed[methods.ByName(expressMethods[call.Method])]; handler != nil {
			handler(ctx, call, call.From, call.Authorization, call.Size)
		} else {
			call.Refuse(refusal.New(refusal.Invalid, "there is no method %d", call.Method))
		}
	}
	p.mux.Handle(express.Path, p.guarded(security.AnyScope, p.notAtReadPort(p.refuseOldUpgrades(&express.Server{Life: p.Life, Handle: handle, Ended: p.holdings.upgradeEnded,
		SlowLimit: SlowClientLimit, IdleLimit: IdleClientLimit, MaxDiscard: maxDiscardBytes}))))
}
