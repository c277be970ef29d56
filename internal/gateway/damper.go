package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Requests that are refused as overloaded, or while their ranges load, may use about one part in refusalShare of the CPU.
	refusalShare = 10
	// What a body costs to read and parse, roughly, by the byte.
	refusalCostPerByte = 2 * time.Nanosecond
	// longestRefusal is how long after its arrival a refusal leaves at the latest:
	// short of Retry-After, and of when the client library would ask another node.
	longestRefusal = 800 * time.Millisecond
	// With more than crowdPerCore requests in flight, one connection is taken in each acceptGap.
	crowdPerCore, acceptGap = 1024, 50 * time.Millisecond
)

// damper spaces out refusals. A few leave at once. But a client that ignores
// Retry-After comes back as soon as it is answered, and refusing it quickly
// would only have the node spend all its time refusing.
type damper struct {
	cores    int
	inFlight atomic.Int64 // requests of the kinds that take turns

	mu   sync.Mutex
	free time.Time // when the refusals so far will have been paid for
}

// delay returns how long to hold the refusal of a request that came at start.
func (d *damper) delay(bodyBytes int, start, now time.Time) time.Duration {
	cost := turnOverhead + time.Duration(bodyBytes)*refusalCostPerByte
	d.mu.Lock()
	defer d.mu.Unlock()
	owed := max(d.free.Sub(now), 0)
	d.free = now.Add(min(owed+cost*refusalShare/time.Duration(d.cores), longestRefusal))
	return min(owed, longestRefusal-now.Sub(start))
}

// paceAccepting runs in the server's accept loop. Holding refusals doesn't slow a
// client that opens another connection instead of waiting, but this does: its
// connections wait in the kernel, where they cost the node nothing.
func (d *damper) paceAccepting() {
	if d.inFlight.Load() > int64(crowdPerCore*d.cores) {
		time.Sleep(acceptGap)
	}
}
