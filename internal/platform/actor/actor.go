// Package actor is the seam between protocol logic and the world. Protocol
// code is written as actors: single-threaded, and given their clock, randomness,
// network and background work through an Env. A node runs actors on as many
// goroutines as they need; the simulator runs all of them on one, from a seed.
//
// So that a seed replays, an actor starts no goroutine, reads no clock, and
// lets no map order reach a decision or the order of its messages.
package actor

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Service names a kind of actor.
type Service uint8

// The actors of a node. Log and Feed exist once for each log shard.
const (
	Log Service = iota + 1
	Feed
	State
	Checkpoints
	Lease
	Orders
	Prices
	// Witness is no actor of a node. It is the third site.
	Witness
	Reads
)

// Addr names an actor anywhere in the two regions.
type Addr struct {
	Region  event.Region
	Node    string
	Service Service
	Shard   event.Shard
}

// TheWitness is its address, which is in neither region.
var TheWitness = Addr{Region: event.West + 1, Node: "witness", Service: Witness}

// At returns the address of the same actor on another node of the region.
func (a Addr) At(node string) Addr {
	a.Node = node
	return a
}

// Sibling returns the address of another actor on the same node.
func (a Addr) Sibling(s Service, shard event.Shard) Addr {
	a.Service, a.Shard = s, shard
	return a
}

// Actor reacts to messages, one at a time. It ignores those it doesn't know,
// and trusts nothing about the fields of one that came from another node.
type Actor interface {
	Receive(from Addr, msg any)
}

// Clock tells two kinds of time. It may be used from any goroutine.
type Clock interface {
	// Now is the time of day. It may be wrong, and may jump.
	Now() event.Millis
	// Uptime never jumps, and keeps counting while the process is frozen.
	Uptime() time.Duration
}

// Env is an actor's view of the world. Apart from Clock, Self and Send, it is used
// only by the actor itself, and the functions given to it run as the actor,
// except where they say otherwise.
type Env interface {
	Clock
	Self() Addr
	Rand() *rand.Rand
	Logger() *slog.Logger

	// Send never blocks. Within a node, msg may be any value and arrives in
	// order. To another node it must be a protobuf message, and may be lost,
	// delayed, repeated or overtaken. The sender doesn't change it afterwards.
	Send(to Addr, msg any)
	// After calls fn once d has passed.
	After(d time.Duration, fn func())
	// Go runs work, which may block on a disk, outside the actor; then done.
	Go(work, done func())
	// Parallel calls fn(0) to fn(n-1), perhaps on several cores, and waits.
	Parallel(n int, fn func(i int))
}

// OnBeat calls fn for as long as the actor lives, at whole multiples of the
// interval, so that the timers of a node's actors share their wake-ups.
func OnBeat(env Env, interval time.Duration, fn func()) {
	env.After(UntilBeat(env, interval), func() {
		fn()
		OnBeat(env, interval, fn)
	})
}

// UntilBeat returns the time left to the next whole multiple of the interval.
func UntilBeat(clock Clock, interval time.Duration) time.Duration {
	return interval - clock.Uptime()%interval
}

// Call is a message that the runtime runs as the receiving actor, in place of
// Receive. It is how the rest of a node reaches an actor's methods.
type Call func()

// Background begins one piece of background work that can wait, and returns what
// that calls between its steps so that live work goes first. Nil never gives way.
type Background func() (giveWay func())

// While begins such work, which gives way only at the steps at which canWait says so.
func (c Background) While(canWait func() bool) (giveWay func()) {
	if c == nil {
		return func() {}
	}
	yield := c()
	return func() {
		if canWait() {
			yield()
		}
	}
}

// Busy returns the share of the node's cores that has been in use just now, by any
// process. It may be called from any goroutine. Nil is a node that always has time.
type Busy func() float64

// BusyEnough is the share up to which background work may fill a node's cores. Beyond it, reads queue for them.
const BusyEnough = 0.8

// Share calls b, unless it is nil.
func (b Busy) Share() float64 {
	if b == nil {
		return 0
	}
	return b()
}

// Arriving tells a log that a long message from the other region is still coming in, so that it doesn't take a slow link for a broken one.
type Arriving struct{}
