package express

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// maxConnections is for one node. In a failover its calls wait for the twin or for a lease, and then hundreds are open at once.
	// At an overloaded node they pile up without end, and a connection for each would finish off both sides,
	// so for timing.Stuck after such a refusal the node gets only overloadedConnections.
	maxConnections, overloadedConnections = 256, 64

	dialLimit = 3 * time.Second
	// The least time from one dial to the next: after a success, a failure, and a refusal to upgrade.
	dialGap, failedGap, declinedGap = 5 * time.Millisecond, 500 * time.Millisecond, time.Minute
	// After turnPatience the connections are likely to be held by slow calls, and not by many.
	turnPatience = timing.Fresh
	// grace is how long a call that has been given up may still be answered, and so keep its connection.
	grace = timing.Silence / 2
	// A connection that goes unused from one sweep to the next is closed.
	sweepEvery = 30 * time.Second
)

// ErrUseHTTP means that no connection was free, so the call should be made over HTTP.
var ErrUseHTTP = errors.New("no express connection took the call")

// Pool holds connections to one node. It is only ever a short cut: a plain Call never
// waits for a dial, and a node or proxy that won't upgrade costs nothing but speed.
type Pool struct {
	URL  string
	HTTP *http.Client    // makes the upgrade, with its TLS and token
	Life context.Context // once it has ended, call CloseIdle

	mu       sync.Mutex
	idle     []*connection // the last used last
	open     int           // idle, in use or being dialled
	dialAt   time.Time     // no dial starts sooner
	sweeping bool

	overloadedAt time.Time // when the node last refused a call for that reason

	waiters []chan *connection // calls in turn, the newest last
	broken  atomic.Bool        // a dial or a call has failed, and no call has been answered since
	dialDue bool               // a timer will dial for the waiters
}

type connection struct {
	io.WriteCloser
	in    *bufio.Reader
	swept bool // it has been idle since the last sweep
	// unanswered is the number of the call under way, until its answer has come or its grace is over; then zero.
	unanswered atomic.Uint64
	calls      uint64
}

type inTurnKey struct{}

// InTurn has a call wait for a connection, newest first, unless the node takes none. It is for short calls that come by
// the thousand. A node is slow when those pile up, and over HTTP even refusing one would cost it more than an answer does here.
func InTurn(ctx context.Context) context.Context { return context.WithValue(ctx, inTurnKey{}, true) }

// Call fills answer, or returns a *refusal.Error, ErrUseHTTP, or why there was no answer.
// It returns up to grace after ctx has ended.
func (p *Pool) Call(ctx context.Context, method Method, request, answer proto.Message) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c := p.take()
	if c == nil && ctx.Value(inTurnKey{}) != nil {
		c = p.await(ctx)
	}
	if c == nil {
		return cmp.Or(ctx.Err(), ErrUseHTTP)
	}
	c.calls++
	call := c.calls
	c.unanswered.Store(call)
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(grace, func() {
			if c.unanswered.CompareAndSwap(call, 0) {
				c.Close()
			}
		})
	})()
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), 1)
	}
	err := writeRequest(c, method, timeout, request)
	if err == nil {
		err = readAnswer(c.in, answer)
	}
	refused, wasRefused := err.(*refusal.Error)
	switch kept := c.unanswered.CompareAndSwap(call, 0); {
	case kept && (err == nil || wasRefused):
		p.broken.Store(false)
		if wasRefused && refused.Reason == refusal.Overloaded && p.noteOverload() {
			p.drop(c)
		} else {
			p.put(c)
		}
		return err
	case kept:
		p.broken.Store(true)
		p.drop(c)
		p.CloseIdle() // whatever took this one has probably taken them
		return err
	}
	p.drop(c)
	return ctx.Err()
}

// noteOverload lowers the limit, and reports whether more connections than that are open.
func (p *Pool) noteOverload() (tooMany bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.overloadedAt = time.Now()
	return p.open > overloadedConnections
}

// Prefer returns a method that calls on one of p's connections if any is free, and otherwise over HTTP.
func Prefer[Req, Res any](p *Pool, method Method, overHTTP func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error) {
	return func(ctx context.Context, req *connect.Request[Req]) (*connect.Response[Res], error) {
		res := new(Res)
		switch err := p.Call(ctx, method, any(req.Msg).(proto.Message), any(res).(proto.Message)); err {
		case nil:
			return connect.NewResponse(res), nil
		case ErrUseHTTP:
			return overHTTP(ctx, req)
		default:
			return nil, err
		}
	}
}

