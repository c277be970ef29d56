package control

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Two restores may start from the same bytes, so only the clock orders them. Strides can outrun it. The rule is therefore:
// no price is given under a zone term until a restore would pass that term. See journal/restores-and-epochs.md.
//
// A term that an operator has carried over from wrong clocks may be years ahead. It is unpaced, and the next restore must be given it too.

// lead returns how long it takes until a restore would pass a term. A restore's order first waits for zone.TermEvery.
func lead(term zone.Term, now event.Millis) time.Duration {
	next := zone.RestoreTermAt(now + event.Millis(zone.TermEvery.Milliseconds()))
	if bandIsFull := next == zone.RestoreTermAt(now); bandIsFull || term < next+lease.LifeStride {
		return 0
	}
	return time.Duration((term-next-lease.LifeStride)/zone.RestorePace+1) * zone.TermEvery
}

// EpochWait returns how long after a commit time a log's zones may first be priced.
func EpochWait(table *lease.Table, commit event.Millis) time.Duration {
	if table.Unpaced() {
		return 0
	}
	return lead(table.TopZoneTerm(), commit)
}

// keepPace follows the twin's carried terms, and brings the rule back once the clock has caught up.
func (o *Ownership) keepPace(e *shardpb.Entry) {
	const beyondStrides = time.Hour // formats before 5 don't mark a carried term
	ahead := lead(max(o.leases.Top(), o.twin.ceiling), event.Millis(e.Closed))
	if unpaced := ahead > beyondStrides || ahead > 0 && (o.leases.Unpaced() || o.twin.last.GetUnpaced()); unpaced != o.leases.Unpaced() {
		o.change().Unpaced = new(unpaced)
	}
}

// carried returns the term that an order is to pass.
func (o *Ownership) carried(e *shardpb.Entry, order *shardpb.Order) zone.Term {
	after := min(zone.Term(order.GetAfterTerm()), zone.MaxCarried)
	if lead(after, event.Millis(e.Closed)) > timing.Restart { // a shorter lead is waited out
		o.change().Unpaced = new(true)
	}
	return after
}
