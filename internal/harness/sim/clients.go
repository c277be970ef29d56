package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	sendTimeout = 2 * time.Second
	maxPending  = 40
	// A client gives up this long after the age limit. No gateway stands in front
	// of the simulated logs, so it is they that have to turn such events away.
	insistFor = 100 * time.Second
)

// clients send and read.
type clients struct {
	cells   []event.Cell
	sources []*source
	pending int
	spread  int  // the most shards that a source is spread over
	signals int  // that they know to be declared
	careful bool // they reuse no identity
	closing bool

	spreadTakenBack bool // by the restore of a backup whose plan had fewer shards
}

// source is a sender, and all that it has ever made.
type source struct {
	routed   bool // it passes over a dead node at once, so that a script can tell where and when its events arrive
	name     string
	home     event.Region
	firstSeq uint64
	facts    []*audit.Fact
}

// batch is a stretch of one source's events, within one page, being sent until it is acknowledged.
type batch struct {
	routed bool // as its source is
	event.Span
	facts []*audit.Fact
	to    *region
	try   int // the latest attempt; negative once the client is finished with it

	rival    *batch // the same identities with other content
	storedBy [2]int // by region: zero unless that took it as new, and then one more than the losses that it had had
}

func (r *run) startClients() {
	const newYork, baseCell, lastDigit = 0x892a100d2c3ffff, 1 << 45, 1 << 18
	for zone := range event.Cell(3) {
		r.clients.cells = append(r.clients.cells, newYork+zone*baseCell, newYork+zone*baseCell+lastDigit)
	}
	for i := range r.shape.sources {
		r.clients.sources = append(r.clients.sources, &source{name: fmt.Sprint("source-", r.Rand.IntN(1000), "-", i),
			home: event.Region(i % 2), firstSeq: world.Pick[uint64](r.World, 0, 1<<event.PageBits-40, 1<<63)})
	}
	if r.shape.varied {
		r.varyUse()
	}
	r.every(r.shape.sendEvery, r.sendSomething)
	r.every(100*ms, r.readSomething)
	if r.shape.signals {
		r.every(1500*ms, r.declareSomething)
	}
}

func (r *run) sendSomething() {
	if r.clients.closing || r.clients.pending >= maxPending {
		return
	}
	if r.Chance(0.03) && !r.clients.careful {
		r.reuseIdentity()
	}
	r.spreadSources()
	s := world.Pick(r.World, r.clients.sources...)
	from, region := len(s.facts), s.home
	for range 1 + r.Rand.IntN(6) {
		e := r.newEvent()
		if r.shape.repeats && len(s.facts) > 0 && r.Chance(0.6) {
			e = resemble(e, s.facts[len(s.facts)-1].Event, len(s.facts) > from && r.Chance(0.8))
		}
		s.facts = append(s.facts, r.ledger.Add(e))
	}
	r.send(s, from, len(s.facts), region)
	if r.Chance(r.shape.resend) { // with other bounds, and soon enough to race the first or long after
		to := len(s.facts) - r.Rand.IntN(min(world.Pick(r.World, 1, 10, len(s.facts)), len(s.facts)))
		r.send(s, max(0, to-1-r.Rand.IntN(12)), to, event.Region(r.Rand.IntN(2)))
	}
}

// reuseIdentity sends two events under one identity. A region may take only one
// of them, but where each takes its own, both count.
func (r *run) reuseIdentity() {
	for _, b := range r.twoVersions() {
		b.to = world.Pick(r.World, r.regions[:]...)
		r.clients.pending++
		r.attempt(b, nil)
	}
}

// twoVersions returns two events with one identity, yet to be sent.
func (r *run) twoVersions() (versions [2]*batch) {
	seq := r.Rand.Uint64()
	for i := range versions {
		e := r.newEvent()
		e.Time = r.Now()
		versions[i] = &batch{Span: event.NewSpan("careless", seq, []event.Event{e}), facts: []*audit.Fact{r.ledger.Add(e)}}
	}
	for i, b := range versions {
		b.rival = versions[1-i]
	}
	return versions
}

func (r *run) finish(b *batch) {
	if b.try > 0 {
		b.try = -1
		r.clients.pending--
	}
}

func (r *run) newEvent() event.Event {
	cluster := &r.shape.cluster
	offset := world.Pick(r.World, 0, 0, 0, -r.Between(0, min(cluster.MaxAge, 70*time.Second)),
		-r.Between(0, min(cluster.MaxAge, 20*time.Minute)), r.Between(0, cluster.MaxAhead))
	return r.asSignal(event.Event{Time: r.Now() + event.Millis(offset.Milliseconds()), Cell: world.Pick(r.World, r.clients.cells...),
		Actor: r.Rand.Uint64N(world.Pick[uint64](r.World, 4, 60)), FareCents: r.Rand.Uint32(),
		Kind: world.Pick(r.World, event.DriverAvailable, event.DriverBusy, event.RideRequest, event.RideRequest, event.TripCompleted)})
}

