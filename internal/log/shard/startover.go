package shard

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// After an override, a region may lack events that its twin has, and its ranges may
// count events that its logs no longer know. The cure is a rebuild, for which a
// running region gets ready in two steps, each ordered of all its shards at once.
//
// To drain, a leader stops taking events until the twin has merged all that the log
// holds. That is not committed, and lapses, so a command that is interrupted leaves
// nothing behind. To start over, a drained log commits a new incarnation, which
// forgets the events and identities before it, and is then refused like an empty one.

// drainLasts outlasts an order to drain and the next, to start over.
const drainLasts = timing.SlowCall

type drain struct {
	drainUntil time.Duration
	drainFrom  event.Millis // the first commit time after it began
	// Were both regions to start over, nobody would have the events. Of two that
	// drain, at least one hears of the other's in the receipt that it waits for.
	twinDrainsUntil time.Duration
}

func (l *leader) draining() bool { return l.env.Uptime() < l.drainUntil }

func (l *leader) keepDraining() {
	if !l.draining() {
		l.drainFrom = l.tip.closed + 1
	}
	l.drainUntil = l.env.Uptime() + drainLasts
}

func (l *leader) drained() bool {
	holdsMore := func(p *proposal) bool { return len(p.Accepted)+len(p.Steps) > 0 }
	if !l.draining() || l.env.Uptime() < l.twinDrainsUntil || !l.handedBack() || l.waiting.bytes > 0 || slices.ContainsFunc(l.proposed, holdsMore) {
		return false
	}
	if l.salvages() {
		return l.salvaged() && l.leftOut == 0 && l.draft.Digest() == l.salvagedDigest
	}
	return l.linked() && l.acked >= l.drainFrom && l.history.acceptedAfter(l.acked) == 0
}

// twinKeepsUp reports whether a drain could end soon.
func (l *leader) twinKeepsUp() bool {
	if l.life.Stage() == recovery.Refused || l.twinRefused() {
		return l.heir != "" && l.env.Uptime()-l.heardAt < timing.Failover
	}
	return l.twinMerges() && l.ledger.closed-l.acked <= timing.Backlog
}

// prepareRebuild carries out an order to drain or to start over.
func (l *leader) prepareRebuild(msg *shardpb.Order) (done bool, refused string) {
	switch {
	case !l.open() && l.stranded(): // it has gone back into a rebuild that can't end, and has nothing to drain
		if msg.GetStartOver() && l.canPropose() {
			l.startOver()
		}
		return msg.GetDrain(), ""
	case !l.open():
		return l.ledger.pairing.GetPhase() != shardpb.Phase_PHASE_OPEN, ""
	case l.discord == disowned && !l.superseded:
		return false, "the other region knows a later life of this one; stop all its nodes, and start them on empty disks"
	case l.env.Uptime() < l.twinDrainsUntil:
		return false, "the other region is about to be rebuilt too, and only one can be"
	case l.aheadBy() > 0:
		return false, "its time is ahead of the clocks, which takes empty disks to cure; see 'twinsurge status' first"
	case l.life.Stage() == recovery.Dormant && !l.twinRefused():
		return false, l.whyDormant()
	case !l.twinKeepsUp():
		return false, "the other region must first catch up with this one; see its status"
	case len(l.group.Status().Voters) < plan.Copies:
		return false, "a rebuild ends only once it is on three disks; start or add nodes first"
	case msg.GetDrain():
		if !l.exchanging() || l.handedBack() { // a log whose own prices are recalled must stop publishing first
			l.keepDraining()
		}
		if !l.handedBack() {
			l.recall()
		}
		return l.drained(), l.handbackAwaits()
	case !l.drained():
		return false, "it has events that the other region lacks"
	case l.canPropose():
		l.startOver()
	}
	return false, ""
}

// startOver keeps the leases and zones, so that terms go on rising.
func (l *leader) startOver() {
	l.env.Logger().Warn("starting the log over, to be rebuilt from the other region")
	next := &shardpb.Pairing{Incarnation: l.env.Rand().Uint64() | 1, TwinIncarnation: l.tip.pairing.TwinIncarnation, OverrideEra: l.tip.pairing.OverrideEra, AwaitsRefill: true}
	var drainedThrough event.Millis
	if l.exchanging() {
		drainedThrough = l.acked
	}
	l.inbox, l.outbox, l.drain = inbox{}, outbox{reading: l.reading}, drain{}
	l.fence.offers, l.salvage, l.handback = nil, salvage{}, handback{}
	l.reconciler.forget()
	l.theirs, l.lostPrices, l.trimmable, l.judge = nil, false, 0, l.newJudge(nil)
	l.life.StartOver(drainedThrough)
	l.propose(&proposal{Entry: &shardpb.Entry{Pairing: next}})
}

// startsOver reports whether an entry ends the incarnation that f is in.
func (f *frontier) startsOver(e *shardpb.Entry) bool {
	return f.pairing != nil && e.Pairing != nil && e.Pairing.Incarnation != f.pairing.Incarnation
}

// willStartOver reports whether the log starts over in an entry that this replica has yet to apply.
// That may have been committed before a restart, and the ranges have then left the incarnation that the replica shows.
func (s *Shard) willStartOver() bool {
	for data := range s.group.Unapplied() {
		if e := new(shardpb.Entry); wire.Unmarshal(data, e) == nil && s.ledger.startsOver(e) {
			return true
		}
	}
	return false
}
