package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
)

// pricing serves the calls about caps and the policy, by way of the log that keeps them.
type pricing struct {
	node *node

	// However many read at once, one request is under way, so that readers can't crowd out an operator.
	reading *semaphore.Weighted
	copy    register.Copy
	askedAt time.Duration
	failure error

	// The same goes for searches of the archive, of which only one is unpacked at a time.
	searching  *semaphore.Weighted
	lastSearch archiveSearch

	indexed indexedTerms
}

type archiveSearch struct {
	query   *registerpb.ArchiveQuery
	askedAt time.Duration
	reply   *registerpb.Reply
	failure error
}

func newPricing(n *node) *pricing {
	return &pricing{node: n, reading: semaphore.NewWeighted(1), searching: semaphore.NewWeighted(1)}
}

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
	id, err := register.ParseCapID(r.Msg.Id)
	if err != nil && r.Msg.Id != "" {
		return nil, refusal.New(refusal.Invalid, "%v", err)
	}
	current, err := p.read(ctx)
	if err != nil || !r.Msg.All && id == 0 {
		return respond(&apiv1.ListCapsResponse{Caps: current.Caps(current.Closed)}, err)
	}
	list := &apiv1.ListCapsResponse{Caps: current.Caps(0)}
	if id != 0 {
		list.Caps = current.CapsCalled(r.Msg.Id)
	}
	return respond(list, p.search(ctx, current, &registerpb.ArchiveQuery{Caps: true, Name: id}, list, func(page *registerpb.ArchivePage) (err error) {
		list.Caps, err = register.WithArchivedCaps(list.Caps, page)
		list.Truncated = onlyIfTrue(page.GetTruncated())
		return err
	}))
}

func (p *pricing) GetPolicy(ctx context.Context, r *connect.Request[apiv1.GetPolicyRequest]) (*connect.Response[apiv1.Policy], error) {
	current, err := p.read(ctx)
	version := r.Msg.GetVersion()
	switch {
	case err != nil || r.Msg.Version == nil:
		return respond(current.Policy(), err)
	case version == 0:
		return respond(new(apiv1.Policy), nil)
	case current.PolicyAt(version) != nil:
		return respond(current.PolicyAt(version), nil)
	}
	found := new(apiv1.ListPoliciesResponse)
	if err := p.addArchivedPolicies(ctx, current, version, found); err != nil {
		return nil, err
	}
	if len(found.Policies) == 0 {
		return nil, current.NoSuchPolicy(version, p.node.Region)
	}
	return respond(found.Policies[0], nil)
}

func (p *pricing) ListPolicies(ctx context.Context, _ *connect.Request[apiv1.ListPoliciesRequest]) (*connect.Response[apiv1.ListPoliciesResponse], error) {
	current, err := p.read(ctx)
	if err != nil {
		return nil, err
	}
	list := &apiv1.ListPoliciesResponse{Policies: current.Policies()}
	return respond(list, p.addArchivedPolicies(ctx, current, 0, list))
}

// addArchivedPolicies adds the one with a version, or for zero a listing.
func (p *pricing) addArchivedPolicies(ctx context.Context, current register.Copy, version uint64, list *apiv1.ListPoliciesResponse) error {
	return p.search(ctx, current, &registerpb.ArchiveQuery{Name: version}, list, func(page *registerpb.ArchivePage) (err error) {
		list.Policies, err = register.WithArchivedPolicies(list.Policies, page)
		list.Truncated = onlyIfTrue(page.GetTruncated())
		return err
	})
}

func onlyIfTrue(flag bool) *bool {
	if !flag {
		return nil
	}
	return &flag
}

// search has unpack add to an answer what the log's archive holds, and charges the caller for that.
func (p *pricing) search(ctx context.Context, current register.Copy, query *registerpb.ArchiveQuery, answer proto.Message, unpack func(*registerpb.ArchivePage) error) error {
	return p.searchArchive(ctx, current, query, func(page *registerpb.ArchivePage) error {
		if err := unpack(page); err != nil {
			return err
		}
		return gateway.HoldAnswer(ctx, proto.Size(answer), register.ParsedBytes(page))
	})
}

