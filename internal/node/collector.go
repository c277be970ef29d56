package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	steerEvery = 10 * time.Second
	// leastShare of the heap is taken to be at work, whatever the shards say.
	leastShare = 0.2
)

// steerCollector leaves the identities out of the room that Go's collector
// allows for garbage. They cost it nothing to trace, yet it would set as much
// memory aside again, and so double what an hour of batches takes.
func (n *node) steerCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	configured := int(samples[0].Value.Uint64())
	for tick := time.Tick(steerEvery); configured > 0; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		var identities uint64
		for _, s := range n.actors.ShardStatus() {
			identities += s.DedupeBytes
		}
		metrics.Read(samples)
		share := 1 - float64(identities)/float64(1+samples[1].Value.Uint64())
		debug.SetGCPercent(int(float64(configured) * max(share, leastShare)))
	}
}
