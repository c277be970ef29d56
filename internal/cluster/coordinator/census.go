package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/cluster/registry"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A census is the latest report from each node, and the planner that is fed them.
type census struct {
	cfg         planner.Config
	start       time.Time
	diskReserve uint64

	mu          sync.Mutex
	planner     *planner.Planner
	lastRound   time.Duration
	entries     map[string]censusEntry
	namesakes   map[string]namesake // by address
	dormant     *string             // see noteDormancy
	leadersWord map[uint32]error    // whether each log was dormant, when it last had a leader
	twinAddr    string              // the last that any node passed on
}

type censusEntry struct {
	*pb.SyncRequest
	at time.Duration
}

// A namesake is a process that has been refused, as another has its name.
type namesake struct {
	name        string
	boot        uint64
	first, last time.Duration
	ended       bool        // it or an earlier process at its address got errNameTaken
	holder      censusEntry // the last report under the name, which the census drops once it is overdue
}

// namesakeMemory outlasts the longest pause of a supervisor that keeps starting one.
const namesakeMemory = 2 * timing.Lately

// errNameTaken ends a namesake. If it waited, it would take the name at the other's first stall.
var errNameTaken = errors.New("each node needs a --name of its own")

func newCensus(cfg planner.Config, diskReserve int64) *census {
	return &census{cfg: cfg, diskReserve: uint64(diskReserve), start: time.Now(), planner: planner.New(cfg, 0), entries: map[string]censusEntry{},
		namesakes: map[string]namesake{}}
}

func (s *census) now() time.Duration { return time.Since(s.start) }

// observe refuses a second process that uses a living node's name.
func (s *census) observe(r *pb.SyncRequest, size int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	member := decodeMember(r.Report.GetMember())
	old, known := s.entries[member.Name]
	refused := s.namesakes[r.From.GetAddr()]
	switch {
	case member.Name == "" || len(member.Name) > maxName:
		return errors.New("the report names no node")
	case !known && len(s.entries) >= maxNodes:
		return fmt.Errorf("a region can have %d nodes at most", maxNodes)
	case known && old.From.GetAddr() != r.From.GetAddr() && s.isFresh(old, size):
		return s.refuseNamesake(r, old)
	case refused.name == member.Name && s.keptFrom(refused):
		return s.refuseNamesake(r, refused.holder)
	}
	delete(s.namesakes, r.From.GetAddr())
	s.entries[member.Name] = censusEntry{r, s.now()}
	for addr, n := range s.namesakes {
		if n.name == member.Name {
			n.holder = s.entries[member.Name]
			s.namesakes[addr] = n
		}
	}
	if r.TwinAddr != "" {
		s.twinAddr = r.TwinAddr
	}
	s.planner.Observe(s.plannerReport(r), s.now())
	return nil
}

func (s *census) plannerReport(r *pb.SyncRequest) planner.Report {
	return planner.Report{Member: decodeMember(r.Report.GetMember()), Version: r.Report.Following, Cores: int(r.Report.Node.GetCores()),
		Busy: r.Report.Node.GetMachineBusy(), Stopping: r.Report.Stopping, ReserveUsed: s.reserveUsed(r.Report.Node),
		RunDelay: time.Duration(r.Report.Node.GetRunDelayMs()) * time.Millisecond, SlowSync: time.Duration(r.Report.Node.GetSlowSyncMs()) * time.Millisecond,
		Unreachable: r.Report.Unreachable != "", Streams: int(r.Report.Node.GetStreams()), Shards: r.Report.Shards, Ranges: r.Report.Ranges}
}

// keptFrom reports whether a silent node's name is kept from a namesake that has been started again. That one
// is no successor, so the node has as long to come back from a stall as it has before any other replaces it.
func (s *census) keptFrom(n namesake) bool {
	return n.ended && s.now()-n.holder.at <= cmp.Or(s.cfg.ReplaceAfter, planner.DefaultReplaceAfter)
}

// refuseNamesake is final only once the holder has reported again. Until then it may be dead, and this its successor.
func (s *census) refuseNamesake(r *pb.SyncRequest, holder censusEntry) error {
	addr, name := r.From.GetAddr(), holder.Report.GetMember().GetName()
	n, known := s.namesakes[addr]
	if !known || n.boot != r.Boot {
		n = namesake{name: name, boot: r.Boot, first: s.now(), ended: n.ended && n.name == name}
	}
	final := holder.at > n.first+timing.Silence // a dead node's last report may have been on its way
	n.ended, n.holder = n.ended || final, holder
	if n.last = s.now(); known || len(s.namesakes) < maxNodes {
		s.namesakes[addr] = n
	}
	err := fmt.Errorf("a node named %s is already running at %s", name, holder.From.GetAddr())
	if final {
		return fmt.Errorf("%w: %w", err, errNameTaken)
	}
	return err
}