// searchArchive comes after a read of the register, so a record that moves between the two meanwhile is not missed.
func (p *pricing) searchArchive(ctx context.Context, current register.Copy, query *registerpb.ArchiveQuery, unpack func(*registerpb.ArchivePage) error) error {
	if !current.Overflowed() {
		return nil
	}
	calledAt := p.node.clock.Uptime()
	if err := p.searching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.searching.Release(1)
	last := &p.lastSearch
	if last.askedAt <= calledAt || !proto.Equal(last.query, query) {
		*last = archiveSearch{query: query, askedAt: p.node.clock.Uptime()}
		last.reply, last.failure = p.node.askRegister(&registerpb.Request{Call: &registerpb.Request_SearchArchive{SearchArchive: query}})
	}
	if last.failure != nil {
		return last.failure
	}
	return unpack(last.reply.Archived)
}

func (p *pricing) amend(ctx context.Context, request *registerpb.Request) (*registerpb.Reply, error) {
	request.By = string(gateway.Caller(ctx))
	if p.node.view.Load() == nil {
		return nil, gateway.ErrNoPlan
	}
	if err := p.check(ctx, request); err != nil {
		return nil, err
	}
	if field := register.BeyondVersion5(request); field != "" && p.node.gateway.TwinIsBefore(6) {
		return nil, refusal.New(refusal.Invalid, "%s: %v was last heard running version 5 or earlier, which has only whole tenths, and lacks the newer fields of a rule: "+
			"do without this until both regions are upgraded and connected", field, p.node.Region.Twin())
	}
	if err := p.checkSmoothing(ctx, request.GetPutPolicy()); err != nil {
		return nil, err
	}
	return p.node.askRegister(request)
}

// check asks the log before it calls a product or a signal undeclared.
func (p *pricing) check(ctx context.Context, request *registerpb.Request) error {
	if err := register.Check(request, p.node.Cluster.Current().ForPolicy()); !errors.Is(err, event.ErrUndeclared) {
		return err
	} else if err := p.refresh(ctx); err != nil {
		return err
	}
	return register.Check(request, p.node.Cluster.Current().ForPolicy())
}

// checkSmoothing refuses a policy that the cells beside a range which is down could not obey. They would be partial until it is back.
func (p *pricing) checkSmoothing(ctx context.Context, put *apiv1.PutPolicyRequest) error {
	if !register.BeginsSmoothing(put.GetRules(), nil) {
		return nil
	}
	current, err := p.read(ctx)
	if err != nil || !register.BeginsSmoothing(put.Rules, current.Policy()) {
		return err
	}
	if down := p.node.gateway.RangesDown(ctx); down > 0 {
		return refusal.New(refusal.Unavailable, "smoothing can't begin while %d ranges are down, as their neighbours would get no fresh price: "+
			"send the policy again once 'twinsurge status' lists none, or leave smoothing out", down)
	}
	return nil
}

// refresh brings the node's settings up to the log's.
func (p *pricing) refresh(ctx context.Context) error {
	_, err := p.read(ctx)
	return err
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
		reply, p.failure = p.node.askRegister(&registerpb.Request{Have: &registerpb.Have{Digest: p.copy.Digest()}})
		p.copy.Closed = 0 // the leader's word holds, whatever was heard before
		if p.failure == nil && !p.copy.Update(reply.Update) {
			p.copy, p.failure = register.Copy{}, errUnanswered
		} else if p.failure == nil {
			p.node.Cluster.Hear(catalog.Settings(p.copy.Register, p.node.Cluster))
		}
	}
	return p.copy, p.failure
}

var errUnanswered = refusal.New(refusal.Unavailable,
	"log shard %d, which keeps the caps, the policy and the declarations, did not answer, so a change may or may not be stored: send it again, to the other region if need be", register.Shard)

func (n *node) askRegister(request *registerpb.Request) (*registerpb.Reply, error) {
	command := &shard.Command{Order: &shardpb.Order{What: &shardpb.Order_Register{Register: request}}}
	if err := n.command(command); err == shard.ErrUnfinished {
		return nil, errUnanswered
	} else if err != nil {
		return nil, err
	}
	if reason := command.Reply.GetReason(); reason != "" {
		return nil, refusal.New(refusal.Reason(reason), "%s", command.Reply.Message)
	}
	return command.Reply, nil
}
