package audit

import (
	"fmt"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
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
	floors map[event.Cell]floor
	owners map[cellEpoch]string
	quotes map[cellVersion]price.Quote
}

type sighted struct {
	replica.Publication
	owner string
}

// floor follows how far a cell's owner has priced it. What an owner had done a
// whole lease ago it has since reported in a renewal.
type floor struct {
	epoch            lease.Epoch
	at               time.Duration
	recent, reported event.Millis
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
	return &Prices{last: map[event.Cell]sighted{}, floors: map[event.Cell]floor{}, owners: map[cellEpoch]string{}, quotes: map[cellVersion]price.Quote{}}
}

// Saw judges what one life of a node gave out.
func (p *Prices) Saw(owner string, got replica.Publication) error {
	epoch := cellEpoch{got.Cell, got.Epoch}
	if known, ok := p.owners[epoch]; ok && known != owner {
		return fmt.Errorf("two owners: %s and %s published %v under epoch %#x", known, owner, got.Cell, got.Epoch)
	}
	p.owners[epoch] = owner
	return p.inOrder(owner, got)
}

// Repeated judges what a deputy gave out in the name of a node, whose lives' names begin with its own.
func (p *Prices) Repeated(deputy, publisher string, got replica.Publication) error {
	epoch := cellEpoch{got.Cell, got.Epoch}
	if known, ok := p.owners[epoch]; ok && !strings.HasPrefix(known, publisher+" ") {
		return fmt.Errorf("two owners: %s published %v under epoch %#x, but %s names %s", known, got.Cell, got.Epoch, deputy, publisher)
	}
	if known, ok := p.quotes[cellVersion{epoch, got.Version}]; ok && known != got.Quote {
		return fmt.Errorf("two values: %s repeated %+v as %+v under epoch %#x", deputy, known, got.Quote, got.Epoch)
	}
	return p.inOrder(deputy, got)
}

func (p *Prices) inOrder(owner string, got replica.Publication) error {
	epoch, last := cellEpoch{got.Cell, got.Epoch}, p.last[got.Cell]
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
	p.last[got.Cell], p.quotes[cellVersion{epoch, got.Version}] = sighted{got, owner}, got.Quote
	return nil
}

// CarriedOn fails an owner that has read less of its region's logs than an earlier
// one there had priced. reportedIn is how long an owner can publish without saying how far it is.
func (p *Prices) CarriedOn(owner string, got replica.Publication, read event.Millis, at, reportedIn time.Duration) error {
	const stepApart = 1200
	f := p.floors[got.Cell]
	switch {
	case p.Unordered || got.Epoch>>32 != f.epoch>>32:
		f = floor{got.Epoch, at, got.Stepped, 0}
	case read+stepApart < f.reported:
		return fmt.Errorf("price reset: %s published %v having read to %d, after it had been priced at %d", owner, got.Cell, read, f.reported)
	case got.Epoch != f.epoch:
		f = floor{got.Epoch, at, got.Stepped, f.reported}
	case at-f.at > reportedIn:
		f = floor{got.Epoch, at, got.Stepped, max(f.reported, f.recent)}
	}
	p.floors[got.Cell] = f
	return nil
}
