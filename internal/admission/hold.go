package admission

import (
	"sync"
	"time"
)

// The hold grows by one part in holdGrowth of the passing time, and each further connection takes holdPerConnection off.
const holdGrowth, holdPerConnection = 10, 20 * time.Millisecond

// heldRefusals keeps back the refusals of reads that each take a packet of their own. They leave in batches, as the node has time.
//
// Clients with a fixed number of connections ask again as soon as they are refused, so holding their refusals for long is
// free, and leaves the CPU to answers. Clients that come at their own pace open a connection for each read that is held,
// and are cheapest to refuse soon. So the hold grows for as long as the connections don't.
type heldRefusals struct {
	idle sync.Pool // of waiters

	mu          sync.Mutex
	open        bool // release is being called
	queue       lane
	hold        time.Duration
	connections int64 // the most in this overload
}

func (h *heldRefusals) observe(refusing bool, connections int64, period time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !refusing {
		h.connections = connections
		h.hold = 0
		return
	}
	h.hold += period/holdGrowth - time.Duration(max(connections-h.connections, 0))*holdPerConnection
	h.hold = min(max(h.hold, -briefHold), briefHold) // a negative hold is a pause before the next try
	h.connections = max(h.connections, connections)
}

// release lets the refusals leave that are due, as far as a budget allows, and returns their cost.
func (h *heldRefusals) release(limited bool, budget time.Duration) (cost time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open = limited
	for now := time.Now(); len(h.queue.waiters) > 0; cost += refusalCost {
		if age := now.Sub(h.queue.waiters[0].since); limited && age < longestHold && (age < h.hold || cost >= budget) {
			break
		}
		h.queue.pop().slot <- 0
	}
	return cost
}

// HoldRefusal returns when the refusal of a read may be written, in an overload.
func (c *Controller) HoldRefusal(arrived time.Time) {
	h := &c.held
	h.mu.Lock()
	if !h.open || time.Since(arrived) > briefHold {
		h.mu.Unlock()
		return
	}
	w, reused := h.idle.Get().(*waiter)
	if !reused {
		w = &waiter{slot: make(chan time.Duration, 1)}
	}
	w.since = arrived
	h.queue.waiters = append(h.queue.waiters, w)
	h.mu.Unlock()
	<-w.slot
	h.idle.Put(w)
}
