package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/platform/logqueue"
)

// serverLog is standard error for the commands that run as servers, whose work must not wait for it.
var serverLog = logqueue.New(os.Stderr)

// untilSignalled returns a context that ends at the first SIGINT or SIGTERM. A second signal ends the process at once.
func untilSignalled() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		received := <-signals
		signal.Stop(signals)
		if received == os.Interrupt {
			cancel(node.ErrInterrupted)
		} else {
			cancel(nil)
		}
	}()
	return ctx
}

// ignoreProxies has every library in this process, and in its children, connect directly.
// A machine's proxy is for the internet, and etcd has no other switch for it.
func ignoreProxies() {
	os.Setenv("NO_PROXY", "*")
	os.Setenv("no_proxy", "*")
}

// outliveHangups keeps a server running when its terminal or its log's reader goes away, or
// logs are rotated. systemd counts a death by either signal as a clean exit, and would leave it down.
func outliveHangups() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
