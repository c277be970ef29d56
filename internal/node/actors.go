package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/migrate"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/pricing/publisher"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// Core is what the protocol side of a node needs to know.
type Core struct {
	Region          event.Region
	Name            string
	Cluster         *settings.Cluster
	MaxShards       int // the most logs that the cluster can grow to; event.MaxShards if zero
	FS              vfs.FS
	Dir             string
	LowOnInodes     func() bool // may be nil
	Witness         string      // its peer address; empty for none
	Log             shard.Tuning
	CheckpointEvery time.Duration
	ReplaceAfter    time.Duration
	PassiveFrom     int64         // events a second on this node from which its ranges' standbys are passive; negative for never
	ColdLoad        time.Duration // see replica.Config
	MaxUnsaved      int64         // likewise
	HistoryShare    float64       // of the disk; zero for no limit
	Loaders         int           // ranges loaded at once
	Cores           int
	Background      actor.Background
	Yield           func()
	Busy            actor.Busy
	RunDelay        func() time.Duration
	Memory          func() budget.Memory // nil sets no limits
	// Wall reads the machine's own time of day, with the jumps that the actors' clock may hide.
	Wall func() event.Millis
	// OneClock reports whether the cluster and its senders share Wall. It may be nil.
	OneClock func() bool
	// Synchronised reports whether Wall is known to be right. It may be nil.
	Synchronised func() bool
	Timekeeper   shard.Timekeeper // may be nil
	Marks        Marks

	earlierPlans *plan.View // see shard.Config
}

// Actors is the protocol side of a node: all of it that the simulator runs.
type Actors struct {
	Shards      []*shard.Shard
	State       *replica.Host
	Checkpoints *checkpoint.Manager
	Prices      *publisher.Publisher
	Rules       *rule.Source
	Scrubs      scrub.Disk
}

// Addr returns the address of one of the node's actors.
func (c *Core) Addr(service actor.Service, s event.Shard) actor.Addr {
	return actor.Addr{Region: c.Region, Node: c.Name, Service: service, Shard: s}
}

// thirdCopyLag is how long the logs are kept for a node whose checkpoints have stopped. One that
// is only between rounds is never given up on.
func (c *Core) thirdCopyLag() time.Duration {
	return max(cmp.Or(c.ReplaceAfter, planner.DefaultReplaceAfter), 2*c.CheckpointEvery)
}

// freeDisk returns how much of the disk events may yet fill.
func (c *Core) freeDisk() (bytes int64, known bool) {
	usage, err := c.FS.GetDiskUsage(c.Dir)
	return int64(usage.AvailBytes) - c.Log.DiskReserve, err == nil
}

