package coordinator

import (
	"slices"
	"sync"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// A node that is more plans behind than this is sent a whole one.
const plansCached = 8

// An edition is a plan and its stamp. The zero edition is no plan at all.
type edition struct {
	plan  *plan.Plan
	stamp *pb.Stamp
}

func newEdition(p *plan.Plan) edition { return edition{p, stampOf(p)} }

func (e edition) version() uint64 { return e.stamp.GetVersion() }

func (e edition) members() []plan.Member {
	if e.plan == nil {
		return nil
	}
	return e.plan.Members
}

func (e edition) member(name string) (plan.Member, bool) {
	if e.plan == nil {
		return plan.Member{}, false
	}
	return e.plan.Member(name)
}

func (e edition) namesAt(addr string) (names []string) {
	for _, m := range e.members() {
		if m.PeerAddr == addr {
			names = append(names, m.Name)
		}
	}
	return names
}

// since returns the delta from base, which may be the zero edition.
func (e edition) since(base edition) *pb.Delta {
	from := base.plan
	if from == nil {
		from = &plan.Plan{}
	}
	d := diff(from, e.plan)
	d.Base, d.Result = base.stamp, e.stamp
	return d
}

// A planCache holds one region's last few plans, so that nodes can be sent deltas.
type planCache struct {
	cluster *settings.Cluster
	// supersedes says whether a plan with stamp a should replace one with b.
	supersedes func(a, b *pb.Stamp) bool
	changed    signal

	mu       sync.Mutex
	editions []edition               // the latest first
	deltas   map[*pb.Stamp]*pb.Delta // to the latest, by the stamp of a shelved base, or nil
}

// A node's own plan only ever rises.
func laterVersion(a, b *pb.Stamp) bool { return a.GetVersion() > b.GetVersion() }

// The twin's starts again when the twin is rebuilt.
func laterOrRefounded(a, b *pb.Stamp) bool {
	return laterVersion(a, b) || a != nil && a.GetLineage() != b.GetLineage()
}

func (s *planCache) latest() edition {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.editions) == 0 {
		return edition{}
	}
	return s.editions[0]
}

func (s *planCache) put(e edition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.editions) > 0 && !s.supersedes(e.stamp, s.editions[0].stamp) {
		return
	}
	s.editions = slices.Insert(s.editions[:min(len(s.editions), plansCached-1)], 0, e)
	s.deltas = map[*pb.Stamp]*pb.Delta{}
	s.changed.raise()
}

// deltaFor returns what the holder of a plan should be sent, or nil.
func (s *planCache) deltaFor(have *pb.Stamp) *pb.Delta {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.editions) == 0 || !s.supersedes(s.editions[0].stamp, have) {
		return nil
	}
	base := s.find(have)
	if s.deltas[base.stamp] == nil {
		s.deltas[base.stamp] = s.editions[0].since(base)
	}
	return s.deltas[base.stamp]
}

// apply keeps the result of a delta, if there is one.
func (s *planCache) apply(d *pb.Delta) error {
	if d == nil {
		return nil
	}
	s.mu.Lock()
	base := s.find(d.GetBase())
	s.mu.Unlock()
	p, err := patch(base.plan, d, s.cluster)
	if err == nil {
		s.put(edition{p, d.GetResult()})
	}
	return err
}

func (s *planCache) find(stamp *pb.Stamp) edition {
	for _, e := range s.editions {
		if sameStamp(e.stamp, stamp) {
			return e
		}
	}
	return edition{}
}

// A signal wakes one goroutine. Raising it twice is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
