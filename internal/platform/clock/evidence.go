package clock

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// When all machines step back, either they have gone wrong, or they were wrong and have been put right. The clocks can't tell which.
// A node that keeps the old time calls its prices partial. One that follows is behind its logs, and serves nothing.

// evidence is what the node's logs and gateway have seen of the time.
type evidence struct {
	logged event.Millis // the latest commit time of any log here
	// The time of the youngest event in this period and the last, so that no late one stands alone at the turn.
	senders [2]reading
	period  time.Duration // when this one began
	keptAt  time.Duration // when an event last bore the node's own time; zero if never
	left    reading       // the time before the last correction, which may have been none; zero if we are back at it
}

// Logged notes a commit time that a log has reached.
func (c *Steady) Logged(t event.Millis) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.logged = max(c.logged, t)
}

// Stamped notes the time of an event that has just come.
func (c *Steady) Stamped(t event.Millis) {
	now := reading{offset: c.offsetOf(time.UnixMilli(int64(t))), at: c.uptime()}
	c.mu.Lock()
	defer c.mu.Unlock()
	if agree(now.offset, time.Duration(c.offset.Load())) {
		c.keptAt = now.at
	}
	if now.at-c.period > remembered {
		c.senders, c.period = [2]reading{now, c.senders[0]}, now.at
	} else if now.offset > c.senders[0].offset {
		c.senders[0] = now
	}
}

// youngest returns the time of the youngest event that came lately, or zero.
func (e *evidence) youngest(now time.Duration) (offset time.Duration) {
	for _, r := range e.senders {
		if now-r.at <= 2*remembered {
			offset = max(offset, r.offset)
		}
	}
	return offset
}

// corrects reports whether a step back is to be followed at once: if the youngest events bear the new time,
// or if none is later and no log has passed that time, as while a leap is held. To follow then costs nothing.
func (e *evidence) corrects(from, to, now time.Duration) bool {
	tolerance := max(agreement, (from-to)/confirmedShare)
	switch senders := e.youngest(now); {
	case senders > to+tolerance:
		return false
	case senders > to-tolerance:
		return true
	}
	return e.logged != 0 && int64(e.logged) < (to+now+agreement).Milliseconds()
}

// refutes reports whether senders go on bearing the very time that a step forward would leave, and none bears the new one.
// After a true pause their backlog passes through that time only once.
func (e *evidence) refutes(from, to, now time.Duration) bool {
	return e.keptAt != 0 && now-e.keptAt < remembered && e.youngest(now) < from+(to-from)/2
}

// mayReturn reports whether we would still keep the time that we have left, but for the evidence, which can mislead.
func (e *evidence) mayReturn(now time.Duration) bool {
	return e.left != reading{} && now-e.left.at <= patience
}
