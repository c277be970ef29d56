package forward

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/gateway/relaypb"
	"github.com/twinsurge/twinsurge/internal/gateway/schema"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Requests that are forwarded to one leader share calls, whoever sent them. Each is
// admitted there as its own client's and answered as soon as it is settled, so one that
// is held back holds up no other.

const (
	// A call holds up to MaxSharers requests of up to maxSharedBytes. A larger one is worth a call of its own.
	MaxSharers     = 128
	maxSharedBytes = schema.MaxSendBytes / MaxSharers
	// BytesPerBatch is what a batch or a span costs in memory beyond its events.
	BytesPerBatch = 512
)

// parcel is what one request has for one peer.
type parcel struct {
	parts []Part
	done  func([]Receipt, error)
}

func (p parcel) bytes() (n int) {
	for _, part := range p.parts {
		for _, span := range part.Spans {
			n += len(span.Block) + BytesPerBatch
		}
	}
	return n
}

func (p parcel) events() (n int) {
	for _, part := range p.parts {
		for _, span := range part.Spans {
			n += span.Count
		}
	}
	return n
}

// UnreachableLeader names the last known leader if it fails this node's probes, and otherwise returns "".
func (c *Choice) UnreachableLeader() string {
	if leader := c.leader.Load(); leader != nil && !leader.Reachable() {
		return leader.name
	}
	return ""
}

// deliverHere is deliver for this node's own logs.
func (ps *Peers) deliverHere(parcels []parcel) {
	for _, one := range parcels {
		ps.AppendHere(one.parts, func(receipts []Receipt) { one.done(receipts, nil) })
	}
}

// deliver makes one call, and ends each parcel as its receipts come.
func (p *Peer) deliver(parcels []parcel) {
	req := new(relaypb.Appends)
	for _, one := range parcels {
		req.Requests = append(req.Requests, encodeParts(one.parts))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timing.Stuck)
	defer cancel()
	answers, err := p.Relay.Append(ctx, connect.NewRequest(req))
	if err == nil {
		for answers.Receive() {
			for _, res := range answers.Msg().Responses {
				if i := int(res.Index); i < len(parcels) && parcels[i].done != nil && len(res.Receipts) == len(parcels[i].parts) {
					parcels[i].done(decodeReceipts(res), nil)
					parcels[i].done = nil
				}
			}
		}
		err = answers.Err()
		answers.Close()
	}
	p.note(err)
	for _, one := range parcels {
		if one.done != nil {
			one.done(nil, cmp.Or(err, ErrBadAnswer))
		}
	}
}
