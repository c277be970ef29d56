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
	// In an overload garbage may take a further part in spareDivisor of the memory that is free, up to mostSpare bytes.
	// Afterwards that room halves at each steerEvery.
	spareDivisor, mostSpare = 16, 512 << 20
	// leastHeap is what Go takes a smaller heap for.
	leastHeap = 4 << 20
)

// steerCollector leaves the identities out of the room that Go's collector
// allows for garbage. They cost it nothing to trace, yet it would set as much
// memory aside again, and so double what an hour of batches takes.
//
// It also makes collections rarer in an overload. With no core idle, each one holds up the acks for 100 ms or so.
func (n *node) steerCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	configured := int(samples[0].Value.Uint64())
	var spare int64
	for tick, overloads := time.Tick(steerEvery), n.overloads; configured > 0; {
		select {
		case <-overloads:
			overloads = nil
		case <-tick:
			overloads = n.overloads
			spare /= 2
		case <-ctx.Done():
			return
		}
		if n.gateway.Admission.Overloaded() {
			spare = mostSpare
		}
		spare = min(spare, max(n.memory.free(), 0)/spareDivisor)
		var identities uint64
		for _, s := range n.actors.ShardStatus() {
			identities += s.DedupeBytes
		}
		metrics.Read(samples)
		live := float64(1 + samples[1].Value.Uint64())
		share := 1 - float64(identities)/live
		debug.SetGCPercent(int(float64(configured)*max(share, leastShare) + 100*float64(spare)/max(live, leastHeap)))
	}
}
