// Package replication is the stage of a log shard's leader that trades entries with its twin, the same shard in the other region.
//
// A Shipper sends this region's committed entries. A Merger queues the twin's, and writes them into this log, counting
// once an event that both regions accepted. A Router finds a way round a broken path between the two leaders.
//
// The shard's actor adds the greeting to each message, and says whether the twins have admitted each other ("exchanging").
package replication

import (
	"cmp"
	"fmt"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// What is sent and not yet merged is at most shipWindow bytes. Beyond one shipment
	// it also spans no more than timing.Backlog, so that a heal doesn't begin with a flood.
	shipWindow = 8 << 20
	// The window widens to what the twin has merged in the last windowSpan, up to widestWindow. So it
	// limits no drain whose receipts take less than windowSpan, and a narrow link queues for no longer.
	windowSpan, widestWindow = 600 * time.Millisecond, 2 * shipWindow

	rewindEvery = 300 * time.Millisecond // about the time that a rewind takes to show
)

// Shipper sends this region's committed events and prices to the twin. It keeps no queue: the log is the queue,
// and the twin's receipts give the offset to go on from. While the twin's leader is unknown or silent, only probes are sent.
// Of an entry, it writes only Released.
//
// Invariants:
//   - Only committed entries are shipped, and each shipment begins where the last one ended (both asserted).
//   - sent goes back only on proof of a gap, and once for each gap. Silence is no proof: on a narrow
//     link the twin's receipts wait behind its shipments, and copies would keep the link full for good.
type Shipper struct {
	*ledger.View
	twinRegister uint64 // the digest of the twin's register, as last heard

	target       string // the twin's leader; empty while probing
	sentTo       uint64 // the last target's nonce
	rewinds      uint32 // see Shipment.rewinds
	sent, acked  event.Millis
	twinHas      event.Millis  // the most that any receipt has shown
	twinLag      event.Millis  // how far the twin's ranges are behind acked
	twinReleased event.Millis  // see release.go
	ackedAt      time.Duration // when acked last moved
	ackedLately  float64       // bytes, as of ackedAt; they fade over windowSpan
	registerPush registerPush
	lending      lending

	receiptAt, probedAt, rewoundAt time.Duration
}

// NewShipper returns a Shipper that has yet to find the twin's leader.
func NewShipper(view *ledger.View) *Shipper { return &Shipper{View: view} }

// Reset forgets the twin's offsets, as one of the two logs is to be rebuilt.
func (s *Shipper) Reset() { *s = Shipper{View: s.View, twinRegister: s.twinRegister} }

// Target returns the node of the twin's leader, or "".
func (s *Shipper) Target() string { return s.target }

// Linked reports whether entries can be shipped.
func (s *Shipper) Linked(exchanging bool) bool { return s.target != "" && exchanging }

// TwinMerges is false of a twin that answers but has long merged nothing, which is as good as cut off.
func (s *Shipper) TwinMerges(exchanging bool) bool {
	return s.Linked(exchanging) && s.Uptime()-s.ackedAt < timing.Stuck
}

// Acked returns how far the twin has merged this log.
func (s *Shipper) Acked() event.Millis { return s.acked }

// TwinHas returns the latest commit time of this region that the twin has shown, perhaps of an earlier life.
func (s *Shipper) TwinHas() event.Millis { return s.twinHas }

// TwinBehind returns how far most of the twin's windows are behind this log, whose last entry is so old.
//
// It leaves out the wait for the next receipt, and counts the wait for the next entry. So its
// least is the link's round trip, whether the log is idle or busy, and anything more is a lag.
func (s *Shipper) TwinBehind(quiet time.Duration) time.Duration {
	behind := time.Duration(s.Applied.Closed()-s.acked+s.twinLag) * time.Millisecond
	return max(behind+min(quiet, timing.IdleBeat)-min(s.Uptime()-s.receiptAt, timing.Heartbeat), 0)
}

// TwinRegister returns the digest of the twin's register.
func (s *Shipper) TwinRegister() uint64 { return s.twinRegister }

// HearRegister takes that digest from a greeting.
func (s *Shipper) HearRegister(digest uint64) { s.twinRegister = digest }

// ResendRegister has the next shipment carry every record that the twin may lack.
func (s *Shipper) ResendRegister() { s.registerPush = registerPush{} }

// HearReceipt takes a receipt of a twin that this log exchanges with, and reports whether more may be shipped.
func (s *Shipper) HearReceipt(node string, r *shardpb.Receipt) bool {
	now := s.Uptime()
	linked := s.target != ""
	s.twinHas = max(s.twinHas, event.Millis(r.Received))
	if s.Applied.Closed() == 0 || node != s.target && linked && !r.Restart {
		return false
	}
	if r.Greeting.Nonce != s.sentTo || r.Restart && r.Rewinds == s.rewinds && (!linked || now-s.rewoundAt > rewindEvery) {
		s.rewind(event.Millis(r.Received))
	}
	s.target = node
	s.sentTo = r.Greeting.Nonce
	s.sent = max(s.sent, event.Millis(r.Received))
	if merged := event.Millis(r.Merged); merged != s.acked {
		s.noteAcked(merged, linked)
		s.acked = merged
		s.ackedAt = now
	}
	s.twinLag = event.Millis(r.Lag)
	s.twinReleased = event.Millis(r.Released)
	s.receiptAt = now
	s.lending.wanted = cmp.Or(r.Wanted, s.lending.wanted)
	s.registerPush.audit(s.twinRegister, s.acked, s.Applied.LevelWithTwin(), now)
	return true
}