// resemble makes an event the same as another but for its time, or with sameTime altogether, and takes away its fare.
func resemble(e, other event.Event, sameTime bool) event.Event {
	if other.FareCents = 0; !sameTime {
		other.Time = e.Time
	}
	return other
}

func (r *run) send(s *source, from, to int, region event.Region) {
	for seq, facts := range event.Pages(s.firstSeq+uint64(from), s.facts[from:to]) {
		events := make([]event.Event, len(facts))
		for i, f := range facts {
			events[i] = f.Event
		}
		r.clients.pending++
		span := event.NewSpan(s.name, seq, events)
		span.DigestEach = seq%8 != 0 && !r.shape.vouching
		r.attempt(&batch{Span: span, facts: facts, to: r.regions[region], routed: s.routed}, nil)
	}
}

// attempt sends a batch once, to n or else to any replica of its shard.
func (r *run) attempt(b *batch, n *server) {
	b.try++
	try, shardID := b.try, event.ShardOf(b.Source, b.FirstSeq, r.shape.cluster.Shards)
	again := func(wait time.Duration, n *server) {
		r.After(wait, func() {
			if b.try == try {
				r.retry(b, n)
			}
		})
	}
	if n == nil && b.to.plan != nil && int(shardID) < len(b.to.plan.Shards) {
		nodes := b.to.plan.LogNodes(shardID)
		n = b.to.find(world.Pick(r.World, nodes...))
		for i := 0; b.routed && !n.Running() && i < len(nodes); i++ {
			n = b.to.find(nodes[i])
		}
	} else if n == nil {
		n = b.to.anyNode()
	}
	if again(sendTimeout, nil); !n.Running() {
		return
	}
	send, life := r.ledger.Send(b.facts, n.Region, shardID, r.Elapsed()), n.life
	n.Post(n.addr(actor.Log, shardID), &shard.Append{Spans: []event.Span{b.Span}, Done: func(ack shard.Ack, err error) {
		refused, _ := errors.AsType[*refusal.Error](err)
		switch {
		case !life.Alive():
		case err == nil:
			r.acknowledged(b, send, ack, n)
		case refused.Reason == refusal.IdentityReused && b.rival != nil:
			r.Reached["reuse refused"]++
			send.Refuse()
			r.finish(b)
		case refused.Reason == refusal.IdentityReused:
			r.fail(fmt.Errorf("false alarm: %s refused a faithful resend: %w", n.Name, err))
		case refused.Reason == refusal.Elsewhere && refused.TryNode != "" && refused.TryNode != n.Name:
			send.Refuse()
			again(20*ms, b.to.find(refused.TryNode))
		default:
			r.Reached["refused: "+string(refused.Reason)]++
			again(r.Between(100*ms, sendTimeout), nil)
		}
	}})
}

func (r *run) retry(b *batch, n *server) {
	age := time.Duration(r.Now()-b.Earliest) * ms
	if age > r.shape.cluster.MaxAge+insistFor || r.clients.closing && age > r.shape.cluster.MaxAge {
		r.finish(b)
		return
	}
	if n == nil && r.Chance(0.3) {
		b.to = b.to.twin()
	}
	r.attempt(b, n)
}

func (r *run) acknowledged(b *batch, send *audit.Send, ack shard.Ack, by *server) {
	r.Note("%s acknowledges %s %d+%d: %+v", by.Name, b.Source, b.FirstSeq, b.Count, ack)
	send.Ack(ack.Commit, r.Now())
	if ack.Accepted == 0 {
		send.FoundDuplicates(r.Elapsed())
	}
	r.Reached["event accepted"] += ack.Accepted
	if int(event.ShardOf(b.Source, b.FirstSeq, r.shape.cluster.Shards)) >= r.shape.cluster.Shards {
		r.Reached["event accepted by an added log"] += ack.Accepted
		r.Reached["duplicate found by an added log"] += ack.Duplicates
	}
	r.Reached["event found to be a duplicate"] += ack.Duplicates
	if ack.Accepted+ack.Duplicates != b.Count {
		r.fail(fmt.Errorf("miscounted: %s answered %d events with %+v", by.Name, b.Count, ack))
	}
	if b.rival != nil && ack.Accepted > 0 {
		b.storedBy[by.Region] = 1 + len(by.region.lost)
		rival := b.rival.storedBy[by.Region]
		if rival != 0 && !r.excuses.Grant("reuse_after_loss", rival != b.storedBy[by.Region] || by.region.unmended) {
			r.fail(fmt.Errorf("reuse unnoticed: the %v took two events as seq %d", by.Region, b.FirstSeq))
		}
	}
	r.finish(b)
}

func (r *run) unanswered() error {
	if r.clients.pending > 0 {
		return fmt.Errorf("%d batches are still unanswered", r.clients.pending)
	}
	return nil
}

func (g *region) find(name string) *server {
	for _, n := range g.nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}
