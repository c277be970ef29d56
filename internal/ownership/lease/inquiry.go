package lease

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// InquiryPatience is how long an Inquiry keeps anyone waiting. It outlasts an election.
const InquiryPatience = timing.Silence

// Inquiry lets an actor's waiters share numbered questions. Each gets the answer to one that left
// after it came, so the answer was true at some moment of its wait, whatever any clock reads.
type Inquiry[A any] struct {
	Env actor.Env
	// While anyone waits, those who come share one question in each Gap. One that has no answer is followed by another after Retry.
	Gap, Retry time.Duration
	// Ask sends a question. late is true if someone has waited for Retry.
	Ask func(seq uint64, late bool)

	seq     uint64
	askedAt time.Duration
	waiting []waiter[A] // oldest first
	timed   bool
}

type waiter[A any] struct {
	after uint64 // the last question that had left
	since time.Duration
	done  func(*A)
}

// Await calls done once: with an answer, or with nil after InquiryPatience.
func (q *Inquiry[A]) Await(done func(*A)) {
	if q.waiting = append(q.waiting, waiter[A]{q.seq, q.Env.Uptime(), done}); len(q.waiting) == 1 {
		q.pursue()
	}
}

// Answer takes the answer to a question, which will also do for those before it.
func (q *Inquiry[A]) Answer(seq uint64, answer *A) {
	if seq <= q.seq {
		q.release(answer, func(w waiter[A]) bool { return w.after < seq })
	}
}

func (q *Inquiry[A]) release(answer *A, due func(waiter[A]) bool) {
	for len(q.waiting) > 0 && due(q.waiting[0]) {
		done := q.waiting[0].done
		q.waiting[0], q.waiting = waiter[A]{}, q.waiting[1:]
		done(answer)
	}
}

func (q *Inquiry[A]) pursue() {
	now := q.Env.Uptime()
	if q.release(nil, func(w waiter[A]) bool { return now-w.since >= InquiryPatience }); len(q.waiting) == 0 {
		return
	}
	if !q.timed {
		q.timed = true
		q.Env.After(q.Gap, func() {
			q.timed = false
			q.pursue()
		})
	}
	if q.waiting[len(q.waiting)-1].after == q.seq || now-q.askedAt >= q.Retry {
		q.seq, q.askedAt = q.seq+1, now
		q.Ask(q.seq, now-q.waiting[0].since >= q.Retry)
	}
}
