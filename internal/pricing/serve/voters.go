package serve

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// site names a node of either region.
type site struct {
	region event.Region
	node   string
}

// voters keeps what other nodes have said of their logs, and chooses whom to probe.
type voters struct {
	env    actor.Env
	shards int
	nonce  uint64 // the session, which also spreads the nodes' probes over the voters
	peers  map[site]*peer
	probes []probe // of the round that is being made
	swept  time.Duration
	trip   roundTrip // to the nodes of this region
}

type peer struct {
	positions []heard // by shard
	probedAt  time.Duration
	gap       time.Duration // that it wants between probes
	// timed is the probe whose round trip is being measured, unless zero.
	timed attempt
	// owedSince is when the oldest probe left that nothing has followed, if owes.
	owes      bool
	owedSince time.Duration
	// Until shunUntil, the node is the last choice, since it has been slow.
	shunUntil time.Duration
}

// silentFor is false of a nil peer, which has yet to be probed.
func (p *peer) silentFor(d, now time.Duration) bool {
	return p != nil && p.owes && now-p.owedSince >= d
}

type heard struct {
	seq uint64
	*leasepb.Position
}

type probe struct {
	to site
	*leasepb.Probe
}

func newVoters(env actor.Env, cfg Config) voters {
	return voters{env: env, shards: cfg.Cluster.Shards, nonce: cfg.Session, peers: map[site]*peer{}}
}

func (v *voters) hear(from site, msg *leasepb.Positions) {
	p := v.peers[from]
	if p == nil {
		return
	}
	self, now := v.env.Self(), v.env.Uptime()
	if p.silentFor(v.trip.hedgeDelay(), now) {
		p.shunUntil = now + timing.Silence
	}
	if msg.Seq == p.timed.seq && from.region == self.Region && from.node != self.Node {
		v.trip.observe(now - p.timed.at)
	}
	if msg.Seq >= p.timed.seq {
		p.timed = attempt{}
	}
	p.owes = false
	p.gap = time.Duration(msg.GapMs) * time.Millisecond
	for _, at := range msg.Positions {
		if int(at.Shard) < v.shards && msg.Seq > p.positions[at.Shard].seq {
			p.positions[at.Shard] = heard{msg.Seq, at}
		}
	}
}

func (v *voters) position(at site, s event.Shard) heard {
	if p := v.peers[at]; p != nil {
		return p.positions[s]
	}
	return heard{}
}

// tally holds a region's voters to a leader's place in their log, which may be nil. changed picks the index that must not have passed that place.
func (v *voters) tally(region event.Region, s event.Shard, at *leasepb.ReadIndex, changed func(*leasepb.Position) uint64) (t tally) {
	backed := make([]uint64, 0, 8) // the round of each backer's word
	for _, voter := range at.GetVoters() {
		h := v.position(site{region, voter.Node}, s)
		if h.GetId() != voter.Id || h.GetTerm() != at.Term || changed(h.Position) > at.Index {
			t.doubt = max(t.doubt, h.seq)
			continue
		}
		backed = append(backed, h.seq)
		t.closed = max(t.closed, event.Millis(h.GetClosedMs()))
	}
	if majority := len(at.GetVoters())/2 + 1; len(backed) >= majority {
		slices.Sort(backed)
		t.own = backed[len(backed)-majority]
		t.through = t.own
	}
	return t
}

// probeMajority chooses the cheapest majority of a log of this region: first this node and those
// that the round probes anyway, then followers, then the leader, then any that has been slow, and last any that is silent or has restarted.
func (v *voters) probeMajority(s event.Shard, at *leasepb.ReadIndex) {
	self, now := v.env.Self(), v.env.Uptime()
	cost := func(voter *leasepb.Voter) int {
		to := site{self.Region, voter.Node}
		switch p, h := v.peers[to], v.position(to, s); {
		case p.silentFor(farHedge, now), h.seq != 0 && h.Id != voter.Id && now-p.probedAt < timing.Silence:
			return 4
		case p != nil && now < p.shunUntil, p.silentFor(v.trip.hedgeDelay(), now):
			return 3
		case voter.Node == self.Node || v.find(to) != nil:
			return 0
		case voter != at.Voters[0]:
			return 1
		}
		return 2
	}
	order := append(make([]*leasepb.Voter, 0, 8), at.Voters...)
	slices.SortFunc(order, func(a, b *leasepb.Voter) int {
		return cmp.Or(cmp.Compare(cost(a), cost(b)), cmp.Compare(a.Id^v.nonce, b.Id^v.nonce))
	})
	for _, voter := range order[:min(len(order)/2+1, len(order))] {
		v.add(site{self.Region, voter.Node}, s)
	}
}

// majoritySilent reports whether too few of a log's voters in this region can be reached for a quorum read.
func (v *voters) majoritySilent(at *leasepb.ReadIndex) bool {
	silent := 0
	for _, voter := range at.Voters {
		if v.peers[site{v.env.Self().Region, voter.Node}].silentFor(farHedge, v.env.Uptime()) {
			silent++
		}
	}
	return 2*silent >= len(at.Voters)
}

func (v *voters) probeAll(region event.Region, s event.Shard, at *leasepb.ReadIndex) {
	for _, voter := range at.GetVoters() {
		v.add(site{region, voter.Node}, s)
	}
}

func (v *voters) find(to site) *leasepb.Probe {
	if i := slices.IndexFunc(v.probes, func(p probe) bool { return p.to == to }); i >= 0 {
		return v.probes[i].Probe
	}
	return nil
}

// probeFor returns this round's probe of a node, which may be a new one.
func (v *voters) probeFor(to site) *leasepb.Probe {
	p := v.find(to)
	if p == nil {
		p = &leasepb.Probe{Session: v.nonce}
		v.probes = append(v.probes, probe{to, p})
	}
	return p
}

func (v *voters) add(to site, s event.Shard) {
	if p := v.probeFor(to); !slices.Contains(p.Shards, uint32(s)) {
		p.Shards = append(p.Shards, uint32(s))
	}
}

// takeProbes returns a round's probes, one for each node.
func (v *voters) takeProbes(seq uint64) []probe {
	now, probes := v.env.Uptime(), v.probes
	v.probes = nil
	for _, sent := range probes {
		sent.Seq = seq
		p := v.peers[sent.to]
		if p == nil {
			p = &peer{positions: make([]heard, v.shards)}
			v.peers[sent.to] = p
		}
		if !p.owes {
			p.owes = true
			p.owedSince = now
		}
		if p.timed == (attempt{}) {
			p.timed = attempt{seq, now}
		}
		p.probedAt = now
	}
	if now-v.swept > timing.Gone { // which also gives a silent node another turn
		v.swept = now
		maps.DeleteFunc(v.peers, func(_ site, p *peer) bool { return now-p.probedAt > timing.Gone })
	}
	return probes
}
