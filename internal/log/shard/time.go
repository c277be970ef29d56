package shard

import (
	"maps"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Commit time never goes back, so clocks that are behind cost a stall that heals, and clocks that are
// ahead cost as long as they were ahead by. The group outvotes one of those. Against most of a region's:
//
//  1. A log doesn't follow its clocks past the twin's. One that has just started asks before it commits.
//  2. A log that ran ahead all the same, as it can in a cut, takes no events and lets nobody publish.
//  3. A log merges no entry from its own future. So the twin stays sound, and a rebuild from it is a cure.
//
// Against the clocks of both regions there is leap.go.

// clockSlack is how far past the twin's clocks ours may be. It covers timing.Skew and the age of an answer.
const clockSlack = timing.Partial

// agreementLasts is until the next answer is overdue.
const agreementLasts = timing.Housekeeping + timing.Failover

// twinClock is what a replica knows of the time of day in the other region. Its times are less Uptime.
type twinClock struct {
	readings            map[string]clockReading // by node
	firstAsked, askedAt time.Duration
	heardAt             time.Duration
	lastFreeAt          time.Duration // when the log was last not heldFarBack
	congestedUntil      time.Duration // set by a slow answer, and cleared by a quick one
	agreed              event.Millis  // our own time when the twin last agreed with it; zero if it never has
	fellows             fellowTimes
}

type clockReading struct {
	offset  event.Millis
	askedAt time.Duration
	at      time.Duration
	objects bool // it was far behind what our clocks had said before it was read
}

// lasts returns how long the readings count after the last. An objection does for long, so that a link that
// flaps doesn't let through what the twin has contradicted. An agreement does only until the next is overdue:
// Uptime may be slow or stand still, and would in the end turn it against clocks that are right.
func (c *twinClock) lasts() time.Duration {
	if c.objects() {
		return timing.Lately
	}
	return agreementLasts
}

func (c *twinClock) objects() bool {
	objections := 0
	for _, r := range c.readings {
		if r.objects {
			objections++
		}
	}
	return 2*objections >= len(c.readings)
}

// silent reports whether the twin's time rests on nodes that have stopped answering, and none that still answers objects.
func (c *twinClock) silent(now time.Duration) bool {
	old := 0
	for _, r := range c.readings {
		if now-r.at > timing.Silence {
			old++
		} else if r.objects {
			return false
		}
	}
	return 2*old >= len(c.readings)
}

// twinTime returns a time that most of the twin's clocks have reached.
func (s *Shard) twinTime() (_ event.Millis, known bool) {
	return s.twinClock.timeAskedAfter(0, s.env.Uptime())
}

// timeAskedAfter is twinTime by the answers to the questions that left after an Uptime.
func (c *twinClock) timeAskedAfter(since, now time.Duration) (_ event.Millis, known bool) {
	offsets := make([]event.Millis, 0, 8)
	for _, r := range c.readings {
		if r.askedAt > since {
			offsets = append(offsets, r.offset)
		}
	}
	if len(offsets) == 0 {
		return 0, false
	}
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2] + millis(now), true
}

// ownTime returns the time by this region's clocks. If two are left and one is far behind the log,
// the log sides with the other, but follows it in no leap.
func (s *Shard) ownTime() event.Millis {
	own := s.group.Time()
	if s.ledger.Closed()-own <= timing.Ahead {
		return own
	}
	if half := s.group.TimeOfHalf(); half-s.ledger.Closed() <= millis(timing.Stuck) {
		return half
	}
	return own
}

// clocksTime returns the time by the clocks of both regions.
func (s *Shard) clocksTime() event.Millis { return s.heldByTwin(s.ownTime()) }

// now returns the time to commit by.
func (s *Shard) now() event.Millis { return s.heldUntilShown(s.clocksTime()) }

// heldByTwin returns the twin's time if that contradicts own, unless we have
// kept one that it agreed with: then its own clocks may be what is wrong.
// That time is carried on by Uptime, which may run slow, so own need only be near it.
func (s *Shard) heldByTwin(own event.Millis) event.Millis {
	if twin, known := s.twinTime(); known && own > twin+clockSlack && farAhead(own, s.agreedTime()) {
		return max(twin, s.agreedTime())
	}
	return own
}

// goesByUptime reports whether the log is held to a time that neither region's clocks tell.
func (s *Shard) goesByUptime() bool {
	twin, _ := s.twinTime()
	own := s.ownTime()
	held := s.heldByTwin(own)
	return held < own && farAhead(held, twin)
}

// timeHeldBack reports whether the log has yet to follow clocks that may be right: their leap has not stood, or it is past the time
// at which a twin that is now silent last agreed. That reading is older than it seems if this machine has been paused since.
func (s *Shard) timeHeldBack() bool {
	c, own := &s.twinClock, s.ownTime()
	return s.group.TimeHeldBack() || s.heldByTwin(own) < own && !c.objects() && c.silent(s.env.Uptime())
}

// heldFarBack reports whether the twin holds the log seconds behind its own clocks, rightly or not.
func (s *Shard) heldFarBack() bool { return s.ownTime()-s.clocksTime() > timing.Partial }

