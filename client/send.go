package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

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
func (c *Client) Send(ctx context.Context, b Batch) (Ack, error) {
	var ack Ack
	began := time.Now()
	result := make(chan error, 1)
	if err := c.SendAsync(ctx, b, func(a Ack, err error) { ack = a; result <- err }); err != nil {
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
	if err := b.check(c.Grid()); err != nil {
		return err
	}
	weight := int64(min(len(b.Events), c.cfg.MaxBufferedEvents))
	if err := c.reserve(ctx, weight); err != nil {
		return err
	}
	own := c.table.Load().own
	d := &delivery{ctx: ctx, done: func(ack Ack, err error) {
		c.room.Release(weight)
		done(ack, err)
	}}
	for _, p := range d.split(b, len(own.shards)) {
		c.enqueue(c.best(own, shardRoute(p.shard)), p)
	}
	return nil
}

func (b Batch) check(grid event.Grid) error {
	var problem string
	switch {
	case len(b.Source) == 0 || len(b.Source) > event.MaxSourceBytes:
		problem = fmt.Sprintf("a source must have 1 to %d bytes", event.MaxSourceBytes)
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
			return Error{Reason: Invalid}.blaming(i, events[i], refused.Error())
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
	ctx, cancel := c.bound(ctx)
	defer cancel()
	if began := time.Now(); c.room.Acquire(ctx, events) != nil {
		return c.heldUp(c.whyEnded(ctx), began)
	}
	return nil
}

// delivery joins the outcomes of a batch's pieces.
type delivery struct {
	ctx  context.Context
	done func(Ack, error)

	mu   sync.Mutex
	left int
	ack  Ack
	err  error
}

// piece is the part of a batch that one shard takes in one request.
type piece struct {
	*delivery
	packed    *apiv1.Batch
	first     int // the index of its first event in the batch
	events    int
	shard     int
	lane      *lane // once it is queued
	surcharge int   // what the first piece of a small request weighs on its behalf
}

func (d *delivery) split(b Batch, shards int) []piece {
	var pieces []piece
	for seq, page := range event.Pages(b.FirstSeq, b.Events) {
		for events := range slices.Chunk(page, maxRequestEvents) {
			packed := &apiv1.Batch{Source: b.Source, FirstSeq: seq, Packed: event.AppendBlock(make([]byte, 0, 64+12*len(events)), events)}
			pieces = append(pieces, piece{delivery: d, packed: packed, first: int(seq - b.FirstSeq), events: len(events), shard: int(event.ShardOf(b.Source, seq, shards))})
			seq += uint64(len(events))
		}
	}
	d.left = len(pieces)
	return pieces
}

// settle records the outcome of one piece.
func (d *delivery) settle(ack Ack, err error) {
	d.mu.Lock()
	if ack.Commit > d.ack.Commit {
		d.ack.Commit, d.ack.Region = ack.Commit, ack.Region
	}
	d.ack.Accepted, d.ack.Duplicates = d.ack.Accepted+ack.Accepted, d.ack.Duplicates+ack.Duplicates
	if d.err == nil {
		d.err = err
	}
	d.left--
	last := d.left == 0
	d.mu.Unlock()
	switch {
	case last && d.err != nil:
		d.done(Ack{}, d.err)
	case last:
		d.done(d.ack, nil)
	}
}
