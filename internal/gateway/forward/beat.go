package forward

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// The gateway does for plain clients what the Go client does for itself: it holds their writes until the
// next beat of the time of day. Each log then commits once for all of them, and each leader wakes once.
// See journal/plain-clients.md.

const (
	// A node that has had crowdSize writes at once within crowdMemory holds each for a whole beat. Fewer wait
	// for a half beat, which is about how often a log commits anyway, and one that is alone doesn't wait.
	crowdSize   = 16
	crowdMemory = 2 * timing.Beat

	// From plentyOfEvents for one node, the saving is small beside the events' own cost, and a half beat will do.
	plentyOfEvents = 3000
	// burstLinger lets Go clients' requests for one leader share a call. They all come just after a beat.
	burstLinger = time.Millisecond
)

// pace says when a request's parcels may leave.
type pace int

const (
	atOnce pace = iota
	withBurst
	onHalfBeat
	onBeat
)

// writers counts the requests that a node is storing.
type writers struct {
	storing   atomic.Int64
	crowdedAt atomic.Pointer[time.Time]
}

// Enter counts one more until Leave. A request that its sender has gathered waits for no beat.
func (w *writers) Enter(gathered bool, now time.Time) pace {
	storing := w.storing.Add(1)
	if storing >= crowdSize {
		w.crowdedAt.Store(&now)
	}
	at := w.crowdedAt.Load()
	switch crowded := at != nil && now.Sub(*at) < crowdMemory; {
	case storing == 1 && !crowded:
		return atOnce
	case gathered:
		return withBurst
	case crowded:
		return onBeat
	}
	return onHalfBeat
}

// Leave ends a request that Enter has counted.
func (w *writers) Leave() { w.storing.Add(-1) }

// outbox holds the parcels for one node. They all leave when the first is due, or when they fill a call.
type outbox struct {
	// deliver doesn't block, and ends each parcel.
	deliver func([]parcel)

	mu      sync.Mutex
	parcels []parcel
	events  int
	due     time.Time
	timer   *time.Timer
}

// post doesn't block.
func (o *outbox) post(one parcel, p pace, now time.Time) {
	if one.bytes() > maxSharedBytes {
		o.deliver([]parcel{one})
	} else if o.hold(one, p, now) {
		o.flush()
	}
}

// hold reports whether the parcels are due already.
func (o *outbox) hold(one parcel, p pace, now time.Time) (due bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.parcels = append(o.parcels, one)
	o.events += one.events()
	wait := burstLinger
	switch {
	case p == atOnce || len(o.parcels) >= MaxSharers:
		return true
	case p == onHalfBeat || p == onBeat && o.events >= plentyOfEvents:
		wait = untilMultiple(now, timing.Beat/2)
	case p == onBeat:
		wait = untilMultiple(now, timing.Beat)
	}
	if len(o.parcels) > 1 && o.due.Sub(now) <= wait+burstLinger {
		return false
	}
	o.due = now.Add(wait)
	if o.timer == nil {
		o.timer = time.AfterFunc(wait, o.flush)
	} else {
		o.timer.Reset(wait)
	}
	return false
}

func (o *outbox) flush() {
	o.mu.Lock()
	parcels := o.parcels
	o.parcels, o.events = nil, 0
	if o.timer != nil {
		o.timer.Stop()
	}
	o.mu.Unlock()
	for len(parcels) > 0 { // others may have come since the call was found full
		n := min(len(parcels), MaxSharers)
		o.deliver(parcels[:n:n])
		parcels = parcels[n:]
	}
}

func untilMultiple(now time.Time, period time.Duration) time.Duration {
	return period - time.Duration(now.UnixNano())%period
}
