package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	steerEvery = 10 * time.Second
	// leastShare of the heap is taken to be at work, whatever the shards say.
	leastShare = 0.2
	// In an overload garbage may take a further part in spareDivisor of the memory that is free, up to mostSpare bytes.
	// The room is taken back just after a collection. At any other time that would start one, on every node at once.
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
	overloads, collected := n.overloads, make(chan struct{}, 1)
	for tick := time.Tick(steerEvery); configured > 0; {
		select {
		case <-overloads:
			overloads = nil
			spare = mostSpare
			runtime.AddCleanup(new(*byte), func(c chan struct{}) { c <- struct{}{} }, collected)
		case <-collected:
			if overloads = n.overloads; !n.gateway.Admission.Overloaded() {
				spare = 0
			}
		case <-tick:
			if overloads != nil {
				spare = 0
			}
		case <-ctx.Done():
			return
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
