package kafka

import (
	"bytes"
	"fmt"
	"maps"
	"strconv"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// clusterBalancer names the group's protocol for a cluster. A broker admits only members that share a protocol,
// so the connectors of two clusters can't divide a topic between them, even if they start at once.
//
// Each member also states how many partitions its topic has, since ACLs may hide that topic from the group's leader.
type clusterBalancer struct {
	kgo.GroupBalancer
	cluster    string
	partitions *atomic.Int32
}

// partitionsMark and that number end a member's user data.
const partitionsMark = " partitions="

func (b clusterBalancer) ProtocolName() string { return groupPrefix + b.cluster }

func (b clusterBalancer) JoinGroupMetadata(topics []string, owned map[string][]int32, generation int32) []byte {
	plain := b.GroupBalancer.JoinGroupMetadata(topics, owned, generation)
	var metadata kmsg.ConsumerMemberMetadata
	if metadata.ReadFrom(plain) != nil {
		return plain
	}
	metadata.UserData = fmt.Appendf(nil, "%s%s%d", metadata.UserData, partitionsMark, b.partitions.Load())
	return metadata.AppendTo(nil)
}

func (b clusterBalancer) MemberBalancer(members []kmsg.JoinGroupResponseMember) (kgo.GroupMemberBalancer, map[string]struct{}, error) {
	stated := map[string]int32{}
	for i, member := range members {
		var metadata kmsg.ConsumerMemberMetadata
		if metadata.ReadFrom(member.ProtocolMetadata) != nil || len(metadata.Topics) != 1 {
			continue
		}
		plain, number, _ := bytes.Cut(metadata.UserData, []byte(partitionsMark))
		if partitions, err := strconv.ParseInt(string(number), 10, 32); err == nil {
			stated[metadata.Topics[0]] = max(stated[metadata.Topics[0]], int32(partitions))
			metadata.UserData = plain
			members[i].ProtocolMetadata = metadata.AppendTo(nil)
		}
	}
	balancer, topics, err := b.GroupBalancer.MemberBalancer(members)
	if err != nil {
		return nil, nil, err
	}
	return statedBalancer{balancer.(kgo.GroupMemberBalancerOrError), stated}, topics, nil
}

// statedBalancer takes the members' word for the topics that the leader can't see.
type statedBalancer struct {
	kgo.GroupMemberBalancerOrError
	partitions map[string]int32
}

func (b statedBalancer) BalanceOrError(seen map[string]int32) (kgo.IntoSyncAssignment, error) {
	maps.Copy(b.partitions, seen)
	return b.GroupMemberBalancerOrError.BalanceOrError(b.partitions)
}
