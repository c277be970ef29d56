package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// MaxOrders is how many orders a leader remembers.
const MaxOrders = 64

// Orders is the operators' commands that a leader has taken on, oldest first.
//
// Invariant: an order is carried out in one entry at most (asserted), and is reported done only once that entry is committed.
type Orders []*Order

// Order is a command and its progress.
type Order struct {
	*shardpb.Order
	Came       time.Duration
	proposedAt event.Millis // the commit time of its entry, or zero
	committed  bool
	answered   bool // see RememberAnswer
}

// Add takes an order on.
func (all *Orders) Add(msg *shardpb.Order, now time.Duration) {
	*all = append((*all)[max(len(*all)-MaxOrders, 0):], &Order{Order: msg, Came: now})
}

// Find returns the order with an ID, or nil.
func (all Orders) Find(id uint64) *Order {
	if i := slices.IndexFunc(all, func(o *Order) bool { return o.Id == id }); i >= 0 {
		return all[i]
	}
	return nil
}

// Waiting reports whether the order is in no entry yet.
func (o *Order) Waiting() bool { return o.proposedAt == 0 }

// Propose notes the entry that carries the order out.
func (o *Order) Propose(e *shardpb.Entry) {
	if !o.Waiting() {
		panic("control: an order is carried out twice")
	}
	o.proposedAt = event.Millis(e.Closed)
}

// Committed takes each committed entry.
func (all Orders) Committed(e *shardpb.Entry) {
	for _, o := range all {
		o.committed = o.committed || !o.Waiting() && o.proposedAt == event.Millis(e.Closed)
	}
}

// keyOf is the same for every try of a guarded order, as those keep the time of their first status.
func keyOf(order *shardpb.Order) uint64 {
	return xxhash.Sum64String(fmt.Sprint(order.Guard.GetReadMs(), order.GetTakeOver(), order.GetResumePricing(), order.GetRebuildTwin() || order.GetCheckGuard(),
		order.GetAfterTerm(), order.LatestDisks, order.WitnessStopped, order.GiveUp))
}

// Remember notes in the next entry that it carries an order out.
func (o *Ownership) Remember(order *shardpb.Order) {
	if order.Guard != nil && order.GetAbandon() == nil {
		o.change().Obeyed = append(o.change().Obeyed, keyOf(order))
	}
}

// RememberAnswer notes a takeover or a resume a second time, in the entry from which on it may be Done. Until then another leader may need it again.
func (o *Ownership) RememberAnswer(order *Order, e *shardpb.Entry) {
	if order.Guard != nil && unmutes(order) && !order.Waiting() && !order.answered && event.Millis(e.Closed) > order.proposedAt+timing.Lagging {
		order.answered = true
		o.change().Obeyed = append(o.change().Obeyed, ^keyOf(order.Order))
	}
}

// Answered reports whether RememberAnswer has noted an order, which must then never be carried out again.
func (o *Ownership) Answered(order *shardpb.Order) bool {
	_, found := o.Applied.Ownership().Obeyed(^keyOf(order))
	return found
}

func unmutes(order *Order) bool { return order.GetTakeOver() || order.GetResumePricing() }

// Recall returns the term with which a guarded order was answered, if it has been carried out.
func (o *Ownership) Recall(order *shardpb.Order) (_ zone.Term, found bool) {
	return o.Applied.Ownership().Obeyed(keyOf(order))
}

// Objection returns why the zones' terms don't allow an order, or "".
func (o *Ownership) Objection(order *shardpb.Order, s Standing) string {
	switch _, takesOver := order.What.(*shardpb.Order_TakeOver); {
	case takesOver && order.AfterTerm == nil && o.afterOutage(s):
		return NeedsAfter
	case takesOver && o.heedsWitness(order):
		return o.witnessObjection(s)
	case finished(order, o.leases) && o.leases.Keeps(event.Cell(order.GetHandOver())):
		return Overtaken
	}
	return ""
}

// Ripe holds a zone back until the twin could price it at once. The twin may not before it has merged
// this region's last price, so after a cut or an outage nobody would price the zone for a long time.
func (o *Ownership) Ripe(order *shardpb.Order, s Standing) bool {
	if _, handsOver := order.What.(*shardpb.Order_HandOver); !handsOver {
		return !o.orderIsEarly(order, s)
	}
	return o.settled(order) || o.level(s) && o.twinCanPrice(s)
}

// GoesByClock reports whether an order's terms would be taken from the time of day.
func (o *Ownership) GoesByClock(order *shardpb.Order, s Standing) bool {
	return (order.GetTakeOver() || order.GetRebuildTwin()) && o.afterOutage(s)
}

// Done reports whether an order has had its whole effect.
func (o *Ownership) Done(order *Order) bool {
	// A follower learns that the region may publish only from a running leader. One that took its place at once would need the order again.
	if unmutes(order) && o.Applied.Closed() <= order.proposedAt+timing.Lagging {
		return false
	}
	return order.committed && o.settled(order.Order) && (!order.GetTakeOver() || o.claimedSince(order.proposedAt))
}

// settled reports whether the twin has a zone that is handed over. It is true of any other order.
func (o *Ownership) settled(order *shardpb.Order) bool {
	if z, ok := order.What.(*shardpb.Order_HandOver); ok {
		table := o.Applied.Ownership()
		return !table.Keeps(event.Cell(z.HandOver)) && table.ZonesDigest() == o.twin.zones && (order.MovedMs == 0 || finished(order, table))
	}
	return true
}

// Overtaken is why a log refuses to wait for a move that is over.
const Overtaken = "a later move, home or takeover has brought the zone back"

// finished reports whether an order is for a recorded move that a table has finished.
func finished(order *shardpb.Order, table *lease.Table) bool {
	return order.MovedMs != 0 && table.Finished(event.Millis(order.MovedMs))
}

func (o *Ownership) twinCanPrice(s Standing) bool {
	return o.twin.held && s.Linked && o.Applied.Closed()-s.Acked < timing.Backlog && !o.twinsWindowsLag(s)
}

// twinsWindowsLag reports whether the twin's holders would give partial answers, for want of events that this region's have from any log.
// It goes by this region's windows and not by the time, so that a log that is down here keeps no zone here. Nor does a slow link:
// the twin's report may be as old as this log's receipts, and the rounds of a holder's reports more.
func (o *Ownership) twinsWindowsLag(s Standing) bool {
	allowed := max(timing.Partial, o.Applied.Closed()-s.Acked+timing.Overloaded) + feed.OrdinaryLag(o.Plan.Local)
	return o.twin.through != 0 && o.ownThrough-o.twin.through >= allowed
}
