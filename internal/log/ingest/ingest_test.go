package ingest

import (
	"errors"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// tested is a Stage on a log of its own.
type tested struct {
	*Stage
	log     *ledgertest.Log
	answers []Reply
}

func newTested(t *testing.T) *tested {
	log := ledgertest.Open(t, event.East)
	s := &tested{Stage: New(log.View, Config{StepWork: 1 << 20}), log: log}
	s.Regulate(ledger.Delay{}, Twin{})
	return s
}

func (s *tested) admit(delay ledger.Delay, spans ...event.Span) Effects {
	return s.Admit(&Append{Client: "c", Spans: spans, Done: func(ack Ack, err error) { s.answers = append(s.answers, Reply{Ack: ack, Err: err}) }}, delay)
}

// accept puts one request in an entry, and leaves that in flight.
func (s *tested) accept(t *testing.T, contended ledger.SeqSet, spans ...event.Span) (*shardpb.Entry, Reply) {
	t.Helper()
	s.admit(ledger.Delay{}, spans...)
	e := s.log.Next()
	acks, effects := s.Accept(e, contended)
	if len(acks) != 1 || len(effects.Refusals) != 0 {
		t.Fatalf("the request got %v, and the refusals %v", acks, effects.Refusals)
	}
	s.log.Propose(e)
	return e, acks[0]
}

func TestAnAckIsOnlyReturnedAndNamesItsEntry(t *testing.T) {
	s := newTested(t)
	e, ack := s.accept(t, nil, ledgertest.Span("s", 0, 5))
	if len(s.answers) != 0 || ledgertest.Count(e.Accepted) != 5 || !s.Empty() {
		t.Fatalf("before the commit the client has heard %v, and the entry has %d events", s.answers, ledgertest.Count(e.Accepted))
	}
	ack.Deliver()
	if got := s.answers[0]; got.Err != nil || got.Accepted != 5 || int64(got.Commit) != e.Closed {
		t.Fatalf("the client heard %+v", got)
	}
}

func TestAResendOfAnEntryInFlightIsADuplicate(t *testing.T) {
	s := newTested(t)
	s.accept(t, nil, ledgertest.Span("s", 0, 5))
	e, ack := s.accept(t, nil, ledgertest.Span("s", 3, 8))
	if ack.Accepted != 3 || ack.Duplicates != 2 || ledgertest.Count(e.Accepted) != 3 {
		t.Fatalf("the resend got %+v, and the entry has %d events", ack, ledgertest.Count(e.Accepted))
	}
}

func TestAContendedIdentityIsRefusedAndOthersAreTaken(t *testing.T) {
	s := newTested(t)
	contended := ledger.SeqSet{}
	contended.Add(new(ledgertest.Span("s", 4, 5)))
	e, ack := s.accept(t, contended, ledgertest.Span("s", 0, 5), ledgertest.Span("t", 0, 2))
	if ack.Err != ErrBeingMerged || ledgertest.Count(e.Accepted) != 2 {
		t.Fatalf("the request got %+v, and the entry has %d events", ack, ledgertest.Count(e.Accepted))
	}
}

func TestEveryRequestThatIsNotAcceptedGetsOneRefusal(t *testing.T) {
	s := newTested(t)
	s.admit(ledger.Delay{}, event.NewSpan("old", 0, []event.Event{{Time: 1}}))
	if acks, effects := s.Accept(s.log.Next(), nil); len(acks) != 0 || len(effects.Refusals) != 1 {
		t.Fatalf("an event from long ago got %v and %v", acks, effects.Refusals)
	}
	s.admit(ledger.Delay{}, ledgertest.Span("s", 0, 1))
	s.admit(ledger.Delay{}, ledgertest.Span("s", 1, 2))
	why := errors.New("deposed")
	if refusals := s.RefuseAll(why).Refusals; len(refusals) != 2 || refusals[1].Err != why || !s.Empty() || len(s.answers) != 0 {
		t.Fatalf("two waiting requests got %v", refusals)
	}
}

func TestEventsGoOnlyInANewEntry(t *testing.T) {
	s := newTested(t)
	ledgertest.WantPanic(t, "an entry with no commit time", func() { s.Accept(s.Tip.NextEntry(), nil) })
}

func TestAReservationOutlastsWhatIsSentUnderIt(t *testing.T) {
	s := newTested(t)
	s.accept(t, nil, event.Span{Source: "s"})
	page := dedupe.KeyOf("s", 0)
	last := s.Tip.Closed() + ledger.Millis(20*time.Second+s.Cluster.MaxAhead+s.Cluster.MaxAge) + ledger.AgeSlack
	if !s.reserved(page, last) || s.reserved(page, last+ledger.Millis(time.Minute)) {
		t.Errorf("it does not end soon after the last event that it covers has become too old")
	}
}
