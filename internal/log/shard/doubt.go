package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// The twin asks for what is past its position. That is all that it lacks only if it got there along this
// log, and at a unanimous election the log may have become another. So after one, nothing is shipped until
// the twin has said where it stands. Unless that is at an entry from before the election, the events that
// it had not confirmed, up to there, are logged again as Reshipped, and it drops those that it has.
// The same happens if it is ever found at a commit time that is no entry of this log.
//
// Meanwhile the log is not trimmed past them, and doesn't count as drained. Neither region
// forgets an identity until they have crossed, so they are judged as they would have been in time.
// They cross behind the entries that were made meanwhile, so until then the twin keeps its watermark before the first of them.

// twinPosition returns the furthest that the twin is known to have come.
func (l *leader) twinPosition() event.Millis { return max(l.twinHas, l.tip.twinSaw) }

func (l *leader) inDoubt(p *shardpb.Pairing) bool {
	if p.GetPhase() != shardpb.Phase_PHASE_OPEN {
		return false
	}
	at := l.twinPosition()
	return p.Era != l.group.Era() || p.DoubtAfter != 0 || int64(at) > p.SettledAt && l.foreign(at)
}

// knownTo returns how far the twin knew our events when it made an entry, and so would have turned a copy away.
// Its position says so only if it got there along this log, or has since had what it passed over.
func (l *leader) knownTo(theirs *shardpb.Shipped) event.Millis {
	p := l.tip.pairing
	if theirs.Salvaged {
		return 0
	}
	if l.inDoubt(p) || theirs.Saw < p.RepeatsUntil || l.history.lacks(event.Millis(theirs.Saw)) {
		return event.Millis(p.ShadowFrom)
	}
	return event.Millis(max(theirs.Saw, p.ShadowFrom))
}

// doubt returns the commit times between which the twin may have passed over entries from before the election.
func (l *leader) doubt() (after, since event.Millis) {
	switch p := l.tip.pairing; {
	case p.DoubtAfter != 0:
		return event.Millis(p.DoubtAfter), event.Millis(p.DoubtSince)
	case l.inDoubt(p):
		return max(l.tip.twinSaw, 1), l.tip.closed + 1
	}
	return 0, 0
}

// settleDoubt records a doubt in an entry, and once the twin has answered, works it off.
func (l *leader) settleDoubt(p *proposal) (err error) {
	ours := l.tip.pairing
	if !l.inDoubt(ours) {
		return nil
	}
	next := proto.CloneOf(cmp.Or(p.Pairing, ours))
	l.noteEra(next)
	after, since := l.doubt()
	switch at := l.twinPosition(); {
	case next.TwinIncarnation != ours.TwinIncarnation: // a twin that is rebuilt gets all that the ranges have counted
		after = 0
	case !l.twinHasSaid:
	case at < since && !l.foreign(at) && l.forgot == 0 && next.RepeatsUntil < int64(since):
		after = 0
	default:
		if next.RepeatsUntil < int64(since) && next.RepeatsUntil <= int64(after) { // those of the last doubt have crossed
			next.RepeatsAfter = 0
		}
		var copied bool
		if copied, err = l.copySteps(p, next, since); copied {
			after, err = l.logAgain(p, next, after, max(at, since))
		}
		next.RepeatsUntil = p.Closed
	}
	if next.Era, next.DoubtAfter, next.DoubtSince = l.group.Era(), int64(after), int64(since); after == 0 {
		next.SettledAt, next.DoubtEras = int64(l.twinPosition()), l.endEra(next.DoubtEras)
	}
	if !proto.Equal(next, ours) {
		p.Pairing = next
	}
	return err
}

// logAgain adds to p some of the events between after and the twin's position, as far as that
// would remember them at the commit time asOf. It returns how far it got, or zero if that is all.
func (l *leader) logAgain(p *proposal, pairing *shardpb.Pairing, after, asOf event.Millis) (event.Millis, error) {
	after = max(after, l.history.Extent().Trimmed)
	_, since := l.doubt()
	until := l.ledger.dedupe.Work() + l.StepWork
	for bytes, lines := 0, 0; bytes < maxAcceptedPerEntry && lines < maxShipmentLines && l.ledger.dedupe.Work() < until; lines++ {
		next, ok := l.history.Next(after)
		if !ok {
			break // the rest is not committed yet
		} else if next.Closed > l.twinPosition() {
			return 0, nil
		}
		e, err := l.history.entry(next.Closed)
		if err != nil {
			return after, err
		}
		if len(ownSpans(e)) > 0 {
			owe(pairing, next.Closed)
		}
		twin := &memory{oldest: asOf - millis(l.Cluster.MaxAge) - 2*ageSlack, spared: spared(l.theirs)}
		_ = eachSpan(ownSpans(e), func(s *event.Span) error {
			l.logSpanAgain(p, s, twin)
			return nil
		})
		if next.Closed >= since || pairing.OverriddenAt < int64(since) { // else the history that was given up had it too, and shipped it
			l.leftOut += twin.leftOut
		}
		after, bytes = next.Closed, bytes+weighAll(ownSpans(e))+proto.Size(e)
	}
	return after, nil
}

