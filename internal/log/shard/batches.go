package shard

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
)

// ListBatches is the message that asks a shard's leader what it remembers of Count seqs
// from (Source, Seq), all in one page. Done is called once, as the shard's actor.
type ListBatches struct {
	Source string
	Seq    uint64
	Count  int
	Done   func(Batches, error)
}

// Batches is the records of a page whose events could still be sent again.
type Batches struct {
	Records []dedupe.Record
	Through [2]event.Millis // by region, the commit time up to which none is missing
}

func (s *Shard) batches(source string, seq uint64, count int) (b Batches, _ error) {
	if s.replica == nil || s.leader == nil {
		return b, s.notLeading()
	}
	l, region := s.leader, s.env.Self().Region
	if !l.open() || l.dormant() {
		return b, l.refusing()
	}
	b.Through[region], b.Through[region.Twin()] = l.tip.closed, l.tip.twinClosed
	asked := event.Span{FirstSeq: seq, Summary: event.Summary{Count: count}}
	b.Records = slices.DeleteFunc(l.ledger.dedupe.Overlaps(dedupe.KeyOf(source, seq), &asked), func(r dedupe.Record) bool {
		return r.Latest < l.tip.closed-millis(l.Cluster.MaxAge)-ageSlack
	})
	return b, nil
}
