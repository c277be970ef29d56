package gateway

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/memnet"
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

type network struct{ memory memnet.Network }

// serve runs a server until it is closed, or the test ends.
func (n *network) serve(t testing.TB, addr string, server interface {
	Serve(net.Listener) error
	io.Closer
}) {
	go server.Serve(n.memory.Listen(addr))
	t.Cleanup(func() { server.Close() })
}

func (n *network) dial(ctx context.Context, kind, addr string) (net.Conn, error) {
	return n.memory.Dial(ctx, kind, addr)
}
