package express

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// maxConnections is for one node. A slow one makes calls pile up, and a connection for each would finish
	// off both sides. But a call over HTTP costs that node several times as much, so few must spill there.
	maxConnections = 64

	dialLimit = 3 * time.Second
	// The least time from one dial to the next: after a success, a failure, and a refusal to upgrade.
	dialGap, failedGap, declinedGap = 5 * time.Millisecond, 500 * time.Millisecond, time.Minute
	// grace is how long a call that has been given up may still be answered, and so keep its connection.
	grace = timing.Silence / 2
	// A connection that goes unused from one sweep to the next is closed.
	sweepEvery = 30 * time.Second
)

// ErrUseHTTP means that no connection was free, so the call should be made over HTTP.
var ErrUseHTTP = errors.New("no express connection took the call")

// Pool holds connections to one node. It is only ever a short cut: a call never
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
}

type connection struct {
	io.WriteCloser
	in    *bufio.Reader
	swept bool // it has been idle since the last sweep
	// unanswered is the number of the call under way, until its answer has come or its grace is over; then zero.
	unanswered atomic.Uint64
	calls      uint64
}

// Call fills answer, or returns a *refusal.Error, ErrUseHTTP, or why there was no answer.
// It returns up to grace after ctx has ended.
func (p *Pool) Call(ctx context.Context, method Method, request, answer proto.Message) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	c := p.take()
	if c == nil {
		return ErrUseHTTP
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
	_, wasRefused := err.(*refusal.Error)
	switch kept := c.unanswered.CompareAndSwap(call, 0); {
	case kept && (err == nil || wasRefused):
		p.put(c)
		return err
	case kept:
		p.drop(c)
		p.CloseIdle() // whatever took this one has probably taken them
		return err
	}
	p.drop(c)
	return ctx.Err()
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
	if now := time.Now(); p.open < maxConnections && now.After(p.dialAt) {
		p.open, p.dialAt = p.open+1, now.Add(dialLimit)
		go p.dial()
	}
	return nil
}

func (p *Pool) dial() {
	c, gap := p.upgrade()
	p.mu.Lock()
	if p.dialAt = time.Now().Add(gap); c == nil {
		p.open--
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
	c.swept, p.idle = false, append(p.idle, c)
	p.sweepLater()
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
	p.open--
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
