package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	bytesPerStoredBatch = 128
	maxMorePages        = 1024
)

var errTwinTooOld = refusal.New(refusal.Conflict, "batches can't be listed until the other region has been upgraded from cluster version 1 or 2")

// twinMayHideBatches reports whether the twin was last heard at a version whose `twinsurge send` numbered files otherwise.
// A list that lacked that program's batches would let today's store the same events again.
func (g *Gateway) twinMayHideBatches() bool {
	twin := g.peers.Placement(g.Region.Twin()).Plan
	return twin != nil && slices.ContainsFunc(twin.Members, func(m plan.Member) bool { return m.Reads < 3 })
}

// TwinIsBefore reports whether the twin was last heard at an earlier cluster version. A region leaves a version
// all at once, so one upgraded member is enough: a node that was down during the upgrade stays listed at its old version.
func (g *Gateway) TwinIsBefore(version format.Version) bool {
	twin := g.peers.Placement(g.Region.Twin()).Plan
	return twin != nil && len(twin.Members) > 0 && !slices.ContainsFunc(twin.Members, func(m plan.Member) bool { return m.Reads >= version })
}

func (g *Gateway) listBatches(ctx context.Context, req *apiv1.ListBatchesRequest) (*apiv1.ListBatchesResponse, error) {
	v := transport.VisitOf(ctx)
	_, refused := g.shardOfPage(req)
	refused = cmp.Or(refused, g.checkSender(req.GetSource()))
	switch {
	case refused != nil:
		return nil, refused
	case !v.Grant.MayWriteAs(req.Source):
		return nil, refusal.New(refusal.Forbidden, "source: this token may write only as sources that begin with %s", v.Grant.QuotedPrefixes())
	case req.Count == 0 && g.twinMayHideBatches(): // a count is given only for seqs that this region is known to have
		return nil, errTwinTooOld
	}
	found, err := g.askForBatches(ctx, req)
	if err != nil {
		return nil, err
	}
	found.TwinAwaitsUpgrade = new(g.TwinIsBefore(5))
	return found, v.Hold(len(found.Batches) * bytesPerStoredBatch)
}

// askForBatches asks the leader of the page's log.
func (g *Gateway) askForBatches(ctx context.Context, req *apiv1.ListBatchesRequest) (*apiv1.ListBatchesResponse, error) {
	v := transport.VisitOf(ctx)
	log, refused := g.shardOfPage(req)
	if refused != nil {
		return nil, refused
	}
	here := g.peers.Placement(g.Region) // which is no older than the one in which checkSender found the log
	type answer = *relaypb.ListBatchesResponse
	var found *apiv1.ListBatchesResponse
	s := search[*apiv1.ListBatchesRequest, answer]{Questions: []*apiv1.ListBatchesRequest{req}, Hedge: timing.Silence, Patience: timing.Stuck,
		Nodes: func(*apiv1.ListBatchesRequest) []*forward.Peer {
			return g.peers.Placement(g.Region).Shards[log].LeaderFirst()
		},
		Ask: func(to *forward.Peer, _ []*apiv1.ListBatchesRequest, done func([]answer, error)) {
			go func() {
				res, err := g.batchesAt(to, &relaypb.ListBatchesRequest{Question: req, Client: string(v.Client)})
				done([]answer{res}, err)
			}()
		},
		Settle: func(_ int, from *forward.Peer, a *answer) bool {
			found, refused = (*a).Answer, forward.DecodeRefusal((*a).Refusal)
			here.Learn(&here.Shards[log], from, refused)
			return refused == nil || refused.Reason != refusal.Elsewhere
		}}
	if run(ctx, g, &s); found == nil {
		return nil, cmp.Or(refused, refusal.New(refusal.Unavailable, "no leader of the log answered in time: try again"))
	}
	return found, nil
}

func (g *Gateway) shardOfPage(req *apiv1.ListBatchesRequest) (event.Shard, *refusal.Error) {
	if req.GetPage() > math.MaxUint64>>event.PageBits {
		return 0, schema.Invalid("page", "its seqs don't fit in 64 bits")
	}
	if uint64(req.GetSkip())+uint64(req.GetCount()) > 1<<event.PageBits || req.GetSkip() > 0 && req.GetCount() == 0 {
		return 0, schema.Invalid("count", "it must go with skip, and the two may add up to %d at most", 1<<event.PageBits)
	}
	logOf := func(page uint64) event.Shard {
		return event.ShardOf(req.GetSource(), page<<event.PageBits, g.Cluster.Shards)
	}
	log := logOf(req.GetPage())
	isAstray := func(page uint64) bool { return page > math.MaxUint64>>event.PageBits || logOf(page) != log }
	if len(req.GetMorePages()) > maxMorePages || slices.ContainsFunc(req.GetMorePages(), isAstray) {
		return 0, schema.Invalid("more_pages", "give %d at most, all in the same log as page", maxMorePages)
	}
	return log, checkSource(req.GetSource())
}

func (g *Gateway) batchesAt(node *forward.Peer, req *relaypb.ListBatchesRequest) (*relaypb.ListBatchesResponse, error) {
	client := admission.Client(req.Client)
	if node == g.peers.Self {
		answer, refused := g.batchesHere(client, req.Question)
		return &relaypb.ListBatchesResponse{Answer: answer, Refusal: forward.EncodeRefusal(refused)}, nil
	}
	if refused := node.Reserve(client); refused != nil {
		return nil, refused
	}
	defer node.Release(client)
	return forward.Call(node, timing.Stuck, req, node.Relay.ListBatches)
}

// batchesHere holds one of the few slots for background work, so that such questions can't crowd out the log's writes.
func (g *Gateway) batchesHere(client admission.Client, req *apiv1.ListBatchesRequest) (*apiv1.ListBatchesResponse, *refusal.Error) {
	log, refused := g.shardOfPage(req)
	if refused != nil {
		return nil, refused
	}
	permit, refused := g.Admission.Background.Join(client, admission.Read)
	if refused != nil {
		return nil, refused
	}
	defer permit.End()
	var found shard.Batches
	first, answered := req.Page<<event.PageBits, make(chan error, 1)
	count := cmp.Or(int(req.Count), 1<<event.PageBits)
	g.Log.Batches(log, req.Source, first+uint64(req.Skip), count, req.MorePages, func(b shard.Batches, err error) { found = b; answered <- err })
	if err := <-answered; err != nil {
		return nil, transport.RefusalOf(err)
	}
	res := &apiv1.ListBatchesResponse{Watermarks: fillWatermarks(&apiv1.Watermarks{}, found.Through), Reserved: found.Reserved, MoreReserved: found.MoreReserved,
		TwinMergedMs: int64(found.TwinSaw)}
	for _, r := range found.Records {
		res.Batches = append(res.Batches, &apiv1.ListBatchesResponse_Stored{FirstSeq: first + uint64(r.First), Count: uint32(r.Last-r.First) + 1, Digest: r.Digest})
	}
	return res, nil
}

func (r relay) ListBatches(_ context.Context, req *connect.Request[relaypb.ListBatchesRequest]) (*connect.Response[relaypb.ListBatchesResponse], error) {
	res, err := r.g.batchesAt(r.g.peers.Self, req.Msg)
	return connect.NewResponse(res), err
}
