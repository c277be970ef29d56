package recovery

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A rebuild refills one region's log from the other's.
//
// By an operator's order the survivor records the newcomer at some commit time X. The newcomer copies the survivor's
// identities up to X (seeding), then copies its log from X on, entry for entry and with the same commit times (shadowing).
// So any of the survivor's checkpoints past X is also a checkpoint of the new log, and nothing has to stand still.
// When every range has checkpoints of its own, the new log opens.

const maxSeedBytes = 4 << 20

// seeding is the progress of the identities, on both sides.
type seeding struct {
	page   *shardpb.Seed // the newcomer's, not yet in an entry
	sent   event.Millis  // where the survivor's last page began
	sentTo string
	due    time.Duration // when to send it again
}

// TwinStartedOver reports whether the last greeting was from a new log that came after the recorded
// one. The greeting may instead be a late greeting from one that came before, and is gone.
func (s *Stage) TwinStartedOver() bool {
	recorded := s.Tip.Pairing().TwinIncarnation
	return s.peer.pairing.Phase == shardpb.Phase_PHASE_PAIRING && s.peer.pairing.Incarnation != recorded && s.peer.succeeds == recorded
}

// WouldAdoptNobody reports whether an order to rebuild the twin would have no effect, as the last greeting is from before the twin's new log heard this one.
func (s *Stage) WouldAdoptNobody(order *shardpb.Order) bool {
	return order.GetRebuildTwin() && !s.TwinStartedOver() && s.peer.pairing.Incarnation != s.Tip.Pairing().TwinIncarnation
}

// Adopt records, in an entry, a twin that has started again from nothing. Replication must be reset.
func (s *Stage) Adopt(e *shardpb.Entry, in Inputs) {
	if !s.TwinStartedOver() {
		panic("recovery: a twin that has data is adopted")
	}
	p := proto.CloneOf(s.Tip.Pairing())
	p.TwinIncarnation = s.peer.pairing.Incarnation
	p.TwinRebuiltAt = e.Closed
	p.Predecessor, p.TwinPredecessor = 0, s.peer.pairing.Predecessor
	if p.Forgot != shardpb.Loss_LOSS_NONE {
		p.MendedAt = e.Closed
	}
	p.TwinOverriddenAt = 0
	p.Forgot = shardpb.Loss_LOSS_NONE
	p.TwinForgot = shardpb.Loss_LOSS_NONE
	p.LeftOut = 0
	p.SalvagedThrough = 0
	p.TwinTail = nil
	e.Pairing = p
	e.Verdict = new(digestpb.Verdict)
	s.life.Survive(s.facts(in))
	s.forgetFindings()
}

// forgetFindings drops what was found about a pair of logs that has ended.
func (s *Stage) forgetFindings() {
	s.judge = s.newJudge(nil)
	s.peer.recorded = nil
	s.lostPrices = false
	s.leftOut = 0
	s.incoming = nil
}

// SeedPage returns the next page of identities for a twin's leader that has those up to a commit time, or nil if none is due.
func (s *Stage) SeedPage(node string, after event.Millis, twinRegister uint64) *shardpb.Shipment {
	const repeatAfter = 2 * time.Second
	through := event.Millis(s.Applied.Pairing().TwinRebuiltAt)
	if after >= through || after == s.seeding.sent && node == s.seeding.sentTo && s.Uptime() < s.seeding.due {
		return nil
	}
	var records bytes.Buffer
	through = s.Applied.Archive().PageEnd(after, through, maxSeedBytes/4)
	identities := s.Applied.Dedupe().View()
	through, _ = identities.Encode(&records, after, through, maxSeedBytes-identities.Spent.Bytes()/2)
	page := &shardpb.Shipment{Register: s.Applied.Register().LackedBy(twinRegister),
		Seed: &shardpb.Seed{After: int64(after), Through: int64(through), Records: records.Bytes(),
			Clashes: s.Applied.Clashes(), LastClash: s.Applied.LastClash(), Archived: s.Applied.Archive().Between(after, through)}}
	if page.Seed.Through == s.Applied.Pairing().TwinRebuiltAt {
		page.Seed.Spent = identities.Spent.Encode()
	}
	s.seeding.sent = after
	s.seeding.sentTo = node
	s.seeding.due = s.Uptime() + repeatAfter + timing.Crossing(proto.Size(page))
	return page
}

// TakeSeed keeps the survivor's latest page, which may be nil.
func (s *Stage) TakeSeed(page *shardpb.Seed) { s.seeding.page = page }

// Seed puts the next page in an entry, or ends the seeding, and reports whether it did either.
// An entry that ends the seeding has a commit time, from which the twin's log is to be copied.
func (s *Stage) Seed(e *shardpb.Entry) bool {
	from := s.Tip.Pairing().ShadowFrom
	switch page := s.seeding.page; {
	case int64(s.Tip.Seeded()) >= from:
		s.editPairing(e).Phase = shardpb.Phase_PHASE_SHADOWING
		e.Closed = from
		e.TwinClosed = from
	case page != nil && event.Millis(page.After) == s.Tip.Seeded():
		s.seeding.page = nil
		if err := dedupe.NewTable().Load(page.Records); err != nil {
			impossible.Report("a page of identities from the other region", err)
			return false
		}
		e.Seed = page
	default:
		return false
	}
	return true
}

// EndShadowing opens the log in an entry if the rebuild is complete, and reports whether it did. now is the time by the log's clocks.
func (s *Stage) EndShadowing(e *shardpb.Entry, now event.Millis, in Inputs) bool {
	const levelWithin = 1000
	from := event.Millis(s.Tip.Pairing().ShadowFrom)
	// The last life's watermarks may be a little past from, by less than timing.Ahead.
	if s.Tip.Checkpointed() < from || s.Tip.Closed() <= max(now-levelWithin, from+timing.Ahead) || !s.life.EndsRefill(s.facts(in)) {
		return false
	}
	s.editPairing(e).Phase = shardpb.Phase_PHASE_OPEN
	s.editPairing(e).ShadowTo = int64(s.Tip.Closed())
	return true
}
