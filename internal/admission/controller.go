// Package admission decides whose work a node does when it can't do everyone's.
//
// Each thing that can run out is shared among clients, and the one that has had the
// most of it is the one that waits or is refused. Time is shared by a [Fair], of which
// a node's [Queue], its pacers and each log shard's throttle have one, and room by a [Budget].
// Nothing is refused on a node that keeps up. journal/admission.md has the reasons.
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// Requests that end in a refusal may use about one part in refusalShare of the CPU.
	refusalShare = 20
	// A read that is shed is charged little, as it has usually waited already.
	shedReadCost = 2 * time.Microsecond
	// handshakeCost is about twice what the server of a TLS handshake computes.
	handshakeCost = time.Millisecond
	// What a body costs to read, roughly, by the byte.
	costPerByte = 2 * time.Nanosecond
	// longestHold is how long after its arrival a refusal leaves at the latest. Only a flow with
	// hundreds of refusals at once gets near it, and each of its connections then asks no more often than that.
	// A client that gave up first, as many do after a second, would come back on a new connection.
	// So a flow that has hung up on a refusal is held for briefHold at most.
	longestHold, briefHold = timing.Silence * 3 / 4, timing.Silence / 4
)

// Flow is one client's requests of one priority.
type Flow struct {
	Client   Client
	Priority Priority
}

// Controller is a node's admission control. A request is admitted, holds Memory, and computes while it has a Permit.
//
// In an overload the logs and the feed come first, as requests compute only under permits. Then
// come writes, single reads and large ones, since Admit paces reads, and last whatever heeds Overloaded.
type Controller struct {
	Memory *Budget
	CPU    *Queue
	// Background is for reads that go to the disk. One cell of those can compute for a
	// second, so they have slots of their own, which leave half of the cores alone, and more while others wait.
	Background *Queue
	Refusals   Refusals
	// Sensors may be replaced before the first request or sample.
	Sensors Sensors

	cores         int
	reads, writes pacer
	commits       commits
	overloaded    atomic.Bool
	turning       atomic.Bool // a probe is out

	mu    sync.Mutex
	debts map[Flow]debt

	// These follow the samples.
	sampledAt       time.Time
	sampledWrites   usage
	used            float64 // cores, over settling
	full, lagging   bool
	delay           time.Duration // see delaySamples
	starved         int           // samples in a row
	copedFor        time.Duration
	backgroundSlots int
	connections     int64
	writeLimit      writeLimit

	// These follow the turns. The times are of the last turn, and of the last in which reads were waiting, reads were refused, and events were behind.
	turnedAt, queuedAt, refusedAt, behindAt time.Time
	dueAt                                   time.Time // of the next turn, if the last one asked for it
	readLimit                               float64
}

// debt is what a flow owes for requests that were refused.
type debt struct {
	paidAt  time.Time
	hangsUp bool
}

// New returns the controller of a node with so many cores, and bytes for its requests.
func New(cores int, bytes int64) *Controller {
	// The spare slot keeps one permit that waits for a lock from stopping a small node.
	c := &Controller{Memory: NewBudget("request memory", bytes), CPU: NewQueue("CPU", cores+1),
		Background: NewQueue("CPU for past windows", max(cores/2, 1)), backgroundSlots: max(cores/2, 1),
		Sensors: noSensors, cores: cores, writeLimit: writeLimit{cores: float64(cores)}, sampledAt: time.Now(), debts: map[Flow]debt{}}
	c.reads.refill, c.writes.refill = c.askForTurn, c.askForTurn
	c.reads.pace(c.readAllowance(c.sampledAt, 0))
	return c
}

var (
	// ErrTooManyReads refuses a read that is shed.
	ErrTooManyReads  = refusal.Exhausted("CPU", "this node has more reads than it has CPU for, and this client has had its share: wait a moment and ask again")
	errTooManyWrites = refusal.Exhausted("CPU", "this node has more writes than it has CPU for, and this client has had its share: wait a moment and send them again")
)

// Paced reports whether a refusal is Admit's.
func Paced(why *refusal.Error) bool { return why == ErrTooManyReads || why == errTooManyWrites }

func (c *Controller) pacerOf(f Flow) *pacer {
	if f.Priority == Write {
		return &c.writes
	}
	return &c.reads
}

// Admit lets a request start. Call it before anything is spent on the request. It waits only on a busy node, and never for long.
// The cost is the CPU that the request is likely to take beyond what any does.
func (c *Controller) Admit(ctx context.Context, f Flow, cost time.Duration) *refusal.Error {
	switch {
	case c.pacerOf(f).await(ctx, f, requestCost+cost):
		return nil
	case f.Priority == Write:
		return errTooManyWrites
	}
	return ErrTooManyReads
}

// Charge tells of more work that an admitted request is about to cause.
func (c *Controller) Charge(f Flow, cost time.Duration) { c.pacerOf(f).charge(f, cost) }

// Waste tells that an admitted request, which was charged so much, has been refused further on as overloaded.
func (c *Controller) Waste(f Flow, charged time.Duration) {
	c.pacerOf(f).wasted.Add(int64(requestCost + charged))
}

// Handshake waits for a permit to compute a TLS handshake, and returns once it has begun. A few
// thousand at once would stop the node for seconds. The library doesn't say when that work is done,
// so the permit ends by a timer, which is as late as the node is busy.
func (c *Controller) Handshake(from Client) {
	permit := c.CPU.Resume(from)
	time.AfterFunc(handshakeCost, func() { permit.End() })
}

// Cost is what a refused request has cost.
type Cost struct {
	Arrived   time.Time
	BodyBytes int
	Computed  time.Duration // under its permits
}

// Refuse charges a flow for a request that ends in a refusal, and returns how long to hold the answer.
//
// A few refusals leave at once. But a client that ignores Retry-After comes back as
// soon as it is answered, and refusing it quickly would have the node do nothing else.
func (c *Controller) Refuse(f Flow, why *refusal.Error, w Cost, now time.Time) (hold time.Duration) {
	c.Refusals.Count(f.Client, why.Resource, now)
	c.mu.Lock()
	defer c.mu.Unlock()
	d, longest := c.debts[f], longestHold
	if d.hangsUp {
		longest = briefHold
	}
	owed := max(d.paidAt.Sub(now), 0)
	cost := max(w.Computed, requestCost) + time.Duration(w.BodyBytes)*costPerByte
	if f.Priority != Write && why.Reason == refusal.Overloaded {
		cost = shedReadCost + time.Duration(w.BodyBytes)*costPerByte
	}
	debtors := time.Duration(max(len(c.debts), 1))
	d.paidAt = now.Add(min(owed+cost*refusalShare*debtors/time.Duration(c.cores), longest))
	c.debts[f] = d
	return min(owed, longest-now.Sub(w.Arrived))
}

// HungUp tells that a client left while its refusal was being held.
func (c *Controller) HungUp(f Flow) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d, owes := c.debts[f]; owes {
		d.hangsUp = true
		c.debts[f] = d
	}
}
