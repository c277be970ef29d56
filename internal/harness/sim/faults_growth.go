package sim

import (
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// From FirstGrowingSeed on, and likewise after FirstPassiveSeed, logs are added in every storm. Earlier seeds replay as they always have.
const FirstGrowingSeed = 500_000_000

// allGrow has them added in every seed.
var allGrow bool

func (s *shape) addGrowth(seed uint64) { s.growth = 1 + int(seed%17%3) }

// growAbout has the operator ask for more logs at random moments of a storm, and go on asking while that fails.
func (r *run) growAbout(storm time.Duration) {
	for added := range r.shape.growth {
		r.After(r.Between(0, storm*2/3), func() { r.growTo(r.shape.cluster.Shards + added + 1) })
	}
}

// growTo gives the order at any node, until some log has heard of it.
func (r *run) growTo(shards int) {
	r.Reached["fault: add log shards"]++
	order := &registerpb.Declaration{What: &registerpb.Declaration_Settings{
		Settings: &apiv1.UpdateSettingsRequest{Settings: map[string]string{"total-shards": fmt.Sprint(shards)}, RequestId: r.Rand.Uint64()}}}
	r.storm.unfinished++
	r.when(func() bool {
		g := r.regions[r.Rand.IntN(len(r.regions))]
		if slices.ContainsFunc(g.shards(), func(s *apiv1.ShardStatus) bool { return int(s.WantedShards) >= shards }) {
			return true
		}
		if n := g.anyNode(); n.Running() && !n.apart() {
			r.declare(n, order)
		}
		return false
	}, func() { r.storm.unfinished-- })
}

// regrow sets the total again, as the guide says, if a restore has taken back logs that senders use.
func (r *run) regrow() {
	if r.clients.spreadTakenBack && max(r.regions[0].openShards(), r.regions[1].openShards()) < r.clients.spread {
		r.growTo(r.clients.spread)
		r.settle()
	}
}

// openShards returns how many logs the region's routes show to clients.
func (g *region) openShards() int {
	if g.plan == nil {
		return g.run.shape.cluster.Shards
	}
	return g.plan.OpenShards()
}

// growing says which logs have yet to be added, or returns nil.
func (g *region) growing() error {
	wanted := len(g.plan.Shards)
	for _, s := range g.shards() {
		wanted = max(wanted, int(s.WantedShards))
	}
	if open := g.openShards(); open < wanted {
		return fmt.Errorf("%v takes events in %d of %d logs: %v", g.id, open, wanted, g.shards())
	}
	return nil
}

// spreadSources starts a sender in each region for every log that is added. Unlike real clients, they
// begin as soon as a plan has the log, so their events are waiting at the first moment that it takes any.
func (r *run) spreadSources() {
	founding := r.shape.cluster.Shards
	r.clients.spread = max(r.clients.spread, founding)
	for _, g := range r.regions {
		for ; g.plan != nil && r.clients.spread < len(g.plan.Shards); r.clients.spread++ {
			for home := range event.Region(2) {
				s := &source{name: event.Spread(fmt.Sprint("spread-", home), r.clients.spread+1), home: home}
				for int(event.ShardOf(s.name, s.firstSeq, founding)) != r.clients.spread {
					s.firstSeq += 1 << event.PageBits
				}
				r.clients.sources = append(r.clients.sources, s)
			}
		}
	}
}

// attendUncounted does as status says about a log that was added after the backup which the region was restored from.
func (g *region) attendUncounted() {
	if g.run.shape.growth == 0 || !g.restored || g.plan == nil {
		return
	}
	first := g.status().Shards[0]
	for _, log := range g.shards() {
		if !health.Uncounted(log, first) {
			continue
		}
		g.run.Reached["a log from after the backup is moved away"]++
		for _, replica := range g.shards() {
			if n := g.find(replica.Node); replica.Shard == log.Shard && len(replica.Voters) > 0 {
				n.Kill()
				n.Disk.MoveAway("log", fmt.Sprint(log.Shard))
				n.start()
			}
		}
	}
}
