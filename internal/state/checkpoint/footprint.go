package checkpoint

import (
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Footprint is what a running range takes of its node's memory.
type Footprint struct{ Cells, Bytes int64 }

// Footprints holds the latest Footprint of each range. Any goroutine may use it. In the zero value all ranges are empty.
type Footprints struct {
	mu      sync.Mutex
	byRange map[event.Range]Footprint
}

// Get returns a range's Footprint.
func (f *Footprints) Get(id event.Range) Footprint {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byRange[id]
}

// Set records a range's Footprint.
func (f *Footprints) Set(id event.Range, size Footprint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byRange == nil {
		f.byRange = map[event.Range]Footprint{}
	}
	f.byRange[id] = size
}
