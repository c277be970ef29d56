package coordinator

import (
	"errors"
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
func (c *Coordinator) Dormant() error {
	if d := c.dormancy.Load(); d != nil && d.why != "" && time.Since(d.heard) < timing.Restart {
		return errors.New(d.why)
	}
	return nil
}

// noteDormancy is called with the lock held, in each of the planner's rounds.
func (s *census) noteDormancy(current *plan.Plan) {
	s.dormant = ""
	for _, e := range s.entries {
		for _, shard := range e.Report.Shards {
			if err := health.Dormant(shard, current); err != nil {
				s.dormant = err.Error()
			}
		}
	}
}

func (s *census) whyDormant() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.dormant
}
