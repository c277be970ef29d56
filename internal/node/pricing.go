package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/gateway"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/register"
	"github.com/twinsurge/twinsurge/internal/settings/register/registerpb"
)

// pricing serves the calls about caps and the policy, by way of the log that keeps them.
type pricing struct {
	node *node

	// However many read at once, one request is under way, so that readers can't crowd out an operator.
	reading *semaphore.Weighted
	copy    register.Copy
	askedAt time.Duration
	failure error
}

func newPricing(n *node) *pricing { return &pricing{node: n, reading: semaphore.NewWeighted(1)} }

func (p *pricing) SetCap(ctx context.Context, r *connect.Request[apiv1.SetCapRequest]) (*connect.Response[apiv1.Cap], error) {
	r.Msg.Id = cmp.Or(r.Msg.Id, register.CapID(rand.Uint64()|1))
	reply, err := p.amend(ctx, &registerpb.Request{Call: &registerpb.Request_SetCap{SetCap: r.Msg}})
	return respond(reply.GetCap(), err)
}

func (p *pricing) LiftCap(ctx context.Context, r *connect.Request[apiv1.LiftCapRequest]) (*connect.Response[apiv1.LiftCapResponse], error) {
	reply, err := p.amend(ctx, &registerpb.Request{Call: &registerpb.Request_LiftCap{LiftCap: r.Msg}})
	return respond(&apiv1.LiftCapResponse{CommitMs: reply.GetCap().GetLiftedMs()}, err)
}

func (p *pricing) PutPolicy(ctx context.Context, r *connect.Request[apiv1.PutPolicyRequest]) (*connect.Response[apiv1.Policy], error) {
	r.Msg.RequestId = cmp.Or(r.Msg.RequestId, rand.Uint64()|1)
	reply, err := p.amend(ctx, &registerpb.Request{Call: &registerpb.Request_PutPolicy{PutPolicy: r.Msg}})
	return respond(reply.GetPolicy(), err)
}

func (p *pricing) ListCaps(ctx context.Context, r *connect.Request[apiv1.ListCapsRequest]) (*connect.Response[apiv1.ListCapsResponse], error) {
	current, err := p.read(ctx)
	if r.Msg.All {
		current.Closed = 0
	}
	return respond(&apiv1.ListCapsResponse{Caps: current.Caps(current.Closed)}, err)
}

func (p *pricing) GetPolicy(ctx context.Context, _ *connect.Request[apiv1.GetPolicyRequest]) (*connect.Response[apiv1.Policy], error) {
	current, err := p.read(ctx)
	return respond(current.Policy(), err)
}

func (p *pricing) ListPolicies(ctx context.Context, _ *connect.Request[apiv1.ListPoliciesRequest]) (*connect.Response[apiv1.ListPoliciesResponse], error) {
	current, err := p.read(ctx)
	return respond(&apiv1.ListPoliciesResponse{Policies: current.Policies()}, err)
}

func (p *pricing) amend(ctx context.Context, request *registerpb.Request) (*registerpb.Reply, error) {
	request.By = string(gateway.Caller(ctx))
	if p.node.view.Load() == nil {
		return nil, gateway.ErrNoPlan
	}
	if err := register.Check(request, p.node.Cluster); err != nil {
		return nil, err
	}
	reply, err := p.ask(request)
	switch c := reply.GetCap(); {
	case err != nil:
	case c != nil:
		p.node.logger.Info("changed a cap", "id", c.Id, "max", c.Max, "lifted", c.LiftedMs != 0, "reason", c.Reason, "by", request.By)
	default:
		p.node.logger.Info("put a policy", "version", reply.Policy.GetVersion(), "by", request.By)
	}
	return reply, err
}

// read returns the register with every change that this region had acknowledged when it was called.
func (p *pricing) read(ctx context.Context) (register.Copy, error) {
	calledAt := p.node.clock.Uptime()
	if err := p.reading.Acquire(ctx, 1); err != nil {
		return register.Copy{}, err
	}
	defer p.reading.Release(1)
	if p.askedAt <= calledAt {
		var reply *registerpb.Reply
		p.askedAt = p.node.clock.Uptime()
		reply, p.failure = p.ask(&registerpb.Request{Have: &registerpb.Have{Digest: p.copy.Digest()}})
		p.copy.Closed = 0 // the leader's word holds, whatever was heard before
		if p.failure == nil && !p.copy.Update(reply.Update) {
			p.copy, p.failure = register.Copy{}, errUnanswered
		}
	}
	return p.copy, p.failure
}

var errUnanswered = refusal.New(refusal.Unavailable,
	"log shard %d, which keeps the caps and the policy, did not answer, so a change may or may not be stored: send it again, to the other region if need be", register.Shard)

func (p *pricing) ask(request *registerpb.Request) (*registerpb.Reply, error) {
	command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_Register{Register: request}}}
	if err := p.node.command(command); err == shard.ErrUnfinished {
		return nil, errUnanswered
	} else if err != nil {
		return nil, err
	}
	if reason := command.Reply.GetReason(); reason != "" {
		return nil, refusal.New(refusal.Reason(reason), "%s", command.Reply.Message)
	}
	return command.Reply, nil
}
