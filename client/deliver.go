package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// deliver sends pieces in one request until each is settled. A failure may be
// the fault of one piece or one shard, so the rest are then sent apart from it.
func (c *Client) deliver(pieces []piece, b backoff) {
	var last error
	for {
		if pieces = c.dropAbandoned(pieces, last); len(pieces) == 0 {
			return
		}
		ack, err := c.post(pieces, b.failing())
		pause, again := b.after(err)
		switch {
		case again && c.sleep(c.life, pause) != nil:
			c.settle(pieces, Ack{}, explain(ErrClosed, err))
		case again:
			pieces, last = c.keepOneShard(pieces, b), err
			continue
		case ReasonOf(err) != "" && len(pieces) > 1:
			go c.deliver(pieces[:len(pieces)/2:len(pieces)/2], b)
			pieces = pieces[len(pieces)/2:]
			continue
		default:
			c.settle(pieces, ack, err)
		}
		return
	}
}

func (c *Client) post(pieces []piece, failing time.Duration) (Ack, error) {
	req := &apiv1.SendRequest{Batches: make([]*apiv1.Batch, len(pieces))}
	sent, weight := time.Now(), 0
	for i, p := range pieces {
		req.Batches[i], weight = p.packed, weight+p.weight()
	}
	detour := &c.detours[pieces[0].shard%len(c.detours)]
	detoured := failing < twinAfter && detour.taken()
	if detoured {
		failing = twinAfter
		if detour.scoutDue() {
			go c.scout(pieces[0], detour)
		}
	}
	resp, from, err := c.write(c.plan(shardRoute(pieces[0].shard), failing), req)
	pieces[0].lane.adapt(sent, weight, time.Since(sent) > 2*c.cfg.Patience || ReasonOf(err) == Overloaded)
	if err != nil {
		return Ack{}, err
	}
	if from.region == c.Region() {
		detour.end()
	} else if !detoured { // or the writes still under way would undo what a scout has found
		detour.begin()
	}
	return Ack{Commit: Millis(resp.Msg.CommitMs), Region: from.region}, nil
}

func (c *Client) write(targets []target, req *apiv1.SendRequest) (*connect.Response[apiv1.SendResponse], target, error) {
	return race(c.life, c, targets, 0, func(ctx context.Context, n *node) (*connect.Response[apiv1.SendResponse], error) {
		return n.api().Send(ctx, connect.NewRequest(req))
	})
}

// keepOneShard returns the pieces of one shard, and delivers the others' apart.
func (c *Client) keepOneShard(pieces []piece, b backoff) []piece {
	byShard := map[int][]piece{}
	for _, p := range pieces {
		byShard[p.shard] = append(byShard[p.shard], p)
	}
	for shard, group := range byShard {
		if shard != pieces[0].shard {
			go c.deliver(group, b)
		}
	}
	return byShard[pieces[0].shard]
}

// dropAbandoned settles the pieces whose senders have stopped waiting.
func (c *Client) dropAbandoned(pieces []piece, last error) []piece {
	return slices.DeleteFunc(pieces, func(p piece) bool {
		err := p.ctx.Err()
		if err != nil {
			c.settle([]piece{p}, Ack{}, explain(err, last))
		}
		return err != nil
	})
}
