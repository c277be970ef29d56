package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A hedged append reaches a follower, which does nothing. So it changes the
	// count of duplicates only if a leader committed and was lost before it could say so.
	appendHedge     = timing.Heartbeat
	appendRestraint = timing.Silence / 2

	// What a request is charged for each event beyond its body, which may be packed very small.
	bytesPerEvent = 16
)

// send checks the whole request before any of it goes to a log.
func (g *Gateway) send(ctx context.Context, req *apiv1.SendRequest) (*apiv1.SendResponse, error) {
	events, err := countEvents(req)
	if err != nil {
		return nil, err
	}
	v := transport.VisitOf(ctx)
	for b, batch := range req.Batches {
		if !v.Grant.MayWriteAs(batch.GetSource()) {
			return nil, refusal.New(refusal.Forbidden, "batches[%d].source: this token may write only as sources that begin with %s", b, v.Grant.QuotedPrefixes())
		}
	}
	if err := v.Hold(events*bytesPerEvent + len(req.Batches)*forward.BytesPerBatch); err != nil {
		return nil, err
	}
	parts, err := g.partsOf(v.Client, req)
	if err != nil {
		return nil, err
	}
	return g.store(ctx, parts, len(req.Batches))
}

var (
	errNoLeader = refusal.New(refusal.Unavailable, "no leader of the log answered in time, so the events may or may not be stored: send them again")
	errNoRoom   = refusal.New(refusal.DiskFull, "most of the log's disks are full; resend later, or to the other region")
)

// fullDisks lists the replicas that have told one request that they stopped for want of room.
type fullDisks map[event.Shard][]*forward.Peer

// leaveNoQuorum adds one, and reports whether too few are left for the log to have a leader.
func (f fullDisks) leaveNoQuorum(s event.Shard, replica *forward.Peer, planned []*forward.Peer) bool {
	if slices.Contains(planned, replica) && !slices.Contains(f[s], replica) {
		f[s] = append(f[s], replica)
	}
	return len(f[s]) > len(planned)/2
}

// store takes each part to its shard's leader.
func (g *Gateway) store(ctx context.Context, parts []forward.Part, batches int) (*apiv1.SendResponse, error) {
	receipts := make([]forward.Receipt, len(parts))
	for i := range receipts {
		receipts[i].Refused = errNoLeader
		parts[i].ForwardTo = g.peers.Placement(g.Region).Shards[parts[i].Shard].UnreachableLeader()
	}
	v := transport.VisitIn(ctx)
	p := g.peers.Writers.Enter(v != nil && v.Gathered, time.Now())
	defer g.peers.Writers.Leave()
	var tried attempts
	full := fullDisks{}
	s := search[forward.Part, forward.Receipt]{Questions: parts, Hedge: appendHedge, Patience: timing.Stuck, Restraint: appendRestraint,
		Ask: func(to *forward.Peer, parts []forward.Part, done func([]forward.Receipt, error)) {
			g.peers.AskAppend(to, parts, p, tried.track(done))
		},
		Nodes: func(part forward.Part) []*forward.Peer {
			return g.peers.Placement(g.Region).Shards[part.Shard].LeaderFirst()
		},
		Settle: func(i int, from *forward.Peer, r *forward.Receipt) bool {
			here := g.peers.Placement(g.Region)
			replicas := &here.Shards[parts[i].Shard]
			if r.Refused != nil || parts[i].ForwardTo == "" { // a forwarded ack may come from a follower
				here.Learn(replicas, from, r.Refused)
			}
			if r.Refused != nil && r.Refused.NoRoom && full.leaveNoQuorum(parts[i].Shard, from, replicas.Planned) {
				r.Refused = errNoRoom
			}
			if r.Refused != nil && r.Refused.Reason == refusal.Elsewhere {
				parts[i].ForwardTo = replicas.UnreachableLeader()
				return false
			}
			receipts[i] = *r
			return r.Refused == nil || r.Refused.Reason != refusal.Unavailable || r.Refused.Dormant
		}}
	run(ctx, g, &s)
	transport.ReleasePermit(ctx)
	res, refused := sum(receipts)
	switch {
	case refused == nil:
		if res.Duplicates > 0 && batches > 1 {
			res.ByBatch = byBatch(parts, receipts, batches)
		}
		return res, nil
	case resendable(refused.Reason) || refused.Reason == refusal.IdentityReused || tried.storedNothing():
		return nil, refused
	}
	// The log judged an event's age otherwise than we did. Passing that on
	// would promise that nothing of the request was stored.
	return nil, refusal.New(refusal.Unavailable, "some events may be stored, but the log refused others (%v): send them again", refused)
}

// sum makes one answer of the shards'. A refusal that asks for a resend comes
// first, as the sender would otherwise give up on events that are fine.
func sum(receipts []forward.Receipt) (*apiv1.SendResponse, *refusal.Error) {
	res := &apiv1.SendResponse{}
	var final *refusal.Error
	for _, r := range receipts {
		switch {
		case r.Refused == nil:
			res.CommitMs = max(res.CommitMs, int64(r.Commit))
			res.Accepted += uint64(r.Accepted)
			res.Duplicates += uint64(r.Duplicates)
		case resendable(r.Refused.Reason):
			return nil, r.Refused
		case final == nil || r.Refused.Reason == refusal.IdentityReused:
			final = r.Refused
		}
	}
	return res, final
}

// byBatch lets a client that gathers many senders' batches give each its own counts.
func byBatch(parts []forward.Part, receipts []forward.Receipt, batches int) *apiv1.ByBatch {
	duplicates := make([]uint32, batches)
	for i, p := range parts {
		counts := receipts[i].DuplicatesBySpan
		for span := range min(len(counts), len(p.Batches)) {
			duplicates[p.Batches[span]] += counts[span]
		}
	}
	return &apiv1.ByBatch{Duplicates: duplicates}
}

// attempts follows all of a request's appends, the hedges that lost included.
type attempts struct {
	out           sync.WaitGroup
	mayHaveStored atomic.Bool
}

func (a *attempts) track(done func([]forward.Receipt, error)) func([]forward.Receipt, error) {
	a.out.Add(1)
	return func(receipts []forward.Receipt, err error) {
		mayStore := func(r forward.Receipt) bool {
			return r.Refused == nil || r.Refused.Reason == refusal.Unavailable || r.Refused.Reason == refusal.IdentityReused
		}
		if err != nil || slices.ContainsFunc(receipts, mayStore) {
			a.mayHaveStored.Store(true)
		}
		a.out.Done()
		done(receipts, err)
	}
}

// storedNothing waits for the attempts that are still out.
func (a *attempts) storedNothing() bool {
	a.out.Wait()
	return !a.mayHaveStored.Load()
}

func resendable(reason refusal.Reason) bool {
	return reason == refusal.Unavailable || reason == refusal.Overloaded || reason == refusal.DiskFull
}

// appendHere gives one or more parts to this node's logs, without blocking.
func (g *Gateway) appendHere(parts []forward.Part, done func([]forward.Receipt)) {
	receipts := make([]forward.Receipt, len(parts))
	var answered atomic.Int32
	for i, p := range parts {
		// The log keeps the slice, and we may need ours for another node.
		committed := g.Admission.Committing()
		g.Log.Append(p.Shard, p.Client, slices.Clone(p.Spans), func(ack shard.Ack, err error) {
			committed()
			receipts[i] = forward.Receipt{Ack: ack, Refused: transport.RefusalOf(err)}
			if int(answered.Add(1)) == len(parts) {
				done(receipts)
			}
		})
	}
}
