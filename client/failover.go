package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond
	// slowHedge is how long a node that is alive may sit on one request before
	// another is asked too: it may be cut off from the rest of its region.
	slowHedge = time.Second
	// raceLimit ends a race in which nobody answers, so that it starts again on fresh routes.
	raceLimit = 10 * time.Second
	// twinAfter is how long the own region may answer "unavailable" before the
	// other is asked first. Elections are over well before that.
	twinAfter = 2 * time.Second
	// Requests that have failed for longer than that share one round in each stuckGap.
	// In an outage reads pile up, and their retries would take the CPU that writes need.
	stuckGap = time.Millisecond
)

// call is one attempt at a request. Attempts may overlap.
type call[T any] func(context.Context, *node) (T, error)

// ask makes a request until it succeeds, is refused for good, or ctx ends.
// wait is how long the node is expected to take by design.
func ask[T any](ctx context.Context, c *Client, via route, wait time.Duration, do call[T]) (value T, err error) {
	err = c.retry(ctx, func(failing time.Duration) (err error) {
		value, _, err = race(ctx, c, c.plan(via, failing), wait, do)
		return err
	})
	return value, err
}

// plan lists the targets of a request that has found no service for so long.
func (c *Client) plan(via route, failing time.Duration) []target {
	t := c.table.Load()
	if failing/twinAfter%2 == 1 { // take turns: the twin may be no better off
		return c.targets(via, t.twin, t.own)
	}
	return c.targets(via, t.own, t.twin)
}

// retry calls round until it returns nil or a refusal that waiting won't cure.
// round is told for how long the rounds before it have been unavailable.
func (c *Client) retry(ctx context.Context, round func(failing time.Duration) error) error {
	var last error
	for b := newBackoff(); ; {
		err := round(b.failing())
		pause, again := b.after(err)
		if !again {
			return explain(err, last)
		}
		last = err
		if err := c.rest(ctx, pause, b.failing()); err != nil {
			return explain(err, last)
		}
	}
}

// rest sleeps between two rounds, and for longer the more requests are stuck.
func (c *Client) rest(ctx context.Context, pause, failing time.Duration) error {
	if failing > twinAfter {
		defer c.stuck.Add(-1)
		pause = max(pause, jitter(min(time.Duration(c.stuck.Add(1))*stuckGap, twinAfter)))
	}
	return c.sleep(ctx, pause)
}

// explain adds the last failure to an error that says only that time ran out.
func explain(err, last error) error {
	if err == nil || last == nil || ReasonOf(err) != "" {
		return err
	}
	return fmt.Errorf("%w; last failure: %w", err, last)
}

// backoff spaces the rounds of one request.
type backoff struct {
	since time.Time // when the request last met anything but Unavailable
	pause time.Duration
}

func newBackoff() backoff { return backoff{since: time.Now(), pause: firstBackoff} }

func (b *backoff) failing() time.Duration { return time.Since(b.since) }

// after says whether to try again after err, and how long to pause first.
func (b *backoff) after(err error) (pause time.Duration, again bool) {
	e, ok := errors.AsType[*Error](err)
	if !ok || !e.Retriable() || e.Reason == NotOwner {
		return 0, false
	}
	pause = jitter(b.pause) + e.RetryAfter + rand.N(e.RetryAfter/2+1)
	b.pause = min(2*b.pause, maxBackoff)
	if e.Reason != Unavailable { // an overloaded region's twin has the same work to do
		b.since = time.Now().Add(pause)
	}
	return pause, true
}

// jitter returns between half of d and d.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2+1) }

func (c *Client) sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-c.life.Done():
		return ErrClosed
	case <-ctx.Done():
		return c.whyEnded(ctx)
	}
}

func (c *Client) whyEnded(ctx context.Context) error {
	if c.life.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// contest is the state of one race.
type contest[T any] struct {
	c        *Client
	do       call[T]
	targets  []target
	outcomes chan outcome[T]
	started  int       // targets asked so far
	running  int       // of those, the ones that haven't come back
	latest   time.Time // when the last was asked
	failure  *Error    // the last answer, or failing that the last silence
	alive    string    // a region that has shown life, and so isn't left
}

type outcome[T any] struct {
	from  target
	value T
	err   error
}

// race asks the first target, and the next whenever the last has failed or
// gone silent. Earlier attempts keep running, and the first success wins. It
// leaves a region only if none of its nodes showed any sign of life.
func race[T any](ctx context.Context, c *Client, targets []target, wait time.Duration, do call[T]) (value T, from target, err error) {
	attempts, cancel := context.WithTimeout(ctx, raceLimit+wait)
	defer cancel()
	k := contest[T]{c: c, do: do, targets: targets, outcomes: make(chan outcome[T], len(targets))}
	if !k.askNext(attempts) {
		return value, from, cmp.Or[error](c.whyEnded(ctx), &Error{Reason: Unavailable, Message: "this process stalled before it could ask"})
	}
	check := time.NewTicker(c.cfg.Patience/3 + 1)
	defer check.Stop()
	for k.running > 0 {
		select {
		case o := <-k.outcomes:
			if o.err == nil {
				o.from.answered()
				return o.value, o.from, nil
			}
			if ctx.Err() != nil {
				return value, from, c.whyEnded(ctx)
			}
			if k.lose(o).Reason != Unavailable {
				return value, o.from, k.failure
			}
			if !k.askNext(attempts) && !k.anyoneAlive() {
				return value, from, k.failure
			}
		case <-check.C:
			if k.overdue(wait) && !k.askNext(attempts) && k.failure != nil && !k.failure.silent {
				return value, from, k.failure
			}
		case <-c.life.Done():
			return value, from, ErrClosed
		}
	}
	return value, from, k.failure
}

func (k *contest[T]) askNext(ctx context.Context) bool {
	if k.started == len(k.targets) || ctx.Err() != nil {
		return false
	}
	t := k.targets[k.started]
	if k.alive != "" && t.region != "" && t.region != k.alive {
		return false
	}
	k.started, k.running, k.latest = k.started+1, k.running+1, time.Now()
	go func() {
		value, err := k.do(ctx, t.node)
		k.outcomes <- outcome[T]{t, value, err}
	}()
	return true
}

// lose records a failed attempt.
func (k *contest[T]) lose(o outcome[T]) *Error {
	k.running--
	e := errorFrom(o.from.node, o.err)
	if e.silent {
		k.c.suspectNode(o.from.node)
	} else {
		o.from.answered()
		k.alive = o.from.region
	}
	if !e.silent || k.failure == nil || k.failure.silent {
		k.failure = e
	}
	return e
}

// anyoneAlive reports whether an attempt that is still out may yet come back.
func (k *contest[T]) anyoneAlive() bool {
	suspects := 0
	for _, t := range k.targets[:k.started] {
		if t.suspect.Load() {
			suspects++
		}
	}
	return k.running > suspects
}

// overdue reports whether the last target has had long enough.
func (k *contest[T]) overdue(wait time.Duration) bool {
	n, patience, waited := k.targets[k.started-1], k.c.cfg.Patience, time.Since(k.latest)
	if waited >= patience && n.silentFor(patience) {
		k.c.suspectNode(n.node)
		return true
	}
	if n.silentFor(patience / 4) {
		k.c.probe(n.node, patience/4)
	}
	if waited < max(slowHedge, patience)+wait {
		return false
	}
	k.alive = n.region
	return true
}
