package admission

import (
	"net"
	"time"
)

// An overloaded node rests for acceptRest after accepting one connection for each of its cores.
const acceptRest = time.Millisecond

// Pace returns a listener that accepts slowly in an overload.
//
// An HTTP/1.1 client opens a connection whenever all of its own are waiting, and closes each one on which it gives
// up. A connection costs as much as several refusals, so a short delay would buy the work for a longer one.
// Left in the kernel's queue, new connections cost nothing, and the open ones are soon free again.
// The rest ends by a timer, which is as late as the node is busy.
func (c *Controller) Pace(l net.Listener) net.Listener {
	return &pacedListener{Listener: l, controller: c}
}

// pacedListener is for one goroutine.
type pacedListener struct {
	net.Listener
	controller *Controller
	accepted   int // since the last rest
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if l.accepted >= l.controller.cores && l.controller.Overloaded() {
		time.Sleep(acceptRest)
		l.accepted = 0
	}
	l.accepted++
	return l.Listener.Accept()
}
