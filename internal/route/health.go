package route

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// probeInterest is how long a node is probed after a request last wanted it.
const probeInterest = timing.Gone

const (
	trusted     = iota
	doubted     // a probe is overdue
	unreachable // the last probe failed
)

// Health is what probes say about a node. They tell a frozen one from a busy one, whose
// load a second copy of a request would only add to. It only orders attempts.
//
// Without a Ping the node is always trusted, as a gateway is by itself.
type Health struct {
	Life context.Context
	Ping func(context.Context) error
	// A ping is overdue after Overdue, and has failed after Limit.
	Overdue, Limit time.Duration

	state   atomic.Int32
	probing atomic.Bool
	wanted  atomic.Bool   // by a request, since the prober last looked
	heard   atomic.Uint64 // counts the calls of Heard
}

// Doubt has the node probed. Unless it answers promptly, it goes to the back of every queue until it does.
func (h *Health) Doubt() {
	if h.Ping != nil && h.probing.CompareAndSwap(false, true) {
		go h.probe()
	}
}

// Heard takes an answer of any kind for one to a probe, which may wait behind many calls.
func (h *Health) Heard() {
	h.heard.Add(1)
	h.state.Store(trusted)
}

// Suspect reports whether the node is less than trusted, and keeps that opinion up to date.
func (h *Health) Suspect() bool {
	if h.state.Load() == trusted {
		return false
	}
	h.wanted.Store(true)
	return true
}

// Reachable reports whether the node may yet answer.
func (h *Health) Reachable() bool { return !h.Suspect() || h.state.Load() != unreachable }

func (h *Health) probe() {
	defer func() {
		h.state.Store(trusted)
		h.rest()
		h.probing.Store(false)
	}()
	for lastWanted := time.Now(); time.Since(lastWanted) < probeInterest && !h.answers(); {
		h.state.Store(unreachable)
		if !h.rest() || h.state.Load() == trusted { // it has been Heard meanwhile
			return
		}
		if h.wanted.Swap(false) {
			lastWanted = time.Now()
		}
	}
}

func (h *Health) answers() bool {
	ctx, cancel := context.WithTimeout(h.Life, h.Limit)
	defer cancel()
	outcome := make(chan error, 1)
	go func() { outcome <- h.Ping(ctx) }()
	heard, silent := h.heard.Load(), true // since the ping left, or in the last span of Overdue
	for overdue := time.Tick(h.Overdue); ; {
		select {
		case err := <-outcome:
			return err == nil || !silent || h.heard.Load() != heard
		case <-overdue:
			now := h.heard.Load()
			if heard, silent = now, now == heard; silent {
				h.state.CompareAndSwap(trusted, doubted)
			}
		}
	}
}

func (h *Health) rest() (alive bool) {
	select {
	case <-time.After(timing.Poll):
		return true
	case <-h.Life.Done():
		return false
	}
}

// Node is anything with a Health.
type Node interface {
	comparable
	Doubt()
	Suspect() bool
	Reachable() bool
}

// ByHealth moves suspects to the back. It doesn't change nodes.
func ByHealth[N Node](nodes []N) []N {
	if !slices.ContainsFunc(nodes, N.Suspect) {
		return nodes
	}
	var good, suspects []N
	for _, n := range nodes {
		if n.Suspect() {
			suspects = append(suspects, n)
		} else {
			good = append(good, n)
		}
	}
	return append(good, suspects...)
}
