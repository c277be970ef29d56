package admission

import (
	"math"
	"net"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/socket"
)

// An overloaded node accepts one connection for each core, and then rests for acceptRest. The kernel keeps enough for backlogRests.
const acceptRest, backlogRests = time.Millisecond, 32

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
	pacing     bool
	accepted   int // since the last rest
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if l.pacing && l.accepted >= l.controller.cores {
		time.Sleep(acceptRest)
		l.accepted = 0
	}
	l.accepted++
	for {
		conn, err := l.Listener.Accept()
		if l.follow(l.controller.Overloaded()); err != nil || !l.pacing || !socket.HungUp(conn) {
			return conn, err
		}
		conn.Close()
	}
}

func (l *pacedListener) follow(overloaded bool) {
	if overloaded == l.pacing {
		return
	}
	backlog := math.MaxInt32 // which the kernel cuts to its own limit
	if l.pacing = overloaded; overloaded {
		backlog = backlogRests * l.controller.cores
	}
	socket.SetBacklog(l.Listener, backlog)
}
