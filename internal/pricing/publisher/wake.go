package publisher

import (
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A node that its host has stopped for a second still holds its leases when it wakes, and finds
// reads waiting. Its prices are partial until it has pulled, and a moving one until its next step.
// Both are a moment away, so such reads are told to try again, as in a handover.

var errWaking = refusal.New(refusal.Elsewhere, "this node has been stalled, and has yet to catch up with the log")

// stall is a time in which the Publisher missed ticks, in Uptime.
type stall struct{ from, to time.Duration }

// stalls is written at each tick, and may be read from any goroutine.
type stalls struct {
	ticked atomic.Int64 // the Uptime of the last tick
	last   atomic.Pointer[stall]
}

// tick reports whether a tick ends a stall.
func (s *stalls) tick(now time.Duration) (stalled bool) {
	open, stalled := s.unended(now)
	if stalled {
		s.last.Store(&open)
	}
	s.ticked.Store(int64(now))
	return stalled
}

// unended returns the stall that no tick has ended yet. A read may run before the overdue tick does.
func (s *stalls) unended(now time.Duration) (_ stall, found bool) {
	ticked := time.Duration(s.ticked.Load())
	return stall{ticked, now}, now-ticked > span(board.Tick)+lateBy
}

// explain reports whether a price of that age was fresh when a stall began that has only just ended.
// A price that was old already, as in a cut, is not worth a wait. No wait outlasts what a failover may take.
func (s *stalls) explain(age, now time.Duration) bool {
	latest, found := s.unended(now)
	if last := s.last.Load(); !found && last != nil {
		latest, found = *last, now-last.to < timing.Silence
	}
	since := now - latest.from
	return found && since < timing.Failover-span(timing.Lagging) && age-since < span(nearlyPartial)
}

// nearlyPartial is the age from which a price may be partial by the time that it reaches its reader.
const nearlyPartial = timing.Partial - timing.Lagging

// agedByStall reports whether a price with that watermark should wait until the node has caught up.
func (p *Publisher) agedByStall(watermark, now event.Millis) bool {
	return now-watermark >= nearlyPartial && p.stalls.explain(span(now-watermark), p.env.Uptime())
}
