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
		acks, err := c.post(pieces, b.failing())
		pause, again := b.after(err)
		if again {
			c.setback.Store(&setback{err, time.Now().Add(pause)})
			if c.cfg.Retrying != nil {
				c.cfg.Retrying(err)
			}
		}
		switch {
		case again && c.deferNewCells(pieces, err):
		case again && c.sleep(c.life, pause) != nil:
			c.settle(pieces, nil, explain(ErrClosed, err))
		case again:
			pieces, last = c.keepOneShard(pieces, b), err
			continue
		case ReasonOf(err) != "":
			rest := c.sift(pieces, err)
			if len(pieces) == 1 && len(rest) == 1 {
				c.settle(pieces, nil, pieces[0].locate(err))
				return
			}
			go c.deliver(rest[:len(rest)/2:len(rest)/2], b)
			pieces = rest[len(rest)/2:]
			continue
		default:
			c.settle(pieces, acks, err)
		}
		return
	}
}

func (c *Client) post(pieces []piece, failing time.Duration) ([]Ack, error) {
	req := &apiv1.SendRequest{Batches: make([]*apiv1.Batch, len(pieces))}
	sent, weight := time.Now(), 0
	for i, p := range pieces {
		req.Batches[i], weight = p.packed, weight+p.weight()
	}
	fellBack := failing < twinAfter && c.fallsBack(pieces)
	if fellBack {
		failing = twinAfter
	}
	resp, from, unclear, err := c.write(c.plan(shardRoute(pieces[0].shard), failing), req)
	for i := range pieces {
		pieces[i].inDoubt = pieces[i].inDoubt || unclear
	}
	pieces[0].lane.adapt(sent, weight, time.Since(sent) > 2*c.cfg.Patience || ReasonOf(err) == Overloaded && refusedCells(err) == nil)
	if err != nil {
		return nil, err
	}
	for _, p := range pieces {
		if from.region == c.Region() {
			c.fallbackOf(p).end()
		} else if !fellBack { // or the writes still under way would undo what a probe has found
			c.fallbackOf(p).begin()
		}
	}
	acks, duplicates := make([]Ack, len(pieces)), resp.Msg.GetByBatch().GetDuplicates()
	if len(pieces) == 1 {
		duplicates = []uint32{uint32(resp.Msg.Duplicates)}
	}
	for i, p := range pieces {
		acks[i] = Ack{Commit: Millis(resp.Msg.CommitMs), Region: from.region}
		if i < len(duplicates) {
			acks[i].Duplicates = int(duplicates[i])
		}
		acks[i].Accepted = p.events - acks[i].Duplicates
	}
	return acks, nil
}

// setback is a write's failure, and when it will be tried again.
type setback struct {
	err   error
	until time.Time
}

// heldUp explains a wait that was given up by the latest failure of any write
// during it. Writes share the buffer and the lanes, so one holds up the others.
func (c *Client) heldUp(err error, since time.Time) error {
	if last := c.setback.Load(); last != nil && last.until.After(since) {
		return explain(err, last.err)
	}
	return err
}

// write also reports whether any node that it asked may have stored something.
func (c *Client) write(targets []target, req *apiv1.SendRequest) (_ *connect.Response[apiv1.SendResponse], _ target, unclear bool, _ error) {
	var mayHaveStored atomic.Int32
	resp, from, err := race(c.life, c, targets, 0, func(ctx context.Context, n *node) (*connect.Response[apiv1.SendResponse], error) {
		mayHaveStored.Add(1)
		resp, err := n.api().Send(ctx, connect.NewRequest(req))
		if err != nil && errorFrom(n, err).storedNothing() {
			mayHaveStored.Add(-1)
		}
		return resp, err
	})
	return resp, from, mayHaveStored.Load() > 0, err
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
			c.settle([]piece{p}, nil, explain(err, last))
		}
		return err != nil
	})
}
