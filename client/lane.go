package client

import (
	"sync"
	"time"
)

// A lane's load is measured in events, and each piece counts for some more.
const (
	pieceWeight = 16
	// A request counts for at least this. Many small ones, each being refused and
	// sent again, would swamp a node; held back, they become a few large ones.
	leastRequestWeight = maxRequestEvents / 8
	// The bounds of the window. The least lets one full request out at a time.
	leastWindow, firstWindow, greatestWindow = maxRequestEvents, 2 * maxRequestEvents, 32 * maxRequestEvents
)

// lane queues the pieces that are due for one node.
//
// A request costs a node far more than an event does, so a lane lets one leave
// in each beat of Config.GatherWrites, unless it is full; a piece that finds the
// lane quiet leaves at once. All lanes share the beat, so that the logs commit
// together and each node wakes once for all of them.
//
// It also keeps what is unanswered within a window, which halves when answers
// are slow and grows when they are quick. So an overload waits here, where
// that is free. Left to wait in the cluster it would time out and be sent
// again, until the cluster did nothing but take in copies.
type lane struct {
	mu     sync.Mutex
	pieces []piece
	queued int       // the weight of pieces
	out    int       // and of those that have left, and aren't settled
	window int       // no request leaves while out is at or above it
	shrunk time.Time // when it last halved
	left   time.Time // when the last request left
	timed  bool      // a timer will call dispatch
}

func (p piece) weight() int { return p.events + pieceWeight + p.surcharge }

func (c *Client) enqueue(n *node, p piece) {
	l := &n.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	p.lane = l
	l.pieces, l.queued = append(l.pieces, p), l.queued+p.weight()
	c.dispatch(l)
}

// dispatch sends what may leave now. The caller holds the lane's lock.
func (c *Client) dispatch(l *lane) {
	for len(l.pieces) > 0 && l.out < l.window {
		now, gather := time.Since(processStart), c.cfg.GatherWrites
		if !l.left.IsZero() && l.left.Sub(processStart) >= now.Truncate(gather) && l.queued < maxRequestEvents {
			c.dispatchAfter(l, gather-now%gather)
			return
		}
		go c.deliver(l.take(), newBackoff())
	}
}

func (c *Client) dispatchAfter(l *lane, wait time.Duration) {
	if l.timed {
		return
	}
	l.timed = true
	time.AfterFunc(wait, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.timed = false
		c.dispatch(l)
	})
}

// take removes one request's worth of pieces.
func (l *lane) take() []piece {
	n, weight := 1, l.pieces[0].weight()
	for ; n < len(l.pieces) && weight+l.pieces[n].weight() <= maxRequestEvents; n++ {
		weight += l.pieces[n].weight()
	}
	taken := l.pieces[:n:n]
	taken[0].surcharge = max(0, leastRequestWeight-weight)
	l.pieces, l.queued, l.out, l.left = l.pieces[n:], l.queued-weight, l.out+weight+taken[0].surcharge, time.Now()
	return taken
}

// settle gives pieces of one lane their outcome, and their room to others.
func (c *Client) settle(pieces []piece, ack Ack, err error) {
	l := pieces[0].lane
	l.mu.Lock()
	for _, p := range pieces {
		l.out -= p.weight()
	}
	c.dispatch(l)
	l.mu.Unlock()
	for _, p := range pieces {
		p.settle(ack, err)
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
