package checkpoint

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/platform/scrub"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const interval = 15 * time.Second

// rig is a region of real Managers, with the rest of each node made up. Its
// log trims as early as the rules allow: to the third newest checkpoint reported.
type rig struct {
	*actortest.World
	t           testing.TB
	region      event.Region
	nodes       []*node
	view        plan.View
	trimmed     []event.Millis // by range
	rebuilding  bool
	wasted      int // loads that read pieces, and were lost
	incarnation uint64
	pieceBytes  int
	// protected is whether the test has left every disk alone, so that three copies must exist.
	protected bool
}

// node stands in for the state actor.
type node struct {
	*rig
	name    string
	disk    *vfs.MemFS
	full    bool
	size    int64 // of its disk, unless zero
	least   int64 // the least room that it has had since
	env     actor.Env
	manager *Manager // nil while the node is dead
	reports map[event.Range]Report
	running map[event.Range]*chain
	loads   int

	neverLoads bool
}

func newRig(t testing.TB, world *actortest.World, region event.Region, names string) *rig {
	g := &rig{World: world, t: t, region: region, trimmed: make([]event.Millis, testCluster.Ranges), pieceBytes: 64, protected: true}
	for _, name := range names {
		g.nodes = append(g.nodes, &node{rig: g, name: string(name), disk: vfs.NewCrashableMem()})
	}
	g.view.Local = g.nextPlan("abc")
	for _, n := range g.nodes {
		n.start()
	}
	return g
}

// nextPlan gives every range two replicas and a keeper, in the order named.
func (g *rig) nextPlan(names string) *plan.Plan {
	p := &plan.Plan{Version: 1}
	if g.view.Local != nil {
		p.Version += g.view.Local.Version
	}
	for _, n := range g.nodes {
		p.Members = append(p.Members, plan.Member{Name: n.name})
	}
	placed := plan.Range{Replicas: []string{names[:1], names[1:2]}, Keepers: []string{names[2:]}}
	p.Ranges = slices.Repeat([]plan.Range{placed}, testCluster.Ranges)
	return p
}

func (g *rig) place(names string) {
	g.view.Local = g.nextPlan(names)
	for _, n := range g.nodes {
		n.tell(g.view)
	}
}

func (g *rig) node(name string) *node {
	return g.nodes[slices.IndexFunc(g.nodes, func(n *node) bool { return n.name == name })]
}

// settled reports whether the planned nodes, and no others, hold recent checkpoints.
func (g *rig) settled() bool {
	for r, placed := range g.view.Local.Ranges {
		for _, n := range g.nodes {
			report, role, c := n.reports[event.Range(r)], roleIn(placed, n.name), n.running[event.Range(r)]
			recent := report.Saved != nil && g.Now()-report.Saved.At.Least() < event.Millis(interval.Milliseconds())
			if role == Leaving && report.Role != Gone || role != Leaving && !recent || (c != nil) != (role == Replica) {
				return false
			}
		}
	}
	return true
}

func (g *rig) settle(limit time.Duration) {
	g.t.Helper()
	if !g.RunUntil(limit, g.settled) {
		for _, n := range g.nodes {
			if n.manager != nil {
				for _, h := range n.manager.holdings {
					g.t.Logf("%s: %+v", n.name, *h)
				}
			}
		}
		g.t.Fatalf("not settled after %v", limit)
	}
}

// audit reads the disks as a power cut would leave them, and returns the fewest
// copies of any range from which the log could carry on.
func (g *rig) audit() int {
	copies := make([]int, testCluster.Ranges)
	for _, n := range g.nodes {
		s := mustOpen(n.disk.CrashClone(vfs.CrashCloneCfg{}))
		for r, m := range s.held() {
			if _, err := g.restore(m, s); err == nil && m.At.Least() >= g.trimmed[r] {
				copies[r]++
			}
		}
	}
	return slices.Min(copies)
}

func (n *node) addr(s actor.Service) actor.Addr {
	return actor.Addr{Region: n.region, Node: n.name, Service: s}
}

func (n *node) tell(view plan.View) { n.Tell(n.addr(actor.Checkpoints), &view) }

func (n *node) start() {
	n.reports, n.running = map[event.Range]Report{}, map[event.Range]*chain{}
	fs := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if n.full && op.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		if n.size > 0 && op.Kind == errorfs.OpFileWrite {
			if n.least = min(n.least, n.room()); n.room() <= 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
	n.Start(n.addr(actor.State), func(env actor.Env) actor.Actor { n.env = env; return n })
	n.Start(n.addr(actor.Checkpoints), func(env actor.Env) actor.Actor {
		n.manager = NewManager(env, Config{Cluster: testCluster, FS: sizedDisk{fs, n}, Dir: testDir, Interval: interval, DiskReserve: reserve, Scrubs: new(scrub.Disk)})
		return n.manager
	})
	n.tell(n.view)
}

// kill cuts the node's power.
func (n *node) kill() {
	n.Kill(n.addr(actor.State))
	n.Kill(n.addr(actor.Checkpoints))
	n.disk, n.manager, n.reports, n.running = n.disk.CrashClone(vfs.CrashCloneCfg{}), nil, nil, nil
}

func (n *node) restartOn(disk *vfs.MemFS) {
	n.kill()
	n.disk, n.protected = disk, false
	n.start()
}

func (n *node) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case Load:
		n.load(m)
	case Unload:
		delete(n.running, m.Range)
	case []Report:
		for _, report := range m {
			n.record(report)
		}
	}
}

