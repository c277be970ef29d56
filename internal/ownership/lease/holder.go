// Package lease decides which node may publish each range's multipliers.
//
// Leases are kept in the log shards, where a renewal rides in an entry that was
// being written anyway and inherits the log's protection against old disks.
// Table is the shard's side, and Holder the node's.
package lease

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Epoch orders a cell's owners: the zone's region term, then the range's
// publisher term.
type Epoch uint64

const publisherTermBits = 32

// Candidacy tells the lease actor which ranges this node could publish: those
// that are loaded and level with the log. The state actor sends it on every
// change, and at least twice in a lease's length.
type Candidacy map[event.Range]Candidate

// Candidate is one range of a Candidacy.
type Candidate struct {
	// Load is new whenever the range's prices were started afresh, so that one
	// epoch never spans two runs of version numbers.
	Load    uint64
	Fitness Fitness
	// Ahead is a replica in step that has lately seen the other trail it in the log.
	Ahead bool
	// Priced is how far the region's logs had been read at the last step.
	Priced event.Millis
	// Steady prices have followed both regions' events for long enough to be the twin's too.
	Steady bool
}

// Fitness ranks a bid before the plan does. A publisher that lags still bids,
// because under overload all ranges do, and its prices are the latest there are.
type Fitness uint32

// From best to worst. Nodes of different versions compare these numbers.
const (
	// InStep has the holder's prices, and has kept up for a while.
	InStep Fitness = iota
	// OutOfStep is level with the log, but taking over might make prices jump.
	OutOfStep
	// Lagging is behind the log.
	Lagging
)

// Right is this node's standing for one cell at one moment.
type Right struct {
	Owner event.Region // the region that prices the cell, as far as this node knows
	Epoch Epoch        // zero unless this node may publish the cell now
	Floor event.Millis // and then only from prices that have come this far
}

// Parts of a lease's length.
const (
	renewalsPerLease = 5
	checksPerLease   = 20 // one of which is given up, for clocks that differ in rate
	candidacyLeases  = 2  // a state actor that is silent this long is taken to be stuck
)

// Holder is the actor that gets and renews this node's leases, one in each
// shard where it has ranges. It counts a lease from before it asked for it, and
// stops using a range or a zone before it says so.
type Holder struct {
	env     actor.Env
	cluster *settings.Cluster
	session uint64
	view    *plan.View
	shards  []tenancy
	changes atomic.Uint64
	terms   []atomic.Uint64 // by range: the highest ever granted

	candidacy   Candidacy
	candidacyAt time.Duration
}

// tenancy is the dealings with one shard.
type tenancy struct {
	standing atomic.Pointer[standing]

	mu          sync.Mutex                    // held to replace the standing, or to vouch for it
	vouched     map[event.Range]time.Duration // when each range's Voucher runs out
	lastVouched time.Duration                 // the latest of those
	vouchAgain  time.Duration

	leader   string
	seq      uint64
	asked    [checksPerLease]time.Duration // when each recent seq was sent
	answered uint64                        // the seq of the last grant
	stamp    int64
	bids     map[event.Range]bid
	// yield is left out of every renewal until one is answered. A bid that shared an
	// entry with the release would hide it, and the range would never change hands.
	yield []uint32
}

type bid struct {
	Candidate
	since uint64 // every renewal from this seq on has made the bid
}

// standing is what a grant allows. It is replaced, never changed.
type standing struct {
	until          time.Duration
	holdings       map[event.Range]*leasepb.Holding
	zones, leaving zone.Table
	digest         uint64
}

// NewHolder starts with no leases.
func NewHolder(env actor.Env, cluster *settings.Cluster) *Holder {
	h := &Holder{env: env, cluster: cluster, session: env.Rand().Uint64(), shards: make([]tenancy, cluster.Shards),
		terms: make([]atomic.Uint64, cluster.Ranges)}
	for s := range h.shards {
		h.shards[s].standing.Store(new(standing))
		h.shards[s].vouched = map[event.Range]time.Duration{}
	}
	actor.OnBeat(env, cluster.Lease/checksPerLease, h.check)
	return h
}

// Receive implements actor.Actor.
func (h *Holder) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *plan.View:
		h.view = msg
	case Candidacy:
		h.candidacy, h.candidacyAt = msg, h.env.Uptime()
	case *leasepb.Grant:
		if int(from.Shard) < len(h.shards) && from.Region == h.env.Self().Region {
			h.granted(from, msg)
		}
	}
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
		held := t.standing.Load()
		if len(ranges) == 0 && len(t.bids) == 0 && (t.answered == t.seq || h.env.Uptime() > held.until) {
			continue
		}
		age := h.env.Uptime() - t.asked[t.seq%checksPerLease]
		overdue := t.answered != t.seq && age >= h.cluster.Lease/checksPerLease*3/2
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
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seq++
	t.asked[t.seq%checksPerLease] = h.env.Uptime()
	renewal := &leasepb.Renewal{Session: h.session, Node: self.Node, Seq: t.seq, ZonesSeen: t.standing.Load().digest}
	wanted := make(Candidacy, len(ranges))
	for _, r := range ranges {
		if !slices.Contains(t.yield, uint32(r)) {
			wanted[r] = h.candidacy[r]
		}
	}
	h.keepVouched(t, wanted)
	bids := make(map[event.Range]bid, len(wanted))
	for _, r := range slices.Sorted(maps.Keys(wanted)) {
		b := bid{wanted[r], t.seq}
		if last, ok := t.bids[r]; ok && last.Load == b.Load {
			b.since = last.since
		}
		bids[r] = b
		renewal.Bids = append(renewal.Bids, &leasepb.Bid{Range: uint32(r), Load: b.Load, Rank: h.rank(r, b.Fitness),
			Priced: int64(b.Priced), Steady: b.Steady, Ahead: b.Ahead && !h.candidacyStale()})
	}
	t.bids = bids
	held := *t.standing.Load()
	held.holdings = t.stillBidFor(slices.Collect(maps.Values(held.holdings)), t.answered)
	h.install(t, &held)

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
	const unplanned = plan.Copies + 1
	place := slices.Index(h.view.Local.Ranges[r].Replicas, h.env.Self().Node)
	if h.candidacyStale() {
		fitness = Lagging
	}
	if place < 0 || fitness == Lagging { // nothing is gained by moving between laggards
		place = unplanned
	}
	return uint32(fitness)*(unplanned+1) + uint32(place)
}

