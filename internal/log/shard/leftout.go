package shard

import (
	"cmp"

	"google.golang.org/protobuf/proto"
)

// The twin can't take an event of a time whose identities it has forgotten, as it may have counted a resend. If a log returns
// with such events that it never saw confirmed, a rebuild may drop their last copy. So it counts them for status, and every replica
// sets its files aside, before they can be trimmed.

func (l *leader) recordLeftOut(p *proposal) {
	if l.leftOut > 0 {
		p.Pairing = proto.CloneOf(cmp.Or(p.Pairing, l.tip.pairing))
		p.Pairing.LeftOut += l.leftOut
	}
	l.leftOut = 0
}

// keepLeftOut follows an entry, before which the count was had. Once for each life will do, as the files then have all that returned.
func (s *Shard) keepLeftOut(had uint64) {
	if life := s.ledger.recovery.GetLife(); s.ledger.pairing.GetLeftOut() > had && s.keptLife != life {
		s.env.Logger().Warn("the log has events that the other region may lack, and that are too old for it to take; setting its files aside", "dir", s.Dir)
		s.log.SetAside()
		s.keptLife = life
	}
}
