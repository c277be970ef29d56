package actor

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// patience is how long a turn may keep other actors waiting before they get another worker, and how long a pass holds its output.
const patience = 2 * time.Millisecond

// executor gives its actors their turns.
//
// A thread's wake-up, or a packet, costs more than most turns do. So a node's logs share one executor. One worker takes all
// that are ready in a pass, on one timer. Their messages to other nodes leave together after the pass, and so share packets.
// Their disk writes begin after that, since a blocked thread would hold the messages up. See journal/shared-beat.md.
//
// A turn may be long, as in restoring a snapshot. The next message or timer that finds a turn older than patience
// starts another worker, and the alarm sees that one comes within timing.Beat.
//
// Invariants:
//   - An actor has one turn at a time: a scheduled loop is in ready, or with one worker.
//   - Messages to other nodes leave in the order in which they were sent.
//   - While the executor runs and has anything pending, it has a worker.
type executor struct {
	runtime *Runtime
	shared  bool

	mu       sync.Mutex
	active   bool
	ready    []*loop
	timed    []*loop // those that have ever set a timer: most Log actors have no log, and never do
	workers  int
	turnedAt time.Duration // when the latest turn or worker began
	alarm    *time.Timer
	alarmAt  time.Duration
	outbox   []parcel
	jobs     []job

	sending   sync.Mutex // taken before mu
	leaving   []parcel   // guarded by sending
	unstarted atomic.Int32
}

type parcel struct {
	from, to Addr
	msg      proto.Message
}

// job is one call of Env.Go.
type job struct {
	owner      *loop
	work, done func()
}

func newExecutor(r *Runtime, shared bool) *executor {
	e := &executor{runtime: r, shared: shared, alarmAt: never}
	e.alarm = time.AfterFunc(never, e.ring)
	e.alarm.Stop()
	return e
}

// start gives an actor its first turn.
func (e *executor) start(l *loop) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.active = true
	e.schedule(l)
	e.staff()
}

func (e *executor) stop() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.active = false
	e.setAlarm(never)
}

// put queues a message, and reports whether the caller must see that work is called.
func (e *executor) put(l *loop, m letter, size int) (needsWorker bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if size == 0 || len(l.inbox) < maxQueuedMessages && l.inboxBytes < maxQueuedBytes {
		l.inbox = append(l.inbox, m)
		l.inboxBytes += size
	}
	e.schedule(l)
	return e.addWorker()
}

func (e *executor) schedule(l *loop) {
	if !l.scheduled {
		l.scheduled = true
		e.ready = append(e.ready, l)
	}
}

// scheduleDue schedules the actors whose timers have run out, and returns when the next will.
func (e *executor) scheduleDue(now time.Duration) (next time.Duration) {
	next = never
	for _, l := range e.timed {
		if l.due <= now {
			e.schedule(l)
		} else {
			next = min(next, l.due)
		}
	}
	return next
}

func (e *executor) holdsOutput() bool { return len(e.outbox)+len(e.jobs) > 0 }

// addWorker counts another worker, if one is needed.
func (e *executor) addWorker() (added bool) {
	if !e.active || len(e.ready) == 0 && !e.holdsOutput() {
		return false
	}
	now := e.runtime.clock.Uptime()
	if e.workers > 0 && now-e.turnedAt < patience {
		return false
	}
	e.workers++
	e.turnedAt = now
	e.runtime.running.Add(1)
	if e.shared {
		e.setAlarm(min(e.alarmAt, now+timing.Beat))
	}
	return true
}

func (e *executor) staff() {
	if e.addWorker() {
		e.runtime.goroutines.run(e.work)
	}
}

func (e *executor) setAlarm(at time.Duration) {
	if at == never {
		e.alarm.Stop()
	} else if at != e.alarmAt {
		e.alarm.Reset(at - e.runtime.clock.Uptime())
	}
	e.alarmAt = at
}

// rearm sets the alarm for the next timer, and to watch over any workers.
func (e *executor) rearm(now, nextTimer time.Duration) {
	if e.workers > 0 {
		nextTimer = min(nextTimer, now+timing.Beat)
	}
	if e.active {
		e.setAlarm(nextTimer)
	}
}

