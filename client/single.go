package client

import (
	"context"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/gather"
)

// maxRacingReads bounds the single reads that are failing over at once. The others back off, and then join a shared request again.
const maxRacingReads = 512

// singleRead is a read of one cell's latest windows or multiplier.
//
// A race's contexts, timers and goroutines cost many times what the read does. If a delay or a refusal
// made every read race, a busy process would cause the next delay itself, and never catch up.
// So a read with company races only once its node has failed it, and few such reads race at once.
type singleRead[T any] struct {
	cell  Cell
	queue func(*node) *gather.Queue[Cell, portion[T]] // returns nil if the read may not share a request
	alone call[*T]
}

// round is one round of Client.retry.
func (r singleRead[T]) round(ctx context.Context, c *Client, failing time.Duration) (*T, target, error) {
	var early *ticket[T]
	if to, ok := c.firstTrusted(cellRoute(r.cell), failing); ok && to.resting() == nil && ctx.Err() == nil {
		if q := r.queue(to.node); q != nil && q.Crowded() {
			answer := join(to.node, q, r.cell)
			p, overdue := awaitPortion(ctx, to.node, answer, c.cfg.Patience)
			if p.value != nil {
				to.Heard()
				return p.value, to, nil
			}
			if p.err != nil {
				if refusal := to.failed(p.err); refusal.Reason != Unavailable {
					return nil, to, refusal
				}
			}
			if overdue == 0 {
				answer <- p
			}
			early = &ticket[T]{node: to.node, answer: answer, overdue: overdue}
		}
	}
	return r.failOver(ctx, c, failing, early)
}

// awaitPortion waits for as long as a race would before it asked another node. If the portion hasn't come, it returns how long that was.
func awaitPortion[T any](ctx context.Context, n *node, answer chan portion[T], patience time.Duration) (_ portion[T], overdue time.Duration) {
	began := time.Now()
	alarm := time.NewTimer(patience / 3)
	defer alarm.Stop()
	for {
		select {
		case p := <-answer:
			return p, 0
		case <-alarm.C:
		case <-ctx.Done():
		}
		if len(answer) > 0 { // this process was late, and not the node
			return <-answer, 0
		}
		waited := max(time.Since(began), 1)
		left := max(slowHedge, patience) - waited
		if ctx.Err() != nil || left <= 0 || n.Suspect() {
			return portion[T]{}, waited
		}
		n.Doubt()
		alarm.Reset(min(left, n.Overdue+n.Overdue/8)) // by when the probe has an outcome
	}
}

func (r singleRead[T]) failOver(ctx context.Context, c *Client, failing time.Duration, early *ticket[T]) (*T, target, error) {
	if err := c.whyEnded(ctx); err != nil {
		return nil, target{}, err
	}
	defer c.racingReads.Add(-1)
	if c.racingReads.Add(1) > maxRacingReads {
		return nil, target{}, errNoAnswer
	}
	targets, err := c.planRead(cellRoute(r.cell), failing)
	if err != nil {
		return nil, target{}, err
	}
	if early == nil || early.node != targets[0].node { // an answer that waited for a later attempt would age unseen
		return race(ctx, c, targets, 0, r.attempt(nil))
	}
	return resumeRace(ctx, c, targets, 0, early.overdue, r.attempt(early))
}

// attempt returns the read's call of one node. The ticket may be nil.
func (r singleRead[T]) attempt(early *ticket[T]) call[*T] {
	return func(ctx context.Context, n *node) (*T, error) {
		alone := func() (*T, error) { return r.alone(ctx, n) }
		if q := r.queue(n); q != nil {
			return share(ctx, n, q, r.cell, early, alone)
		}
		return alone()
	}
}

// ticket is a read's place in a shared request that has failed, or is still out.
// The first attempt of the race that follows takes it over, so nothing is asked twice.
type ticket[T any] struct {
	node    *node
	answer  chan portion[T]
	overdue time.Duration // how long the request has been out, or zero if it has failed
}

// redeem returns nil unless the ticket is for that node. The ticket may be nil.
func (t *ticket[T]) redeem(n *node) chan portion[T] {
	if t == nil || t.node != n {
		return nil
	}
	return t.answer
}
