// Package arrivals notices that one kind of event has stopped arriving while others go on.
// Prices would otherwise follow the missing feed in silence: with no drivers, a whole city surges.
//
// Every replica of a log has a Recorder, which counts the committed events by kind and commit time.
// Status collects the replicas' histories, and Judge adds them up and looks for a sharp fall.
// Nothing else is remembered or stored, so any node gives the same finding, also after a failover.
package arrivals

import (
	"slices"
	"sync"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// A history has the last 4 minutes in steps of 5 s, and the last 2 hours in minutes.
	stepMs, keptSteps           = 5000, 48
	stepsPerMinute, keptMinutes = 12, 120
	// A span whose latest event is older than this is a backfill or a replay, and no sign of a live feed.
	liveWithin event.Millis = 60_000
)

// Recorder counts one log replica's events. The zero value is ready, and it is safe for concurrent use.
type Recorder struct {
	mu        sync.Mutex
	led       event.KindCounts
	own, twin history
}

// history counts the live events that one region accepted, by that region's commit times.
type history struct {
	closed event.Millis
	kinds  [len(event.KindCounts{})]*rings
}

// rings are indexed by the number of the step or minute, modulo their lengths. They end with the one that holds history.closed.
type rings struct {
	steps   [keptSteps]uint64
	minutes [keptMinutes]uint64
}

// Forget drops the histories, before a log is replayed.
func (r *Recorder) Forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own, r.twin = history{}, history{}
}

// Batch counts the events that one region accepted at one commit time.
type Batch struct {
	Commit     event.Millis
	Live, Late event.KindCounts
}

// Add counts a span's events.
func (b *Batch) Add(s *event.Span) {
	if s.Latest >= b.Commit-liveWithin {
		b.Live.AddBlock(s.Block)
	} else {
		b.Late.AddBlock(s.Block)
	}
}

// Advance says how far the log has each region's events. It comes before the batches of the same entry.
func (r *Recorder) Advance(closed, twinClosed event.Millis) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own.advance(closed)
	r.twin.advance(twinClosed)
}

// AddOwn records a batch of this region's. leads says that the replica leads the log.
func (r *Recorder) AddOwn(b *Batch, leads bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own.add(b)
	if leads {
		for kind := range r.led {
			r.led[kind] += b.Live[kind] + b.Late[kind]
		}
	}
}

// AddTwin records a batch of the other region's.
func (r *Recorder) AddTwin(b *Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.twin.add(b)
}

func (h *history) advance(closed event.Millis) {
	from, to := stepOf(h.closed), stepOf(closed)
	switch {
	case closed == 0:
		return
	case to < from: // the log has started over
		*h = history{}
	case to > from:
		for _, k := range h.kinds {
			if k != nil {
				clearAfter(k.steps[:], from, to)
				clearAfter(k.minutes[:], from/stepsPerMinute, to/stepsPerMinute)
			}
		}
	}
	h.closed = closed
}

func stepOf(t event.Millis) int64 { return int64(t) / stepMs }

// clearAfter empties a ring's slots after from, up to and including to.
func clearAfter(ring []uint64, from, to int64) {
	for i := max(from, to-int64(len(ring))) + 1; i <= to; i++ {
		ring[i%int64(len(ring))] = 0
	}
}

func (h *history) add(b *Batch) {
	step, last := stepOf(b.Commit), stepOf(h.closed)
	for kind, count := range &b.Live {
		if count == 0 {
			continue
		}
		if h.kinds[kind] == nil {
			h.kinds[kind] = new(rings)
		}
		addAt(h.kinds[kind].steps[:], step, last, count)
		addAt(h.kinds[kind].minutes[:], step/stepsPerMinute, last/stepsPerMinute, count)
	}
}

// addAt adds to slot i of a ring that ends with last, if the ring reaches that far back.
func addAt(ring []uint64, i, last int64, count uint64) {
	if i <= last && i > last-int64(len(ring)) {
		ring[i%int64(len(ring))] += count
	}
}

// Led returns the events that this region accepted while the replica led. So a region's replicas add up to each event once.
func (r *Recorder) Led() event.KindCounts {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.led
}

// Report returns a copy of the histories.
func (r *Recorder) Report(shard event.Shard) *pb.Arrivals {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &pb.Arrivals{Shard: uint32(shard), Own: r.own.encode(), Twin: r.twin.encode()}
}

func (h *history) encode() *pb.Arrivals_History {
	out, last := &pb.Arrivals_History{ClosedMs: int64(h.closed)}, stepOf(h.closed)
	for kind, k := range h.kinds {
		if k != nil {
			out.Kinds = append(out.Kinds, &pb.Arrivals_Kind{Kind: uint32(kind), Steps: latestFirst(k.steps[:], last), Minutes: latestFirst(k.minutes[:], last/stepsPerMinute)})
		}
	}
	return out
}

func latestFirst(ring []uint64, last int64) []uint64 {
	oldest := (last + 1) % int64(len(ring))
	counts := slices.Concat(ring[oldest:], ring[:oldest])
	for len(counts) > 0 && counts[0] == 0 {
		counts = counts[1:]
	}
	slices.Reverse(counts)
	return counts
}