// logSpanAgain leaves out what the twin will be sent anyway, and what is so old that it may have forgotten having it.
// That the twin took the same identities is no reason to: it has yet to count our copy, which may be another version.
func (l *leader) logSpanAgain(p *proposal, s *event.Span, twin *memory) {
	key := dedupe.KeyOf(s.Source, s.FirstSeq)
	passedOver := func(r dedupe.Record) bool { return r.Region != l.ledger.region || r.Stamp <= l.twinPosition() }
	events, _ := event.DecodeBlock(nil, s.Block)
	verdicts := dedupe.Sift(s.FirstSeq, events, slices.DeleteFunc(l.ledger.dedupe.Overlaps(key, s), passedOver))
	for from, to := range dedupe.Runs(twin.sift(s, events, verdicts)) {
		if verdicts[from] != dedupe.Duplicate {
			part := new(event.NewSpan(s.Source, s.FirstSeq+uint64(from), events[from:to]))
			p.Reshipped = appendSpan(p.Reshipped, part)
			l.ledger.add(key, part, l.ledger.region, event.Millis(p.Closed))
		}
	}
}

// owe notes that the twin may lack something of the entry at a commit time.
func owe(p *shardpb.Pairing, closed event.Millis) {
	p.RepeatsAfter = min(cmp.Or(p.RepeatsAfter, int64(closed)), int64(closed)-1)
}

// hearOwed notes what the twin has logged again, unless that has come. It ships nothing before its greetings say so.
// If it went on from an override at commit times that we had passed, the watermark doesn't wait to hear what it has put there.
func (l *leader) hearOwed(theirs *shardpb.Pairing) {
	if theirs.DoubtAfter != 0 && theirs.DoubtSince <= theirs.OverriddenAt && event.Millis(theirs.OverriddenAt) <= l.received {
		l.owed = covering(&shardpb.Stretch{From: theirs.DoubtSince - 1, Through: int64(l.received) + 1}, l.owed)
	}
	if theirs.RepeatsAfter != 0 && event.Millis(theirs.RepeatsUntil) > l.received {
		l.owed = covering(&shardpb.Stretch{From: theirs.RepeatsAfter, Through: theirs.RepeatsUntil}, l.owed)
	}
}

// recordOwed puts that in the first entry that could move the twin's position. An earlier stretch stays while a range may be in it.
func (l *leader) recordOwed(p *proposal) {
	if l.owed == nil {
		return
	}
	is := cmp.Or(p.Pairing, l.tip.pairing)
	if oldest, _ := l.history.Next(l.history.Extent().Trimmed); int64(oldest.TwinClosed) < is.TwinOwes.GetThrough() {
		l.owed = covering(l.owed, is.TwinOwes)
	}
	if !proto.Equal(l.owed, is.TwinOwes) {
		p.Pairing = proto.CloneOf(is)
		p.Pairing.TwinOwes = l.owed
	}
	l.owed = nil
}

// covering returns the shortest stretch that has both. The second may be nil.
func covering(a, b *shardpb.Stretch) *shardpb.Stretch {
	b = cmp.Or(b, a)
	return &shardpb.Stretch{From: min(a.From, b.From), Through: max(a.Through, b.Through)}
}

// wentBack reports whether the twin holds events or prices that this log has lost, though no operator gave them up. Its prices would go on from old ones.
func (l *leader) wentBack() bool {
	return max(l.forgot, l.tip.pairing.Forgot) != shardpb.Loss_LOSS_NONE && l.tip.pairing.OverriddenAt == 0 && !l.newlyOverridden()
}

// awaitsRepeats reports whether events that either region logs again have yet to cross.
func (f *frontier) awaitsRepeats() bool {
	return f.pairing.GetDoubtAfter() != 0 || int64(f.twinClosed) < f.pairing.GetTwinRepeatsUntil()
}

// confirmed is the commit time up to which the twin is sure to have this log.
func (f *frontier) confirmed() event.Millis {
	if after := event.Millis(f.pairing.GetDoubtAfter()); after != 0 {
		return min(after, f.twinSaw)
	}
	return f.twinSaw
}
