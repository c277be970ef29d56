package audit

import (
	"fmt"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// Prices judges multipliers as they are read. A simulated read takes no time,
// so the order of the calls is the order in real time.
type Prices struct {
	// Unordered is set once an operator has taken over from a living region.
	// Epochs may then go back, but are still never shared.
	Unordered bool
	// EpochChanges counts the times that a cell was seen under a new epoch.
	EpochChanges int

	last   map[event.Cell]sighted
	owners map[cellEpoch]string
	quotes map[cellVersion]price.Quote
}

type sighted struct {
	replica.Publication
	owner string
}

type cellEpoch struct {
	cell  event.Cell
	epoch lease.Epoch
}

type cellVersion struct {
	cellEpoch
	version uint64
}

// NewPrices has seen nothing.
func NewPrices() *Prices {
	return &Prices{last: map[event.Cell]sighted{}, owners: map[cellEpoch]string{}, quotes: map[cellVersion]price.Quote{}}
}

// Saw judges what one life of a node gave out.
func (p *Prices) Saw(owner string, got replica.Publication) error {
	epoch, last := cellEpoch{got.Cell, got.Epoch}, p.last[got.Cell]
	if known, ok := p.owners[epoch]; ok && known != owner {
		return fmt.Errorf("two owners: %s and %s published %v under epoch %#x", known, owner, got.Cell, got.Epoch)
	}
	if known, ok := p.quotes[cellVersion{epoch, got.Version}]; ok && known.Value != got.Value {
		return fmt.Errorf("two values: %s published %+v and %+v under epoch %#x", owner, known, got.Quote, got.Epoch)
	}
	if !p.Unordered && (got.Epoch < last.Epoch || got.Epoch == last.Epoch && got.Version < last.Version) {
		return fmt.Errorf("went back: %s gave %v as (%#x, %d), after %s had given (%#x, %d)",
			owner, got.Cell, got.Epoch, got.Version, last.owner, last.Epoch, last.Version)
	}
	if last.Epoch != 0 && got.Epoch != last.Epoch {
		p.EpochChanges++
	}
	p.last[got.Cell], p.owners[epoch], p.quotes[cellVersion{epoch, got.Version}] = sighted{got, owner}, owner, got.Quote
	return nil
}
