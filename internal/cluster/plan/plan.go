// Package plan describes where a region's shards and ranges should live.
//
// A plan is a wish, never a fact. Nodes move toward it, but each checks for
// itself that a step is safe, so a stale or wrong plan costs only time.
package plan

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

// Copies is the number of disks that hold each range's checkpoint, and the least that hold a log.
const Copies = 3

// MaxLogReplicas is how many hold a log in a very large region, where any two nodes may well be down together.
const MaxLogReplicas = 5

// Plan is one region's placement. It is never changed once shared.
type Plan struct {
	Version   uint64
	Members   []Member // sorted by name
	Shards    []Shard
	Ranges    []Range
	Removed   []string // the nodes most lately removed, which may not return on their old disks
	Lineage   uint64   // drawn for the region's first plan, the time first, and inherited by all later ones
	UnderLoad bool     // the machines are busy, so ranges pull less often and move more slowly

	// Founding lets a new log pair with a new twin, which begins a cluster. Only "twinsurge init"
	// sets it, and the coordinator clears it once every log has paired.
	Founding bool

	Adding int // of the Shards, so many at the end have been added, and take no events yet

	Raised format.Version // zero until the cluster version first rises: see version.go
}

// Member is a node of the region.
type Member struct {
	Name     string
	URL      string // where clients reach it
	PeerAddr string // where its own region reaches it
	WANAddr  string // where the other region reaches it
	Domain   string // its failure domain, if it names one
	Down     bool   // not heard from lately: ask it last
	Warming  bool   // busy loading its ranges after a restart: ask it last, and don't let it lead
	Cold     bool   // warming, and yet to serve all the ranges for which it is preferred
	Draining bool   // being removed

	Slow       Slowness // unless empty: ask it last, and let it lead and publish only where no other node can
	SlowSpells uint32   // how often it has lately been put on probation

	SpeedPercent uint32 // of its machine under load, against the region's usual; zero unless it was found slow

	Reads  format.Version // the highest cluster version that it would accept
	Marked format.Version // its data directory refuses programs that don't read this one

	Coordinator bool // one of the few that run etcd, and may be the planner
}

// Slowness says why a member is on probation.
type Slowness string

// All but Probation are symptoms that the member shows now.
const (
	Stalls      Slowness = "stalls"      // its process is kept from running
	SlowDisk    Slowness = "disk"        // every sync is slow
	Lags        Slowness = "lags"        // its replicas trail the other replicas of their ranges
	Unreachable Slowness = "unreachable" // other nodes can't open connections to it
	Probation   Slowness = "probation"   // it shows no symptom, but lately did
)

// Ailing reports whether the member is slow now, and so can't be counted on to stand in for another.
func (m *Member) Ailing() bool { return m.Slow != "" && m.Slow != Probation }

// Speed returns how much one of the member's cores does, against the region's usual.
func (m *Member) Speed() float64 {
	if m.SpeedPercent == 0 {
		return 1
	}
	return float64(min(m.SpeedPercent, 100)) / 100
}

// Shard places one log.
type Shard struct {
	Nodes    []string // the replicas wanted, the preferred leader first
	Leaving  []string // replicas that stay up until the log itself has dropped them
	Founders []string // the first replicas; only they, together, may start the log from nothing
}

// Range places one range. Between them, the lists name at least Copies nodes.
type Range struct {
	Replicas []string // keep the windows and serve reads; the preferred publisher first
	Keepers  []string // keep only a copy of the checkpoint

	// The planner's own notes on a move in progress; nodes need not read them.
	Goal  []string // the publisher, standby and keeper to end with; nil at rest
	Asked uint64   // the version that began the move's current step
}

// View is what a node knows of both regions. Every actor is sent a *View when
// it starts and whenever either plan changes.
type View struct {
	Local *Plan
	Twin  *Plan // nil until the other region has been heard from
}

// Founded returns when the region's first plan was made, by its planner's clock.
func (p *Plan) Founded() time.Time { return time.UnixMilli(int64(p.Lineage >> 20)) }

// Member finds a node by name.
func (p *Plan) Member(name string) (Member, bool) {
	i := slices.IndexFunc(p.Members, func(m Member) bool { return m.Name == name })
	if i < 0 {
		return Member{}, false
	}
	return p.Members[i], true
}

// Moving reports whether any log or range is on its way to other nodes.
func (p *Plan) Moving() bool {
	return slices.ContainsFunc(p.Shards, func(s Shard) bool { return len(s.Leaving) > 0 }) ||
		slices.ContainsFunc(p.Ranges, func(g Range) bool { return g.Goal != nil })
}

// OpenShards returns how many logs are known to take events.
func (p *Plan) OpenShards() int { return len(p.Shards) - p.Adding }

// LogNodes returns the nodes that may have a replica of s.
func (p *Plan) LogNodes(s event.Shard) []string {
	return slices.Concat(p.Shards[s].Nodes, p.Shards[s].Leaving)
}

// Holders returns the nodes that should have r's checkpoint.
func (p *Plan) Holders(r event.Range) []string {
	return slices.Concat(p.Ranges[r].Replicas, p.Ranges[r].Keepers)
}

// Equal reports whether two placements are the same.
func (s Shard) Equal(t Shard) bool {
	return slices.Equal(s.Nodes, t.Nodes) && slices.Equal(s.Leaving, t.Leaving) && slices.Equal(s.Founders, t.Founders)
}

// Equal reports whether two placements are the same.
func (r Range) Equal(t Range) bool {
	return slices.Equal(r.Replicas, t.Replicas) && slices.Equal(r.Keepers, t.Keepers) &&
		slices.Equal(r.Goal, t.Goal) && r.Asked == t.Asked
}

// Successor returns a copy with the next version. Its members, shards and
// ranges may be assigned to; the lists of names inside them are still shared.
func (p *Plan) Successor() *Plan {
	next := *p
	next.Version++
	next.Members, next.Shards, next.Ranges = slices.Clone(p.Members), slices.Clone(p.Shards), slices.Clone(p.Ranges)
	return &next
}

// Address returns where a node of this region, or of its twin, is reached from here.
func (v *View) Address(node string, inTwin bool) (addr string, known bool) {
	switch {
	case !inTwin:
		member, known := v.Local.Member(node)
		return member.PeerAddr, known
	case v.Twin != nil:
		member, known := v.Twin.Member(node)
		return member.WANAddr, known
	}
	return "", false
}
