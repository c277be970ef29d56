// Package publisher prices the ranges whose leases this node holds, and gives out their multipliers.
//
// A price is a step in the log before it is anything else. At each tick the holder of a range
// compares the committed prices with their targets, and proposes the changes to the range's
// lease shard, whose leader accepts them only from that holder (lease.Table.Accepts). Every
// replica, in both regions, takes the steps from the log into its board.Board.
//
// So nothing is handed over. A successor's grant lies in the same log, behind every step that was
// accepted, and once it has read that far it has exactly its predecessor's prices.
// journal/prices-in-the-log.md has the design that this replaced.
package publisher

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// tickPhase puts a tick late in a send beat: that beat's acks are out, and the steps ride in the next one's entry.
	// It leaves a step two more beats to be committed before its date.
	tickPhase = board.Tick - event.Millis((2*timing.Beat+timing.Beat*3/10)/time.Millisecond)

	// A lease changes hands before that.
	_ = uint(tickPhase - lease.HandoverPhase)

	// A range looks for quotes to forget once in forgetTicks, and forgets those that have been at par for longer than the history.
	// It ages its rings as often.
	forgetTicks = 256
)

// Config sets up a Publisher.
type Config struct {
	Cluster *settings.Cluster
	Rules   *rule.Source
	Leases  *lease.Holder
	// State must have been given this package's Loader.
	State *replica.Host
	Share *history.Share // the same as the Loader has
	// Wall reads the machine's own time of day, with all its jumps.
	Wall func() event.Millis
}

// Publisher is the actor.Prices actor.
type Publisher struct {
	Config
	env    actor.Env
	region event.Region
	view   *plan.View
	round  time.Duration // of the feed

	behind   atomic.Int64 // how far this node's clock trails the foremost log's, in milliseconds
	ticks    int
	tickedAt time.Duration
	// stalledAt is when the node started, or was last found to have missed ticks.
	stalledAt time.Duration
	stalls    stalls

	candidacy   lease.Candidacy // as last sent
	candidacyAt time.Duration

	books   atomic.Pointer[books] // as of the last tick
	inquiry inquiry

	recalling map[event.Range]bool // a page is being read
	counting  bool                 // a census is being answered

	failures atomic.Uint64 // of formulas

	// These are kept for their memory.
	step    board.Step
	aims    []aim
	notices []byte
}

// New returns a Publisher that starts with its first view.
func New(env actor.Env, cfg Config) *Publisher {
	p := &Publisher{Config: cfg, env: env, region: env.Self().Region, recalling: map[event.Range]bool{}}
	p.books.Store(new(books))
	p.inquiry.words.Store(new([]word))
	return p
}

// Receive implements actor.Actor.
func (p *Publisher) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *plan.View:
		if p.round = feed.Round(msg.Local); p.view == nil {
			p.stalledAt, p.tickedAt = p.env.Uptime(), p.env.Uptime()
			p.stalls.ticked.Store(int64(p.tickedAt))
			p.keepTicking()
			p.keepAsking()
		}
		p.view = msg
		p.Share.Divide(held(msg.Local, p.env.Self().Node))
	case *leasepb.Kept:
		if from.Region == p.region {
			p.with(event.Range(msg.Range), func(r *priced, _ replica.Locked) { r.settleKept(event.Millis(msg.CommitMs)) })
		}
	case *leasepb.Recall:
		if from.Region == p.region && int(msg.Range) < p.Cluster.Ranges {
			p.recall(from, msg)
		}
	case *registerpb.Census:
		if from.Region == p.region {
			p.answerCensus(from, msg)
		}
	case *serve.Hold:
		msg.Then(msg.Answer)
	case *leasepb.Committed:
		if from.Region == p.region {
			for _, step := range msg.Steps {
				p.with(event.Range(step.Range), func(r *priced, _ replica.Locked) {
					r.confirm(step)
					r.confirmedAt = p.env.Uptime()
				})
			}
		}
	}
}

// held counts the ranges whose checkpoints a node is to have.
func held(p *plan.Plan, node string) (ranges int) {
	for r := range p.Ranges {
		if slices.Contains(p.Holders(event.Range(r)), node) {
			ranges++
		}
	}
	return ranges
}

// with calls fn under a range's lock, if the range is served here.
func (p *Publisher) with(id event.Range, fn func(*priced, replica.Locked)) {
	if locked, served := p.State.Lock(id); served {
		defer locked.Unlock()
		fn(locked.Prices().(*priced), locked)
	}
}

// now returns the time that ticks and dates go by. The logs would postpone every step of a holder whose clock trailed theirs.
func (p *Publisher) now() event.Millis { return p.env.Now() + event.Millis(p.behind.Load()) }

// keepUpWithLogs makes up for a slow clock, within timing.Skew. It goes by whole beats, so that ticks keep their place in the beat.
func (p *Publisher) keepUpWithLogs() {
	behind := span(p.Leases.Reached() - p.env.Now()).Truncate(timing.Beat)
	p.behind.Store(min(max(behind, 0), timing.Skew).Milliseconds())
}

