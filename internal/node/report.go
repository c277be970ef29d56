package node

import (
	"io/fs"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/cores"
)

// report samples the node for the planner and for status.
func (n *node) report() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) {
	status := &apiv1.NodeStatus{Cores: uint32(math.Ceil(n.allowedCores())), CpuSeconds: cores.Used().Seconds(), SampledMs: int64(n.clock.Now()),
		WanSentBytes: n.wan.sent.Load(), Messages: n.mesh.Messages(), DiskUsedBytes: n.disk.used(n.Dir, n.clock.Uptime()),
		DiskStalledMs: n.stalls.stalled().Milliseconds(), MachineBusy: n.meter.Busy(),
		SlowSyncMs: n.stalls.slowSyncs().Milliseconds(), RunDelayMs: n.delays.Mean().Milliseconds(), Streams: uint32(n.gateway.Streams())}
	status.ReadUrl = n.readPortURL
	status.UnreadCredentials = n.credentials.Unread()
	status.DiskSuspect = n.actors.Scrubs.Suspect()
	status.SetAside = n.actors.setAsideByRetired()
	now := time.Now()
	for _, r := range n.gateway.Admission.Refusals.List(now) {
		status.RefusedClients = append(status.RefusedClients, &apiv1.RefusedClient{Client: string(r.Client), Resource: r.Resource,
			Refusals: r.Count, LastMs: status.SampledMs - now.Sub(r.Last).Milliseconds()})
	}
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			cpu, rss := n.children.Usage(stat)
			status.CpuSeconds, status.RssBytes = status.CpuSeconds+cpu, uint64(stat.ResidentMemory())+rss
		}
	}
	if disk, err := n.FS.GetDiskUsage(n.Dir); err == nil {
		status.DiskFreeBytes, status.LowOnInodes = disk.AvailBytes, n.inodes.Low()
	}
	return status, n.actors.ShardStatus(), n.actors.RangeStatus()
}

// observe passes the signal of overload to the admission control, and keeps it for the planner.
func (n *node) observe(s cores.Sample) {
	before := n.delays.Mean()
	if n.delays.Observe(s.Late); before <= planner.Stalling && n.delays.Mean() > planner.Stalling {
		n.coordinator.ReportNow()
	}
	n.gateway.Admission.Observe(admission.Sample{Delay: s.Late, Cores: s.Used, Lagging: n.actors.State.Lagging(), Connections: n.gateway.Connections()})
	if n.gateway.Admission.Coping() || n.actors.State.Draining() && !n.gateway.Admission.Overloaded() {
		select {
		case n.overloads <- struct{}{}:
		default:
		}
	}
}

// busy counts a node as full whenever the admission control finds it overloaded, whatever its cores say.
func (n *node) busy(meter *cores.Meter) actor.Busy {
	return func() float64 {
		if n.gateway.Admission.Overloaded() {
			return 1
		}
		return meter.Busy()
	}
}

// diskMeter measures a directory now and then, in the background.
type diskMeter struct {
	bytes atomic.Uint64
	next  atomic.Int64
}

func (m *diskMeter) used(dir string, now time.Duration) uint64 {
	const every = 5 * time.Second
	if next := m.next.Load(); int64(now) >= next && m.next.CompareAndSwap(next, int64(now+every)) {
		go m.measure(dir)
	}
	return m.bytes.Load()
}

func (m *diskMeter) measure(dir string) {
	var bytes int64
	fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error { // dir may be a symbolic link
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	m.bytes.Store(uint64(bytes))
}

// wanMeter counts the bytes, both ways, on the connections that this node opens
// to the other region. Over all nodes, that is all traffic between the regions.
type wanMeter struct{ sent atomic.Uint64 }

func (n *node) acrossWAN(addr string) bool {
	view := n.view.Load()
	return slices.Contains(n.Twin, addr) || view != nil && view.Twin != nil &&
		slices.ContainsFunc(view.Twin.Members, func(m plan.Member) bool { return m.WANAddr == addr })
}

func (m *wanMeter) watch(conn net.Conn) net.Conn { return meteredConn{conn, &m.sent} }

type meteredConn struct {
	net.Conn
	bytes *atomic.Uint64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(uint64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(uint64(n))
	return n, err
}

// allowedCores is less than the governor's count under a container's CPU limit.
func (n *node) allowedCores() float64 { return min(float64(n.cores.All()), cpuQuota()) }

var cpuQuota = sync.OnceValue(func() float64 { return cores.Quota(os.DirFS("/")) })
