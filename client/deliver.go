package client

import (
	"context"
	"slices"
	"sync/atomic"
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
	if failing < twinAfter && detour.taken() {
		failing = twinAfter
	}
	targets := c.plan(shardRoute(pieces[0].shard), failing)
	resp, from, err := race(c.life, c, targets, 0, func(ctx context.Context, n *node) (*connect.Response[apiv1.SendResponse], error) {
		return n.api().Send(ctx, connect.NewRequest(req))
	})
	pieces[0].lane.adapt(sent, weight, time.Since(sent) > 2*c.cfg.Patience || ReasonOf(err) == Overloaded)
	if err != nil {
		return Ack{}, err
	}
	detour.set(from.region != c.Region())
	return Ack{Commit: Millis(resp.Msg.CommitMs), Region: from.region}, nil
}

// detour remembers that a shard's writes are going to the other region, so
// that each doesn't wait to find that out. Now and then one tries the way home.
type detour struct{ scout atomic.Int64 } // when the next does, by sinceStart; 0 if there is no detour

func (d *detour) taken() bool {
	scout, now := d.scout.Load(), sinceStart()
	return scout != 0 && (now < scout || !d.scout.CompareAndSwap(scout, now+int64(suspectProbeGap)))
}

func (d *detour) set(away bool) {
	if away {
		d.scout.CompareAndSwap(0, sinceStart()+int64(suspectProbeGap))
	} else {
		d.scout.Store(0)
	}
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
