package clock

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// When all machines step back, either they have gone wrong, or they were wrong and have been put right. To keep the old
// time costs nothing in the one case, and in the other prices a crowd by empty windows. The clocks can't tell which.

// evidence is what the node's logs and gateway have seen of the time.
type evidence struct {
	leapt time.Duration // the longest leap that a log has taken, or been asked to, since an event bore the node's time
	// The time of the youngest event in this period and the last, so that no late one stands alone at the turn.
	senders [2]reading
	period  time.Duration // when this one began
	keptAt  time.Duration // when an event last bore the node's own time; zero if never
	left    reading       // the time before the last correction, which may have been none; zero if we are back at it
}

// Leapt notes that a log's time has leapt forward, as after an outage or on clocks that are ahead.
func (c *Steady) Leapt(by event.Millis) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leapt = max(c.leapt, time.Duration(by)*time.Millisecond)
}

// Stamped notes the time of an event that has just come.
func (c *Steady) Stamped(t event.Millis) {
	now := reading{offset: c.offsetOf(time.UnixMilli(int64(t))), at: c.uptime()}
	c.mu.Lock()
	defer c.mu.Unlock()
	if agree(now.offset, time.Duration(c.offset.Load())) {
		c.keptAt = now.at
		c.leapt = 0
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

// corrects reports whether a step back looks like the end of an error. Senders that side with either time
// decide. Without any, it does if it only undoes a leap that no sender has borne out.
func (e *evidence) corrects(from, to, now time.Duration) bool {
	tolerance := max(agreement, (from-to)/confirmedShare)
	switch senders := e.youngest(now); {
	case senders > to+tolerance:
		return false
	case senders > to-tolerance:
		return true
	}
	return e.leapt > 0 && from-to < e.leapt+agreement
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
