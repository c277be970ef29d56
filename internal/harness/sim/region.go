package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// region is one site's nodes, and a stand-in for its coordinator: the real
// planner, sitting on one node, with a plan that reaches the others late or never.
type region struct {
	run   *run
	id    event.Region
	nodes []*server // those that are gone too

	planner   *planner.Planner
	seat      *server
	outages   int // faults that keep the coordinator from working
	plan      *plan.Plan
	plans     []*plan.Plan // all so far
	settled   bool
	plannedAt time.Duration

	toldToTakeOver bool // at some time

	outageUntil time.Duration // see endOutageLate

	incarnation int                             // the times that it has been lost for good
	established bool                            // it has been paired since it last started from nothing
	twinPrices  map[event.Cell][]history.Record // the twin's publications that its logs were seen to hold
	putBack     bool                            // every disk has been restored to an older copy, and its twin has gone on
	overridden  bool                            // an operator has had its logs go on without something
	forfeited   bool                            // an operator has given up some of its acknowledged data
	copied      event.Millis                    // see noteCopied
	unmended    bool                            // it has forfeited, and the regions have not been found equal since
	lost        []loss
	spared      bool          // the operator doesn't rebuild it for that yet
	unattended  bool          // nor does anything else that status asks
	wary        bool          // the operator accepts no strayed copies yet
	startedOver bool          // at some time
	unsureUntil time.Duration // an order to start over may still arrive
	ranAhead    bool          // its logs have been in the future, at some time
	diskBudget

	restored     bool          // from a backup, at some time
	oneHistoryAt time.Duration // when status last showed no two
	wentOnAlone  bool          // one replica of a log was made to, in a cut, at some time

	spells       []spell
	stepsRead    int                  // how many times
	stepsThrough map[int]event.Millis // by shard
}

func newRegion(r *run, id event.Region) *region {
	g := &region{stepsThrough: map[int]event.Millis{}, run: r, id: id}
	for range r.shape.nodes {
		g.addNode()
	}
	r.every(300*ms, g.coordinate)
	return g
}

func (g *region) twin() *region { return g.run.regions[g.id.Twin()] }

const maxDrift = 20 // parts in a thousand; leases allow for 50 between two clocks

func (g *region) addNode() {
	r := g.run
	n := &server{region: g, Machine: r.AddMachine(fmt.Sprintf("%v-%d", g.id, len(g.nodes)+1), g.id, world.Pick(r.World, -maxDrift, 0, 0, maxDrift))}
	n.ClockError, n.Disk.Latency = r.Between(-r.shape.skew, r.shape.skew), r.shape.disk
	if r.shape.domains > 0 {
		n.domain = fmt.Sprint("domain-", len(g.nodes)%r.shape.domains)
	}
	g.nodes = append(g.nodes, n)
	r.After(r.Between(0, 300*ms), n.start)
}

// present returns the nodes that aren't gone for good.
func (g *region) present() []*server {
	return slices.DeleteFunc(slices.Clone(g.nodes), func(n *server) bool { return n.gone })
}

func (r *run) nodes() []*server {
	return slices.Concat(r.regions[event.East].present(), r.regions[event.West].present())
}

func (g *region) coordinate() {
	r := g.run
	if g.seat == nil || !g.seat.Running() || g.seat.apart() {
		g.seat = world.Pick(r.World, g.present()...)
		g.planner = planner.New(planner.Config{Region: g.id, Shards: r.shape.cluster.Shards, Ranges: r.shape.cluster.Ranges,
			Expect: min(r.shape.nodes, len(g.present())) * 9 / 10, ReplaceAfter: r.shape.replaceAfter, LogReplicas: r.shape.logReplicas, Self: g.seat.Name}, r.Elapsed())
	}
	if !g.seat.Running() || g.seat.apart() || g.outages > 0 {
		return
	}
	if r.Elapsed()-g.plannedAt >= planner.Pace(len(g.nodes)) {
		next, settled := g.planner.Next(g.plan, r.Elapsed())
		if g.plan == nil && next != nil {
			next.Founding = g.incarnation == 0 // the operator runs "twinsurge init" once
		}
		g.adopt(next)
		g.settled, g.plannedAt = settled, r.Elapsed()
	}
	for _, n := range g.present() {
		if r.Network.Reaches(n.Machine, g.seat.Machine) && r.Network.Reaches(g.seat.Machine, n.Machine) && r.Chance(0.8) {
			n.do(func() { g.exchange(n) })
		}
	}
	g.checkRecovery()
}

