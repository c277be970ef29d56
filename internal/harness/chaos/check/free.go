package check

import "time"

// freeDrivers bounds a cell's for an end that is somewhere from firstEnd to lastEnd. A driver is
// surely free if a ping that must be held says so, and none that may be held overrules it.
func (c *cellLedger) freeDrivers(v vantage, firstEnd, lastEnd int64, life time.Duration) bounds[int64] {
	lifeMS := life.Milliseconds()
	return bounds[int64]{
		later(c.lastPings(driverKind, lastEnd-lifeMS, firstEnd, v.must), c.lastPings(busyKind, firstEnd-lifeMS, lastEnd, v.may)),
		later(c.lastPings(driverKind, firstEnd-lifeMS, lastEnd, v.may), c.lastPings(busyKind, firstEnd-lifeMS, firstEnd, v.must)),
	}
}

// lastPings returns the time of each driver's latest chosen ping of one kind in [from, to).
func (c *cellLedger) lastPings(kind int, from, to int64, chosen func(*event) bool) map[uint32]int64 {
	last := map[uint32]int64{}
	for at := from / minuteMS; at <= to/minuteMS; at++ {
		for i := 0; c.minutes[at] != nil && i < len(c.minutes[at].events); i++ {
			if e := &c.minutes[at].events[i]; e.kind == kind && from <= e.timeMS && e.timeMS < to && chosen(e) {
				last[e.actor] = max(last[e.actor], e.timeMS)
			}
		}
	}
	return last
}

func later(available, busy map[uint32]int64) (drivers int64) {
	for driver, at := range available {
		if at > busy[driver] {
			drivers++
		}
	}
	return drivers
}
