package coordinator

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// As when a machine has been cloned. The real node later stalls for a moment.
func TestANamesakeDoesNotTakeTheNameOfANodeThatStalls(t *testing.T) {
	bug := known.Bug(t, "STATE-8")
	t.Parallel()
	r := newTestRegion(t, event.East, 3)
	var stalled atomic.Value // a node's name
	r.tweak = func(cfg *Config) {
		name, report := cfg.Self.Name, cfg.Report
		cfg.Report = func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) {
			for stalled.Load() == name {
				time.Sleep(10 * time.Millisecond)
			}
			return report()
		}
	}
	start(r.nodes...)
	r.awaitWhole(r.nodes...)
	planner, others := split(r.nodes)
	first := others[0]
	r.tweak = func(cfg *Config) { cfg.Self.Name = first.name }
	second := r.prepare(planner.addr)
	start(second)
	exited := func() bool { return len(second.exited) > 0 }
	taken := func() bool {
		member, _ := planner.plan().Member(first.name)
		return member.PeerAddr == second.addr
	}
	r.await("the namesake's refusal", func() bool {
		return exited() || taken() || strings.Contains(second.status().String(), "already running")
	})
	time.Sleep(6 * time.Second) // in which it might give up
	stalled.Store(first.name)
	defer stalled.Store("")
	if r.await("the namesake's end, or its success", func() bool { return exited() || taken() }); taken() {
		bug.Errorf("the second process has taken the name %s", first.name)
	}
}
