package shard

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/register"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Abandoned replicas that went on by themselves have acknowledged events and caps: see quorum/heir.go. Before it gives way, each
// sends those that the twin has not confirmed to the leader of the log that replaced it, which takes them as a sender's resend.
// That needs no election and no link. It takes in the entries that are not applied, since a disk is the last to hear of a commit.
//
// A range that has read their log would count those events twice. Its commit time may well be one of the other log's too,
// so that log records when both were running, and every range that goes on from such a time counts as strayed.

// bequest is a replica's progress in that.
type bequest struct {
	to      uint64 // the heir's lineage
	handed  uint64 // the last entry that it has, or doesn't need
	reading bool
	closed  int64 // the latest commit time that was read
	told    bool  // it has answered an offer, and so knows how far this log went

	offer        *shardpb.Bequest // on its way
	offerThrough uint64
	offerDue     time.Duration
}

// bequeath repeats the offer that is on its way, or reads the next.
func (s *Shard) bequeath() {
	heir := s.group.Heir()
	if heir.Lineage == 0 {
		s.bequest = nil
		return
	}
	if s.bequest == nil || s.bequest.to != heir.Lineage {
		s.bequest = &bequest{to: heir.Lineage, handed: max(heir.Shared, s.lastConfirmed(heir))}
	}
	switch b, now := s.bequest, s.env.Uptime(); {
	case b.reading:
	case b.handed >= s.log.Last().Index && (b.told || heir.Leader == ""):
		s.bequest = nil
		s.group.Bequeathed()
	case b.offer == nil:
		s.readBequest(b)
	case heir.Leader != "" && now >= b.offerDue:
		b.offerDue = now + timing.Silence
		s.env.Send(s.env.Self().At(heir.Leader), b.offer)
	}
}

// lastConfirmed returns the index of the entry up to which the twin is sure to have this log.
func (s *Shard) lastConfirmed(heir quorum.Heir) uint64 {
	if index, ok := s.history.indexAfter(s.ledger.confirmed()); ok {
		return index - 1
	}
	return heir.Applied
}

func (s *Shard) readBequest(b *bequest) {
	r, records, through, last := s.replica, s.ledger.register, b.handed, s.log.Last().Index
	offer := &shardpb.Bequest{Id: s.env.Rand().Uint64(), Lineage: b.to, Closed: max(b.closed, int64(s.ledger.closed))}
	var err error
	b.reading = true
	s.env.Go(func() { through, err = fillBequest(offer, r.log, records, through, last) }, func() {
		switch b.reading = false; {
		case s.replica != r || r.bequest != b:
			return
		case errors.Is(err, wal.ErrTrimmed): // the twin has those
			b.handed = max(b.handed, r.log.Base().Index)
			return
		case err != nil:
			r.group.Stop(err)
			return
		case len(offer.Spans) == 0 && offer.Register == nil && through > b.handed:
			b.handed = through
		default:
			b.offer, b.offerThrough, b.offerDue = offer, through, 0
		}
		b.closed, b.told = offer.Closed, b.told && offer.Closed == b.closed
		s.bequeath()
	})
}

// fillBequest adds some of the entries after one, and returns how far it got. A change to the register goes with all of that.
func fillBequest(b *shardpb.Bequest, log *wal.Log, records *register.Register, after, last uint64) (through uint64, _ error) {
	amended := false
	for through = after; through < last && len(b.Spans) < maxShipmentBytes && through-after < maxShipmentLines; through++ {
		e := new(shardpb.Entry)
		stored, err := log.Entry(through + 1)
		if err == nil && !stored.Roster {
			err = wire.Unmarshal(stored.Data, e)
		}
		if err != nil {
			return after, err
		}
		b.Closed = max(b.Closed, e.Closed)
		if b.Spans = append(b.Spans, ownSpans(e)...); e.Register != nil {
			records, amended = records.Merge(e.Register), true
		}
	}
	if amended {
		b.Register = records.Records()
	}
	return through, nil
}

func (s *Shard) onInherited(answer *shardpb.Inherited) {
	if b := s.bequest; b != nil && b.offer != nil && b.offer.Id == answer.Id {
		b.handed, b.offer, b.told = b.offerThrough, nil, true
		s.bequeath()
	}
}

// inheritance is what a leader has of bequests that wait for an entry.
type inheritance struct {
	inheriting map[string]bool // by node
	contested  int64           // the latest commit time of their logs, if those ran beside this one
}

// inherit answers once a bequest is committed. A superseded log takes it too, since that passes it on to the twin.
func (l *leader) inherit(from actor.Addr, b *shardpb.Bequest) {
	check := func(s *event.Span) error { return event.CheckBlock(s.Block) }
	if b.Lineage != l.group.Lineage() || l.inheriting[from.Node] || eachSpan(b.Spans, check) != nil || l.open() && l.newlyOverridden() {
		return
	}
	since := l.tip.pairing.OverriddenAt                                              // zero after a rebuild, whose incarnation their log never had
	contests := l.open() && l.discord != disowned && since != 0 && b.Closed >= since // else it is to be rebuilt, or they stopped in time
	if !contests && len(b.Spans) == 0 && b.Register == nil {
		l.env.Send(from, &shardpb.Inherited{Id: b.Id})
		return
	}
	if l.refusing() != nil && (!l.superseded() || l.draining()) {
		return
	}
	if contests {
		l.contested = max(l.contested, b.Closed)
	}
	l.draft, l.inheriting[from.Node] = l.draft.Merge(b.Register), true
	l.waiting.push(l.resend(from, b))
	l.commitSoon()
}

// resend makes a request of a bequest. Events that are too old to be told from a resend are left out, and counted.
func (l *leader) resend(from actor.Addr, b *shardpb.Bequest) *Append {
	ours := &memory{oldest: max(l.now(), l.tip.closed) - millis(l.Cluster.MaxAge) - ageSlack/2}
	request := &Append{inherited: true, Done: func(_ Ack, err error) {
		if delete(l.inheriting, from.Node); err == nil || refusal.ReasonOf(err) == refusal.IdentityReused {
			l.leftOut += ours.leftOut
			l.env.Send(from, &shardpb.Inherited{Id: b.Id})
		}
	}}
	_ = eachSpan(ours.known(b.Spans), func(s *event.Span) error {
		if s.Reserved = true; !isReservation(s) { // they have passed any reservation once
			request.Spans = append(request.Spans, *s)
		}
		return nil
	})
	return request
}

// recordContest must follow recordFindings in an entry. A range may have changed logs unnoticed at any time before it.
func (l *leader) recordContest(p *proposal) {
	if l.contested != 0 {
		p.Pairing = proto.CloneOf(cmp.Or(p.Pairing, l.tip.pairing))
		p.Pairing.Contested = covering(&shardpb.Stretch{From: p.Pairing.OverriddenAt, Through: max(l.contested, p.Closed-1)}, p.Pairing.Contested)
		p.Pairing.Forgot = max(p.Pairing.Forgot, shardpb.Loss_LOSS_PRICES) // status then asks for the rebuild that hands their prices over
		l.contested = 0
	}
}
