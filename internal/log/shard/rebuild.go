package shard

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// A log that is being founded or rebuilt makes no ordinary entries, only these. Package recovery has the rules.

// commitPairing proposes the next step of the life's handshake, and of the pairing.
func (l *leader) commitPairing() {
	if l.recovery.FoundingFailed() && l.canPropose() {
		l.startOver(l.recovery.Refound())
	}
	if !l.tip.Open() && l.tip.Pairing() != nil && l.canPropose() && l.recovery.AdvanceUntimed(l.recoveryInputs()) {
		l.propose(l.begin())
	}
	if !l.canPropose() {
		return
	}
	if next := l.recovery.NextPairing(); next != nil {
		p := l.begin()
		p.Pairing = next
		l.propose(p)
	}
}

// commitSeed proposes the next page of the twin's identities.
func (l *leader) commitSeed() {
	p := l.begin()
	if !l.canPropose() || !l.recovery.Seed(p.Entry) {
		return
	}
	if p.Pairing != nil { // the seeding is over
		l.merger.StartAt(event.Millis(p.TwinClosed))
	}
	l.propose(p)
}

// commitCopies proposes each of the twin's entries as one of this log's, with the same commit time, and in the end opens the log.
func (l *leader) commitCopies() {
	for l.merger.BeginCopying(); l.canPropose(); {
		theirs, err := l.merger.NextCopy(l.now())
		if err != nil {
			l.group.Stop(err)
			return
		} else if theirs == nil {
			break
		}
		p := l.begin()
		p.Closed = theirs.Closed
		p.Unvouched = l.shown.inherited.GetByMs()
		l.mergeEntry(p, theirs)
		l.propose(p)
	}
	if p := l.begin(); l.canPropose() && l.digests.LackingBytes() == 0 && l.recovery.EndShadowing(p.Entry, l.now(), l.recoveryInputs()) {
		l.propose(p)
	}
}

// adoptTwin begins, in an entry, the rebuild of a twin that has started again from nothing.
func (l *leader) adoptTwin(e *shardpb.Entry, order *shardpb.Order) {
	l.ownership.RenewForRebuild(e, order, l.standing())
	l.recovery.Adopt(e, l.recoveryInputs())
	l.merger.Reset(event.Millis(e.TwinClosed))
	l.shipper.Reset()
}

// prepareRebuild carries out an order to drain this log, or to start it over.
func (l *leader) prepareRebuild(order *shardpb.Order) (done bool, refused string) {
	if rival := l.group.LaterLeader(); rival != "" && l.Admitted() && l.tip.Open() { // the refill would wait for that one to be emptied too
		return false, "it serves beside a second history on " + rival + ", which must be settled first; see 'twinsurge status'"
	}
	var p recovery.Preparation
	if l.tip.Open() {
		p = l.recovery.Prepare(order, l.recoveryInputs(), l.backlog(), l.aheadBy() > 0, len(l.group.Status().Voters))
	} else {
		p = l.recovery.PrepareUnopened(order)
	}
	l.send(p.Messages...)
	if p.StartOver && l.canPropose() {
		l.startOver(l.recovery.StartOver(l.shipper.Acked()))
	}
	return p.Done, p.Refused
}

// startOver proposes an entry that begins a new incarnation.
func (l *leader) startOver(e *shardpb.Entry) {
	l.merger.Reset(0)
	l.shipper.Reset()
	l.ownership.DropOffers()
	l.trimmable = 0
	l.propose(&proposal{Entry: e})
}
