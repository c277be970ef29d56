package watch

import (
	"context"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// stepsPerTake bounds what a follower keeps alive while it waits for its client.
const stepsPerTake = 256

var errFollowerBehind = refusal.Exhausted(streamMemory, "this stream is too far behind to go on without a gap: read faster, or watch a smaller area")

// backlog has the steps that some follower has yet to take. Followers share it, so that together
// they cost no more than the slowest. It is guarded by the hub's lock.
type backlog struct {
	maxBytes int64

	followers []*Follower
	steps     []*packedStep
	first     int // the number of steps[0]
	bytes     int64
}

// Follow opens a stream of one product in an area that skips no step. It must be given a snapshot before its steps are taken.
func (h *Hub) Follow(area *event.Area, product event.Product) *Follower {
	f := newFollower(h, area, product)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.start()
	h.pollProgress()
	f.progress = h.progress
	f.next = h.backlog.first + len(h.backlog.steps)
	h.backlog.followers = append(h.backlog.followers, f)
	return f
}

// Close ends the stream.
func (f *Follower) Close() {
	h := f.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	f.err = context.Canceled
	h.backlog.followers = slices.DeleteFunc(h.backlog.followers, func(other *Follower) bool { return other == f })
	h.backlog.trim()
	h.stopIfIdle()
}

// addToBacklog is called within atOnce.
func (h *Hub) addToBacklog(logged *leasepb.Step, parsed *board.Step) {
	s := pack(logged, parsed)
	s.since = h.warrants.next()
	h.backlog.steps = append(h.backlog.steps, s)
	if h.backlog.bytes += s.memoryBytes(); parsed.Whole {
		h.progress.stepped[logged.Range][parsed.Region] = time.Now()
	}
}

// trim drops the steps that all have taken, and ends the streams that would keep more than maxBytes.
func (b *backlog) trim() {
	needed := b.first + len(b.steps)
	for _, f := range b.followers {
		if f.err == nil {
			needed = min(needed, f.next)
		}
	}
	for ; b.first < needed || b.bytes > b.maxBytes; b.first++ {
		b.bytes -= b.steps[0].memoryBytes()
		b.steps[0] = nil
		b.steps = b.steps[1:]
	}
	for _, f := range b.followers {
		if f.next < b.first && f.err == nil {
			f.fail(errFollowerBehind)
		}
	}
}

// announce follows a run of adds.
func (b *backlog) announce() {
	b.trim()
	for _, f := range b.followers {
		if f.next < b.first+len(b.steps) {
			signal(f.wake)
		}
	}
}

// take returns a follower's next few steps, and wakes it again if more are waiting.
func (h *Hub) take(f *Follower) ([]*packedStep, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if f.err != nil {
		return nil, f.err
	}
	waiting := h.backlog.steps[f.next-h.backlog.first:]
	if len(waiting) > stepsPerTake {
		waiting = waiting[:stepsPerTake]
		signal(f.wake)
	}
	f.next += len(waiting)
	return slices.Clone(waiting), nil
}
