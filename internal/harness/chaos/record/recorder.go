package record

import (
	"sync"
	"time"
)

const (
	horizonEvery = 500 * time.Millisecond
	maxQueued    = 1 << 16
)

// A Recorder lines up entries from many goroutines for one consumer.
type Recorder struct {
	entries chan Entry
	done    chan struct{}

	mu          sync.Mutex
	open        map[*Call]struct{}
	lastHorizon Time
}

// NewRecorder calls consume with each entry in turn, until Close.
func NewRecorder(consume func(Entry)) *Recorder {
	r := &Recorder{entries: make(chan Entry, maxQueued), done: make(chan struct{}), open: map[*Call]struct{}{}}
	go func() {
		defer close(r.done)
		for entry := range r.entries {
			consume(entry)
		}
	}()
	return r
}

// Add records an entry that is not a call.
func (r *Recorder) Add(entry Entry) { r.entries <- entry }

// Begin stamps a call, before any of it is sent.
func (r *Recorder) Begin(call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.Start = Now()
	r.open[call] = struct{}{}
}

// End stamps and records a call, which must not change afterwards.
func (r *Recorder) End(call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.End = Now()
	delete(r.open, call)
	r.entries <- Entry{Call: call}
	if call.End.Sub(r.lastHorizon) < horizonEvery {
		return
	}
	r.lastHorizon = call.End
	horizon := call.End
	for open := range r.open {
		horizon = min(horizon, open.Start)
	}
	r.entries <- Entry{Horizon: horizon}
}

// Close returns once every entry has been consumed.
func (r *Recorder) Close() {
	close(r.entries)
	<-r.done
}
