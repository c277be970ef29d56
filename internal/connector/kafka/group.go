package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

// groupPrefix starts the names of the connectors' own groups, and of their protocol.
const groupPrefix = "twinsurge-"

var errOthersGroup = errors.New("each cluster needs a group of its own: leave --group out, or give another")

// lifeStamp is a life as it is stored.
type lifeStamp struct {
	Kafka   string `json:"kafka"`
	TopicID string `json:"topic_id"`
}

func (l life) stamp() lifeStamp { return lifeStamp{l.kafka, l.topic.String()} }

// offsetStamp is the metadata of a committed offset: which log it is an offset of, and where the records before it went.
type offsetStamp struct {
	lifeStamp
	Cluster string `json:"twinsurge"`
	// Version 4 wrote none of these.
	Prefix  string `json:"prefix,omitempty"`
	Scheme  string `json:"scheme,omitempty"`
	Reading int    `json:"reading,omitempty"`
	Stopped bool   `json:"stopped,omitempty"` // the group has sent no record beyond the offset
}

// stampOf returns false for an offset that a tool or an earlier release has committed.
func stampOf(offset kadm.OffsetResponse) (stamp offsetStamp, ok bool) {
	ok = json.Unmarshal([]byte(offset.Metadata), &stamp) == nil && stamp.Cluster != ""
	return stamp, ok
}

// isOwn reports whether an offset was reached by sending this life of the topic to this cluster, under this prefix.
func (s *session) isOwn(stamp offsetStamp) bool {
	return stamp.Cluster == s.cluster && stamp.lifeStamp == s.life.stamp() && (stamp.Scheme == "" || stamp.Prefix == s.Prefix)
}

// committed returns a group's offsets in a topic.
func committed(ctx context.Context, admin *kadm.Client, group, topic string) (map[int32]kadm.OffsetResponse, error) {
	offsets, err := admin.FetchOffsets(ctx, group)
	if err = cmp.Or(err, offsets.Error()); err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
		return nil, fmt.Errorf("reading the group %s: %w", group, err)
	}
	return offsets[topic], nil
}

// checkOffsets returns the group's offsets, unless they are another cluster's.
func (s *session) checkOffsets(ctx context.Context) (map[int32]kadm.OffsetResponse, error) {
	offsets, err := committed(ctx, s.admin, s.group, s.Topic)
	for _, offset := range offsets {
		if stamp, ok := stampOf(offset); ok && stamp.Cluster != s.cluster {
			return nil, s.othersGroup(stamp.Cluster)
		}
	}
	return offsets, err
}

// checkMembers explains why the broker would turn this connector away from its group.
func (s *session) checkMembers(ctx context.Context) error {
	groups, err := s.admin.DescribeGroups(ctx, s.group)
	group := groups[s.group]
	cluster, ours := strings.CutPrefix(group.Protocol, groupPrefix)
	switch {
	case err != nil || len(group.Members) == 0 || group.Protocol == "" || ours && cluster == s.cluster:
		return err
	case ours:
		return s.othersGroup(cluster)
	}
	return fmt.Errorf("the group %s has members of an earlier release or another program, and this connector joins once they have left", s.group)
}

func (s *session) othersGroup(cluster string) error {
	return fmt.Errorf("the group %s feeds the cluster %s, and this is %s; %w", s.group, cluster, s.cluster, errOthersGroup)
}

// resume chooses where to read the partitions that the group has just given to this connector.
func (s *session) resume(ctx context.Context, assigned map[int32]kgo.Offset) error {
	var starts map[int32]kgo.EpochOffset
	var offsets map[int32]kadm.OffsetResponse
	var ends map[int32]int64
	var metadata kadm.Metadata
	if err := whenReady(ctx, s.Logger, func() (err error) {
		if offsets, err = s.checkOffsets(ctx); err != nil {
			return err
		}
		if starts, err = s.startsOf(ctx, offsets, assigned); err != nil {
			return err
		}
		ends = listOffsets(ctx, s.admin.ListCommittedOffsets, s.Topic)
		metadata, err = s.admin.Metadata(ctx, s.Topic)
		return err
	}); err != nil {
		return err
	}
	for partition, start := range starts {
		end, known := ends[partition]
		if detail, listed := metadata.Topics[s.Topic].Partitions[partition]; listed && start.Epoch == noEpoch && 0 < start.Offset && start.Offset <= end {
			start.Epoch = detail.LeaderEpoch // whose log has the offset
		}
		offset, read := offsets[partition]
		if stamp, _ := stampOf(offset); !read || stamp.Stopped {
			end = 0
		} else if !known {
			end = math.MaxInt64
		}
		s.positions.take(partition, start, end)
		// The client asks the leader where that epoch ends, and so finds a truncation that came while nobody read.
		assigned[partition] = kgo.NewOffset().At(start.Offset).WithEpoch(start.Epoch)
	}
	return nil
}

