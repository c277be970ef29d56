package kafka

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// gapReporter tells the sink's operator of each gap that the cluster declares. A gap's publications are lost, or join
// the history behind the sink's cursor. The sink can't write those late, as a cell's (epoch, version) only rises in the topic.
type gapReporter struct {
	logger  *slog.Logger
	lastEnd prometheus.Gauge

	mu       sync.Mutex
	reported []*apiv1.Gap
}

// report takes the gaps of any range's page.
func (r *gapReporter) report(gaps []*apiv1.Gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, gap := range gaps {
		covers := func(old *apiv1.Gap) bool {
			grown := old.Growing && gap.Growing && gap.AfterMs <= old.ThroughMs
			return old.Region == gap.Region && old.AfterMs <= gap.AfterMs && (gap.ThroughMs <= old.ThroughMs || grown)
		}
		if slices.ContainsFunc(r.reported, covers) {
			continue
		}
		r.reported = append(r.reported, gap)
		r.logger.Warn("the cluster has declared a gap, and the topic may lack publications that were committed in it; "+
			"once the cluster is healthy, 'twinsurge export' has those that survived",
			"region", gap.Region, "after", time.UnixMilli(gap.AfterMs).UTC(), "through", time.UnixMilli(gap.ThroughMs).UTC())
		var endMs int64
		for _, old := range r.reported {
			endMs = max(endMs, old.ThroughMs)
		}
		r.lastEnd.Set(float64(endMs) / 1000)
	}
}
