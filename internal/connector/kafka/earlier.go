package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/twinsurge/twinsurge/client"
)

// earlierClientID is how earlier releases, and no later one, named themselves to the brokers.
// Their commits have their member ID as metadata, which starts with that name.
const earlierClientID = "twinsurge"

// earlier is what Kafka's groups show of connectors of earlier releases on one topic.
type earlier struct {
	began   bool            // one has read the topic, or may have
	epochs  map[int32]int32 // by partition, the latest leader epoch that one has committed
	offsets map[int32]int64 // and the latest offset

	// These are from the cluster, for partitions that have no boundary yet.
	shared     map[int32]*sharedEnd // the partitions whose short name other records have too
	ends       map[int32]int64      // the partitions' end offsets
	leaderless []int32              // those that could not be compared with it
}

// boundary returns a partition's boundary now that an epoch has begun which the last boundary, if known, left open.
// A short name is always safe against counting twice, so it is kept in any doubt.
func (e earlier) boundary(partition, epoch int32, was boundary, known bool) boundary {
	read, committed := e.epochs[partition]
	switch end, shared := e.shared[partition]; {
	case shared && !known:
		return boundary{FullFrom: max(epoch, read) + 1, Shared: end}
	case !known && e.began:
		b := boundary{FullFrom: max(epoch, read) + 1}
		if end, listed := e.ends[partition]; listed { // the nodes refuse that release, so it sends no later record
			b.Shared = &sharedEnd{Sent: max(end, e.offsets[partition])}
		}
		return b
	case known && committed && read >= was.FullFrom:
		return boundary{FullFrom: max(epoch, read) + 1}
	case known:
		return boundary{FullFrom: was.FullFrom}
	}
	return boundary{FullFrom: noEpoch}
}

// findEarlier looks through every group that this user may see, since the other region's may have any name.
// own is the group of this connector's predecessor, and store that of the boundaries.
func findEarlier(ctx context.Context, admin *kadm.Client, topic, own, store string) (earlier, error) {
	found := earlier{epochs: map[int32]int32{}, offsets: map[int32]int64{}, shared: map[int32]*sharedEnd{}}
	fetched, err := visibleOffsets(ctx, admin)
	if err != nil || len(fetched) == 0 {
		return found, err
	}
	groups, err := admin.DescribeGroups(ctx, slices.Collect(maps.Keys(fetched))...)
	if err != nil {
		return found, err
	}
	_, upgraded := fetched[store]
	for name, offsets := range fetched {
		group := groups[name]
		if err := cmp.Or(group.Err, offsets.Err); errors.Is(err, kerr.GroupIDNotFound) { // gone, or of another type
			continue
		} else if err != nil {
			return found, err
		}
		topics := group.JoinTopics() // none are shown during a rebalance
		if slices.ContainsFunc(group.Members, isEarlier) && (len(topics) == 0 || slices.Contains(topics, topic)) {
			return found, fmt.Errorf("a source of version 3 or earlier is in the group %s: stop it, and this one will go on", name)
		}
		byDefault := name == groupPrefix+"east" || name == groupPrefix+"west"
		if byDefault && !upgraded && len(group.Members) == 0 && len(offsets.Fetched) == 0 { // it died before its first commit
			found.began = true
		}
		for partition, offset := range offsets.Fetched[topic] {
			signed := strings.HasPrefix(offset.Metadata, earlierClientID+"-")
			if signed || (byDefault || name == own) && offset.Metadata == "" { // a rewind clears the metadata
				found.began = found.began || signed || byDefault // anyone may have set a --group's offsets, so the cluster is asked
				found.epochs[partition] = max(found.epochs[partition], offset.LeaderEpoch)
				found.offsets[partition] = max(found.offsets[partition], offset.At)
			}
		}
	}
	return found, nil
}

func isEarlier(member kadm.DescribedGroupMember) bool { return member.ClientID == earlierClientID }

// fedThisCluster reports whether the records before an offset of an earlier release's default group went to this cluster.
// That group was named for no cluster, so only the cluster can tell: it is sent the last few again.
func (s *session) fedThisCluster(ctx context.Context, partition int32, offset int64) (bool, error) {
	if s.scheme.String() != byOffsets { // the operator has said so, with --replace-identity
		return true, nil
	}
	const lookBack, enough = 1000, 8 // one new event might be a record that only this release can read
	records, err := s.recordsBetween(ctx, partition, max(s.starts[partition], offset-lookBack), offset)
	if err != nil {
		return false, err
	}
	d, err := s.decode(ctx, records, false)
	if err != nil {
		return false, err
	}
	var unknown, knownInARow int
	for i, record := range slices.Backward(records) {
		if d.shapes[0].errs[i] != nil {
			continue
		}
		b, err := s.names.boundaryFor(ctx, record)
		if err != nil {
			return false, err
		}
		ack, err := s.Cluster.Send(ctx, client.Batch{Source: s.names.of(b, record), FirstSeq: uint64(record.Offset), Events: d.shapes[0].events[i : i+1]})
		s.meters.count(accepted, ack.Accepted)
		if reason := client.ReasonOf(err); err != nil && reason != client.TooOld && reason != client.TooNew && reason != client.IdentityReused {
			return false, err
		}
		if ack.Accepted > 0 {
			knownInARow = 0
		}
		if knownInARow += ack.Duplicates; knownInARow == 2 { // one might be this very send's, after a lost answer
			return true, nil
		}
		if unknown += ack.Accepted; unknown == enough {
			break
		}
	}
	return unknown == 0, nil
}

// recordsBetween returns those that a partition still has at the offsets [from, to).
func (s *session) recordsBetween(ctx context.Context, partition int32, from, to int64) (records []*kgo.Record, _ error) {
	for next := from; next < to; {
		fetched, after, err := fetchOnce(ctx, s.kafka, s.Topic, partition, next, readCommitted)
		if err != nil && !errors.Is(err, kerr.OffsetOutOfRange) {
			return nil, err
		}
		if after <= next {
			break
		}
		records = append(records, fetched...)
		next = after
	}
	return slices.DeleteFunc(records, func(record *kgo.Record) bool { return record.Offset >= to }), nil
}