func (h *Holder) granted(from actor.Addr, g *leasepb.Grant) {
	t := &h.shards[from.Shard]
	if g.Session != h.session || g.Seq > t.seq || t.seq-g.Seq >= checksPerLease || g.Seq < t.answered ||
		g.Seq == t.answered && g.Stamp <= t.stamp {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	next := *t.standing.Load()
	if g.Zones != nil {
		next.zones, next.leaving, next.digest = decodeZones(g.Zones), decodeZones(g.Leaving), g.ZonesDigest
	} else if g.ZonesDigest != next.digest {
		return
	}
	next.until = t.asked[g.Seq%checksPerLease] + h.cluster.Lease - h.cluster.Lease/checksPerLease
	if next.holdings = t.stillBidFor(g.Holdings, g.Seq); g.Muted {
		next.holdings = nil
	}
	if h.upsets(t.standing.Load(), &next) && h.bound(t, t.lastVouched) {
		return
	}
	t.leader, t.answered, t.stamp, t.yield = from.Node, g.Seq, g.Stamp, g.Yield
	h.install(t, &next)
}

// stillBidFor returns those of the holdings granted for a renewal that this node has not let go of since.
func (t *tenancy) stillBidFor(holdings []*leasepb.Holding, seq uint64) map[event.Range]*leasepb.Holding {
	kept := make(map[event.Range]*leasepb.Holding, len(holdings))
	for _, holding := range holdings {
		if b, ok := t.bids[event.Range(holding.Range)]; ok && b.Load == holding.Load && b.since <= seq {
			kept[event.Range(holding.Range)] = holding
		}
	}
	return kept
}

// install puts a standing in force.
func (h *Holder) install(t *tenancy, next *standing) {
	for r, held := range next.holdings {
		h.terms[r].Store(max(h.terms[r].Load(), held.Term))
	}
	last := t.standing.Swap(next)
	lapsed := last.until != next.until && last.until <= h.env.Uptime()
	if lapsed || last.digest != next.digest ||
		!maps.EqualFunc(last.holdings, next.holdings, func(a, b *leasepb.Holding) bool { return a.Term == b.Term }) {
		h.changes.Add(1)
	}
}

// Right may be called from any goroutine. It is the fence: call it before
// reading a price and again after, and send the price only if both calls gave
// the same non-zero Epoch.
func (h *Holder) Right(r event.Range, load uint64, z event.Cell) Right {
	s := h.standing(r)
	right := h.right(s, h.term(s, r, load), z)
	right.Floor = event.Millis(s.holdings[r].GetFloor())
	return right
}

func (h *Holder) right(s *standing, publisherTerm uint64, z event.Cell) Right {
	home := h.cluster.Home(z)
	regionTerm := s.zones.Term(z, home)
	right := Right{Owner: regionTerm.Owner()}
	if right.Owner == h.env.Self().Region && publisherTerm != 0 && s.leaving.Term(z, home) <= regionTerm {
		right.Epoch = Epoch(regionTerm)<<publisherTermBits | Epoch(publisherTerm)
	}
	return right
}

// Term returns the publisher term under which this node holds r now, or zero.
// It may be called from any goroutine.
func (h *Holder) Term(r event.Range, load uint64) uint64 { return h.term(h.standing(r), r, load) }

// LastTerm returns the highest term under which this process may ever have published r.
// It may be called from any goroutine.
func (h *Holder) LastTerm(r event.Range) uint64 { return h.terms[r].Load() }

// Floor returns how far r had been priced when this node was granted it, or zero.
// It may be called from any goroutine.
func (h *Holder) Floor(r event.Range) event.Millis {
	return event.Millis(h.standing(r).holdings[r].GetFloor())
}

func (h *Holder) standing(r event.Range) *standing {
	return h.shards[r.LeaseShard(len(h.shards))].standing.Load()
}

func (h *Holder) term(s *standing, r event.Range, load uint64) uint64 {
	if held := s.holdings[r]; held != nil && held.Load == load && h.env.Uptime() < s.until {
		return held.Term
	}
	return 0
}

// Changes counts the times that any Right may have changed other than by a
// lease running out. It may be called from any goroutine.
func (h *Holder) Changes() uint64 { return h.changes.Load() }
