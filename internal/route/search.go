// Package route gets questions answered by whichever of several nodes can. It is
// how both the Go client and the gateway step around a node that is dead or frozen.
package route

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// The pause between laps starts short, as a leader is often just a hint away.
const firstPause, longestPause = 10 * time.Millisecond, timing.Poll

// Search gets each of a request's questions answered by one of several nodes.
//
// It goes in laps. In a lap, each open question visits its nodes in order, in
// waves: one call to each node, carrying all the questions that are due there. A
// wave ends when its calls have, or after the Hedge. A call that outlives its
// wave still counts when it returns, and until then its node isn't asked again.
// So a frozen node costs one Hedge, and a slow one is never sent anything twice.
type Search[N Node, Q, A any] struct {
	Questions []Q
	Hedge     time.Duration
	Patience  time.Duration
	// Restraint spaces the hedges of a question that is out at a node which still
	// answers probes. Costly questions need it, or they would feed an overload.
	Restraint time.Duration
	// HeadStart is how much of the first wave's Restraint has passed before Run.
	HeadStart time.Duration
	// Budget, if set, limits those hedges too.
	Budget *Budget
	// Once asks no node the same question twice, for a caller that retries by itself.
	Once bool

	// Nodes returns whom to ask, best first. It is consulted anew for each lap.
	Nodes func(Q) []N
	// Ask calls done once, with one answer for each question or with an error.
	Ask func(to N, questions []Q, done func([]A, error))
	// Settle takes an answer to the i-th question, and reports whether it is final.
	Settle func(i int, from N, answer *A) bool
	// Enough, if set, reports after a lap whether to stop asking the i-th question.
	Enough func(i int) bool
	// Idle, if set, is called before each wait.
	Idle func(context.Context)

	progress []progress[N]
	open     int
	busy     []*attempt[N, Q, A] // calls that haven't returned
	listened time.Duration

	mu       sync.Mutex
	returned []*attempt[N, Q, A]
	wake     chan struct{}
	timer    *time.Timer
}

// progress is how far one question has come.
type progress[N Node] struct {
	route   []N // what is left of this lap
	failed  []N // under Once, those that have come back without settling it
	settled bool
}

// attempt is one call to one node.
type attempt[N Node, Q, A any] struct {
	to        N
	left      time.Time
	indexes   []int
	questions []Q
	answers   []A
	err       error
	overdue   bool
	hedged    bool
}

// Run returns when every question is settled, Patience has run out, or ctx has ended.
func (s *Search[N, Q, A]) Run(ctx context.Context) {
	s.progress, s.open = make([]progress[N], len(s.Questions)), len(s.Questions)
	s.wake, s.timer = make(chan struct{}, 1), time.NewTimer(s.Patience)
	defer s.timer.Stop()
	s.Budget.earn()
	start := time.Now()
	hedged := start.Add(-s.HeadStart)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		restrained := time.Since(hedged) < s.Restraint
		if !restrained {
			hedged = time.Now()
		}
		s.planLap(pause == firstPause)
		for s.open > 0 && ctx.Err() == nil && s.launch(restrained) {
			s.awaitWave(ctx)
		}
		s.dropEnough()
		if s.open == 0 || ctx.Err() != nil || time.Since(start) >= s.Patience {
			return
		}
		if s.await(ctx, pause, func() bool { return false }); s.open == 0 {
			return
		}
	}
}

// Listened is the time spent waiting for answers so far. It leaves out the time that
// this process was paused or short of CPU, which says nothing about the others.
func (s *Search[N, Q, A]) Listened() time.Duration { return s.listened }

// Expecting reports whether a call is still out to a node that may yet answer it.
func (s *Search[N, Q, A]) Expecting() bool {
	return slices.ContainsFunc(s.busy, func(e *attempt[N, Q, A]) bool { return e.to.Reachable() })
}

// planLap leaves out of the first lap the nodes known to be unreachable, unless there is no other.
func (s *Search[N, Q, A]) planLap(first bool) {
	for i := range s.progress {
		if s.progress[i].settled {
			continue
		}
		nodes := ByHealth(s.untried(i))
		for first && len(nodes) > 1 && !nodes[len(nodes)-1].Reachable() {
			nodes = nodes[:len(nodes)-1]
		}
		s.progress[i].route = nodes
	}
}