func (g *region) adopt(next *plan.Plan) {
	if next != g.plan {
		next.Raised = format.Directory.Newest // as the coordinator would, since every node reads it
		g.run.Note("%v plan %d: %v %v", g.id, next.Version, next.Shards, next.Ranges)
		g.run.fail(next.Check(g.run.shape.cluster.Shards, g.run.shape.cluster.Ranges))
		g.plan, g.plans, g.settled = next, append(g.plans, next), false
	}
}

// exchange takes a node's report, and gives it the latest plans.
func (g *region) exchange(n *server) {
	report := planner.Report{Member: plan.Member{Name: n.Name, Domain: n.domain}, Cores: 1, Shards: n.shards(), Ranges: n.RangeStatus(),
		RunDelay: n.runDelay, SlowSync: n.Disk.Latency,
		ReserveUsed: max(0, 1-float64(n.Disk.Free())/float64(g.run.shape.tuning.DiskReserve))}
	n.notePassive(report.Ranges)
	view := &plan.View{Local: g.plan}
	if n.told != nil {
		report.Version, view.Twin = n.told.Local.Version, n.told.Twin
	}
	g.planner.Observe(report, g.run.Elapsed())
	if twin := g.twin(); twin.plan != nil && twin.seat != nil && twin.seat.Running() && g.run.Network.Reaches(twin.seat.Machine, n.Machine) {
		view.Twin = twin.plan
	}
	if g.plan != nil {
		n.tell(view)
	}
}

func (g *region) shards() (statuses []*apiv1.ShardStatus) {
	for _, n := range g.nodes {
		statuses = append(statuses, n.shards()...)
	}
	return statuses
}

// led reports whether every log has a leader.
func (g *region) led() bool {
	led := map[uint32]bool{}
	for _, s := range g.shards() {
		if s.Role == "leader" && int(s.Shard) < g.openShards() {
			led[s.Shard] = true
		}
	}
	return len(led) >= g.openShards()
}

// closed returns the latest commit time in any of the region's logs.
func (g *region) closed() (latest event.Millis) {
	for _, s := range g.shards() {
		latest = max(latest, event.Millis(s.ClosedMs))
	}
	return latest
}

// unhealthy says what keeps the region from having all its copies and taking events.
func (g *region) unhealthy() error {
	if g.plan == nil {
		return fmt.Errorf("%v has no plan", g.id)
	}
	var problems []error
	if !g.settled {
		problems = append(problems, fmt.Errorf("%v's plan is not settled", g.id))
	}
	if err := g.growing(); err != nil {
		return err
	}
	led, replicas := 0, 0
	for _, s := range g.shards() {
		wish := g.plan.Shards[s.Shard]
		if replicas++; s.Role == "leader" {
			led++
		}
		if s.Role == "joining" || len(s.Voters) != len(wish.Nodes) || !slices.Contains(wish.Nodes, s.Node) ||
			s.Pairing != "paired" || s.Refusing != "" || s.PricingMuted || s.TimeAheadMs+s.ClocksAheadMs+s.TwinAheadMs+s.EpochWaitMs > 0 {
			problems = append(problems, fmt.Errorf("a log replica is unwell: %v", s))
		}
	}
	planned := 0
	for _, s := range g.plan.Shards {
		planned += len(s.Nodes)
	}
	if led != len(g.plan.Shards) || replicas != planned {
		problems = append(problems, fmt.Errorf("%v has %d log replicas and %d leaders", g.id, replicas, led))
	}
	return errors.Join(append(problems, g.lackingCopies())...)
}

