package coordinator

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/settings"
)

var small = &settings.Cluster{Shards: 2, Ranges: 4}

// randomPlan draws from so few choices that two plans often agree in part.
func randomPlan(rng *rand.Rand, version uint64) *plan.Plan {
	p := &plan.Plan{Version: version, Lineage: 7}
	var names []string
	for i := range 6 {
		if name := fmt.Sprint("n", i); i < 4 || rng.IntN(2) == 0 {
			names = append(names, name)
			p.Members = append(p.Members, plan.Member{Name: name, PeerAddr: name, Down: rng.IntN(4) == 0, Coordinator: rng.IntN(4) == 0})
		}
	}
	added := rng.IntN(3)
	p.Adding = rng.IntN(added + 1)
	for range small.Shards + added {
		at := rng.IntN(2)
		p.Shards = append(p.Shards, plan.Shard{Nodes: names[at : at+3], Founders: names[:3]})
	}
	for range small.Ranges {
		g := plan.Range{Replicas: names[:2], Keepers: names[2:3]}
		if rng.IntN(2) == 0 {
			g = plan.Range{Replicas: names[:3], Keepers: names[3:4], Goal: names[1:4], Asked: rng.Uint64N(2)}
		}
		p.Ranges = append(p.Ranges, g)
	}
	for i := rng.IntN(3); i < rng.IntN(6); i++ {
		p.Removed = append(p.Removed, fmt.Sprint("gone", i))
	}
	return p
}

func newPlanCache() *planCache { return &planCache{cluster: small, supersedes: laterVersion} }

func TestDeltasGiveThePlannersPlan(t *testing.T) {
	rng, ours, theirs := rand.New(rand.NewPCG(1, 1)), newPlanCache(), newPlanCache()
	for version := range uint64(2000) {
		want := randomPlan(rng, version+1)
		ours.put(newEdition(want))
		if rng.IntN(4) > 0 {
			continue // and sometimes so often that the base has left the cache
		}
		if err := theirs.apply(ours.deltaFor(theirs.latest().stamp)); err != nil {
			t.Fatal(err)
		}
		if got := theirs.latest().plan; !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func TestADeltaGrowsWithTheChangeNotTheRegion(t *testing.T) {
	pl := planner.New(planner.Config{Shards: 64, Ranges: 1024}, 0)
	for i := range 500 {
		addr := fmt.Sprintf("10.0.%d.%d:7001", i/250, i%250)
		pl.Observe(planner.Report{Member: plan.Member{Name: fmt.Sprint("east-", i), URL: "https://" + addr, PeerAddr: addr, WANAddr: addr}}, 0)
	}
	first, _ := pl.Next(nil, 0)
	second := first.Successor()
	second.Members[9].Down = true
	whole, delta := proto.Size(newEdition(first).since(edition{})), proto.Size(newEdition(second).since(newEdition(first)))
	if t.Logf("the whole plan takes %d bytes, and one node going down %d", whole, delta); delta > 200 {
		t.Fail()
	}
}

func TestACrashLeavesTheLastSavedView(t *testing.T) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 2))
	open := func(disk vfs.FS) *Coordinator {
		c, err := New(Config{Self: plan.Member{Name: "n0"}, Cluster: small, Dir: "/cluster", FS: disk, EtcdListen: "127.0.0.1:1", Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	c := open(disk)
	for version := range uint64(5) {
		local, twin := newEdition(randomPlan(rng, version+1)), newEdition(randomPlan(rng, 9))
		if err := c.saveCache(local, twin); err != nil {
			t.Fatal(err)
		}
		after := open(disk.CrashClone(vfs.CrashCloneCfg{}))
		if !reflect.DeepEqual(after.local.latest().plan, local.plan) || !reflect.DeepEqual(after.twin.latest().plan, twin.plan) {
			t.Fatalf("view %d was lost", version)
		}
	}
}

func TestEveryFlippedBitIsFound(t *testing.T) {
	data, _ := encodeView(&pb.Sender{}, newEdition(randomPlan(rand.New(rand.NewPCG(3, 3)), 1)), edition{})
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeView(damaged); err == nil {
			t.Fatalf("bit %d", bit)
		}
	}
}

func FuzzView(f *testing.F) {
	data, _ := encodeView(&pb.Sender{}, newEdition(randomPlan(rand.New(rand.NewPCG(4, 4)), 1)), edition{})
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if view, err := decodeView(data); err == nil {
			_ = newPlanCache().apply(view.Local)
		}
	})
}

