// Package control is the stage of a log shard's leader that decides who may price what, and under which caps.
//
// Ownership keeps the ranges' leases and the regions' zones, and fences price steps by them. A Registrar keeps
// the caps and the policy. Orders holds the operators' commands until they have had their effect.
package control

import (
	"cmp"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const maxRenewalsWaiting = 4096

// Config is what Ownership needs of its node.
type Config struct {
	// Nonce identifies this term of this leader to the twin and the witness.
	Nonce      uint64
	HasWitness bool
	Wall       func() event.Millis // the machine's time of day, uncorrected
	// DateAfter returns a step's body with its prices dated after a commit time. It may be nil.
	DateAfter func(body []byte, commit event.Millis) []byte
}

// Standing is what the other stages have found, as far as this one depends on it.
type Standing struct {
	Dormant bool // the log may promise nothing: see package recovery
	Muted   bool // the region may have been wholly down since it last heard the twin or the witness

	Linked   bool         // entries are being shipped
	Acked    event.Millis // how far the twin has merged this log
	Received event.Millis // how far the twin's log has come in
	Latest   event.Millis // the time by whichever region's clocks are later
}

// Ownership is one leader's leases, zones and support. It writes an entry's Ownership and Pricing, and the holders' Steps.
//
// One entry is filled by Begin, then any admissions and orders, then DecideSupport, AcceptSteps and Seal.
//
// Invariants:
//   - leases is the committed table, moved on by the entries in flight. Steps are fenced by leases; grants,
//     greetings and requests for support are made from the committed table.
//   - An entry has steps only if it lets the region publish, and a dormant log publishes only by an operator's order (both asserted).
//   - No grant, confirmation of a step, or support leaves before its entry is committed: see Pending.
//   - A zone that the twin hands over is learned only once the twin's last price for it is merged.
type Ownership struct {
	*ledger.View
	config Config

	leases *lease.Table
	// zonesAt is a commit time by which the zone table was as it is now.
	zonesAt    event.Millis
	offers     []offer                 // each node's latest steps, in the order of their coming
	stepped    map[uint32]event.Millis // by range: the commit time of the last step that this leader saw committed
	handedOver bool                    // the last entry that was committed has a handover
	hearing    lease.Hearing
	support    *witness.Support

	// What gathers for the next entry.
	gathered   *leasepb.Change
	learned    *leasepb.Zones
	byOperator bool // the entry carries an order that lets the region publish without support
	pending    Pending
	latest     event.Millis // see Standing

	twin     twinOwnership
	answered bool   // the twin or the witness has sent its zones since hearing from this leader
	echo     uint64 // the twin's nonce, as heard before the last committed entry was proposed

	held                    bool         // every range whose lease is kept here has a holder
	ownThrough, twinThrough event.Millis // see lease.Table.Through
}

// Pending is the effects that wait for one entry to be committed.
type Pending struct {
	handover bool
	support  *witness.Support
	decision witness.Decision
	accepted []acceptedSteps
	echo     uint64
}

// NewOwnership returns the Ownership of a new leader.
func NewOwnership(view *ledger.View, config Config) *Ownership {
	o := &Ownership{View: view, config: config, zonesAt: view.Tip.Closed(), stepped: map[uint32]event.Millis{},
		leases: lease.NewTable(view.Region, view.Cluster, view.Applied.Ownership().Snapshot())}
	o.RenewSupport()
	return o
}

func (o *Ownership) change() *leasepb.Change {
	if o.gathered == nil {
		o.gathered = new(leasepb.Change)
	}
	return o.gathered
}

// Assess does the periodic work. since is the Uptime from which this replica has watched the leases.
func (o *Ownership) Assess(now, since time.Duration) {
	o.held = o.Applied.Ownership().Held(o.Self().Shard, now, since)
	o.ownThrough, o.twinThrough = o.Applied.Ownership().Through(now)
	o.hearing.Forget(now)
}

// Renew takes a holder's renewal for the next entry, or asks whether the holder still hears this leader.
func (o *Ownership) Renew(from actor.Addr, renewal *leasepb.Renewal) []ledger.Message {
	if query := o.hearing.Doubt(renewal, o.Cluster.Lease, o.Uptime()); query != nil {
		return []ledger.Message{{To: from, Body: query}}
	}
	if o.Tip.Open() && len(o.change().Renewals) < maxRenewalsWaiting {
		o.gathered.Renewals = append(o.gathered.Renewals, renewal)
		o.pending.handover = o.pending.handover || renewal.HandsOver
	}
	return nil
}

// HandoverWaits reports whether some range has no holder until the next entry is committed.
func (o *Ownership) HandoverWaits() bool { return o.pending.handover && o.Tip.Open() }

// Begin puts the twin's zones and terms in an entry with a commit time, also a dormant log's.
// The region may publish from that entry on, if the zones came in answer to this leader.
func (o *Ownership) Begin(e *shardpb.Entry, s Standing) {
	if o.learned != nil {
		o.change().Learned = o.learned
		o.learned = nil
	}
	e.Pricing = e.Pricing || o.answered && !s.Dormant
	if e.Pricing && s.Dormant {
		panic("control: a dormant log would publish without an order")
	}
	o.pending.echo = o.twin.nonce
	o.keepTerms(e, s)
}

// Seal expires leases, and writes all that has gathered into an entry. since is as in Assess.
func (o *Ownership) Seal(e *shardpb.Entry, elections ledger.Elections, now, since time.Duration) Pending {
	if o.pending.support == nil {
		panic("control: an entry was sealed before its support was decided")
	}
	if expired := o.Applied.Ownership().Expired(now, since); expired != nil {
		o.change().Expiries = expired
	}
	if o.gathered != nil {
		e.Ownership = o.gathered
		e.Ownership.SparesMoved = len(e.Ownership.HandOver) > 0
		e.Ownership.Overrides = elections.Unclean
		e.Ownership.OverrideEra = elections.Era
		zones := o.leases.ZonesDigest()
		o.leases.Apply(e.Ownership, now)
		if o.leases.ZonesDigest() != zones {
			o.zonesAt = event.Millis(e.Closed)
		}
	}
	pending := o.pending
	o.gathered = nil
	o.byOperator = false
	o.pending = Pending{}
	return pending
}

// Commit must be the first call after an entry is committed, since grants and greetings depend on the entry's support.
func (o *Ownership) Commit(p Pending) {
	if p.support != nil {
		p.support.Committed(p.decision)
	}
	o.handedOver = p.handover
	for _, a := range p.accepted {
		for _, s := range a.steps {
			o.stepped[s.Range] = event.Millis(s.CommitMs)
		}
	}
}

// Confirm follows Commit, and returns the confirmations of the entry's steps. From here on, greetings echo the twin's nonce.
func (o *Ownership) Confirm(p Pending) (confirmations []ledger.Message) {
	for _, a := range p.accepted {
		confirmations = append(confirmations, ledger.Message{To: a.from, Body: &leasepb.Committed{Steps: a.steps}})
	}
	o.echo = cmp.Or(p.echo, o.echo)
	return confirmations
}

// Grant returns a session's lease as of the entry at a commit time, which has just been committed.
func (o *Ownership) Grant(session uint64, commit event.Millis, muted bool) ledger.Message {
	node, grant := o.Applied.Ownership().Grant(session)
	grant.Stamp = int64(commit)
	grant.OverriddenMs = o.Applied.Pairing().GetOverriddenAt()
	grant.Muted = muted || EpochWait(o.Applied) > 0
	grant.Idle = o.Idle
	grant.Leap = o.Applied.Leap()
	if o.handedOver {
		for _, held := range grant.Holdings {
			// Earlier leaders' steps, and the twin's for any zone that is now ours, are at or before zonesAt.
			settled := max(o.stepped[held.Range], o.zonesAt+1, commit-timing.Late)
			grant.SettledMs = append(grant.SettledMs, int64(min(settled, commit)))
		}
	}
	o.shorten(grant)
	o.hearing.Sent(grant, o.Uptime())
	return ledger.Message{To: o.Self().Sibling(actor.Lease, 0).At(node), Body: grant}
}
