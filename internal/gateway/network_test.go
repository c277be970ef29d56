package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/clock/clocktest"
)

// inMadeUpTime runs a test in which time passes only while everyone waits. A
// gateway takes slowness for a cut or an overload, as it should, so in real time
// a busy machine would change its answers.
func inMadeUpTime(t *testing.T, test func(*testing.T)) {
	clocktest.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for calls and probes to run out; any goroutine left fails the test
		test(t)
	})
}

// network connects servers and clients in memory, as waiting for a socket would stop made-up time.
type network struct{ ports sync.Map } // by address

// serve runs a server until it is closed, or the test ends.
func (n *network) serve(t testing.TB, addr string, server interface {
	Serve(net.Listener) error
	io.Closer
}) {
	p := &port{arrivals: make(chan net.Conn)}
	p.open, p.close = context.WithCancel(context.Background())
	n.ports.Store(addr, p)
	go server.Serve(p)
	t.Cleanup(func() { server.Close() })
}

func (n *network) dial(_ context.Context, _, addr string) (net.Conn, error) {
	if found, ok := n.ports.Load(addr); ok {
		client, near := net.Pipe()
		far, server := net.Pipe()
		select {
		case found.(*port).arrivals <- server:
			go carry(near, far)
			go carry(far, near)
			return client, nil
		case <-found.(*port).open.Done():
		}
	}
	return nil, fmt.Errorf("nothing listens at %s", addr)
}

// carry gives a pair of pipes the buffer that one lacks.
func carry(to, from net.Conn) {
	io.Copy(to, from)
	to.Close()
}

type port struct {
	arrivals chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case c := <-p.arrivals:
		return c, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *port) Close() error {
	p.close()
	return nil
}

func (p *port) Addr() net.Addr { return &net.TCPAddr{} }
