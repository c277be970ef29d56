package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// testRegion runs real coordinators and real etcd members on loopback, over a
// data plane that does at once whatever the plan says.
type testRegion struct {
	t       testing.TB
	name    identity.Name
	region  event.Region
	cluster settings.Cluster
	nodes   []*testNode
	hasTwin bool // its new logs wait for the twin's
	tweak   func(*Config)
	sides   sync.Map // by peer address; nodes on different sides can't call each other

	distort atomic.Pointer[func(*apiv1.ShardStatus)] // changes what its nodes report
}

type testNode struct {
	*Coordinator
	r                     *testRegion
	name, dir, addr, etcd string
	join                  []string
	view                  atomic.Pointer[plan.View]
	calls                 atomic.Int64 // served
	stop                  func()
	exited                chan error
}

var (
	hosts   atomic.Uint32
	ownHost = uint32(os.Getpid())
)

// freeAddr uses a loopback address of its own if it can, so that nothing else
// takes the port while a node is down.
func freeAddr(t testing.TB) string {
	n := hosts.Add(1)
	l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+ownHost%250, n/250%250, 1+n%250))
	if err != nil {
		l, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}

// newTestRegion prepares nodes that all have the first three as seeds.
func newTestRegion(t testing.TB, region event.Region, count int) *testRegion {
	r := &testRegion{t: t, name: 1, region: region, cluster: settings.Default(), tweak: func(*Config) {}}
	r.cluster.Ranges = 16
	for range count {
		r.prepare()
	}
	for _, n := range r.nodes {
		n.join = []string{r.nodes[0].addr, r.nodes[1].addr, r.nodes[2].addr}
	}
	return r
}

func runningRegion(t *testing.T, count int) *testRegion {
	t.Parallel()
	r := newTestRegion(t, event.East, count)
	r.found(r.nodes...)
	return r
}

// found starts the nodes, and gives the order that Init gives each region.
func (r *testRegion) found(nodes ...*testNode) {
	r.t.Helper()
	start(nodes...)
	r.orderFounding()
	r.awaitWhole(nodes...)
}

func (r *testRegion) orderFounding() {
	r.t.Helper()
	r.await("the first plan", func() bool { return r.nodes[0].order(pb.Order_ORDER_FOUND).Stage != pb.Stage_STAGE_EMPTY })
}

func (n *testNode) order(order pb.Order) *pb.FoundResponse {
	return n.askRegion(n.r.t.Context(), n.r.region, []string{n.addr}, order)
}

func (r *testRegion) prepare(join ...string) *testNode {
	n := &testNode{r: r, name: fmt.Sprintf("%s-%d", r.region, len(r.nodes)+1), dir: r.t.TempDir(),
		addr: freeAddr(r.t), etcd: freeAddr(r.t), join: join, stop: func() {}}
	r.nodes = append(r.nodes, n)
	r.t.Cleanup(func() { n.stop() })
	return n
}

func (n *testNode) config() Config {
	self := n.addr // a dial may outlive the node, and a test may then move the node
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		ours, _ := n.r.sides.Load(self)
		if theirs, _ := n.r.sides.Load(addr); ours != theirs {
			return nil, errors.New("partitioned")
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	cluster := n.r.cluster
	cfg := Config{Region: n.r.region, Self: plan.Member{Name: n.name, PeerAddr: n.addr, WANAddr: n.addr}, Cluster: &cluster,
		Dir: n.dir, Join: n.join, EtcdListen: n.etcd, Report: n.sample, OnView: n.onView, MarkVersion: func(format.Version) error { return nil },
		PeerTransport: &http.Transport{DialContext: dial}, ProbeTransport: &http.Transport{DialContext: dial, DisableKeepAlives: true},
		Logger: slog.New(slog.NewTextHandler(n.r.t.Output(), nil)).With("node", n.name)}
	n.r.tweak(&cfg)
	cfg.Guard = identity.NewGuard(identity.Badge{Node: cfg.Self.Name, Cluster: n.r.name}, cfg.Logger)
	return cfg
}

// listenAgain waits for a port that was closed a moment ago: another test's
// etcd process holds a copy of every socket between its fork and its exec.
func listenAgain(addr string) (net.Listener, error) {
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(time.Millisecond) {
		if l, err := net.Listen("tcp", addr); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return l, err
		}
	}
}

func start(nodes ...*testNode) {
	for _, n := range nodes {
		n.view.Store(nil)
		c, err := New(n.config())
		listener, listenErr := listenAgain(n.addr)
		if err := errors.Join(err, listenErr); err != nil {
			n.r.t.Fatal(err)
		}
		mux := http.NewServeMux()
		c.Mount(mux)
		counted := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			n.calls.Add(1)
			mux.ServeHTTP(w, r)
		})
		server, exited, done := &http.Server{Handler: counted}, make(chan error, 1), make(chan struct{})
		go server.Serve(listener)
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			defer close(done)
			exited <- c.Run(ctx)
			server.Close()
			listener.Close() // Serve may not have begun, and the node may be started again at once
		}()
		n.Coordinator, n.exited, n.stop = c, exited, func() { cancel(); <-done }
	}
}

