package dialer

import (
	"context"
	"log/slog"
	"net"
	"net/url"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// ForClients opens the connections of the Go client and the commands. A process has only one, so
// that all of its clients share what has been looked up.
var ForClients = New(Config{
	Lookup:  net.DefaultResolver.LookupNetIP,
	Connect: (&net.Dialer{Timeout: timing.Failover}).DialContext,
	Logger:  slog.New(slog.DiscardHandler),
})

// AwaitNames returns once the host of one URL has an address, all lookups have failed, or ctx has
// ended. A command calls it first, so that a slow lookup doesn't use up a call's time limit.
func (d *Dialer) AwaitNames(ctx context.Context, urls []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan error, len(urls))
	for _, raw := range urls {
		go func() {
			parsed, err := url.Parse(raw)
			if err == nil && isName(parsed.Hostname()) {
				_, err = d.resolve(ctx, parsed.Hostname())
			}
			outcomes <- err
		}()
	}
	for range urls {
		if <-outcomes == nil {
			return
		}
	}
}
