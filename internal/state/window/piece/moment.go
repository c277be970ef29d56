package piece

import "github.com/twinsurge/twinsurge/internal/event"

// Moment is a ping's time and what it says, in the order in which pings overrule
// each other: twice its Unix milliseconds, and one more if the driver is busy.
type Moment int64

const momentsPerSecond = 2000

// Start returns the first Moment of a second.
func Start(s event.Second) Moment { return Moment(s) * momentsPerSecond }

// MomentOf returns the Moment of a ping so many milliseconds into a second.
func MomentOf(s event.Second, ms uint64, busy bool) Moment {
	m := Start(s) + Moment(2*ms)
	if busy {
		m++
	}
	return m
}

// Second returns the second that m falls in.
func (m Moment) Second() event.Second { return event.Second(uint64(m) / momentsPerSecond) }

// Busy reports whether the ping says that its driver is.
func (m Moment) Busy() bool { return m&1 != 0 }
