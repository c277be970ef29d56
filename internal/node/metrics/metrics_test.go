package metrics

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

type stillClock struct{}

func (stillClock) Now() event.Millis     { return 100_000 }
func (stillClock) Uptime() time.Duration { return 0 }

func TestRangesAreSummedUpByTheirWorstServingCopy(t *testing.T) {
	registry := NewRegistry(Node{Region: event.West, Name: "west-1", Ranges: 8, Clock: stillClock{},
		Report: func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) {
			return nil, []*apiv1.ShardStatus{{Shard: 0, Role: "leader", ClosedMs: 1}, {Shard: 1}}, []*apiv1.RangeCopy{
				{State: "serving", PublisherTerm: 7, Watermarks: &apiv1.Watermarks{East: 40_000, West: 99_900}},
				{State: "serving", Watermarks: &apiv1.Watermarks{East: 41_000, West: 99_500}},
				{State: "catching_up", Watermarks: &apiv1.Watermarks{East: 1, West: 1}},
			}
		}})
	const want = `
# HELP twinsurge_range_leases Ranges whose multipliers this node publishes.
# TYPE twinsurge_range_leases gauge
twinsurge_range_leases{node="west-1",region="west"} 1
# HELP twinsurge_watermark_age_seconds Age of the oldest watermark among the ranges served here, by the region that took the events in.
# TYPE twinsurge_watermark_age_seconds gauge
twinsurge_watermark_age_seconds{node="west-1",origin="east",region="west"} 60
twinsurge_watermark_age_seconds{node="west-1",origin="west",region="west"} 0.5
`
	if err := testutil.GatherAndCompare(registry, strings.NewReader(want), "twinsurge_range_leases", "twinsurge_watermark_age_seconds", "twinsurge_checkpoint_age_seconds"); err != nil {
		t.Error(err)
	}
	if problems, err := testutil.GatherAndLint(registry); err != nil || len(problems) > 0 {
		t.Error(problems, err)
	}
}

func TestRangesThatDifferAreCounted(t *testing.T) {
	registry := NewRegistry(Node{Region: event.West, Name: "west-1", Ranges: 8, Clock: stillClock{},
		Report: func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) {
			return nil, []*apiv1.ShardStatus{{Role: "leader", ClosedMs: 1, DifferingRanges: []uint32{0, 4}}}, nil
		}})
	const want = `
# HELP twinsurge_shard_differing_ranges Ranges, of those whose leases the log keeps, in which the regions' totals differ.
# TYPE twinsurge_shard_differing_ranges gauge
twinsurge_shard_differing_ranges{node="west-1",region="west",shard="0"} 2
`
	if err := testutil.GatherAndCompare(registry, strings.NewReader(want), "twinsurge_shard_differing_ranges"); err != nil {
		t.Error(err)
	}
}
