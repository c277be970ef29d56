package coordinator

import (
	"testing"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestALargeRegionsStatusHasTheArrivalsOfEveryLog(t *testing.T) {
	r := newTestRegion(t, event.East, askEveryone+1)
	r.tweak = func(cfg *Config) {
		cfg.Expect = len(r.nodes)
		report := cfg.Report
		cfg.Arrivals = func() (arrivals []*pb.Arrivals) {
			_, shards, _ := report()
			for _, s := range shards {
				arrivals = append(arrivals, &pb.Arrivals{Shard: s.Shard})
			}
			return arrivals
		}
	}
	r.found(r.nodes...)
	r.await("every log's arrivals", func() bool {
		heard := map[uint32]bool{}
		for _, a := range r.nodes[askEveryone].gatherFacts(t.Context()).Arrivals {
			heard[a.Shard] = true
		}
		return len(heard) == r.cluster.Shards
	})
}
