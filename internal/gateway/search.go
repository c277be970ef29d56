package gateway

import (
	"context"
	"slices"
	"sync"
	"time"
)

// The pause between laps starts short, as a leader is often just a hint away.
const firstPause, longestPause = 10 * time.Millisecond, 100 * time.Millisecond

// search gets each of a request's questions answered by one of several nodes.
// Appends, reads, multipliers and scans all fail over through it.
//
// It goes in laps. In a lap, each open question visits its nodes in order, in
// waves: one call to each node, carrying all the questions that are due there. A
// wave ends when its calls have, or after the hedge. A call that outlives its
// wave still counts when it returns, and until then its node isn't asked again.
// So a frozen node costs one hedge, and a slow one is never sent anything twice.
type search[Q, A any] struct {
	questions []Q
	hedge     time.Duration
	patience  time.Duration
	// restraint spaces the hedges of a question that is out at a node which still
	// answers probes. Costly questions need it, or they would feed an overload.
	restraint time.Duration

	// nodes returns whom to ask, best first. It is consulted anew for each lap.
	nodes func(Q) []*peer
	// ask calls done once, with one answer for each question or with an error.
	ask func(to *peer, questions []Q, done func([]A, error))
	// settle takes an answer to the i-th question, and reports whether it is final.
	settle func(i int, from *peer, answer *A) bool
	// enough, if set, reports after a lap whether to stop asking the i-th question.
	enough func(i int) bool

	settled []bool
	open    int
	busy    []*errand[Q, A] // calls that haven't returned
	// listened is the time spent waiting for answers. It leaves out the time that
	// this node was paused or short of CPU, which says nothing about the others.
	listened time.Duration

	mu       sync.Mutex
	returned []*errand[Q, A]
	wake     chan struct{}
	timer    *time.Timer
}

// errand is one call to one node.
type errand[Q, A any] struct {
	to        *peer
	indexes   []int
	questions []Q
	answers   []A
	err       error
	overdue   bool
}

// run returns when every question is settled, patience has run out, or ctx has ended.
func (s *search[Q, A]) run(ctx context.Context) {
	s.settled, s.open = make([]bool, len(s.questions)), len(s.questions)
	s.wake, s.timer = make(chan struct{}, 1), time.NewTimer(s.patience)
	defer s.timer.Stop()
	start := time.Now()
	routes := make([][]*peer, len(s.questions))
	hedged := start
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		restrained := time.Since(hedged) < s.restraint
		if !restrained {
			hedged = time.Now()
		}
		s.route(routes, pause == firstPause)
		for ctx.Err() == nil && s.launch(routes, restrained) {
			s.awaitWave(ctx)
		}
		s.dropEnough()
		if s.open == 0 || ctx.Err() != nil || time.Since(start) >= s.patience {
			return
		}
		if s.await(ctx, pause, func() bool { return false }); s.open == 0 {
			return
		}
	}
}

// route plans a lap. The first leaves out nodes known to be unreachable, unless there is no other.
func (s *search[Q, A]) route(routes [][]*peer, first bool) {
	for i, q := range s.questions {
		if s.settled[i] {
			continue
		}
		nodes := byStanding(s.nodes(q))
		for first && len(nodes) > 1 && !nodes[len(nodes)-1].reachable() {
			nodes = nodes[:len(nodes)-1]
		}
		routes[i] = nodes
	}
}

// launch starts a wave, and reports false if the lap is over.
func (s *search[Q, A]) launch(routes [][]*peer, restrained bool) bool {
	for _, e := range s.busy {
		e.to.doubt() // it has outlived its wave
		if restrained && !e.to.suspect() {
			for _, i := range e.indexes {
				routes[i] = nil
			}
		}
	}
	earlier := len(s.busy)
	for i, route := range routes {
		for ; !s.settled[i] && len(route) > 0; route = route[1:] {
			at := slices.IndexFunc(s.busy, func(e *errand[Q, A]) bool { return e.to == route[0] })
			if at < 0 {
				at, s.busy = len(s.busy), append(s.busy, &errand[Q, A]{to: route[0]})
			}
			if at >= earlier {
				e := s.busy[at]
				e.indexes, e.questions = append(e.indexes, i), append(e.questions, s.questions[i])
				route = route[1:]
				break
			}
		}
		routes[i] = route
	}
	for _, e := range s.busy[earlier:] {
		s.ask(e.to, e.questions, func(answers []A, err error) {
			s.mu.Lock()
			e.answers, e.err = answers, err
			s.returned = append(s.returned, e)
			s.mu.Unlock()
			signal(s.wake)
		})
	}
	return len(s.busy) > earlier
}

func (s *search[Q, A]) awaitWave(ctx context.Context) {
	current := func(e *errand[Q, A]) bool { return !e.overdue }
	s.await(ctx, s.hedge, func() bool { return !slices.ContainsFunc(s.busy, current) })
	for _, e := range s.busy {
		e.overdue = true
	}
}

// await takes in answers for up to limit, or until over or all is settled.
func (s *search[Q, A]) await(ctx context.Context, limit time.Duration, over func() bool) {
	start, before, late := time.Now(), s.listened, false
	s.timer.Reset(limit)
	for s.collect(); s.open > 0 && !over() && !late; s.collect() {
		releasePermit(ctx)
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

func (s *search[Q, A]) collect() {
	s.mu.Lock()
	returned := s.returned
	s.returned = nil
	s.mu.Unlock()
	for _, e := range returned {
		s.busy = slices.DeleteFunc(s.busy, func(b *errand[Q, A]) bool { return b == e })
		if e.err != nil {
			continue
		}
		for at, i := range e.indexes {
			if !s.settled[i] && s.settle(i, e.to, &e.answers[at]) {
				s.close(i)
			}
		}
	}
}

func (s *search[Q, A]) dropEnough() {
	for i := range s.questions {
		if s.enough != nil && !s.settled[i] && s.enough(i) {
			s.close(i)
		}
	}
}

func (s *search[Q, A]) close(i int) {
	s.settled[i] = true
	s.open--
}

// expecting reports whether a call is still out to a node that may yet answer it.
func (s *search[Q, A]) expecting() bool {
	return slices.ContainsFunc(s.busy, func(e *errand[Q, A]) bool { return e.to.reachable() })
}

// signal leaves a token in a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
