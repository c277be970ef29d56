package kafka

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"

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
//
// Within one life of a partition, Kafka gives an offset to a second record only under a later leader epoch.
// So a full name, which has the life and the epoch, is never shared, and depends on nothing but the record.
//
// Earlier releases used a short name, with only the topic and the partition. A record that one of them
// may have sent keeps its short name, or it would count twice. A boundary says which records those are.
// Every connector of a cluster must draw the same one, whatever its group and however that is rewound,
// so the first stores it in Kafka, as the offsets' metadata of a group that has no members.
type names struct {
	admin  *kadm.Client
	prefix string
	topic  string
	life   life
	store  string // the group that holds the boundaries
	// earlierGroup is the group that an earlier release would have joined, given this connector's flags.
	earlierGroup string

	mu         sync.Mutex
	boundaries map[int32]boundary
}

// boundary divides a partition's records by leader epoch. FullFrom only rises, and only while Open.
type boundary struct {
	FullFrom int32 `json:"full_from"` // records of earlier epochs have short names
	Open     bool  `json:"open"`      // that epoch has not begun, and an earlier release may live to read it
}

// noEpoch is what Kafka gives where it knows no leader epoch. It is below every other.
const noEpoch = -1

func (n *names) short(partition int32) string {
	return fmt.Sprintf("%s%s/%d", n.prefix, n.topic, partition)
}

// full hashes the topic's name with its life, so a long name can be clipped.
func (n *names) full(partition, epoch int32) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s\n%x\n%s", n.life.kafka, n.life.topic[:], n.topic))
	head := n.prefix + n.topic
	tail := fmt.Sprintf("/%d/%x/%d", partition, sum[:6], epoch)
	return head[:min(len(head), event.MaxSourceBytes-len(tail))] + tail
}

// of returns the source of a partition's records of one leader epoch.
func (n *names) of(ctx context.Context, partition, epoch int32) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.settleLocked(ctx, map[int32]int32{partition: epoch}); err != nil {
		return "", err
	}
	if short := n.short(partition); epoch < n.boundaries[partition].FullFrom && len(short) <= event.MaxSourceBytes {
		return short, nil
	}
	return n.full(partition, epoch), nil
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
	earlier, err := findEarlier(ctx, n.admin, n.topic, n.earlierGroup, n.store)
	if err != nil {
		return fmt.Errorf("looking for connectors of an earlier release: %w", err)
	}
	if err := n.load(ctx); err != nil { // another connector may have decided meanwhile, and overwritten the evidence
		return err
	}
	drawn := map[int32]boundary{}
	for _, partition := range n.unsettled(epochs) {
		was, known := n.boundaries[partition]
		drawn[partition] = earlier.boundary(partition, epochs[partition], was, known)
	}
	return n.save(ctx, drawn)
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
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.load(ctx); err != nil {
		return err
	}
	return n.save(ctx, n.boundaries)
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

// save adopts boundaries once Kafka has them.
func (n *names) save(ctx context.Context, boundaries map[int32]boundary) error {
	var offsets kadm.Offsets
	for partition, b := range boundaries {
		text, _ := json.Marshal(storedBoundary{n.life.stamp(), b})
		// There is no offset, so that monitors find no lag in this group.
		offsets.Add(kadm.Offset{Topic: n.topic, Partition: partition, At: -1, LeaderEpoch: noEpoch, Metadata: string(text)})
	}
	if err := n.admin.CommitAllOffsets(ctx, n.store, offsets); err != nil {
		return fmt.Errorf("writing to the group %s: %w", n.store, err)
	}
	maps.Copy(n.boundaries, boundaries)
	return nil
}
