// Package lease decides which node may publish each range's multipliers.
//
// Leases are kept in the log shards, where a renewal rides in an entry that was
// being written anyway and inherits the log's protection against old disks.
// Table is the shard's side, and Holder the node's.
package lease

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Candidacy tells the lease actor which ranges this node could publish. The
// publisher sends it on every change, and at least twice in a lease's length.
type Candidacy map[event.Range]Candidate

// Candidate is one range of a Candidacy.
type Candidate struct {
	// Load is new each time that the range is loaded, so that a term never spans two copies of its prices.
	Load    uint64
	Fitness Fitness
	// Starved says that the replica keeps being late, as no single pause would make it.
	Starved bool
	// OwnThrough and TwinThrough are as in a leasepb.Bid, or zero.
	OwnThrough, TwinThrough event.Millis
}

// Fitness ranks a bid before the plan does. A replica that lags still bids,
// because under overload all do.
type Fitness uint32

// From best to worst.
const (
	// Steady has kept up with the log for a while.
	Steady Fitness = iota
	// Recovering has lately started, stalled or fallen behind.
	Recovering
	// Lagging is far behind the log.
	Lagging
)

// places is how many ranks each Fitness has: one for each of a range's copies, and one for a node that the plan doesn't name.
const places = plan.Copies + 1

// Parts of a lease's length.
const (
	renewalsPerLease = 5
	checksPerLease   = 20 // one of which is given up, for clocks that differ in rate
	candidacyLeases  = 2  // a publisher that is silent this long is taken to be stuck
)

// RenewalWait returns how long a renewal may wait for an entry, before its holder looks for another leader.
func RenewalWait(lease time.Duration) time.Duration { return 2 * lease / checksPerLease }

// headStart covers a round of the feed and a repeated renewal, by which two replicas that start together can differ.
const headStart = timing.Silence * 3 / 4

// Holder is the actor that gets and renews this node's leases, one in each
// shard where it has ranges. It counts a lease from before it asked for it, and
// stops using a range or a zone before it says so.
type Holder struct {
	env     actor.Env
	wall    func() event.Millis
	cluster *settings.Cluster
	session uint64
	view    *plan.View
	shards  []tenancy

	candidacy    Candidacy
	candidacyAt  time.Duration
	standing     atomic.Pointer[standing]
	firstGrantAt time.Duration // from any shard
}

// tenancy is the dealings with one shard.
type tenancy struct {
	granted atomic.Pointer[granted]

	leader   string
	idle     bool // the log was, at the last grant
	seq      uint64
	asked    [checksPerLease]moment // when each recent seq was sent
	answered uint64                 // the seq of the last grant
	heard    int64                  // the stamp of the last that came, used or not
	bids     map[event.Range]bid
	// yield is left out of every renewal until one is answered. A bid that shared an
	// entry with the release would hide it, and the range would never change hands.
	yield []uint32
	// outbid has the ranges that the last grant asked for. While handingOver, a timer will make them the yield.
	outbid      []uint32
	handingOver bool

	firstGrantAt time.Duration
}

type bid struct {
	Candidate
	since uint64 // every renewal from this seq on has made the bid
}

// NewHolder starts with no leases. wall reads the machine's own time of day, with all its jumps.
func NewHolder(env actor.Env, wall func() event.Millis, cluster *settings.Cluster) *Holder {
	h := &Holder{env: env, wall: wall, cluster: cluster, session: env.Rand().Uint64(), shards: make([]tenancy, cluster.Shards)}
	for s := range h.shards {
		h.shards[s].granted.Store(new(granted))
	}
	actor.OnBeat(env, cluster.Lease/checksPerLease, h.check)
	return h
}

// Session names this life of the node to the logs. It may be called from any goroutine.
func (h *Holder) Session() uint64 { return h.session }

// moment is a reading of both of the machine's clocks. A lease ends by whichever is first, because
// the time of day may be set back, and Uptime may stand still while the machine is suspended.
type moment struct {
	uptime time.Duration
	wall   event.Millis
	from   event.Millis // the time of day that an end was counted from
}

func (h *Holder) now() moment { return moment{uptime: h.env.Uptime(), wall: h.wall()} }

func (m moment) add(d time.Duration) moment {
	return moment{m.uptime + d, m.wall + event.Millis(d.Milliseconds()), m.wall}
}

