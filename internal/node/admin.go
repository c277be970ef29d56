package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const orderTimeout = timing.Failover + timing.Silence

// admin serves the operators' calls.
type admin struct {
	apiv1connect.UnimplementedAdminHandler // ScanRange is the gateway's
	node                                   *node
}

func (a admin) GetStatus(ctx context.Context, _ *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.Status], error) {
	status, err := a.node.coordinator.Status(ctx)
	if err == nil {
		health.DoubtTime(status, a.node.clock.Latest()-a.node.clock.Now())
	}
	return respond(status, err)
}

func (a admin) InitCluster(ctx context.Context, r *connect.Request[apiv1.InitClusterRequest]) (*connect.Response[apiv1.InitClusterResponse], error) {
	if r.Msg.ExpiresMs != 0 && time.Now().UnixMilli() >= r.Msg.ExpiresMs {
		return nil, register.ErrExpired
	}
	return respond(&apiv1.InitClusterResponse{}, a.node.coordinator.Init(ctx, r.Msg.Cluster))
}

func (a admin) FindTwin(ctx context.Context, _ *connect.Request[apiv1.FindTwinRequest]) (*connect.Response[apiv1.FindTwinResponse], error) {
	return connect.NewResponse(&apiv1.FindTwinResponse{Region: a.node.Region.Twin().String(), Url: a.node.coordinator.TwinURL(ctx)}), nil
}

func (a admin) RemoveNode(ctx context.Context, r *connect.Request[apiv1.RemoveNodeRequest]) (*connect.Response[apiv1.RemoveNodeResponse], error) {
	return respond(&apiv1.RemoveNodeResponse{}, a.node.coordinator.Remove(ctx, r.Msg))
}

func (a admin) MoveZone(ctx context.Context, r *connect.Request[apiv1.MoveZoneRequest]) (*connect.Response[apiv1.MoveZoneResponse], error) {
	z, err := event.ParseCell(r.Msg.Zone)
	if home, notRegion := event.ParseRegion(r.Msg.Zone); notRegion == nil {
		z = zone.AllOf(home)
	} else if err != nil || z.Zone() != z {
		return nil, refusal.New(refusal.Invalid, "zone must be an H3 cell of resolution 3, or east or west")
	}
	move := &registerpb.Move{Zone: uint64(z), To: uint32(a.node.Region.Twin()), RequestId: cmp.Or(r.Msg.RequestId, rand.Uint64()|1),
		GivenMs: r.Msg.GivenMs, ExpiresMs: r.Msg.ExpiresMs}
	at, err := a.recordMove(ctx, move)
	if err != nil {
		return nil, err
	}
	err = a.node.command(&shard.Command{Order: &shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(z)}, MovedMs: at}})
	if errors.Is(err, shard.ErrUnfinished) || err != nil && refusal.ReasonOf(err) == refusal.Unavailable {
		return respond(&apiv1.MoveZoneResponse{}, nil)
	}
	return respond(&apiv1.MoveZoneResponse{Done: true}, err)
}

// recordMove returns a move's time in the catalog, once both regions have it there.
func (a admin) recordMove(ctx context.Context, move *registerpb.Move) (int64, error) {
	reply, err := a.node.askRegister(&registerpb.Request{By: string(gateway.Caller(ctx)), Have: new(registerpb.Have),
		Call: &registerpb.Request_Declare{Declare: &registerpb.Declaration{What: &registerpb.Declaration_Move{Move: move}}}})
	recorded := catalog.FindMove(reply.GetUpdate().GetRecords().GetAgreement().GetAgreed(), move.RequestId)
	if recorded == nil {
		return 0, cmp.Or[error](err, errUnanswered)
	}
	return recorded.CommitMs, nil
}

func (a admin) TakeOver(_ context.Context, r *connect.Request[apiv1.TakeOverRequest]) (*connect.Response[apiv1.TakeOverResponse], error) {
	if zone.Term(r.Msg.GetAfterTerm()) > zone.MaxCarried {
		return nil, refusal.New(refusal.Invalid, "after_term must be the term that a takeover returned")
	}
	command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_TakeOver{TakeOver: true}, AfterTerm: r.Msg.AfterTerm, WitnessStopped: r.Msg.WitnessStopped, GiveUp: r.Msg.GiveUp}}
	if err := a.guarded(r.Msg, command); err != nil {
		return nil, err
	}
	return connect.NewResponse(&apiv1.TakeOverResponse{Term: command.Term}), nil
}

