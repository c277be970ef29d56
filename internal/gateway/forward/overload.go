package forward

import (
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// overloadNews remembers when a peer last said that it was overloaded. Such a node
// delays most relayed reads and refuses few, so the asker would otherwise take it for one that is failing.
type overloadNews struct{ at atomic.Pointer[time.Time] }

// Note records that a peer is overloaded now.
func (n *overloadNews) Note() { n.at.Store(new(time.Now())) }

// Recent reports whether one was within the time that a read can take.
func (n *overloadNews) Recent() bool {
	at := n.at.Load()
	return at != nil && time.Since(*at) < timing.Stuck
}
