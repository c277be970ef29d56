package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
)

const (
	sessionTimeout = 10 * time.Second // how long a dead connector's partitions wait for another
	commitEvery    = time.Second
	renewWithin    = 20 * time.Minute // Kafka keeps offsets for a week by default
)

// session is a Source's reading of one life of its topic, for one cluster. When either changes, another begins.
type session struct {
	*Source
	cluster  string // its name
	group    string
	life     life
	starts   map[int32]int64 // where the partitions began when the session did
	epochs   map[int32]int32 // and their leader epochs
	newGroup bool            // it had read nothing of the topic, in this life or the last

	// beginnings is where partitions without an offset are read from. Records that have expired from there on are reported.
	beginnings  map[int32]int64
	firstFromMs int64 // Source.From, if this is the cluster's first reading of the topic
	changeover  changeover
	began       time.Time
	reading     int          // see storedScheme
	decoder     *decoder     // the Source's, under that reading
	partitions  atomic.Int32 // how many the topic has

	wentBack       atomic.Bool // see checkNotRestored
	hasSecondNames atomic.Bool // see secondNamesClaim
	policyHidden   atomic.Bool // the brokers won't say whether they compact the topic

	kafka      *kgo.Client // for all but the group and its fetches
	admin      *kadm.Client
	consumer   atomic.Pointer[kgo.Client] // nil until the session joins its group
	names      *names
	letters    *writer
	positions  *positions
	committing sync.Mutex
	surveyed   map[int32]kgo.EpochOffset // the positions at the last survey, whose goroutine owns this

	registration registration // owned by the goroutine that fetches, once there is one
	standing     standing
	admitted     bool // at the last renewal, the cluster remembered admitting the topic
	unannounced  bool // version 4 is known not to have announced this identity
}

func (source *Source) runSession(ctx context.Context) error {
	kafka, err := newClient(source.Kafka)
	if err != nil {
		return err
	}
	defer kafka.Close()
	s := &session{Source: source, cluster: source.Cluster.ClusterName(), kafka: kafka, admin: kadm.NewClient(kafka), positions: newPositions(), began: time.Now(),
		letters: newWriter(source.Kafka, source.DeadLetters, source.Logger)}
	defer s.letters.close()
	s.useReading(0) // to compare the topic with what earlier releases have stored
	if err := whenReady(ctx, s.Logger, func() error { return s.prepare(ctx) }); err != nil {
		return err
	}
	if last := source.current.Swap(s); last != nil && last.life != s.life {
		s.newGroup = false
		s.reportMadeAnew()
	}
	// These can wait for long, and the lag is given meanwhile.
	if err := whenReady(ctx, s.Logger, func() error { return s.names.settle(ctx, s.epochs) }); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{s.checkMembers, s.dropUnusedReading, s.findBeginning, s.claimScheme} {
		if err := whenReady(ctx, s.Logger, func() error { return step(ctx) }); err != nil {
			return err
		}
	}
	return s.consume(ctx)
}

func (s *session) prepare(ctx context.Context) error {
	metadata, err := checkTopics(ctx, s.kafka, s.Topic, s.DeadLetters)
	if err != nil {
		return err
	}
	s.life = lifeOf(metadata, s.Topic)
	if err := cmp.Or(s.checkTopicID(), s.checkCleanupPolicy(ctx)); err != nil {
		return err
	}
	s.names = &names{kafka: s.kafka, admin: s.admin, prefix: s.Prefix, topic: s.Topic, life: s.life, store: groupPrefix + s.cluster,
		askCluster: s.askCluster, boundaries: map[int32]boundary{}}
	s.group, s.names.earlierGroup = s.groups(s.cluster)
	offsets, err := s.checkOffsets(ctx)
	if err != nil {
		return err
	}
	s.newGroup = len(offsets) == 0
	s.starts = listOffsets(ctx, s.admin.ListStartOffsets, s.Topic)
	s.partitions.Store(int32(len(metadata.Topics[s.Topic].Partitions)))
	s.epochs = map[int32]int32{}
	for partition, detail := range metadata.Topics[s.Topic].Partitions {
		s.epochs[partition] = detail.LeaderEpoch
	}
	return nil
}

