package kafka

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// span is the offsets [From, To).
type span struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

func (s span) has(offset int64) bool { return s.From <= offset && offset < s.To }

func anyHas(spans []span, offset int64) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.has(offset) })
}

func spanOf(batch *apiv1.ListBatchesResponse_Stored) span {
	return span{int64(batch.FirstSeq), int64(batch.FirstSeq) + int64(batch.Count)}
}

// stretch is some of a partition's records in order, and the events that an earlier release made of them.
type stretch struct {
	records []*kgo.Record
	events  []event.Event
}

func (s *session) readStretch(ctx context.Context, partition int32, offsets span) (stretch, error) {
	records, err := s.recordsBetween(ctx, partition, offsets.From, offsets.To)
	if err != nil {
		return stretch{}, err
	}
	d, err := s.decode(ctx, records, false)
	if err != nil {
		return stretch{}, err
	}
	return stretch{records, d.shapes[0].events}, nil // an earlier release stored the events that this one doubts
}

func (s stretch) within(offsets span) stretch {
	byOffset := func(r *kgo.Record, offset int64) int { return cmp.Compare(r.Offset, offset) }
	from, _ := slices.BinarySearchFunc(s.records, offsets.From, byOffset)
	to, _ := slices.BinarySearchFunc(s.records, offsets.To, byOffset)
	return stretch{s.records[from:to], s.events[from:to]}
}

// gives reports whether a stored batch is of these very records.
func (s stretch) gives(batch *apiv1.ListBatchesResponse_Stored) bool {
	events := s.within(spanOf(batch)).events
	return len(events) == int(batch.Count) && event.Summarize(batch.FirstSeq, events).Digest == batch.Digest
}

// shortPage is what the cluster has under one page of a partition's short name.
type shortPage struct {
	records []*kgo.Record
	own     []span // these hold this topic's records
	unsure  []span // these may: the topic has lost some of the records to compare
	foreign []span // these hold other records, as of another Kafka cluster
}

// inquiry compares a topic with what the cluster has under its short names.
type inquiry struct {
	*session
	lister       stored.Lister
	starts, ends map[int32]int64
	epochs       map[int32]int32
}

// askCluster finds an earlier release that Kafka's groups don't show, and short names that other records have too.
// epochs has the current leader epoch of each partition to ask about.
func (s *session) askCluster(ctx context.Context, found *earlier, epochs map[int32]int32) (err error) {
	if len(epochs) == 0 {
		return nil
	}
	q := &inquiry{session: s, lister: stored.Lister{Client: s.Cluster}, epochs: epochs,
		starts: listOffsets(ctx, s.admin.ListStartOffsets, s.Topic), ends: listOffsets(ctx, s.admin.ListEndOffsets, s.Topic)}
	found.ends = q.ends
	var partitions []int32
	for partition := range epochs {
		_, hasStart := q.starts[partition]
		_, hasEnd := q.ends[partition]
		if !hasStart || !hasEnd {
			found.leaderless = append(found.leaderless, partition)
		} else if s.names.hasShort(partition) {
			partitions = append(partitions, partition)
		}
	}
	for _, partition := range partitions {
		if !found.began {
			if found.began, err = q.mayHaveBeenSent(ctx, partition); err != nil {
				if s.decoder.Identity != nil && client.ReasonOf(err) == client.Forbidden { // the token is for the identity's name alone
					return nil
				}
				return err
			}
		}
	}
	if !found.began {
		return nil
	}
	for _, partition := range partitions {
		if err := q.findSharing(ctx, partition, found); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveBeenSent looks for an earlier release's batches. A cluster that was never upgraded is unlikely to have met
// that release, so only the ends of a long partition are looked at, and a cut is no reason for doubt.
func (q *inquiry) mayHaveBeenSent(ctx context.Context, partition int32) (bool, error) {
	const pagesAtEachEnd = 4
	upgraded := stored.Upgraded(q.Cluster)
	start := q.starts[partition]
	first := start >> event.PageBits
	last := q.ends[partition] >> event.PageBits
	for page := first; page <= last; page++ {
		if page == first+pagesAtEachEnd && !upgraded {
			page = max(page, last-pagesAtEachEnd+1)
		}
		p, err := q.compare(ctx, partition, page)
		if err != nil || len(p.own) > 0 || anyHas(p.unsure, start) || upgraded && q.lister.CutOff {
			return err == nil, err
		}
	}
	return false, nil
}

// findSharing adds a partition to found.shared if other records have its short name's seqs, from an earlier release's commit on.
func (q *inquiry) findSharing(ctx context.Context, partition int32, found *earlier) error {
	committed := max(found.offsets[partition], q.starts[partition])
	end := sharedEnd{Sent: committed}
	var shared bool
	for page := committed >> event.PageBits; page <= q.ends[partition]>>event.PageBits; page++ {
		p, err := q.compare(ctx, partition, page)
		if err != nil {
			return err
		}
		shared = shared || len(p.foreign) > 0
		sent := slices.Concat(p.own, p.unsure)
		for _, offsets := range sent {
			end.Sent = max(end.Sent, offsets.To)
		}
		for _, record := range p.records {
			uncommitted := record.Offset >= committed || record.LeaderEpoch > found.epochs[partition]
			if uncommitted && anyHas(p.foreign, record.Offset) && !anyHas(sent, record.Offset) {
				end.addRefused(record.Offset)
			}
		}
	}
	if shared && q.lister.CutOff { // so how far the earlier release got isn't known yet
		return fmt.Errorf("the cluster has other events under the source %s, as of another Kafka cluster or --mapping, so this connector starts "+
			"once the regions hear each other", q.names.short(partition))
	} else if shared {
		found.shared[partition] = &end
	}
	return nil
}

func (q *inquiry) compare(ctx context.Context, partition int32, page int64) (p shortPage, _ error) {
	batches, err := q.lister.Page(ctx, q.names.short(partition), uint64(page))
	if client.ReasonOf(err) == client.Conflict { // the other region is too old to say, which is as a cut
		return p, nil
	} else if err != nil || len(batches) == 0 {
		return p, err
	}
	read, err := q.readStretch(ctx, partition, span{max(q.starts[partition], page<<event.PageBits), (page + 1) << event.PageBits})
	if err != nil {
		return p, err
	}
	p.records = read.records
	for _, batch := range batches {
		offsets := spanOf(batch)
		records := read.within(offsets).records
		switch {
		case read.gives(batch):
			p.own = append(p.own, offsets)
		case len(records) < int(batch.Count) && offsets.To <= q.ends[partition]:
			p.unsure = append(p.unsure, offsets)
		default:
			cut := q.lastPossibleCut(partition, offsets, records)
			if cut > offsets.From {
				p.unsure = append(p.unsure, span{offsets.From, cut})
			}
			p.foreign = append(p.foreign, span{cut, offsets.To})
		}
	}
	return p, nil
}

// lastPossibleCut returns the last of some offsets at which a leader may have truncated the partition, or else the first.
// A batch that differs from the topic may still hold the records before a truncation.
func (q *inquiry) lastPossibleCut(partition int32, offsets span, records []*kgo.Record) int64 {
	if len(records) == 0 {
		return offsets.From
	}
	last := records[len(records)-1]
	if last.Offset+1 < offsets.To && q.epochs[partition] > last.LeaderEpoch {
		return last.Offset + 1
	}
	if i := slices.IndexFunc(records, func(r *kgo.Record) bool { return r.LeaderEpoch == last.LeaderEpoch }); i > 0 {
		return records[i].Offset
	}
	return offsets.From
}
