package route

import (
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// PartPatience is how long a wide read asks again for a part that an overloaded node has refused, where it doesn't wait for its caller's deadline.
	PartPatience = timing.Silence / 2
	// mostOwed is above one, or nodes that each refuse a few calls would between them stop every wide read.
	mostOwed = 4
)

// Arrears counts the parts of wide reads that a node has refused, and that are being asked for again.
//
// A read of many cells needs many nodes, and one refusal would waste the work of all others. So a read that has begun
// is finished, and the excess is turned away before it begins: no new one starts while any of its nodes is Backlogged.
type Arrears struct{ parts atomic.Int32 }

// Owe counts a part until settle is called.
func (a *Arrears) Owe() (settle func()) {
	a.parts.Add(1)
	return func() { a.parts.Add(-1) }
}

// Backlogged reports whether the node should be given no part of a new read.
func (a *Arrears) Backlogged() bool { return a.parts.Load() >= mostOwed }
