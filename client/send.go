package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// maxRequestEvents keeps a request well inside what a node takes.
const maxRequestEvents = 1 << 15

// Batch is events with their identities: the i-th is (Source, FirstSeq+i).
// Sending an identity again is always safe, however it is batched; giving it
// to another event is refused with IdentityReused.
type Batch struct {
	Source   string
	FirstSeq uint64
	Events   []Event
	// Reserved lets the events into a page that Reserve has closed to others.
	Reserved bool
	// NeverReused vouches that no other events will ever have these identities, as under a source that was drawn at random.
	// That saves the cluster 4 bytes of disk for each event. If it is untrue, the other events may be dropped as duplicates.
	NeverReused bool
	// DigestEach overrides NeverReused. A cluster of version 4 keeps a digest of each event only if this is set.
	DigestEach bool
}

// Ack says that a batch is on a majority of a region's disks.
type Ack struct {
	// Commit, given as ReadOptions.MinWatermark, makes a read show the batch.
	Commit Millis
	// Region is where the batch was stored; if it went to both in parts, where
	// the latest part was.
	Region string
	// Accepted counts the events that were new, and Duplicates those that the region
	// had already, perhaps from an attempt of this very Send whose answer was lost.
	Accepted, Duplicates int
}

// Send stores a batch, and retries until it is acknowledged, refused for good,
// or ctx ends; the error then also wraps the last refusal, which says what ran out.
// After an error, any part of the batch may have been stored.
func (c *Client) Send(ctx context.Context, b Batch) (Ack, error) { return c.await(ctx, b, false) }

// SendEach is Send, but an event that the cluster refuses for its age costs only that event.
// The others are stored under their own seqs, and their Ack comes with a *Refused.
func (c *Client) SendEach(ctx context.Context, b Batch) (Ack, error) { return c.await(ctx, b, true) }

func (c *Client) await(ctx context.Context, b Batch, each bool) (Ack, error) {
	var ack Ack
	began := time.Now()
	result := make(chan error, 1)
	if err := c.start(ctx, b, each, func(a Ack, err error) { ack = a; result <- err }); err != nil {
		return Ack{}, err
	}
	select {
	case err := <-result:
		return ack, err
	case <-ctx.Done():
		return Ack{}, c.heldUp(ctx.Err(), began)
	}
}

// SendAsync is Send without the wait: it returns once the batch is packed and
// queued, blocking only while the Client's buffer is full, and b.Events may
// then be reused. Unless it returns an error it calls done exactly once, on a
// goroutine that done must not block.
func (c *Client) SendAsync(ctx context.Context, b Batch, done func(Ack, error)) error {
	return c.start(ctx, b, false, done)
}

// SendEachAsync is to SendEach what SendAsync is to Send.
func (c *Client) SendEachAsync(ctx context.Context, b Batch, done func(Ack, error)) error {
	return c.start(ctx, b, true, done)
}

// SendManyAsync is SendEachAsync for each of some batches, and far cheaper if they are small. It passes done a batch's index.
// If it returns an error, it has queued only the batches before some index, and calls done only for those.
func (c *Client) SendManyAsync(ctx context.Context, batches []Batch, done func(index int, ack Ack, err error)) error {
	return c.startAll(ctx, batches, true, done)
}

func (c *Client) start(ctx context.Context, b Batch, each bool, done func(Ack, error)) error {
	return c.startAll(ctx, []Batch{b}, each, func(_ int, ack Ack, err error) { done(ack, err) })
}

// groupEvents bounds the small batches that take their room and their memory together.
const groupEvents = 512

