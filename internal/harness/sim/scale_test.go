//go:build !race

package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/settings"
)

var (
	scaleNodes  = flag.Int("nodes", 12, "in each region, for TestScale")
	scaleShards = flag.Int("shards", 4, "for TestScale")
	scaleRanges = flag.Int("ranges", 32, "for TestScale")
)

// TestScale runs the real periods on many nodes, with hardly any events, and
// counts the actors' messages. The coordinator's and the gateways' are not among them.
//
//	go test ./internal/harness/sim -v -run Scale -nodes 479 -shards 64 -ranges 512
func TestScale(t *testing.T) {
	cryptotest.SetGlobalRandom(t, *first)
	result := play(*first, transcript(), func(s *shape) {
		*s = shape{cluster: settings.Default(), tuning: shard.DefaultTuning(), nodes: *scaleNodes,
			checkpointEvery: 15 * time.Second, replaceAfter: time.Minute, local: ms / 2, far: 40 * ms, disk: ms, skew: 20 * ms,
			sendEvery: 5 * ms, resend: 0.05, sources: 8 * *scaleShards}
		s.cluster.Shards, s.cluster.Ranges = *scaleShards, *scaleRanges
	}, func(r *run) {
		east := r.regions[event.East]
		var oldest event.Millis
		var busiest int
		r.watchScale(&oldest, &busiest)
		act := func(name string, do func()) {
			start, before := r.Elapsed(), map[*server]int{}
			for _, n := range r.nodes() {
				before[n] = n.Messages
			}
			oldest, busiest = 0, 0
			do()
			r.await(r.unhealthy)
			var rates []int
			for _, n := range r.nodes() {
				rates = append(rates, int(float64(n.Messages-before[n])/(r.Elapsed()-start).Seconds()))
			}
			t.Logf("%-22s healthy after %7v; messages a second in and out: median node %d, busiest %d, in the worst 2 s %d; oldest watermark %d ms",
				name, r.Elapsed()-start, slices.Sorted(slices.Values(rates))[len(rates)/2], slices.Max(rates), busiest, oldest)
		}
		act("start", func() {})
		act("steady for 10 s", func() { r.pass(10 * time.Second) })
		act("reads for 2 s", func() {
			waits := r.confirmEverywhere(east, 2*time.Second)
			t.Logf("a confirmation takes %v at the median, and %v at p99", waits[len(waits)/2], waits[len(waits)*99/100])
		})
		act("2% die for 5 s", func() {
			for range max(*scaleNodes/50, 1) {
				r.strike(fault{"kill", kill}, east, 5*time.Second)
			}
			r.pass(5 * time.Second)
		})
		act("a tenth are added", func() {
			for range *scaleNodes / 10 {
				east.addNode()
			}
			r.pass(3 * time.Second)
		})
		act("a tenth are removed", func() {
			for _, n := range east.nodes[:*scaleNodes/10] {
				east.remove(n)
			}
			r.pass(3 * time.Second)
		})
		act("cut for 10 s", func() {
			r.strike(fault{"cut", cutRegions}, east, 10*time.Second)
			r.pass(10 * time.Second)
		})
	})
	if result.Err != nil {
		t.Fatalf("%.2000v", result.Err)
	}
}

// confirmEverywhere has every node of a region confirm a surge in each range that it holds, every 5 ms. It returns the waits, in order.
func (r *run) confirmEverywhere(g *region, d time.Duration) (waits []time.Duration) {
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(5 * ms) {
		for _, n := range g.nodes {
			read, began := serve.NewRead(&r.shape.cluster), r.Elapsed()
			for id, placed := range g.plan.Ranges {
				if placed.Replicas[0] == n.Name {
					read.AddLease(event.Range(id), false, true)
				}
			}
			if len(read.Needs()) == 0 {
				continue
			}
			read.Done = func() {
				if waits = append(waits, r.Elapsed()-began); read.Answers().Caps() == nil {
					r.fail(fmt.Errorf("%s heard nothing of the caps", n.Name))
				}
			}
			n.Post(n.addr(actor.Reads, 0), read)
		}
	}
	return slices.Sorted(slices.Values(waits))
}

// watchScale keeps raising oldest to the age of the watermark of any range's
// better replica, and busiest to any node's messages a second over 2 s.
func (r *run) watchScale(oldest *event.Millis, busiest *int) {
	const every, samplesPerSpan = 250 * time.Millisecond, 8
	before, samples := map[*server]int{}, 0
	var sample func()
	sample = func() {
		best := map[[2]uint32]event.Millis{}
		samples++
		for _, n := range r.nodes() {
			if samples%samplesPerSpan == 0 {
				*busiest, before[n] = max(*busiest, (n.Messages-before[n])/2), n.Messages
			}
			if !n.Running() {
				continue
			}
			for _, c := range n.RangeStatus() {
				if key := [2]uint32{uint32(n.Region), c.Range}; c.State == "serving" && min(c.Watermarks.East, c.Watermarks.West) > 0 {
					best[key] = max(best[key], event.Millis(min(c.Watermarks.East, c.Watermarks.West)))
				}
			}
		}
		for _, mark := range best {
			*oldest = max(*oldest, r.Now()-mark)
		}
		r.After(every, sample)
	}
	r.After(every, sample)
}
