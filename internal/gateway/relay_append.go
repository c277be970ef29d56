package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// receiptLinger lets the receipts of one commit leave together.
const receiptLinger = time.Millisecond

func (r relay) Append(ctx context.Context, req *connect.Request[relaypb.Appends], stream *connect.ServerStream[relaypb.Receipts]) error {
	requests := req.Msg.Requests
	if len(requests) > forward.MaxSharers || slices.ContainsFunc(requests, func(req *relaypb.AppendRequest) bool { return len(req.Parts) > event.MaxShards }) {
		return errMalformed
	}
	settled := make(chan *relaypb.AppendResponse, len(requests))
	for i, request := range requests {
		go r.append(ctx, request, func(receipts []forward.Receipt) { settled <- forward.EncodeReceipts(i, receipts) })
	}
	for open, ready := len(requests), new(relaypb.Receipts); open > 0; ready.Reset() {
		var linger <-chan time.Time
		for due := false; open > 0 && !due; {
			select {
			case res := <-settled:
				if ready.Responses, open = append(ready.Responses, res), open-1; linger == nil {
					linger = time.After(receiptLinger)
				}
			case <-linger:
				due = true
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := stream.Send(ready); err != nil {
			return err
		}
	}
	return nil
}

var errGarbled = refusal.New(refusal.Elsewhere, "the events were malformed when they reached the leader")

// append gives one request's parts to this node's logs, in a permit of its client's.
func (r relay) append(ctx context.Context, req *relaypb.AppendRequest, done func([]forward.Receipt)) {
	refuse := func(refused *refusal.Error) {
		done(slices.Repeat([]forward.Receipt{{Refused: refused}}, len(req.Parts)))
	}
	client := admission.Client(req.Client)
	var parts []forward.Part
	var size int
	err := r.g.afresh(ctx, func() (err error) {
		permit, refused := r.g.Admission.CPU.Join(client, admission.Relayed)
		if refused != nil {
			return refused
		}
		defer permit.End()
		if ctx.Err() == nil {
			parts, size, err = r.parts(req)
		}
		return err
	})
	if ctx.Err() != nil {
		return
	} else if err != nil {
		refuse(transport.RefusalOf(err))
		return
	}
	if refused := r.g.Admission.Memory.Take(client, size); refused != nil {
		refuse(refused)
		return
	}
	finish := func(receipts []forward.Receipt) {
		r.g.Admission.Memory.Give(client, size)
		done(receipts)
	}
	r.g.appendHere(parts, func(receipts []forward.Receipt) {
		if slices.ContainsFunc(parts, func(p forward.Part) bool { return p.ForwardTo != "" }) {
			go func() { finish(r.forwardToLeaders(ctx, parts, receipts)) }()
			return
		}
		finish(receipts)
	})
}

// forwardToLeaders takes parts round a broken link between their sender and a leader, and returns their receipts, amended.
// A leader that is silent here too is probably lost, and is not waited for: this node may be its successor.
func (r relay) forwardToLeaders(ctx context.Context, parts []forward.Part, receipts []forward.Receipt) []forward.Receipt {
	if !r.g.peers.HasView() {
		return receipts
	}
	var forwarded []forward.Part
	var into []*forward.Receipt
	members, leaders := r.g.peers.Placement(r.g.Region).Members, map[event.Shard]*forward.Peer{}
	for i, part := range parts {
		refused, leader := receipts[i].Refused, members[part.ForwardTo]
		if refused != nil && refused.Reason == refusal.Elsewhere && refused.TryNode == part.ForwardTo && leader != nil && !leader.Suspect() {
			part.ForwardTo = ""
			leaders[part.Shard] = leader
			receipts[i].Refused = errNoLeader
			forwarded = append(forwarded, part)
			into = append(into, &receipts[i])
		}
	}
	pace := r.g.peers.Writers.Enter(true, time.Now())
	defer r.g.peers.Writers.Leave()
	s := search[forward.Part, forward.Receipt]{Questions: forwarded, Hedge: appendHedge, Patience: timing.Stuck, Once: true,
		Nodes: func(part forward.Part) []*forward.Peer { return []*forward.Peer{leaders[part.Shard]} },
		Ask: func(to *forward.Peer, parts []forward.Part, done func([]forward.Receipt, error)) {
			r.g.peers.AskAppend(to, parts, pace, done)
		},
		Settle: func(i int, _ *forward.Peer, receipt *forward.Receipt) bool {
			*into[i] = *receipt
			return true
		},
		Enough: func(i int) bool { return leaders[forwarded[i].Shard].Suspect() }}
	s.Run(ctx)
	return receipts
}
