package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	maxAcceptedPerEntry = 2 << 20
	maxSpansPerEntry    = 16 << 10
	maxWaitingBytes     = 16 << 20
	// An event that is already stored is only compared, which costs a small part of counting it.
	duplicateDiscount = 8
	// A client's turn comes later by a byte for this much of Tuning.StepWork.
	workPerByte = 2
)

// intake holds the requests that wait for the next entry.
type intake struct {
	waiting    waiting
	admittedAt time.Duration // when the last of them came
	throttle   throttle
	twinLimit  twinLimit
	heldBack   bool // the last entry left some waiting
	timed      bool // a timer will commit them
}

type pendingAck struct {
	Ack
	err  error
	done func(Ack, error)
}

// progress is how far a request has come.
type progress struct {
	pendingAck
	left    []int // its spans that are still to be judged, by index
	refused error // why some events were left out
}

func (a *Append) size() (bytes int) {
	for i := range a.Spans {
		bytes += weigh(&a.Spans[i])
	}
	return bytes
}

// refusing says why events can't be taken now, or returns nil.
func (l *leader) refusing() error {
	switch {
	case l.discord == disowned && !l.superseded:
		return refusal.New(refusal.Unavailable, "the other region knows an earlier life of this one; send there, and see 'twinsurge status'")
	case !l.open():
		return refusal.New(refusal.Unavailable, "this region is still %s with the other; resend, or send there", l.opening())
	case l.dormant():
		err := refusal.New(refusal.Unavailable, "%s; send to the other region, and see 'twinsurge status'", l.whyDormant())
		err.Dormant = true
		return err
	case l.draining():
		return refusal.New(refusal.Unavailable, "this region is about to be rebuilt; send to the other")
	case l.aheadBy() > 0:
		return refusal.New(refusal.Unavailable, "the log's time is ahead of the clocks; send to the other region, and see 'twinsurge status'")
	case l.resting:
		return refusal.New(refusal.DiskFull, "the log's disks are full, and it has stopped until it reaches the other region or is given room; resend later, or there")
	case l.group.DiskLow():
		return refusal.New(refusal.DiskFull, "the log's disks are nearly full; resend later, or to the other region")
	}
	return nil
}

// swamped says why the region is too far behind for a request to wait, or returns nil.
func (l *leader) swamped() error {
	switch {
	case l.commitWait() > overloadDelay:
		return refusal.Exhausted(Intake, "the log is not keeping up; resend later")
	case l.lag > millis(overloadDelay):
		return refusal.Exhausted(Intake, "the windows are %d ms behind the log; resend later", l.lag)
	}
	return nil
}

func (l *leader) admit(request *Append) {
	l.showEvents(request.Spans) // also to a dormant log, which may not open until its time is confirmed
	if err := l.refusing(); err != nil {
		request.Done(Ack{}, err)
		return
	}
	now := l.env.Uptime()
	l.unseen.hearEvents(request.Spans, now)
	if !l.allows(request.Client, request.size()) {
		if err := l.swamped(); err != nil {
			l.turnAway(request, err, now)
			return
		}
	}
	l.waiting.push(request)
	l.admittedAt = now
	l.shed(now)
}

// commitWait returns how long the oldest entry has waited for its quorum.
func (l *leader) commitWait() time.Duration {
	if len(l.proposed) == 0 {
		return 0
	}
	return l.env.Uptime() - l.proposed[0].at
}

// regulate sets the pace of intake for a beat, and refuses requests if that leaves too many waiting.
func (l *leader) regulate() {
	usual, twinBehind := l.history.volumeAfter(l.ledger.closed-millis(usualSpan)).weight, time.Duration(l.ledger.closed-l.acked+l.twinLag)*time.Millisecond
	l.throttle.ceiling = l.twinLimit.beat(timing.Beat, float64(usual)/usualSpan.Seconds(), l.throttle.strict > 0, l.twinMerges(), twinBehind)
	p := pressure{lag: time.Duration(l.lag) * time.Millisecond, commitWait: l.commitWait(), usualBytes: usual, average: l.twinLimit.average,
		queued: l.heldBack, shared: l.waiting.shared(), busy: l.Busy.Share() >= actor.BusyEnough}
	if next := l.next(); next != nil && !l.throttle.earned() && !l.modest(next.Client) {
		twinBehindHere := l.tip.closed - l.tip.twinClosed
		// A flood gives way to a short backlog from the twin, which it is likely to have caused. That of a cut takes too long.
		p.twinWaits = twinBehindHere < timing.Replaying && l.received-l.tip.twinClosed > timing.Lagging
		p.hogging, p.strained = next.Backlog.bytes, l.readers.Strained(l.tip.pairing.GetIncarnation())
	}
	l.throttle.beat(timing.Beat, p)
	l.waiting.forgive(l.env.Uptime())
	l.shed(l.env.Uptime())
}

