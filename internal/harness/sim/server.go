package sim

import (
	"fmt"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/node"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// server is a machine, and the process on it if there is one.
type server struct {
	*world.Machine
	region *region
	*life

	domain     string
	runDelay   time.Duration // what it tells the planner; scripts set it
	maxUnsaved int64         // see replica.Config; scripts set it

	view    *plan.View // cached on its disk
	copies  []diskCopy
	former  []diskCopy // from before its region was lost
	lives   int
	holds   int  // faults that keep it down
	gone    bool // for good
	givenUp bool // the operator would go on without it
	stopped bool // by the operator, who goes on without it

	laterDisk bool // its disk is from after the backup that its region was last restored to, and the region has not been whole since

	noticedAt time.Duration // when the operator finds it on another cluster's disk

	upAt       event.Millis // when it was last seen running
	leftBehind bool         // since then, a log has been trimmed past it while it held a range
}

// life is one process.
type life struct {
	passive uint64 // a bit for each range that has been, since it last published
	*world.Process
	*node.Actors
	settings *settings.Cluster
	id       string
	told     *plan.View
	restart  int // the region's count of disk losses when it started
}

type diskCopy struct {
	image world.Image
	view  *plan.View
	at    time.Duration // when it was made, if known
}

func (n *server) copyDisk() diskCopy { return diskCopy{n.Disk.Copy(), n.view, n.region.run.Elapsed()} }

func (n *server) clockIsWrong() bool { return n.ClockError.Abs() > n.region.run.shape.skew }

func (n *server) addr(service actor.Service, s event.Shard) actor.Addr {
	return actor.Addr{Region: n.Region, Node: n.Name, Service: service, Shard: s}
}

func (n *server) start() {
	if !n.Running() && n.holds == 0 && !n.gone {
		n.boot()
	}
}

func (n *server) boot() {
	r := n.region.run
	r.Note("%s starts", n.Name)
	n.lives++
	l := &life{Process: n.Start(), id: fmt.Sprintf("%s (life %d)", n.Name, n.lives), restart: n.region.losses}
	n.life = l
	core := &node.Core{Region: n.Region, Name: n.Name, Cluster: &r.shape.cluster, Loaders: 4, Wall: l.Now,
		FS: l.FS(), Dir: "/", Log: r.shape.tuning, CheckpointEvery: r.shape.checkpointEvery, ReplaceAfter: r.shape.replaceAfter}
	core.MaxUnsaved = n.maxUnsaved
	if !r.shape.passive {
		core.PassiveFrom = -1
	} else if n.lives%3 == 2 {
		core.ColdLoad = time.Hour
	}
	core.MaxShards = r.shape.cluster.Shards + r.shape.growth
	core.Marks = node.Marks{Memory: n.Memory(core.MaxShards * quorum.MarkBytes), BootedFor: l.BootedFor()}
	core.Synchronised = func() bool { return !r.shape.adrift }
	if r.shape.witness {
		core.Witness = actor.TheWitness.Node
	}
	// Its cores are full for two seconds in six, so that whatever gives way to live work has to.
	core.Busy = func() float64 { return float64(l.Now() / 2000 % 3 / 2) }
	l.Actors = node.Assemble(core, l.Spawn)
	l.settings = core.Cluster
	l.OnExit = l.Close
	n.tell(n.view)
}

// notePassive counts the standbys that have turned passive, and those that have then taken a lease.
func (n *server) notePassive(copies []*apiv1.RangeCopy) {
	for _, c := range copies {
		switch was := n.passive>>c.Range&1 != 0; {
		case c.State == "passive" && !was:
			n.region.run.Reached["a standby turned passive"]++
		case c.PublisherTerm != 0 && was:
			n.region.run.Reached["a passive standby took over"]++
		default:
			continue
		}
		n.passive ^= 1 << c.Range
	}
}

// hold keeps a node down, once something has ended its process, until release.
func (n *server) hold() (release func()) {
	n.holds++
	return func() {
		n.holds--
		n.start()
	}
}

func (n *server) tell(view *plan.View) {
	if view != nil && !n.apart() && (n.told == nil || *n.told != *view) {
		n.view, n.told = view, view
		n.Broadcast(view)
	}
}

// do runs fn in the node's process: later if that is frozen, and never if it dies first.
func (n *server) do(fn func()) {
	if n.Running() {
		n.Post(n.addr(actor.Orders, 0), actor.Call(fn))
	}
}

// shards returns the status of the log replicas on the node.
func (n *server) shards() []*apiv1.ShardStatus {
	if !n.Running() {
		return nil
	}
	return n.ShardStatus()
}

// ranges returns the status of the node's copies of ranges.
func (n *server) ranges() []*apiv1.RangeCopy {
	if !n.Running() {
		return nil
	}
	return n.RangeStatus()
}