// before is also false once the time of day has been set back, since it then can't show a suspension.
func (m moment) before(end moment) bool {
	return m.uptime < end.uptime && m.wall < end.wall && m.wall >= end.from
}

// Receive implements actor.Actor.
func (h *Holder) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *plan.View:
		h.view = msg
	case Candidacy:
		h.candidacy, h.candidacyAt = msg, h.env.Uptime()
		h.standing.Store(&standing{msg, h.candidacyAt})
	case *leasepb.Grant:
		if int(from.Shard) < len(h.shards) && from.Region == h.env.Self().Region {
			h.granted(from, msg)
		}
	}
}

// defers reports whether a standby leaves the first bid for a range to the preferred replica. A free lease goes to the first bidder,
// so when a region starts the standby would as often win, and have to hand the lease over later.
// A node that has been running for a while never defers, or a failover would wait.
func (h *Holder) defers(t *tenancy, r event.Range) bool {
	_, bidding := t.bids[r]
	older := func(at, age time.Duration) bool { return at != 0 && h.env.Uptime()-at >= age }
	if bidding || older(t.firstGrantAt, headStart) || older(h.firstGrantAt, timing.Stuck) {
		return false
	}
	replicas := h.view.Local.Ranges[r].Replicas
	if len(replicas) == 0 || replicas[0] == h.env.Self().Node {
		return false
	}
	preferred, known := h.view.Local.Member(replicas[0])
	return known && !preferred.Down && preferred.Slow == ""
}

func (h *Holder) check() {
	if h.view == nil {
		return
	}
	if h.env.Uptime()-h.candidacyAt > candidacyLeases*h.cluster.Lease {
		h.candidacy = nil
	}
	wants := make([][]event.Range, len(h.shards))
	for _, r := range slices.Sorted(maps.Keys(h.candidacy)) {
		wants[r.LeaseShard(len(wants))] = append(wants[r.LeaseShard(len(wants))], r)
	}
	for s, ranges := range wants {
		t := &h.shards[s]
		held := t.granted.Load()
		if len(ranges) == 0 && len(t.bids) == 0 && (t.answered == t.seq || h.env.Uptime() > held.until.uptime) {
			continue
		}
		ranges = slices.DeleteFunc(ranges, func(r event.Range) bool { return h.defers(t, r) })
		age := h.env.Uptime() - t.asked[t.seq%checksPerLease].uptime
		patience := RenewalWait(h.cluster.Lease) - h.cluster.Lease/checksPerLease/2
		if t.leader != "" && t.idle { // which takes the whole wait
			patience += h.cluster.Lease / checksPerLease
		}
		overdue := t.answered != t.seq && age >= patience
		changed := len(ranges) != len(t.bids) || len(t.yield) > 0 ||
			slices.ContainsFunc(ranges, func(r event.Range) bool { return t.bids[r].Load != h.candidacy[r].Load })
		if overdue || t.seq-t.answered > 1 { // renewals that keep changing never grow old
			t.leader = ""
		}
		if overdue || changed || age >= h.cluster.Lease/renewalsPerLease-h.cluster.Lease/checksPerLease/2 {
			h.renew(event.Shard(s), ranges)
		}
	}
}

func (h *Holder) renew(s event.Shard, ranges []event.Range) {
	t, self := &h.shards[s], h.env.Self()
	held := *t.granted.Load()
	t.seq++
	t.asked[t.seq%checksPerLease] = h.now()
	renewal := &leasepb.Renewal{Session: h.session, Node: self.Node, Seq: t.seq, ZonesSeen: held.Digest, Heard: new(t.heard), HandsOver: len(t.yield) > 0}
	bids := make(map[event.Range]bid, len(ranges))
	for _, r := range ranges {
		if slices.Contains(t.yield, uint32(r)) {
			continue
		}
		b := bid{h.candidacy[r], t.seq}
		if last, ok := t.bids[r]; ok && last.Load == b.Load {
			b.since = last.since
		}
		bids[r] = b
		renewal.Bids = append(renewal.Bids, &leasepb.Bid{Range: uint32(r), Load: b.Load, Rank: h.rank(r, b.Fitness),
			OwnThrough: int64(b.OwnThrough), TwinThrough: int64(b.TwinThrough)})
	}
	t.bids, held.holdings = bids, maps.Clone(held.holdings)
	maps.DeleteFunc(held.holdings, func(r event.Range, h holding) bool { return !t.stillBids(r, h.load, t.answered) })
	t.granted.Store(&held)

	nodes := []string{t.leader}
	if t.leader == "" {
		nodes = h.view.Local.LogNodes(s)
	}
	for _, node := range nodes {
		h.env.Send(self.Sibling(actor.Log, s).At(node), renewal)
	}
}

