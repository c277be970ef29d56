package client

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fewCells is the most that a node takes for a small read.
	fewCells = 32
	// A node that refuses reads is sent askFactor times as many as it takes, and spareAsks more, in each throttleMemory.
	askFactor, spareAsks, throttleMemory = 1.5, 5, 500 * time.Millisecond
)

// readThrottle repeats an overloaded node's refusal, for no packet, to the reads that it would
// refuse anyway. This is client-side throttling as in Google's SRE book. Retries count as reads, so it is their budget too.
type readThrottle struct {
	last atomic.Pointer[Error] // nil while the node refuses nothing

	mu            sync.Mutex
	at            time.Time
	wanted, taken float64 // calls; both fade
}

// refusal returns nil if a call may be made. It counts as taken unless refused is called.
func (t *readThrottle) refusal(now time.Time) *Error {
	last := t.last.Load()
	if last == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	fade := math.Exp(-max(now.Sub(t.at), 0).Seconds() / throttleMemory.Seconds())
	t.at = now
	t.wanted = t.wanted*fade + 1
	t.taken *= fade
	if rand.Float64()*t.wanted > askFactor*t.taken+spareAsks {
		return last
	}
	if t.taken++; t.wanted-t.taken < 0.01 {
		t.last.Store(nil)
	}
	return nil
}

func (t *readThrottle) refused(why *Error, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	repeated := *why
	repeated.RetryAfter = max(why.RetryAfter, time.Second) // only a read that reached the node is tried again soon
	if t.last.Swap(&repeated) == nil {
		t.at, t.wanted, t.taken = now, 1, 0
	}
	t.taken = max(t.taken-1, 0)
}
