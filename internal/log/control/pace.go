package control

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Two restores, or two starts on a copy of the disks, may begin with the same bytes, so only the clock orders them. Strides can outrun it. The rule is therefore:
// no price is given under a zone term until those would pass that term.
// See journal/restores-and-epochs.md.
//
// A term that an operator has carried over from wrong clocks may be years ahead. It is unpaced, and the next restore must be given it too.

// longestLead is as far as orders and restarts take the terms past right clocks.
const longestLead = time.Duration(2*lease.LifeStride) * zone.TermEvery

// longestDispute is how far past its log's time a floor may follow a clock. A stride and two renewals on top stay within longestLead.
const longestDispute = time.Duration(lease.LifeStride-2*lease.RenewalSpread) * zone.TermEvery

// paidFor returns the term at which disks of any age would begin at a time, in the band of another term.
func paidFor(band zone.Term, now event.Millis) zone.Term {
	if band.Restored() {
		return zone.RestoreTermAt(now) + lease.LifeStride
	}
	return zone.TermAt(now)
}

// ticks is false if a time lies outside the years that a term's band can count.
func ticks(band zone.Term, now event.Millis) bool {
	return paidFor(band, now+ledger.Millis(zone.TermEvery)) > paidFor(band, now)
}

// lead returns how long it takes until a restore, or old disks, would pass a term.
// Two terms go by before either opens: it needs an election, and then waits for over zone.TermEvery.
func lead(term zone.Term, now event.Millis) time.Duration {
	if paid := paidFor(term, now) + 1; term > paid && ticks(term, now) {
		return time.Duration(term-paid) * zone.TermEvery
	}
	return 0
}

// ConfirmedTime returns a commit time less the leap of the clocks that is in doubt at it. The operator who restored has confirmed what came before that.
func ConfirmedTime(commit event.Millis, leap *leasepb.Leap, restored event.Millis) event.Millis {
	if event.Millis(leap.GetToMs()) <= restored {
		return commit
	}
	return max(commit-event.Millis(leap.ByMs), restored+commit-event.Millis(leap.ToMs))
}

// EpochWait returns how long after its last entry a log's zones may first be priced.
// In the restores' band a leap pays for no term until it is confirmed, or it could spoil the restore that cures it.
func EpochWait(log *ledger.State) time.Duration {
	table, commit := log.Ownership(), log.Closed()
	if table.Unpaced() {
		return 0
	}
	if table.Top().Restored() {
		commit = ConfirmedTime(commit, log.Leap(), table.RestoredAt())
	}
	return lead(table.TopZoneTerm(), commit)
}

// early reports whether a raise to a term had better wait for the clock than stop the prices that are being given.
func (o *Ownership) early(term zone.Term) bool {
	ahead := lead(term, o.Tip.Closed())
	return !o.unpaced() && ahead > 0 && ahead <= longestLead
}

// LifeIsEarly reports whether a new life's terms would stop the prices of a twin that has run throughout, now or as it next takes over.
//
// Where no log has run throughout, it reports whether the log trails latest, the later of the regions' clocks, by more than a floor may follow.
// If that clock is right, a lower floor may lie below lost epochs. If it is wrong, no old disks would pass its floor.
func (o *Ownership) LifeIsEarly(latest event.Millis, unclean bool) bool {
	if o.twin.outage {
		return latest-o.Tip.Closed() > ledger.Millis(longestDispute)
	}
	return o.zonesFollow(unclean) && o.early(o.nextFloor(0)+lease.BorrowRoom)
}

// zonesFollow reports whether zone terms may rise to a new life's floor with no operator's order.
func (o *Ownership) zonesFollow(unclean bool) bool {
	return o.config.HasWitness || unclean || o.mustRenew() || o.leases.MustRenew()
}

// orderIsEarly reports whether a takeover or a rebuild would stop the prices of this region's own zones.
func (o *Ownership) orderIsEarly(order *shardpb.Order, s Standing) bool {
	switch top := o.leases.Top(); {
	case o.afterOutage(s):
		return false
	case order.GetTakeOver():
		return top != o.leases.Forced() && o.early(top+lease.TakeoverStride+1)
	default:
		return order.GetRebuildTwin() && o.early(o.nextFloor(0)+lease.RenewalSpread)
	}
}

// hearRequest notes the floor that the twin asks for while both logs are dormant, and this log's top term before it records that.
func (o *Ownership) hearRequest(g *shardpb.Greeting, s Standing) {
	asked := zone.Term(g.Recovery.GetRequest().GetTermFloor())
	if s.Dormant && g.Terms.GetDormant() && asked == o.twin.ceiling && asked > max(o.leases.Top(), o.twin.floor) {
		o.twin.asked, o.twin.topThen = asked, o.leases.Top()
	}
}

func (o *Ownership) unpaced() bool { return o.leases.Unpaced() || o.twin.last.GetUnpaced() }

// floorAfterOutage returns a new life's floor where no log has run throughout. While the rule holds, the clock has passed every
// term that was priced, also in entries that are lost. So no stride is needed, and restarts use no more terms than they take seconds.
// That takes a right clock, and commit time keeps to the slower region's. So the floor goes by the later one, and prices wait until the log is there.
func (o *Ownership) floorAfterOutage(e *shardpb.Entry, unclean bool) zone.Term {
	now, known := event.Millis(e.Closed), o.ceiling()
	floor := o.clockTerm(min(max(now, o.latest), now+ledger.Millis(longestDispute)), 0)
	if unclean || o.unpaced() || !ticks(known, now) || lead(known, now) > longestLead {
		return max(floor, o.nextFloor(0))
	}
	if o.twin.asked != 0 && max(o.leases.Top(), o.twin.ceiling) <= o.twin.asked+lease.RenewalSpread {
		return max(floor, o.twin.asked, max(o.twin.topThen, o.leases.Proposed())+1) // as if both logs had asked at once
	}
	return max(floor, known+1)
}

// clockTerm returns the least term from which a stride is counted, where no log has run throughout and the disks may be old.
func (o *Ownership) clockTerm(now event.Millis, stride zone.Term) zone.Term {
	return max(paidFor(o.leases.Top(), now), stride) - stride
}

// keepPace follows the twin's carried terms, and brings the rule back once the clock has caught up.
func (o *Ownership) keepPace(e *shardpb.Entry) {
	if at := o.twin.last.GetRestoredMs(); at > int64(o.leases.RestoredAt()) {
		o.change().RestoredMs = at
	}
	top, waitedOut := max(o.leases.Top(), o.twin.ceiling), longestLead
	if top.Restored() {
		waitedOut = time.Hour // formats before 5 don't mark a carried term
	}
	ahead := lead(top, event.Millis(e.Closed))
	if unpaced := ahead > waitedOut || ahead > 0 && o.unpaced(); unpaced != o.leases.Unpaced() {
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
