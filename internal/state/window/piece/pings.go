package piece

import (
	"math/bits"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Ping is a driver's word on whether it is free.
type Ping struct {
	Actor uint64
	Moment
}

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

// pingWidth returns the bits that a Moment takes in a record.
func pingWidth(seconds []Second) uint {
	return uint(bits.Len64(uint64(Start(seconds[len(seconds)-1].At-seconds[0].At) + momentsPerSecond - 1)))
}

func (w *Writer) writePings(r *Record) {
	w.record.number(uint64(len(r.Pings)))
	start, width := Start(r.Seconds[0].At), pingWidth(r.Seconds)
	for _, p := range r.Pings {
		w.record.put(p.Actor-w.packing.LeastPinger, w.packing.PingerBits)
		w.record.put(uint64(p.Moment-start), width)
	}
}

func (r *Reader) readPings(bits *bitReader, into *Record) {
	start, width := Start(into.Seconds[0].At), pingWidth(into.Seconds)
	for range bits.length(r.unread) {
		r.topUp(bits, into)
		p := Ping{r.packing.LeastPinger + bits.take(r.packing.PingerBits), start + Moment(bits.take(width))}
		if bits.bad = bits.bad || p.Second() > into.Seconds[len(into.Seconds)-1].At; bits.bad {
			return
		}
		into.Pings = append(into.Pings, p)
	}
}