// accept moves waiting requests into an entry, less the events already stored.
func (l *leader) accept(p *proposal) {
	for l.dormant() && !l.waiting.empty() { // the log was refused while they waited
		l.waiting.pop(l.next()).Done(Ack{}, l.refusing())
	}
	if l.mayAccept() {
		p.Accepted = make([]byte, 0, min(l.waiting.bytes, maxAcceptedPerEntry))
	}
	until := l.workDone() + l.StepWork
	for spans, rest := 0, l.waiting.bytes-maxAcceptedPerEntry; l.mayAccept() && l.waiting.bytes > rest && spans < maxSpansPerEntry && l.workDone() < until; {
		request := l.waiting.pop(l.next())
		spans += len(request.Spans)
		if !l.timely(request.Spans, event.Millis(p.Closed)) {
			request.Done(Ack{}, refusal.New(refusal.Unavailable, "the log's time is far from the events' times, so a clock is wrong; resend later"))
			continue
		}
		accepted, work := len(p.Accepted), l.workDone()
		judged := l.acceptSpans(p, request, until)
		stored := weighAll(p.Accepted[accepted:])
		cost := stored + max(judged-stored, 0)/duplicateDiscount
		l.charge(request.Client, cost, max(cost, (l.workDone()-work)/workPerByte))
	}
	l.heldBack = !l.waiting.empty()
}

// timely decides age on commit time, as forgetting does, so that no event is
// accepted whose first copy may have been forgotten.
func (l *leader) timely(spans []event.Span, commit event.Millis) bool {
	for i := range spans {
		if spans[i].Count == 0 {
			continue // a reservation
		}
		if spans[i].Earliest < commit-millis(l.Cluster.MaxAge)-ageSlack || spans[i].Latest > commit+millis(l.Cluster.MaxAhead)+ageSlack {
			return false
		}
	}
	return true
}

// acceptSpans judges a request's spans until workDone reaches until, and returns
// their weight. If any are left, the request waits for another entry, and is answered after the last.
func (l *leader) acceptSpans(p *proposal, request *Append, until int) (judged int) {
	at, tab := request.begun, l.budgets.openTab(request.Client)
	if at == nil {
		at = &progress{pendingAck: pendingAck{done: request.Done}, left: make([]int, len(request.Spans))}
		for i := range at.left {
			at.left[i] = i
		}
	}
	for ; len(at.left) > 0 && l.workDone() < until; at.left = at.left[1:] {
		i, known := at.left[0], at.Duplicates
		if l.acceptSpan(p, &request.Spans[i], &tab, &at.pendingAck); at.Duplicates > known {
			if at.DuplicatesBySpan == nil {
				at.DuplicatesBySpan = make([]uint32, len(request.Spans))
			}
			at.DuplicatesBySpan[i] = uint32(at.Duplicates - known)
		}
		judged += weigh(&request.Spans[i])
	}
	l.budgets.closeTab(&tab, event.Millis(p.Closed))
	at.Accepted, at.refused = at.Accepted+int(tab.used.events), cmp.Or(at.refused, tab.refused)
	if len(at.left) > 0 {
		if request.begun == nil {
			slices.SortStableFunc(at.left, func(i, j int) int { return comparePages(&request.Spans[i], &request.Spans[j]) })
		}
		l.waiting.putBack(&Append{Client: request.Client, Spans: request.Spans, Done: request.Done, begun: at})
		return judged
	}
	// A refusal that asks for a resend comes first, or the sender would give up on events that are fine.
	at.Commit, at.err = event.Millis(p.Closed), cmp.Or(at.refused, at.err)
	p.acks = append(p.acks, at.pendingAck)
	return judged
}

var errBeingMerged error = refusal.New(refusal.Unavailable, "the other region has some of these events, which are being merged just now; resend them")

// store adds a span of new events to an entry, unless that would have the merge start over.
func (l *leader) store(p *proposal, tab *tab, key dedupe.Key, s *event.Span) {
	if l.reconciler.busyWith(s) {
		tab.refused = cmp.Or(tab.refused, errBeingMerged)
		return
	}
	l.budgets.store(p, tab, key, s)
}

func (l *leader) acceptSpan(p *proposal, s *event.Span, tab *tab, ack *pendingAck) {
	key := dedupe.KeyOf(s.Source, s.FirstSeq)
	if s.Count == 0 {
		l.reserve(p, tab, key)
		return
	}
	overlaps, barred := l.ledger.dedupe.Overlaps(key, s), !s.Reserved && l.reserved(key, event.Millis(p.Closed))
	if overlaps == nil && !barred {
		l.store(p, tab, key, s)
		return
	}
	events, _ := event.DecodeBlock(nil, s.Block)
	sift := dedupe.Sift
	if l.ledger.clashes > 0 {
		sift = dedupe.SiftAfterClash
	}
	verdicts := sift(s.FirstSeq, events, overlaps)
	for from, to := range dedupe.Runs(verdicts) {
		switch first := s.FirstSeq + uint64(from); verdicts[from] {
		case dedupe.New:
			if barred {
				ack.err = cmp.Or(ack.err, errReserved(s.Source))
				continue
			}
			l.store(p, tab, key, new(event.NewSpan(s.Source, first, events[from:to])))
		case dedupe.Duplicate:
			ack.Duplicates += to - from
		case dedupe.Reused:
			if ack.err != nil {
				continue
			}
			ack.err = refusal.New(refusal.IdentityReused, "source %q already sent other events as seq %d to %d; "+
				"use new seqs, or a new source", s.Source, first, first+uint64(to-from-1))
		}
	}
}

// workDone rises with all that is looked up or read to judge requests.
func (l *leader) workDone() int { return l.ledger.dedupe.Work() - l.reconciler.work }
