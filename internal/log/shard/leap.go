package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// To the clocks of both regions, a start with the wrong time looks just like the end of a long outage. So a log takes a long
// leap only once something else shows that the time has come: an event, another log, or a machine that knows its clock is right.
// Until then it goes on from the last time that was shown, which is in the past whoever is right, so nothing has to be undone.
// A leap that the log has followed may still be wrong: see unseen.go.

// shownTime is a time that has surely come.
type shownTime struct {
	offset  event.Millis // less Uptime
	seen    event.Millis // likewise, by the stricter rule of unseen.go
	reached event.Millis // likewise, the furthest that the log itself has been, in doubt or not
	stored  event.Millis // likewise, of the last entry that was on the disk at the start. A mark adds the outage to that time
	askedAt time.Duration
	heldFor time.Duration // counted by ticks, so that a freeze doesn't use it up

	unseen    shortfall
	inherited *leasepb.Leap // another log's leap in doubt, until this one's entries carry it
}

// Timekeeper is the node's clock, which judges a step back by what the logs have seen.
type Timekeeper interface {
	Leapt(by event.Millis)
	Stamped(t event.Millis)
}

// testify also tells of a leap that is being held, so that it ends once the clocks are put right.
// An outage that the machines' uptimes have seen pass is no error of the clocks, and so excuses no step back.
func (s *Shard) testify() {
	taken := s.ledger.TakeLeap()
	youngest := s.ledger.TakeYoungest()
	if s.Timekeeper == nil {
		return
	}
	if s.lastSeen == s.group.OpenedSeen() {
		s.shown.stored = s.ledger.Closed() - millis(s.lastSeen)
	}
	uptime := millis(s.env.Uptime())
	s.shown.stored = min(s.shown.stored, s.env.Now()-uptime) // the entry may be from clocks that have since been put right
	if leapt := max(taken, s.clocksTime()-max(s.now(), s.shown.stored+uptime)); leapt > timing.Partial {
		s.Timekeeper.Leapt(leapt)
	}
	if youngest != 0 {
		s.Timekeeper.Stamped(youngest)
	}
}

// longestLeap is what a log follows on the clocks' word alone, and so the longest that it may have to be waited for.
func (s *Shard) longestLeap() event.Millis { return millis(s.Cluster.MaxAhead + timing.Lately) }

func (s *Shard) show(t event.Millis) {
	s.shown.offset = max(s.shown.offset, min(t, s.clocksTime())-millis(s.env.Uptime()))
}

// showEvents allows for a sender whose clock is as far ahead as it may be.
func (s *Shard) showEvents(spans []event.Span) {
	var latest event.Millis
	for i := range spans {
		latest = max(latest, spans[i].Latest)
	}
	s.show(latest - millis(s.Cluster.MaxAhead))
}

// heldUntilShown returns t, unless nothing has shown that it is near. A log whose time has not begun has nothing to lose.
func (s *Shard) heldUntilShown(t event.Millis) event.Millis {
	shown := max(s.ledger.Closed(), s.shown.offset+millis(s.env.Uptime()))
	if s.ledger.Closed() == 0 || t-shown <= s.longestLeap() {
		return t
	}
	return shown
}

func (s *Shard) leapUnconfirmed() bool {
	t := s.clocksTime()
	return s.heldUntilShown(t) < t
}

// watchLeap looks for what would confirm a leap: one that is held, or one that the log has followed.
func (s *Shard) watchLeap(beats int) {
	s.keepSeenTime()
	if s.leapInDoubt() {
		s.askSiblings(len(s.view.Local.Shards))
	} else if !s.keepsOwnTime() && int(s.env.Self().Shard) >= s.Cluster.Shards { // an added log
		s.askSiblings(1)
	}
	if s.show(s.ledger.Closed()); !s.leapUnconfirmed() {
		s.shown.heldFor = 0
		return
	}
	if s.shown.heldFor += time.Duration(beats) * timing.Beat; s.shown.heldFor > timing.LeapHold {
		s.show(s.clocksTime())
	} else if s.Synchronised != nil && s.Synchronised() {
		s.show(s.Wall())
	}
	if s.leader != nil {
		s.askSiblings(len(s.view.Local.Shards))
	}
}

// askSiblings asks the other replicas of the region's first logs how far they are, since senders may use only some logs. The twin's are asked anyway.
func (s *Shard) askSiblings(logs int) {
	if s.env.Uptime()-s.shown.askedAt < timing.Heartbeat {
		return
	}
	s.shown.askedAt = s.env.Uptime()
	for other := range event.Shard(logs) {
		for _, node := range s.view.Local.LogNodes(other) {
			if other != s.env.Self().Shard || node != s.env.Self().Node {
				s.env.Send(s.env.Self().Sibling(actor.Log, other).At(node), &shardpb.Knock{DisputedMs: int64(s.disputes.last)})
			}
		}
	}
}

// hearKnock takes the answer of a twin, or of another log of this region.
func (s *Shard) hearKnock(from actor.Addr, answer *shardpb.Knock) {
	if s.replica == nil {
		return
	}
	s.hearDoubt(answer)
	if s.show(event.Millis(answer.ClosedMs)); from.Region == s.env.Self().Region {
		s.hearAgreedTime(from, answer)
		return
	}
	if s.hearTime(from, answer); s.leader != nil {
		s.leader.router.HearDirectly(from.Node)
	}
}