// noteAcked updates ackedLately. A link's first receipt shows no speed, as the twin may have merged those entries at any time.
func (s *Shipper) noteAcked(merged event.Millis, linked bool) {
	if !linked {
		s.ackedLately = 0
		return
	}
	s.ackedLately *= max(1-float64(s.Uptime()-s.ackedAt)/float64(windowSpan), 0)
	s.ackedLately += float64(max(s.bytesBetween(s.acked, merged), 0))
}

func (s *Shipper) bytesBetween(after, through event.Millis) int64 {
	return s.History.VolumeAfter(after).Shipped() - s.History.VolumeAfter(through).Shipped()
}

func (s *Shipper) rewind(to event.Millis) {
	s.sent = to
	s.rewoundAt = s.Uptime()
	s.registerPush = registerPush{}
	s.rewinds++
}

// Probe returns a shipment without entries, which asks for a receipt.
func (s *Shipper) Probe() *shardpb.Shipment {
	return &shardpb.Shipment{Probe: true, After: int64(s.sent), Rewinds: s.rewinds}
}

// Tick gives up on a silent twin, and reports whether every replica of the twin is to be probed now.
func (s *Shipper) Tick(exchanging bool) (probe bool) {
	now := s.Uptime()
	if now-s.receiptAt > timing.LinkSilence {
		s.target = ""
	}
	if s.Linked(exchanging) || now-s.probedAt < timing.Heartbeat || s.Plan.Twin == nil || s.Applied.Pairing() == nil {
		return false
	}
	s.probedAt = now
	return true
}

func (s *Shipper) windowOpen(exchanging bool) bool {
	out := s.bytesBetween(s.acked, s.sent)
	usual := out < shipWindow && (out < ledger.MaxShipmentBytes || s.sent-s.acked < timing.Backlog)
	return s.Linked(exchanging) && (usual || out < min(int64(s.ackedLately), widestWindow))
}

// Fresh returns the shipment of an entry that was just committed, or nil unless everything up to before has been sent.
func (s *Shipper) Fresh(before event.Millis, e *shardpb.Entry, exchanging bool) *shardpb.Shipment {
	if s.sent != before || e.Closed == 0 || !s.windowOpen(exchanging) {
		return nil
	}
	shipment := &shardpb.Shipment{After: int64(before), Through: e.Closed, Saw: e.TwinClosed}
	ledger.AddShipped(shipment, e, s.Region)
	s.seal(shipment)
	return shipment
}

// NextRead returns an empty shipment to be filled from the History after a commit time, or nil if no backlog may be sent now.
func (s *Shipper) NextRead(exchanging bool) (_ *shardpb.Shipment, from event.Millis) {
	if s.sent >= s.Applied.Closed() || !s.windowOpen(exchanging) {
		return nil, 0
	}
	from = max(s.sent, event.Millis(s.Applied.Pairing().ShadowFrom)) // a rebuilt log has none of this region's events before that
	if from < s.History.Extent().Trimmed {
		s.target = "" // the twin has lost entries that it confirmed, and the probes will tell it
		return nil, 0
	}
	return &shardpb.Shipment{After: int64(s.sent)}, from
}

// FinishRead completes the shipment of NextRead once that is filled, and reports whether it is still the one to send.
func (s *Shipper) FinishRead(shipment *shardpb.Shipment, exchanging bool) bool {
	if !s.Linked(exchanging) || s.sent != event.Millis(shipment.After) || shipment.Through == 0 {
		return false
	}
	s.seal(shipment)
	return true
}

// seal counts a shipment as sent, and adds the caps and policies that travel ahead of their entries.
func (s *Shipper) seal(shipment *shardpb.Shipment) {
	if event.Millis(shipment.After) != s.sent || shipment.Through <= shipment.After {
		panic(fmt.Sprintf("replication: a shipment of (%d, %d] doesn't follow %d", shipment.After, shipment.Through, s.sent))
	}
	if event.Millis(shipment.Through) > s.Applied.Closed() {
		panic("replication: a shipment holds an entry that is not committed")
	}
	shipment.Rewinds = s.rewinds
	s.sent = event.Millis(shipment.Through)
	ahead := s.registerPush.next(s.Applied.Register(), s.twinRegister, s.Region, s.sent, s.Uptime())
	shipment.Register = register.Distinct(register.Append(shipment.Register, ahead))
	shipment.Archived = s.lending.next(s.Applied.Archive(), s.acked, s.sent)
}