func (c *Client) startAll(ctx context.Context, batches []Batch, each bool, done func(int, Ack, error)) error {
	release := c.room.Release
	var byShard [event.MaxShards][]piece
	for from, to := 0, 0; from < len(batches); from = to {
		grid, events := c.grid.Load(), 0
		for ; to == from || to < len(batches) && events+len(batches[to].Events) <= min(groupEvents, c.cfg.MaxBufferedEvents); to++ {
			if err := batches[to].check(*grid); err != nil {
				return err
			}
			events += len(batches[to].Events)
		}
		if err := c.reserve(ctx, int64(min(events, c.cfg.MaxBufferedEvents))); err != nil {
			return err
		}
		// The nodes of version 3 give no cluster's name, and refuse digest_each and numbering as unknown fields.
		named, shards := c.ClusterName() != "", c.Shards()
		deliveries := make([]delivery, to-from)
		packer := newPacker(to-from, min(events, groupEvents))
		for i := range deliveries {
			b, d := &batches[from+i], &deliveries[i]
			*d = delivery{ctx: ctx, each: each, reserved: b.Reserved, index: from + i, done: done, release: release, held: int64(min(len(b.Events), c.cfg.MaxBufferedEvents))}
			if (b.DigestEach || b.NeverReused) && named {
				d.digestEach = new(b.DigestEach)
			}
			if len(grid.Products)+len(grid.Signals) > 0 && named {
				d.grid = grid
			}
			d.split(b, shards, &packer, &byShard)
		}
		own := c.table.Load().own
		for shard := range byShard {
			if len(byShard[shard]) > 0 {
				c.enqueue(c.best(own, shardRoute(shard)), byShard[shard])
				byShard[shard] = byShard[shard][:0]
			}
		}
	}
	return nil
}

func (c *Client) enqueueAll(pieces []piece) {
	own := c.table.Load().own
	for len(pieces) > 0 {
		n := 1
		for n < len(pieces) && pieces[n].shard == pieces[0].shard {
			n++
		}
		c.enqueue(c.best(own, shardRoute(pieces[0].shard)), pieces[:n])
		pieces = pieces[n:]
	}
}

func (b Batch) check(grid event.Grid) error {
	var problem string
	switch {
	case len(b.Source) == 0 || len(b.Source) > event.MaxSourceBytes || !utf8.ValidString(b.Source):
		problem = fmt.Sprintf("a source must be 1 to %d bytes of UTF-8", event.MaxSourceBytes)
	case len(b.Events) == 0:
		problem = "a batch must have events"
	case uint64(len(b.Events)-1) > math.MaxUint64-b.FirstSeq:
		problem = "the batch's seqs pass 2^64"
	default:
		return checkEvents(b.Events, grid)
	}
	return &Error{Reason: Invalid, Message: problem}
}

// checkEvents finds what would spoil a batch, or be lost in packing it.
func checkEvents(events []Event, grid event.Grid) error {
	for i := range events {
		if refused := events[i].Check(grid); refused != nil {
			return Error{Reason: Invalid}.blaming(BadEvent{Index: i, Event: events[i]}, refused.Error())
		}
	}
	return nil
}

func (c *Client) reserve(ctx context.Context, events int64) error {
	if c.life.Err() != nil {
		return ErrClosed
	}
	if c.room.TryAcquire(events) {
		return nil
	}
	c.deferred.blocked.Add(1)
	defer c.deferred.blocked.Add(-1)
	ctx, cancel := c.bound(ctx)
	defer cancel()
	if began := time.Now(); c.room.Acquire(ctx, events) != nil {
		return c.heldUp(c.whyEnded(ctx), began)
	}
	return nil
}

// delivery joins the outcomes of a batch's pieces.
type delivery struct {
	ctx        context.Context
	grid       *Grid // nil unless the pieces are to have a numbering
	each       bool  // a refused event is taken out, and the rest go on
	reserved   bool
	digestEach *bool
	index      int // that done is given
	done       func(int, Ack, error)
	release    func(events int64) // gives back room in the buffer

	mu      sync.Mutex
	left    int64 // the size of the pieces that aren't settled
	held    int64 // of the buffer
	ack     Ack
	err     error
	refused []*Error
}

