// Package tally counts messages by kind, for the metrics.
package tally

import (
	"maps"
	"sync"
)

// maxKinds bounds a Tally, since a peer chooses what it sends. Further kinds are counted as "other".
const maxKinds = 128

// Tally may be used from any goroutine. Its zero value is empty, and a nil Tally counts nothing.
type Tally struct {
	mu     sync.Mutex
	counts map[string]uint64
}

// Add counts one of a kind.
func (t *Tally) Add(kind string) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]uint64{}
	}
	if len(t.counts) >= maxKinds && t.counts[kind] == 0 {
		kind = "other"
	}
	t.counts[kind]++
}

// Counts returns a copy of the counts.
func (t *Tally) Counts() map[string]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}