func (n *node) load(m Load) {
	if n.loads++; n.neverLoads {
		return
	}
	delete(n.running, m.Range)
	c, err := n.restore(m.Manifest, m.Disk)
	if err != nil || m.At.Least() < n.trimmed[m.Range] {
		lost := Lost{Range: m.Range, Attempt: m.Attempt, At: m.At}
		if n.rebuilding {
			lost.RebuiltFrom = n.trimmed[m.Range]
		}
		n.wasted += min(len(m.Pieces), 1)
		n.env.Send(n.addr(actor.Checkpoints), lost)
		return
	}
	n.running[m.Range] = c
	n.env.Send(n.addr(actor.Checkpoints), Loaded{m.Range, m.Attempt, c})
}

func (n *node) record(report Report) {
	r, was := report.Range, n.reports[report.Range].Saved
	if was != nil && report.Saved != nil && !report.Saved.At.covers(was.At) {
		n.t.Fatalf("%s reported range %d saved at %v after %v", n.name, r, report.Saved.At, was.At)
	}
	n.reports[r] = report
	var saved []event.Millis
	for _, other := range n.nodes {
		if m := other.reports[r].Saved; m != nil {
			saved = append(saved, m.At.Least())
		}
	}
	if slices.Sort(saved); len(saved) >= plan.Copies {
		n.trimmed[r] = max(n.trimmed[r], saved[len(saved)-plan.Copies])
	}
	if r == 0 && n.protected && slices.Min(n.trimmed) > 0 {
		if copies := n.audit(); copies < plan.Copies {
			n.t.Fatalf("after %s reported %+v, only %d disks hold a usable checkpoint", n.name, report, copies)
		}
	}
}

// chain is a made-up range. Each piece stands for a stretch of the log, and
// they must join up from its start. Old ones are merged now and then.
type chain struct {
	*rig
	id     event.Range
	pieces []window.Piece
}

func (g *rig) stretch(r event.Range, from, to event.Millis) (data, meta []byte) {
	meta = le.AppendUint64(le.AppendUint64(nil, uint64(r)<<56|uint64(from)), uint64(to))
	return bytes.Repeat(meta, g.pieceBytes/len(meta)), meta
}

func endOf(p window.Piece) event.Millis { return event.Millis(le.Uint64(p.Meta[8:])) }

func (g *rig) restore(m *Manifest, disk window.Disk) (*chain, error) {
	var end event.Millis
	for _, p := range m.Pieces {
		got, err := readPiece(disk, p)
		if err != nil {
			return nil, err
		}
		to := endOf(p)
		if want, _ := g.stretch(m.Range, end, to); !bytes.Equal(got, want) {
			g.t.Fatalf("range %d: wrong bytes for the log from %d to %d", m.Range, end, to)
		}
		end = to
	}
	if end != m.At.Least() {
		g.t.Fatalf("range %d: pieces end at %d, in a checkpoint at %v", m.Range, end, m.At)
	}
	return &chain{g, m.Range, m.Pieces}, nil
}

func (c *chain) Cut(*Manifest) Cut { return &chainCut{chain: c, to: c.Now()} }

type chainCut struct {
	*chain
	to   event.Millis
	next []window.Piece
}

func (c *chainCut) At() Positions {
	return Positions{{Incarnation: c.incarnation, Closed: c.to}, {Incarnation: c.incarnation, Closed: c.to + 1}}
}

func (c *chainCut) Encode(put func([]byte) (window.PieceID, error)) (_ []window.Piece, err error) {
	var ends []event.Millis
	for _, p := range c.pieces {
		ends = append(ends, endOf(p))
	}
	if ends = append(ends, c.to); len(ends) > 12 {
		ends = ends[4:]
	}
	var from event.Millis
	for _, to := range ends {
		data, meta := c.stretch(c.id, from, to)
		p := window.Piece{ID: idOf(data), Size: int64(len(data)), Meta: meta}
		if !slices.ContainsFunc(c.pieces, func(old window.Piece) bool { return old.ID == p.ID }) {
			if _, err := put(data); err != nil {
				return nil, err
			}
		}
		c.next, from = append(c.next, p), to
	}
	return c.next, nil
}

func (c *chainCut) End(saved bool) {
	if saved {
		c.pieces = c.next
	}
}
