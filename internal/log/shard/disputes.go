package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// disputes is what a replica knows of the events, of any log, that bore the time from before a leap. Nothing would confirm
// a true outage to an idle cluster, so windows believe the clocks once no event has disputed them for timing.LeapHold.
// Knocks tell every replica when that was, so that a new leader or log goes on with the same hold. A replica also sees
// the disputes in the entries that it applies, since their leader may die before it knocks again.
type disputes struct {
	last event.Millis // the commit time of the latest. One within a leap says that there has been none since
}

func (d *disputes) note(at event.Millis) { d.last = max(d.last, at) }

// begin is for a leader that can have missed no dispute which still counts.
func (d *disputes) begin(leap *leasepb.Leap) { d.note(event.Millis(leap.FromMs) + 1) }

// quietFor returns how long a leap has gone undisputed by a commit time.
func (d *disputes) quietFor(leap *leasepb.Leap, commit event.Millis) event.Millis {
	return commit - max(event.Millis(leap.ToMs), d.last)
}

func (d *disputes) hold(leap *leasepb.Leap, commit event.Millis) bool {
	return d.quietFor(leap, commit) < millis(timing.LeapHold)
}

// missed reports whether the replica has been told nothing since a leap, or too little to explain the hold that it found.
func (d *disputes) missed(u *unseenTime) bool {
	return u.leap != nil && (d.last <= event.Millis(u.leap.FromMs) || !d.hold(u.leap, u.foundHeld))
}

func (s *Shard) hearDisputes(knock *shardpb.Knock) {
	if s.replica != nil {
		s.disputes.note(min(event.Millis(knock.DisputedMs), max(s.ledger.Closed(), s.env.Now())))
	}
}

// recallDispute notes the last one in this log's entries. Those say nothing of other logs, so a replica
// that has been told nothing since the leap still waits to be told.
func (s *Shard) recallDispute(leap *leasepb.Leap) {
	if s.disputes.last > event.Millis(leap.FromMs) {
		s.disputes.note(s.ledger.DisputedAt())
	}
}

// inferDisputes notes those that nobody has told of.
func (l *leader) inferDisputes(commit event.Millis, now time.Duration) {
	answered := now-l.ledAt > timing.Gone // by every replica in reach
	if answered {
		l.unseen.foundHeld = 0 // bound.go has another reason to hold a watermark
	}
	if !l.disputes.missed(&l.unseen) {
		l.disputes.note(l.tip.TwinLast().Events) // or the twin would have ended the doubt
		l.disputes.note(l.ledger.DisputedAt())
	} else if answered {
		l.disputes.note(commit) // none remembers
	}
}

// holdsWindows reports whether an entry's watermark leaves out the leap that is in doubt.
func (l *leader) holdsWindows(commit event.Millis) bool {
	return l.unseen.leap != nil && l.disputes.hold(l.unseen.leap, commit) || l.disputes.missed(&l.unseen)
}