func (s *session) startsOf(ctx context.Context, offsets map[int32]kadm.OffsetResponse, assigned map[int32]kgo.Offset) (map[int32]kgo.EpochOffset, error) {
	starts := map[int32]kgo.EpochOffset{}
	var unread []int32
	for partition := range assigned {
		offset, found := offsets[partition]
		if !found || offset.At < 0 {
			unread = append(unread, partition)
			starts[partition] = kgo.EpochOffset{Epoch: noEpoch, Offset: s.beginnings[partition]}
			continue
		}
		starts[partition] = kgo.EpochOffset{Epoch: offset.LeaderEpoch, Offset: offset.At}
		switch stamp, ok := stampOf(offset); {
		case ok && stamp.Kafka != s.life.kafka:
			s.Logger.Warn("the group's offset was copied from another Kafka cluster; going on from it", "partition", partition, "offset", offset.At, "from", stamp.Kafka)
			starts[partition] = kgo.EpochOffset{Epoch: noEpoch, Offset: offset.At}
		case ok && stamp.TopicID != s.life.topic.String() && stamp.TopicID != (kadm.TopicID{}).String():
			s.Logger.Warn("the group's offset is of a topic that was deleted; reading the new one from its start", "partition", partition)
			starts[partition] = kgo.EpochOffset{Epoch: noEpoch}
		}
	}
	return starts, s.inherit(ctx, unread, starts)
}

// inherit moves the starts of unread partitions up to where an earlier release's default group had got.
func (s *session) inherit(ctx context.Context, unread []int32, starts map[int32]kgo.EpochOffset) error {
	if len(unread) == 0 || s.group == s.names.earlierGroup {
		return nil
	}
	offsets, err := committed(ctx, s.admin, s.names.earlierGroup, s.Topic)
	if errors.Is(err, kerr.GroupAuthorizationFailed) { // so this user has never read with it
		return nil
	} else if err != nil {
		return err
	}
	fed := make([]bool, len(unread))
	var checks errgroup.Group
	for i, partition := range unread {
		if offsets[partition].At > 0 {
			checks.Go(func() (err error) {
				fed[i], err = s.fedThisCluster(ctx, partition, offsets[partition].At)
				return err
			})
		}
	}
	err = checks.Wait()
	for i, partition := range unread {
		if fed[i] {
			starts[partition] = kgo.EpochOffset{Epoch: offsets[partition].LeaderEpoch, Offset: offsets[partition].At}
		}
	}
	return err
}

// commit stores the positions that have moved. A failure costs only a second reading, and the next commit makes up for it.
func (s *session) commit(ctx context.Context, consumer *kgo.Client) {
	s.committing.Lock()
	defer s.committing.Unlock()
	moved := s.positions.uncommitted()
	if len(moved) == 0 {
		return
	}
	offsets := map[int32]kgo.EpochOffset{}
	for partition, at := range moved {
		offsets[partition] = at.EpochOffset
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := s.checkNotRestored(ctx); err != nil {
		if !errors.Is(err, errStartOver) && !errors.Is(err, context.Canceled) {
			s.Logger.Warn("committing offsets", "group", s.group, "error", err)
		}
		return
	}
	ctx = kgo.PreCommitFnContext(ctx, func(req *kmsg.OffsetCommitRequest) error {
		for _, topic := range req.Topics {
			for i, p := range topic.Partitions {
				stamp, _ := json.Marshal(offsetStamp{s.life.stamp(), s.cluster, s.Prefix, s.scheme.String(), s.reading, moved[p.Partition].stopped})
				topic.Partitions[i].Metadata = new(string(stamp))
			}
		}
		return nil
	})
	consumer.CommitOffsetsSync(ctx, map[string]map[int32]kgo.EpochOffset{s.Topic: offsets}, func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, res *kmsg.OffsetCommitResponse, err error) {
		if err == nil {
			for _, topic := range res.Topics {
				for _, answer := range topic.Partitions {
					if answer.ErrorCode == 0 {
						s.positions.committed(answer.Partition, moved[answer.Partition])
					}
					err = cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode))
				}
			}
		}
		if err != nil && !errors.Is(err, kerr.RebalanceInProgress) && !errors.Is(err, context.Canceled) {
			s.Logger.Warn("committing offsets", "group", s.group, "error", err)
		}
	})
}
