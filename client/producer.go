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
// the Client is open. An event that is refused costs only that event. It is safe
// for concurrent use.
type Producer struct {
	fresh bool // its source was drawn at random
	c     *Client
	cfg   ProducerConfig

	turn   chan struct{} // a lock that can be given up on; it guards the rest of this group
	seq    uint64        // of events[0]
	events []Event
	open   *shipment // for events
	linger *time.Timer

	mu      sync.Mutex
	pending map[*shipment]bool
	failed  failures // since the last Dismiss
}

// shipment is the outcome of the events that left a Producer together.
type shipment struct {
	first int // the place of its first event among all that the Producer took
	done  chan struct{}
	ack   Ack
	err   error
}

// Receipt is the outcome, perhaps still to come, of the events of one Produce.
type Receipt struct {
	c        *Client
	shipment *shipment
	from, to int // its events are [from, to) of the shipment's
}

// Done is closed once the outcome is known.
func (r *Receipt) Done() <-chan struct{} { return r.shipment.done }

// Wait returns the outcome. If ctx ends first, the sending goes on.
//
// A *Refused lists those of its events that were refused, and the others are stored.
// After any other error any of them may be, so producing them again may count them twice.
// The Ack is that of the batch in which they left, and counts other callers' events too.
func (r *Receipt) Wait(ctx context.Context) (Ack, error) {
	began := time.Now()
	select {
	case <-r.Done():
		return r.shipment.ack, r.ownPart(r.shipment.err)
	case <-ctx.Done():
		return Ack{}, r.c.heldUp(ctx.Err(), began)
	}
}

func (r *Receipt) ownPart(err error) error {
	all, ok := err.(*Refused)
	if !ok {
		return err
	}
	var own []*Error
	first, _ := slices.BinarySearchFunc(all.Events, r.from, func(e *Error, index int) int { return e.BadEvent.Index - index })
	for i := first; i < len(all.Events) && all.Events[i].BadEvent.Index < r.to; i++ {
		own = append(own, all.Events[i].moved(-r.from))
	}
	if own == nil {
		return nil
	}
	return &Refused{Events: own}
}

// NewProducer returns a Producer. It holds nothing that needs closing, but
// events may be lost unless Flush has returned before the program ends.
func (c *Client) NewProducer(cfg ProducerConfig) *Producer {
	fresh := cfg.Source == ""
	cfg.Source = cfg.SourcePrefix + cmp.Or(cfg.Source, rand.Text())
	if fresh {
		cfg.Source = c.Spread(cfg.Source)
	}
	cfg.Linger = cmp.Or(cfg.Linger, 20*time.Millisecond)
	cfg.BatchEvents = cmp.Or(cfg.BatchEvents, 8192)
	return &Producer{c: c, cfg: cfg, fresh: fresh, turn: make(chan struct{}, 1), seq: cfg.FirstSeq, pending: map[*shipment]bool{}}
}

// Source returns the name under which the Producer's events are known. It never
// changes, so a fresh name uses only the logs that the cluster had at NewProducer: see [Client.Spread].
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
	receipt := &Receipt{p.c, p.open, len(p.events), len(p.events) + len(events)}
	p.events = append(p.events, events...)
	if len(p.events) < p.cfg.BatchEvents {
		p.unlock()
	} else {
		go p.sendAndUnlock()
	}
	return receipt, nil
}

// Flush waits for the outcome of every event produced before it, and returns nil only if all
// are stored. A *Refused lists those that were refused, and says that the others are stored.
//
// A failure is returned by every Flush until Dismiss is called. Flush can't tell who is
// asking, so if it told only the first, the event's own sender could get nil.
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
	var waited failures // which a Dismiss may have taken meanwhile
	for _, s := range waiting {
		select {
		case <-s.done:
			waited.add(s)
		case <-ctx.Done():
			return p.c.heldUp(ctx.Err(), began)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.failed.other, waited.other, p.failed.err(), waited.err())
}

// Dismiss returns the failures so far, as Flush does but without waiting, and has later
// Flushes leave them out. Its caller answers for them; their Receipts still have them.
func (p *Producer) Dismiss() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.failed.err()
	p.failed = failures{}
	return err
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
	p.open = &shipment{first: int(p.seq - p.cfg.FirstSeq), done: make(chan struct{})}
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
	s := p.open
	if s == nil {
		return
	}
	p.linger.Stop()
	settle := func(ack Ack, err error) { p.settle(s, ack, err) }
	if err := p.c.SendEachAsync(context.Background(), Batch{Source: p.cfg.Source, FirstSeq: p.seq, Events: p.events, NeverReused: p.fresh}, settle); err != nil {
		settle(Ack{}, err)
	}
	p.seq, p.events, p.open = p.seq+uint64(len(p.events)), p.events[:0], nil
}

func (p *Producer) settle(s *shipment, ack Ack, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.ack, s.err = ack, err
	delete(p.pending, s)
	p.failed.add(s)
	close(s.done)
}

// maxListed bounds the memory of a Producer whose failures are never dismissed.
const maxListed = 1 << 16

// failures sums up the shipments that were not stored in full.
type failures struct {
	refused  []*Error
	unlisted int
	other    error // the first that leaves open which events are stored
}

func (f *failures) add(s *shipment) {
	r, ok := s.err.(*Refused)
	if !ok {
		f.other = cmp.Or(f.other, s.err)
		return
	}
	listed := min(len(r.Events), maxListed-len(f.refused))
	for _, e := range r.Events[:listed] {
		f.refused = append(f.refused, e.moved(s.first))
	}
	f.unlisted += len(r.Events) - listed
}

func (f *failures) err() error {
	if f.other != nil || len(f.refused) == 0 {
		return f.other
	}
	return &Refused{Events: inOrder(f.refused), Unlisted: f.unlisted}
}
