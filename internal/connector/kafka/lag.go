package kafka

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kadm"
)

// lagMeter asks the brokers at each scrape. What the last fetch said of the topic's ends would stand still just when the source does.
type lagMeter struct{ source *Source }

var lagMetric = prometheus.NewDesc("twinsurge_kafka_source_lag_records", "Offsets that are left to read or to store.", []string{"partition"}, nil)

// A sum over the figures that are given would look healthy just when some are missing.
var lagKnownMetric = prometheus.NewDesc("twinsurge_kafka_source_lag_known", "1 if lag_records has a figure for every partition that this connector answers for, or else 0.", nil, nil)

func (lagMeter) Describe(out chan<- *prometheus.Desc) {
	out <- lagMetric
	out <- lagKnownMetric
}

func (m lagMeter) Collect(out chan<- prometheus.Metric) {
	var known float64
	if s := m.source.current.Load(); s != nil {
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		defer cancel()
		lags, whole := s.lags(ctx)
		for partition, lag := range lags {
			out <- prometheus.MustNewConstMetric(lagMetric, prometheus.GaugeValue, float64(lag), fmt.Sprint(partition))
		}
		if whole {
			known = 1
		}
	}
	out <- prometheus.MustNewConstMetric(lagKnownMetric, prometheus.GaugeValue, known)
}

// lags covers this connector's partitions, and those that the group has given to nobody.
// A partition for which the brokers don't answer has no figure, rather than a false one.
func (s *session) lags(ctx context.Context) (_ map[int32]int64, whole bool) {
	at := s.positions.all()
	var asked kadm.OffsetForLeaderEpochRequest
	for partition, position := range at {
		if position.Epoch != noEpoch {
			asked.Add(s.Topic, partition, position.Epoch)
		}
	}
	var (
		asking       sync.WaitGroup
		starts, ends map[int32]int64
		epochEnds    kadm.OffsetsForLeaderEpochs
		offsets      map[int32]kadm.OffsetResponse
		offsetsErr   error
		others       map[int32]bool
		metadata     kadm.Metadata
		metadataErr  error
	)
	asking.Go(func() { starts = listOffsets(ctx, s.admin.ListStartOffsets, s.Topic) })
	asking.Go(func() { ends = listOffsets(ctx, s.admin.ListEndOffsets, s.Topic) })
	asking.Go(func() { offsets, offsetsErr = committed(ctx, s.admin, s.group, s.Topic) })
	asking.Go(func() { others = s.othersPartitions(ctx) })
	asking.Go(func() { metadata, metadataErr = checkTopics(ctx, s.kafka, s.Topic) })
	if asked != nil {
		epochEnds, _ = s.admin.OffsetForLeaderEpoch(ctx, asked)
	}
	asking.Wait()

	lags := map[int32]int64{}
	for partition, end := range ends {
		position, owned := at[partition]
		start, known := starts[partition]
		next := position.Offset
		switch cut, answered := epochEnds[s.Topic][partition]; {
		case !known || !owned && (others[partition] || offsetsErr != nil):
			continue
		case metadataErr == nil && lifeOf(metadata, s.Topic) != s.life:
			next = 0
		case !owned:
			next = offsets[partition].At
		case answered && cut.Err == nil && cut.EndOffset >= 0: // a source that waits for the cluster has yet to hear of a truncation
			next = min(next, cut.EndOffset)
		}
		lags[partition] = max(0, end-max(start, next))
	}
	whole = metadataErr == nil
	for partition := range metadata.Topics[s.Topic].Partitions {
		_, given := lags[partition]
		whole = whole && (given || others[partition])
	}
	return lags, whole
}

// othersPartitions returns those whose lag another connector of the group gives, so that a sum over connectors is right.
func (s *session) othersPartitions(ctx context.Context) map[int32]bool {
	var self string
	if consumer := s.consumer.Load(); consumer != nil {
		self, _ = consumer.GroupMetadata()
	}
	others := map[int32]bool{}
	groups, _ := s.admin.DescribeGroups(ctx, s.group) // in doubt, a lag is better given twice than not at all
	group := groups[s.group]
	group.Members = slices.DeleteFunc(group.Members, func(m kadm.DescribedGroupMember) bool { return m.MemberID == self })
	for partition := range group.AssignedPartitions()[s.Topic] {
		others[partition] = true
	}
	return others
}
