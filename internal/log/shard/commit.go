package shard

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/replication"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const maxScratchBytes = 1 << 20

// proposal is an entry on its way to being committed, and the effects that wait for that.
type proposal struct {
	*shardpb.Entry
	size int
	at   time.Duration

	acks      []ingest.Reply
	toTwin    []ledger.Message
	ownership control.Pending
	requests  []*control.Request
}

// commit proposes an ordinary entry, if the log has room for one. Each stage writes its own part, and may read the parts before.
func (l *leader) commit() {
	if !l.canPropose() || l.awaitsTwinTime() {
		return
	}
	now := l.env.Uptime()
	p := l.begin()
	e := p.Entry

	// 1. The commit time. It is also past what the twin has of this log, which may have been another life's.
	e.Closed = int64(max(l.now(), l.tip.Closed()+1, l.tip.TwinSaw()+1, l.shipper.TwinHas()+1))

	// 2. Events: the twin's first, so that a resend of those is found to be a duplicate.
	if err := l.mergeTwin(p, now-l.lastAt); err != nil {
		l.group.Stop(err)
		return
	}
	p.acks = l.acceptEvents(e)

	// 3. How far the commit time can be trusted as a watermark.
	l.noteLeap(p, now)
	l.boundWatermark(p, now)

	// 4. Who may publish: the twin's zones, the admission of lives, operators' orders, and then the support for all that.
	l.ownership.Begin(e, l.standing())
	l.admitLives(e)
	l.carryOutOrders(e)
	l.ownership.DecideSupport(e, l.standing(), now)

	// 5. What either log has lost, and what may be trimmed.
	l.recovery.Record(e, l.elections(), l.merger.Received())
	if l.agreesWithTwin() {
		l.shipper.RecordRelease(e)
	}

	// 6. Prices and caps. Prices are dated by the commit time, so none moves while the clocks dispute that.
	trusted := l.dissent.trusts(event.Millis(e.Closed), l.group.VoterClocks(), &l.twinClock, l.env.Uptime())
	l.ownership.AcceptSteps(e, !trusted || l.goesByUptime() || l.recovery.Draining() || l.recovery.Dormant())
	l.recovery.ReturnPrices(e)
	p.requests = l.registrar.Amend(e, l.standing())

	// 7. Leases change last, so the entry's steps were fenced by the leases before it.
	p.ownership = l.ownership.Seal(e, l.elections(), now, l.since)
	l.propose(p)
}

// committed applies the oldest proposal, and lets out the effects that waited for it.
func (l *leader) committed(c quorum.Committed) error {
	p := l.proposed[0]
	if p.size != len(c.Data) {
		panic("shard: the leader was handed an entry that it didn't propose")
	}
	l.proposed = slices.Delete(l.proposed, 0, 1)
	l.bytes -= p.size
	l.head.Commit(p.Entry)
	before := l.ledger.Closed()
	sessions, err := l.ledger.Enter(c, p.Entry)
	if err != nil {
		return err
	}
	l.unmuted = (l.unmuted || p.Pricing) && !l.recovery.Dormant()
	l.ownership.Commit(p.ownership)
	l.orders.Committed(p.Entry)

	for _, ack := range p.acks {
		ack.Deliver()
	}
	l.releaseListings()
	for _, session := range sessions {
		l.send(l.ownership.Grant(session, event.Millis(p.Closed), !p.Pricing || l.aheadBy() > 0))
	}
	for _, m := range p.toTwin {
		l.sendToTwin(m.To, m.Body)
	}
	l.send(l.ownership.Confirm(p.ownership)...)
	for _, request := range p.requests {
		l.send(l.registrar.Answer(request))
	}
	l.shipFresh(before, p.Entry)
	l.sendReceiptAfter(timing.Heartbeat - timing.Beat/2) // early, to share the shipment's packet
	return nil
}

