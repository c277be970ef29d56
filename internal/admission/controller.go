// Package admission decides whose work a node does when it can't do everyone's.
//
// Each thing that can run out is shared among clients, and the one that has had the
// most of it is the one that waits or is refused. Time is shared by a [Fair], of which
// a node's [Queue] and each log shard's throttle have one, and room by a [Budget].
// Nothing is refused on a node that keeps up. journal/admission.md has the reasons.
package admission

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// The node is starved if a goroutine waits starvedWait to run, in starvedSamples in a row. One stall is not that.
	starvedWait, starvedSamples = 40 * time.Millisecond, 2
	// leastWindow requests may always be in progress.
	leastWindow = 32
	// The window gives modestFactor shares to a client that another has outdone over about arrivalMemory requests.
	modestFactor, arrivalMemory = 16, 1000
	// In that comparison, bytesPerRequest of memory count as one more request.
	bytesPerRequest = 64 << 10

	// Requests that end in a refusal may use about one part in refusalShare of the CPU.
	refusalShare = 20
	// handshakeCost is about twice what the server of a TLS handshake computes.
	handshakeCost = time.Millisecond
	// What a body costs to read, roughly, by the byte.
	costPerByte = 2 * time.Nanosecond
	// longestHold is how long after its arrival a refusal leaves at the latest. Only a flow with
	// hundreds of refusals at once gets near it, and each of its connections then asks no more often than that.
	longestHold = timing.Fresh
	// longestBan is how long a flow that holding hasn't slowed is refused unheard.
	longestBan = 50 * time.Millisecond
)

// Flow is one client's requests of one priority.
type Flow struct {
	Client   Client
	Priority Priority
}

// Controller is a node's admission control. A request enters, holds Memory, and computes while it has a Permit.
type Controller struct {
	Memory *Budget
	CPU    *Queue
	// Background is for reads that go to the disk. One cell of those can compute for a
	// second, so they have slots of their own, which leave half of the cores alone, and more while others wait.
	Background *Queue
	Refusals   Refusals

	cores int

	mu              sync.Mutex
	inside          map[Flow]int   // requests in progress
	total           int            // their sum
	window          int            // how many there may be; zero for any number
	arrivals        Fair[struct{}] // each by its flow's load; counted only while there is a window
	backgroundSlots int
	starved         int // samples in a row
	debts           map[Flow]debt
}

// debt is what a flow owes for requests that were refused.
type debt struct {
	paidAt time.Time
	cause  *refusal.Error // the last refusal that came after work was done
}

// New returns the controller of a node with so many cores, and bytes for its requests.
func New(cores int, bytes int64) *Controller {
	// The spare slot keeps one permit that waits for a lock from stopping a small node.
	return &Controller{Memory: NewBudget("request memory", bytes), CPU: NewQueue("CPU", cores+1),
		Background: NewQueue("CPU for past windows", max(cores/2, 1)), backgroundSlots: max(cores/2, 1),
		cores: cores, inside: map[Flow]int{}, debts: map[Flow]debt{}}
}

// Enter lets a request in, before its body is read. Unless it refuses, call Leave.
func (c *Controller) Enter(f Flow, now time.Time) *refusal.Error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d, owes := c.debts[f]; owes && d.cause != nil && d.paidAt.Sub(now) > longestHold {
		return d.cause
	}
	if c.window > 0 && !c.fits(f) {
		return refusal.Exhausted("CPU", "this node is starved of CPU, and %v has more than its share of the requests in progress: wait a moment and send it again", f.Client)
	}
	c.inside[f]++
	c.total++
	return nil
}

// fits reports whether there is room in the window, or else in the flow's share of it.
func (c *Controller) fits(f Flow) bool {
	c.arrivals.Charge(f.Client, 1+c.load(f), int64(arrivalMemory*c.window))
	window := c.window
	if c.arrivals.Modest(f.Client) {
		window *= modestFactor
	}
	return c.total < window || c.inside[f]*len(c.inside) < window
}

