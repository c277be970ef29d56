package admission

import (
	"cmp"
	"math"
	"net"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/socket"
)

const (
	// An overloaded node accepts one connection for each core in acceptRest, and at most one for each
	// readsPerConnection that reads may spend. But it accepts one in longestAcceptGap.
	acceptRest, readsPerConnection, longestAcceptGap = time.Millisecond, requestCost, 10 * time.Millisecond
	// Senders need new connections too, so for this purpose reads always have leastAcceptShare of the node's CPU time.
	leastAcceptShare = 0.12
	// The kernel keeps as many connections as are accepted in backlogSpan.
	backlogSpan = briefHold
)

// Pace returns a listener that accepts slowly in an overload.
//
// An HTTP/1.1 client opens a connection whenever all of its own are waiting, and closes each one on which it gives
// up. A connection costs as much as several refusals, so a short delay would buy the work for a longer one.
// Left to the kernel, new connections cost nothing, and the open ones are soon free again.
// The rest ends by a timer, which is as late as the node is busy.
//
// The kernel's queue is first in, first out. If it were long, every client would have given up by its
// turn, and none would ever get a connection. So it is kept short, and abandoned connections take no turn.
func (c *Controller) Pace(l net.Listener) net.Listener {
	return &pacedListener{Listener: l, controller: c}
}

// pacedListener is for one goroutine.
type pacedListener struct {
	net.Listener
	controller *Controller
	backlog    int           // as last set, or zero outside an overload
	owed       time.Duration // of rest
}

// acceptGap returns the time between two new connections, or zero outside an overload.
func (c *Controller) acceptGap() time.Duration {
	if !c.Overloaded() {
		return 0
	}
	gap := acceptRest / time.Duration(c.cores)
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := &c.readLimit; r.limit > 0 {
		gap = max(gap, time.Duration(float64(readsPerConnection)/max(r.limit, leastAcceptShare*r.used)))
	}
	return min(gap, longestAcceptGap)
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if l.owed >= acceptRest {
		time.Sleep(l.owed)
		l.owed = 0
	}
	for {
		conn, err := l.Listener.Accept()
		gap := l.controller.acceptGap()
		if l.fitBacklog(gap); err != nil || gap == 0 || !socket.HungUp(conn) {
			l.owed += gap
			return conn, err
		}
		conn.Close()
	}
}

func (l *pacedListener) fitBacklog(gap time.Duration) {
	backlog := 0
	if gap > 0 {
		backlog = int(backlogSpan/longestAcceptGap) * int(longestAcceptGap/gap)
	}
	if backlog != l.backlog {
		l.backlog = backlog
		socket.SetBacklog(l.Listener, cmp.Or(backlog, math.MaxInt32)) // which the kernel cuts to its own limit
	}
}