// Assemble makes a node's actors, and gives c the settings that they keep current. spawn must call build before it returns.
func Assemble(c *Core, spawn func(self actor.Addr, build func(actor.Env) actor.Actor)) *Actors {
	c.Cluster = c.Cluster.ForNode()
	a := &Actors{Shards: make([]*shard.Shard, cmp.Or(c.MaxShards, event.MaxShards)), Rules: new(rule.Source)}
	for s := range event.Shard(len(a.Shards)) { // each sleeps until a plan puts its log here
		spawn(c.Addr(actor.Log, s), func(env actor.Env) actor.Actor {
			dir := c.FS.PathJoin(c.Dir, logDir, fmt.Sprint(s))
			a.Shards[s] = shard.New(env, shard.Config{Cluster: c.Cluster, FS: c.FS, Dir: dir, Memory: c.Memory, Busy: c.Busy, RunDelay: c.RunDelay, Tuning: c.Log,
				HasWitness: c.Witness != "", Wall: c.Wall, Synchronised: c.Synchronised, Timekeeper: c.Timekeeper, ThirdCopyLag: c.thirdCopyLag(),
				CheckpointEvery: c.CheckpointEvery, Awaited: func() int64 { return a.Checkpoints.Awaited() }, Quoteless: board.Quoteless, DateAfter: board.DateAfter, OneClock: c.OneClock,
				Mark: c.Marks.of(s), BootedFor: c.Marks.BootedFor, Scrubs: &a.Scrubs, EarlierPlans: c.earlierPlans})
			return a.Shards[s]
		})
		spawn(c.Addr(actor.Feed, s), func(env actor.Env) actor.Actor {
			return feed.NewServer(env, c.Cluster, a.Shards[s].History(), c.Log.HotPart, c.Busy)
		})
	}
	spawn(c.Addr(actor.Orders, 0), func(env actor.Env) actor.Actor { return shard.NewDispatcher(env) })
	var leases *lease.Holder
	spawn(c.Addr(actor.Lease, 0), func(env actor.Env) actor.Actor {
		leases = lease.NewHolder(env, c.Wall, c.Cluster)
		return leases
	})
	spawn(c.Addr(actor.Reads, 0), func(env actor.Env) actor.Actor {
		return serve.NewConfirmer(env, serve.Config{Cluster: c.Cluster, Session: leases.Session(), HasWitness: c.Witness != "", Cores: c.Cores,
			Position: func(s event.Shard) *leasepb.Position { return a.Shards[s].Position() }})
	})
	spawn(c.Addr(actor.Checkpoints, 0), func(env actor.Env) actor.Actor {
		cfg := checkpoint.Config{Cluster: c.Cluster, FS: c.FS,
			Dir: c.FS.PathJoin(c.Dir, checkpointDir), Interval: c.CheckpointEvery, Background: c.Background,
			DiskReserve: c.Log.DiskReserve, LogBytes: a.logBytes, LowOnInodes: c.LowOnInodes, Scrubs: &a.Scrubs, ThirdCopyLag: c.thirdCopyLag()}
		if c.PassiveFrom >= 0 {
			cfg.Publishes = func(r event.Range) bool { return leases.Keeps(r, a.State.Head(r.LeaseShard(c.Cluster.Shards))) }
			cfg.Late = leases.Late
			cfg.Starved = leases.Starved
			cfg.Footprint = func(r event.Range) checkpoint.Footprint { return a.State.Footprint(r) }
			cfg.Reserve = func(r event.Range, size checkpoint.Footprint) { a.State.Reserve(r, size) }
			cfg.Busy = func() bool { return a.State.EventRate() >= c.PassiveFrom }
		}
		a.Checkpoints = checkpoint.NewManager(env, cfg)
		return a.Checkpoints
	})
	rules, share := a.Rules, new(history.Share)
	if disk, err := c.FS.GetDiskUsage(c.Dir); err == nil {
		share.Bytes = int64(c.HistoryShare * float64(disk.TotalBytes))
	}
	spawn(c.Addr(actor.State, 0), func(env actor.Env) actor.Actor {
		prices := publisher.Loader(c.Cluster, c.Region, share, env.Logger())
		if migrate.SkippedVersion5(c.FS, c.Dir) {
			prices = publisher.AfterVersion4(prices)
		}
		a.State = replica.New(env, replica.Config{Cluster: c.Cluster, Prices: prices,
			Rules: rules, Memory: c.Memory, FreeDisk: c.freeDisk, Busy: c.Busy, Loaders: c.Loaders, ColdLoad: c.ColdLoad,
			MaxUnsaved: c.MaxUnsaved, Cores: c.Cores, Background: c.Background, Yield: c.Yield})
		return a.State
	})
	spawn(c.Addr(actor.Prices, 0), func(env actor.Env) actor.Actor {
		a.Prices = publisher.New(env, publisher.Config{Cluster: c.Cluster, Rules: rules, Leases: leases, State: a.State, Share: share, Wall: c.Wall})
		return a.Prices
	})
	return a
}

// ShardStatus describes the log replicas that the node has.
func (a *Actors) ShardStatus() (replicas []*apiv1.ShardStatus) {
	for _, s := range a.Shards {
		if status := s.Status(); status != nil {
			replicas = append(replicas, status)
		}
	}
	return replicas
}

func (a *Actors) logBytes() (bytes int64) {
	for _, status := range a.ShardStatus() {
		bytes += int64(status.LogBytes)
	}
	return bytes
}

// RangeStatus describes the node's copies of ranges.
func (a *Actors) RangeStatus() []*apiv1.RangeCopy {
	copies := a.State.Status()
	for _, c := range copies {
		c.PublisherTerm = a.Prices.Term(event.Range(c.Range))
		c.OnStandby = c.PublisherTerm == 0 && a.Prices.OnStandby(event.Range(c.Range))
		if v, _, err := a.Prices.PriceHistory(event.Range(c.Range)); err == nil {
			c.HistoryBytes, c.HistoryExpiredMs = uint64(v.Bytes()), int64(v.Start())
		}
	}
	return copies
}

// Close frees the ranges' memory. The actors must have stopped.
func (a *Actors) Close() {
	a.State.Close()
	a.Checkpoints.Close()
}
