// Package actortest runs a few actors on one goroutine and a made-up clock, for
// the tests of a single package. The simulator does the same for a whole cluster.
package actortest

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Epoch is the time of day at which every World starts.
const Epoch event.Millis = 1_800_000_000_000

// World is a clock, a network and the actors on it.
type World struct {
	Rand *rand.Rand
	// Skew is added to every actor's time of day.
	Skew time.Duration
	// Lose, if set, sees each message between nodes and says whether it is lost.
	Lose func(from, to actor.Addr, msg proto.Message) bool

	now    atomic.Int64 // a time.Duration. As on a real node, any goroutine may read the clock.
	queue  []task       // soonest first
	actors map[actor.Addr]*Env
}

type task struct {
	at  time.Duration
	run func()
}

// NewWorld returns a World that behaves the same for the same seed.
func NewWorld(seed uint64) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 0)), actors: map[actor.Addr]*Env{}}
}

// Start puts an actor at addr, in place of any that is there.
func (w *World) Start(addr actor.Addr, build func(actor.Env) actor.Actor) {
	env := &Env{World: w, self: addr}
	w.actors[addr] = env
	env.actor = build(env)
}

// Kill stops an actor at once, with its timers and its background work.
func (w *World) Kill(addr actor.Addr) { delete(w.actors, addr) }

// Tell delivers a message to an actor, as if from its own node.
func (w *World) Tell(to actor.Addr, msg any) {
	if env := w.actors[to]; env != nil {
		env.Send(to, msg)
	}
}

// After calls fn once d has passed.
func (w *World) After(d time.Duration, fn func()) {
	at := w.Uptime() + max(d, 0)
	i := sort.Search(len(w.queue), func(i int) bool { return w.queue[i].at > at })
	w.queue = slices.Insert(w.queue, i, task{at, fn})
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil tests done after every step, and reports whether it came true within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for end := w.Uptime() + limit; !done(); {
		if len(w.queue) == 0 || w.queue[0].at > end {
			w.now.Store(int64(end))
			return false
		}
		next := w.queue[0]
		w.queue = w.queue[1:]
		w.now.Store(int64(next.at))
		next.run()
	}
	return true
}

// TrueTime is the time of day without the Skew.
func (w *World) TrueTime() event.Millis { return Epoch + event.Millis(w.Uptime().Milliseconds()) }

// Now implements actor.Clock.
func (w *World) Now() event.Millis { return w.TrueTime() + event.Millis(w.Skew.Milliseconds()) }

// Uptime implements actor.Clock.
func (w *World) Uptime() time.Duration { return time.Duration(w.now.Load()) }

func (w *World) delay() time.Duration {
	return time.Duration(w.Rand.Int64N(int64(5 * time.Millisecond)))
}

// Env implements actor.Env.
type Env struct {
	*World
	self  actor.Addr
	actor actor.Actor
}

// Self implements actor.Env.
func (e *Env) Self() actor.Addr { return e.self }

// Rand implements actor.Env.
func (e *Env) Rand() *rand.Rand { return e.World.Rand }

// Logger implements actor.Env.
func (e *Env) Logger() *slog.Logger { return slog.New(slog.DiscardHandler) }

// After implements actor.Env.
func (e *Env) After(d time.Duration, fn func()) {
	e.World.After(d, func() {
		if e.actors[e.self] == e {
			fn()
		}
	})
}

// Send implements actor.Env. Messages between nodes overtake each other.
func (e *Env) Send(to actor.Addr, msg any) {
	target, delay := e.actors[to], time.Duration(0)
	if to.Region != e.self.Region || to.Node != e.self.Node {
		wire := proto.Clone(msg.(proto.Message))
		if e.Lose != nil && e.Lose(e.self, to, wire) {
			return
		}
		msg, delay = wire, e.delay()
	}
	if target != nil {
		target.After(delay, func() { target.actor.Receive(e.self, msg) })
	}
}

// Go implements actor.Env. Other steps may come before work, and between it and done.
func (e *Env) Go(work, done func()) {
	e.After(e.delay(), func() {
		work()
		e.After(e.delay(), done)
	})
}

// Parallel implements actor.Env.
func (e *Env) Parallel(n int, fn func(i int)) {
	for i := range n {
		fn(i)
	}
}
