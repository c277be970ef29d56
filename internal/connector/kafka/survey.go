package kafka

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// survey is what the brokers say that no poll does, because no record comes with it.
type survey struct {
	stop error // why the session must end
	gaps map[int32]gap
}

// gap is a partition's offsets [from, to), which hold nothing to read. Those below start have expired.
type gap struct {
	from  kgo.EpochOffset
	start int64
	to    kgo.EpochOffset
}

func (s *session) offerSurvey(ctx context.Context, surveys chan<- survey) {
	if len(surveys) == 0 {
		surveys <- s.survey(ctx)
	}
}

func (s *session) survey(ctx context.Context) survey {
	brief, cancel := context.WithTimeout(ctx, 3*askTimeout)
	defer cancel()
	metadata, err := checkTopics(brief, s.kafka, s.Topic)
	if err != nil {
		if ctx.Err() == nil {
			s.Logger.Warn("waiting for the topic", "error", err)
		}
		return survey{}
	}
	if lifeOf(metadata, s.Topic) != s.life {
		return survey{stop: errMadeAnew}
	}
	if err := s.checkCleanupPolicy(brief); errors.Is(err, errUnsafeTopic) {
		return survey{stop: err}
	}
	if n := int32(len(metadata.Topics[s.Topic].Partitions)); n > s.partitions.Load() {
		s.partitions.Store(n)
		s.consumer.Load().ForceRebalance()
	}
	gaps := map[int32]gap{}
	starts := listOffsets(brief, s.admin.ListStartOffsets, s.Topic)
	ends := listOffsets(brief, s.admin.ListCommittedOffsets, s.Topic)
	at := s.positions.all()
	for partition, from := range at {
		start, known := starts[partition]
		if before, seen := s.surveyed[partition]; !known || !seen || before != from || from.Offset >= ends[partition] { // it is moving, or at its end
			continue
		}
		to := max(from.Offset, start)
		if records, next, err := fetchOnce(brief, s.kafka, s.Topic, partition, to, readCommitted); err == nil && len(records) == 0 {
			to = next
		}
		gaps[partition] = gap{from, start, kgo.EpochOffset{Epoch: metadata.Topics[s.Topic].Partitions[partition].LeaderEpoch, Offset: to}}
	}
	s.surveyed = at
	return survey{gaps: gaps}
}

func (s *session) heedSurvey(surveyed survey) error {
	if surveyed.stop != nil {
		return surveyed.stop
	}
	now := time.Now()
	at := s.positions.all()
	for partition, gap := range surveyed.gaps {
		if from, owned := at[partition]; owned && from == gap.from && gap.to.Offset > from.Offset {
			s.reportExpired(partition, from.Offset, gap.start)
			s.positions.move(partition, gap.to, now)
		}
	}
	return nil
}
