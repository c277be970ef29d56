package coordinator

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/settings"
)

var errBadDelta = errors.New("a change to the plan does not give the plan that it should")

// stampOf hashes a plan's whole encoding, so a node that applies deltas for
// months still has exactly what the planner has, or finds out.
func stampOf(p *plan.Plan) *pb.Stamp {
	return &pb.Stamp{Lineage: p.Lineage, Version: p.Version, Sum: sumOf(diff(&plan.Plan{}, p))}
}

func sameStamp(a, b *pb.Stamp) bool {
	return a.GetLineage() == b.GetLineage() && a.GetVersion() == b.GetVersion() && a.GetSum() == b.GetSum()
}

// diff returns what patch needs to make p from base, but for the stamps.
func diff(base, p *plan.Plan) *pb.Delta {
	d := &pb.Delta{UnderLoad: p.UnderLoad, Founding: p.Founding, Adding: uint32(p.Adding), Raised: uint32(p.Raised)}
	before := membersByName(base)
	for _, m := range p.Members {
		if before[m.Name] != m {
			d.Members = append(d.Members, encodeMember(m))
		}
		delete(before, m.Name)
	}
	d.Departed = slices.Sorted(maps.Keys(before))
	d.ShardsDropped = uint32(max(len(base.Shards)-len(p.Shards), 0))
	for i, s := range p.Shards {
		if i >= len(base.Shards) || !s.Equal(base.Shards[i]) {
			d.Shards = append(d.Shards, &pb.Shard{Index: uint32(i), Nodes: s.Nodes, Leaving: s.Leaving, Founders: s.Founders})
		}
	}
	for i, r := range p.Ranges {
		if i >= len(base.Ranges) || !r.Equal(base.Ranges[i]) {
			d.Ranges = append(d.Ranges, &pb.Range{Index: uint32(i), Replicas: r.Replicas, Keepers: r.Keepers, Goal: r.Goal, Asked: r.Asked})
		}
	}
	kept := base.Removed
	for len(kept) > len(p.Removed) || !slices.Equal(kept, p.Removed[:len(kept)]) {
		kept = kept[1:]
	}
	d.RemovedFrom, d.Removed = uint32(len(base.Removed)-len(kept)), p.Removed[len(kept):]
	return d
}

// patch applies a delta from a peer or a disk. Base is nil for a whole plan.
func patch(base *plan.Plan, d *pb.Delta, cluster *settings.Cluster) (*plan.Plan, error) {
	if base == nil {
		base = &plan.Plan{Shards: make([]plan.Shard, cluster.Shards), Ranges: make([]plan.Range, cluster.Ranges)}
	}
	p := base.Successor()
	p.Lineage, p.Version = d.GetResult().GetLineage(), d.GetResult().GetVersion()
	p.Members, p.UnderLoad, p.Raised = patchMembers(base, d), d.GetUnderLoad(), format.Version(d.GetRaised())
	p.Founding = d.GetFounding()
	p.Adding = int(d.GetAdding())
	p.Shards = p.Shards[:max(len(p.Shards)-int(d.GetShardsDropped()), 0)]
	for _, s := range d.GetShards() {
		if int(s.Index) == len(p.Shards) {
			p.Shards = append(p.Shards, plan.Shard{})
		}
		if int(s.Index) >= len(p.Shards) {
			return nil, errBadDelta
		}
		p.Shards[s.Index] = plan.Shard{Nodes: s.Nodes, Leaving: s.Leaving, Founders: s.Founders}
	}
	for _, r := range d.GetRanges() {
		if int(r.Index) >= len(p.Ranges) {
			return nil, errBadDelta
		}
		p.Ranges[r.Index] = plan.Range{Replicas: r.Replicas, Keepers: r.Keepers, Goal: r.Goal, Asked: r.Asked}
	}
	p.Removed = slices.Concat(base.Removed[min(int(d.GetRemovedFrom()), len(base.Removed)):], d.GetRemoved())
	if err := p.Check(cluster.Shards, cluster.Ranges); err != nil {
		return nil, err
	}
	if p.Version == 0 || !sameStamp(stampOf(p), d.GetResult()) {
		return nil, errBadDelta
	}
	return p, nil
}

func patchMembers(base *plan.Plan, d *pb.Delta) []plan.Member {
	members := membersByName(base)
	for _, name := range d.GetDeparted() {
		delete(members, name)
	}
	for _, m := range d.GetMembers() {
		members[m.Name] = decodeMember(m)
	}
	return slices.SortedFunc(maps.Values(members), func(a, b plan.Member) int { return cmp.Compare(a.Name, b.Name) })
}

func membersByName(p *plan.Plan) map[string]plan.Member {
	members := make(map[string]plan.Member, len(p.Members))
	for _, m := range p.Members {
		members[m.Name] = m
	}
	return members
}

func encodeMember(m plan.Member) *pb.Member {
	return &pb.Member{Name: m.Name, Url: m.URL, PeerAddr: m.PeerAddr, WanAddr: m.WANAddr, Domain: m.Domain,
		Down: m.Down, Warming: m.Warming, Cold: m.Cold, SpeedPercent: m.SpeedPercent, Reads: uint32(m.Reads), Marked: uint32(m.Marked),
		Draining: m.Draining, Coordinator: m.Coordinator, Slow: string(m.Slow), SlowSpells: m.SlowSpells}
}

func decodeMember(m *pb.Member) plan.Member {
	return plan.Member{Name: m.GetName(), URL: m.GetUrl(), PeerAddr: m.GetPeerAddr(), WANAddr: m.GetWanAddr(), Domain: m.GetDomain(),
		Down: m.GetDown(), Warming: m.GetWarming(), Cold: m.GetCold(), SpeedPercent: m.GetSpeedPercent(),
		Reads: format.Version(m.GetReads()), Marked: format.Version(m.GetMarked()),
		Draining: m.GetDraining(), Coordinator: m.GetCoordinator(), Slow: plan.Slowness(m.GetSlow()), SlowSpells: m.GetSlowSpells()}
}
