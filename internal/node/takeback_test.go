package node

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

func TestNothingIsTakenBackThatARangeMayHaveCounted(t *testing.T) {
	status := &apiv1.Status{Nodes: []*apiv1.NodeStatus{{Name: "a"}}, Gaps: []*apiv1.Gap{{ThroughMs: 5, MayCountTwice: true}, {AfterMs: 7, ThroughMs: 9}}}
	request := &apiv1.TakeBackRequest{Node: "a"}
	if what, err := planTakeBack(status, request); what.GetCountedThrough() != 5 {
		t.Errorf("after copies were accepted: %v, %v", what, err)
	}
	status.Shards = []*apiv1.ShardStatus{{OnlyStrayed: true}}
	if _, err := planTakeBack(status, request); refusal.ReasonOf(err) != refusal.Conflict {
		t.Errorf("beside strayed copies: %v", err)
	}
}
