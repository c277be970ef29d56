package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// rebuffSpan is how long one refusal answers for other requests.
const rebuffSpan = 50 * time.Millisecond

// rebuffs remembers which shards a node has just turned events away from.
//
// Without it, every waiting request would carry its events to every replica ten
// times a second while a log has no leader. That is enough work to keep one
// from being elected, so the outage would feed itself. With it, a node that
// can't take a shard's events is sent one request's in each rebuffSpan.
type rebuffs struct {
	mu      sync.Mutex
	byShard map[event.Shard]rebuff
}

type rebuff struct {
	refused *refusal.Error
	until   time.Time
}

var errNotAnswering = refusal.New(refusal.Elsewhere, "the node is not answering")

// recall returns the refusal that stands, or nil if the node should be asked.
func (r *rebuffs) recall(s event.Shard, now time.Time) *refusal.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, ok := r.byShard[s]
	switch {
	case !ok:
	case now.Before(last.until):
		return last.refused
	case last.refused.Reason != refusal.Overloaded: // a leader's queue must be refilled by more than a scout
		r.byShard[s] = rebuff{last.refused, now.Add(rebuffSpan)}
	}
	return nil
}

// overloaded returns the refusal that stands, if it is for overload.
func (r *rebuffs) overloaded(s event.Shard, now time.Time) *refusal.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.byShard[s]; now.Before(last.until) && last.refused.Reason == refusal.Overloaded {
		return last.refused
	}
	return nil
}

// note takes the node's answer about a shard.
func (r *rebuffs) note(s event.Shard, refused *refusal.Error, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if refused == nil || !slices.Contains([]refusal.Reason{refusal.Elsewhere, refusal.Unavailable, refusal.Overloaded}, refused.Reason) {
		if r.byShard[s].refused == nil || r.byShard[s].refused.Reason != refusal.Overloaded { // which acks of earlier requests don't disprove
			delete(r.byShard, s)
		}
		return
	}
	if r.byShard == nil {
		r.byShard = map[event.Shard]rebuff{}
	}
	// Its hint of who leads would be stale by the time that it was repeated.
	r.byShard[s] = rebuff{&refusal.Error{Reason: refused.Reason, Message: refused.Message, NoRoom: refused.NoRoom}, now.Add(rebuffSpan)}
}

// askAppend takes parts to a node, less those that it has just refused the like of.
func (g *Gateway) askAppend(to *peer, parts []part, done func([]receipt, error)) {
	receipts, now := make([]receipt, len(parts)), time.Now()
	var asked []part
	for i, p := range parts {
		if receipts[i].refused = to.rebuffs.recall(p.shard, now); receipts[i].refused == nil {
			asked = append(asked, p)
		}
	}
	answered := func(answers []receipt, err error) {
		if err != nil {
			answers = slices.Repeat([]receipt{{refused: errNotAnswering}}, len(asked))
		}
		for i, now := 0, time.Now(); len(answers) > 0; i++ {
			if receipts[i].refused == nil {
				receipts[i], answers = answers[0], answers[1:]
				to.rebuffs.note(parts[i].shard, receipts[i].refused, now)
			}
		}
		done(receipts, err)
	}
	switch {
	case len(asked) == 0:
		done(receipts, nil)
	case to == g.self:
		g.appendHere(asked, func(answers []receipt) { answered(answers, nil) })
	default:
		go func() { answered(to.append(asked)) }()
	}
}

// overloadedFor returns the refusal that a source's events would meet, if that is known.
func (g *Gateway) overloadedFor(source string, firstSeq uint64, now time.Time) *refusal.Error {
	s := event.ShardOf(source, firstSeq, g.Cluster.Shards)
	if chief := g.placement(g.Region).shards[s].chief.Load(); chief != nil {
		return chief.rebuffs.overloaded(s, now)
	}
	return nil
}