// load is how much a flow has in progress. A few large requests can be more work than many small ones.
func (c *Controller) load(f Flow) int64 {
	return int64(c.inside[f]) + c.Memory.heldBy(f.Client)/bytesPerRequest
}

// Handshake waits for a permit to compute a TLS handshake, and returns once it has begun. A few
// thousand at once would stop the node for seconds. The library doesn't say when that work is done,
// so the permit ends by a timer, which is as late as the node is busy.
func (c *Controller) Handshake(from Client) {
	permit := c.CPU.Resume(from)
	time.AfterFunc(handshakeCost, func() { permit.End() })
}

// Leave ends what Enter began.
func (c *Controller) Leave(f Flow) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total--
	if c.inside[f]--; c.inside[f] == 0 {
		delete(c.inside, f)
	}
}

// Observe takes the controller's one signal, ten times a second: how long a goroutine
// had to wait to run. It halves the window of requests in progress while the node is
// starved, and otherwise widens it until it is out of sight. Background work gives way first, and comes back last.
//
// The queue sees only what requests compute under their permits. Once logs lose their
// leaders, most of the cost is outside those: each request goes from peer to peer for
// seconds, over connections that time out and are dialled again. That keeps the logs
// from being heard, and so the outage would last as long as clients keep coming.
func (c *Controller) Observe(delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.starved++; delay < starvedWait {
		c.starved = 0
	}
	switch {
	case c.starved >= starvedSamples && c.window == 0:
		c.window, c.arrivals = max(c.total/2, leastWindow), Fair[struct{}]{}
		for f, n := range c.inside { // as if their arrivals had been counted
			c.arrivals.Charge(f.Client, int64(n)*(1+c.load(f))/2, math.MaxInt64)
		}
	case c.starved >= starvedSamples:
		c.window = max(min(c.total, c.window)/2, leastWindow)
	case c.starved > 0:
	case c.window > 4*max(c.total, leastWindow):
		c.window = 0
	default:
		c.window += c.window / 16
	}
	if c.starved > 0 {
		c.backgroundSlots = max(c.backgroundSlots/2, 1)
	} else if c.window == 0 && c.backgroundSlots < c.cores/2 {
		c.backgroundSlots++
	}
	c.Background.resize(c.backgroundSlots)
	now := time.Now()
	maps.DeleteFunc(c.debts, func(_ Flow, d debt) bool { return d.paidAt.Before(now) })
}

// Starved reports whether the window is being narrowed. Work that can wait should then.
func (c *Controller) Starved() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.starved >= starvedSamples
}

// Waste is what a refused request has cost.
type Waste struct {
	Arrived   time.Time
	BodyBytes int
	Computed  time.Duration // under its permits
}

// Refuse charges a flow for a request that ends in a refusal, and returns how long to hold the answer.
//
// A few refusals leave at once. But a client that ignores Retry-After comes back as
// soon as it is answered, and refusing it quickly would have the node do nothing else.
// One that doesn't even wait for answers runs up more debt than holding can collect.
// If its requests get as far as a log that refuses them, Enter then repeats that refusal.
func (c *Controller) Refuse(f Flow, why *refusal.Error, w Waste, now time.Time) (hold time.Duration) {
	c.Refusals.Count(f.Client, why.Resource, now)
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.debts[f]
	owed, most := max(d.paidAt.Sub(now), 0), longestHold
	if w.Computed > 0 && f.Priority == Write {
		d.cause, most = why, longestHold+longestBan
	}
	cost := max(w.Computed, requestCost) + time.Duration(w.BodyBytes)*costPerByte
	debtors := time.Duration(max(len(c.debts), 1))
	d.paidAt = now.Add(max(owed, min(owed+cost*refusalShare*debtors/time.Duration(c.cores), most)))
	c.debts[f] = d
	return min(owed, longestHold-now.Sub(w.Arrived))
}
