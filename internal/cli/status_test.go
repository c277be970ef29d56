package cli

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/operator"
)

func TestStatusWaitsForEveryRangesPublisher(t *testing.T) {
	for term, want := range []string{"east: range 1 has no publisher yet", ""} {
		s := &apiv1.Status{Region: "east", Verdict: operator.Healthy, Ranges: []*apiv1.RangeStatus{
			{Range: 0, Copies: []*apiv1.RangeCopy{{PublisherTerm: 7}, {}}},
			{Range: 1, Copies: []*apiv1.RangeCopy{{}, {PublisherTerm: uint64(term)}}},
		}}
		if got := firstProblem([]*apiv1.Status{s}); got != want {
			t.Errorf("got %q, and not %q", got, want)
		}
	}
}
