package kafka

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	maxPollRecords = 50_000
	// After a poll of this many records, the next doesn't wait for the cluster's answer. After a smaller one it does,
	// which gathers the records of a quiet topic into fewer batches.
	busyPollRecords = 2000
	maxPollsInHand  = 6
	stalledAfter    = 10 * time.Second
)

// poll is the records of one poll on their way. Several are stored at once, but each is finished
// only after those before it, so a position never passes a record that isn't stored.
type poll struct {
	fetches   kgo.Fetches
	fetchedAt time.Time
	// surveyed is from before the poll, and is heeded only after the records that the client
	// had fetched by then: those may have left the broker since, and are not lost.
	surveyed survey

	stored chan struct{} // closed once the fields below are set
	sent   bool          // or else it is the last, and nothing of it went to the cluster
	dead   []letter
	err    error
}

// fetchPolls passes on one poll after another, and has the records of each stored meanwhile. It returns once fetching has ended.
func (s *session) fetchPolls(ctx, fetching context.Context, consumer *kgo.Client, surveys <-chan survey, polls chan<- *poll) {
	var storing sync.WaitGroup
	defer storing.Wait()
	defer close(polls)
	for {
		p := &poll{stored: make(chan struct{})}
		select {
		case p.surveyed = <-surveys:
		default:
		}
		brief, cancel := context.WithTimeout(fetching, pollTimeout)
		p.fetches = consumer.PollRecords(brief, maxPollRecords)
		cancel()
		p.fetchedAt = time.Now()
		select {
		case polls <- p:
		case <-ctx.Done():
			return
		}
		var runs []run
		if p.err = s.checkFetches(fetching, p.fetches); p.err == nil && p.fetches.NumRecords() > 0 {
			p.err = s.announce(fetching, consumer)
		}
		if p.err == nil {
			runs, p.dead, p.err = s.runsOf(fetching, p.fetches.Records())
		}
		if p.err != nil {
			close(p.stored)
			return
		}
		p.sent = true
		storing.Go(func() {
			defer close(p.stored)
			var refused []letter
			refused, p.err = s.store(ctx, runs)
			p.dead = append(p.dead, refused...)
		})
		if p.fetches.NumRecords() < busyPollRecords {
			<-p.stored
		}
	}
}

// announce waits until the group's offsets show that a connector is sending from them.
func (s *session) announce(ctx context.Context, consumer *kgo.Client) error {
	var anew error // Kafka may take no offset of the old topic
	err := s.commitUntil(ctx, consumer, func() bool {
		if s.positions.announced() {
			return true
		} else if madeAnew(ctx, s.kafka, s.Topic, s.life) {
			anew = errMadeAnew
		}
		return anew != nil
	})
	return cmp.Or(err, anew)
}

// checkFetches fails if the records are not for this session to store.
func (s *session) checkFetches(ctx context.Context, fetches kgo.Fetches) error {
	if s.wentBack.Load() {
		return errOffsetsWentBack
	}
	for _, fetch := range fetches {
		for _, topic := range fetch.Topics {
			if topic.TopicID != [16]byte{} && topic.TopicID != s.life.topic {
				return errMadeAnew
			}
		}
	}
	return ctx.Err()
}

// finish moves the positions past a poll's records, once each is stored as events or as a dead letter.
func (s *session) finish(ctx context.Context, p *poll) error {
	if err := s.await(ctx, p); err != nil {
		return err
	}
	// The client lists a reset after a poll's records, though it has fetched those from where the reset left it.
	for _, failure := range p.fetches.Errors() {
		if err := s.heedFailure(failure, p.fetchedAt); err != nil {
			return err
		}
	}
	if err := s.checkSkippedOffsets(ctx, p.fetches); err != nil {
		return err
	}
	at := s.positions.all()
	fetchedAt := p.fetchedAt
	p.fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if from, owned := at[p.Partition]; owned && len(p.Records) > 0 {
			s.reportExpired(p.Partition, from.Offset, min(p.LogStartOffset, p.Records[0].Offset))
			last := p.Records[len(p.Records)-1]
			at[p.Partition] = kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: last.Offset + 1}
			s.positions.move(p.Partition, at[p.Partition], fetchedAt)
		}
	})
	if p.fetches.NumRecords() == maxPollRecords {
		return nil
	}
	return s.heedSurvey(p.surveyed)
}

func (s *session) await(ctx context.Context, p *poll) error {
	defer s.reportWait(p.fetchedAt, p.fetches.NumRecords())()
	if <-p.stored; p.err != nil || len(p.dead) == 0 {
		return p.err
	}
	s.Logger.Warn("dead letters", "count", len(p.dead), "topic", s.DeadLetters)
	drafts := make([]draft, len(p.dead))
	for i, l := range p.dead {
		s.meters.count(l.reason, 1)
		drafts[i] = l.record(s.names.full(l.of.Partition, l.of.LeaderEpoch, ""))
	}
	return s.letters.write(ctx, drafts)
}

// reportWait has the metrics, and in time the log, show a wait until it ends.
func (s *Source) reportWait(since time.Time, records int) (end func()) {
	stalled := time.AfterFunc(stalledAfter, func() {
		s.Logger.Warn("still waiting for acknowledgements, and retrying; see 'twinsurge status'", "records", records)
	})
	s.meters.since.Store(&since)
	return func() {
		stalled.Stop()
		s.meters.since.Store(nil)
	}
}
