package serve

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// bypassGapPerNode spaces a node's unanswered questions that go around its relays. So while the
// caps' log has no leader, the region asks each of its replicas at most 250 times a second.
const bypassGapPerNode = 4 * time.Millisecond

// relay is a node's part in the tree by which a region reads the caps. Every surge needs that read,
// and the voters of one log can't hear from every node. So a node marks one of the probes that it sends
// anyway, and the receiver treats the question as a read of its own, in one round with all others.
//
// Invariant: a probe is answered only from a round that began after the probe came, and under the probe's own
// session and seq. So at every hop the answer is later than the read, whichever nodes it passes and whatever plans they have.
type relay struct {
	*Confirmer

	upstream []string // see RelaysOf
	inUse    bool     // in this round; otherwise the node reads the log itself
	last     attempt  // to ask upstream
	reached  int      // how many of upstream that asked
	// owedSince is when the oldest question left that no answer has followed, if owed.
	owed      bool
	owedSince time.Duration

	replies []reply // to be sent at the end of this step
}

type reply struct {
	to actor.Addr
	*leasepb.Confirmation
}

func (r *relay) follow(p *plan.Plan) { r.upstream = RelaysOf(p, r.Cluster.Shards, r.env.Self().Node) }

// ask puts the waiting reads' question to the nearest relay that is alive. Those before it are asked too, which shows when they return.
func (r *relay) ask() {
	waiting := r.query(register.Shard, true).waiting
	region, now := r.env.Self().Region, r.env.Uptime()
	patience := max(timing.Beat, 2*r.voters.trip.hedgeDelay())
	alive := slices.IndexFunc(r.upstream, func(node string) bool { return !r.voters.peers[site{region, node}].silentFor(patience, now) })
	nodes := r.upstream
	if r.inUse = alive >= 0; r.inUse {
		nodes = nodes[:alive+1]
	}
	if len(waiting) == 0 || len(nodes) == 0 {
		return
	}
	if r.last.seq > waiting[len(waiting)-1].after && len(nodes) <= r.reached && now-r.last.at < 2*patience {
		return
	}
	r.last = attempt{r.seq, now}
	r.reached = len(nodes)
	if !r.owed {
		r.owed = true
		r.owedSince = now
	}
	for _, node := range nodes {
		r.voters.probeFor(site{region, node}).Caps = true
	}
}

// mayBypass reports whether to ask the log's leader as well. A relay that is alive and gives no answer may be
// cut off from the log. More likely the log is down, and then every node of the region is in this state.
func (r *relay) mayBypass(q *query, now time.Duration) bool {
	gap := bypassGapPerNode * time.Duration(len(r.view.Local.Members))
	return r.owed && now-r.owedSince >= farHedge && (q.askedLeader.seq <= q.answered || now-q.askedLeader.at >= gap)
}

// hear takes an answer from upstream.
func (r *relay) hear(msg *leasepb.Confirmation) {
	r.owed = false
	r.query(register.Shard, true).release(lease.NewConfirmed(r.Cluster, msg), func(w waiter) bool { return w.after < msg.Question.GetSeq() })
}

// readFor reads the caps for another node. Of its probes that share a round here, only the last is answered.
func (r *relay) readFor(asker actor.Addr, p *leasepb.Probe) {
	r.awaitCaps(func(caps *lease.Confirmed) {
		r.replies = slices.DeleteFunc(r.replies, func(earlier reply) bool { return earlier.to == asker && earlier.Question.Seq <= p.Seq })
		r.replies = append(r.replies, reply{asker, caps.OfCaps(&leasepb.Question{Session: p.Session, Seq: p.Seq, OnlyCaps: true})})
	})
}

func (r *relay) flush() {
	for _, answer := range r.replies {
		r.env.Send(answer.to, answer.Confirmation)
	}
	r.replies = r.replies[:0]
}
