package register

import (
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/settings"
	pb "github.com/twinsurge/twinsurge/internal/settings/register/registerpb"
)

// Each region acknowledges a cap under one ID before it has heard of the other's.
func TestBothCapsOfOneIDHoldAfterACut(t *testing.T) {
	bug := known.Bug(t, "PRICE-11")
	const id = "00000000000000ff"
	east, _ := (*Register)(nil).Amend(setCap(&apiv1.SetCapRequest{Id: id, Max: 3}), Stamp{Region: event.East, Commit: 1000})
	west, reply := (*Register)(nil).Amend(setCap(&apiv1.SetCapRequest{Id: id, Max: 1}), Stamp{Region: event.West, Commit: 2000})
	if reply.Cap == nil {
		t.Fatal(reply)
	}
	cluster := settings.Default()
	book, err := west.Merge(east.Records()).book(3000, &cluster)
	if err != nil {
		t.Fatal(err)
	}
	if place, _ := event.ParseCell(cell); book.For(place).Ceiling != 10 {
		bug.Errorf("the west acknowledged a cap of 1.0, nobody lifted it, and after the heal the ceiling is %v", book.For(place).Ceiling)
	}
}

// It fits in a request, and every node keeps the last 64 policies, parsed.
func TestAPolicyOfVeryManyRulesIsRefused(t *testing.T) {
	bug := known.Bug(t, "PRICE-6")
	cluster, put := settings.Default(), &apiv1.PutPolicyRequest{Rules: slices.Repeat([]*apiv1.Rule{{}}, 100_000)}
	if Check(&pb.Request{Call: &pb.Request_PutPolicy{PutPolicy: put}}, &cluster) == nil {
		bug.Errorf("a policy of %d rules is taken", len(put.Rules))
	}
}
