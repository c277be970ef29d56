package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// electionGrace is how long a running etcd has to elect a leader.
	electionGrace = timing.Silence + timing.Failover
	// firstBatch has room for five coordinators, and a few seeds.
	firstBatch = 8
	sampleSize = 3
)

// A seeker looks for the planner, on the goroutine that reports to it.
//
// It asks nodes in growing batches, and leaves the rest to the first that outranks
// this one. All seekers ask in the same order, so only one asks everybody and
// founds a generation, and the others open a few connections each. Asking at
// random instead ends with every node connected to every other.
type seeker struct {
	*Coordinator
	since  time.Time // when a planner last answered, or a generation was founded
	senior string    // the address of a node that outranked this one
}

func (s *seeker) backoff(size int) time.Duration {
	return max(planner.Pace(size), min(time.Since(s.since)/8, planner.Interval(size)))
}

// seek returns an error only if the region has refused this node for good.
func (s *seeker) seek(ctx context.Context) error {
	if t := s.term.Load(); t != nil {
		s.consider(t.planner)
		return nil
	}
	local := s.local.latest()
	var answers []answer
	for addrs, batch := s.whomToAsk(local), firstBatch; len(answers) < len(addrs); batch *= 4 {
		answers = append(answers, s.hello(ctx, addrs[len(answers):min(len(addrs), batch)], nil, answer.fromPlanner)...)
		if i := slices.IndexFunc(answers, answer.refusedByRegion); i >= 0 && local.plan == nil {
			return fmt.Errorf("could not join through %s: %w", answers[i].addr, answers[i].err)
		}
		if s.followLeads(answers) || s.deferToSenior(answers) {
			return nil
		}
	}
	if reason := s.obstacle(local, answers); reason != "" {
		s.waitFor(reason)
	} else if ctx.Err() == nil {
		s.found(ctx, answers)
	}
	return nil
}

// whomToAsk lists every address known, those likeliest to rank highest first.
func (s *seeker) whomToAsk(local edition) []string {
	var coordinators, up, down []string
	for _, m := range local.members() {
		switch {
		case m.Coordinator:
			coordinators = append(coordinators, m.PeerAddr)
		case m.Down:
			down = append(down, m.PeerAddr)
		default:
			up = append(up, m.PeerAddr)
		}
	}
	seeds := s.cfg.Join
	seen := map[string]bool{"": true}
	return slices.DeleteFunc(slices.Concat([]string{s.senior}, coordinators, seeds[:min(len(seeds), sampleSize)], up, seeds, down), func(addr string) bool {
		repeat := seen[addr]
		seen[addr] = true
		return repeat
	})
}

// followLeads takes a planner's own word over hearsay, which may be a report old.
// Hearsay of a namesake is followed, as only the planner can tell this node that its name is taken.
func (s *seeker) followLeads(answers []answer) bool {
	for _, firstHand := range []bool{true, false} {
		for _, a := range answers {
			if p := a.GetPlanner(); p != nil && a.fromPlanner() == firstHand && (firstHand || p.Addr != s.self.Addr) {
				s.consider(p)
			}
		}
		if p, _ := s.knownPlanner(); p != nil {
			return true
		}
	}
	return false
}

func (s *seeker) deferToSenior(answers []answer) bool {
	best := answer{HelloResponse: s.introduce()}
	for _, a := range answers {
		if a.err == nil && a.Name != s.self.Name && compareRank(a.HelloResponse, best.HelloResponse) < 0 {
			best = a
		}
	}
	if s.senior = best.addr; s.senior != "" {
		s.waitFor(fmt.Sprintf("%s is expected to find or become one", best.Name))
	}
	return s.senior != ""
}

// compareRank puts first the node that should found a generation. One with a
// plan always comes before one without, which could only start a new region.
func compareRank(a, b *pb.HelloResponse) int {
	first := func(inA, inB bool) int {
		if inA == inB {
			return 0
		} else if inA {
			return -1
		}
		return 1
	}
	return cmp.Or(first(a.Version > 0, b.Version > 0), first(!a.Unfit, !b.Unfit), first(a.Coordinator, b.Coordinator), cmp.Compare(a.Name, b.Name))
}

// obstacle says why this node, which outranks all that answered, may not found
// a generation yet. It returns "" if it may.
func (s *seeker) obstacle(local edition, answers []answer) string {
	self, alone := s.introduce(), time.Since(s.since)
	reached, regionExists := s.recentCallers()
	called := len(reached) > 0
	reached[self.Name] = true
	electing := self.RunsEtcd
	var silent []string
	for _, a := range answers {
		if a.err != nil {
			silent = append(silent, a.describeFailure())
			continue
		}
		reached[a.Name], electing = true, electing || a.RunsEtcd
	}
	switch {
	case s.stopping.Load():
		return "this node is stopping"
	case (electing || self.Unfit) && alone < electionGrace:
		return "etcd is electing one"
	case local.plan == nil && regionExists:
		return "other nodes have the region's plan, and one of them will become it"
	case local.plan == nil && len(silent) > 0:
		return "the region starts only once all its seeds have answered, and these have not: " + strings.Join(silent, "; ")
	case local.plan == nil && !called:
		return "no other node has called on this one, as those of a new region would"
	// A minority waits, in case it is the one that is cut off.
	case 2*len(reached) <= len(local.members()) && (len(reached) < plan.Copies || alone < s.cfg.ReplaceAfter):
		return fmt.Sprintf("only %d of the region's %d nodes can be reached", len(reached), len(local.members()))
	}
	return ""
}