func (a admin) ResumePricing(_ context.Context, r *connect.Request[apiv1.ResumePricingRequest]) (*connect.Response[apiv1.ResumePricingResponse], error) {
	order := &shardpb.Order{What: &shardpb.Order_ResumePricing{ResumePricing: true}, LatestDisks: r.Msg.LatestDisks, WitnessStopped: r.Msg.WitnessStopped}
	return respond(&apiv1.ResumePricingResponse{}, a.order(r.Msg, order))
}

func (a admin) StartOver(ctx context.Context, r *connect.Request[apiv1.StartOverRequest]) (*connect.Response[apiv1.StartOverResponse], error) {
	status, err := a.node.coordinator.Status(ctx)
	if err == nil && !status.NeedsRebuild {
		err = refusal.New(refusal.Unavailable, "status doesn't say that this region needs a rebuild")
	}
	if err == nil {
		err = a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_Drain{Drain: true}})
	}
	if err == nil {
		err = a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_StartOver{StartOver: true}})
	}
	return respond(&apiv1.StartOverResponse{}, err)
}

func (a admin) RebuildTwin(ctx context.Context, r *connect.Request[apiv1.RebuildTwinRequest]) (*connect.Response[apiv1.RebuildTwinResponse], error) {
	if zone.Term(r.Msg.AfterTerm) > zone.MaxCarried {
		return nil, refusal.New(refusal.Invalid, "after_term must be a term that status gave")
	}
	if err := a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_CheckGuard{CheckGuard: true}}); err != nil {
		return nil, err
	}
	a.node.coordinator.PrepareRefill(ctx)
	return respond(&apiv1.RebuildTwinResponse{}, a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_RebuildTwin{RebuildTwin: true}, AfterTerm: &r.Msg.AfterTerm}))
}

func (a admin) AbandonReplicas(ctx context.Context, r *connect.Request[apiv1.AbandonReplicasRequest]) (*connect.Response[apiv1.AbandonReplicasResponse], error) {
	if len(r.Msg.Nodes) == 0 && !r.Msg.LostEntries {
		return nil, refusal.New(refusal.Invalid, "nodes must name the nodes to go on without")
	}
	if r.Msg.Destroyed && r.Msg.LostEntries {
		return nil, refusal.New(refusal.Invalid, "destroyed can't be given with lost_entries")
	} else if r.Msg.Destroyed {
		what := &shardpb.Order_Destroyed{Destroyed: &shardpb.Abandonment{Names: r.Msg.Nodes}}
		return respond(&apiv1.AbandonReplicasResponse{}, a.order(r.Msg, &shardpb.Order{What: what}))
	}
	stopped, err := a.node.coordinator.ConfirmLost(ctx, r.Msg.Nodes)
	if err != nil {
		return nil, err
	}
	if stopped { // logs that run give up nothing
		what := &shardpb.Abandonment{Names: r.Msg.Nodes, LostEntries: r.Msg.LostEntries}
		err = a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: what}})
	} else if r.Msg.LostEntries {
		err = a.order(r.Msg, &shardpb.Order{What: &shardpb.Order_AcceptStrayed{AcceptStrayed: true}})
	}
	return respond(&apiv1.AbandonReplicasResponse{}, err)
}

// guardedRequest is a call that carries a guard. Those that can open a log also have their caller's clock.
type guardedRequest interface{ GetGuard() string }

// order has every shard of the region carry out an order.
func (a admin) order(r guardedRequest, order *shardpb.Order) error {
	return a.guarded(r, &shard.Command{Order: order})
}

func (a admin) guarded(r guardedRequest, c *shard.Command) (err error) {
	if c.Order.Guard, err = guard.Parse(r.GetGuard()); err != nil {
		return err
	}
	if dated, ok := r.(interface{ GetNowMs() int64 }); ok {
		c.Order.Guard.GiverMs = dated.GetNowMs()
	}
	return a.node.command(c)
}

func (n *node) command(c *shard.Command) error {
	done := make(chan error, 1)
	c.Timeout, c.Done = orderTimeout, func(err error) { done <- err }
	n.runtime.Post(n.Addr(actor.Orders, 0), c)
	select {
	case err := <-done:
		return err
	case <-time.After(2 * orderTimeout): // the node is stopping
		return shard.ErrUnfinished
	}
}

func respond[T any](msg *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(msg), nil
}
