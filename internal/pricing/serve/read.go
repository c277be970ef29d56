// Package serve confirms price reads.
//
// A lease goes by clocks, which a hypervisor can stop. So a node gives out a price only after a round trip that began
// after the read did, and showed that nobody had a later epoch, and that the price lacks no cap.
//
// All of a node's waiting reads share that trip, which is a quorum read. The node keeps each log leader's last
// confirmation, and asks a majority of the voters whether their logs have changed since. One probe to a node covers
// all its logs, and is answered from memory. Whatever that leaves in doubt is put to the leader, who runs a ReadIndex.
// Most nodes of a large region ask about the caps by way of others: see relay. Rounds are spaced by their cost: see pace.
// models/reads.pml and relay.pml check the rules. journal/quorum-reads.md and reads-at-scale.md have the alternatives.
package serve

import (
	"cmp"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Need is what a Read must hear from one log.
type Need struct {
	Shard event.Shard
	// OnlyCaps asks for no more than what lease.Confirmed.KnownTo needs. The node needs no lease in that log.
	OnlyCaps bool
	// Steps asks which steps the log has accepted, which only its leader knows.
	Steps bool
}

// Read is the message that asks a Confirmer about some prices. Fill it in first, and then change nothing.
type Read struct {
	// Heard is called for each Need that a log has answered, and may be nil.
	// Done is called once every Need is answered or has timed out. Both run as the Confirmer's actor.
	Heard func(Need)
	Done  func()

	cluster *settings.Cluster
	needs   []Need

	mu       sync.Mutex
	answers  []answer
	resolved int
}

type answer struct {
	Need
	*lease.Confirmed
}

// NewRead returns a Read that needs nothing.
func NewRead(cluster *settings.Cluster) *Read { return &Read{cluster: cluster} }

// Add asks for all that Answers.Allow needs for a publication.
func (r *Read) Add(p *board.Publication) {
	r.AddLease(r.cluster.RangeOf(p.Cell), p.UnlessStep != 0, p.Surges())
}

// AddLease asks about a range's lease and the zones, and perhaps about its steps in flight and the caps.
//
// An answer about leases from the log that keeps the caps has the caps too. But it may have to wait
// for the twin or the witness, so another log's ranges ask for the caps alone.
func (r *Read) AddLease(id event.Range, steps, caps bool) {
	s := id.LeaseShard(r.cluster.Shards)
	if n := r.need(Need{Shard: s}); steps {
		n.Steps = true
	}
	if caps && s != register.Shard {
		r.AddCaps()
	}
}

// AddCaps asks how far the register has come, which keeps the caps.
func (r *Read) AddCaps() { r.need(Need{Shard: register.Shard, OnlyCaps: true}) }

func (r *Read) need(n Need) *Need {
	i := slices.IndexFunc(r.needs, func(had Need) bool { return had.Shard == n.Shard && had.OnlyCaps == n.OnlyCaps })
	if i < 0 {
		i = len(r.needs)
		r.needs = append(r.needs, n)
	}
	return &r.needs[i]
}

// Needs lists what has been asked for.
func (r *Read) Needs() []Need { return r.needs }

// Resolve settles one of the Needs, with nil if the log didn't answer.
func (r *Read) Resolve(n Need, c *lease.Confirmed) {
	r.mu.Lock()
	if c != nil {
		r.answers = append(r.answers, answer{n, c})
	}
	r.resolved++
	last := r.resolved == len(r.needs)
	r.mu.Unlock()
	if c != nil && r.Heard != nil {
		r.Heard(n)
	}
	if last {
		r.Done()
	}
}

// Answers returns those that have come so far. It may be called from any goroutine.
func (r *Read) Answers() Answers {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Answers{r.cluster, r.answers}
}

// Answers is what the logs have said since a Read was sent.
type Answers struct {
	cluster *settings.Cluster
	answers []answer
}

func (a Answers) from(s event.Shard, onlyCaps bool) *lease.Confirmed {
	for _, heard := range a.answers {
		if heard.Shard == s && heard.OnlyCaps == onlyCaps {
			return heard.Confirmed
		}
	}
	return nil
}

// Lease returns the answer about a range's lease, or nil.
func (a Answers) Lease(id event.Range) *lease.Confirmed {
	return a.from(id.LeaseShard(a.cluster.Shards), false)
}

// Caps returns the answer about the caps, or nil.
func (a Answers) Caps() *lease.Confirmed {
	return cmp.Or(a.from(register.Shard, true), a.from(register.Shard, false))
}

// Allow reports whether this node may give out a publication that it took from its own prices after the read began.
func (a Answers) Allow(p *board.Publication) bool {
	return p.ConfirmedBy(a.Lease(a.cluster.RangeOf(p.Cell))) && p.Obeys(a.Caps())
}

// Hold is the message by which another actor asks about the caps. It is sent back if the log answers.
type Hold struct {
	Answer *lease.Confirmed
	Then   func(*lease.Confirmed) // for the sender to call
}