func (s *Search[N, Q, A]) untried(i int) []N {
	nodes, failed := s.Nodes(s.Questions[i]), s.progress[i].failed
	if len(failed) == 0 {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n N) bool { return slices.Contains(failed, n) })
}

func (s *Search[N, Q, A]) attemptAt(n N) int {
	return slices.IndexFunc(s.busy, func(e *attempt[N, Q, A]) bool { return e.to == n })
}

// launch starts a wave, and reports false if the lap is over.
func (s *Search[N, Q, A]) launch(restrained bool) bool {
	for _, e := range s.busy {
		e.to.Doubt() // it has outlived its wave
		if !e.to.Suspect() && (restrained || time.Since(e.left) < s.Restraint || !s.mayHedge(e)) {
			for _, i := range e.indexes {
				s.progress[i].route = nil
			}
		}
	}
	earlier := len(s.busy)
	for i := range s.progress {
		q := &s.progress[i]
		for asked := q.settled; !asked && len(q.route) > 0; q.route = q.route[1:] {
			if slices.Contains(q.failed, q.route[0]) {
				continue
			}
			at := s.attemptAt(q.route[0])
			if at < 0 {
				at, s.busy = len(s.busy), append(s.busy, &attempt[N, Q, A]{to: q.route[0], left: time.Now().Add(-s.HeadStart)})
			}
			if e := s.busy[at]; at >= earlier {
				e.indexes, e.questions, asked = append(e.indexes, i), append(e.questions, s.Questions[i]), true
			}
		}
	}
	s.HeadStart = 0
	for _, e := range s.busy[earlier:] {
		s.Ask(e.to, e.questions, func(answers []A, err error) {
			s.mu.Lock()
			e.answers, e.err = answers, err
			s.returned = append(s.returned, e)
			s.mu.Unlock()
			select {
			case s.wake <- struct{}{}:
			default:
			}
		})
	}
	return len(s.busy) > earlier
}

// mayHedge pays once for all hedges of a call.
func (s *Search[N, Q, A]) mayHedge(e *attempt[N, Q, A]) bool {
	e.hedged = e.hedged || s.Budget.spend()
	return e.hedged
}

func (s *Search[N, Q, A]) awaitWave(ctx context.Context) {
	current := func(e *attempt[N, Q, A]) bool { return !e.overdue }
	s.await(ctx, s.Hedge, func() bool { return !slices.ContainsFunc(s.busy, current) })
	for _, e := range s.busy {
		e.overdue = true
	}
}

// await takes in answers for up to limit, or until over or all is settled.
func (s *Search[N, Q, A]) await(ctx context.Context, limit time.Duration, over func() bool) {
	start, before, late := time.Now(), s.listened, false
	s.timer.Reset(limit)
	for s.collect(); s.open > 0 && !over() && !late; s.collect() {
		if s.Idle != nil {
			s.Idle(ctx)
		}
		select {
		case <-s.wake:
		case <-s.timer.C:
			late = true
		case <-ctx.Done():
			return
		}
		s.listened = before + min(time.Since(start), limit)
	}
}

func (s *Search[N, Q, A]) collect() {
	s.mu.Lock()
	returned := s.returned
	s.returned = nil
	s.mu.Unlock()
	for _, e := range returned {
		s.busy = slices.DeleteFunc(s.busy, func(b *attempt[N, Q, A]) bool { return b == e })
		for at, i := range e.indexes {
			switch q := &s.progress[i]; {
			case q.settled:
			case e.err == nil && s.Settle(i, e.to, &e.answers[at]):
				s.close(i)
			case s.Once:
				q.failed = append(q.failed, e.to)
			}
		}
	}
}

func (s *Search[N, Q, A]) dropEnough() {
	for i := range s.progress {
		if !s.progress[i].settled && (s.Enough != nil && s.Enough(i) || s.exhausted(i)) {
			s.close(i)
		}
	}
}

// exhausted reports whether, under Once, every node has failed the question or can't be expected to answer it.
func (s *Search[N, Q, A]) exhausted(i int) bool {
	return len(s.progress[i].failed) > 0 && !s.Expecting() &&
		!slices.ContainsFunc(s.untried(i), func(n N) bool { return s.attemptAt(n) < 0 })
}

func (s *Search[N, Q, A]) close(i int) {
	s.progress[i].settled = true
	s.open--
}
