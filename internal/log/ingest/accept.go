package ingest

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	maxAcceptedPerEntry = 2 << 20
	maxSpansPerEntry    = 16 << 10
	maxWaitingBytes     = 16 << 20
	// An event that is already stored is only compared, which costs a small part of counting it.
	duplicateDiscount = 8
	// A client's turn comes later by a byte for this much of Config.StepWork.
	workPerByte = 2
)

// progress is how far a request has come.
type progress struct {
	Reply
	left    []int // its spans that are still to be judged, by index
	refused error // why some events were left out
}

func (a *Append) size() (bytes int) {
	for i := range a.Spans {
		bytes += ledger.Weigh(&a.Spans[i])
	}
	return bytes
}

// Accept moves waiting requests into an entry, less the events that are already stored, and charges for the entry's events.
// The entry must have its commit time, and the twin's events. The acks are due once the entry is committed.
//
// contended is the identities that replication is comparing with this log, or nil. A client is told to resend those.
func (st *Stage) Accept(e *shardpb.Entry, contended ledger.SeqSet) (acks []Reply, _ Effects) {
	if event.Millis(e.Closed) <= st.Tip.Closed() || len(e.Accepted) > 0 {
		panic("ingest: events must go in a new entry with a new commit time")
	}
	st.contended = contended
	st.budgets.chargeOthers(e)
	if st.mayAccept() {
		e.Accepted = make([]byte, 0, min(st.waiting.bytes, maxAcceptedPerEntry))
	}
	identities := st.Applied.Dedupe()
	until := identities.Work() + st.config.StepWork
	leave := st.waiting.bytes - maxAcceptedPerEntry
	for spans := 0; st.mayAccept() && st.waiting.bytes > leave && spans < maxSpansPerEntry && identities.Work() < until; {
		request := st.waiting.pop(st.next())
		spans += len(request.Spans)
		if !st.timely(request, event.Millis(e.Closed)) {
			st.refuse(request, refusal.New(refusal.Unavailable, "the log's time is far from the events' times, so a clock is wrong; resend later"))
			continue
		}
		accepted := len(e.Accepted)
		work := identities.Work()
		judged, ack := st.acceptSpans(e, request, until)
		if ack != nil {
			acks = append(acks, *ack)
		}
		stored := ledger.WeighAll(e.Accepted[accepted:])
		cost := stored + max(judged-stored, 0)/duplicateDiscount
		st.charge(request.Client, cost, max(cost, (identities.Work()-work)/workPerByte))
	}
	st.heldBack = !st.waiting.empty()
	st.contended = nil
	st.budgets.writeCharges(e)
	return acks, st.effects()
}

func (st *Stage) isContended(s *event.Span) bool {
	return len(st.contended) > 0 && st.contended.Meets(s)
}

// timely decides age on commit time, as forgetting does, so that no event is
// accepted whose first copy may have been forgotten.
func (st *Stage) timely(request *Append, commit event.Millis) bool {
	for i := range request.Spans {
		s := &request.Spans[i]
		if s.Count == 0 {
			continue // a reservation
		}
		tooOld := s.Earliest < ledger.Oldest(st.Cluster, commit) && !(request.Overdue && st.outlined(s, commit))
		if tooOld || s.Latest > commit+ledger.Millis(st.Cluster.MaxAhead)+ledger.AgeSlack {
			return false
		}
	}
	return true
}

// outlined reports whether a span can be judged despite its age. A copy in the twin's backlog is in no outline here, and the twin may have forgotten it.
func (st *Stage) outlined(s *event.Span, commit event.Millis) bool {
	known := append(st.Applied.Dedupe().Outlined(), dedupe.Stretch{From: ledger.Oldest(st.Cluster, commit), Through: s.Latest})
	events, _ := event.DecodeBlock(nil, s.Block)
	return commit-st.Tip.TwinClosed() < ledger.AgeSlack && !slices.ContainsFunc(events, func(e event.Event) bool {
		return !slices.ContainsFunc(known, func(times dedupe.Stretch) bool { return times.Has(e.Time) })
	})
}

