package world

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Machine outlives the processes that run on it, one at a time.
type Machine struct {
	Name   string // unique in the world
	Region event.Region
	Disk   *Disk
	// ClockError is how far ahead its time of day is.
	ClockError time.Duration
	// Drift is what its monotonic clock gains, in parts per thousand. It may be set between two processes.
	Drift int64
	// Messages counts those that it has sent to other machines, and received from them.
	Messages int

	world   *World
	process *Process
	memory  []byte        // see Memory
	gained  time.Duration // by its monotonic clock, under the processes that have ended

	metered      int // bytes sent
	meteredSince time.Duration
}

// AddMachine returns a machine with an empty disk, whose monotonic clock gains
// drift parts in a thousand.
func (w *World) AddMachine(name string, region event.Region, drift int) *Machine {
	m := &Machine{Name: name, Region: region, world: w, Drift: int64(drift)}
	m.Disk = &Disk{machine: m, root: newDirectory()}
	w.machines[name] = m
	return m
}

// Running reports whether the machine has a process, frozen or not.
func (m *Machine) Running() bool { return m.process != nil }

// Start begins a process with no actors yet.
func (m *Machine) Start() *Process {
	m.Kill()
	m.process = &Process{machine: m, born: m.world.now, started: m.world.now}
	return m.process
}

// Kill ends the process at once. What it wrote is kept, synced or not.
func (m *Machine) Kill() {
	if p := m.process; p != nil {
		m.process = nil
		m.memory = slices.Clone(m.memory) // a process that dies inside a call runs on until that returns
		m.gained += p.Uptime() - (m.world.now - p.born)
		if p.OnExit != nil {
			m.world.After(0, p.OnExit) // not now: it may be in the middle of a write, holding locks
		}
	}
}

// Memory returns bytes that outlive a process, and are zero after a boot.
func (m *Machine) Memory(size int) []byte {
	if len(m.memory) != size {
		m.memory = make([]byte, size)
	}
	return m.memory
}

// Reboot is Kill, and loses the machine's Memory. To a node, a clean stop is the same.
func (m *Machine) Reboot() {
	m.Kill()
	m.memory = nil
}

// LosePower is Reboot, and loses some of what wasn't synced.
func (m *Machine) LosePower() {
	m.Reboot()
	m.Disk.root.losePower(m.world)
}

// Freeze stops the whole process for d. Its clocks go on.
func (m *Machine) Freeze(d time.Duration) {
	if m.process != nil {
		m.process.thaws = max(m.process.thaws, m.world.now+d)
		for _, e := range m.process.envs {
			e.stall(d)
		}
	}
}

// FrozenFor returns how much longer the process stays frozen.
func (m *Machine) FrozenFor() time.Duration {
	if m.process == nil {
		return 0
	}
	return max(m.process.thaws-m.world.now, 0)
}

// Suspend is Freeze for the whole machine, whose monotonic clock stands still meanwhile.
func (m *Machine) Suspend(d time.Duration) {
	if p := m.process; p != nil && p.resumes <= m.world.now {
		p.started, p.resumes = p.started+d, m.world.now+d
		m.Freeze(d)
	}
}

// Starve stops one of the process's actors for d.
func (m *Machine) Starve(d time.Duration) {
	if m.process != nil {
		Pick(m.world, m.process.envs...).stall(d)
	}
}

// Stall is Starve for one service's actor, or that of its first shard.
func (m *Machine) Stall(service actor.Service, d time.Duration) {
	m.process.find(actor.Addr{Service: service}).stall(d)
}

// Process is one life of a node.
type Process struct {
	thaws time.Duration // when the last freeze ends

	// OnExit is called once the process has ended.
	OnExit func()

	machine *Machine
	born    time.Duration
	started time.Duration // later by each suspension
	resumes time.Duration // when the last one ends
	envs    []*env
}

// Alive reports whether the process has yet to end.
func (p *Process) Alive() bool { return p.machine.process == p }

// FS returns the machine's disk, which this process can't touch once it has ended.
func (p *Process) FS() vfs.FS { return &mount{disk: p.machine.Disk, process: p} }

