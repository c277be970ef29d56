package kafka

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

const shortNameShared = "the cluster has another event under this offset and the source of an earlier release, so this record may not have counted. " +
	"If two Kafka clusters share that source, move this partition's leader, which ends its use"

// checkDuplicates is for a run under a short name, of which the cluster has dropped some events as duplicates.
// The cluster tells two events of one identity apart only by their batches' bounds and times, and a short name may be shared.
// So each record that no stored batch is shown to hold is a dead letter. It can't take its full name: a connector that came
// after the other batch had expired, or that is in the other region of a cut, would store it under the short one too.
//
// again has the records that no batch covers, as when the other region gave the answer. Those of refused are left out.
func (s *session) checkDuplicates(ctx context.Context, r run, refused []letter) (again []run, dead []letter, _ error) {
	settled := map[*kgo.Record]bool{}
	for _, l := range refused {
		settled[l.of] = true
	}
	for firstSeq, records := range event.Pages(r.firstSeq, r.records) {
		listed, err := s.Cluster.ListBatchesAt(ctx, r.source, firstSeq, len(records))
		if err != nil {
			return nil, nil, err
		}
		offsets := span{int64(firstSeq), int64(firstSeq) + int64(len(records))}
		widest := offsets
		for _, batch := range listed.Batches {
			widest.From = min(widest.From, spanOf(batch).From)
			widest.To = max(widest.To, spanOf(batch).To)
		}
		sent := r.within(offsets)
		var read stretch
		if err := whenReady(ctx, s.Logger, func() (err error) {
			read, err = s.widen(ctx, sent, widest)
			return err
		}); err != nil {
			return nil, nil, err
		}
		covered := map[*kgo.Record]bool{}
		for _, batch := range listed.Batches {
			own := read.gives(batch)
			for _, record := range sent.within(spanOf(batch)).records {
				covered[record] = true
				settled[record] = settled[record] || own
			}
		}
		for i, record := range sent.records {
			switch {
			case settled[record]:
			case covered[record]:
				dead = append(dead, letter{record, client.IdentityReused, shortNameShared})
			default:
				again = append(again, run{r.source, firstSeq, true, sent, nil, false}.only(i))
			}
		}
	}
	return again, dead, nil
}

// widen adds to a stretch, which isn't empty, the records on either side of it within some offsets.
func (s *session) widen(ctx context.Context, middle stretch, offsets span) (stretch, error) {
	first := middle.records[0]
	last := middle.records[len(middle.records)-1]
	before, err := s.readStretch(ctx, first.Partition, span{offsets.From, first.Offset})
	if err != nil {
		return stretch{}, err
	}
	after, err := s.readStretch(ctx, first.Partition, span{last.Offset + 1, offsets.To})
	return stretch{slices.Concat(before.records, middle.records, after.records), slices.Concat(before.events, middle.events, after.events)}, err
}
