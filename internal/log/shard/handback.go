package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A rebuild replaces the ranges' histories with the twin's. If the twin has lost prices too, these may hold the last copy.
// So before a log drains, its leader has the replicas of each range read what they have from the twin's hole, and commits that as steps
// of its own. They reach the twin's ranges as any step does, so a drained log has left them on three of the twin's disks.
//
// The region's own prices go the same way if they can't be shipped, as one of the logs is refused, or if only the ranges have them.

// handback is a leader's progress in that. Its successor begins again, which does no harm.
type handback struct {
	askedAt     time.Duration // when an operator last waited for it
	holeEnd     int64
	recollected []*recollection // of the ranges that are not done
	pages       []*leasepb.Step
	pagedAt     event.Millis // the commit time of the last entry with any
}

// recollection is one range's. Each replica is asked for all of the hole, since one may have read a step that the logs then lost.
type recollection struct {
	first    *leasepb.Recall
	replicas map[string]*recall
	whole    bool // a replica has given all that it has
}

type recall struct {
	*leasepb.Recall // nil once that replica is done
	due             time.Duration
	unanswered      int
}

// patience is how often a replica is asked before it counts as silent.
const patience = int(timing.Gone / timing.Silence)

// hole is commit times, in (after, through], at which the twin's ranges may lack steps. The zero value is none.
type hole struct{ after, through int64 }

// twinsHole is in the twin's log: it may have lost steps that this log merged.
func (l *leader) twinsHole() hole {
	if l.superseded || l.theirs.GetForgot() == shardpb.Loss_LOSS_NONE {
		return hole{}
	}
	if l.twinRefused() || l.life.Stage() == recovery.Refused { // so the position stands still
		return hole{l.theirs.IntactThrough, max(l.theirs.OverriddenAt, int64(l.received))}
	}
	return hole{l.theirs.IntactThrough, l.theirs.OverriddenAt}
}

// ownHole is in this log. The twin's position doesn't show which steps it lacks, as that may be in another history.
func (l *leader) ownHole() hole {
	p, after := l.ledger.pairing, int64(l.unconfirmed())
	if p.Forgot != shardpb.Loss_LOSS_NONE {
		after = min(after, p.IntactThrough)
	}
	switch {
	case l.salvages():
		return hole{after, int64(l.drainFrom)}
	case p.Forgot != shardpb.Loss_LOSS_NONE:
		return hole{after, p.OverriddenAt}
	}
	return hole{}
}

// holesEnd identifies the present holes, or is zero if there are none.
func (l *leader) holesEnd() int64 { return max(l.twinsHole().through, l.ownHole().through) }

func (l *leader) handedBack() bool {
	return l.holesEnd() == 0 || l.holesEnd() == l.ledger.pairing.HandedBack
}

// recall asks for each range's next pages. It is called for as long as an operator waits for the drain.
func (l *leader) recall() {
	l.handback.askedAt = l.env.Uptime()
	own, twins := l.ownHole(), l.twinsHole()
	if int64(l.ledger.closed) < own.through || int64(l.ledger.twinClosed) < min(twins.through, int64(l.received)) {
		return // until the log has committed all the steps that it will have of them
	}
	if l.holeEnd != l.holesEnd() {
		l.handback = handback{askedAt: l.env.Uptime(), holeEnd: l.holesEnd(), pagedAt: l.pagedAt}
		l.beginRecall(own, true)
		l.beginRecall(twins, false)
	}
	l.recollected = slices.DeleteFunc(l.recollected, l.recollect)
}

func (l *leader) beginRecall(h hole, own bool) {
	for id := range event.Range(len(l.view.Local.Ranges)) {
		if h.after < h.through && id.LeaseShard(l.Cluster.Shards) == l.env.Self().Shard {
			first := &leasepb.Recall{Range: uint32(id), AfterMs: h.after, ThroughMs: h.through, ReadMs: int64(l.ledger.closed), Own: own}
			l.recollected = append(l.recollected, &recollection{first: first, replicas: map[string]*recall{}})
		}
	}
}

// recollect asks a range's replicas, unless it is done. It does without a silent one only if another has given all.
func (l *leader) recollect(c *recollection) (done bool) {
	now := l.env.Uptime()
	done = true
	for _, node := range l.view.Local.Ranges[c.first.Range].Replicas {
		r := cmp.Or(c.replicas[node], &recall{Recall: c.first})
		if c.replicas[node] = r; r.Recall == nil || c.whole && r.unanswered > patience {
			continue
		}
		if done = false; now >= r.due && weighSteps(l.pages) < maxStepBytesPerEntry {
			r.due, r.unanswered = now+timing.Silence, r.unanswered+1
			l.env.Send(l.env.Self().Sibling(actor.Prices, 0).At(node), r.Recall)
		}
	}
	return done
}

func (l *leader) takeRecalled(node string, msg *leasepb.Recalled) {
	i := slices.IndexFunc(l.recollected, func(c *recollection) bool {
		r := c.replicas[node]
		return r != nil && r.Recall != nil && proto.Equal(r.Recall, msg.Recall)
	})
	if i < 0 {
		return
	}
	c, next := l.recollected[i], new(recall)
	if len(msg.Page) > 0 {
		l.pages = append(l.pages, &leasepb.Step{Range: c.first.Range, Returned: msg.Page})
	}
	switch c.replicas[node] = next; {
	case msg.Bereft:
	case msg.NextMs >= c.first.ThroughMs:
		c.whole = true
	default:
		next.Recall = proto.CloneOf(c.first)
		next.AfterMs = msg.NextMs
	}
}

// handbackAwaits says what holds up a rebuild that an operator is waiting for, if anything does.
func (l *leader) handbackAwaits() string {
	if l.handback.askedAt == 0 || l.env.Uptime()-l.handback.askedAt > timing.SlowCall || !l.open() || l.handedBack() {
		return ""
	}
	for _, c := range l.recollected {
		for _, node := range l.view.Local.Ranges[c.first.Range].Replicas {
			if r := c.replicas[node]; r != nil && !c.whole && r.unanswered > patience {
				return fmt.Sprintf("range %d may hold prices that the other region has lost, and its replica on %s doesn't give them", c.first.Range, node)
			}
		}
	}
	return ""
}

// handBack moves pages into an entry, and with the last records that the hole is done: the ranges may not run once another log has started over.
func (l *leader) handBack(p *proposal) {
	for len(l.pages) > 0 && weighSteps(p.Steps) < maxStepBytesPerEntry {
		page := l.pages[0]
		page.Region, page.CommitMs = uint32(l.ledger.region), p.Closed
		p.Steps, l.pages, l.pagedAt = append(p.Steps, page), l.pages[1:], event.Millis(p.Closed)
	}
	if l.holeEnd != 0 && len(l.recollected)+len(l.pages) == 0 && l.tip.pairing.HandedBack != l.holeEnd {
		p.Pairing = proto.CloneOf(cmp.Or(p.Pairing, l.tip.pairing))
		p.Pairing.HandedBack = l.holeEnd
	}
}
