package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// ProducerConfig describes a Producer. The zero value is ready to use.
type ProducerConfig struct {
	// SourcePrefix goes before the name, given or fresh, for a token that is confined to one.
	SourcePrefix string
	// Source names the producer. Leave it empty for a fresh random name, which
	// can never clash. Set it, with FirstSeq, only if a restart will produce
	// the same events in the same order: they are then counted once.
	Source   string
	FirstSeq uint64
	// Linger is how long an event may wait for others. The default is 20 ms.
	Linger time.Duration
	// BatchEvents is the size at which a batch leaves at once. The default is 8,192.
	BatchEvents int
}

// Producer numbers events and sends them in batches. It retries for as long as
// the Client is open. It is safe for concurrent use.
type Producer struct {
	c   *Client
	cfg ProducerConfig

	turn   chan struct{} // a lock that can be given up on; it guards the rest of this group
	seq    uint64        // of events[0]
	events []Event
	open   *Receipt // for events
	linger *time.Timer

	mu      sync.Mutex
	pending map[*Receipt]bool
	failure error // the first since the last Flush
}

// Receipt is the outcome, perhaps still to come, of a batch. A batch is
// refused as a whole, so events that one Producer took at about the same time
// share their fate.
type Receipt struct {
	c    *Client
	done chan struct{}
	ack  Ack
	err  error
}

// Done is closed once the outcome is known.
func (r *Receipt) Done() <-chan struct{} { return r.done }

// Wait returns the outcome. If ctx ends first, the sending goes on.
func (r *Receipt) Wait(ctx context.Context) (Ack, error) {
	began := time.Now()
	select {
	case <-r.done:
		return r.ack, r.err
	case <-ctx.Done():
		return Ack{}, r.c.heldUp(ctx.Err(), began)
	}
}

// NewProducer returns a Producer. It holds nothing that needs closing, but
// events may be lost unless Flush has returned before the program ends.
func (c *Client) NewProducer(cfg ProducerConfig) *Producer {
	cfg.Source = cfg.SourcePrefix + cmp.Or(cfg.Source, rand.Text())
	cfg.Linger = cmp.Or(cfg.Linger, 20*time.Millisecond)
	cfg.BatchEvents = cmp.Or(cfg.BatchEvents, 8192)
	return &Producer{c: c, cfg: cfg, turn: make(chan struct{}, 1), seq: cfg.FirstSeq, pending: map[*Receipt]bool{}}
}

// Source returns the name under which the Producer's events are known.
func (p *Producer) Source() string { return p.cfg.Source }

// Produce gives events the next seqs and queues them. It blocks only while the
// Client's buffer is full. If it returns an error it took none of them.
func (p *Producer) Produce(ctx context.Context, events ...Event) (*Receipt, error) {
	if err := (Batch{Source: p.cfg.Source, Events: events}).check(p.c.Grid()); err != nil {
		return nil, err
	}
	if err := p.lock(ctx); err != nil {
		return nil, err
	}
	if p.open == nil {
		p.openBatch()
	}
	receipt := p.open
	p.events = append(p.events, events...)
	if len(p.events) < p.cfg.BatchEvents {
		p.unlock()
	} else {
		go p.sendAndUnlock()
	}
	return receipt, nil
}

// Flush waits for the outcome of every event produced before it, and returns
// the first failure that no earlier Flush has reported.
func (p *Producer) Flush(ctx context.Context) error {
	began := time.Now()
	if err := p.lock(ctx); err != nil && !errors.Is(err, ErrClosed) {
		return err
	} else if err == nil {
		go p.sendAndUnlock()
	}
	p.mu.Lock()
	waiting := slices.Collect(maps.Keys(p.pending))
	p.mu.Unlock()
	for _, r := range waiting {
		select {
		case <-r.done:
		case <-ctx.Done():
			return p.c.heldUp(ctx.Err(), began)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	failure := p.failure
	p.failure = nil
	return failure
}

func (p *Producer) lock(ctx context.Context) error {
	if p.c.life.Err() != nil {
		return ErrClosed
	}
	began := time.Now()
	select {
	case p.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return p.c.heldUp(ctx.Err(), began)
	}
}

func (p *Producer) unlock() { <-p.turn }

func (p *Producer) openBatch() {
	p.open = &Receipt{c: p.c, done: make(chan struct{})}
	p.mu.Lock()
	p.pending[p.open] = true
	p.mu.Unlock()
	p.linger = time.AfterFunc(p.cfg.Linger, func() {
		p.turn <- struct{}{}
		p.sendAndUnlock()
	})
}

// sendAndUnlock hands the open batch to the Client. It keeps the lock while
// the Client's buffer is full, which is what makes Produce wait.
func (p *Producer) sendAndUnlock() {
	defer p.unlock()
	receipt := p.open
	if receipt == nil {
		return
	}
	p.linger.Stop()
	settle := func(ack Ack, err error) { p.settle(receipt, ack, err) }
	if err := p.c.SendAsync(context.Background(), Batch{p.cfg.Source, p.seq, p.events}, settle); err != nil {
		settle(Ack{}, err)
	}
	p.seq, p.events, p.open = p.seq+uint64(len(p.events)), p.events[:0], nil
}

func (p *Producer) settle(r *Receipt, ack Ack, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.pending, r)
	if p.failure == nil {
		p.failure = err
	}
	r.ack, r.err = ack, err
	close(r.done)
}
