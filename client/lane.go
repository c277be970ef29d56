package client

import (
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A lane's load is measured in events, and each piece counts for some more.
const (
	pieceWeight = 16
	// A request counts for at least this. Many small ones, each being refused and
	// sent again, would swamp a node; held back, they become a few large ones.
	leastRequestWeight = maxRequestEvents / 8
	staleAfter         = 4 * timing.Beat
	// The bounds of the window. The least lets one full request out at a time.
	leastWindow, firstWindow, greatestWindow = maxRequestEvents, 2 * maxRequestEvents, 32 * maxRequestEvents
)

// lane queues the pieces that are due for one node.
//
// A request costs a node far more than an event does, and a commit more still.
// So a lane lets one request leave on each beat of Config.GatherWrites, unless it
// is full. The beat goes by the time of day: every lane of every Client shares it,
// so each log commits once for all of them, and each node wakes once. A wrong
// clock costs only that saving.
//
// It also keeps what is unanswered within a window, which halves when answers
// are slow and grows when they are quick. So an overload waits here, where
// that is free. Left to wait in the cluster it would time out and be sent
// again, until the cluster did nothing but take in copies.
//
// If pieces with deadlines wait in order, each leaves just in time to be given up.
// So once the oldest has waited for staleAfter, the newest leave first.
type lane struct {
	mu     sync.Mutex
	pieces []piece
	queued int       // the weight of pieces
	out    int       // and of those that have left, and aren't settled
	window int       // no request leaves while out is at or above it
	shrunk time.Time // when it last halved
	timed  bool      // a timer will call dispatch on the next beat
	due    bool      // a beat has passed since the last request left, with pieces waiting
}

func (p piece) weight() int { return p.events + pieceWeight + p.surcharge }

// enqueue takes the pieces all at once, so that no beat sends only the first few.
func (c *Client) enqueue(n *node, pieces []piece) {
	l := &n.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, p := range pieces {
		p.lane = l
		p.queuedAt = now
		l.pieces = append(l.pieces, p)
		l.queued += p.weight()
	}
	c.dispatch(l)
}

// dispatch sends what may leave now. The caller holds the lane's lock.
func (c *Client) dispatch(l *lane) {
	if abandoned := l.takeAbandoned(); len(abandoned) > 0 {
		go func() {
			for _, p := range abandoned {
				p.settle(Ack{}, c.heldUp(p.ctx.Err(), p.queuedAt))
			}
		}()
	}
	for len(l.pieces) > 0 && l.out < l.window && (l.due || l.queued >= maxRequestEvents) {
		go c.deliver(l.take(), newBackoff())
	}
	if len(l.pieces) == 0 || l.due || l.timed {
		return
	}
	l.timed = true
	beat := c.cfg.GatherWrites
	time.AfterFunc(beat-time.Duration(time.Now().UnixNano())%beat, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.timed = false
		l.due = l.due || l.queued > 0
		c.dispatch(l)
	})
}

// takeAbandoned removes the oldest pieces, as far as their senders have stopped waiting.
func (l *lane) takeAbandoned() []piece {
	n := 0
	for ; n < len(l.pieces) && l.pieces[n].ctx.Err() != nil; n++ {
		l.queued -= l.pieces[n].weight()
	}
	abandoned := l.pieces[:n:n]
	l.pieces = l.pieces[n:]
	return abandoned
}

// take removes one request's worth of pieces.
func (l *lane) take() (taken []piece) {
	_, timed := l.pieces[0].ctx.Deadline()
	newestFirst, order := timed && time.Since(l.pieces[0].queuedAt) > staleAfter, slices.All(l.pieces)
	if newestFirst {
		order = slices.Backward(l.pieces)
	}
	n, weight := 0, 0
	for _, p := range order {
		if n > 0 && weight+p.weight() > maxRequestEvents {
			break
		}
		n++
		weight += p.weight()
	}
	if rest := len(l.pieces) - n; newestFirst {
		taken, l.pieces = slices.Clone(l.pieces[rest:]), slices.Delete(l.pieces, rest, rest+n)
	} else {
		taken, l.pieces = l.pieces[:n:n], l.pieces[n:]
	}
	taken[0].surcharge = max(0, leastRequestWeight-weight)
	l.queued, l.out, l.due = l.queued-weight, l.out+weight+taken[0].surcharge, false
	return taken
}

// settle gives pieces of one lane an ack each or an error, and their room to others.
func (c *Client) settle(pieces []piece, acks []Ack, err error) {
	l := pieces[0].lane
	l.mu.Lock()
	for _, p := range pieces {
		l.out -= p.weight()
	}
	c.dispatch(l)
	l.mu.Unlock()
	for i, p := range pieces {
		if err != nil {
			p.settle(Ack{}, err)
		} else {
			p.settle(acks[i], nil)
		}
	}
}

// adapt moves the window after a request that left at sent. Requests that were
// out together halve it only once.
func (l *lane) adapt(sent time.Time, weight int, congested bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case congested && sent.After(l.shrunk):
		l.window, l.shrunk = max(leastWindow, l.window/2), time.Now()
	case !congested && 2*l.out >= l.window: // a window that isn't used has proved nothing
		l.window = min(greatestWindow, l.window+weight/4)
	}
}
