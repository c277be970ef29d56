package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/platform/children"
)

// Usage is a sample of what one region uses.
type Usage struct {
	At    event.Millis
	Nodes int

	CPU, WAN float64 // seconds and bytes, since the first sample

	RSS, Disk       uint64
	State           uint64  // bytes of one copy of every range
	BusiestCPU      float64 // cores
	BusiestMessages float64 // a second
	CheckpointAge   time.Duration
}

// monitor samples the regions until ctx ends: each is sampled by the first machine that sends to it.
func (r *run) monitor(ctx context.Context) {
	var regions sync.WaitGroup
	defer regions.Wait()
	for _, p := range r.traffic.ProbersOf(r.Part) {
		if r.Part < 2 {
			regions.Go(func() { r.monitorRegion(ctx, p.Region) })
		}
	}
	for r.cluster != nil && sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
		r.processes.sample(r.cluster) // often, so that a node that leaves takes little with it
	}
}

func (r *run) monitorRegion(ctx context.Context, region event.Region) {
	gap := slotLength // a status costs every node something
	if r.Scenario == PausedOwner || r.scripted() {
		gap = time.Second
	}
	g := gauge{nodes: map[string]*nodeGauge{}, checkpoints: map[uint32]int64{}}
	for more := true; more; more = sleepUntil(ctx, r.nextSample(gap)) {
		limited, cancel := context.WithTimeout(ctx, slotLength)
		status, err := r.region(region).Status(limited)
		cancel()
		if err == nil {
			g.observe(status)
		}
		if status.GetPartial() {
			r.sawPartial(time.Now(), time.Now())
		}
		sample := g.last
		if sample.At = traffic.Millis(time.Now()); r.cluster != nil {
			r.processes.sample(r.cluster)
			sample.CPU, sample.RSS = r.processes.total(region.String())
		}
		if err == nil || r.cluster != nil {
			r.note(func(record *Record) { record.Usage[region] = append(record.Usage[region], sample) })
		}
	}
}

// nextSample falls on the edges of slots, once those are known.
func (r *run) nextSample(gap time.Duration) time.Time {
	if r.traffic.Schedule().Start == traffic.Never {
		return time.Now().Add(time.Second)
	}
	return time.Now().Add(gap - (time.Since(r.start())%gap+gap)%gap)
}

// gauge turns statuses into Usage. Nodes report counters of different ages,
// which start again with the node, so it works with each node's rates.
type gauge struct {
	last        Usage
	at          int64
	nodes       map[string]*nodeGauge
	checkpoints map[uint32]int64 // the newest of each range
}

type nodeGauge struct {
	last               *apiv1.NodeStatus
	cpu, wan, messages float64 // a second
}

func (g *gauge) observe(status *apiv1.Status) {
	u := Usage{CPU: g.last.CPU, WAN: g.last.WAN}
	elapsed := float64(status.NowMs-g.at) / 1000
	for _, report := range status.Nodes {
		if !report.Up {
			continue
		}
		if g.nodes[report.Name] == nil {
			g.nodes[report.Name] = &nodeGauge{last: report}
		}
		n := g.nodes[report.Name]
		n.observe(report)
		u.Nodes, u.RSS, u.Disk = u.Nodes+1, u.RSS+report.RssBytes, u.Disk+report.DiskUsedBytes
		u.CPU, u.WAN = u.CPU+n.cpu*elapsed, u.WAN+n.wan*elapsed
		u.BusiestCPU, u.BusiestMessages = max(u.BusiestCPU, n.cpu), max(u.BusiestMessages, n.messages)
	}
	for _, r := range status.Ranges {
		var largest uint64
		for _, c := range r.Copies {
			largest, g.checkpoints[r.Range] = max(largest, c.MemoryBytes), max(g.checkpoints[r.Range], c.CheckpointMs)
		}
		u.State += largest
		u.CheckpointAge = max(u.CheckpointAge, min(forever, time.Duration(status.NowMs-g.checkpoints[r.Range])*time.Millisecond))
	}
	g.last, g.at = u, status.NowMs
}

func (n *nodeGauge) observe(now *apiv1.NodeStatus) {
	seconds, before := float64(now.SampledMs-n.last.SampledMs)/1000, n.last
	if seconds <= 0 {
		return
	}
	if now.CpuSeconds < before.CpuSeconds || now.WanSentBytes < before.WanSentBytes || now.Messages < before.Messages {
		before = &apiv1.NodeStatus{} // it restarted
	}
	n.cpu = (now.CpuSeconds - before.CpuSeconds) / seconds
	n.wan = float64(now.WanSentBytes-before.WanSentBytes) / seconds
	n.messages = float64(now.Messages-before.Messages) / seconds
	n.last = now
}

// processes follows the nodes of a local cluster in /proc, which needs no
// answer from them. It remembers the CPU time of those that have ended.
type processes struct {
	mu    sync.Mutex
	byPID map[int]process
}

type process struct {
	region string
	cpu    float64
	rss    uint64
}

func (ps *processes) sample(cluster *local.Cluster) {
	nodes := cluster.Nodes()
	ps.mu.Lock()
	defer ps.mu.Unlock()
	next := map[int]process{}
	for pid, p := range ps.byPID {
		next[pid] = process{region: p.region, cpu: p.cpu}
	}
	for _, n := range nodes {
		if proc, err := procfs.NewProc(n.PID); err == nil && n.Running {
			if stat, err := proc.Stat(); err == nil {
				cpu, rss := new(children.Meter).Usage(stat)
				next[n.PID] = process{n.Region, stat.CPUTime() + cpu, uint64(stat.ResidentMemory()) + rss}
			}
		}
	}
	ps.byPID = next
}

func (ps *processes) total(region string) (cpu float64, rss uint64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.byPID {
		if p.region == region {
			cpu, rss = cpu+p.cpu, rss+p.rss
		}
	}
	return cpu, rss
}

// timeWaking shows whether slow figures are the cluster's, or this machine's.
func (r *run) timeWaking(ctx context.Context) {
	for due := time.Now(); sleepUntil(ctx, due); due = due.Add(traffic.Tick) {
		r.meter.finish(senderLag, due, nil)
	}
}

// ownCPU returns the seconds that this process has used.
func ownCPU() float64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only on a bad argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
}
