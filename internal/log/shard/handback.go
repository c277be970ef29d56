package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A rebuild replaces the ranges' histories with the twin's. If the twin has lost prices too, these may hold the last copy.
// So before a log drains, its leader has the replicas of each range read what they have from the twin's hole, and commits that as steps
// of its own. They reach the twin's ranges as any step does, so a drained log has left them on three of the twin's disks.
//
// A superseded log ships no steps, so it hands over in the same way what it has published itself. See salvage.go.
// So does a log beside which abandoned replicas ran, as only the ranges have what those published. See bequest.go.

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

// twinsHole returns the twin's commit times between which it may have lost steps that this log merged, unless it has yet to find out.
// If this log is superseded, they are its own instead: from the last that the twin confirmed to its last step.
// The twin's position says nothing of those, as it is in the log that replaced this one.
func (l *leader) twinsHole() (after, through int64, known bool) {
	if l.superseded() {
		if l.history.volumeAfter(l.ledger.confirmed()).steps == 0 {
			return 0, 0, true
		}
		return int64(l.ledger.confirmed()), int64(l.drainFrom), l.draining()
	}
	t := l.theirs
	if c := l.contestedHole(); c != nil {
		after, through = c.From-1, c.Through
	} else if t.GetForgot() != shardpb.Loss_LOSS_NONE {
		after, through = t.IntactThrough, max(t.OverriddenAt, t.RepeatsUntil) // the second for a slow clock, or an override that it has forgotten
	}
	return after, through, !t.GetUnconfirmed() && !t.GetUnheard() && t.GetDoubtAfter() == 0
}

// contestedHole returns when abandoned replicas ran beside this log, if those are the steps to hand over. A hole of the twin's comes first.
func (l *leader) contestedHole() *shardpb.Stretch {
	if l.theirs.GetForgot() != shardpb.Loss_LOSS_NONE {
		return nil
	}
	return l.ledger.pairing.GetContested()
}

func (l *leader) handsOverOwn() bool { return l.superseded() || l.contestedHole() != nil }

func (l *leader) handedBack() bool {
	_, through, known := l.twinsHole()
	return known && (through == 0 || through == l.ledger.pairing.GetHandedBack())
}

// recall asks for each range's next pages. It is called for as long as an operator waits for the drain.
func (l *leader) recall() {
	l.handback.askedAt = l.env.Uptime()
	after, through, known := l.twinsHole()
	if !known || !l.holds(event.Millis(through)) {
		return
	}
	if l.holeEnd != through {
		l.beginHandback(after, through)
	}
	l.recollected = slices.DeleteFunc(l.recollected, l.recollect)
}

// holds reports whether the log has committed all the steps that it will have of a hole.
func (l *leader) holds(holeEnd event.Millis) bool {
	if l.handsOverOwn() {
		return l.ledger.closed >= holeEnd
	}
	return l.ledger.twinClosed >= min(holeEnd, l.received)
}

func (l *leader) beginHandback(after, through int64) {
	l.holeEnd, l.recollected, l.pages = through, nil, nil
	for id := range event.Range(l.Cluster.Ranges) {
		if id.LeaseShard(l.Cluster.Shards) == l.env.Self().Shard {
			first := &leasepb.Recall{Range: uint32(id), AfterMs: after, ThroughMs: through, ReadMs: int64(l.ledger.closed), Own: l.handsOverOwn()}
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
	if l.handback.askedAt == 0 || l.env.Uptime()-l.handback.askedAt > timing.SlowCall || l.handedBack() {
		return ""
	}
	if _, _, known := l.twinsHole(); !known && !l.superseded() {
		return "the other region has yet to find out whether it has lost prices"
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
