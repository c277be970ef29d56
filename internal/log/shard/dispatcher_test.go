package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

// A planner that has not heard of an added log makes such a plan.
func TestAnOrderOutlastsAPlanThatLacksAnAddedLog(t *testing.T) {
	w := actortest.NewWorld(1)
	self := actor.Addr{Node: "a", Service: actor.Orders}
	w.Start(self, func(env actor.Env) actor.Actor { return NewDispatcher(env) })
	var outcome error
	for _, msg := range []any{
		&plan.View{Local: &plan.Plan{Shards: make([]plan.Shard, 2)}},
		&Command{Order: new(shardpb.Order), Timeout: 1500 * time.Millisecond, Done: func(err error) { outcome = err }},
		&plan.View{Local: &plan.Plan{Shards: make([]plan.Shard, 1)}},
	} {
		w.Tell(self, msg)
		w.Run(time.Second)
	}
	if outcome != ErrUnfinished {
		t.Errorf("the order ended with %v", outcome)
	}
}
