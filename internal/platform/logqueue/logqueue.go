// Package logqueue keeps a server's log from blocking its work.
//
// Standard error is usually a pipe to a log collector, which all the nodes of a region may share.
// If the collector stalls, the pipe fills, and a write to it blocks. So lines go to a bounded
// queue that one goroutine writes out, and lines that don't fit are dropped and counted.
// Lines that matter more, such as the audit trail's, have a reserve that the others can't fill.
package logqueue

import (
	"errors"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes holds several thousand lines.
const maxQueuedBytes = 1 << 20

// maxReservedBytes holds tens of thousands.
const maxReservedBytes = 8 << 20

// Queue is a writer that never blocks. Each Write is kept or dropped as a whole.
type Queue struct {
	out io.Writer

	mu       sync.Mutex
	queued   []byte
	reserved int // the bytes of queued that count against the reserve
	dropped  uint64
	drained  chan struct{} // nil unless a goroutine is writing, which closes it when the queue is empty
}

// New returns a Queue in front of out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

// Write queues a line, or drops it if the queue is full.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queued)-q.reserved+len(line) > maxQueuedBytes {
		q.dropped++
		return len(line), nil
	}
	q.add(line)
	return len(line), nil
}

// Reserve returns a writer whose lines join the same queue, in order, but count only against the reserve.
// It returns an error for a line that doesn't fit.
func (q *Queue) Reserve() io.Writer { return reserve{q} }

type reserve struct{ q *Queue }

var errFull = errors.New("the log's reserve is full")

func (r reserve) Write(line []byte) (int, error) {
	r.q.mu.Lock()
	defer r.q.mu.Unlock()
	if r.q.reserved+len(line) > maxReservedBytes {
		return 0, errFull
	}
	r.q.reserved += len(line)
	r.q.add(line)
	return len(line), nil
}

func (q *Queue) add(line []byte) {
	q.queued = append(q.queued, line...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
}

func (q *Queue) drain() {
	for lines := q.take(); lines != nil; lines = q.take() {
		q.out.Write(lines) // there is nowhere to report an error
	}
}

// take empties the queue. If it was empty already, the caller must stop draining.
func (q *Queue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.queued
	q.queued, q.reserved = nil, 0
	if lines == nil {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// Dropped returns how many lines have been dropped.
func (q *Queue) Dropped() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dropped
}

// Flush waits until the queue has been written, but no longer than limit. Call it before exiting.
func (q *Queue) Flush(limit time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(limit):
	}
}
