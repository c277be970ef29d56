package shard

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/guard/guardpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// finisher is a leader's progress in passing a takeover on to the other logs.
type finisher struct {
	order  *leasepb.Takeover
	id     uint64
	sentAt time.Duration
	ended  map[event.Shard]bool // those logs have carried it out, or have moved on
}

func (f *finisher) hear(from actor.Addr, outcome *shardpb.Outcome) {
	if f.order != nil && outcome.Id == f.id && (outcome.Done || outcome.Refused == guard.MovedOn) {
		f.ended[from.Shard] = true
	}
}

// finishTakeover gives the other logs a takeover that this one has carried out, since its command may have failed.
// That ends once the twin is back, or this region has been down. Each log checks the guard's states as ever, and the guard's clocks
// move on with this log's commit time, so a copy that is held back still expires.
func (l *leader) finishTakeover() {
	f, ordered, self := &l.finisher, l.ledger.Ownership().Ordered(), l.env.Self()
	if ordered == nil || !l.unmuted || l.env.Uptime()-f.sentAt < timing.Report {
		return
	}
	if f.order != ordered {
		*f = finisher{order: ordered, id: l.env.Rand().Uint64(), ended: map[event.Shard]bool{self.Shard: true}}
	}
	f.sentAt = l.env.Uptime()
	age := int64(l.ledger.Closed()) - guard.Find(ordered.Guard, uint32(self.Shard), "").GetClockMs()
	for _, seen := range ordered.Guard.GetReplicas() {
		s := event.Shard(seen.Shard)
		if f.ended[s] || seen.Node != "" || int(s) >= len(l.view.Local.Shards) {
			continue
		}
		seen = proto.CloneOf(seen)
		seen.ClockMs += age
		order := &shardpb.Order{Id: f.id, What: &shardpb.Order_TakeOver{TakeOver: true}, AfterTerm: ordered.AfterTerm, WitnessStopped: ordered.WitnessStopped, AgeMs: age,
			Guard: &guardpb.Guard{ReadMs: ordered.Guard.ReadMs, LastsMs: timing.SlowCall.Milliseconds(), Replicas: []*guardpb.Replica{seen}, Begun: true}}
		for _, node := range l.view.Local.LogNodes(s) {
			l.env.Send(self.Sibling(actor.Log, s).At(node), order)
		}
	}
}
