package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond
	// slowHedge is how long a node that is alive may sit on one request before
	// another is asked too: it may be cut off from the rest of its region.
	slowHedge = timing.Silence
	// raceLimit ends a race in which nobody answers, so that it starts again on fresh routes.
	raceLimit = timing.SlowCall
	// twinAfter is how long the own region may answer "unavailable" before the
	// other is asked first. Elections are over well before that.
	twinAfter = timing.Fresh
	// Requests that have failed for longer than that share one round in each stuckGap.
	// In an outage reads pile up, and their retries would take the CPU that writes need.
	stuckGap = time.Millisecond
	// And only so many such reads have a round under way. Those that fail are slow to, so while a region serves
	// only some of its ranges the pile moves slowly; once it serves all, the pile is gone in a moment.
	maxStuckRounds = 128
)

// call is one attempt at a request. Attempts may overlap.
type call[T any] func(context.Context, *node) (T, error)

// ask makes a request until it succeeds, is refused for good, or ctx ends.
// wait is how long the node is expected to take by design.
func ask[T any](ctx context.Context, c *Client, via choice, wait time.Duration, do call[T]) (value T, err error) {
	err = c.retry(ctx, func(failing time.Duration) (err error) {
		value, _, err = race(ctx, c, c.plan(via, failing), wait, do)
		return err
	})
	return value, err
}

// read is ask for the requests that come by the thousand.
func read[T any](ctx context.Context, c *Client, via choice, wait time.Duration, do call[T]) (value T, err error) {
	err = c.retryRead(ctx, via, func(targets []target) (err error) {
		value, _, err = race(ctx, c, targets, wait, do)
		return err
	})
	return value, err
}

func (c *Client) retryRead(ctx context.Context, via choice, round func([]target) error) error {
	return c.retryInTurn(ctx, func(failing time.Duration) error {
		targets, err := c.planRead(via, failing)
		if err != nil {
			return err
		}
		return round(targets)
	})
}

// retryInTurn is retry, within maxStuckRounds.
func (c *Client) retryInTurn(ctx context.Context, round func(failing time.Duration) error) error {
	began := time.Now()
	return c.retry(ctx, func(failing time.Duration) error {
		if time.Since(began) > twinAfter {
			select {
			case c.stuckRounds <- struct{}{}:
				defer func() { <-c.stuckRounds }()
			case <-ctx.Done():
				return c.whyEnded(ctx)
			}
		}
		return round(failing)
	})
}

// planRead sits out the rounds in which no node would answer. In an outage reads pile up, and those would take the CPU that writes need.
func (c *Client) planRead(via choice, failing time.Duration) ([]target, error) {
	targets, why := c.plan(via, failing), errNoAnswer
	for _, t := range targets {
		if refusal := t.resting(); refusal != nil {
			why = refusal
		} else if t.Reachable() {
			return targets, nil
		}
	}
	return nil, why
}

// plan lists the targets of a request that has found no service for so long.
func (c *Client) plan(via choice, failing time.Duration) []target {
	first, second := c.regionsInTurn(failing)
	return c.targets(via, first, second)
}

// firstTrusted returns the first target of the plan, if that one is trusted, without making the list.
func (c *Client) firstTrusted(via choice, failing time.Duration) (target, bool) {
	first, second := c.regionsInTurn(failing)
	for _, r := range []*region{first, second} {
		if r == nil {
			continue
		}
		if n := c.best(r, via); n.trusted() {
			return target{n, r.name}, true
		}
	}
	return target{}, false
}

// regionsInTurn may return nil for the twin.
func (c *Client) regionsInTurn(failing time.Duration) (first, second *region) {
	t := c.table.Load()
	if failing/twinAfter%2 == 1 { // take turns: the twin may be no better off
		return t.twin, t.own
	}
	return t.own, t.twin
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
	since    time.Time // when the request last met anything but Unavailable
	pause    time.Duration
	turnEnds time.Duration // the value of failing at which the other region comes first
}

func newBackoff() backoff {
	return backoff{since: time.Now(), pause: firstBackoff, turnEnds: twinAfter}
}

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
	} else if b.failing() > b.turnEnds { // a slow round must not use up the other region's turn too
		b.since = time.Now().Add(-b.turnEnds)
	}
	b.turnEnds = (b.failing() + pause).Truncate(twinAfter) + twinAfter
	return pause, true
}

// jitter returns between half of d and d.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2+1) }

func (c *Client) sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-c.closings[rand.N(len(c.closings))]:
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

// outcome is that of one attempt.
type outcome[T any] struct {
	value T
	err   error
}

// race is one round. It asks each target at most once: the next when the last has failed, gone
// silent or been slow for long. Earlier attempts keep running, and the first success wins.
func race[T any](ctx context.Context, c *Client, targets []target, wait time.Duration, do call[T]) (value T, from target, err error) {
	return resumeRace(ctx, c, targets, wait, 0, do)
}

// resumeRace is a race whose first target was asked headStart ago.
func resumeRace[T any](ctx context.Context, c *Client, targets []target, wait, headStart time.Duration, do call[T]) (value T, from target, err error) {
	attempts, cancel := context.WithTimeout(ctx, raceLimit+wait)
	defer cancel()
	if ctx != c.life && ctx.Value(boundTo{c}) == nil {
		defer context.AfterFunc(c.life, cancel)()
	}
	won, asked, failure := false, 0, errNoAnswer
	s := route.Search[target, []target, outcome[T]]{Questions: [][]target{targets}, Nodes: withinRegion, Once: true, Budget: &c.hedges,
		Hedge: c.cfg.Patience / 3, Restraint: max(slowHedge, c.cfg.Patience) + wait, Patience: raceLimit + wait, HeadStart: headStart,
		Ask: func(to target, _ [][]target, done func([]outcome[T], error)) {
			if asked++; asked == 2 {
				c.doubtRoutes()
			}
			go func() {
				value, err := do(attempts, to.node)
				done([]outcome[T]{{value, err}}, nil)
			}()
		},
		Settle: func(_ int, t target, o *outcome[T]) bool {
			if o.err == nil {
				t.Heard()
				value, from, won = o.value, t, true
				return true
			}
			e := t.failed(o.err)
			if e.Reason == Rejected && !t.proxied && !c.isSeed(t.url) {
				e = e.asSilence()
			}
			if !e.silent || failure.silent && failure.Reason != Rejected { // a node's answer says more than a rejection, and that more than a silence
				from, failure = t, e
			}
			return e.Reason != Unavailable && e.Reason != Rejected
		}}
	if s.Run(attempts); won {
		return value, from, nil
	}
	return value, from, cmp.Or[error](c.whyEnded(ctx), failure)
}

var errNoAnswer = &Error{Reason: Unavailable, Message: "no node answered in time", silent: true}

// withinRegion keeps to the first target's region while any of its nodes shows a sign of life.
func withinRegion(targets []target) []target {
	home := targets[0].region
	if !slices.ContainsFunc(targets, func(t target) bool { return t.region == home && !t.Suspect() }) {
		return targets
	}
	return slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return t.region != home && t.region != "" })
}
