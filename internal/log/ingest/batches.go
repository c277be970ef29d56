package ingest

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
)

// Batches is the records of a page whose events could still be sent again.
type Batches struct {
	Records      []dedupe.Record
	Through      [2]event.Millis // by region, the commit time up to which none is missing
	Reserved     bool
	TwinSaw      event.Millis // how far the twin had merged this log before it took any batch that is missing
	MoreReserved []bool       // see WhichReserved
}

// Batches returns what the log remembers of count seqs from (source, seq), all in one page. That includes the entries in flight.
func (st *Stage) Batches(source string, seq uint64, count int) (b Batches) {
	b.Through[st.Region] = st.Tip.Closed()
	b.Through[st.Region.Twin()] = st.Tip.TwinClosed()
	if log := st.Tip.Integrity(); log.MayLackEvents() {
		b.Through[st.Region] = min(b.Through[st.Region], log.IntactThrough)
		b.Through[st.Region.Twin()] = min(b.Through[st.Region.Twin()], log.TwinIntactThrough)
	}
	b.TwinSaw = st.Applied.TwinSaw()
	asked := event.Span{FirstSeq: seq, Summary: event.Summary{Count: count}}
	oldest := st.Tip.Closed() - ledger.Millis(st.Cluster.MaxAge) - ledger.AgeSlack
	b.Records = slices.DeleteFunc(st.Applied.Dedupe().Overlaps(dedupe.KeyOf(source, seq), &asked), func(r dedupe.Record) bool { return r.Latest < oldest })
	b.Reserved = st.reserved(dedupe.KeyOf(source, seq), st.Tip.Closed())
	return b
}

// WhichReserved reports of some pages of a source whether each is reserved.
func (st *Stage) WhichReserved(source string, pages []uint64) (reserved []bool) {
	for _, page := range pages {
		reserved = append(reserved, st.reserved(dedupe.KeyOf(source, page<<event.PageBits), st.Tip.Closed()))
	}
	return reserved
}
