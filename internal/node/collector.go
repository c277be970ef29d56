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
	// bufferBytes is about what the entries and messages in flight take, which have no pointers either.
	bufferBytes = 64 << 20
	// In an overload garbage may take a further part in spareDivisor of the memory that is free, up to mostSpare bytes.
	// The room is taken back just after a collection. At any other time that would start one, on every node at once.
	spareDivisor, mostSpare = 16, 512 << 20
	// leastHeap is what Go takes a smaller heap for.
	leastHeap = 4 << 20
)

// steerCollector leaves the identities, and tables without pointers such as the boards, out of the room that Go's
// collector allows for garbage. They cost nothing to trace, yet the collector would set as much memory aside again.
//
// It also makes collections rarer in a drain, and while the node copes with too many reads. With no core idle, each one holds up the acks for 100 ms or so.
// A node that starves gets no such room, since new pages cost more CPU than collecting does.
func (n *node) steerCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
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
		share := workingShare(samples[1].Value.Uint64(), samples[2].Value.Uint64(), identities)
		debug.SetGCPercent(int(float64(configured)*share + 100*float64(spare)/max(live, leastHeap)))
	}
}

// workingShare returns the part of the live heap that earns room for garbage. The arguments are bytes.
func workingShare(live, scanned, identities uint64) float64 {
	working := min(live-min(identities, live), bufferBytes+2*scanned)
	return max(float64(1+working)/float64(1+live), leastShare)
}
