package control

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Two restores may start from the same bytes, so only the clock orders them. Strides can outrun it. The rule is therefore:
// no price is given under a zone term until a restore would pass that term. Old disks of a restored cluster go by the same clock, and so pass it too.
// See journal/restores-and-epochs.md.
//
// A term that an operator has carried over from wrong clocks may be years ahead. It is unpaced, and the next restore must be given it too.

// lead returns how long it takes until a restore would pass a term. A restore's order first waits for zone.TermEvery.
func lead(term zone.Term, now event.Millis) time.Duration {
	next := zone.RestoreTermAt(now + event.Millis(zone.TermEvery.Milliseconds()))
	if bandIsFull := next == zone.RestoreTermAt(now); bandIsFull || term < next+lease.LifeStride {
		return 0
	}
	return time.Duration(term-next-lease.LifeStride+1) * zone.TermEvery
}

// EpochWait returns how long after its last entry a log's zones may first be priced.
// A leap of the clocks pays for no term until it is confirmed: by senders, or by the operator who restored.
func EpochWait(log *ledger.State) time.Duration {
	table, commit := log.Ownership(), log.Closed()
	if table.Unpaced() {
		return 0
	}
	if leap := log.Leap(); event.Millis(leap.GetToMs()) > table.RestoredAt() {
		commit = max(commit-event.Millis(leap.ByMs), table.RestoredAt()+commit-event.Millis(leap.ToMs))
	}
	return lead(table.TopZoneTerm(), commit)
}

// LifeIsEarly reports whether a new life's terms would stop the prices of a twin that has run throughout, now or as it next takes over.
// The life then waits for the clock, but not for more than two strides: a longer lead comes of wrong clocks, and has stopped the prices already.
func (o *Ownership) LifeIsEarly(unclean bool) bool {
	zonesFollow := o.config.HasWitness || unclean || o.mustRenew() || o.leases.MustRenew()
	if !zonesFollow || o.twin.outage || o.leases.Unpaced() || o.twin.last.GetUnpaced() {
		return false
	}
	ahead := lead(o.nextFloor(0)+lease.BorrowRoom, o.Tip.Closed())
	return ahead > 0 && ahead <= time.Duration(2*lease.LifeStride)*zone.TermEvery
}

// hearRequest notes the floor that the twin asks for while both logs are dormant, and this log's top term before it records that.
func (o *Ownership) hearRequest(g *shardpb.Greeting, s Standing) {
	asked := zone.Term(g.Recovery.GetRequest().GetTermFloor())
	if s.Dormant && g.Terms.GetDormant() && asked == o.twin.ceiling && asked > max(o.leases.Top(), o.twin.floor) {
		o.twin.asked, o.twin.topThen = asked, o.leases.Top()
	}
}

// sharedFloor returns a floor that would do if both logs had asked at once, or zero if terms have risen by more than the twin's admission.
// A stride over the twin's floor would hold a restored cluster's prices up for half a minute.
func (o *Ownership) sharedFloor() zone.Term {
	if !o.twin.asked.Restored() || max(o.leases.Top(), o.twin.ceiling) > o.twin.asked+lease.RenewalSpread {
		return 0
	}
	return max(o.twin.asked, max(o.twin.topThen, o.leases.Proposed())+lease.LifeStride)
}

// clockTerm returns the least term from which a stride is counted, where no log has run throughout and the disks may be old.
func (o *Ownership) clockTerm(e *shardpb.Entry, stride zone.Term) zone.Term {
	if now := event.Millis(e.Closed); o.leases.Top().Restored() {
		return zone.RestoreTermAt(now) + lease.LifeStride - stride
	}
	return zone.TermAt(event.Millis(e.Closed))
}

// keepPace follows the twin's carried terms, and brings the rule back once the clock has caught up.
func (o *Ownership) keepPace(e *shardpb.Entry) {
	const beyondStrides = time.Hour // formats before 5 don't mark a carried term
	if at := o.twin.last.GetRestoredMs(); at > int64(o.leases.RestoredAt()) {
		o.change().RestoredMs = at
	}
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
