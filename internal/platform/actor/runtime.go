package actor

import (
	"cmp"
	"log/slog"
	"math"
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

const never = time.Duration(math.MaxInt64)

// Runtime runs one node's actors. The Log actors share an executor, and every other actor has its own.
type Runtime struct {
	clock  Clock
	logger *slog.Logger
	remote func(from, to Addr, msg proto.Message)

	loops      map[Addr]*loop // fixed once started
	logs       *executor
	goroutines pool
	running    sync.WaitGroup // the executors' workers
}

// NewRuntime returns a Runtime that passes messages for other nodes to remote.
func NewRuntime(clock Clock, logger *slog.Logger, remote func(from, to Addr, msg proto.Message)) *Runtime {
	r := &Runtime{clock: clock, logger: logger, remote: remote, loops: map[Addr]*loop{}}
	r.logs = newExecutor(r, true)
	return r
}

// Spawn adds the actor that build returns. It may be called only before Start.
func (r *Runtime) Spawn(self Addr, build func(Env) Actor) {
	l := &loop{Clock: r.clock, runtime: r, executor: r.logs, self: self, logger: r.logger, due: never,
		rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	if self.Service != Log {
		l.executor = newExecutor(r, false)
	}
	if self.Service == Log || self.Service == Feed {
		l.logger = l.logger.With("shard", self.Shard)
	}
	r.loops[self] = l
	l.actor = build(l)
}

// Start runs the actors.
func (r *Runtime) Start() {
	for _, l := range r.loops {
		l.executor.start(l)
	}
}

// Stop ends the actors. Work that they started with Go may still be running.
func (r *Runtime) Stop() {
	for _, l := range r.loops {
		l.executor.stop()
	}
	r.running.Wait()
	r.goroutines.close()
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
	if l := r.loops[to]; l != nil && l.executor.put(l, letter{from, msg}, size) {
		r.goroutines.run(l.executor.work)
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
	runtime  *Runtime
	executor *executor
	self     Addr
	actor    Actor
	rand     *rand.Rand
	logger   *slog.Logger
	timers   []timer  // soonest first; an actor has only a few
	batch    []letter // of the present turn

	// Guarded by executor.mu.
	inbox      []letter
	inboxBytes int
	scheduled  bool          // waiting for a turn, or having one
	timed      bool          // it is in executor.timed
	due        time.Duration // of the first timer, as of the last turn
}

// turn takes messages before timers, so that an actor that was kept waiting
// doesn't time out on a peer whose answer is already here.
func (l *loop) turn() (nextTimer time.Duration) {
	for _, m := range l.batch {
		if call, ok := m.msg.(Call); ok {
			call()
		} else {
			l.actor.Receive(m.from, m.msg)
		}
	}
	clear(l.batch)
	for now := l.Uptime(); len(l.timers) > 0 && l.timers[0].due <= now; {
		fn := l.timers[0].fn
		l.timers = slices.Delete(l.timers, 0, 1)
		fn()
	}
	if len(l.timers) == 0 {
		return never
	}
	return l.timers[0].due
}

func (l *loop) Self() Addr           { return l.self }
func (l *loop) Rand() *rand.Rand     { return l.rand }
func (l *loop) Logger() *slog.Logger { return l.logger }

func (l *loop) Send(to Addr, msg any) {
	if to.Region == l.self.Region && to.Node == l.self.Node {
		l.runtime.Deliver(l.self, to, msg, 0)
	} else {
		l.executor.send(parcel{l.self, to, msg.(proto.Message)})
	}
}

func (l *loop) After(d time.Duration, fn func()) {
	due := l.Uptime() + max(d, 1)
	i, _ := slices.BinarySearchFunc(l.timers, due+1, func(t timer, due time.Duration) int { return cmp.Compare(t.due, due) })
	l.timers = slices.Insert(l.timers, i, timer{due, fn})
}

func (l *loop) Go(work, done func()) { l.executor.submit(job{l, work, done}) }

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
