package replica

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const (
	shards   = 2
	stadium  = event.Cell(0x892a100d2c3ffff)
	twinLag  = 80
	interval = 15 * time.Second
)

var cluster = &settings.Cluster{Shards: shards, Ranges: 3, History: time.Minute, Lease: 2 * time.Second}

// rig is one node's Host and Manager, with a made-up log.
// Every 100 ms each shard commits an entry of ride requests in the stadium.
type rig struct {
	*actortest.World
	t          *testing.T
	host       *Host
	cluster    *settings.Cluster
	disk       *vfs.MemFS
	full       errorfs.Toggle
	maxUnsaved int64
	strained   bool
	coldLoad   time.Duration
	publishes  bool // and is busy enough to send heartbeats

	log      [shards][]entry
	perEntry int
	riders   uint64
	stalled  [shards]bool
	hidden   event.Millis // the log's replica knows nothing after this, if it is not zero
	twinAt   event.Millis // the twin's log is merged no further than this, if it is not zero
	speed    int          // entries a range may read from a shard at a time
	at       map[event.Range][]feed.Position
	only     map[event.Range][]bool
	loading  map[event.Range][]feed.Position
	replayed int
	yields   int
}

type entry struct {
	closed event.Millis
	events []event.Event
}

func newRig(t *testing.T) *rig {
	g := &rig{World: actortest.NewWorld(1), t: t, cluster: cluster, disk: vfs.NewCrashableMem(), perEntry: 1, speed: 1000}
	g.full.Injector = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})
	g.commit()
	t.Cleanup(func() { g.host.Close() })
	return g
}

func addr(s actor.Service) actor.Addr { return actor.Addr{Region: event.West, Node: "a", Service: s} }

// start starts the node, or restarts it after a power cut.
func (g *rig) start() *rig {
	if g.host != nil {
		g.host.Close()
	}
	g.disk, g.at, g.replayed = g.disk.CrashClone(vfs.CrashCloneCfg{}), map[event.Range][]feed.Position{}, 0
	g.loading, g.only = map[event.Range][]feed.Position{}, map[event.Range][]bool{}
	g.Start(addr(actor.Checkpoints), func(env actor.Env) actor.Actor {
		return checkpoint.NewManager(env, checkpoint.Config{Cluster: g.cluster, FS: errorfs.Wrap(g.disk, &g.full), Dir: "checkpoints",
			Publishes: func(event.Range) bool { return g.publishes }, Busy: func() bool { return g.publishes },
			Late: func() bool { return false }, Starved: func() bool { return false },
			Footprint: func(r event.Range) checkpoint.Footprint { return g.host.Footprint(r) },
			Reserve:   func(r event.Range, size checkpoint.Footprint) { g.host.Reserve(r, size) }})
	})
	g.Start(addr(actor.State), func(env actor.Env) actor.Actor {
		g.host = New(env, Config{Cluster: g.cluster, Prices: loadNoPrices, MaxUnsaved: g.maxUnsaved, ColdLoad: g.coldLoad, Yield: func() { g.yields++ }})
		g.host.follower = g
		return g.host
	})
	g.place(plan.Range{Replicas: []string{"a", "b"}})
	return g
}

func (g *rig) place(placed plan.Range) {
	view := &plan.View{Local: &plan.Plan{Version: 1, Ranges: slices.Repeat([]plan.Range{placed}, cluster.Ranges)}}
	g.Tell(addr(actor.State), view)
	g.Tell(addr(actor.Checkpoints), view)
}

func (g *rig) ready(limit time.Duration) *rig {
	g.t.Helper()
	if !g.RunUntil(limit, g.host.Ready) {
		g.t.Fatalf("not ready after %v: %v", limit, g.host.Status())
	}
	return g
}

func (g *rig) commit() {
	for s := range g.log {
		if g.stalled[s] {
			continue
		}
		e := entry{closed: g.TrueTime()}
		for range g.perEntry {
			g.riders++
			e.events = append(e.events, event.Event{Time: e.closed, Cell: stadium, Kind: event.RideRequest, Actor: g.riders})
		}
		g.log[s] = append(g.log[s], e)
		for _, r := range slices.Sorted(maps.Keys(g.at)) {
			g.feed(event.Shard(s), r)
		}
	}
	g.After(100*time.Millisecond, g.commit)
}

func (g *rig) feed(s event.Shard, r event.Range) {
	at, part := &g.at[r][s], feed.Part{Range: r}
	next := slices.IndexFunc(g.log[s], func(e entry) bool { return e.closed > at.Closed })
	if next < 0 || g.speed == 0 || g.only[r] != nil && !g.only[r][s] {
		return
	}
	for _, e := range g.log[s][next:min(next+g.speed, len(g.log[s]))] {
		if g.hidden != 0 && e.closed > g.hidden {
			break
		}
		*at = feed.Position{Incarnation: 1, Closed: e.closed, TwinClosed: cmp.Or(g.twinAt, e.closed-twinLag)}
		if r == cluster.RangeOf(stadium) {
			part.Events, g.replayed = append(part.Events, e.events), g.replayed+len(e.events)
		}
	}
	(*sink)(g.host).Apply(feed.Frame{Shard: s, Through: *at, Head: cmp.Or(g.hidden, g.TrueTime()), Parts: []feed.Part{part}})
}

func (g *rig) Follow(r event.Range, from []feed.Position) { g.at[r], g.only[r] = from, nil }
func (g *rig) FollowOnly(r event.Range, shards []bool)    { g.only[r] = shards }
func (g *rig) Extend(r event.Range, from []feed.Position) {
	g.at[r] = append(g.at[r], from[len(g.at[r]):]...)
}
func (g *rig) PullNow()               {}
func (g *rig) Strained(strained bool) { g.strained = strained }
func (g *rig) Unfollow(r event.Range) { delete(g.at, r) }

func (g *rig) SetCounted(event.Range, event.Shard, [2]event.Millis) {}

func (g *rig) Saved(event.Range, []feed.Position) {}

func (g *rig) Receive(actor.Addr, any) {}

func (g *rig) Loading(r event.Range, at []feed.Position) {
	if g.loading[r] = at; at == nil {
		delete(g.loading, r)
	}
}

func (g *rig) read() (Reading, error) {
	var into Reading
	err := g.host.Read(stadium, g.TrueTime().Second()+1, &into)
	return into, err
}

// checkLevel compares a read with a recount of the whole log.
func (g *rig) checkLevel() {
	g.t.Helper()
	got, err := g.read()
	var total, minute uint64
	for _, e := range slices.Concat(g.log[:]...) {
		if total += uint64(len(e.events)); e.closed.Second() > g.TrueTime().Second()-60 {
			minute += uint64(len(e.events))
		}
	}
	if err != nil || got.Shards.Totals().ByKind[event.RideRequest] != total || got.Windows[0].Riders != minute {
		g.t.Fatalf("read %+v, %v; want %d in all and %d in the last minute", got, err, total, minute)
	}
}

// noPrices stands in for a range's prices.
type noPrices struct{}

func loadNoPrices([]window.Piece, window.Disk) (Prices, error) { return noPrices{}, nil }

func (noPrices) Foreseen() event.Millis     { return 0 }
func (noPrices) Hear(feed.Notices)          {}
func (noPrices) Apply(*leasepb.Step)        {}
func (noPrices) Cut(event.Millis) PricesCut { return noPrices{} }
func (noPrices) End(bool)                   {}
func (noPrices) MemoryBytes() int64         { return 0 }

func (noPrices) Encode(func([]byte) (window.PieceID, error)) ([]window.Piece, error) { return nil, nil }
