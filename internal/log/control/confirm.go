package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
)

// These build the messages by which a price read is confirmed. The shard's actor runs the ReadIndex that must come before each answer.

// Confirmation answers a holder's question. twinZones is nil if the region is exempt from takeovers.
func (o *Ownership) Confirmation(q *leasepb.Question, twinZones *leasepb.Zones) *leasepb.Confirmation {
	c := &leasepb.Confirmation{Question: q, ClosedMs: int64(o.Tip.Closed())}
	if !q.OnlyCaps {
		c = o.leases.Confirmation(q, twinZones, o.Tip.Closed()) // a step is dated when it is proposed, so it counts from then
	}
	c.RegisterDigest = o.Applied.Register().Digest()
	c.OverriddenMs = o.Applied.Pairing().GetOverriddenAt()
	return c
}

// Check returns the question, for the twin and the witness, of which zones the twin has.
func (o *Ownership) Check(seq uint64) *witnesspb.Ask {
	return o.support.Check(o.Applied.Ownership(), seq)
}

// MayAnswer reports whether a Check comes from the present life of the recorded twin.
func (o *Ownership) MayAnswer(check *witnesspb.Ask, s Standing) bool {
	_, twinLife := o.Applied.Ownership().Lives()
	return o.Tip.Open() && !s.Dormant && check.Life >= uint32(twinLife) && proto.Equal(check.Pair, o.support.Pair)
}

// HearCheck notes that a Check was answered.
func (o *Ownership) HearCheck() { o.support.Hear(o.Uptime()) }

// Answer returns the committed zones, for the twin's Check.
func (o *Ownership) Answer(check *witnesspb.Ask) *witnesspb.Answer {
	return &witnesspb.Answer{Ask: check.Ticket, OnlyZones: true, Zones: o.Applied.Ownership().Zones(), Pair: check.Pair, Life: check.Life}
}

// Bound returns what a holder needs to make the Check for itself, once it has a confirmation with those zones.
// twin is the twin's last answer to a Check, or nil.
func (o *Ownership) Bound(zones *leasepb.Zones, twin *witnesspb.Answer) *leasepb.Bound {
	check := o.Check(0)
	b := &leasepb.Bound{EastIncarnation: check.Pair.EastIncarnation, WestIncarnation: check.Pair.WestIncarnation, Life: check.Life}
	if proto.Equal(twin.GetPair(), check.Pair) && twin.Life == check.Life && len(lease.DecodeZones(twin.Zones).Above(lease.DecodeZones(zones))) == 0 {
		b.Twin = twin.ReadIndex
	}
	return b
}

// Revision is that of the leases and zones, with the entries in flight.
func (o *Ownership) Revision() lease.Revision { return o.leases.Revision() }
