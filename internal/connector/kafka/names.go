package kafka

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/twinsurge/twinsurge/internal/event"
)

// maxPrefixBytes leaves room for the longest partition, life and epoch.
const maxPrefixBytes = event.MaxSourceBytes - len("/2147483647/0123456789ab/2147483647")

// life is one life of a topic: it ends when the topic is deleted. Brokers before Kafka 2.8 give a zero topic ID.
type life struct {
	kafka string // the Kafka cluster's ID
	topic kadm.TopicID
}

func lifeOf(metadata kadm.Metadata, topic string) life {
	return life{metadata.Cluster, metadata.Topics[topic].ID}
}

// names gives each record the source of its identity. Its seq is its offset.
// That is, unless the mapping takes both from the record's fields.
//
// Within one life of a partition, Kafka gives an offset to a second record only under a later leader epoch.
// So a full name, which has the life and the epoch, is never shared, and depends on nothing but the record.
//
// Earlier releases used a short name, with only the topic and the partition. A record that one of them
// may have sent keeps its short name, or it would count twice. A boundary says which records those are.
// Every connector of a cluster must draw the same one, whatever its group and however that is rewound,
// so the first stores it in Kafka, as the offsets' metadata of a group that no connector reads with.
// A stored boundary is replaced only by a connector that has read it under the group's lock.
// So a record has one name for good, whatever the cluster answers.
type names struct {
	kafka  *kgo.Client
	admin  *kadm.Client
	prefix string
	topic  string
	life   life
	store  string // the group that holds the boundaries
	// earlierGroup is the group that an earlier release would have joined, given this connector's flags.
	earlierGroup string
	// askCluster adds what the cluster has under the short names of partitions that have no boundary yet.
	askCluster func(ctx context.Context, found *earlier, epochs map[int32]int32) error

	mu         sync.Mutex
	boundaries map[int32]boundary
}

// boundary divides a partition's records by leader epoch. FullFrom only rises, and only while Open.
type boundary struct {
	FullFrom int32 `json:"full_from"` // records of earlier epochs have short names
	Open     bool  `json:"open"`      // drawn by version 4 or 5, whose nodes let an earlier release read that epoch too
	// Shared ends the short names sooner, at an offset. Versions 4 and 5 heed it, but set it only if other records shared the name.
	// Such a boundary is never open.
	Shared *sharedEnd `json:"shared,omitempty"`
}

// sharedEnd says which records an earlier release may have stored under a short name, once that release has stopped.
type sharedEnd struct {
	Sent    int64  `json:"sent"`              // those before this offset,
	Refused []span `json:"refused,omitempty"` // but for these, whose identities other records had taken
}

// addRefused takes offsets in rising order. Those for which a broker's metadata has no room become dead letters.
func (e *sharedEnd) addRefused(offset int64) {
	const maxSpans = 64
	if n := len(e.Refused); n > 0 && e.Refused[n-1].To == offset {
		e.Refused[n-1].To++
	} else if n < maxSpans {
		e.Refused = append(e.Refused, span{offset, offset + 1})
	}
}

func (b boundary) isShort(record *kgo.Record) bool {
	return record.LeaderEpoch < b.FullFrom && (b.Shared == nil || record.Offset < b.Shared.Sent && !anyHas(b.Shared.Refused, record.Offset))
}

// noEpoch is what Kafka gives where it knows no leader epoch. It is below every other.
const noEpoch = -1

func (n *names) short(partition int32) string {
	return fmt.Sprintf("%s%s/%d", n.prefix, n.topic, partition)
}

// hasShort is false for a name that no earlier release could have sent.
func (n *names) hasShort(partition int32) bool {
	return len(n.short(partition)) <= event.MaxSourceBytes
}

// full hashes the topic's name with its life, so a long name can be clipped.
func (n *names) full(partition, epoch int32, suffix string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s\n%x\n%s", n.life.kafka, n.life.topic[:], n.topic))
	head := n.prefix + n.topic
	tail := fmt.Sprintf("/%d/%x/%d%s", partition, sum[:6], epoch, suffix)
	return head[:min(len(head), event.MaxSourceBytes-len(tail))] + tail
}

// of returns the source of a record's only event.
func (n *names) of(b boundary, record *kgo.Record) string {
	if b.isShort(record) {
		return n.short(record.Partition)
	}
	return n.full(record.Partition, record.LeaderEpoch, "")
}

// anyShort reports whether an earlier release may have read the topic.
func (n *names) anyShort() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(n.boundaries)), func(b boundary) bool { return b.FullFrom != noEpoch })
}