// found starts a new generation from the newest plan of the prevailing lineage.
func (s *seeker) found(ctx context.Context, answers []answer) {
	answers = append(answers, s.hello(ctx, s.unaskedCallers(answers), nil, nil)...)
	own, lineage := s.local.latest(), prevailingLineage(append(answers, answer{HelloResponse: s.introduce()}))
	var since uint64
	if own.stamp.GetLineage() == lineage {
		since = own.version()
	}
	if p := s.fetchNewest(ctx, answers, lineage, since); p != nil {
		p.Version = max(p.Version, own.version()+1) // a node's own plan only ever rises
		s.local.put(newEdition(p))
	} else if own.plan != nil && since == 0 {
		s.waitFor("this node's plan is from before a rebuild, and the region's could not be fetched")
		return
	}
	s.since = time.Now()
	s.foundEtcd(ctx, s.inMinority(answers))
}

// inMinority reports whether this node has reached half of its plan's members at most.
func (s *seeker) inMinority(answers []answer) bool {
	reached, _ := s.recentCallers()
	reached[s.self.Name] = true
	for _, a := range answers {
		if a.err == nil {
			reached[a.Name] = true
		}
	}
	return 2*len(reached) <= len(s.local.latest().members())
}

// fetchNewest returns nil if it gets no plan past that version. The planner
// fetches any that it misses, when the node that has it reports.
func (s *seeker) fetchNewest(ctx context.Context, answers []answer, lineage, version uint64) (newest *plan.Plan) {
	for _, a := range answers {
		if a.GetLineage() != lineage || a.GetVersion() <= version {
			continue
		}
		if reply, err := call(ctx, timing.Silence, s.node(a.Name, a.addr).Fetch, &pb.FetchRequest{From: s.self}); err == nil {
			if p, err := patch(nil, reply.Delta, s.cfg.Cluster); err == nil {
				newest, version = p, p.Version
			}
		}
	}
	return newest
}

// prevailingLineage returns the one that most nodes have, and of equals the one founded
// last. Versions can't decide: a disk from before a rebuild is likely to have the highest.
func prevailingLineage(answers []answer) (best uint64) {
	holders := map[uint64]map[string]bool{} // a node may have answered at two addresses
	for _, a := range answers {
		if a.GetVersion() == 0 {
			continue
		}
		if holders[a.Lineage] == nil {
			holders[a.Lineage] = map[string]bool{}
		}
		holders[a.Lineage][a.Name] = true
	}
	for lineage, nodes := range holders {
		if cmp.Or(cmp.Compare(len(nodes), len(holders[best])), cmp.Compare(lineage, best)) > 0 {
			best = lineage
		}
	}
	return best
}

// A caller is another node that has asked after the planner. It may be one that
// this node has no other way to know of.
type caller struct {
	addr    string
	at      time.Time
	hasPlan bool
}

func (c *Coordinator) noteCaller(from *pb.Sender, hasPlan bool) {
	name := from.GetName()
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.callers[name]; name != c.self.Name && (known || len(c.callers) < maxNodes) {
		c.callers[name] = caller{from.GetAddr(), time.Now(), hasPlan}
	}
}

func (c *Coordinator) recentCallers() (names map[string]bool, anyHasPlan bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.callers, func(_ string, k caller) bool { return time.Since(k.at) > timing.Gone })
	names = map[string]bool{}
	for name, k := range c.callers {
		names[name], anyHasPlan = true, anyHasPlan || k.hasPlan
	}
	return names, anyHasPlan
}

// unaskedCallers returns the addresses of those with a plan that answers leave out. They
// count toward this node's majority, so they must have a say in which plan it starts from.
// Those that are long gone were forgotten when obstacle counted that majority.
func (c *Coordinator) unaskedCallers(answers []answer) (addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, k := range c.callers {
		if k.hasPlan && !slices.ContainsFunc(answers, func(a answer) bool { return a.GetName() == name || a.addr == k.addr }) {
			addrs = append(addrs, k.addr)
		}
	}
	return addrs
}

func distinct(addrs []string) []string {
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// sample shuffles addrs, and returns up to n of them.
func sample(addrs []string, n int) []string {
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(n, len(addrs))]
}