// acceptSpans judges a request's spans until the dedupe table's work reaches until, and returns their weight.
// If spans are left, the request waits for another entry, and ack is nil.
func (st *Stage) acceptSpans(e *shardpb.Entry, request *Append, until int) (judged int, ack *Reply) {
	at := request.begun
	q := st.budgets.openQuota(request.Client)
	if at == nil {
		at = &progress{Reply: Reply{done: request.Done}, left: make([]int, len(request.Spans))}
		for i := range at.left {
			at.left[i] = i
		}
	}
	for ; len(at.left) > 0 && st.Applied.Dedupe().Work() < until; at.left = at.left[1:] {
		i := at.left[0]
		known := at.Duplicates
		st.acceptSpan(e, &request.Spans[i], request.Overdue, &q, &at.Reply)
		if at.Duplicates > known {
			if at.DuplicatesBySpan == nil {
				at.DuplicatesBySpan = make([]uint32, len(request.Spans))
			}
			at.DuplicatesBySpan[i] = uint32(at.Duplicates - known)
		}
		judged += ledger.Weigh(&request.Spans[i])
	}
	st.budgets.closeQuota(&q, event.Millis(e.Closed))
	at.Accepted += int(q.used.events)
	at.refused = cmp.Or(at.refused, q.refused)
	if len(at.left) > 0 {
		if request.begun == nil {
			slices.SortStableFunc(at.left, func(i, j int) int { return ledger.ComparePages(&request.Spans[i], &request.Spans[j]) })
		}
		st.waiting.putBack(&Append{Client: request.Client, Spans: request.Spans, Done: request.Done, Overdue: request.Overdue, begun: at})
		return judged, nil
	}
	// A refusal that asks for a resend comes first, or the sender would give up on events that are fine.
	at.Commit = event.Millis(e.Closed)
	at.Err = cmp.Or(at.refused, at.Err)
	return judged, &at.Reply
}

// ErrBeingMerged refuses an event whose identity replication is comparing just now.
var ErrBeingMerged error = refusal.New(refusal.Unavailable, "the other region has some of these events, which are being merged just now; resend them")

// ErrFetchingDigests refuses a resend that can't yet be told from a reuse of its identities.
var ErrFetchingDigests error = refusal.New(refusal.Unavailable, "these identities are known, and the log is still fetching what it compares their events with; resend them")

// ErrDigestsLost refuses a part of a batch that can never be told from one.
var ErrDigestsLost error = refusal.New(refusal.Unavailable, "these identities are known, but both regions have lost the digests of their single events; "+
	"resend them in the whole batches that GET /v1/batches lists")

// store adds a span of new events to an entry, unless that would have the merge start over.
func (st *Stage) store(e *shardpb.Entry, q *quota, key dedupe.Key, s *event.Span) {
	if st.isContended(s) {
		q.refused = cmp.Or(q.refused, ErrBeingMerged)
		return
	}
	st.budgets.store(e, q, key, s)
}

func (st *Stage) acceptSpan(e *shardpb.Entry, s *event.Span, overdue bool, q *quota, ack *Reply) {
	key := dedupe.KeyOf(s.Source, s.FirstSeq)
	if s.Count == 0 {
		st.reserve(e, q, key)
		return
	} else if ledger.IsReservation(s) { // from a log that was set aside
		st.storeReservation(e, q, s)
		return
	}
	overlaps := st.Applied.Dedupe().Overlaps(key, s)
	barred := !s.Reserved && st.reserved(key, event.Millis(e.Closed))
	if overlaps == nil && !barred && !overdue {
		st.store(e, q, key, s)
		return
	}
	events, _ := event.DecodeBlock(nil, s.Block)
	if err := st.Applied.Dedupe().ResolveAll(overlaps, s.FirstSeq, events); err == dedupe.ErrLost {
		q.refused = cmp.Or(q.refused, ErrDigestsLost)
		return
	} else if err != nil {
		q.refused = cmp.Or(q.refused, ErrFetchingDigests)
		return
	}
	sift := dedupe.Sift
	if st.Applied.Clashes() > 0 {
		sift = dedupe.SiftAfterClash
	}
	verdicts := sift(s.FirstSeq, events, overlaps)
	if overdue {
		st.Applied.Dedupe().SiftSpent(key, s.FirstSeq, events, verdicts)
	}
	for from, to := range dedupe.Runs(verdicts) {
		switch first := s.FirstSeq + uint64(from); verdicts[from] {
		case dedupe.New:
			if barred {
				ack.Err = cmp.Or(ack.Err, errReserved(s.Source))
				continue
			}
			st.store(e, q, key, new(s.Part(events, from, to)))
		case dedupe.Duplicate:
			ack.Duplicates += to - from
		case dedupe.Reused:
			if ack.Err != nil {
				continue
			}
			ack.Err = refusal.New(refusal.IdentityReused, "source %q already sent other events as seq %d to %d; "+
				"use new seqs, or a new source", s.Source, first, first+uint64(to-from-1))
		}
	}
}
