package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// The entries that an override gave up return if the disk that went on is lost, however much later. Their events may have been
// resent meanwhile, and only the twin's identities can tell which. So the twin spares those of that stretch of
// event time from being forgotten, until the log is admitted and on three disks again.

// wholeAt returns the commit time of a log from which no one lost disk can bring back another history, or zero.
func (l *leader) wholeAt() event.Millis {
	if !l.Admitted() || l.group.VoterNodes() < plan.Copies {
		return 0
	}
	return l.ledger.closed
}

// spareIdentities must follow recordFindings in an entry.
func (l *leader) spareIdentities(p *proposal) {
	was, is := l.tip.pairing, cmp.Or(p.Pairing, l.tip.pairing)
	switch {
	case is.TwinOverriddenAt > was.TwinOverriddenAt:
		latest := max(p.Closed, is.TwinOverriddenAt) + int64(millis(l.Cluster.MaxAhead)+2*ageSlack)
		p.Pairing.Spared = append(p.Pairing.Spared, &shardpb.Stretch{From: int64(l.tip.horizon(l.Cluster)), Through: latest})
	case len(is.Spared) > 0 && (is.TwinIncarnation != was.TwinIncarnation || l.twinWholeAt >= is.TwinOverriddenAt):
		p.Pairing = proto.CloneOf(is)
		p.Pairing.Spared = nil
	}
}

// spared returns the event times whose identities a log has not forgotten, whatever their age.
func spared(p *shardpb.Pairing) (stretches []dedupe.Stretch) {
	for _, s := range p.GetSpared() {
		stretches = append(stretches, dedupe.Stretch{From: event.Millis(s.GetFrom()), Through: event.Millis(s.GetThrough())})
	}
	return stretches
}

// memory is the event times of which a log still knows every identity.
type memory struct {
	oldest  event.Millis
	spared  []dedupe.Stretch
	leftOut uint64 // by sift, so far
}

// sift calls a span's events of other times duplicates.
func (m *memory) sift(span *event.Span, events []event.Event, verdicts []dedupe.Verdict) []dedupe.Verdict {
	for i, e := range events {
		if verdicts[i] != dedupe.Duplicate && e.Time < m.oldest && !slices.ContainsFunc(m.spared, func(s dedupe.Stretch) bool { return s.From <= e.Time && e.Time <= s.Through }) {
			if verdicts[i] = dedupe.Duplicate; !isReservation(span) {
				m.leftOut++
			}
		}
	}
	return verdicts
}
