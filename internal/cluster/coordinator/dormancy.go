package coordinator

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Only a log's leader knows that the log is dormant, but every node then refuses events. So the planner tells them all.

// dormancy is the planner's last word.
type dormancy struct {
	why   string // empty if every log takes events
	heard time.Time
}

// Dormant says which of the region's logs takes no events, or returns nil.
// A node that has just started waits for the planner's word, but not for long: it can serve without a planner.
func (c *Coordinator) Dormant() error {
	switch d := c.dormancy.Load(); {
	case d == nil && time.Since(c.started) < timing.Gone:
		return errors.New("waiting to hear whether this region takes events")
	case d != nil && d.why != "" && time.Since(d.heard) < timing.Restart:
		return errors.New(d.why)
	}
	return nil
}

// noteDormancy is called with the lock held, in each of the planner's rounds. A leader's word stands until the next leader's.
func (s *census) noteDormancy(current *plan.Plan) {
	if current == nil {
		return
	}
	heard := map[uint32]error{}
	for _, e := range s.entries {
		for _, shard := range e.Report.Shards {
			if shard.Role == "leader" {
				heard[shard.Shard] = cmp.Or(heard[shard.Shard], health.Dormant(shard, current))
			}
		}
	}
	if s.leadersWord == nil {
		s.leadersWord = map[uint32]error{}
	}
	maps.Copy(s.leadersWord, heard)
	s.dormant = new("")
	for shard := range uint32(current.OpenShards()) {
		if err, known := s.leadersWord[shard]; err != nil {
			s.dormant = new(err.Error())
			return
		} else if !known {
			s.dormant = nil
		}
	}
}

// whyDormant returns nil if the planner doesn't know yet.
func (s *census) whyDormant() *string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dormant
}
