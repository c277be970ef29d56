package shard

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/log/dedupe/dedupepb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Every replica, leading or not, runs a dedupe.Keeper for the digests that it keeps on disk.

func (s *Shard) tendDigests() {
	self := s.env.Self()
	var peers []actor.Addr
	for _, node := range s.view.Local.LogNodes(self.Shard) {
		if node != self.Node && !slices.Contains(peers, self.At(node)) {
			peers = append(peers, self.At(node))
		}
	}
	for _, node := range s.twinReplicas() {
		peers = append(peers, s.twinAt(node))
	}
	s.digests.Hurry = s.leader != nil && !s.ledger.Open()
	s.digests.Tend(s.ledger.Dedupe(), max(s.ledger.Closed(), s.ledger.Seeded()), peers)
}

// exchangeDigests reports whether a message was for the Keeper.
func (s *Shard) exchangeDigests(from actor.Addr, msg any) bool {
	switch msg := msg.(type) {
	case *dedupepb.Query:
		s.digests.Answer(from, msg, s.ledger.Dedupe())
	case *dedupepb.Digests:
		s.digests.Take(from, msg)
	default:
		return false
	}
	return true
}

// replayed is a ledger while its log is opened. The digests of a long log would not fit in memory.
type replayed struct {
	*ledger.Ledger
	failed bool // to save some, which the Keeper will try again
}

// Apply implements quorum.State.
func (r *replayed) Apply(c quorum.Committed) error {
	err := r.Ledger.Apply(c)
	r.failed = r.failed || r.Dedupe().Spill() != nil
	return err
}
