package shard

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// doubtedFor is for how many times its own length a leap stays in doubt after the last event that
// disputed it. Nothing would ever confirm a true outage to an idle cluster.
const doubtedFor = 60

// unseenTime tracks commit time that no running clock has seen pass. A log that follows such a leap has either been
// down, or has clocks that are ahead and so windows that lack the latest events. Until the senders have said which,
// holders keep their multipliers' watermarks before the leap. Every entry and grant carries the leap meanwhile.
type unseenTime struct {
	leap   *leasepb.Leap // nil if there is none; replaced, never changed
	offset event.Millis  // the latest commit time, less Uptime

	foundHeld event.Millis // the last commit time of the leader before, if its watermark left the leap out

	// lead is how many more events bear the new time than the old: in the period since countedFrom, and in the one before.
	lead        [2]int
	countedFrom time.Duration
	full        bool // a whole period has been counted, so no one sender is ahead just for being first
}

// unseenSoFar is where a new leader takes the doubt over.
func (s *Shard) unseenSoFar(now time.Duration) unseenTime {
	u := unseenTime{leap: s.ledger.Leap(), offset: s.ledger.Closed() - millis(s.lastSeen), countedFrom: now}
	if u.leap != nil && s.ledger.WatermarkBound() < s.ledger.Closed() {
		u.foundHeld = s.ledger.Closed()
	} else if u.leap != nil { // the hold is over
		s.disputes.begin(u.leap)
	}
	return u
}

// advance takes the commit time of the next entry.
func (u *unseenTime) advance(last, commit event.Millis, now time.Duration) {
	if by := commit - (u.offset + millis(now)); by > timing.Partial && last != 0 {
		leap := &leasepb.Leap{FromMs: int64(last), ToMs: int64(commit), ByMs: int64(by)}
		if u.leap != nil {
			leap.FromMs = u.leap.FromMs
			leap.ByMs += u.leap.ByMs
		}
		*u = unseenTime{leap: leap, countedFrom: now}
	}
	u.offset = commit - millis(now)
	if now-u.countedFrom >= timing.Report {
		u.lead = [2]int{0, u.lead[0]}
		u.countedFrom = now
		u.full = true
	}
	if u.full && u.lead[0]+u.lead[1] > 0 {
		u.leap = nil
	}
}

// lapse ends a doubt that no event has disputed for long. Senders that are always later than half of
// the leap look just like senders that contradict it, so they keep it in doubt until timely ones come.
func (u *unseenTime) lapse(d *disputes, commit event.Millis) {
	if u.leap != nil && !d.missed(u) && !d.hold(u.leap, commit) && d.quietFor(u.leap, commit) >= doubtedFor*event.Millis(u.leap.ByMs) {
		u.leap = nil
	}
}

// hearEvents counts each event for whichever time is nearer to its own: the log's, or what that would be without the leap.
func (u *unseenTime) hearEvents(spans []event.Span, now time.Duration) (disputedAt event.Millis) {
	if u.leap == nil {
		return 0
	}
	for i := range spans {
		switch s := &spans[i]; {
		case ledger.IsReservation(s):
		case !ledger.Disputes(s, u.leap, u.offset+millis(now)):
			u.lead[0] += int(s.Count)
		default:
			u.lead[0] -= int(s.Count)
			disputedAt = u.offset + millis(now)
		}
	}
	return disputedAt
}

// hearReplica takes the seenTime of any replica, of any log of either region.
func (u *unseenTime) hearReplica(seen event.Millis, now time.Duration) {
	if u.offset+millis(now)-seen <= timing.Partial {
		u.leap = nil
	}
}

