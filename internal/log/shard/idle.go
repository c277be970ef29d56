package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A log whose entries only close time and renew leases is idle. Its replicas then tick, and its leader commits, once in each
// timing.IdleBeat. Any work or trouble ends that at once. Every watermark is still a committed entry's: see journal/shared-beat.md.

// idleAfter is how long a leader must have had nothing else to do.
const idleAfter = timing.Report

// ticker is the state of a replica's timer.
type ticker struct {
	timer    int // the number of the one that counts
	slow     bool
	tickedAt time.Duration
	beats    int // since the replica opened
}

// scheduleTick replaces the timer. Idle logs all tick in the same beat of the time of day, and so share wake-ups and packets.
func (s *Shard) scheduleTick(r *replica) {
	wait := actor.UntilBeat(s.env, timing.Beat)
	r.slow = r.group.Idle()
	if r.slow {
		phase := (s.env.Now() + millis(wait)) % millis(timing.IdleBeat) / millis(timing.Beat)
		wait += (timing.IdleBeat - time.Duration(phase)*timing.Beat) % timing.IdleBeat
	}
	// Time in which the process stood still counts for no more than one slow tick.
	beats := int((min(s.env.Uptime()+wait-r.tickedAt, timing.IdleBeat) + timing.Beat/2) / timing.Beat)
	r.timer++
	timer := r.timer
	s.env.After(wait, func() {
		if r.timer == timer {
			s.tick(r, max(beats, 1))
		}
	})
}

// wake ends idleness.
func (l *leader) wake() {
	l.busyAt = l.env.Uptime()
	l.group.SetIdle(false)
	if l.slow {
		l.scheduleTick(l.replica)
	}
}

func (l *leader) judgeIdleness() {
	if !l.agreesWithTwin() || l.recovery.Dormant() || l.resting || !l.ingest.Empty() || l.merger.QueuedBytes() > 0 || !l.tip.LevelWithTwin() {
		l.busyAt = l.env.Uptime()
	}
	l.group.SetIdle(l.env.Uptime()-l.busyAt > idleAfter && lease.RenewalWait(l.Cluster.Lease) >= timing.IdleBeat)
	l.shared.Idle = l.group.Idle()
}

// bringsWork reports whether a message wants an entry sooner than an idle log would make one.
func (l *leader) bringsWork(msg any) bool {
	switch msg := msg.(type) {
	case *Append, *leasepb.Proposal, *leasepb.Recalled, *shardpb.Order, *shardpb.Handover:
		return true
	case *leasepb.Renewal:
		return !l.ledger.Ownership().OnlyExtends(msg)
	case *shardpb.Shipment:
		return len(msg.Entries) > 0 || msg.Register != nil || msg.Probe
	}
	return false
}

// onlyClosesTime reports whether an entry is one that an idle log makes too.
func onlyClosesTime(e *shardpb.Entry) bool {
	return quorum.Scope(e.Scope) == quorum.Routine && len(e.Accepted)+len(e.Merged)+len(e.Steps) == 0
}
