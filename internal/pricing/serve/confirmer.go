package serve

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Config sets up a Confirmer.
type Config struct {
	Cluster    *settings.Cluster
	Session    uint64 // the lease.Holder's
	HasWitness bool
	Cores      int
	// Position returns that of this node's replica of a log.
	Position func(event.Shard) *leasepb.Position
}

// Confirmer is the actor.Reads actor. It confirms its node's reads in numbered rounds, and answers other nodes' probes.
//
// Invariant: a read is resolved only by what was said in answer to rounds that began after the read came. No clock has a part in that.
type Confirmer struct {
	Config
	env  actor.Env
	view *plan.View

	seq     uint64 // of the last round
	timed   bool   // a timer will begin the next
	queries []query
	voters  voters
	pace    pace
	relay   relay
}

// NewConfirmer returns a Confirmer that confirms nothing before its first view.
func NewConfirmer(env actor.Env, cfg Config) *Confirmer {
	c := &Confirmer{Config: cfg, env: env, queries: make([]query, cfg.Cluster.Shards+1), voters: newVoters(env, cfg), pace: newPace(cfg.Cores)}
	c.relay.Confirmer = c
	for s := range event.Shard(cfg.Cluster.Shards) {
		c.queries[s] = query{Confirmer: c, shard: s}
	}
	c.queries[cfg.Cluster.Shards] = query{Confirmer: c, shard: register.Shard, onlyCaps: true}
	return c
}

func (c *Confirmer) query(s event.Shard, onlyCaps bool) *query {
	if onlyCaps {
		return &c.queries[c.Cluster.Shards]
	}
	return &c.queries[s]
}

// Receive implements actor.Actor.
func (c *Confirmer) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *plan.View:
		if c.view == nil || c.view.Local != msg.Local {
			c.relay.follow(msg.Local)
		}
		c.view = msg
	case *Read:
		c.await(msg)
	case *Hold:
		c.hold(from, msg)
	case *leasepb.Probe:
		c.pace.noteProbe(site{from.Region, from.Node}, msg, c.env.Uptime())
		c.env.Send(from, c.positions(msg))
		if msg.Caps && from.Region == c.env.Self().Region {
			c.relay.readFor(from, msg)
		}
	case *leasepb.Positions:
		if c.asked(msg.Session, msg.Seq) {
			c.voters.hear(site{from.Region, from.Node}, msg)
			c.settle()
		}
	case *leasepb.Confirmation:
		c.hearConfirmation(from, msg)
	case *witnesspb.Answer:
		s, seq := msg.Ask.GetIssuer()-c.Session, uint64(msg.Ask.GetNumber())
		if from == actor.TheWitness && s < uint64(c.Cluster.Shards) && seq <= c.seq && msg.Zones != nil {
			c.queries[s].hearWitness(seq, msg.Zones)
		}
	}
	c.relay.flush()
}

func (c *Confirmer) hearConfirmation(from actor.Addr, msg *leasepb.Confirmation) {
	switch q := msg.Question; {
	case !c.asked(q.GetSession(), q.GetSeq()) || from.Region != c.env.Self().Region:
	case from.Service == actor.Reads:
		c.relay.hear(msg)
	case int(from.Shard) < c.Cluster.Shards && (!q.GetOnlyCaps() || from.Shard == register.Shard):
		c.query(from.Shard, q.GetOnlyCaps()).hearLeader(from.Node, msg)
	}
}

func (c *Confirmer) asked(session, seq uint64) bool { return session == c.Session && seq <= c.seq }

func (c *Confirmer) await(r *Read) {
	for _, n := range r.needs {
		if c.view == nil {
			r.Resolve(n, nil)
			continue
		}
		q := c.query(n.Shard, n.OnlyCaps)
		q.waiting = append(q.waiting, waiter{read: r, need: n, after: c.seq, since: c.env.Uptime()})
	}
	if !c.timed {
		c.round()
	}
}

// awaitCaps calls then with what the caps' log says in a later round, unless that log is silent.
func (c *Confirmer) awaitCaps(then func(*lease.Confirmed)) {
	r := &Read{cluster: c.Cluster, needs: []Need{{Shard: register.Shard, OnlyCaps: true}}}
	r.Done = func() {
		if caps := r.Answers().Caps(); caps != nil {
			then(caps)
		}
	}
	c.await(r)
}

func (c *Confirmer) hold(from actor.Addr, held *Hold) {
	c.awaitCaps(func(caps *lease.Confirmed) {
		held.Answer = caps
		c.env.Send(from, held)
	})
}

// round asks whatever the waiting reads lack, and sets the timer for the next round.
func (c *Confirmer) round() {
	c.timed = false
	c.seq++
	c.relay.ask() // first, so that a log's majority is chosen to include the relay
	for i := range c.queries {
		c.timed = c.queries[i].pursue() || c.timed
	}
	if !c.timed {
		return
	}
	self := c.env.Self()
	for _, p := range c.voters.takeProbes(c.seq) {
		if p.to == (site{self.Region, self.Node}) {
			c.voters.hear(p.to, c.positions(p.Probe))
		} else {
			c.pace.charge(messagesOf(p.Probe), c.voters.peers[p.to].gap)
			c.env.Send(actor.Addr{Region: p.to.region, Node: p.to.node, Service: actor.Reads}, p.Probe)
		}
	}
	c.env.After(c.pace.endRound(c.env.Uptime()), c.round)
	c.settle()
	c.relay.flush()
}

func (c *Confirmer) settle() {
	for i := range c.queries {
		c.queries[i].settle()
	}
}

func (c *Confirmer) positions(p *leasepb.Probe) *leasepb.Positions {
	answer := &leasepb.Positions{Session: p.Session, Seq: p.Seq, GapMs: uint32(c.pace.own().Milliseconds())}
	for _, s := range p.Shards[:min(len(p.Shards), c.Cluster.Shards)] {
		if int(s) < c.Cluster.Shards {
			answer.Positions = append(answer.Positions, c.Position(event.Shard(s)))
		}
	}
	return answer
}

// waiter is one Need of a Read.
type waiter struct {
	read  *Read
	need  Need
	after uint64 // the last round that had begun when it came
	since time.Duration
}

func (w waiter) resolve(c *lease.Confirmed) { w.read.Resolve(w.need, c) }