// Now implements actor.Clock.
func (p *Process) Now() event.Millis {
	return Dawn + event.Millis((p.machine.world.now + p.machine.ClockError).Milliseconds())
}

// Uptime implements actor.Clock.
func (p *Process) Uptime() time.Duration {
	const startUp = time.Millisecond
	age := max(p.machine.world.now, p.resumes) - p.started
	return startUp + age + age*time.Duration(p.machine.Drift)/1000
}

// BootedFor returns what the machine's monotonic clock read when Uptime was zero.
func (p *Process) BootedFor() time.Duration { return p.born + p.machine.gained }

// Spawn adds the actor that build returns.
func (p *Process) Spawn(self actor.Addr, build func(actor.Env) actor.Actor) {
	w := p.machine.world
	e := &env{Process: p, world: w, self: self, rand: rand.New(rand.NewPCG(w.Rand.Uint64(), w.Rand.Uint64()))}
	e.logger = slog.New(logHandler{e})
	p.envs = append(p.envs, e)
	e.actor = build(e)
}

// Post hands an actor a message from the node itself.
func (p *Process) Post(to actor.Addr, msg any) { p.deliverLocally(actor.Addr{}, to, msg) }

// Broadcast posts a message to every actor.
func (p *Process) Broadcast(msg any) {
	for _, e := range p.envs {
		p.Post(e.self, msg)
	}
}

func (p *Process) find(to actor.Addr) *env {
	for _, e := range p.envs {
		if e.self.Service == to.Service && e.self.Shard == to.Shard {
			return e
		}
	}
	return nil
}

// deliverLocally keeps the order of an actor's messages, but not that between actors.
func (p *Process) deliverLocally(from, to actor.Addr, msg any) {
	if e := p.find(to); e != nil {
		e.lastLetter = max(e.lastLetter, e.world.now+e.world.Between(0, 200*time.Microsecond))
		e.world.agenda.push(e.lastLetter, e, func() { e.receive(from, msg) })
	}
}

// env implements actor.Env.
type env struct {
	*Process
	world  *World
	self   actor.Addr
	actor  actor.Actor
	rand   *rand.Rand
	logger *slog.Logger

	lastLetter time.Duration
	stalls     int
	backlog    []func()
}

func (e *env) run(fn func()) {
	switch {
	case !e.Alive():
	case e.stalls > 0:
		e.backlog = append(e.backlog, fn)
	default:
		fn()
	}
}

func (e *env) stall(d time.Duration) {
	e.stalls++
	e.world.After(d+e.world.Between(0, time.Millisecond), func() {
		e.stalls--
		backlog := e.backlog
		e.backlog = nil
		for _, fn := range backlog {
			e.run(fn)
		}
	})
}

func (e *env) receive(from actor.Addr, msg any) {
	if call, ok := msg.(actor.Call); ok {
		call()
	} else {
		e.actor.Receive(from, msg)
	}
}

func (e *env) Self() actor.Addr     { return e.self }
func (e *env) Rand() *rand.Rand     { return e.rand }
func (e *env) Logger() *slog.Logger { return e.logger }

func (e *env) Send(to actor.Addr, msg any) {
	switch {
	case !e.Alive():
	case to.Region == e.self.Region && to.Node == e.self.Node:
		e.deliverLocally(e.self, to, msg)
	default:
		e.world.send(e.machine, e.self, to, msg)
	}
}

func (e *env) After(d time.Duration, fn func()) {
	d = max(d, 0) * 1000 / time.Duration(1000+e.machine.Drift)
	e.world.agenda.push(e.world.now+d+e.world.Between(time.Microsecond, 300*time.Microsecond), e, fn)
}

// Go runs work in one step, with a wait before it and another before done. So
// the actor, and other work, can get in on both sides; a crash can also fall
// inside it, by Disk.DieAfter.
func (e *env) Go(work, done func()) {
	w, disk := e.world, e.machine.Disk
	w.agenda.push(w.now+disk.wait(), e, func() {
		work()
		w.agenda.push(w.now+disk.wait(), e, done)
	})
}

func (e *env) Parallel(n int, fn func(int)) {
	for _, i := range e.rand.Perm(n) {
		fn(i)
	}
}