// take returns an idle connection. If there is none, it has one dialled for next time.
func (p *Pool) take() *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = slices.Delete(p.idle, last, last+1)
		return c
	}
	p.dialIfDue()
	return nil
}

// await returns the next connection that comes free, or nil if ctx ends or none can be had.
func (p *Pool) await(ctx context.Context) *connection {
	p.mu.Lock()
	if p.broken.Load() || len(p.idle) > 0 {
		p.mu.Unlock()
		return p.take()
	}
	turn := make(chan *connection, 1)
	p.waiters = append(p.waiters, turn)
	p.dialIfDue()
	p.mu.Unlock()
	patience := time.NewTimer(turnPatience)
	defer patience.Stop()
	select {
	case c := <-turn:
		return c
	case <-ctx.Done():
	case <-patience.C:
	}
	p.mu.Lock()
	i := slices.Index(p.waiters, turn)
	if i >= 0 {
		p.waiters = slices.Delete(p.waiters, i, i+1)
	}
	p.mu.Unlock()
	if i < 0 {
		if c := <-turn; c != nil {
			p.put(c)
		}
	}
	return nil
}

// dialIfDue is called with the lock held. For waiters it comes back when a dial is due.
func (p *Pool) dialIfDue() {
	switch now := time.Now(); {
	case p.open >= maxConnections, p.open >= overloadedConnections && now.Sub(p.overloadedAt) < timing.Stuck:
	case now.After(p.dialAt):
		p.open, p.dialAt = p.open+1, now.Add(dialLimit)
		go p.dial()
	case len(p.waiters) > 0 && !p.dialDue:
		p.dialDue = true
		time.AfterFunc(dialGap, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.dialDue = false; len(p.waiters) > 0 {
				p.dialIfDue()
			}
		})
	}
}

func (p *Pool) dial() {
	c, gap := p.upgrade()
	p.mu.Lock()
	p.dialAt = time.Now().Add(gap)
	if c == nil {
		p.broken.Store(true)
		p.open--
		for _, turn := range p.waiters {
			close(turn)
		}
		p.waiters = nil
	}
	p.mu.Unlock()
	if c != nil {
		p.put(c)
	}
}

// upgrade returns a connection or nil, and the time until the next dial.
func (p *Pool) upgrade() (*connection, time.Duration) {
	ctx, cancel := context.WithTimeout(p.Life, dialLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+Path, nil)
	if err != nil {
		return nil, declinedGap
	}
	request.Header = socket.UpgradeHeader(protocol)
	request.Header.Set(apiv1.ClientVersionHeader, fmt.Sprint(format.Base)) // nodes decline without it
	response, err := p.HTTP.Do(request)
	if err != nil {
		return nil, failedGap
	}
	stream, ok := response.Body.(io.ReadWriteCloser)
	if !ok || response.StatusCode != http.StatusSwitchingProtocols {
		response.Body.Close()
		return nil, declinedGap
	}
	return &connection{WriteCloser: stream, in: bufio.NewReader(stream)}, dialGap
}

func (p *Pool) put(c *connection) {
	p.mu.Lock()
	if last := len(p.waiters) - 1; last >= 0 {
		p.waiters[last] <- c
		if p.waiters = p.waiters[:last]; last > 0 {
			p.dialIfDue()
		}
	} else {
		c.swept, p.idle = false, append(p.idle, c)
		p.sweepLater()
	}
	p.mu.Unlock()
	if p.Life.Err() != nil {
		p.CloseIdle()
	}
}

// drop closes a connection that isn't idle. Under TLS that may take a while.
func (p *Pool) drop(c *connection) {
	go c.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open--; len(p.waiters) > 0 {
		p.dialIfDue()
	}
}

// CloseIdle closes the connections that carry no call.
func (p *Pool) CloseIdle() { p.closeIdle(func(*connection) bool { return true }) }

func (p *Pool) closeIdle(which func(*connection) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(c *connection) bool {
		if !which(c) {
			return false
		}
		go c.Close()
		p.open--
		return true
	})
}

// sweepLater is called with the lock held.
func (p *Pool) sweepLater() {
	if p.sweeping || len(p.idle) == 0 {
		return
	}
	p.sweeping = true
	time.AfterFunc(sweepEvery, func() {
		p.closeIdle(func(c *connection) (unused bool) {
			unused, c.swept = c.swept, true
			return unused
		})
		p.mu.Lock()
		defer p.mu.Unlock()
		p.sweeping = false
		p.sweepLater()
	})
}
