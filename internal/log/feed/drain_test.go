package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// draining is a ticker that is far behind its twin, and each of whose entries fills a response.
type draining struct {
	*ticker
	block []byte
}

func (l draining) Read(event.Millis) ([]Batch, []*leasepb.Step, error) {
	return slices.Repeat([]Batch{{Block: l.block}}, maxResponseEvents/blockEvents), nil, nil
}

// A log's leader takes a lag of a few entries for a lack of CPU, and slows the drain.
func TestAResponseThatABacklogHasFilledIsFollowedAtOnce(t *testing.T) {
	s := newStage(1)
	s.Run(time.Second)
	log := draining{&s.ticker, event.AppendBlock(nil, slices.Repeat([]event.Event{{Time: actortest.Epoch}}, blockEvents))}
	for _, node := range []string{"a", "b", "c"} {
		s.Start(actor.Addr{Node: node, Service: actor.Feed}, func(env actor.Env) actor.Actor {
			return NewServer(env, &settings.Cluster{Shards: 1, Ranges: ranges}, log, HotPart, nil)
		})
	}
	s.Run(time.Second) // a pull was lost in that change
	var worst event.Millis
	for range 100 {
		s.Run(10 * time.Millisecond)
		worst = max(worst, s.Now()-s.at[0].Closed)
	}
	if worst > 3*entryEvery {
		t.Errorf("a range with CPU to spare was %d ms behind", worst)
	}
}
