package shard

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// listing is the answer to a ListBatches. It includes the entries in flight, so like an ack it waits until those are committed.
// It also waits for the voters to confirm the leader, since another may have acknowledged batches that it lacks.
type listing struct {
	Batches
	done      func(Batches, error)
	through   event.Millis
	confirmed bool
}

func (s *Shard) listBatches(q *ListBatches) {
	if s.replica == nil || s.leader == nil {
		q.Done(Batches{}, s.notLeading())
		return
	}
	l := s.leader
	if !l.tip.Open() || l.recovery.Dormant() {
		q.Done(Batches{}, l.refusing())
		return
	}
	answer := &listing{Batches: l.ingest.Batches(q.Source, q.Seq, q.Count), done: q.Done, through: l.tip.Closed()}
	answer.MoreReserved = l.ingest.WhichReserved(q.Source, q.Pages)
	l.listings = append(l.listings, answer)
	if !l.group.Confirm(func() {
		answer.confirmed = true
		l.releaseListings()
	}) {
		l.failListings()
	}
}

func (l *leader) releaseListings() {
	l.listings = slices.DeleteFunc(l.listings, func(a *listing) bool {
		due := a.confirmed && a.through <= l.ledger.Closed()
		if due {
			a.done(a.Batches, nil)
		}
		return due
	})
}

func (l *leader) failListings() {
	for _, a := range l.listings {
		a.done(Batches{}, l.notLeading())
	}
	l.listings = nil
}
