// Package lease decides which node may publish each range's multipliers.
package lease

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Epoch orders a cell's owners: the zone's region term, then the range's
// publisher term.
type Epoch uint64

// Candidacy tells the lease actor which ranges this node could publish: those
// that are loaded and level with the log. The state actor sends it on every
// change and at least once a second. Each names a load of the range by a
// number that is new whenever its prices were started afresh, so that one
// epoch never spans two runs of version numbers.
type Candidacy map[event.Range]uint64

// Right is this node's standing for one cell at one moment.
type Right struct {
	Owner event.Region // the region that prices the cell, as far as this node knows
	Epoch Epoch        // zero unless this node may publish the cell now
}

// Holder is the actor that gets and renews this node's leases.
type Holder struct{}

// NewHolder starts with no leases.
func NewHolder(env actor.Env, cluster *settings.Cluster) *Holder { return &Holder{} }

// Receive implements actor.Actor.
func (h *Holder) Receive(from actor.Addr, msg any) {}

// Right may be called from any goroutine. It is the fence: call it before
// reading a price and again after, and send the price only if both calls gave
// the same non-zero Epoch.
func (h *Holder) Right(r event.Range, load uint64, zone event.Cell) Right { return Right{} }

// Term returns the publisher term under which this node holds r now, or zero.
// It may be called from any goroutine.
func (h *Holder) Term(r event.Range, load uint64) uint64 { return 0 }

// Changes counts the times that any Right may have changed other than by a
// lease running out. It may be called from any goroutine.
func (h *Holder) Changes() uint64 { return 0 }