func FuzzDelta(f *testing.F) {
	rng := rand.New(rand.NewPCG(5, 5))
	base, next := newEdition(randomPlan(rng, 1)), newEdition(randomPlan(rng, 2))
	data, _ := proto.Marshal(next.since(base))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		d := &pb.Delta{}
		if proto.Unmarshal(data, d) != nil {
			return
		}
		if p, err := patch(base.plan, d, small); err == nil && sameStamp(d.Result, next.stamp) && !reflect.DeepEqual(p, next.plan) {
			t.Fatalf("another plan has the same stamp: %+v", p)
		}
	})
}

// FuzzReport checks that nothing that a node says can crash the planner, or
// have it make a plan that nodes would refuse.
func FuzzReport(f *testing.F) {
	current := randomPlan(rand.New(rand.NewPCG(6, 6)), 1)
	n := &testNode{name: "n0"}
	n.view.Store(&plan.View{Local: current})
	report := &pb.Report{Member: &pb.Member{Name: n.name}, Following: 1}
	report.Node, report.Shards, report.Ranges = n.sample()
	data, _ := proto.Marshal(&pb.SyncRequest{Report: report})
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, s := &pb.SyncRequest{}, newCensus(planner.Config{Shards: small.Shards, Ranges: small.Ranges}, 1<<20)
		if proto.Unmarshal(data, r) != nil || s.observe(r, 0) != nil {
			return
		}
		for _, m := range current.Members[1:] {
			_ = s.observe(&pb.SyncRequest{Report: &pb.Report{Member: encodeMember(m)}}, 0)
		}
		next, _ := s.next(current)
		if err := next.Check(small.Shards, small.Ranges); err != nil {
			t.Fatal(err)
		}
	})
}

// Sums are stored, and compared between releases. These are the sums that format version 5 gives.
func TestAPlansSumNeverChanges(t *testing.T) {
	names := []string{"a", "", strings.Repeat("é", 100)}
	full := &pb.Delta{Departed: names, RemovedFrom: 300, Removed: names, UnderLoad: true, Raised: 5, Founding: true, Adding: 2, ShardsDropped: 1,
		Members: []*pb.Member{{}, {Name: "a", Url: "b", PeerAddr: "c", WanAddr: "d", Domain: "e", Down: true, Draining: true, Coordinator: true,
			Warming: true, SpeedPercent: 150, Cold: true, Reads: 5, Marked: 4, Slow: "disk", SlowSpells: 3}},
		Shards: []*pb.Shard{{}, {Index: 1, Nodes: names, Leaving: names[:1], Founders: names[1:]}},
		Ranges: []*pb.Range{{}, {Index: 1, Replicas: names, Keepers: names[:1], Goal: names[1:], Asked: 1 << 63}}}
	for want, delta := range map[uint64]*pb.Delta{0xef46db3751d8e999: {}, 0x6741857a60c3d4d2: full} {
		if got := sumOf(delta); got != want {
			t.Errorf("the sum is %#x, and has to stay %#x", got, want)
		}
	}
}

func TestEveryFieldOfAPlanIsInItsSum(t *testing.T) {
	d := &pb.Delta{Members: []*pb.Member{{}}, Shards: []*pb.Shard{{}}, Ranges: []*pb.Range{{}}}
	before := sumOf(d)
	for _, m := range []protoreflect.Message{d.ProtoReflect(), d.Members[0].ProtoReflect(), d.Shards[0].ProtoReflect(), d.Ranges[0].ProtoReflect()} {
		for i := range m.Descriptor().Fields().Len() {
			field := m.Descriptor().Fields().Get(i)
			switch {
			case field.Name() == "base", field.Name() == "result":
				continue
			case field.IsList():
				list := m.Mutable(field).List()
				list.Append(list.NewElement())
			default:
				m.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{protoreflect.BoolKind: true, protoreflect.StringKind: "a",
					protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1)}[field.Kind()]))
			}
			after := sumOf(d)
			if after == before {
				t.Errorf("sumOf leaves out %s", field.FullName())
			}
			before = after
		}
	}
}