// consume fetches until it is told to stop, and then finishes the polls in hand.
func (s *session) consume(untilStop context.Context) error {
	ctx, cancel := outliving(untilStop)
	defer cancel()
	fetching, stopFetching := context.WithCancel(untilStop)
	defer stopFetching()
	consumer, err := s.join(fetching)
	if err != nil {
		return err
	}
	s.consumer.Store(consumer)
	var background sync.WaitGroup
	defer func() {
		stopFetching()
		cancel()
		background.Wait()
		consumer.Close() // which gives up the partitions, and so commits
	}()
	surveys := make(chan survey, 1)
	background.Go(func() { every(ctx, commitEvery, func() { s.commit(ctx, consumer) }) })
	background.Go(func() { every(ctx, metadataMaxAge, func() { s.offerSurvey(ctx, surveys) }) })
	background.Go(func() {
		for pause(ctx, rand.N(renewWithin)) == nil { // at random, so that connectors seldom meet at the lock
			s.renewNames(ctx)
		}
	})
	s.Logger.Info("reading", "topic", s.Topic, "group", s.group, "region", s.Cluster.Region())
	polls := make(chan *poll, maxPollsInHand-2) // and one at each end
	background.Go(func() { s.fetchPolls(ctx, fetching, consumer, surveys, polls) })
	for p := range polls {
		switch err := s.finish(ctx, p); {
		case err == nil:
		case untilStop.Err() == nil:
			return err
		case p.sent:
			return fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
	}
	return cmp.Or(s.commitStop(ctx, consumer), untilStop.Err())
}

func (s *session) join(ctx context.Context) (*kgo.Client, error) {
	return newClient(s.Kafka, kgo.ConsumeTopics(s.Topic), kgo.ConsumerGroup(s.group), kgo.SessionTimeout(sessionTimeout),
		kgo.Balancers(clusterBalancer{kgo.CooperativeStickyBalancer(), s.cluster, &s.partitions}), kgo.DisableAutoCommit(),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.KeepControlRecords(),                          // a transaction's marker moves the position past what was aborted
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), // where no broker can say where a log was cut: reading again is safe
		kgo.AdjustFetchOffsetsFn(func(untilRebalance context.Context, assigned map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
			brief, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(untilRebalance, cancel)() // or the group's next rebalance would wait for this connector
			err := s.resume(brief, assigned[s.Topic])
			if err != nil && untilRebalance.Err() != nil {
				err = untilRebalance.Err() // at which the client asks again after the rebalance
			}
			return assigned, err
		}),
		kgo.OnPartitionsRevoked(func(ctx context.Context, consumer *kgo.Client, revoked map[string][]int32) {
			s.commit(ctx, consumer)
			s.positions.release(revoked[s.Topic])
		}),
		kgo.OnPartitionsLost(func(_ context.Context, _ *kgo.Client, lost map[string][]int32) { s.positions.release(lost[s.Topic]) }))
}

func (s *session) renewNames(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, 2*(sessionTimeout+askTimeout))
	defer cancel()
	if err := cmp.Or(s.names.renew(brief), s.renewScheme(brief)); err != nil && !errors.Is(err, errLocked) && ctx.Err() == nil {
		s.Logger.Warn("renewing the names of the sources", "error", err)
	}
}

func (s *session) heedFailure(failure kgo.FetchError, fetchedAt time.Time) error {
	loss, truncated := errors.AsType[*kgo.ErrDataLoss](failure.Err)
	switch {
	case truncated:
		s.meters.truncations.Inc()
		s.Logger.Warn("Kafka has lost the end of a partition; its records that were read stay counted, and those that take their offsets count too",
			"partition", loss.Partition, "read_to", loss.ConsumedTo, "going_on_from", loss.ResetTo)
		s.positions.move(loss.Partition, kgo.EpochOffset{Epoch: loss.ResetToEpoch, Offset: loss.ResetTo}, fetchedAt)
	case errors.Is(failure.Err, kerr.InconsistentGroupProtocol):
		return fmt.Errorf("the group %s has members that don't feed this cluster: %w", s.group, errStartOver)
	case errors.Is(failure.Err, errOthersGroup), errors.Is(failure.Err, errStartOver), client.ReasonOf(failure.Err) != "": // from resume
		return failure.Err
	case !errors.Is(failure.Err, context.DeadlineExceeded) && !errors.Is(failure.Err, context.Canceled):
		s.Logger.Warn("fetching", "partition", failure.Partition, "error", failure.Err)
	}
	return nil
}

// reportExpired is for the offsets from next up to a partition's start, if there are any.
func (s *session) reportExpired(partition int32, next, start int64) {
	if start > next {
		s.meters.expired.Add(float64(start - next))
		s.Logger.Warn("records were deleted from the topic before they were read", "partition", partition, "from", next, "offsets", start-next)
	}
}
