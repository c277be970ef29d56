package fastpath

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/socket"
)

// A small read costs less than the wake-up of the goroutine that serves it. So while such reads crowd in, a connection that
// repeats them is lent to one loop. That wakes on a beat, takes every request that has come, and hands them over as one batch.
// Whoever has an answer writes it. The loop gives a connection back, with its request unread, at anything out of
// the ordinary: another kind of request, pipelining, a slow reader, or a read that is declined. See journal/edge.md.

const (
	// A connection is lent after lendAfter such reads in a row, since lending and returning it costs as much as a few do.
	lendAfter = 2
	// All are returned once a review finds that the turns have had fewer than leastPerTurn reads each. So is one that has been idle for idleReviews.
	reviewEvery  = 250 * time.Millisecond
	leastPerTurn = 2
	idleReviews  = 40
)

// Batcher answers GET requests in batches.
type Batcher interface {
	// Crowded reports whether reads come often enough to be worth a wait for the beat.
	Crowded() bool
	// Beat is the time between batches.
	Beat() time.Duration
	// Caller is given a request that has been answered with 200 OK. It returns nil unless
	// others with the same header may be batched, and otherwise what Serve needs to know of that header.
	Caller(*http.Request) any
	// Serve must not wait or keep the slice. It ends each read once, at any time and on any goroutine.
	Serve([]*Read)
}

// Read is a GET request on a lent connection.
type Read struct {
	Caller any
	Target string

	conn      *conn
	loan      *socket.Loan
	headBytes int
	// taken says that the loop or the Batcher is using the connection, or that it has been given back.
	taken    atomic.Bool
	idleFor  int // reviews
	returned chan struct{}
}

// loop serves a server's lent connections. Its goroutine runs only while there are any.
type loop struct {
	batcher  Batcher
	draining context.Context

	mu     sync.Mutex
	poller *socket.Poller // nil while it isn't running
	lent   map[int32]*Read
	fresh  []int32 // lent since the last turn; TLS may hold input of theirs that the poller can't see
	lastID int32
}

// lend returns once the loop has given the connection back, and reports whether that is still usable.
func (l *loop) lend(c *conn, caller any) bool {
	read := &Read{Caller: caller, conn: c, returned: make(chan struct{})}
	id := l.add(read)
	if read.loan == nil {
		return true
	}
	<-read.returned
	l.mu.Lock()
	err := read.loan.Return() // under the lock, so that the poller is still open
	delete(l.lent, id)
	l.mu.Unlock()
	if err != nil {
		return false
	}
	c.readBy, c.writeBy = deadline{}, deadline{}
	c.writeBy.renew(time.Now(), c.server.WriteTimeout, c.socket.SetWriteDeadline)
	return read.loan.Flush() == nil
}

func (l *loop) add(read *Read) (id int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.poller == nil {
		poller, err := socket.NewPoller()
		if err != nil {
			return 0
		}
		l.poller, l.lent = poller, map[int32]*Read{}
		go l.run(poller)
	}
	for l.lastID++; l.lent[l.lastID] != nil; {
		l.lastID++
	}
	if read.loan = l.poller.Take(read.conn.socket.Conn, l.lastID); read.loan != nil {
		l.lent[l.lastID] = read
		l.fresh = append(l.fresh, l.lastID)
	}
	return l.lastID
}

func (l *loop) run(poller *socket.Poller) {
	defer poller.Close()
	var ids []int32
	var batch []*Read
	turns, reads, reviewed := 0, 0, time.Now()
	for {
		beat := l.batcher.Beat()
		time.Sleep(beat - time.Duration(time.Now().UnixNano())%beat)
		for more, began := true, time.Now(); more && time.Since(began) < reviewEvery; {
			ids, more = poller.Ready(ids[:0])
			if batch = l.take(ids, batch[:0]); len(batch) == 0 {
				break
			}
			reads += len(batch)
			l.batcher.Serve(batch)
		}
		turns++
		if stopping := l.draining.Err() != nil; stopping || time.Since(reviewed) >= reviewEvery {
			if !l.review(stopping || reads < leastPerTurn*turns) {
				return
			}
			turns, reads, reviewed = 0, 0, time.Now()
		}
	}
}

// take reads the requests of these connections, and of the fresh ones.
func (l *loop) take(ids []int32, batch []*Read) []*Read {
	l.mu.Lock()
	for _, id := range append(ids, l.fresh...) {
		if read := l.lent[id]; read != nil && read.taken.CompareAndSwap(false, true) {
			batch = append(batch, read)
		}
	}
	l.fresh = l.fresh[:0]
	l.mu.Unlock()
	whole := batch[:0]
	for _, read := range batch {
		if read.receive() {
			whole = append(whole, read)
		}
	}
	return whole
}

// review gives back the idle connections, or all that it can. It reports whether the loop must go on.
func (l *loop) review(all bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.lent) == 0 {
		l.poller = nil
		return false
	}
	for _, read := range l.lent {
		if read.idleFor++; (all || read.idleFor > idleReviews) && read.taken.CompareAndSwap(false, true) {
			read.Decline()
		}
	}
	return true
}

// receive reports whether exactly one request has come, and is for the Batcher. If not, the read has ended.
func (r *Read) receive() bool {
	r.idleFor = 0
	r.loan.Expect()
	in := r.conn.in
	input, err := in.Peek(in.Size())
	if !errors.Is(err, os.ErrDeadlineExceeded) || r.loan.Blocked() {
		r.Decline()
		return false
	}
	if len(input) == 0 {
		r.taken.Store(false)
		return false
	}
	target, ok := r.conn.heads.repeated(input)
	if !ok {
		r.Decline()
		return false
	}
	r.Target, r.headBytes = string(target), len(input)
	return true
}

// Decline leaves the request to its route's handler.
func (r *Read) Decline() { close(r.returned) }

// Answer sends a response. The header is whole lines, without Date or Content-Length.
func (r *Read) Answer(status int, header, body []byte) {
	c := r.conn
	c.in.Discard(r.headBytes)
	out := appendStatus(c.response.out.AvailableBuffer(), status, time.Now())
	out = strconv.AppendInt(append(append(out, header...), "Content-Length: "...), int64(len(body)), 10)
	out = append(append(out, "\r\n\r\n"...), body...)
	if _, err := c.socket.Write(out); err != nil || r.loan.Blocked() {
		close(r.returned)
		return
	}
	r.taken.Store(false)
}
