package clock

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// When all machines step back, either they have gone wrong, or they were wrong and have been put right. To keep the old
// time costs nothing in the one case, and in the other prices a crowd by empty windows. The clocks can't tell which.

// evidence is what the node's logs and gateway have seen of the time.
type evidence struct {
	leapt   time.Duration // the longest leap that a log has taken, or been asked to
	senders reading       // the time of the youngest event that came lately; zero if there was none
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
	if now.offset > c.senders.offset || now.at-c.senders.at > remembered {
		c.senders = now
	}
}

// corrects reports whether a step back looks like the end of an error. Senders that side with either time
// decide. Without any, it does if it only undoes a leap.
func (e *evidence) corrects(from, to, now time.Duration) bool {
	if now-e.senders.at <= 2*remembered {
		switch {
		case e.senders.offset > to+(from-to)/2:
			return false
		case e.senders.offset > to-max(agreement, (from-to)/confirmedShare):
			return true
		}
	}
	return e.leapt > 0 && from-to < e.leapt+agreement
}
