package grpcserver

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// grpc-go queues a message and returns, and then keeps it for as long as the client likes. A handler is charged for its
// answer only while it runs, so a write waits here until little is left in the queue.
const (
	// maxUnsentOfCall is under the 64 KiB at which grpc-go would wait itself, under a context that ends when reading does.
	maxUnsentOfCall = 60 << 10
	// Beyond maxUnsentOfConn, each call of a connection waits for all that it has written.
	maxUnsentOfConn = 128 << 10
)

// unsentBytes counts the buffers that grpc-go holds for a connection.
type unsentBytes struct {
	mu    sync.Mutex // also guards its calls' counts
	bytes int
}

type unsentOfCall struct {
	bytes     int
	forgotten bool
	strict    bool          // it waits for all that it has written
	room      chan struct{} // closed when a write that is waiting may go on
}

// add counts more bytes of a call, or fewer.
func (u *unsentBytes) add(c *call, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !c.unsent.forgotten {
		u.bytes += bytes
	}
	if c.unsent.bytes += bytes; c.unsent.room != nil && u.hasRoom(c) {
		close(c.unsent.room)
		c.unsent.room = nil
	}
}

// tryAdd is add, unless the call would then have to wait.
func (u *unsentBytes) tryAdd(c *call, bytes int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.unsent.forgotten || c.unsent.bytes+bytes > maxUnsentOfCall || u.bytes+bytes > maxUnsentOfConn {
		return false
	}
	u.bytes += bytes
	c.unsent.bytes += bytes
	return true
}

func (u *unsentBytes) hasRoom(c *call) bool {
	return c.unsent.bytes == 0 || !c.unsent.strict && c.unsent.bytes <= maxUnsentOfCall && u.bytes <= maxUnsentOfConn
}

// awaitRoom returns nil if a call's write need not wait.
func (u *unsentBytes) awaitRoom(c *call, strict bool) <-chan struct{} {
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.unsent.strict = strict; !u.hasRoom(c) {
		c.unsent.room = make(chan struct{})
	}
	return c.unsent.room
}

func (u *unsentBytes) holds(c *call) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return c.unsent.bytes > 0
}

// forget is for a call that has been cancelled, whose last message grpc-go may drop without a word.
// The call's own count goes on, for abort.
func (u *unsentBytes) forget(c *call) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes -= c.unsent.bytes
	c.unsent.forgotten = true
}

// send takes over a buffer from newBuffer.
func (c *call) send(message *[]byte) error {
	c.conn.unsent.add(c, cap(*message))
	if err := c.stream.SendMsg(mem.NewBuffer(message, (*sentBuffers)(c))); err != nil {
		return err
	}
	return c.awaitRoom(false)
}

// TrySend sends the small message that encode appends, of at most so many bytes, if grpc-go carries the request with this context
// and has room. It never waits. Call it only between whole messages of the answer, and not at the same time as a write.
func TrySend(ctx context.Context, most int, encode func([]byte) ([]byte, error)) bool {
	c, ok := ctx.Value(callKey{}).(*call)
	if !ok || !c.begun || most > leastBuffer || !c.conn.unsent.tryAdd(c, leastBuffer) {
		return false
	}
	message := newBuffer(most)
	encoded, err := encode(*message)
	if err != nil || len(encoded) > most {
		(*sentBuffers)(c).Put(message)
		return false
	}
	*message = encoded
	c.stream.SendMsg(mem.NewBuffer(message, (*sentBuffers)(c))) // a failure ends the call
	return true
}

// keepsMuch reports whether a call that ended now would leave more in memory than its messages, until the client took those.
func (c *call) keepsMuch() bool {
	stopped := context.Cause(c.body.ctx)
	return stopped != nil && stopped != io.EOF || c.headerBytes > leastBuffer
}

func (c *call) awaitRoom(strict bool) error {
	if room := c.conn.unsent.awaitRoom(c, strict); room != nil {
		select {
		case <-room:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
	return nil
}

// sentBuffers is the pool to which grpc-go returns a call's messages once it has written them.
type sentBuffers call

func (*sentBuffers) Get(length int) *[]byte { return new(make([]byte, length)) }

func (s *sentBuffers) Put(buffer *[]byte) {
	s.conn.unsent.add((*call)(s), -cap(*buffer))
	buffers[bits.Len(uint(cap(*buffer)-1))].Put(buffer)
}

// buffers holds empty ones, by the logarithm of their capacity.
var buffers [bits.UintSize]sync.Pool

// leastBuffer is just over the size up to which grpc-go returns no buffer to its pool.
const leastBuffer = 2 << 10

func newBuffer(capacity int) *[]byte {
	size := bits.Len(uint(max(capacity, leastBuffer) - 1))
	if buffer, ok := buffers[size].Get().(*[]byte); ok {
		*buffer = (*buffer)[:0]
		return buffer
	}
	return new(make([]byte, 0, 1<<size))
}

// rawCodec sends messages that are encoded already.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{message.(mem.Buffer)}, nil
}

func (rawCodec) Unmarshal(mem.BufferSlice, any) error { return errors.ErrUnsupported }
