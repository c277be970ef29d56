package ledger

import (
	"errors"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Oldest returns the earliest event time that a sender can have stored at a commit time.
func Oldest(cluster *settings.Cluster, commit event.Millis) event.Millis {
	return commit - Millis(cluster.MaxAge) - AgeSlack
}

// beyond returns an event time later than any that either region had stored by a commit time.
func (l *Ledger) beyond(commit event.Millis) event.Millis {
	return commit + Millis(l.cluster.MaxAhead) + 2*AgeSlack
}

// forgetIdentities drops those behind the Horizon. An event that is taken back may be behind it from the start,
// and the twin may take a copy at the same time. So nothing is forgotten until the twin has seen the last such entry,
// or is no longer waited for.
func (l *Ledger) forgetIdentities() {
	if l.overdueAt <= max(l.twinSaw, event.Millis(l.pairing.GetAloneThrough())) {
		l.dedupe.Forget(l.Horizon(l.cluster), Spared(l.pairing)...)
		l.dedupe.BoundSpent(l.timesOfGaps)
	}
}

// timesOfGaps returns the times of the events that a disk may yet bring back.
func (l *Ledger) timesOfGaps() (times []dedupe.Stretch) {
	for _, gap := range gaps.Grown(l.Gaps(l.region), l.closed) {
		times = append(times, dedupe.Stretch{From: Oldest(l.cluster, event.Millis(gap.AfterMs)), Through: l.beyond(event.Millis(gap.ThroughMs))})
	}
	return times
}

// loadIdentities adds the records of a table that had come to a commit time, and takes its outline of the rest.
func (l *Ledger) loadIdentities(records, spent []byte, through event.Millis) error {
	return errors.Join(l.dedupe.Load(records), l.dedupe.LoadSpent(spent, l.beyond(through)))
}
