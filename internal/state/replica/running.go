package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// maxTrail is how far the present may be behind the foremost log. A range is not served while that is further ahead of the clock.
const maxTrail = timing.Ahead

// sliceEvents is how many events are counted before readers get a chance at the lock.
const sliceEvents = 2048

// running is one load of a range. The actor changes it, readers and the
// checkpoint writer use it from their own goroutines, and one lock covers the
// windows, the prices and the positions, so that each is true of the others.
type running struct {
	id       event.Range
	region   event.Region
	cluster  *settings.Cluster
	origin   checkpoint.Load
	loadedAt time.Duration

	// The actor's alone.
	unheard  []bool // shards that have delivered nothing since the load
	meter    *digest.Meter
	progress progress
	paused   bool // unfollowed until a checkpoint frees its unsaved events
	ratedAt  time.Duration

	// feeding is held, outside mu, while the windows may be ahead of the positions.
	// That is no harm to a read, but a checkpoint would have events counted twice.
	feeding sync.Mutex

	// Written only by the actor, which may therefore read them without the lock.
	mu        sync.Mutex
	at        checkpoint.Positions
	floors    []feed.Position  // by shard, as far as any is known: the times up to which an added log has no event
	integrity []feed.Integrity // by shard
	tentative []bool           // by shard: where it stands rests on Dated frames alone
	pricesAt  feed.Position    // see notePrices
	mustSave  bool             // the node needs the memory of its unsaved events
	serving   atomic.Bool      // from when it is first level
	retired   bool             // it has moved away, and serves only a little longer
	applied   uint64           // events since ratedAt
	eventRate float64
	reads     uint64 // windows and multipliers answered, by which the planner weighs it

	// Guarded by mu.
	windows *window.Range
	prices  Prices
	waiters []waiter
	stopped bool // the windows are closed
}

type waiter struct {
	min  event.Millis
	wake chan struct{}
}

// marks returns the least closed times of this region's logs, and of the twin's.
func (r *running) marks() (own, twin event.Millis) {
	own, twin = r.at[0].Closed, r.at[0].TwinClosed
	for s, at := range r.at {
		at.Closed, at.TwinClosed = r.floored(s, at.Closed, at.TwinClosed)
		own, twin = min(own, at.Closed), min(twin, at.TwinClosed)
	}
	return own, twin
}

func (r *running) isTentative() bool { return slices.Contains(r.tentative, true) }

// followsDormant reports whether the range has last read some log in a life that is dormant or refused. Other disks may yet be
// admitted in that life's place, and their log would not go on from the range. A checkpoint would replace the only ones that it does go on from.
func (r *running) followsDormant() bool {
	return slices.ContainsFunc(r.integrity, func(log feed.Integrity) bool { return log.Unconfirmed })
}

func (r *running) leastMark() event.Millis { return min(r.marks()) }

// reached is how far the range has read. What it can vouch for may be less: see watermarks.
func (r *running) reached(region event.Region) (w Watermarks) {
	w[region], w[region.Twin()] = r.marks()
	return w
}

// newest returns the closed time of the shard that is furthest ahead.
func (r *running) newest() (closed event.Millis) {
	for _, at := range r.at {
		closed = max(closed, at.Closed)
	}
	return closed
}

func (r *running) apply(frame *feed.Frame, part *feed.Part) {
	r.feeding.Lock()
	defer r.feeding.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(frame.Shard, frame.Through.Closed)
	r.countInSlices(part.Events)
	r.windows.ApplyRepeats(part.Repeats)
	for _, step := range part.Steps {
		r.prices.Apply(step)
	}
	r.prices.Hear(part.Notices)
	r.follow(frame, part.Astray, part.Skipped)
	r.notePrices(frame, part)
	r.applied += uint64(part.Len())
	if len(r.waiters) > 0 {
		r.wake(r.watermark())
	}
}

// countInSlices applies events, and lets go of the lock between slices of them.
func (r *running) countInSlices(events [][]event.Event) {
	if count(events) <= sliceEvents {
		r.windows.Apply(events...)
		return
	}
	held := 0
	for _, run := range events {
		for slice := range slices.Chunk(run, sliceEvents) {
			if held += len(slice); held > sliceEvents {
				r.mu.Unlock()
				held = len(slice)
				r.mu.Lock()
			}
			r.windows.Apply(slice)
		}
	}
}

func count(events [][]event.Event) (n int) {
	for _, run := range events {
		n += len(run)
	}
	return n
}

// advance moves the present, which can't come back. So no clock alone moves it: it is the time of the log that dates
// the range's prices, unless that has stalled. A range that lags goes by the logs' heads, as reading far from the present is slow.
// The events of that shard up to arriving are about to be counted.
func (r *running) advance(shard event.Shard, arriving event.Millis) {
	closed, leases := max(r.newest(), arriving), r.leaseShard()
	present := max(r.at[leases].Closed, r.progress.leaseHead)
	if shard == leases {
		present = max(present, arriving)
	}
	if foremost := max(closed, r.progress.head); foremost-present > maxTrail {
		// Memory doesn't reach as far as maxTrail, so the present comes closer where the clock agrees with the foremost log.
		present = max(present, foremost-maxTrail, min(foremost, r.progress.clock)-timing.Late)
	}
	current := r.cluster.Current()
	if r.windows.SetSignals(current.Signals); r.unheard == nil {
		r.windows.SetHistory(event.Second(current.History / time.Second))
	}
	r.windows.Advance(present.Second(), closed.Second())
}

func (r *running) wake(mark event.Millis) {
	r.waiters = slices.DeleteFunc(r.waiters, func(w waiter) bool {
		if w.min <= mark {
			close(w.wake)
		}
		return w.min <= mark
	})
}

// stop frees the range. A cut or a disk read in progress may still finish.
func (r *running) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopped = true
	r.wake(endOfTime)
	r.windows.Close()
}
