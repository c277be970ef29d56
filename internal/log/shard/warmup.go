package shard

import (
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	strangersFrom = 32 // nodes in a region; see warmLinks

	// A warm-up message weighs what the shard accepts in this long, which is about what a
	// change of leader leaves waiting.
	warmupSpan  = 400 * time.Millisecond
	leastWarmup = 64 << 10  // a new connection takes this much at once anyway
	mostWarmup  = 256 << 10 // a shipment may have to wait behind it
)

// warmLinks keeps a connection open from every replica to each of the twin's.
// Opening two across the long link would add half a second to a change of leader.
// In a large region two followers have nothing else to say to each other until
// they must elect one, so they knock too.
func (s *Shard) warmLinks() {
	if self := s.env.Self(); len(s.view.Local.Members) > strangersFrom {
		for _, node := range s.view.Local.LogNodes(self.Shard) {
			s.env.Send(self.At(node), new(shardpb.Knock))
		}
	}
	for _, node := range s.twinReplicas() {
		s.env.Send(s.twinAt(node), new(shardpb.Knock))
	}
}

// warmups keep the idle connections to the twin's replicas fit for a change
// of leader. TCP starts slowly, and across the long link a connection that has
// only carried knocks takes up to two seconds to reach a busy shard's rate. So
// each carries one burst of that size beforehand, and another if the rate doubles.
type warmups map[string]warmup // the last to each of the twin's nodes

type warmup struct {
	bytes int64
	at    time.Duration
}

// sendWarmups sends one at a time: all together weigh seconds of the log, which a narrow link would take long to make up.
func (s *Shard) sendWarmups() {
	maps.DeleteFunc(s.warmups, func(_ string, b warmup) bool { return s.env.Uptime()-b.at > timing.Lately })
	for _, b := range s.warmups {
		if s.env.Uptime()-b.at < timing.Report {
			return
		}
	}
	for _, node := range s.twinReplicas() {
		if due := s.warmupFor(node, 2*s.warmups[node].bytes); due != nil {
			s.env.Send(s.twinAt(node), &shardpb.Knock{Warmup: due})
			return
		}
	}
}

// knockBack answers a warm-up with a warm-up: a replica that has just started is new in both directions.
func (s *Shard) knockBack(to actor.Addr, knock *shardpb.Knock) {
	answer := &shardpb.Knock{Back: true}
	s.tellTime(knock, answer)
	if s.replica != nil {
		answer.ClosedMs = int64(s.ledger.Closed())
		s.tellDoubt(answer)
		s.tellAgreedTime(to, answer)
	}
	if len(knock.Warmup) > 0 && s.replica != nil {
		answer.Warmup = s.warmupFor(to.Node, 0)
	}
	s.env.Send(to, answer)
}

// warmupFor returns nil if the message would weigh less than least, or hold up real shipments.
func (s *Shard) warmupFor(node string, least int64) []byte {
	bytes := min(s.history.AcceptedAfter(s.ledger.Closed()-millis(warmupSpan)), mostWarmup)
	behind := s.ledger.Closed()-s.ledger.TwinSaw() > timing.Overloaded
	if bytes < max(least, leastWarmup) || behind || s.leader != nil && s.leader.shipper.Target() == node {
		return nil
	}
	s.warmups[node] = warmup{bytes, s.env.Uptime()}
	return make([]byte, bytes)
}