// awaitsTwinTime reports whether the next entry would leap, and the twin has not had its time to object.
func (l *leader) awaitsTwinTime() bool {
	c := &l.twinClock
	return len(c.readings) == 0 && l.env.Uptime()-c.firstAsked < timing.Failover && l.group.Time() > l.tip.Closed()+clockSlack
}

// aheadBy returns how far the log is past the time of day in both regions, or zero if it is not far.
// An old answer of the twin's doesn't vouch for it: those clocks may have been put right since.
func (s *Shard) aheadBy() event.Millis {
	now := s.now()
	if s.ledger.Closed()-now > timing.Ahead {
		now = max(now, s.heldByTwin(s.group.TimeOfHalf())) // it takes most of the clocks to say so
	}
	if twin, _ := s.twinTime(); s.env.Uptime()-s.twinClock.heardAt < timing.Failover {
		now = max(now, twin)
	}
	return beyondDoubt(s.ledger.Closed() - now)
}

func beyondDoubt(lead event.Millis) event.Millis {
	if lead <= timing.Ahead {
		return 0
	}
	return lead
}

// watchTwinTime asks the twin's replicas for the time: often while it is unknown or differs from ours, or our voters' clocks differ.
func (s *Shard) watchTwinTime() {
	c, now, own := &s.twinClock, s.env.Uptime(), s.ownTime()
	if now-c.heardAt > c.lasts() {
		clear(c.readings)
	}
	twin, known := s.twinTime()
	if known && own <= twin+clockSlack {
		c.agreed = own - millis(now)
	}
	if !s.heldFarBack() {
		c.lastFreeAt = now
	} else {
		s.askAgreedTime()
	}
	every := timing.Heartbeat
	dissent := s.leader != nil && s.leader.dissent.since != 0
	if known && max(own-twin, twin-own) <= clockSlack && !s.leapUnconfirmed() && !s.leapInDoubt() && !dissent {
		every = timing.Housekeeping
	} else if now < c.congestedUntil {
		every = timing.Report // more questions would only make the answers slower
	}
	if jumpedAt, jumped := s.group.ClockJumped(); jumped && s.twinSawNoPause(jumpedAt) {
		s.group.DismissJump()
	} else if jumped {
		every = timing.Beat
	}
	if c.askedAt != 0 && now-c.askedAt < every {
		return
	}
	for _, node := range s.twinReplicas() {
		if c.askedAt == 0 {
			c.firstAsked = now
		}
		c.askedAt = now
		s.env.Send(s.twinAt(node), &shardpb.Knock{AskedAt: int64(now), AskedMs: int64(own)})
	}
}

// twinSawNoPause reports whether most of the twin's replicas, asked after an Uptime, tell about the time of this log's last entry.
// A jump of this machine's clock was then only a step. A clock that is wrong would have to be so by just the length of the pause.
func (s *Shard) twinSawNoPause(since time.Duration) bool {
	agreeing := 0
	for _, r := range s.twinClock.readings {
		if off := r.offset + millis(r.at) - s.ledger.Closed(); r.askedAt > since && max(off, -off) < millis(timing.Stuck) {
			agreeing++
		}
	}
	return 2*agreeing > len(s.twinReplicas())
}

// tellTime puts this node's time in the answer to a knock that asks for it. A clock that is behind
// its own log may have gone back, and has no say: it would keep a sound twin from starting.
// So would the node's own time after its machine was paused, until it has followed the machine's.
func (s *Shard) tellTime(knock, answer *shardpb.Knock) {
	if now := max(s.env.Now(), s.Wall()); knock.AskedAt != 0 && s.replica != nil && now >= s.ledger.Closed()-clockSlack {
		answer.AskedAt, answer.AskedMs, answer.ClockMs = knock.AskedAt, knock.AskedMs, int64(now)
	}
}

// hearTime passes over a slow answer, which would make the twin's clock look behind.
func (s *Shard) hearTime(from actor.Addr, answer *shardpb.Knock) {
	now := s.env.Uptime()
	took := now - time.Duration(answer.AskedAt)
	if s.replica == nil || answer.ClockMs == 0 || took < 0 {
		return
	}
	if took > timing.Silence {
		s.twinClock.congestedUntil = now + timing.Failover
		return
	}
	readings := s.twinClock.readings
	s.twinClock.heardAt, s.twinClock.congestedUntil = now, 0
	readings[from.Node] = clockReading{event.Millis(answer.ClockMs) - millis(now), time.Duration(answer.AskedAt), now, event.Millis(answer.AskedMs-answer.ClockMs) > clockSlack}
	maps.DeleteFunc(readings, func(_ string, r clockReading) bool {
		return now-r.at > timing.Gone || !r.objects && now-r.at > agreementLasts
	})
}

func (s *Shard) describeTime(status *apiv1.ShardStatus) {
	status.TimeAheadMs = int64(s.aheadBy())
	status.ClocksAheadMs = int64(beyondDoubt(s.ownTime() - s.now()))
	status.LeapUnconfirmed = s.leapUnconfirmed()
	status.TopTerm = uint32(s.ledger.Ownership().Top())
	if l := s.leader; l != nil {
		status.TwinAheadMs = int64(beyondDoubt(l.merger.Received() - max(l.tip.Closed(), s.now())))
		status.EventsAhead = status.TimeAheadMs > 0 && l.history.VolumeAfter(max(l.shipper.Acked(), l.ledger.TwinSaw())).Weight > 0
	}
}
