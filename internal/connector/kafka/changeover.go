package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// originalWithin is how long a mirror's new connector waits for that of its original, with which it may have been started.
const originalWithin = 20 * time.Second

// changeover says which of a topic's records belong to an earlier scheme of identities. No connector sends those, whatever its group or offsets.
type changeover struct {
	floors      map[int32]kgo.EpochOffset // the furthest that any group had got
	notBeforeMs int64                     // of a mirror: earlier records are left to the connectors of its original
}

func (c changeover) precedes(record *kgo.Record) bool {
	floor := c.floors[record.Partition]
	return record.Offset < floor.Offset && record.LeaderEpoch <= floor.Epoch || c.notBeforeMs > 0 && record.Timestamp.UnixMilli() < c.notBeforeMs
}

func furthest(progress []groupOffset) map[int32]kgo.EpochOffset {
	offsets := map[int32]kgo.EpochOffset{}
	for _, r := range progress {
		if best, found := offsets[r.Partition]; !found || r.At > best.Offset {
			offsets[r.Partition] = kgo.EpochOffset{Epoch: r.LeaderEpoch, Offset: r.At}
		}
	}
	return offsets
}

// findFloors fails unless every connector of the old scheme has stopped, and committed all that it sent.
func (s *session) findFloors(ctx context.Context, groups []string) (map[int32]kgo.EpochOffset, error) {
	progress, err := s.progress(ctx, groups...)
	if err != nil {
		return nil, err
	}
	for i, r := range progress {
		stoppedThere := func(other groupOffset) bool {
			return other.stamp.Stopped && other.Partition == r.Partition && other.At == r.At
		}
		if !r.stamp.Stopped && (r.stamp.Cluster != "" || !slices.ContainsFunc(progress, stoppedThere)) {
			return nil, fmt.Errorf("%w: the group %s may have sent records beyond its offset in partition %d. "+
				"Run its connector with the earlier mapping, and this release, until it has no lag, and stop it with SIGTERM", errOtherScheme, r.group, r.Partition)
		} else if r.LeaderEpoch == noEpoch {
			progress[i].LeaderEpoch = s.epochs[r.Partition]
		}
		groups = append(slices.Clip(groups), r.group)
	}
	if len(groups) == 0 {
		return nil, fmt.Errorf("%w: an earlier release has read the topic, and its offsets were deleted or have expired. "+
			"Run a connector with the earlier mapping, and this release, until it has no lag, and stop it with SIGTERM", errOtherScheme)
	}
	for _, group := range slices.Compact(slices.Sorted(slices.Values(groups))) {
		if err := s.checkLeft(ctx, group); err != nil {
			return nil, err
		}
		for partition := range s.partitions.Load() {
			if !slices.ContainsFunc(progress, func(r groupOffset) bool { return r.group == group && r.Partition == partition }) {
				return nil, fmt.Errorf("%w: the group %s has read the topic, and has no offset in partition %d: its offsets were deleted or have expired, or the partition is new. "+
					"Run a connector with --group %[2]s and the earlier mapping until it has no lag, and stop it with SIGTERM", errOtherScheme, group, partition)
			}
		}
	}
	return furthest(progress), nil
}

// checkLeft fails unless a group is known to have no member that reads the topic, or stands by for it.
func (s *session) checkLeft(ctx context.Context, name string) error {
	if _, err := committed(ctx, s.admin, name, s.Topic); errors.Is(err, kerr.GroupAuthorizationFailed) {
		return fmt.Errorf("%w: the group %s has read the topic too, and this user needs Describe on it to see how far", errOtherScheme, name)
	}
	described, err := s.admin.DescribeGroups(ctx, name)
	switch group := described[name]; {
	case err != nil || len(group.Members) == 0:
		return err
	case group.State != "Stable": // its members' topics aren't shown
		return fmt.Errorf("the group %s is rebalancing", name)
	case slices.Contains(group.JoinTopics(), s.Topic):
		return fmt.Errorf("%w: a connector of the group %s still runs; stop it with SIGTERM", errOtherScheme, name)
	}
	return nil
}

// findNotBefore returns the time from which a mirror is read under a new scheme, or zero if the topic is the original.
// A mirror's offsets don't say which of its records were read at the original, so the first topic to change answers for all earlier ones.
func (s *session) findNotBefore(ctx context.Context, was scheme) (int64, error) {
	if was.By == byOffsets { // under which no mirror is read beside its original
		return 0, nil
	}
	for began := time.Now(); ; {
		state, err := s.originalClaim(was).State(ctx, s.Cluster)
		mirror := state == stored.Contested && (!s.From.IsZero() || !slices.Contains(s.DistinctFrom, was.String()))
		switch {
		case err != nil, mirror != s.From.IsZero():
			return s.fromMs(), err
		case mirror:
			return 0, fmt.Errorf("%w: another topic has changed from these identities. If this is its mirror, give a --from that is later than the stop of its earlier connectors. "+
				"If the topics share no records, state that with --distinct-from %s", errOtherScheme, was)
		case time.Since(began) > originalWithin:
			return 0, fmt.Errorf("%w: --from is for a mirror, whose original must change its identities first. If this is the original, leave --from out", errOtherScheme)
		}
		if err := pause(ctx, startRetryEvery); err != nil {
			return 0, err
		}
	}
}

// originalClaim says that this topic was the first to change from a scheme.
func (s *session) originalClaim(was scheme) stored.Claim {
	return stored.Claim{Source: registrySource, Content: "changed from " + was.By, Schemes: []string{fmt.Sprintf("%q %q", s.life.kafka, s.Topic)}}
}
