package actor

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
)

// Limits of what other nodes may have waiting for one actor. Beyond them a
// message is dropped, as the network might have done. What an actor's own node
// sends is bounded by the protocols.
const (
	maxQueuedMessages = 1 << 14
	maxQueuedBytes    = 256 << 20
)

// Runtime runs one node's actors, each on its own goroutine.
type Runtime struct {
	clock  Clock
	logger *slog.Logger
	remote func(from, to Addr, msg proto.Message)

	loops   map[Addr]*loop // fixed once started
	stop    chan struct{}
	running sync.WaitGroup
}

// NewRuntime returns a Runtime that passes messages for other nodes to remote.
func NewRuntime(clock Clock, logger *slog.Logger, remote func(from, to Addr, msg proto.Message)) *Runtime {
	return &Runtime{clock: clock, logger: logger, remote: remote, loops: map[Addr]*loop{}, stop: make(chan struct{})}
}

// Spawn adds the actor that build returns. It may be called only before Start.
func (r *Runtime) Spawn(self Addr, build func(Env) Actor) {
	l := &loop{Clock: r.clock, runtime: r, self: self, wake: make(chan struct{}, 1), logger: r.logger,
		rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	if self.Service == Log || self.Service == Feed {
		l.logger = l.logger.With("shard", self.Shard)
	}
	r.loops[self] = l
	l.actor = build(l)
}

// Start runs the actors.
func (r *Runtime) Start() {
	for _, l := range r.loops {
		r.running.Go(l.run)
	}
}

// Stop ends the actors. Work that they started with Go may still be running.
func (r *Runtime) Stop() {
	close(r.stop)
	r.running.Wait()
}

// Post hands an actor of this node a message from the node itself.
func (r *Runtime) Post(to Addr, msg any) { r.Deliver(Addr{}, to, msg, 0) }

// Broadcast posts a message to every actor.
func (r *Runtime) Broadcast(msg any) {
	for to := range r.loops {
		r.Post(to, msg)
	}
}

// Deliver hands an actor a message that took size bytes on the network.
func (r *Runtime) Deliver(from, to Addr, msg any, size int) {
	if l := r.loops[to]; l != nil {
		l.put(letter{from, msg}, size)
	}
}

type letter struct {
	from Addr
	msg  any
}

type timer struct {
	due time.Duration
	fn  func()
}

// loop is one actor's Env.
type loop struct {
	Clock
	runtime *Runtime
	self    Addr
	actor   Actor
	rand    *rand.Rand
	logger  *slog.Logger
	timers  []timer // soonest first; an actor has only a few

	wake       chan struct{}
	mu         sync.Mutex
	inbox      []letter
	inboxBytes int
}

func (l *loop) put(m letter, size int) {
	l.mu.Lock()
	if size == 0 || len(l.inbox) < maxQueuedMessages && l.inboxBytes < maxQueuedBytes {
		l.inbox, l.inboxBytes = append(l.inbox, m), l.inboxBytes+size
	}
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// run takes messages before timers, so that an actor that was kept waiting
// doesn't time out on a peer whose answer is already here.
func (l *loop) run() {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	var batch []letter
	for armed := time.Duration(-1); ; {
		select {
		case <-l.runtime.stop:
			return
		case <-l.wake:
		case <-alarm.C:
			armed = -1
		}
		l.mu.Lock()
		batch, l.inbox, l.inboxBytes = l.inbox, batch[:0], 0
		l.mu.Unlock()
		for _, m := range batch {
			if call, ok := m.msg.(Call); ok {
				call()
			} else {
				l.actor.Receive(m.from, m.msg)
			}
		}
		clear(batch)
		for now := l.Uptime(); len(l.timers) > 0 && l.timers[0].due <= now; {
			fn := l.timers[0].fn
			l.timers = slices.Delete(l.timers, 0, 1)
			fn()
		}
		if len(l.timers) > 0 && l.timers[0].due != armed {
			armed = l.timers[0].due
			alarm.Reset(armed - l.Uptime())
		}
	}
}

func (l *loop) Self() Addr           { return l.self }
func (l *loop) Rand() *rand.Rand     { return l.rand }
func (l *loop) Logger() *slog.Logger { return l.logger }

func (l *loop) Send(to Addr, msg any) {
	if to.Region == l.self.Region && to.Node == l.self.Node {
		l.runtime.Deliver(l.self, to, msg, 0)
	} else {
		l.runtime.remote(l.self, to, msg.(proto.Message))
	}
}

func (l *loop) After(d time.Duration, fn func()) {
	due := l.Uptime() + max(d, 1)
	i, _ := slices.BinarySearchFunc(l.timers, due+1, func(t timer, due time.Duration) int { return cmp.Compare(t.due, due) })
	l.timers = slices.Insert(l.timers, i, timer{due, fn})
}

func (l *loop) Go(work, done func()) {
	go func() {
		work()
		l.put(letter{msg: Call(done)}, 0)
	}()
}

func (l *loop) Parallel(n int, fn func(int)) {
	const maxWorkers = 8
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			fn(i)
		}
	}
	var helpers sync.WaitGroup
	// With every core computing, the network would be polled only every 10 ms.
	cores := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	for range min(n, cores-cores/4, maxWorkers) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}
