package world

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Network says how messages between machines fare.
type Network struct {
	Local, Far time.Duration // one way, inside a region and between the two
	Weather
	// Lose, if a script sets it, picks messages that never arrive.
	Lose func(msg any) bool
	// Tap, if it is set, is shown every message as it is sent.
	Tap func(msg any)
	// Count, if it is set, is shown every message that Machine.Messages counts.
	Count func(from, to *Machine, kind string)

	cuts    []*Cut
	narrows []*narrow
	last    map[route]time.Duration // when the latest message arrives
}

// Weather is the share of messages to which each mishap befalls.
type Weather struct {
	Loss, Repeat, Overtake float64
	// A straggler is a copy that arrives up to StraggleFor late, perhaps at
	// the next process on its machine.
	Straggle    float64
	StraggleFor time.Duration
}

// A Cut reports whether it stops messages from one machine to another.
type Cut func(from, to *Machine) bool

type route struct{ from, to *Machine }

// Sever puts a cut in force until heal is called.
func (n *Network) Sever(cut Cut) (heal func()) {
	n.cuts = append(n.cuts, &cut)
	return func() { n.cuts = slices.DeleteFunc(n.cuts, func(c *Cut) bool { return c == &cut }) }
}

type narrow struct {
	covers         Cut
	bytesPerSecond int
}

// Narrow limits each route that it covers to a rate, until widen is called.
func (n *Network) Narrow(covers Cut, bytesPerSecond int) (widen func()) {
	added := &narrow{covers, bytesPerSecond}
	n.narrows = append(n.narrows, added)
	return func() { n.narrows = slices.DeleteFunc(n.narrows, func(other *narrow) bool { return other == added }) }
}

// squeeze queues a message on a narrow route. It reports false if the queue is full.
func (w *World) squeeze(r route, bytes int) bool {
	const longestQueue, framing = 5 * time.Second, 32
	n := &w.Network
	for _, limit := range n.narrows {
		if !limit.covers(r.from, r.to) {
			continue
		}
		if n.last[r] > w.now+longestQueue {
			return false
		}
		n.last[r] = max(n.last[r], w.now) + time.Duration(bytes+framing)*time.Second/time.Duration(limit.bytesPerSecond)
	}
	return true
}

// Reaches reports whether no cut lies in the way from one machine to another.
func (n *Network) Reaches(from, to *Machine) bool {
	return from == to || !slices.ContainsFunc(n.cuts, func(cut *Cut) bool { return (*cut)(from, to) })
}

// send really marshals the message, so that nodes share no memory.
func (w *World) send(source *Machine, from, to actor.Addr, msg any) {
	n, target := &w.Network, w.machines[to.Node]
	if n.Tap != nil {
		n.Tap(msg)
	}
	switch {
	case target == nil || target.Region != to.Region:
		return
	case !n.Reaches(source, target):
		w.Reached["message cut"]++
		return
	case n.Lose != nil && n.Lose(msg) || w.Chance(n.Loss):
		w.Reached["message lost"]++
		return
	}
	kind := msg.(proto.Message).ProtoReflect().Type()
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(msg.(proto.Message))
	if err != nil {
		panic(err)
	}
	if !w.squeeze(route{source, target}, len(data)) {
		w.Reached["message dropped by a full queue"]++
		return
	}
	w.record(data)
	source.meter(len(data))
	target.Messages++
	if n.Count != nil {
		n.Count(source, target, string(kind.Descriptor().Name()))
	}
	arrive := func() {
		if target.process == nil || target.process.find(to) == nil {
			return
		}
		copy, e := kind.New().Interface(), target.process.find(to)
		if err := proto.Unmarshal(data, copy); err != nil {
			panic(err)
		}
		e.run(func() { e.receive(from, copy) })
	}
	w.After(w.delay(route{source, target}), arrive)
	if w.Chance(n.Repeat) {
		w.Reached["message repeated"]++
		w.After(w.delay(route{source, target}), arrive)
	}
	if w.Chance(n.Straggle) {
		w.Reached["message straggled"]++
		w.After(w.Between(0, n.StraggleFor), arrive)
	}
}

// meter turns an exchange that feeds on itself into a failure, where it would
// otherwise take hours to simulate.
func (m *Machine) meter(bytes int) {
	const floodBytesPerSecond = 32 << 20
	if second := m.world.now.Truncate(time.Second); second != m.meteredSince {
		m.meteredSince, m.metered = second, 0
	}
	if m.Messages, m.metered = m.Messages+1, m.metered+bytes; m.metered > floodBytesPerSecond {
		panic(m.Name + " floods the network")
	}
}

// delay keeps a route's messages in order, except those that are overtaken.
func (w *World) delay(r route) time.Duration {
	n, least := &w.Network, w.Network.Local
	if r.from.Region != r.to.Region {
		least = n.Far
	}
	if w.Chance(n.Overtake) {
		w.Reached["message overtaken"]++
		return least + w.Between(0, 200*time.Millisecond)
	}
	at := max(n.last[r], w.now+least+w.Between(0, n.Local))
	n.last[r] = at
	return at - w.now
}
