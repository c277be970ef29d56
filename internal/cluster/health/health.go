// Package health turns a plan and the nodes' reports into a region's status:
// the figures, a verdict, and what an operator should do next.
package health

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/guard/guardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

// partialAfterMs is the age of a watermark from which reads are partial.
const partialAfterMs = 2000

// Facts is what one node could find out.
type Facts struct {
	Region       event.Region
	Node, URL    string
	Now          time.Time
	ReplaceAfter time.Duration
	Plan         *plan.Plan            // nil if it has none
	Reports      map[string]*pb.Report // of the nodes that answered
	Settings     map[string]string
	Signals      event.Signals
	Arrivals     []*pb.Arrivals    // of the log replicas that answered
	Disputes     map[string]string // how the settings of nodes that were lately turned away differ, by their names

	Cluster       string   // its name
	Strangers     []string // the nodes of other clusters that were lately refused, in words
	OtherVersions []string // and the nodes and witnesses of other versions
	AwaitsRefill  bool     // the region is on empty directories, and its twin has data

	// These tell a passing state from a lasting one: see advice.go.
	JustStarted bool            // the node that gathers the facts started within timing.Gone
	TwinAnswers bool            // a node of the other region answers; found out only if JustStarted and AwaitsTwin
	Calling     map[string]bool // the nodes that have lately asked this one for a planner

	Planner          string // empty if none answered
	NoPlannerBecause string
	SettledAt        uint64           // the version that the planner found settled
	Problems         []*apiv1.Problem // the planner's own
}

// AwaitsTwin reports whether a log has restarted, and has yet to hear from the other region.
func (f Facts) AwaitsTwin() bool {
	for _, r := range f.Reports {
		if slices.ContainsFunc(r.GetShards(), func(s *apiv1.ShardStatus) bool { return led(s) && (dormant(s) || s.PricingMuted || s.Unconfirmed) }) {
			return true
		}
	}
	return false
}

type assessment struct {
	Facts
	status   *apiv1.Status
	severity severity
	slowest  *apiv1.RangeCopy // the best copy of the range that lags most
}

// Assess describes the region. It changes nothing in f.
func Assess(f Facts) *apiv1.Status {
	a := &assessment{Facts: f, status: &apiv1.Status{Region: f.Region.String(), Node: f.Node, NowMs: f.Now.UnixMilli(),
		Watermarks: &apiv1.Watermarks{}, Partial: true, Settings: f.Settings, Cluster: f.Cluster}}
	a.listNodes()
	if f.Plan != nil {
		a.listShards()
		a.listRanges()
		a.measureLag()
		a.measureHistory()
		keeper := a.status.Shards[register.Shard]
		a.status.PolicyVersion, a.status.CapsInForce = keeper.PolicyVersion, keeper.CapsInForce
		a.status.PlanVersion, a.status.Moves = f.Plan.Version, planner.Moves(f.Plan)
		a.status.ClusterVersion = uint32(f.Plan.ClusterVersion())
		a.status.Settled = f.SettledAt == f.Plan.Version
	}
	a.findProblems()
	a.weighFeeds()
	a.status.Verdict = [...]string{"healthy", "degraded", "unavailable"}[a.severity]
	return a.status
}

func (a *assessment) listNodes() {
	var members []plan.Member
	if a.Plan != nil {
		members = a.Plan.Members
	} else {
		for _, name := range slices.Sorted(maps.Keys(a.Reports)) {
			members = append(members, plan.Member{Name: name, URL: a.Reports[name].GetMember().GetUrl()})
		}
	}
	roles := a.roles()
	for _, m := range members {
		n, r := &apiv1.NodeStatus{}, a.Reports[m.Name]
		if r.GetNode() != nil {
			n = proto.CloneOf(r.Node)
		}
		n.Name, n.Url, n.Domain, n.Roles = m.Name, m.URL, m.Domain, roles[m.Name]
		n.Up, n.Draining, n.SpeedPercent, n.MaxVersion = r != nil, m.Draining, m.SpeedPercent, uint32(m.Reads)
		n.Slow = string(m.Slow)
		a.status.Nodes = append(a.status.Nodes, n)
	}
}

func (a *assessment) roles() map[string][]string {
	roles := map[string][]string{}
	grant := func(role string, names ...string) {
		for _, name := range names {
			if !slices.Contains(roles[name], role) {
				roles[name] = append(roles[name], role)
			}
		}
	}
	if a.Plan != nil {
		for i := range a.Plan.Shards {
			grant("log", a.Plan.LogNodes(event.Shard(i))...)
		}
		for i := range a.Plan.Ranges {
			grant("state", a.Plan.Holders(event.Range(i))...)
		}
		for _, m := range a.Plan.Members {
			if m.Coordinator {
				grant("coordinator", m.Name)
			}
		}
	}
	grant("planner", a.Planner)
	return roles
}

