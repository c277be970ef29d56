package route

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// PartPatience is how long a wide read asks again for a part that an overloaded node has refused, where it doesn't wait for its caller's deadline.
	PartPatience = timing.Silence / 2
	// A node may owe as many parts as it has lately served in owedTime, and always leastOwed.
	owedTime, leastOwed = PartPatience / 2, 4
)

// Arrears counts the parts of wide reads that a node has refused, and that are being asked for again.
//
// A read of many cells needs many nodes, and one refusal would waste the work of all others. So a
// read that has begun is finished, and the excess is turned away before it begins: no new read
// starts while any of its nodes is Backlogged.
//
// The limit goes by the node's own rate. One refused call carries the parts of dozens of reads,
// and among many nodes some call is always being refused, so a fixed count would stop all wide
// reads of a large region. See journal/one-slow-node.md.
type Arrears struct {
	owed atomic.Int32

	mu     sync.Mutex
	served float64 // parts, fading with a time constant of owedTime
	at     time.Time
}

// Owe counts a refused part until settle is called.
func (a *Arrears) Owe() (settle func()) {
	a.owed.Add(1)
	return func() { a.owed.Add(-1) }
}

// Served counts a part that the node has answered.
func (a *Arrears) Served() { a.addServed(1) }

// Backlogged reports whether the node should be given no part of a new read.
func (a *Arrears) Backlogged() bool {
	owed := a.owed.Load()
	return owed >= leastOwed && float64(owed) >= a.addServed(0)
}

func (a *Arrears) addServed(parts float64) (sum float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.served = a.served*math.Exp(-now.Sub(a.at).Seconds()/owedTime.Seconds()) + parts
	a.at = now
	return a.served
}