// noteLeap puts the leap that is in doubt, if any, in an entry.
func (l *leader) noteLeap(p *proposal, now time.Duration) {
	before := l.unseen.leap
	if before != nil { // seenTime is behind it, and can't tell a further leap from catching up
		l.unseen.offset = max(l.unseen.offset, l.shown.reached)
	}
	l.unseen.advance(l.tip.Closed(), event.Millis(p.Closed), now)
	if l.shown.inherited != nil {
		l.unseen.leap, l.shown.inherited = l.shown.inherited, nil
	} else if l.unseen.leap != nil && l.unseen.leap != before {
		l.disputes.begin(l.unseen.leap)
	}
	l.unseen.hearReplica(l.seenTime(), now)
	l.inferDisputes(event.Millis(p.Closed), now)
	l.unseen.lapse(&l.disputes, event.Millis(p.Closed))
	if l.unseen.leap != nil && l.OneClock != nil && l.OneClock() {
		l.unseen.leap = nil
		p.LeapTrusted = true
	}
	if p.Leap = l.unseen.leap; p.Leap != nil && p.Leap != before {
		l.env.Logger().Info("the log's time has leapt; answers are partial until the other region or most events bear the new time", "by_ms", p.Leap.ByMs)
	}
}

// seenTime returns the last commit time that was not in doubt, carried on by Uptime.
func (s *Shard) seenTime() event.Millis { return s.shown.seen + millis(s.env.Uptime()) }

// keepSeenTime doesn't follow a log that falls behind, so that its catching up is no leap. The clock keeps a fast Uptime from adding up.
func (s *Shard) keepSeenTime() {
	seen := min(s.seenTime(), s.env.Now())
	if leap := s.ledger.Leap(); leap != nil {
		seen = s.shown.unseen.keepBehind(seen, s.env.Now(), leap)
		s.shown.inherited = nil
		s.recallDispute(leap)
	} else if s.shown.inherited == nil && !s.leapInDoubt() {
		seen = max(seen, s.ledger.Closed())
	}
	uptime := millis(s.env.Uptime())
	s.shown.seen = seen - uptime
	s.shown.reached = min(max(s.shown.reached+uptime, s.ledger.Closed()), s.env.Now()) - uptime
}

// shortfall is how far a replica's seenTime was behind its clock when it learned of a leap.
type shortfall struct {
	by     event.Millis
	leapTo int64
}

// keepBehind returns seen, less what a fast Uptime has gained on the clock. Otherwise that gain would
// in the end confirm a short leap. A sudden gain is kept, since it is a clock that has been put right.
func (f *shortfall) keepBehind(seen, clock event.Millis, leap *leasepb.Leap) event.Millis {
	if behind := clock - seen; f.leapTo != leap.ToMs || f.by-behind > timing.Partial/2 {
		*f = shortfall{behind, leap.ToMs}
	}
	return min(seen, clock-f.by)
}

// leapInDoubt reports whether this replica leads a log that has followed a leap which nothing has confirmed.
func (s *Shard) leapInDoubt() bool { return s.leader != nil && s.leader.unseen.leap != nil }

// keepsOwnTime is false while a log is being founded or refilled. It has then seen no time pass, and inherits the other logs' doubt.
func (s *Shard) keepsOwnTime() bool { return s.ledger.Open() && s.ledger.Closed() != 0 }

// tellDoubt fills in the answer to a knock. A restore's order has confirmed the leap before it, which its rebuild then ends.
func (s *Shard) tellDoubt(answer *shardpb.Knock) {
	if !s.keepsOwnTime() {
		return
	}
	answer.SeenMs = int64(s.seenTime())
	if leap := s.ledger.Leap(); event.Millis(leap.GetToMs()) > s.ledger.Ownership().RestoredAt() {
		answer.Leap = leap
	}
	answer.DisputedMs = int64(s.disputes.last)
}

// hearDoubt takes such an answer.
func (s *Shard) hearDoubt(answer *shardpb.Knock) {
	if answer.Leap != nil && !s.keepsOwnTime() {
		s.shown.inherited, s.shown.seen = answer.Leap, 0
	} else if s.env.Now()-event.Millis(answer.SeenMs) <= timing.Partial {
		s.shown.inherited = nil
	}
	if s.leapInDoubt() {
		s.leader.unseen.hearReplica(event.Millis(answer.SeenMs), s.env.Uptime())
	}
}