// candidacyStale reports whether this node may have just woken from a freeze.
func (h *Holder) candidacyStale() bool { return h.env.Uptime()-h.candidacyAt > h.cluster.Lease*3/4 }

func (h *Holder) rank(r event.Range, fitness Fitness) uint32 {
	place := slices.Index(h.view.Local.Ranges[r].Replicas, h.env.Self().Node)
	if h.candidacyStale() {
		fitness = Lagging
	}
	if h.view.Local.GivesUpLease(h.env.Self().Node, r) { // it can't wait for a successor to be Steady
		if fitness == Lagging {
			return uint32(Lagging)*places + places // after every other bid
		}
		return uint32(Lagging)*places + 1 // after a node on probation, and before one that lags
	}
	if fitness != Lagging && h.view.Local.YieldsLease(h.env.Self().Node, r) {
		return uint32(Lagging) * places // a node on probation yields to any replica but one that lags
	}
	if place < 0 || place >= places || fitness == Lagging { // nothing is gained by moving between replicas that lag
		place = places - 1
	}
	return uint32(fitness)*places + uint32(place)
}

func (h *Holder) granted(from actor.Addr, g *leasepb.Grant) {
	t := &h.shards[from.Shard]
	last, stamp := t.granted.Load(), event.Millis(g.Stamp)
	if g.Session != h.session {
		return
	}
	t.firstGrantAt = cmp.Or(t.firstGrantAt, h.env.Uptime())
	h.firstGrantAt = cmp.Or(h.firstGrantAt, h.env.Uptime())
	if t.heard = g.Stamp; g.Seq == 0 || g.Seq > t.seq || t.seq-g.Seq >= checksPerLease || g.Seq < t.answered ||
		g.Seq == t.answered && stamp <= last.Stamp {
		return
	}
	next := *last
	if g.ZonesDigest != last.Digest {
		if g.Zones == nil {
			return
		}
		next.Zones, next.leaving, next.Digest, next.ZonesSince = DecodeZones(g.Zones), DecodeZones(g.Leaving), g.ZonesDigest, stamp
	}
	// A new leader has no support at first, and what its predecessor granted still stands.
	length := h.cluster.Lease - h.cluster.Lease/checksPerLease - time.Duration(g.ShortMs)*time.Millisecond
	if until := t.asked[g.Seq%checksPerLease].add(length); until.uptime > last.until.uptime {
		next.until = until
	}
	next.Leader, next.Stamp, next.StampedAt, next.askedAt = from.Node, stamp, h.env.Uptime(), t.asked[g.Seq%checksPerLease].uptime
	if g.Seq > t.answered {
		copy(next.leads[1:], last.leads[:])
		next.leads[0] = stamp - event.Millis(next.askedAt.Milliseconds())
	}
	next.FromVersionOne = g.FromVersionOne
	next.leap = g.Leap
	next.Overridden = event.Millis(g.OverriddenMs)
	next.holdings = make(map[event.Range]holding, len(g.Holdings))
	next.steps = make(map[event.Range]uint64, len(g.Holdings))
	news := next.Digest != last.Digest
	for i, given := range g.Holdings {
		r := event.Range(given.Range)
		if g.Muted || !t.stillBids(r, given.Load, g.Seq) {
			continue
		}
		next.steps[r] = given.Steps
		if next.holdings[r] = last.holdings[r]; last.holdings[r].term != given.Term {
			next.holdings[r], news = holding{given.Load, given.Term, settled(g, i)}, true
		}
	}
	t.idle = g.Idle
	t.leader, t.answered = from.Node, g.Seq
	h.handOver(t, g.Yield)
	t.granted.Store(&next)
	if news {
		h.env.Send(h.env.Self().Sibling(actor.State, 0), Awaited{from.Shard, stamp})
	}
}

// Awaited tells the node's ranges that prices wait until they have read a shard's log this far, for a new term or zone.
type Awaited struct {
	Shard  event.Shard
	Closed event.Millis
}

// stillBids reports whether every renewal from seq on has bid for that load of r.
func (t *tenancy) stillBids(r event.Range, load, seq uint64) bool {
	b, ok := t.bids[r]
	return ok && b.Load == load && b.since <= seq
}
