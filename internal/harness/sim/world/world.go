// Package world is a deterministic stand-in for everything around the protocol
// code: time, machines, their disks and the network between them. It all runs
// on the caller's goroutine, and every choice comes from one seed.
package world

import (
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Dawn is the true time of day at which every World starts.
const Dawn event.Millis = 1_800_000_000_000

// World holds the clock and everything that is due.
type World struct {
	Rand    *rand.Rand
	Network Network
	// Reached counts what happened, by name: faults that took effect, and the
	// lines that the nodes logged.
	Reached map[string]int
	// Transcript, if set, is given the nodes' logs and every Note.
	Transcript io.Writer
	// OnLog, if set, is shown every line that Reached counts.
	OnLog func(actor.Addr, slog.Record)

	now      time.Duration
	agenda   agenda
	machines map[string]*Machine
	trace    *xxhash.Digest
}

// New returns an empty world.
func New(seed uint64) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, 0x7477696e)), Reached: map[string]int{}, Network: Network{last: map[route]time.Duration{}},
		machines: map[string]*Machine{}, trace: xxhash.New()}
}

// Elapsed returns the true time since Dawn.
func (w *World) Elapsed() time.Duration { return w.now }

// Now returns the true time of day.
func (w *World) Now() event.Millis { return Dawn + event.Millis(w.now.Milliseconds()) }

// After calls fn, outside any machine, once d has passed.
func (w *World) After(d time.Duration, fn func()) { w.agenda.push(w.now+d, nil, fn) }

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for len(w.agenda.due) > 0 && w.agenda.due[0].at <= end {
		next := w.agenda.pop()
		w.now = next.at
		if next.as == nil {
			next.fn()
		} else {
			next.as.run(next.fn)
		}
	}
	w.now = end
}

// Trace digests every message and disk write so far, with its time. Two runs of
// one seed must agree on it.
func (w *World) Trace() uint64 { return w.trace.Sum64() }

func (w *World) record(data []byte) {
	var at [8]byte
	binary.LittleEndian.PutUint64(at[:], uint64(w.now))
	w.trace.Write(at[:])
	w.trace.Write(data)
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Between returns a time from lo to hi.
func (w *World) Between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Rand.Int64N(int64(hi-lo)+1))
}

// Pick returns one of the options.
func Pick[T any](w *World, options ...T) T { return options[w.Rand.IntN(len(options))] }

type appointment struct {
	at    time.Duration
	order uint64
	as    *env
	fn    func()
}

func (a *appointment) before(b *appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// agenda is a binary heap. Package heap would allocate for each appointment,
// and this is the simulator's inner loop.
type agenda struct {
	due  []appointment
	made uint64
}

func (a *agenda) push(at time.Duration, as *env, fn func()) {
	a.made++
	a.due = append(a.due, appointment{at, a.made, as, fn})
	for i := len(a.due) - 1; i > 0 && a.due[i].before(&a.due[(i-1)/2]); i = (i - 1) / 2 {
		a.due[i], a.due[(i-1)/2] = a.due[(i-1)/2], a.due[i]
	}
}

func (a *agenda) pop() appointment {
	first, n := a.due[0], len(a.due)-1
	a.due[0], a.due[n] = a.due[n], appointment{}
	a.due = a.due[:n]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < n && a.due[child+1].before(&a.due[child]) {
			child++
		}
		if child >= n || !a.due[child].before(&a.due[i]) {
			return first
		}
		a.due[i], a.due[child], i = a.due[child], a.due[i], child
	}
}
