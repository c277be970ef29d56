package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A rebuild replaces the ranges' price histories with the twin's. If the twin has lost prices too, this region's ranges may hold the last copy.
// So before a log drains, its leader has the replicas of each range read what they have from the twin's hole, and commits those pages as
// steps. The pages reach the twin's ranges as any step does, so a drained log has left them on three of the twin's disks.
//
// The region's own prices go the same way if they can't be shipped, as one of the logs is refused, or if only the ranges have them.

// priceReturn is a leader's progress in that. The next leader begins again, which does no harm.
type priceReturn struct {
	askedAt time.Duration // when an operator last waited for it
	holeEnd int64
	ranges  []*rangeRecall // that are not done
	pages   []*leasepb.Step
	pagedAt event.Millis // the commit time of the last entry with pages
}

// rangeRecall is one range's progress. Each replica is asked for all of the hole, since one may have read a step that the logs then lost.
type rangeRecall struct {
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

// twinsHole is in the twin's log: the twin may have lost steps that this log merged.
func (s *Stage) twinsHole(received event.Millis) hole {
	if s.peer.superseded || s.peer.recorded.GetForgot() == shardpb.Loss_LOSS_NONE {
		return hole{}
	}
	if s.twinRefused() || s.life.Stage() == Refused { // so the position stands still
		return hole{s.peer.recorded.IntactThrough, max(s.peer.recorded.OverriddenAt, int64(received))}
	}
	return hole{s.peer.recorded.IntactThrough, s.peer.recorded.OverriddenAt}
}

// ownHole is in this log. The twin's offset doesn't show which steps the twin lacks, as the offset may be in another history.
func (s *Stage) ownHole() hole {
	p := s.Applied.Pairing()
	after := int64(s.unconfirmed())
	if p.Forgot != shardpb.Loss_LOSS_NONE {
		after = min(after, p.IntactThrough)
	}
	switch {
	case s.replaysTail():
		return hole{after, int64(s.drain.from)}
	case p.Forgot != shardpb.Loss_LOSS_NONE:
		return hole{after, p.OverriddenAt}
	}
	return hole{}
}

// holesEnd identifies the present holes, or is zero if there are none.
func (s *Stage) holesEnd(received event.Millis) int64 {
	return max(s.twinsHole(received).through, s.ownHole().through)
}

func (s *Stage) pricesReturned(received event.Millis) bool {
	return s.holesEnd(received) == 0 || s.holesEnd(received) == s.Applied.Pairing().HandedBack
}

// recall asks for each range's next pages. It is called for as long as an operator waits for the drain.
func (s *Stage) recall(received event.Millis) (questions []ledger.Message) {
	s.returns.askedAt = s.Uptime()
	own := s.ownHole()
	twins := s.twinsHole(received)
	if int64(s.Applied.Closed()) < own.through || int64(s.Applied.TwinClosed()) < min(twins.through, int64(received)) {
		return nil // until the log has committed all the steps that it will have of the holes
	}
	if end := s.holesEnd(received); s.returns.holeEnd != end {
		s.returns = priceReturn{askedAt: s.Uptime(), holeEnd: end, pagedAt: s.returns.pagedAt}
		s.beginRecall(own, true)
		s.beginRecall(twins, false)
	}
	s.returns.ranges = slices.DeleteFunc(s.returns.ranges, func(c *rangeRecall) bool {
		asked, done := s.askReplicas(c)
		questions = append(questions, asked...)
		return done
	})
	return questions
}

func (s *Stage) beginRecall(h hole, own bool) {
	for id := range event.Range(len(s.Plan.Local.Ranges)) {
		if h.after < h.through && id.LeaseShard(s.Cluster.Shards) == s.Self().Shard {
			first := &leasepb.Recall{Range: uint32(id), AfterMs: h.after, ThroughMs: h.through, ReadMs: int64(s.Applied.Closed()), Own: own}
			s.returns.ranges = append(s.returns.ranges, &rangeRecall{first: first, replicas: map[string]*recall{}})
		}
	}
}

// askReplicas asks a range's replicas, unless the range is done. A silent replica is waived only if another has given all.
func (s *Stage) askReplicas(c *rangeRecall) (questions []ledger.Message, done bool) {
	now := s.Uptime()
	done = true
	for _, node := range s.Plan.Local.Ranges[c.first.Range].Replicas {
		r := cmp.Or(c.replicas[node], &recall{Recall: c.first})
		c.replicas[node] = r
		if r.Recall == nil || c.whole && r.unanswered > patience {
			continue
		}
		done = false
		if now >= r.due && ledger.WeighSteps(s.returns.pages) < ledger.MaxStepBytesPerEntry {
			r.due = now + timing.Silence
			r.unanswered++
			questions = append(questions, ledger.Message{To: s.Self().Sibling(actor.Prices, 0).At(node), Body: r.Recall})
		}
	}
	return questions, done
}

// TakeRecalled takes a page of a range's prices.
func (s *Stage) TakeRecalled(node string, msg *leasepb.Recalled) {
	i := slices.IndexFunc(s.returns.ranges, func(c *rangeRecall) bool {
		r := c.replicas[node]
		return r != nil && r.Recall != nil && proto.Equal(r.Recall, msg.Recall)
	})
	if i < 0 {
		return
	}
	c := s.returns.ranges[i]
	next := new(recall)
	if len(msg.Page) > 0 {
		s.returns.pages = append(s.returns.pages, &leasepb.Step{Range: c.first.Range, Returned: msg.Page})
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

// returnAwaits says what holds up a rebuild that an operator is waiting for, if anything does.
func (s *Stage) returnAwaits(received event.Millis) string {
	if s.returns.askedAt == 0 || s.Uptime()-s.returns.askedAt > timing.SlowCall || !s.Tip.Open() || s.pricesReturned(received) {
		return ""
	}
	for _, c := range s.returns.ranges {
		for _, node := range s.Plan.Local.Ranges[c.first.Range].Replicas {
			if r := c.replicas[node]; r != nil && !c.whole && r.unanswered > patience {
				return fmt.Sprintf("range %d may hold prices that the other region has lost, and its replica on %s doesn't give them", c.first.Range, node)
			}
		}
	}
	return ""
}

// ReturnPrices moves pages into an entry, behind the holders' steps. With the last page it records that the hole
// is done, because the ranges may not run once another log has started over.
func (s *Stage) ReturnPrices(e *shardpb.Entry) {
	r := &s.returns
	for len(r.pages) > 0 && ledger.WeighSteps(e.Steps) < ledger.MaxStepBytesPerEntry {
		page := r.pages[0]
		page.Region = uint32(s.Region)
		page.CommitMs = e.Closed
		e.Steps = append(e.Steps, page)
		r.pages = r.pages[1:]
		r.pagedAt = event.Millis(e.Closed)
	}
	if r.holeEnd != 0 && len(r.ranges)+len(r.pages) == 0 && s.Tip.Pairing().HandedBack != r.holeEnd {
		s.editPairing(e).HandedBack = r.holeEnd
	}
}
