package recovery

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The tail of a diverged log is replayed to its twin ("salvage" in the messages).
//
// A refused log may hold acknowledged events and caps that the twin lacks: an operator resumed it on old disks, or it is on disks
// that were given up and have returned. The log gives the twin its register and all the events that were never confirmed, a shipment
// at a time, and only then counts as drained. A log that is to be rebuilt from a refused twin drains in the same way.
//
// The twin merges the events as the sending region's, and drops those that it has, so it needs no record of how far the replay has come.
// The twin's offset stays where it is: the offset belongs to the life which the twin has recorded, and which may return.

// tailSender is the progress of this log's tail.
type tailSender struct {
	successor     string // the twin's leader; empty unless the twin could take the tail
	successorLife uint64 // another life may lack what this one took
	through       event.Millis
	digest        uint64 // of the register that the twin has taken
	leftOut       uint64 // of the events up to through

	offer       *shardpb.Shipment // on its way
	offerDigest uint64
	offerDue    time.Duration
}

// replaysTail reports whether the log's events go to the twin in that way.
func (s *Stage) replaysTail() bool {
	return s.tail.successor != "" && s.Tip.Open() && (s.Applied.Recovery().GetStage() == Refused || s.twinRefused() && s.Draining())
}

func (s *Stage) noteSuccessor(node string, g *shardpb.Greeting) {
	ours := s.Tip.Pairing()
	switch life := g.Recovery.GetLife(); {
	case life == 0 || g.Pairing.Phase != shardpb.Phase_PHASE_OPEN || !paired(ours, g.Pairing) && !supersedes(g.Pairing, ours):
		s.tail = tailSender{}
	case life != s.tail.successorLife:
		s.tail = tailSender{successor: node, successorLife: life}
	case node != s.tail.successor:
		s.tail.successor = node
		s.tail.offerDue = 0
	}
}

// unconfirmed returns the commit time after which the twin may lack this log's entries. The twin may have lost some that it once confirmed.
func (s *Stage) unconfirmed() event.Millis {
	if twin := s.life.Twin(); twin != nil && !s.peer.superseded {
		return min(s.Applied.TwinSaw(), event.Millis(twin.Position))
	}
	return s.Applied.TwinSaw()
}

// tailStart returns the commit time after which the tail has yet to be replayed.
func (s *Stage) tailStart() event.Millis {
	return max(s.tail.through, s.unconfirmed(), s.History.Extent().Trimmed)
}

// TailReplayed reports whether the twin has all that is committed. In a drain, the twin must also have answered since the drain began.
func (s *Stage) TailReplayed() bool {
	return s.History.VolumeAfter(s.tailStart()).Weight == 0 && s.tail.digest == s.Applied.Register().Digest() &&
		(!s.Draining() || s.tail.through >= max(s.drain.from, s.returns.pagedAt))
}

// recordReplayed lets the replicas know that they may give way to another history.
func (s *Stage) recordReplayed(e *shardpb.Entry) {
	if s.life.Stage() == Refused && s.Tip.Pairing().SalvagedThrough == 0 && s.replaysTail() && s.TailReplayed() {
		s.editPairing(e).SalvagedThrough = int64(s.Applied.Closed())
	}
}

// TailRead is a shipment that is to be filled from the History, after its After.
type TailRead struct {
	Shipment *shardpb.Shipment
	digest   uint64
}

// NextTailRead returns nil unless more of the tail is to be sent, and no shipment of it is on its way.
func (s *Stage) NextTailRead() *TailRead {
	if !s.replaysTail() || s.tail.offer != nil || s.TailReplayed() {
		return nil
	}
	from := int64(s.tailStart())
	read := &TailRead{&shardpb.Shipment{Salvage: s.Rand().Uint64() | 1, After: from, Through: from}, s.Applied.Register().Digest()}
	read.Shipment.Numbers = s.Applied.Recovery().GetNumbers()
	read.Shipment.Register = s.Applied.Register().Records()
	return read
}

// FinishTailRead takes the filled shipment, and reports whether that is still wanted.
func (s *Stage) FinishTailRead(read *TailRead) bool {
	if !s.replaysTail() {
		return false
	}
	s.tail.offer = read.Shipment
	s.tail.offerDigest = read.digest
	s.tail.offerDue = 0
	return true
}

// TailOffer returns a copy of the shipment that is on its way, and the twin's node, whenever that is due to be sent.
func (s *Stage) TailOffer() (node string, _ *shardpb.Shipment) {
	if !s.replaysTail() || s.tail.offer == nil || s.Uptime() < s.tail.offerDue {
		return "", nil
	}
	s.tail.offerDue = s.Uptime() + timing.Failover + timing.Crossing(proto.Size(s.tail.offer))
	return s.tail.successor, proto.CloneOf(s.tail.offer)
}

// HearTailReceipt reports whether a receipt is for the shipment that is on its way.
func (s *Stage) HearTailReceipt(r *shardpb.Receipt) bool {
	if s.tail.offer == nil || r.Salvaged != s.tail.offer.Salvage {
		return false
	}
	s.tail.leftOut += r.LeftOut
	if p := s.Tip.Pairing(); p.SalvagedThrough == 0 {
		s.leftOut += r.LeftOut
	} else { // a new leader or a new twin has the whole tail replayed again
		s.leftOut = max(s.leftOut, s.tail.leftOut-min(s.tail.leftOut, p.LeftOut))
	}
	s.tail.through = event.Millis(s.tail.offer.Through)
	s.tail.digest = s.tail.offerDigest
	s.tail.offer = nil
	return true
}

// recordLeftOut counts the events that the twin could not take, as it has forgotten the identities of their time and may have counted
// a resend. A rebuild may drop their last copy, so status shows the count, and every replica sets its files aside when the count rises.
func (s *Stage) recordLeftOut(e *shardpb.Entry) {
	if s.leftOut > 0 {
		s.editPairing(e).LeftOut += s.leftOut
	}
	s.leftOut = 0
}

// recordNames keeps in the log the names by which the leader's node checks events. The log's disks may return
// without those of log 0, to a cluster that has lost a declaration and given its number again.
func (s *Stage) recordNames() {
	current := s.Cluster.Current()
	if declared := int64(current.LastDeclared()); Open(s.life.State()) && declared > s.life.State().DeclaredMs {
		s.life.change(func(state *recoverypb.State) {
			state.Numbers = catalog.NumbersOf(current, 0, 0)
			state.DeclaredMs = declared
		})
	}
}