// lateNamesakes describes those that were lately refused.
func (s *census) lateNamesakes() (refused []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.namesakes, func(_ string, n namesake) bool { return s.now()-n.last > namesakeMemory })
	for _, addr := range slices.Sorted(maps.Keys(s.namesakes)) {
		if n := s.namesakes[addr]; s.now()-n.last <= timing.Gone {
			refused = append(refused, fmt.Sprintf("a second process named %s, at %s, was refused", n.name, addr))
		}
	}
	return refused
}

// reserveUsed is zero for a node that has not measured its disk.
func (s *census) reserveUsed(n *apiv1.NodeStatus) float64 {
	if n.GetDiskUsedBytes() == 0 || n.DiskFreeBytes >= s.diskReserve {
		return 0
	}
	return 1 - float64(n.DiskFreeBytes)/float64(s.diskReserve)
}

func (s *census) isFresh(e censusEntry, size int) bool {
	return s.now()-e.at <= planner.DownAfter(size)
}

// next runs the planner. One that has itself been frozen or starved starts
// afresh, instead of blaming everyone else for the silence.
func (s *census) next(current *plan.Plan) (next *plan.Plan, settled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, size := s.now(), max(len(s.entries), len(edition{plan: current}.members()))
	maps.DeleteFunc(s.entries, func(_ string, e censusEntry) bool { return !s.isFresh(e, size) })
	if now-s.lastRound > planner.Pace(size)+planner.Interval(size) {
		s.planner = planner.New(s.cfg, now)
		for _, e := range s.entries { // or a planner that is always late could never find its own node slow
			s.planner.Observe(s.plannerReport(e.SyncRequest), e.at)
		}
	}
	s.lastRound = now
	s.noteDormancy(current)
	return s.planner.Next(current, now)
}

// first returns a first plan for the nodes that are reporting, or nil if they are too few.
func (s *census) first() *plan.Plan {
	now := s.now()
	fresh := planner.New(s.cfg, 0)
	for _, r := range s.fresh(s.cfg.Expect) {
		fresh.Observe(s.plannerReport(r), now)
	}
	first, _ := fresh.Next(nil, now)
	return first
}

// dataHolder names a node that has data and no plan, or returns "".
func (s *census) dataHolder() string {
	for name, r := range s.fresh(0) {
		if r.HasData && r.Local == nil {
			return name
		}
	}
	return ""
}

// foundingNote returns that of any node, or "".
func (s *census) foundingNote() string {
	for _, r := range s.fresh(0) {
		if r.FoundingNote != "" {
			return r.FoundingNote
		}
	}
	return ""
}

func (s *census) remove(current *plan.Plan, name string) (*plan.Plan, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.planner.Remove(current, name, s.now())
}

// fresh returns the reports that are not overdue in a region of this size.
func (s *census) fresh(size int) map[string]*pb.SyncRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	reports := make(map[string]*pb.SyncRequest, len(s.entries))
	for name, e := range s.entries {
		if s.isFresh(e, size) {
			reports[name] = e.SyncRequest
		}
	}
	return reports
}

// ahead returns the report with the latest plan that current could not replace.
func (s *census) ahead(current edition) (latest *pb.SyncRequest) {
	for _, r := range s.fresh(len(current.members())) {
		if v := r.Local.GetVersion(); v >= current.version() && v > latest.GetLocal().GetVersion() && !sameStamp(r.Local, current.stamp) {
			latest = r
		}
	}
	return latest
}

func (s *census) seeds() []string {
	seeds := map[string]bool{}
	for _, r := range s.fresh(0) {
		for _, seed := range r.Seeds[:min(len(r.Seeds), maxNodes)] {
			seeds[seed] = true
		}
	}
	return slices.Sorted(maps.Keys(seeds))
}

func (s *census) lastTwinAddr() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.twinAddr
}

func (s *census) etcdNodes(members []plan.Member) []registry.Node {
	reports := s.fresh(len(members))
	nodes := make([]registry.Node, len(members))
	for i, m := range members {
		nodes[i] = etcdNode(m, reports[m.Name])
	}
	return nodes
}

func etcdNode(m plan.Member, r *pb.SyncRequest) registry.Node {
	return registry.Node{Name: m.Name, Wanted: m.Coordinator, Slow: m.Slow != "", Heard: r != nil, Boot: r.GetBoot(), URL: r.GetEtcdUrl(), ID: r.GetEtcdId()}
}
