package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// DefaultStopDelay lets a load balancer that checks every second see a few failed checks.
const DefaultStopDelay = 3 * time.Second

// ErrInterrupted, as the cause of the end of Run's context, has the node stop without its StopDelay.
// It stands for Ctrl-C, where a person waits and no load balancer does.
var ErrInterrupted = fmt.Errorf("interrupted: %w", context.Canceled)

var errDeparting = errors.New("this node is about to stop")

// departure warns health checks that the node is about to close its port, because it has been asked
// to stop or is being removed. Otherwise a load balancer would learn that only from failed requests.
type departure struct{ since atomic.Pointer[time.Time] }

func (d *departure) announce() { d.since.CompareAndSwap(nil, new(time.Now())) }

func (d *departure) announced() bool { return d.since.Load() != nil }

// linger waits until the warning is as old as delay. It doesn't wait if there has been no warning.
func (d *departure) linger(ctx context.Context, delay time.Duration) {
	if since := d.since.Load(); since != nil {
		select {
		case <-time.After(delay - time.Since(*since)):
		case <-ctx.Done():
		}
	}
}
