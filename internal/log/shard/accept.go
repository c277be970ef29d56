package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	maxAcceptedPerEntry = 2 << 20
	maxSpansPerEntry    = 16 << 10
	maxWaitingBytes     = 16 << 20
	spanOverhead        = 64

	// Events are refused while a range is this far behind the log,
	overloadLag event.Millis = 1000
	// or while an entry has waited this long for its quorum.
	overloadWait = time.Second
)

// intake holds the requests that wait for the next entry.
type intake struct {
	waiting      []*Append
	waitingBytes int
}

type pendingAck struct {
	Ack
	err  error
	done func(Ack, error)
}

func (a *Append) size() (bytes int) {
	for i := range a.Spans {
		bytes += len(a.Spans[i].Block) + spanOverhead
	}
	return bytes
}

// refusing says why events can't be taken now, or returns nil.
func (l *leader) refusing() error {
	switch {
	case l.discord == disowned:
		return refusal.New(refusal.Unavailable, "the other region knows an earlier life of this one; send there, and see 'twinsurge status'")
	case !l.open():
		return refusal.New(refusal.Unavailable, "this region is still %s with the other; resend, or send there", l.opening())
	case l.group.DiskLow():
		return refusal.New(refusal.DiskFull, "the log's disks are nearly full; resend later, or to the other region")
	case l.waitingBytes > maxWaitingBytes || len(l.proposed) > 0 && l.env.Uptime()-l.proposed[0].at > overloadWait:
		return refusal.New(refusal.Overloaded, "the log is not keeping up; resend later")
	case l.lag > overloadLag:
		return refusal.New(refusal.Overloaded, "the windows are %d ms behind the log; resend later", l.lag)
	case l.ledger.dedupe.Bytes() > l.DedupeBytes:
		return refusal.New(refusal.Overloaded, "too many batches to remember; send fewer and larger ones, from fewer sources")
	}
	return nil
}

func (l *leader) admit(request *Append) {
	if err := l.refusing(); err != nil {
		request.Done(Ack{}, err)
		return
	}
	l.waiting, l.waitingBytes = append(l.waiting, request), l.waitingBytes+request.size()
}

// accept moves waiting requests into an entry, less the events already stored.
func (l *leader) accept(p *proposal) {
	if len(l.waiting) == 0 {
		return
	}
	p.Accepted = make([]byte, 0, min(l.waitingBytes, maxAcceptedPerEntry))
	taken := 0
	for spans := 0; taken < len(l.waiting) && len(p.Accepted) < maxAcceptedPerEntry && spans < maxSpansPerEntry; taken++ {
		request := l.waiting[taken]
		l.waiting[taken], l.waitingBytes, spans = nil, l.waitingBytes-request.size(), spans+len(request.Spans)
		if !l.timely(request.Spans, event.Millis(p.Closed)) {
			request.Done(Ack{}, refusal.New(refusal.Unavailable, "the log's time is far from the events' times, so a clock is wrong; resend later"))
			continue
		}
		ack := pendingAck{Ack: Ack{Commit: event.Millis(p.Closed)}, done: request.Done}
		for i := range request.Spans {
			l.acceptSpan(p, &request.Spans[i], &ack)
		}
		p.acks = append(p.acks, ack)
	}
	l.waiting = l.waiting[taken:]
}

// timely decides age on commit time, as forgetting does, so that no event is
// accepted whose first copy may have been forgotten.
func (l *leader) timely(spans []event.Span, commit event.Millis) bool {
	for i := range spans {
		if spans[i].Earliest < commit-millis(l.Cluster.MaxAge)-ageSlack || spans[i].Latest > commit+millis(l.Cluster.MaxAhead)+ageSlack {
			return false
		}
	}
	return true
}

func (l *leader) acceptSpan(p *proposal, s *event.Span, ack *pendingAck) {
	key := dedupe.KeyOf(s.Source, s.FirstSeq)
	store := func(s *event.Span) {
		p.Accepted = appendSpan(p.Accepted, s)
		l.ledger.add(key, s, l.ledger.region, event.Millis(p.Closed))
		ack.Accepted += s.Count
	}
	overlaps := l.ledger.dedupe.Overlaps(key, s)
	if overlaps == nil {
		store(s)
		return
	}
	events, _ := event.DecodeBlock(nil, s.Block)
	verdicts := dedupe.Sift(s.FirstSeq, events, overlaps)
	for from, to := range dedupe.Runs(verdicts) {
		switch first := s.FirstSeq + uint64(from); verdicts[from] {
		case dedupe.New:
			store(new(event.NewSpan(s.Source, first, events[from:to])))
		case dedupe.Duplicate:
			ack.Duplicates += to - from
		case dedupe.Reused:
			ack.err = refusal.New(refusal.IdentityReused, "source %q already sent other events as seq %d to %d; "+
				"use new seqs, or a new source", s.Source, first, first+uint64(to-from-1))
		}
	}
}
