package kafka

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

var errLocked = errors.New("another connector is writing to it")

// updateGroup commits the offsets that update returns, unless anyone else has committed to the group since update was called.
//
// Kafka has no compare-and-set for offsets, so membership of the group serves as a lock. A broker admits only members that
// share a protocol, and each caller names a protocol of its own. The commit of a holder whose session has expired is refused.
func updateGroup(ctx context.Context, kafka *kgo.Client, group string, update func() (kmsg.OffsetCommitRequestTopic, error)) error {
	member := &soleMember{kafka: kafka, group: group}
	defer member.leave(ctx)
	err := member.join(ctx)
	if err == nil {
		err = member.sync(ctx)
	}
	var offsets kmsg.OffsetCommitRequestTopic
	if err == nil {
		offsets, err = update()
	}
	if err == nil && len(offsets.Partitions) > 0 {
		err = member.commit(ctx, offsets)
	}
	for _, contended := range []error{kerr.InconsistentGroupProtocol, kerr.UnknownMemberID, kerr.IllegalGeneration, kerr.RebalanceInProgress} {
		if errors.Is(err, contended) {
			return errLocked
		}
	}
	return err
}

// soleMember is a group's only member, from join until leave or the end of its session. It sends no heartbeats.
type soleMember struct {
	kafka      *kgo.Client
	group      string
	protocol   string
	id         string
	generation int32
}

const lockProtocolType = "twinsurge-lock"

func (m *soleMember) join(ctx context.Context) error {
	m.protocol = rand.Text()
	for {
		req := kmsg.NewPtrJoinGroupRequest()
		req.Group = m.group
		req.MemberID = m.id
		req.SessionTimeoutMillis = int32(sessionTimeout.Milliseconds())
		req.RebalanceTimeoutMillis = req.SessionTimeoutMillis
		req.ProtocolType = lockProtocolType
		req.Protocols = []kmsg.JoinGroupRequestProtocol{{Name: m.protocol}}
		res, err := req.RequestWith(ctx, m.kafka)
		if err != nil {
			return err
		}
		m.id = res.MemberID
		m.generation = res.Generation
		if res.ErrorCode != kerr.MemberIDRequired.Code || req.MemberID != "" {
			return kerr.ErrorForCode(res.ErrorCode)
		}
	}
}

func (m *soleMember) sync(ctx context.Context) error {
	req := kmsg.NewPtrSyncGroupRequest()
	req.Group = m.group
	req.MemberID = m.id
	req.Generation = m.generation
	req.ProtocolType = new(lockProtocolType)
	req.Protocol = &m.protocol
	req.GroupAssignment = []kmsg.SyncGroupRequestGroupAssignment{{MemberID: m.id}}
	res, err := req.RequestWith(ctx, m.kafka)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(res.ErrorCode)
}

func (m *soleMember) commit(ctx context.Context, offsets kmsg.OffsetCommitRequestTopic) error {
	req := kmsg.NewPtrOffsetCommitRequest()
	req.Group = m.group
	req.MemberID = m.id
	req.Generation = m.generation
	req.Topics = []kmsg.OffsetCommitRequestTopic{offsets}
	res, err := req.RequestWith(ctx, m.kafka)
	if err != nil {
		return err
	}
	for _, topic := range res.Topics {
		for _, answer := range topic.Partitions {
			if err := kerr.ErrorForCode(answer.ErrorCode); err != nil {
				return err
			}
		}
	}
	return nil
}

// leave may fail, and then the next holder waits for the session to expire.
func (m *soleMember) leave(ctx context.Context) {
	if m.id == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
	defer cancel()
	req := kmsg.NewPtrLeaveGroupRequest()
	req.Group = m.group
	req.MemberID = m.id
	req.Members = []kmsg.LeaveGroupRequestMember{{MemberID: m.id}}
	req.RequestWith(ctx, m.kafka)
}
