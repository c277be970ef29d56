package kafka

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// readClaims say that the cluster has read the topic, and this life of it. Kafka deletes all that it has of a topic along with it.
func (s *session) readClaims() []stored.Claim { return s.readClaimsOf(s.Prefix) }

func (s *session) readClaimsOf(prefix string) []stored.Claim {
	topic := fmt.Sprintf("read %q %q %q", prefix, s.life.kafka, s.Topic)
	return []stored.Claim{{Source: registrySource, Content: topic}, {Source: registrySource, Content: fmt.Sprint(topic, s.life.topic)}}
}

// traceGroup has the life of the topic that was last read, for a source that has been stopped for longer than readClaims last.
// Its one offset is the dead-letter topic's, and so isn't deleted with the topic.
func (s *session) traceGroup() string {
	return fmt.Sprintf("%s-read-%.6x", s.names.store, sha256.Sum256([]byte(s.readClaims()[0].Content)))
}

func (s *session) leaveTrace(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := s.commitTrace(ctx); err != nil && !s.From.IsZero() {
		s.Logger.Warn("can't note that the topic has been read, so --from would apply again if it were made anew in a stop of over --max-age", "error", err)
	}
}

// commitTrace asks Kafka to keep the offset for a century, where it would for a week. Only an old form of the request can.
func (s *session) commitTrace(ctx context.Context) error {
	const lastWithRetention, century = 4, 100 * 365 * 24 * time.Hour
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.OffsetCommit.Int16(), lastWithRetention)
	kafka, err := newClient(s.Kafka, kgo.MaxVersions(versions))
	if err != nil {
		return err
	}
	defer kafka.Close()
	req := kmsg.NewPtrOffsetCommitRequest()
	req.Group, req.RetentionTimeMillis = s.traceGroup(), century.Milliseconds()
	req.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: s.DeadLetters,
		Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: -1, Metadata: new(s.life.topic.String())}}}}
	res, err := req.RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	for _, topic := range res.Topics {
		for _, answer := range topic.Partitions {
			err = cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode))
		}
	}
	return err
}

// wasRead returns whether each of readClaims has been made.
func (s *session) wasRead(ctx context.Context) ([]bool, error) {
	read, err := stored.WhichMade(ctx, s.Cluster, s.readClaims()...)
	if err != nil || read[0] {
		return read, explainForbidden(err)
	}
	traces, err := committed(ctx, s.admin, s.traceGroup(), s.DeadLetters)
	trace := traces[0].Metadata
	return []bool{trace != "", trace == s.life.topic.String()}, err
}

// visibleOffsets returns those of every group that this user may see.
func visibleOffsets(ctx context.Context, admin *kadm.Client) (kadm.FetchOffsetsResponses, error) {
	listed, err := admin.ListGroups(ctx)
	if err != nil || len(listed) == 0 {
		return nil, err
	}
	fetched := admin.FetchManyOffsets(ctx, listed.Groups()...)
	maps.DeleteFunc(fetched, func(_ string, offsets kadm.FetchOffsetsResponse) bool {
		return errors.Is(offsets.Err, kerr.GroupAuthorizationFailed)
	})
	return fetched, nil
}

// groupOffset is how far one group has got in one partition.
type groupOffset struct {
	kadm.Offset
	group string
	stamp offsetStamp // zero if a tool has set the offset
}

// progress returns the offsets of this connector's group, of the known ones, and of any other that has sent the topic to this cluster under the same prefix.
func (s *session) progress(ctx context.Context, known ...string) (found []groupOffset, _ error) {
	groups, err := visibleOffsets(ctx, s.admin)
	for name, group := range groups {
		if !errors.Is(group.Err, kerr.GroupIDNotFound) {
			err = cmp.Or(err, group.Err)
		}
		for _, offset := range group.Fetched[s.Topic] {
			stamp, stamped := stampOf(offset)
			if offset.At >= 0 && (!stamped && (name == s.group || slices.Contains(known, name)) || s.isOwn(stamp)) {
				found = append(found, groupOffset{offset.Offset, name, stamp})
			}
		}
	}
	return found, err
}

// findBeginning decides where a group without offsets begins. Only the cluster's first reading of a topic may pass over records:
// a later group begins no further on than another has got, or failing that, than the first began.
// It must come before this connector leaves any trace of its own.
func (s *session) findBeginning(ctx context.Context) error {
	if !s.newGroup {
		return nil
	}
	defer s.reportWait(time.Now(), 0)()
	read, err := s.wasRead(ctx) // first, as they are made last
	if err != nil {
		return err
	}
	kept, _, err := s.loadSchemes(ctx)
	if err != nil {
		return err
	}
	first, readBefore := kept.ByPrefix[s.Prefix]
	switch {
	case readBefore:
		if first.By == "" { // the first connector got no further than to wait
			s.firstFromMs = s.fromMs()
		}
	case read[1]:
		s.Logger.Warn("the cluster has read this topic, and Kafka has lost the offsets; reading it from its start")
		return nil
	case read[0]:
		s.reportMadeAnew()
		return nil
	default:
		s.firstFromMs = s.fromMs()
		if s.beginnings, err = s.offsetsAt(ctx, s.firstFromMs); err != nil || s.firstFromMs == 0 {
			return err
		}
		return s.storeFrom(ctx)
	}
	asked, askedErr := s.offsetsAt(ctx, s.fromMs())
	reached, reachedErr := s.offsetsAt(ctx, first.FromMs)
	others, err := s.progress(ctx)
	if err := cmp.Or(askedErr, reachedErr, err); err != nil {
		return err
	}
	for partition, offset := range furthest(others) {
		reached[partition] = offset.Offset
	}
	for partition := range asked {
		asked[partition] = min(asked[partition], reached[partition])
	}
	s.beginnings = asked
	return nil
}

// fromMs is zero for the topic's start.
func (s *Source) fromMs() int64 { return max(0, s.From.UnixMilli()) }

// offsetsAt returns the offset of each partition's first record whose timestamp is no earlier.
func (s *session) offsetsAt(ctx context.Context, ms int64) (map[int32]int64, error) {
	if ms == 0 {
		return maps.Clone(s.starts), nil
	}
	// Where no record is late enough the library asks for the end afterwards, which would pass over what came meanwhile.
	ends, endsErr := s.admin.ListCommittedOffsets(ctx, s.Topic)
	after, afterErr := s.admin.ListOffsetsAfterMilli(ctx, ms, s.Topic)
	if err := cmp.Or(endsErr, afterErr, ends.Error(), after.Error()); err != nil {
		return nil, fmt.Errorf("finding the offsets of --from: %w", err)
	}
	offsets := map[int32]int64{}
	for partition, first := range after[s.Topic] {
		offsets[partition] = max(s.starts[partition], min(first.Offset, ends[s.Topic][partition].Offset))
	}
	return offsets, nil
}

func (s *session) reportMadeAnew() {
	s.meters.truncations.Inc()
	s.Logger.Warn("the topic was deleted and made anew; any records of the old one that were unread are lost", "topic", s.Topic)
}
