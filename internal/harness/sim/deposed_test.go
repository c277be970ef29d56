//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// A leader that is cut off takes an event that it can't commit. The event comes again once that node leads anew.
func TestALeaderThatReturnsStoresWhatItCouldNotCommit(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		r.pass(5 * time.Second)
		a, e := east.leader(), event.Event{Time: r.Now(), Cell: r.clients.cells[0], Kind: event.RideRequest}
		s := &source{name: "stranded", facts: []*audit.Fact{r.ledger.Add(e)}}
		heal := r.Network.Sever(func(from, to *world.Machine) bool { return from == a.Machine || to == a.Machine })
		r.ledger.Send(s.facts, east.id, 0, r.Elapsed())
		a.Post(a.addr(actor.Log, 0), &shard.Append{Spans: []event.Span{event.NewSpan(s.name, 0, []event.Event{e})}, Done: func(shard.Ack, error) {}})
		r.pass(5 * time.Second)
		heal()
		r.await(r.unhealthy)
		r.await(func() error {
			if east.leader() != a {
				return fmt.Errorf("%s doesn't lead again", a.Name)
			}
			return nil
		})
		r.send(s, 0, 1, east.id)
		r.pass(5 * time.Second)
	})
}