func (g *region) lackingCopies() error {
	serving, passive, saved := make([]int, len(g.plan.Ranges)), make([]int, len(g.plan.Ranges)), make([]int, len(g.plan.Ranges))
	for _, n := range g.present() {
		if !n.Running() {
			return fmt.Errorf("%s is down", n.Name)
		}
		for _, c := range n.RangeStatus() {
			if c.State == "serving" {
				serving[c.Range]++
			}
			if c.State == "passive" {
				passive[c.Range]++
			}
			if c.CheckpointMs != 0 && c.State != "leaving" {
				saved[c.Range]++
			}
		}
	}
	for i := range serving {
		if serving[i] == 0 || serving[i]+passive[i] < 2 || saved[i] < plan.Copies {
			return fmt.Errorf("%v has range %d serving on %d nodes and saved on %d", g.id, i, serving[i], saved[i])
		}
	}
	return nil
}

// describe puts every node's status in the transcript.
func (r *run) describe() {
	for _, n := range r.nodes() {
		if n.Running() {
			r.Note("%s: %v %v", n.Name, n.shards(), n.RangeStatus())
		}
	}
}

// diskBudget keeps the faults within the promises' assumptions, as nothing can save data from
// the loss of all its copies: a region has one bad disk at a time. Another may
// go bad only once the region has been whole for a while.
type diskBudget struct {
	bad        *server
	losses     int
	hidden     bool // the bad disk has damage that its process may not have met
	wholeSince time.Duration
	badUntil   time.Duration

	backedUpAt, restoredAt time.Duration // of the last restore
	winner                 *server       // see noteLaterWinner
}

// spoil returns the node whose disk may now lose anything, or nil.
func (g *region) spoil() *server {
	if g.bad == nil {
		g.bad = world.Pick(g.run.World, g.present()...)
		g.run.Reached["another disk went bad"] += min(g.losses, 1)
	}
	if g.bad.gone || g.hasOnlyCheckpoints(g.bad) {
		return nil
	}
	g.losses, g.wholeSince = g.losses+1, g.run.Elapsed()
	return g.bad
}

// noteLaterWinner notes a disk from after the backup that wins a restored log's election. The other
// replicas give up their logs for its log, so theirs are then the old disks: see JUDGE-8 in journal/bugs.
func (r *run) noteLaterWinner(from actor.Addr, line slog.Record) {
	if line.Message != quorum.BeginsLife {
		return
	}
	if g := r.regions[from.Region]; g.find(from.Node).laterDisk {
		g.winner = g.find(from.Node)
	}
}

// hasOnlyCheckpoints reports whether n has won on a later disk, and some range has yet to be served by another node.
func (g *region) hasOnlyCheckpoints(n *server) bool {
	if n == nil || n != g.winner {
		return false
	}
	served := make([]bool, g.run.shape.cluster.Ranges)
	for _, other := range g.present() {
		for _, c := range other.ranges() {
			served[c.Range] = served[c.Range] || other != n && c.State == "serving"
		}
	}
	return slices.Contains(served, false)
}

func (g *region) checkRecovery() {
	now := g.run.Elapsed()
	if !g.hasOnlyCheckpoints(g.winner) {
		g.winner = nil
	}
	if g.established && g.bad == nil {
		return
	}
	if g.unhealthy() != nil || now < g.unsureUntil {
		g.wholeSince = now
		return
	}
	if !g.established && g.incarnation > 0 {
		g.run.Reached["region rebuilt"]++
	}
	g.established = true
	for _, n := range g.nodes {
		n.laterDisk = false
	}
	for _, p := range g.plans { // as the coordinator does once every log has paired
		p.Founding = false
	}
	if g.bad == nil || now < g.badUntil || now-g.wholeSince < 2*g.run.shape.checkpointEvery+2*time.Second {
		return
	}
	if !g.hidden || g.bad.gone || g.bad.restart == g.losses {
		g.bad, g.hidden = nil, false
	}
}
