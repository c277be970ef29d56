package gateway

import (
	"sync"
	"time"
)

// maxBatch bounds the questions in one call to a peer.
const maxBatch = 4 * maxCells

// batcher lets concurrent requests share calls to one peer. A question leaves
// at once if no call has left within the gap, and otherwise when the gap ends.
// It never joins a call that has already left, so its answer is always found
// after it was asked: that is what keeps multiplier reads in order.
type batcher[Q, A any] struct {
	gap  time.Duration
	call func([]Q) ([]A, error) // returns one answer for each question

	mu       sync.Mutex
	open     *batch[Q, A]
	lastLeft time.Time
}

type batch[Q, A any] struct {
	questions []Q
	askers    []asker[A]
}

type asker[A any] struct {
	questions int
	done      func([]A, error)
}

// ask doesn't block, and calls done once, on another goroutine.
func (b *batcher[Q, A]) ask(questions []Q, done func([]A, error)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil || len(b.open.questions)+len(questions) > maxBatch {
		next := &batch[Q, A]{}
		b.open = next
		time.AfterFunc(b.gap-time.Since(b.lastLeft), func() { b.send(next) })
	}
	b.open.questions = append(b.open.questions, questions...)
	b.open.askers = append(b.open.askers, asker[A]{len(questions), done})
}

func (b *batcher[Q, A]) send(leaving *batch[Q, A]) {
	b.mu.Lock()
	if b.open == leaving {
		b.open = nil
	}
	b.lastLeft = time.Now()
	b.mu.Unlock()

	answers, err := b.call(leaving.questions)
	for _, a := range leaving.askers {
		if err != nil {
			a.done(nil, err)
			continue
		}
		a.done(answers[:a.questions], nil)
		answers = answers[a.questions:]
	}
}
