package admission

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// While reads are waiting, a new connection would only bring more, so one is accepted in readerGap.
	// In any other overload one is accepted for each core in acceptRest.
	readerGap, acceptRest = 10 * time.Millisecond, time.Millisecond
	// The kernel keeps as many connections as are accepted in backlogSpan.
	backlogSpan = briefHold
	// Sorting connections may take triageShare of the node's CPU time, at triageCost each. The urgent ones may take as much again.
	triageShare, triageCost = 0.25, 15 * time.Microsecond
	// mostHeld connections may wait in triage.
	mostHeld = 8192
	// One turn in oldestEvery goes to the connection that has waited longest, so that a patient client is served in the end.
	oldestEvery = 8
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
//
// That queue drops a sender's connection as readily as a reader's, and after a crash every client needs one. So if urgent
// can tell them apart by their first bytes, connections wait in a socket.Triage instead, and the urgent ones have turns of their own.
func (c *Controller) Pace(l net.Listener, urgent func(head []byte) bool) net.Listener {
	paced := &pacedListener{Listener: l, controller: c}
	if urgent != nil {
		paced.triage = socket.NewTriage(l, urgent)
	}
	return paced
}

// pacedListener accepts on one goroutine.
type pacedListener struct {
	net.Listener
	controller *Controller
	backlog    int           // as last set, or zero outside an overload
	owed       time.Duration // of rest
	closed     atomic.Bool

	triage      *socket.Triage // may be nil
	gatheredAt  time.Time
	urgentTurns int // left until the next rest
}

// acceptGap returns the time between two new connections, or zero outside an overload.
func (c *Controller) acceptGap() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); c.flooded(now) || now.Sub(c.queuedAt) < timing.Poll {
		return readerGap
	}
	if !c.Overloaded() {
		return 0
	}
	return acceptRest / time.Duration(c.cores)
}

// triageCores returns how many cores may go to sorting connections.
func (c *Controller) triageCores() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(triageShare*c.used, leastRate)
}

// triageRoom returns how many connections may wait in triage. With those that are open, they leave half of the descriptors to the logs.
func (c *Controller) triageRoom() int {
	files := MaxOpenFiles()
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(files/2-int(c.connections), mostHeld)
}

func (l *pacedListener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

func (l *pacedListener) Accept() (net.Conn, error) {
	conn, err := l.accept()
	if err != nil && l.closed.Load() && l.triage != nil {
		l.triage.Close()
		l.triage = nil
	}
	return conn, err
}

func (l *pacedListener) accept() (net.Conn, error) {
	for !l.closed.Load() {
		if conn := l.takeUrgent(); conn != nil {
			return conn, nil
		}
		if l.owed >= acceptRest {
			time.Sleep(l.owed)
			l.owed = 0
			l.gather()
			continue
		}
		conn, err := l.next()
		gap := l.controller.acceptGap()
		if l.fitBacklog(gap); err != nil || gap == 0 || !socket.HungUp(conn) {
			l.owed += gap
			return conn, err
		}
		conn.Close()
	}
	return nil, net.ErrClosed
}

// gather takes into triage what has come since the last rest, and gives the urgent lane its turns.
func (l *pacedListener) gather() {
	if l.triage == nil {
		return
	}
	budget := worth(l.controller.triageCores(), min(time.Since(l.gatheredAt), timing.Poll))
	l.gatheredAt = time.Now()
	l.triage.Gather(min(int(budget/triageCost), l.controller.triageRoom()-l.triage.Len()))
	l.urgentTurns = max(int(budget/requestCost), 1)
}

func (l *pacedListener) takeUrgent() net.Conn {
	if l.urgentTurns == 0 {
		return nil
	}
	l.urgentTurns--
	return l.take(socket.Urgent)
}

// next empties triage before it waits for the kernel.
func (l *pacedListener) next() (net.Conn, error) {
	for _, lane := range []socket.Lane{socket.Ordinary, socket.Urgent, socket.Silent} {
		if conn := l.take(lane); conn != nil {
			return conn, nil
		}
	}
	return l.Listener.Accept()
}

// take mostly returns a lane's newest connection, whose client is the least likely to give up before it is answered.
func (l *pacedListener) take(lane socket.Lane) net.Conn {
	if l.triage == nil {
		return nil
	}
	return l.triage.Take(lane, rand.N(oldestEvery) == 0)
}

func (l *pacedListener) fitBacklog(gap time.Duration) {
	backlog := 0
	if gap > 0 && l.controller.Overloaded() {
		if l.triage != nil && l.triage.Len() < l.controller.triageRoom() {
			gap = min(gap, time.Duration(float64(triageCost)/l.controller.triageCores()))
		}
		backlog = int(backlogSpan/readerGap) * int(readerGap/gap)
	}
	if backlog != l.backlog {
		l.backlog = backlog
		socket.SetBacklog(l.Listener, cmp.Or(backlog, math.MaxInt32)) // which the kernel cuts to its own limit
	}
}