func stop(nodes ...*testNode) {
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(n.stop)
	}
	wg.Wait()
}

func (n *testNode) wipe() {
	if err := os.RemoveAll(n.dir); err != nil {
		n.r.t.Fatal(err)
	}
}

// snapshot returns a function that puts the node's cached view back as it is now.
func (n *testNode) snapshot() (rollBack func()) {
	path := filepath.Join(n.dir, cacheFile)
	data, err := os.ReadFile(path)
	return func() {
		if err := errors.Join(err, os.WriteFile(path, data, 0o644)); err != nil {
			n.r.t.Fatal(err)
		}
	}
}

func (n *testNode) onView(v *plan.View) {
	if old := n.view.Swap(v); old != nil && v.Local.Version < old.Local.Version {
		n.r.t.Errorf("%s went from plan %d back to %d", n.name, old.Local.Version, v.Local.Version)
	}
}

func (n *testNode) sample() (node *apiv1.NodeStatus, shards []*apiv1.ShardStatus, ranges []*apiv1.RangeCopy) {
	now, v := time.Now().UnixMilli(), n.view.Load()
	if v == nil {
		return nil, nil, nil
	}
	pairing := "paired"
	if n.r != nil && n.r.hasTwin && v.Local.Founding && v.Twin == nil {
		pairing = "pairing"
	}
	for i, s := range v.Local.Shards {
		if leader := firstUp(v.Local, s.Nodes); leader == n.name {
			shards = append(shards, &apiv1.ShardStatus{Shard: uint32(i), Role: "leader", Voters: s.Nodes, ClosedMs: now, TwinClosedMs: now, Pairing: pairing})
		} else if slices.Contains(s.Nodes, n.name) {
			shards = append(shards, &apiv1.ShardStatus{Shard: uint32(i), Role: "follower", ClosedMs: now})
		}
	}
	for _, s := range shards {
		if n.r != nil && n.r.distort.Load() != nil {
			(*n.r.distort.Load())(s)
		}
	}
	for i, g := range v.Local.Ranges {
		c := &apiv1.RangeCopy{Range: uint32(i), State: "keeping", CheckpointMs: now, Watermarks: &apiv1.Watermarks{East: now, West: now}}
		if slices.Contains(g.Replicas, n.name) {
			c.State = "serving"
		}
		if g.Replicas[0] == n.name {
			c.PublisherTerm = 1
		}
		if slices.Contains(v.Local.Holders(event.Range(i)), n.name) {
			ranges = append(ranges, c)
		}
	}
	return &apiv1.NodeStatus{SampledMs: now}, shards, ranges
}

func firstUp(p *plan.Plan, names []string) string {
	for _, name := range names {
		if m, _ := p.Member(name); !m.Down {
			return name
		}
	}
	return ""
}

func (n *testNode) plan() *plan.Plan {
	if v := n.view.Load(); v != nil {
		return v.Local
	}
	return &plan.Plan{}
}

func (r *testRegion) await(what string, done func() bool) {
	r.t.Helper()
	began := time.Now()
	for !done() {
		if time.Since(began) > time.Minute {
			r.t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(20 * time.Millisecond)
	}
	r.t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
}

// awaitWhole waits until exactly these nodes are up, under one planner and one
// settled plan, with etcd running on its coordinators and nowhere else.
func (r *testRegion) awaitWhole(nodes ...*testNode) {
	r.t.Helper()
	r.await("a whole region", func() bool {
		planners, p := 0, nodes[0].plan()
		stamp := stampOf(p)
		for _, n := range nodes {
			m, listed := p.Member(n.name)
			if !listed || m.Down || m.PeerAddr != n.addr || !sameStamp(n.local.latest().stamp, stamp) || n.plan().Version != p.Version {
				return false
			}
			if len(n.cfg.EtcdEndpoints) == 0 && m.Coordinator != n.etcdRole.Load().taken() {
				return false
			}
			if t := n.term.Load(); t != nil {
				if planners++; !t.settled() || t.etcd != nil && t.etcd.Voters(r.t.Context()) != countMembers(p, func(m plan.Member) bool { return m.Coordinator }) {
					return false
				}
			}
		}
		return planners == 1 && countMembers(p, func(m plan.Member) bool { return !m.Down }) == len(nodes)
	})
}

func countMembers(p *plan.Plan, match func(plan.Member) bool) int {
	return len(p.Members) - len(slices.DeleteFunc(slices.Clone(p.Members), match))
}

// split returns the planner's node, and the rest.
func split(nodes []*testNode) (planner *testNode, others []*testNode) {
	i := slices.IndexFunc(nodes, func(n *testNode) bool { return n.term.Load() != nil })
	return nodes[i], slices.Delete(slices.Clone(nodes), i, i+1)
}

func (n *testNode) status() *apiv1.Status {
	s, err := n.Status(n.r.t.Context())
	if err != nil {
		n.r.t.Fatal(err)
	}
	return s
}
