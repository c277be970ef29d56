package shard

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	maxMergedPerEntry = 4 << 20
	maxQueuedBytes    = 2 * shipWindow
)

// inbox holds the twin's entries that have come and are not merged yet.
//
// The twin's live traffic has the same standing as our own: short of an overload
// (see throttle), its log is merged a little faster than time passes. A backlog
// gets what is left over on top.
type inbox struct {
	queue       []*shardpb.Shipped // an empty one only moves the twin's closed time
	queuedBytes int
	received    event.Millis
	last        latest // of what is received
	salvaging   *salvaging

	pace    event.Millis
	backlog backlog
}

// noRoomToMerge lasts until the twin releases some of the log: see release.go.
func (l *leader) noRoomToMerge() bool { return l.roomToMerge() < 0 }

func (l *leader) roomToMerge() int64 { return min(l.free, l.group.Free()) - l.DiskReserve/4 }

// mergeFits lets a log take only a part of that room before it is measured again. The node's other
// logs draw on it too, a follower's word is late, and the wal wants room for each write twice.
func (l *leader) mergeFits() bool {
	return 4*int64(max(l.replicasHere, 1))*l.unmeasured <= l.roomToMerge()
}

// enqueue takes a shipment, and reports whether it follows on from the last.
func (l *leader) enqueue(s *shardpb.Shipment) bool {
	if event.Millis(s.After) > l.received || l.queuedBytes > maxQueuedBytes || len(l.queue) > 1<<16 || !wellFormed(s) {
		return false
	}
	for _, e := range append(slices.Clip(s.Entries), &shardpb.Shipped{Closed: s.Through, Saw: s.Saw}) {
		if event.Millis(e.Closed) > l.received {
			l.queue, l.queuedBytes, l.received = append(l.queue, e), l.queuedBytes+sizeOf(e), event.Millis(e.Closed)
			l.last.note(l.received, len(e.Spans), len(e.Steps))
		}
	}
	return true
}

func sizeOf(e *shardpb.Shipped) int { return len(e.Spans) + weighSteps(e.Steps) }

func wellFormed(s *shardpb.Shipment) bool {
	check := func(s *event.Span) error { return event.CheckBlock(s.Block) }
	for _, e := range s.Entries {
		if e.Salvaged || eachSpan(e.Spans, check) != nil {
			return false
		}
	}
	return true
}

func (l *leader) dequeue() *shardpb.Shipped {
	next := l.queue[0]
	l.queue[0], l.queue, l.queuedBytes = nil, l.queue[1:], l.queuedBytes-sizeOf(next)
	return next
}

// merge moves as much of the inbox into an entry as there is room for.
func (l *leader) merge(p *proposal, elapsed time.Duration) error {
	l.backlog.short = false
	l.reconciler.beginStep()
	// Two regions that each filled their windows in a cut would not fit in one. Room comes back as events age.
	if l.lag > timing.Backlog || l.noRoomToMerge() || l.budgets.windows.Free < 0 {
		return nil
	}
	if len(l.queue) > 0 {
		l.pace = max(l.pace, event.Millis(l.queue[0].Closed)-timing.Lagging) // skips a gap, such as an outage leaves
	}
	l.pace = min(max(l.pace, l.tip.twinClosed)+millis(elapsed)*9/8+1, l.received)
	if !l.backlog.draining && event.Millis(p.Closed)-l.tip.twinClosed < timing.Backlog && l.lag <= timing.Lagging {
		l.pace = l.received
	}
	for bytes := 0; len(l.queue) > 0 && bytes < maxMergedPerEntry && l.mergeFits(); {
		if event.Millis(l.queue[0].Closed-p.Closed) > timing.Ahead {
			break // its time would stay in this region, and come back in every rebuild of the twin
		}
		live := event.Millis(l.queue[0].Closed) <= l.pace
		if !live && !l.backlog.allows() {
			break
		}
		if ready, err := l.prepareNext(); !ready {
			return err
		}
		weight := weighAll(l.queue[0].Spans)
		if !l.throttle.merge(weight) {
			l.pace = event.Millis(p.TwinClosed) // or it would all come at once afterwards
			break
		}
		size := weight + weighSteps(l.queue[0].Steps)
		if bytes += size; !live {
			l.backlog.spend(size)
		}
		l.unmeasured += int64(sizeOf(l.queue[0])) // by the next measure, a backlog could have filled the disk
		l.waiting.clients.Charge(theTwin, int64(weight), l.throttle.memory())
		l.mergeEntry(p, l.dequeue())
	}
	if len(l.queue) == 0 {
		l.reconciler.forget()
		if l.backlog.draining && event.Millis(p.Closed-p.TwinClosed) < timing.Backlog {
			l.backlog.draining = false
			l.env.Logger().Info("the twin's backlog has drained")
		}
	}
	return nil
}

// prepareNext reports whether the first entry of the inbox can be merged in this step.
func (l *leader) prepareNext() (bool, error) {
	return l.reconciler.prepare(l.queue[0], l.knownTo(l.queue[0]))
}

// knownTo returns how far the twin knew our events when it made an entry, and so would have turned a copy away.
func (l *leader) knownTo(theirs *shardpb.Shipped) event.Millis {
	if theirs.Salvaged { // its position may be in another history of this log
		return 0
	}
	return event.Millis(max(theirs.Saw, l.tip.pairing.ShadowFrom))
}

// mergeEntry merges the entry that prepareNext has found ready.
func (l *leader) mergeEntry(p *proposal, theirs *shardpb.Shipped) {
	steps := l.fence.twinSteps(theirs, event.Millis(p.TwinSaw))
	p.TwinClosed, p.TwinSaw = theirs.Closed, max(p.TwinSaw, theirs.Saw)
	merged := &shardpb.Merged{Closed: theirs.Closed, Fresh: make([]byte, 0, len(theirs.Spans)), Steps: steps}
	if len(theirs.Spans)+len(steps) > 0 {
		p.Merged = append(p.Merged, merged)
	}
	clashes := p.Clashes
	if l.reconciler.reconcile(p, merged); theirs.Salvaged {
		l.mergedSalvage(p, theirs, merged, p.Clashes > clashes)
	}
}

// entryAt returns this log's entry at a commit time, also if it is only proposed.
func (l *leader) entryAt(stamp event.Millis) (*shardpb.Entry, error) {
	if int64(stamp) <= l.tip.pairing.ShadowFrom {
		return nil, wal.ErrTrimmed // a rebuilt log has only the records of these
	}
	if i := slices.IndexFunc(l.proposed, func(p *proposal) bool { return event.Millis(p.Closed) == stamp }); i >= 0 {
		return l.proposed[i].Entry, nil
	}
	return l.history.entry(stamp)
}
