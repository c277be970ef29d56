package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/forward"
	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// receiptLinger lets the receipts of one commit leave together.
const receiptLinger = time.Millisecond

func (r relay) Append(ctx context.Context, req *connect.Request[relaypb.Appends], stream *connect.ServerStream[relaypb.Receipts]) error {
	requests := req.Msg.Requests
	if len(requests) > forward.MaxSharers || slices.ContainsFunc(requests, func(req *relaypb.AppendRequest) bool { return len(req.Parts) > r.g.Cluster.Shards }) {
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
	permit, refused := r.g.Admission.CPU.Join(client, admission.Relayed)
	if refused != nil {
		refuse(refused)
		return
	}
	if ctx.Err() != nil {
		permit.End()
		return
	}
	parts, size, ok := r.parts(req)
	if permit.End(); !ok {
		refuse(errGarbled)
		return
	}
	if refused := r.g.Admission.Memory.Take(client, size); refused != nil {
		refuse(refused)
		return
	}
	r.g.appendHere(parts, func(receipts []forward.Receipt) {
		r.g.Admission.Memory.Give(client, size)
		done(receipts)
	})
}
