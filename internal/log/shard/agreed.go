package shard

import (
	"cmp"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A leader bears a slow clock in the twin for as long as it keeps the time that the twin last agreed with. A reboot or a pause
// of its machine loses that time. If the twin's clocks differ, it takes the time back from the log's other replicas.
// It needs all of them, so it goes by no time that its successor would not.

// fellowTimes is the agreed time of the log's other replicas, since they were last asked.
type fellowTimes struct {
	askedAt time.Duration
	agreed  map[string]event.Millis // less Uptime, by node
}

// agreedTime returns a time that the twin has agreed with, carried on by Uptime. A replica that has
// had no agreement since it started goes by the watermark's bound, which is such a time, and is in the log.
func (s *Shard) agreedTime() event.Millis {
	return cmp.Or(s.twinClock.agreed, s.boundLessUptime()) + millis(s.env.Uptime())
}

// askAgreedTime is called while the twin holds the log back.
func (s *Shard) askAgreedTime() {
	self, now := s.env.Self(), s.env.Uptime()
	if s.leader == nil || now-s.twinClock.fellows.askedAt < timing.Report || !s.twinClock.divided(s.ownTime(), now) {
		return
	}
	s.twinClock.fellows = fellowTimes{now, map[string]event.Millis{}}
	for _, node := range s.view.Local.LogNodes(self.Shard) {
		if node != self.Node {
			s.env.Send(self.At(node), &shardpb.Knock{})
		}
	}
}

// divided reports whether the twin objects to a time, though one of its clocks has just told it.
func (c *twinClock) divided(own event.Millis, now time.Duration) bool {
	for _, r := range c.readings {
		if off := r.offset + millis(now) - own; now-r.at < timing.Silence && max(off, -off) <= clockSlack {
			return c.objects()
		}
	}
	return false
}

func (s *Shard) isFellow(a actor.Addr) bool { return a == s.env.Self().At(a.Node) }

func (s *Shard) tellAgreedTime(to actor.Addr, answer *shardpb.Knock) {
	if s.isFellow(to) && s.twinClock.agreed != 0 {
		answer.AgreedMs = int64(s.twinClock.agreed + millis(s.env.Uptime()))
	}
}

func (s *Shard) hearAgreedTime(from actor.Addr, answer *shardpb.Knock) {
	c, self, now := &s.twinClock, s.env.Self(), s.env.Uptime()
	if answer.AgreedMs == 0 || c.fellows.agreed == nil || now-c.fellows.askedAt > timing.Report {
		return
	}
	least := min(event.Millis(answer.AgreedMs), s.ownTime()) - millis(now)
	c.fellows.agreed[from.Node] = least
	for _, node := range s.view.Local.LogNodes(self.Shard) {
		if node != self.Node {
			least = min(least, c.fellows.agreed[node])
		}
	}
	c.agreed = max(c.agreed, least)
}