func (p *Publisher) untilTick() time.Duration {
	return span(board.Tick - (p.now()-tickPhase)%board.Tick)
}

func (p *Publisher) keepTicking() {
	p.env.After(p.untilTick(), func() {
		p.tick()
		p.keepUpWithLogs()
		p.keepTicking()
	})
}

func (p *Publisher) tick() {
	uptime := p.env.Uptime()
	if p.stalls.tick(uptime) {
		p.stalledAt = uptime
	}
	p.ticks, p.tickedAt = p.ticks+1, uptime
	books, needed := p.latestBooks(), 0
	candidacy, drafts := lease.Candidacy{}, make([]draft, p.Cluster.Shards)
	for id := range event.Range(p.Cluster.Ranges) {
		p.with(id, func(r *priced, locked replica.Locked) {
			tenure := p.follow(id, r, locked)
			p.reportKept(id, r, locked)
			if !locked.Retired() {
				candidacy[id] = p.candidate(id, r, locked, tenure)
			}
			if (p.ticks+int(id))%forgetTicks == 0 && !r.inFlight() {
				r.Forget(p.read(id, locked) - priceHistory(p.Cluster))
			}
			if (p.ticks+int(id))%forgetTicks == forgetTicks/2 {
				r.ageRings(books.Book)
			}
			if books.neededBy(r).unready {
				books.recall(r.Rings.Reached())
			}
			own := books.neededBy(r)
			needed = max(needed, len(own.earlier))
			p.draft(id, r, locked, tenure, &own, &drafts[id.LeaseShard(len(drafts))])
		})
	}
	books.earlier = books.earlier[len(books.earlier)-needed:]
	p.books.Store(&books)
	for s := range drafts {
		p.propose(event.Shard(s), &drafts[s])
	}
	p.inquiry.late = nil
	if uptime-p.candidacyAt >= p.Cluster.Lease/3 || !maps.Equal(candidacy, p.candidacy) {
		p.candidacy, p.candidacyAt = candidacy, uptime
		p.env.Send(p.env.Self().Sibling(actor.Lease, 0), candidacy)
	}
}

// read returns how far a range has read the log that holds its prices.
func (p *Publisher) read(id event.Range, locked replica.Locked) event.Millis {
	return locked.At()[id.LeaseShard(p.Cluster.Shards)].Closed
}

// hasRead reports whether a range has every step up to a grant's commit time.
// A dormant log lets nobody publish, so the grant may be of another history, beside which that log only closes time.
// Nor does a grant from one side of an override count on the other.
func (p *Publisher) hasRead(id event.Range, locked replica.Locked, tenure lease.Tenure, granted event.Millis) bool {
	at := locked.At()[id.LeaseShard(p.Cluster.Shards)]
	return at.Closed >= granted && max(at.Overridden, feed.NeverOverridden) == max(tenure.Overridden, feed.NeverOverridden) && !locked.LeaseLogDormant()
}

// follow brings r.term into line with the lease. A lease that has lapsed is not taken up
// again, so that nothing which was in flight under it can matter afterwards.
func (p *Publisher) follow(id event.Range, r *priced, locked replica.Locked) lease.Tenure {
	tenure := p.Leases.Tenure(id, r.load)
	if tenure.Term == 0 && r.term != 0 || r.load == 0 {
		r.load = p.env.Rand().Uint64() | 1
	}
	if tenure.Term != 0 {
		r.heldAt = p.env.Uptime()
	}
	p.enter(id, r, locked, tenure)
	return tenure
}

// enter begins a term if it is new, and brings its schedule up to the present.
func (p *Publisher) enter(id event.Range, r *priced, locked replica.Locked, tenure lease.Tenure) {
	if tenure.Term != r.term {
		r.holding = holding{term: tenure.Term}
		locked.Windows().Unwatch()
	}
	r.schedule.advance(max(tenure.Date(p.now(), p.env.Uptime()), p.read(id, locked), r.foreseen))
	r.schedule.expire(p.env.Uptime())
}

// draft is one shard's Proposal in the making.
type draft struct {
	*leasepb.Proposal
	leader string // empty if an earlier proposal may have been lost

	heard  rule.Heard // the caps that it obeys
	surges []surge
	date   event.Millis // the earliest that its publications can get
}

func (p *Publisher) propose(s event.Shard, d *draft) {
	if len(d.surges) > 0 {
		d.CapsUntilMs = min(d.CapsUntilMs, int64(d.date+longestPostponement-1))
		p.vet(d, func() { p.send(s, d) })
	} else if d.Proposal != nil {
		p.send(s, d)
	}
}

func (p *Publisher) send(s event.Shard, d *draft) {
	nodes := []string{d.leader}
	if d.leader == "" {
		nodes = p.view.Local.LogNodes(s)
	}
	for _, node := range nodes {
		p.env.Send(p.env.Self().Sibling(actor.Log, s).At(node), d.Proposal)
	}
}