// boundaryFor returns one that is final for the records of this one's partition and leader epoch.
func (n *names) boundaryFor(ctx context.Context, record *kgo.Record) (boundary, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.settleLocked(ctx, map[int32]int32{record.Partition: record.LeaderEpoch}); err != nil {
		return boundary{}, err
	}
	b, known := n.boundaries[record.Partition]
	switch {
	case !known:
		return b, fmt.Errorf("partition %d has no leader", record.Partition)
	case !n.hasShort(record.Partition):
		return boundary{FullFrom: noEpoch}, nil
	}
	return b, nil
}

// settle decides the names up to each partition's epoch. It must come before the first commit,
// which overwrites what an earlier release has left in the group.
func (n *names) settle(ctx context.Context, epochs map[int32]int32) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.settleLocked(ctx, epochs)
}

func (n *names) settleLocked(ctx context.Context, epochs map[int32]int32) error {
	if len(n.unsettled(epochs)) == 0 {
		return nil
	}
	if err := n.load(ctx); err != nil || len(n.unsettled(epochs)) == 0 {
		return err
	}
	// An election usually takes in many partitions, and a broker takes seconds to grant the lock, so all are settled at once.
	metadata, err := checkTopics(ctx, n.kafka, n.topic)
	if err != nil {
		return err
	} else if lifeOf(metadata, n.topic) != n.life {
		return errMadeAnew
	}
	for partition, detail := range metadata.Topics[n.topic].Partitions {
		epochs[partition] = max(epochs[partition], detail.LeaderEpoch)
	}
	earlier, err := findEarlier(ctx, n.admin, n.topic, n.earlierGroup, n.store)
	if err == nil {
		undrawn := maps.Clone(epochs)
		for partition := range n.boundaries {
			delete(undrawn, partition)
		}
		err = n.askCluster(ctx, &earlier, undrawn)
	}
	if err != nil {
		return fmt.Errorf("looking for connectors of an earlier release: %w", err)
	}
	drawn := map[int32]boundary{}
	err = n.save(ctx, func() (map[int32]boundary, error) {
		err := n.load(ctx) // another connector may have decided meanwhile, and overwritten the evidence
		for _, partition := range n.unsettled(epochs) {
			if was, known := n.boundaries[partition]; earlier.began || !slices.Contains(earlier.leaderless, partition) {
				drawn[partition] = earlier.boundary(partition, epochs[partition], was, known)
			}
		}
		return drawn, err
	})
	if err == nil {
		maps.Copy(n.boundaries, drawn)
	}
	return err
}

func (n *names) unsettled(epochs map[int32]int32) (partitions []int32) {
	for partition, epoch := range epochs {
		if b, known := n.boundaries[partition]; !known || b.Open && epoch >= b.FullFrom {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// renew stores the boundaries again, since Kafka expires the offsets of a group without members.
func (n *names) renew(ctx context.Context) error {
	return n.save(ctx, func() (map[int32]boundary, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		err := n.load(ctx)
		return maps.Clone(n.boundaries), err
	})
}

// storedBoundary names its life, since a mirror may copy it to another Kafka cluster.
type storedBoundary struct {
	lifeStamp
	boundary
}

func (n *names) load(ctx context.Context) error {
	offsets, err := committed(ctx, n.admin, n.store, n.topic)
	for partition, offset := range offsets {
		var stored storedBoundary
		if json.Unmarshal([]byte(offset.Metadata), &stored) == nil && stored.lifeStamp == n.life.stamp() {
			n.boundaries[partition] = stored.boundary
		}
	}
	return err
}

// save stores the boundaries that draw returns. It calls draw under the group's lock.
func (n *names) save(ctx context.Context, draw func() (map[int32]boundary, error)) error {
	err := updateGroup(ctx, n.kafka, n.store, func() (kmsg.OffsetCommitRequestTopic, error) {
		offsets := kmsg.OffsetCommitRequestTopic{Topic: n.topic, TopicID: n.life.topic}
		boundaries, err := draw()
		for partition, b := range boundaries {
			text, _ := json.Marshal(storedBoundary{n.life.stamp(), b})
			// There is no offset, so that monitors find no lag in this group.
			offsets.Partitions = append(offsets.Partitions,
				kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: noEpoch, Metadata: new(string(text))})
		}
		return offsets, err
	})
	if err != nil {
		return fmt.Errorf("writing to the group %s: %w", n.store, err)
	}
	return nil
}
