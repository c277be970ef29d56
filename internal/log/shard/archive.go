package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings/register"
	"github.com/twinsurge/twinsurge/internal/settings/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// archiving is a leader's part in keeping the caps and policies that prices still name.
type archiving struct {
	archivist *register.Archivist
	censusDue time.Duration
	wanted    *registerpb.Names // for the next receipt
}

// lending answers the twin's Receipt.wanted, with one answer on its way at a time.
type lending struct {
	wanted  *registerpb.Names
	through event.Millis // of the shipment with the last answer
}

// next returns what to add to a shipment that ends at a commit time.
func (n *lending) next(archive *register.Archive, acked, through event.Millis) []*registerpb.Archived {
	wanted := n.wanted
	if n.wanted = nil; wanted == nil || acked < n.through {
		return nil
	}
	n.through = through
	return archive.Find(wanted, maxShipmentBytes)
}

// tendArchive acts on the last census of the ranges, and begins the next.
func (l *leader) tendArchive() {
	if l.env.Uptime() < l.censusDue {
		return
	}
	if l.censusDue = l.env.Uptime() + timing.Housekeeping; !l.open() || !l.ledger.register.Overflowed() {
		return
	}
	if evicted := l.archivist.Sweep(max(l.ledger.closed, l.ledger.twinClosed), l.ledger.twinSaw); evicted > 0 {
		l.env.Logger().Error("the archive of earlier caps and policies is over its limit; forgetting some that prices may name", "records", evicted)
	}
	if l.ledger.levelWithTwin() { // or the backlog will bring them
		l.wanted = l.archivist.Missing(l.ledger.register)
	}
	census := l.archivist.BeginCensus(l.env.Rand().Uint64())
	for _, member := range l.view.Local.Members {
		l.env.Send(l.env.Self().Sibling(actor.Prices, 0).At(member.Name), census)
	}
}