// piece is the part of a batch that one shard takes in one request.
type piece struct {
	*delivery
	packed    *apiv1.Batch
	first     int // the index of its first event in the batch
	events    int
	shard     int
	lane      *lane // once it is queued
	queuedAt  time.Time
	surcharge int  // what the first piece of a small request weighs on its behalf
	deferred  bool // its events are for cells that were refused as new
	inDoubt   bool // an attempt got no clear answer, and may have stored it
}

// split adds a batch's pieces to their shards' lists. None of them may have been queued yet.
func (d *delivery) split(b *Batch, shards int, p *packer, byShard *[event.MaxShards][]piece) {
	for seq, page := range event.Pages(b.FirstSeq, b.Events) {
		shard := int(event.ShardOf(b.Source, seq, shards))
		for events := range slices.Chunk(page, maxRequestEvents) {
			piece := d.pack(p, b.Source, seq, events, int(seq-b.FirstSeq), shard)
			byShard[shard] = append(byShard[shard], piece)
			d.left += piece.size()
			seq += uint64(len(events))
		}
	}
}

// packer has memory for several pieces. Those that don't fit get their own.
type packer struct {
	batches []apiv1.Batch
	blocks  []byte
}

// About what a block takes: the heads of its columns, and each event.
const blockHeadBytes, packedEventBytes = 40, 12

func newPacker(pieces, events int) packer {
	if pieces == 1 {
		return packer{}
	}
	return packer{make([]apiv1.Batch, pieces), make([]byte, 0, pieces*blockHeadBytes+events*packedEventBytes)}
}

func (p *packer) pack(events []Event) *apiv1.Batch {
	if len(p.batches) == 0 {
		p.batches = make([]apiv1.Batch, 1)
	}
	if size := blockHeadBytes + packedEventBytes*len(events); cap(p.blocks) < size {
		p.blocks = make([]byte, 0, size+blockHeadBytes)
	}
	packed, block := &p.batches[0], event.AppendBlock(p.blocks, events)
	packed.Packed = slices.Clip(block)
	p.batches, p.blocks = p.batches[1:], block[len(block):]
	return packed
}

func (d *delivery) newPiece(source string, seq uint64, events []Event, first, shard int) piece {
	return d.pack(new(packer), source, seq, events, first, shard)
}

func (d *delivery) pack(p *packer, source string, seq uint64, events []Event, first, shard int) piece {
	packed := p.pack(events)
	packed.Source, packed.FirstSeq = source, seq
	if d.reserved {
		packed.Reserved = new(true)
	}
	packed.DigestEach = d.digestEach
	if d.grid != nil {
		if numbering := event.Numbering(*d.grid, events); numbering != 0 {
			packed.Numbering = new(numbering)
		}
	}
	return piece{delivery: d, packed: packed, first: first, events: len(events), shard: shard}
}

// expect records that a piece, which is yet to be settled, has become some more and some refusals.
func (d *delivery) expect(pieces []piece, refused []*Error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range pieces {
		d.left += p.size()
	}
	d.refused = append(d.refused, refused...)
}

// size is about the memory that a piece takes, in events.
func (p piece) size() int64 { return int64(p.events + pieceWeight) }

// settle records the outcome of one piece.
func (p piece) settle(ack Ack, err error) {
	d := p.delivery
	d.mu.Lock()
	if ack.Commit > d.ack.Commit {
		d.ack.Commit, d.ack.Region = ack.Commit, ack.Region
	}
	d.ack.Accepted, d.ack.Duplicates = d.ack.Accepted+ack.Accepted, d.ack.Duplicates+ack.Duplicates
	if d.err == nil {
		d.err = err
	}
	if d.left -= p.size(); d.left < d.held {
		d.release(d.held - d.left)
		d.held = d.left
	}
	last := d.left == 0
	d.mu.Unlock()
	switch {
	case last && d.err != nil:
		d.done(d.index, Ack{}, d.err)
	case last && len(d.refused) > 0:
		d.done(d.index, d.ack, &Refused{Events: inOrder(d.refused)})
	case last:
		d.done(d.index, d.ack, nil)
	}
}
