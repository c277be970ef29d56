// Package link is the network between two regions, made in user space: TCP
// proxies that delay what they carry, and that can be cut or given a rate.
//
// A cut is a black hole, as a real one is. Nothing is refused or reset, and no
// byte is dropped: bytes wait until the heal, and senders stall once the
// bounded buffers are full. So a stream that outlives a cut has no gap in it.
package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// dialLimit ends a dial to a frozen node whose backlog is full. Its caller has
// given up by then, and the system's own limit would let such dials use up our files.
const dialLimit = 5 * time.Second

// lateWake is how much of a rate is made up for after a pause, so that a late timer doesn't narrow the link.
const lateWake = 20 * time.Millisecond

// Link joins the two regions.
type Link struct {
	rtt   time.Duration
	from  [2]gate // by the sending region
	ctx   context.Context
	close context.CancelFunc
	tasks sync.WaitGroup
}

// New returns a whole link with that round-trip time.
func New(rtt time.Duration) *Link {
	ctx, cancel := context.WithCancel(context.Background())
	return &Link{rtt: rtt, ctx: ctx, close: cancel}
}

// Cut holds back everything that a region sends, on any connection.
func (l *Link) Cut(from event.Region) { l.from[from].shut() }

// IsCut reports whether what a region sends is held back.
func (l *Link) IsCut(from event.Region) bool { return !l.from[from].isOpen() }

// SetRate limits what a region sends, on all connections together, to that many bytes a second. Zero lifts the limit.
func (l *Link) SetRate(from event.Region, rate int64) { l.from[from].rate.Store(rate) }

// Carried returns how many bytes of a region's have crossed.
func (l *Link) Carried(from event.Region) int64 { return l.from[from].carried.Load() }

// Heal ends any cut.
func (l *Link) Heal() {
	l.from[event.East].open()
	l.from[event.West].open()
}

// Close ends every connection, and closes the listeners given to Forward.
func (l *Link) Close() {
	l.close()
	l.tasks.Wait()
}

// Forward carries the connections that the other region makes to entry on to
// target, an address in region to.
func (l *Link) Forward(entry net.Listener, to event.Region, target string) {
	context.AfterFunc(l.ctx, func() { entry.Close() })
	l.tasks.Go(func() {
		for l.ctx.Err() == nil {
			caller, err := entry.Accept()
			if err != nil {
				sleep(l.ctx, 10*time.Millisecond) // out of descriptors, or closing
				continue
			}
			l.tasks.Go(func() { l.carry(caller, to, target) })
		}
	})
}

// carry runs one connection until both directions have ended.
func (l *Link) carry(caller net.Conn, to event.Region, target string) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { caller.Close() })

	out := newLine(l.rtt/2, &l.from[to.Twin()])
	hungUp := make(chan struct{})
	l.tasks.Go(func() { out.fill(ctx, caller); close(hungUp) })
	if !l.handshake(ctx, out.gate, hungUp) {
		return
	}
	callee, err := (&net.Dialer{Timeout: dialLimit}).DialContext(ctx, "tcp", target)
	if err != nil {
		l.from[to].pass(ctx, hungUp) // the refusal has to cross the link too
		return
	}
	context.AfterFunc(ctx, func() { callee.Close() })

	back := newLine(l.rtt/2, &l.from[to])
	l.tasks.Go(func() { back.fill(ctx, callee) })
	var directions sync.WaitGroup
	deliver := func(line *line, dst net.Conn, reverse *gate) {
		if line.drain(ctx, dst) != nil {
			reverse.pass(ctx, nil) // and so has a reset
			sleep(ctx, l.rtt/2)
			cancel()
		}
	}
	directions.Go(func() { deliver(out, callee, back.gate) })
	directions.Go(func() { deliver(back, caller, out.gate) })
	directions.Wait()
}

// handshake takes the time that opening a connection does. A caller that gives
// up during a cut is never seen by the other side.
func (l *Link) handshake(ctx context.Context, g *gate, hungUp <-chan struct{}) bool {
	return g.pass(ctx, hungUp) && sleep(ctx, l.rtt) && g.pass(ctx, hungUp)
}

// gate is one direction of the link.
type gate struct {
	mu     sync.Mutex
	reopen chan struct{} // nil while open; closed by the heal
	idleAt time.Time     // when the rate will have let through all that is waiting

	rate, carried atomic.Int64
}

// squeeze waits until so many bytes have had their turn. It returns false if ctx ends first.
func (g *gate) squeeze(ctx context.Context, bytes int) bool {
	g.carried.Add(int64(bytes))
	rate := g.rate.Load()
	if rate == 0 {
		return true
	}
	g.mu.Lock()
	if from := time.Now().Add(-lateWake); g.idleAt.Before(from) {
		g.idleAt = from
	}
	g.idleAt = g.idleAt.Add(time.Duration(bytes) * time.Second / time.Duration(rate))
	wait := time.Until(g.idleAt)
	g.mu.Unlock()
	return sleep(ctx, wait)
}

func (g *gate) shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reopen == nil {
		g.reopen = make(chan struct{})
	}
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reopen != nil {
		close(g.reopen)
		g.reopen = nil
	}
}

func (g *gate) isOpen() bool { return g.healed() == nil }

func (g *gate) healed() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.reopen
}

// pass waits out a cut. It returns false if ctx or giveUp ends the wait.
func (g *gate) pass(ctx context.Context, giveUp <-chan struct{}) bool {
	for healed := g.healed(); healed != nil; healed = g.healed() {
		select {
		case <-healed:
		case <-giveUp:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
