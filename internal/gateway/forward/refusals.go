package forward

import (
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// RefusalTTL is how long one refusal answers for other requests.
const RefusalTTL = timing.Beat

// refusalCache remembers which shards a node has just turned events away from.
//
// Without it, every waiting request would carry its events to every replica ten
// times a second while a log has no leader. That is enough work to keep one
// from being elected, so the outage would feed itself. With it, a node that
// can't take a shard's events is sent one request's in each RefusalTTL.
type refusalCache struct {
	mu      sync.Mutex
	byShard map[refusalKey]cachedRefusal
}

// refusalKey keeps apart the parts that a follower is asked to forward, which it may take though it refuses others.
type refusalKey struct {
	shard     event.Shard
	forwarded bool
}

func keyOf(p *Part) refusalKey { return refusalKey{p.Shard, p.ForwardTo != ""} }

type cachedRefusal struct {
	refused *refusal.Error
	until   time.Time
	client  admission.Client // the only one that it stands for, if it is from the throttle
}

var errNotAnswering = refusal.New(refusal.Elsewhere, "the node is not answering")

// recall returns the refusal that stands, or nil if the node should be asked.
func (r *refusalCache) recall(p *Part, now time.Time) *refusal.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, ok := r.byShard[keyOf(p)]
	switch throttled := ok && last.refused.Resource == ingest.Intake; {
	case !ok || throttled && last.client != p.Client:
	case now.Before(last.until):
		return last.refused
	case now.Sub(last.until) > timing.Silence: // no request is waiting, and the cause may be long gone
		delete(r.byShard, keyOf(p))
	case !throttled: // this request is the probe; a leader's queue must be refilled by more than one
		last.until = now.Add(RefusalTTL)
		r.byShard[keyOf(p)] = last
	}
	return nil
}

// note takes the node's answer to a part.
func (r *refusalCache) note(p *Part, refused *refusal.Error, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if refused != nil && (refused.Reason == refusal.Elsewhere || refused.Reason == refusal.Unavailable || refused.Resource == ingest.Intake) {
		if r.byShard == nil {
			r.byShard = map[refusalKey]cachedRefusal{}
		}
		repeated := *refused
		repeated.TryNode = "" // which would be stale by then
		r.byShard[keyOf(p)] = cachedRefusal{&repeated, now.Add(RefusalTTL), p.Client}
	} else if last, ok := r.byShard[keyOf(p)]; ok && last.refused.Resource != ingest.Intake { // acks of earlier requests don't disprove that
		delete(r.byShard, keyOf(p))
	}
}

// AskAppend takes parts to a node, less those that it has just refused the like of.
func (ps *Peers) AskAppend(to *Peer, parts []Part, p pace, done func([]Receipt, error)) {
	receipts, now := make([]Receipt, len(parts)), time.Now()
	var asked []Part
	for i := range parts {
		if receipts[i].Refused = to.refusals.recall(&parts[i], now); receipts[i].Refused == nil {
			asked = append(asked, parts[i])
		}
	}
	answered := func(answers []Receipt, err error) {
		if err != nil {
			answers = slices.Repeat([]Receipt{{Refused: errNotAnswering}}, len(asked))
		}
		for i, now := 0, time.Now(); len(answers) > 0; i++ {
			if receipts[i].Refused == nil {
				receipts[i], answers = answers[0], answers[1:]
				to.refusals.note(&parts[i], receipts[i].Refused, now)
			}
		}
		done(receipts, err)
	}
	switch {
	case len(asked) == 0:
		done(receipts, nil)
	case to == ps.Self && p <= withBurst: // the leader itself waits for the end of a burst
		ps.deliverHere([]parcel{{asked, answered}})
	case to == ps.Self:
		to.appends.post(parcel{asked, answered}, p, now)
	default:
		client := asked[0].Client
		if refused := to.Reserve(client); refused != nil {
			answered(slices.Repeat([]Receipt{{Refused: refused}}, len(asked)), nil)
			return
		}
		to.appends.post(parcel{asked, func(answers []Receipt, err error) {
			to.Release(client)
			answered(answers, err)
		}}, p, now)
	}
}