func (e *executor) ring() {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := e.runtime.clock.Uptime()
	e.alarmAt = never
	next := e.scheduleDue(now)
	e.staff()
	e.rearm(now, next)
}

// work is a worker's life. The goroutine goes on to run the last job of its last pass, and
// then to work again for that job's result, which spares two wake-ups for each sync of a log.
func (e *executor) work() {
	for {
		last, found := e.drain()
		if !found || !e.perform(last) {
			return
		}
	}
}

// drain makes passes until nothing is pending, and ends the worker. It leaves one job to its caller, if there is one.
func (e *executor) drain() (last job, found bool) {
	defer e.runtime.running.Done()
	e.mu.Lock()
	sent := false
	for passBegan := e.runtime.clock.Uptime(); ; {
		now := e.runtime.clock.Uptime()
		nextTimer := e.scheduleDue(now)
		more := e.active && len(e.ready) > 0
		switch {
		case more && (now-passBegan < patience || !e.holdsOutput()):
			e.giveTurn(now)
		case len(e.outbox) > 0:
			e.mu.Unlock()
			e.flush()
			e.mu.Lock()
			sent = true
			if more {
				e.launch(len(e.jobs))
				passBegan = now
			}
		case more:
			e.launch(len(e.jobs))
			passBegan = now
		default:
			if found = len(e.jobs) > 0; found {
				last = e.jobs[len(e.jobs)-1]
				e.unstarted.Add(1)
				e.launch(len(e.jobs) - 1)
			}
			e.workers--
			e.turnedAt = now - patience // any other worker may be in a long turn
			e.rearm(now, nextTimer)
			e.mu.Unlock()
			if found && sent {
				runtime.Gosched() // to the goroutines that write the messages
			}
			return last, found
		}
	}
}

// giveTurn runs the first ready actor, and releases mu meanwhile.
func (e *executor) giveTurn(now time.Duration) {
	l := e.ready[0]
	e.ready = slices.Delete(e.ready, 0, 1)
	e.turnedAt = now
	l.batch, l.inbox = l.inbox, l.batch[:0]
	l.inboxBytes = 0
	l.due = never
	e.mu.Unlock()
	due := l.turn()
	e.mu.Lock()
	l.due = due
	if due != never && !l.timed {
		l.timed = true
		e.timed = append(e.timed, l)
	}
	l.scheduled = false
	if len(l.inbox) > 0 {
		e.schedule(l)
	}
}

func (e *executor) send(p parcel) {
	if !e.shared {
		e.runtime.remote(p.from, p.to, p.msg)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.outbox = append(e.outbox, p)
	if e.workers == 0 {
		e.staff()
	}
}

func (e *executor) flush() {
	e.sending.Lock()
	defer e.sending.Unlock()
	e.mu.Lock()
	e.leaving, e.outbox = e.outbox, e.leaving[:0]
	e.mu.Unlock()
	for _, p := range e.leaving {
		e.runtime.remote(p.from, p.to, p.msg)
	}
	clear(e.leaving)
}

func (e *executor) submit(j job) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.jobs = append(e.jobs, j)
	if !e.shared {
		e.launch(1)
	}
}

// launch gives each of the first n jobs a goroutine, and empties the list.
func (e *executor) launch(n int) {
	e.unstarted.Add(int32(n))
	for _, j := range e.jobs[:n] {
		e.runtime.goroutines.run(func() {
			if e.perform(j) {
				e.work()
			}
		})
	}
	e.jobs = slices.Delete(e.jobs, 0, len(e.jobs))
}

// perform runs a job, and reports whether the caller must now work.
func (e *executor) perform(j job) (needsWorker bool) {
	e.unstarted.Add(-1)
	j.work()
	needsWorker = e.put(j.owner, letter{msg: Call(j.done)}, 0)
	if needsWorker && e.unstarted.Load() > 0 {
		runtime.Gosched() // on one thread, so that the results of a pass's jobs share the next pass
	}
	return needsWorker
}
