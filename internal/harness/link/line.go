package link

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	slabBytes = 256 << 10
	// A line holds at most 16 MiB, which is 400 MB/s at a round trip of 80 ms.
	maxSlabs  = 64
	maxChunks = 1024
	minRead   = 4 << 10 // a slab with less room than this is full
)

type slab [slabBytes]byte

var slabs = sync.Pool{New: func() any { return new(slab) }}

// chunk is what one read returned. Small ones share a slab.
type chunk struct {
	data  []byte
	due   time.Time
	frees *slab // set on the last chunk of a slab
	last  bool  // the sender has closed the stream, or died
}

// line delays one direction of one connection. Many chunks are in flight at
// once, so the delay doesn't limit the rate.
type line struct {
	delay  time.Duration
	gate   *gate
	chunks chan chunk
	inUse  chan struct{} // a token for each slab
}

func newLine(delay time.Duration, g *gate) *line {
	return &line{delay: delay, gate: g, chunks: make(chan chunk, maxChunks), inUse: make(chan struct{}, maxSlabs)}
}

// fill reads src to its end.
func (l *line) fill(ctx context.Context, src net.Conn) {
	for put(ctx, l.inUse, struct{}{}) {
		s := slabs.Get().(*slab)
		for room := s[:]; len(room) >= minRead; {
			n, err := src.Read(room)
			c := chunk{data: room[:n], due: time.Now().Add(l.delay), last: err != nil}
			if room = room[n:]; len(room) < minRead || c.last {
				c.frees = s
			}
			if !put(ctx, l.chunks, c) || c.last {
				return
			}
		}
	}
}

// drain writes each chunk to dst when it is due and the link is whole, and
// passes on the end of the stream in the same way.
func (l *line) drain(ctx context.Context, dst net.Conn) error {
	for {
		var c chunk
		select {
		case c = <-l.chunks:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !sleep(ctx, time.Until(c.due)) || !l.gate.pass(ctx, nil) || !l.gate.squeeze(ctx, len(c.data)) {
			return ctx.Err()
		}
		if _, err := dst.Write(c.data); err != nil {
			return err
		}
		if c.frees != nil {
			slabs.Put(c.frees)
			<-l.inUse
		}
		if c.last {
			return dst.(*net.TCPConn).CloseWrite()
		}
	}
}

func put[T any](ctx context.Context, ch chan<- T, v T) bool {
	select {
	case ch <- v:
		return true
	case <-ctx.Done():
		return false
	}
}
