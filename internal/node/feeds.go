package node

import (
	"context"

	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/node/metrics"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// arrivals returns what the node's log replicas have counted, for status.
func (n *node) arrivals() (reports []*clusterpb.Arrivals) {
	for i, s := range n.actors.Shards {
		if s.Status() != nil {
			reports = append(reports, s.Arrivals.Report(event.Shard(i)))
		}
	}
	return reports
}

// feeds describes every kind and signal for the metrics. Finding a stopped feed takes the whole region's status, so only one node does that.
func (n *node) feeds() map[string]metrics.Feed {
	signals := n.Cluster.Current().Signals
	feeds := map[string]metrics.Feed{}
	for _, s := range n.actors.Shards {
		led := s.Arrivals.Led()
		for kind := range event.Kind(event.Kinds + len(signals)) {
			name := signals.KindName(kind)
			feeds[name] = metrics.Feed{Events: feeds[name].Events + led[kind]}
		}
	}
	if n.actors.Shards[register.Shard].Status().GetRole() != "leader" {
		return feeds
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*timing.Fresh)
	defer cancel()
	status, _ := n.coordinator.Status(ctx) // without it, this scrape names none
	for _, stopped := range status.GetStoppedFeeds() {
		feeds[stopped.Kind] = metrics.Feed{Events: feeds[stopped.Kind].Events, Stopped: true}
	}
	return feeds
}
