package shard

import (
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
)

// These gather what one stage has found, for another. They change nothing.

func (l *leader) linked() bool { return l.shipper.Linked(l.recovery.Exchanging()) }

func (l *leader) twinMerges() bool { return l.shipper.TwinMerges(l.recovery.Exchanging()) }

// agreesWithTwin reports whether each log is known to hold all that the other has merged of it.
func (l *leader) agreesWithTwin() bool {
	return l.tip.Open() && l.linked() && l.recovery.Mismatch() == ""
}

func (l *leader) delay() ledger.Delay {
	delay := ledger.Delay{Lag: l.lag.Broad, WorstLag: l.lag.Worst}
	if len(l.proposed) > 0 {
		delay.CommitWait = l.env.Uptime() - l.proposed[0].at
	}
	return delay
}

func (l *leader) standing() control.Standing {
	return control.Standing{Dormant: l.recovery.Dormant(), Muted: !l.unmuted, Linked: l.linked(), Acked: l.shipper.Acked(), Received: l.merger.Received(),
		Latest: l.latestTime()}
}

func (l *leader) elections() ledger.Elections {
	unclean, era := l.group.Overrides()
	return ledger.Elections{Unclean: unclean, Era: era}
}

func (l *leader) recoveryInputs() recovery.Inputs {
	return recovery.Inputs{Voters: l.group.VoterNodes(), LifeSeenAt: max(l.lifeSeenAt, l.since), Now: l.timeForTwin(), Received: l.merger.Received(),
		SilentVoters: l.group.SilentVoters(), Early: l.recovery.Dormant() && l.ownership.LifeIsEarly(l.latestTime(), l.tip.Recovery().GetOverridden())}
}

func (l *leader) backlog() recovery.Backlog {
	return recovery.Backlog{Waiting: l.ingest.WaitingBytes() > 0, RegisterDigest: l.registrar.Digest(),
		Linked: l.linked(), TwinMerges: l.twinMerges(), Acked: l.shipper.Acked(), Received: l.merger.Received()}
}

// latestTime returns the time by whichever region's clocks are later.
func (l *leader) latestTime() event.Millis {
	twin, _ := l.twinTime()
	return max(l.ownTime(), twin)
}

// timeForTwin returns the time that a new life of the twin must pass. A log that ran ahead of the clocks doesn't pass that on.
func (l *leader) timeForTwin() event.Millis {
	if l.aheadBy() > 0 {
		return l.now()
	}
	if l.timeHeldBack() { // as after a suspension, during which the twin's last life went on
		return max(l.now(), l.ledger.Closed(), l.Wall())
	}
	return max(l.now(), l.ledger.Closed())
}

// wholeAt returns the commit time of a log from which no one lost disk can bring back another history, or zero.
func (l *leader) wholeAt() event.Millis {
	if !l.Admitted() || l.group.VoterNodes() < plan.Copies {
		return 0
	}
	return l.ledger.Closed()
}