func (l *leader) canPropose() bool {
	return l.active() && l.group.CanPropose() && l.bytes < maxProposedBytes && len(l.proposed) < maxProposedEntries
}

// begin returns an entry that changes nothing.
func (l *leader) begin() *proposal {
	e := l.tip.NextEntry()
	e.Checkpointed = max(e.Checkpointed, int64(l.trimmable))
	e.Pricing = l.unmuted && !l.recovery.Dormant()
	return &proposal{Entry: e}
}

// propose hands an entry of any kind to Raft. The caller has checked canPropose.
func (l *leader) propose(p *proposal) {
	l.registrar.Seal(p.Entry)
	l.recovery.Seal(p.Entry)
	l.merger.Proposed(p.Entry)
	p.Scope = uint32(l.scope(p.Entry))
	if !onlyClosesTime(p.Entry) {
		l.wake()
	}
	data, err := proto.MarshalOptions{}.MarshalAppend(l.encoded[:0], p.Entry)
	if err != nil {
		panic(err)
	}
	if len(data) <= maxScratchBytes {
		l.encoded = data
	}
	p.size = len(data)
	p.at = l.env.Uptime()
	l.head.Propose(p.Entry)
	if p.Pairing != nil {
		l.ownership.RenewSupport()
	}
	l.proposed = append(l.proposed, p)
	l.bytes += p.size
	l.lastAt = p.at
	l.paidAt = min(max(l.paidAt+l.CommitEvery, p.at), p.at+l.CommitEvery)
	if !l.group.Propose(data) {
		panic("shard: the log refused an entry that it had room for")
	}
}

// mergeTwin moves as many of the twin's entries into a proposal as the pace, the throttle and the disks allow.
func (l *leader) mergeTwin(p *proposal, elapsed time.Duration) error {
	// Two regions that each filled their windows in a cut would not fit in one. Room comes back as events age.
	room := l.roomToMerge()
	if !l.merger.Begin(p.Entry, elapsed, l.lag.Broad, room < 0 || l.ingest.WindowsFull()) {
		return nil
	}
	defer l.merger.End(p.Entry)
	for {
		theirs, err := l.merger.Next(p.Entry, room)
		if theirs == nil {
			return err
		}
		weight := ledger.WeighAll(theirs.Spans)
		if !l.ingest.AdmitTwin(weight) {
			l.merger.HoldBack(p.Entry)
			return nil
		}
		l.merger.Spend(weight)
		l.disk.MergedSince += int64(replication.Size(theirs)) // by the next measure, a backlog could have filled the disk
		l.mergeEntry(p, theirs)
	}
}

func (l *leader) mergeEntry(p *proposal, theirs *shardpb.Shipped) {
	merged, clashed := l.merger.Merge(p.Entry, l.ownership.TwinSteps(theirs, event.Millis(p.TwinSaw)))
	if theirs.Salvaged {
		p.toTwin = append(p.toTwin, l.recovery.MergedTail(merged, clashed)...)
	}
}

func (l *leader) acceptEvents(e *shardpb.Entry) []ingest.Reply {
	if l.recovery.Dormant() && !l.ingest.Empty() { // the log was refused while the requests waited
		l.perform(l.ingest.RefuseAll(l.refusing()))
	}
	acks, effects := l.ingest.Accept(e, l.merger.Contended())
	l.perform(effects)
	return acks
}

// admitLives moves on the handshake of both logs' lives, and the zone terms with it.
func (l *leader) admitLives(e *shardpb.Entry) {
	floor := l.ownership.NewLifeFloor(e, l.tip.Recovery().GetOverridden())
	terms := l.recovery.Advance(l.recoveryInputs(), floor)
	if terms.Recorded {
		l.ownership.RecordFloor(terms.TwinFloor)
	}
	if terms.Proposed {
		l.ownership.ProposeFloor(floor)
	}
	if terms.Opened {
		l.ownership.OpenAdmitted(terms.Unclean)
	}
}
