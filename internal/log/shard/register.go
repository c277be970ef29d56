package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/register"
	"github.com/twinsurge/twinsurge/internal/settings/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// registrar is a leader's part in keeping the caps and the policy.
type registrar struct {
	draft        *register.Register // the tip's, and what the next entry adds
	twinRegister uint64             // the digest of the twin's, as last heard
	petitions    []*petition
}

// redraft makes next the draft. The same entry archives whatever that drops, or leaves out of some incoming records.
func (l *leader) redraft(next *register.Register, incoming *registerpb.Records) {
	l.archivist.Keep(l.draft, incoming, next, l.tip.closed+1)
	l.draft = next
}

// mergeRegister takes in the twin's records.
func (l *leader) mergeRegister(theirs *registerpb.Records) { l.redraft(l.draft.Merge(theirs), theirs) }

// petition is a request that waits for an entry. So does one that only reads,
// since nothing else proves that this replica still leads.
type petition struct {
	from  actor.Addr
	order *shardpb.Order
	came  event.Millis

	reply *registerpb.Reply // once it has been carried out
	due   time.Duration     // the Uptime from which it may be answered
}

func (l *leader) petition(from actor.Addr, order *shardpb.Order) {
	const most = 1024
	if objection := l.objection(order); objection != "" {
		l.env.Send(from, &shardpb.Outcome{Id: order.Id, Refused: objection})
		return
	} else if len(l.petitions) >= most || slices.ContainsFunc(l.petitions, func(p *petition) bool { return p.order.Id == order.Id }) {
		return
	}
	if err := register.Screen(order.GetRegister(), l.Cluster); err != nil { // a node of an earlier release has let it by
		reply := &registerpb.Reply{Reason: string(refusal.Invalid), Message: strings.ToValidUTF8(err.Error(), "?")}
		l.env.Send(from, &shardpb.Outcome{Id: order.Id, Done: true, Reply: reply})
		return
	}
	l.petitions = append(l.petitions, &petition{from: from, order: order, came: l.now()})
}

// relayed is a publisher's question that a follower has passed on to its leader.
type relayed struct {
	from   actor.Addr
	id, as uint64
}

// relay lets a publisher that can't reach the leader hear of the caps. The question gets an ID of its own,
// as the leader answers only one copy of each, and the way back from the first may be the broken one.
func (s *Shard) relay(from actor.Addr, question *shardpb.Order) {
	const most = 256
	if leader := s.group.Leader(); leader != "" {
		as := s.env.Rand().Uint64()
		s.relayed = append(s.relayed[max(len(s.relayed)-most, 0):], relayed{from, question.Id, as})
		s.env.Send(s.env.Self().At(leader), &shardpb.Order{Id: as, What: question.What})
	}
}

func (s *Shard) relayBack(answer *shardpb.Outcome) {
	if i := slices.IndexFunc(s.relayed, func(r relayed) bool { return r.as == answer.Id }); i >= 0 {
		s.env.Send(s.relayed[i].from, &shardpb.Outcome{Id: s.relayed[i].id, Done: answer.Done, Refused: answer.Refused, Reply: answer.Reply})
		s.relayed = slices.Delete(s.relayed, i, i+1)
	}
}

// amend carries the petitions out in an entry, and answers once that is committed. A policy
// with a head start is answered only at its commit time, since the 2 s in which it must bind run from the answer.
func (l *leader) amend(p *proposal) {
	if l.dormant() {
		l.petitions = nil // each is asked again, and then refused
	}
	at := register.Stamp{Region: l.ledger.region, Commit: event.Millis(p.Closed), Settled: min(l.tip.closed, l.tip.twinClosed), ArchiveFull: l.archivist.Full()}
	l.petitions = slices.DeleteFunc(l.petitions, func(w *petition) bool {
		request := w.order.GetRegister()
		if w.reply == nil {
			// What the twin had acknowledged when this came is about to arrive, unless the link is cut.
			if l.draft.Unheard(request) && l.linked() && l.received < w.came && at.Commit-w.came < timing.Backlog {
				return false
			}
			next, reply := l.draft.Amend(request, at)
			l.redraft(next, nil)
			w.reply = reply
			ahead := min(event.Millis(w.reply.Policy.GetCommitMs())-at.Commit, timing.HeadStart)
			w.due = l.env.Uptime() + time.Duration(max(ahead, 0))*time.Millisecond
		}
		if l.env.Uptime() < w.due {
			return false
		}
		p.after = append(p.after, func() {
			if query := request.GetSearchArchive(); query != nil {
				w.reply.Archived = l.archivist.Search(query)
			}
			w.reply.Update = l.ledger.register.UpdateFor(request.Have, l.ledger.closed, l.ledger.twinClosed)
			l.env.Send(w.from, &shardpb.Outcome{Id: w.order.Id, Done: true, Reply: w.reply})
		})
		return true
	})
}