// listShards shows each shard as its leader sees it, or else its most advanced
// replica, together with whatever any replica is waiting for.
func (a *assessment) listShards() {
	views := make([][]*apiv1.ShardStatus, len(a.Plan.Shards))
	for _, m := range a.Plan.Members {
		for _, s := range a.Reports[m.Name].GetShards() {
			if int(s.Shard) < len(views) {
				s = proto.CloneOf(s)
				s.Node = m.Name
				views[s.Shard] = append(views[s.Shard], s)
			}
		}
	}
	seen := &guardpb.Guard{ReadMs: a.status.NowMs, LastsMs: guard.Lasts.Milliseconds()}
	for i, replicas := range views {
		best := &apiv1.ShardStatus{Shard: uint32(i)}
		if len(replicas) > 0 {
			best = slices.MaxFunc(replicas, func(s, t *apiv1.ShardStatus) int {
				return cmp.Or(cmp.Compare(authority(s), authority(t)), cmp.Compare(s.ClosedMs, t.ClosedMs))
			})
		}
		for _, s := range replicas {
			best.EarlierHistoryOn = slices.Compact(slices.Sorted(slices.Values(slices.Concat(best.EarlierHistoryOn, s.EarlierHistoryOn))))
			best.LaterHistoryOn = slices.Compact(slices.Sorted(slices.Values(slices.Concat(best.LaterHistoryOn, s.LaterHistoryOn))))
			best.DamagedOn = slices.Compact(slices.Sorted(slices.Values(slices.Concat(best.DamagedOn, s.DamagedOn))))
			best.SetAside = withSetAside(best.SetAside, s.SetAside)
			best.LackingDigestBytes = max(best.LackingDigestBytes, s.LackingDigestBytes)
			if !led(best) {
				best.WaitingFor = slices.Compact(slices.Sorted(slices.Values(slices.Concat(best.WaitingFor, s.WaitingFor))))
				best.LostEntries = best.LostEntries || s.LostEntries
				best.AheadAlone = cmp.Or(best.AheadAlone, s.AheadAlone)
			}
		}
		guard.Add(seen, best, replicas)
		if a.checkUncounted(best, replicas) || i >= a.Plan.OpenShards() && unbegun(best) {
			continue
		}
		a.status.Shards = append(a.status.Shards, best)
		a.status.BacklogBytes += best.BacklogBytes
		a.status.DrainLeftMs = max(a.status.DrainLeftMs, best.DrainLeftMs)
		a.status.IdentityClashes += best.IdentityClashes
	}
	a.status.Guard = guard.Encode(seen)
}

func led(s *apiv1.ShardStatus) bool { return s.Role == "leader" }

func authority(s *apiv1.ShardStatus) int {
	if led(s) {
		return 1
	}
	return 0
}

func (a *assessment) listRanges() {
	for i := range a.Plan.Ranges {
		a.status.Ranges = append(a.status.Ranges, &apiv1.RangeStatus{Range: uint32(i)})
	}
	for _, m := range a.Plan.Members {
		for _, c := range a.Reports[m.Name].GetRanges() {
			if int(c.Range) < len(a.status.Ranges) {
				c = proto.CloneOf(c)
				c.Node = m.Name
				r := a.status.Ranges[c.Range]
				r.Copies = append(r.Copies, c)
			}
		}
	}
}

// measureLag takes the least watermarks over the ranges, each at its best replica.
func (a *assessment) measureLag() {
	east, west := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, r := range a.status.Ranges {
		var best *apiv1.RangeCopy
		for _, c := range r.Copies {
			if c.State == "serving" && (best == nil || watermark(c) > watermark(best)) {
				best = c
			}
		}
		east, west = min(east, best.GetWatermarks().GetEast()), min(west, best.GetWatermarks().GetWest())
		if w := watermark(best); w > 0 && a.age(best.Node, w) > a.status.LagMs {
			a.status.LagMs, a.slowest = a.age(best.Node, w), best
		}
	}
	a.status.Watermarks = &apiv1.Watermarks{East: east, West: west}
	a.status.Partial = a.status.LagMs >= partialAfterMs || min(east, west) == 0
}

// measureHistory takes the shortest over the ranges, each at the replica that has kept most.
func (a *assessment) measureHistory() {
	kept, _ := time.ParseDuration(a.Settings["price-history"])
	a.status.HistoryFromMs = a.Now.Add(-kept).UnixMilli()
	for _, r := range a.status.Ranges {
		var expired []int64
		for _, c := range r.Copies {
			if c.State == "serving" {
				expired = append(expired, c.HistoryExpiredMs)
			}
		}
		if expired != nil {
			a.status.HistoryFromMs = max(a.status.HistoryFromMs, slices.Min(expired))
		}
	}
}

func watermark(c *apiv1.RangeCopy) int64 {
	return min(c.GetWatermarks().GetEast(), c.GetWatermarks().GetWest())
}

// age is how old a time was when a node reported it, as the report may itself be old.
func (a *assessment) age(node string, ms int64) int64 {
	return cmp.Or(a.Reports[node].GetNode().GetSampledMs(), a.status.NowMs) - ms
}
