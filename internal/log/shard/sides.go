package shard

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The two sides of an override may both run, and reach the twin but not each other. Its one position can't serve both.
// So it is deaf to the abandoned side for as long as it hears the other, and that side keeps its events as in a cut: see bequest.go.
// It may still have to change sides. Their commit times can coincide, so it says along which of them it came to where it is.

// sides is what a leader knows of that, about its twin and about its own log.
type sides struct {
	heeded    uint64 // the era of the twin's latest override that was heard lately
	heededAt  time.Duration
	foreignAt event.Millis // a position to which the twin came along another side than this
}

// heeds reports whether to take a message from the twin.
func (l *leader) heeds(node string, g *shardpb.Greeting) bool {
	ours, theirs, now := l.tip.pairing, g.GetPairing(), l.env.Uptime()
	switch era := theirs.GetOverrideEra(); {
	case theirs.GetIncarnation() != ours.GetTwinIncarnation() || theirs.GetTwinIncarnation() != ours.GetIncarnation():
		return true
	case era < l.heeded && now-l.heededAt < timing.Silence:
		return false
	case era > l.heeded && node != l.target:
		l.target = ""
	}
	l.heeded, l.heededAt = theirs.GetOverrideEra(), now
	return true
}

// noteSide follows a shipment that has moved the position. A twin that was never overridden has one side, and is told nothing.
func (l *leader) noteSide(s *shardpb.Shipment) {
	era := s.Greeting.GetPairing().GetOverrideEra()
	if l.along = nil; era != 0 || l.tip.pairing.GetTwinOverriddenAt() != 0 {
		l.along = &shardpb.Along{Received: int64(l.received), OverrideEra: era}
	}
}

// recordSide puts that in the first entry that could move the position, for the next leader.
// If it is ahead of the position, nothing is hidden: a side ships only once it has heard of the other.
func (l *leader) recordSide(p *proposal) {
	var side *shardpb.Along
	if l.along != nil {
		side = &shardpb.Along{OverrideEra: l.along.OverrideEra}
	}
	if is := cmp.Or(p.Pairing, l.tip.pairing); !proto.Equal(side, is.TwinSide) {
		p.Pairing = proto.CloneOf(is)
		p.Pairing.TwinSide = side
	}
}

// recallSide is for a new leader.
func (l *leader) recallSide() {
	if side := l.tip.pairing.GetTwinSide(); side != nil {
		l.along = &shardpb.Along{Received: int64(l.received), OverrideEra: side.OverrideEra}
	}
}

// hearSide starts a doubt if the twin has gone on along another side, before any entry of its can pass that off as a confirmation.
// A log knows only its latest override, so any earlier one counts as another side, wherever the twin stands.
func (l *leader) hearSide(along *shardpb.Along) {
	if along != nil && (along.OverrideEra != l.tip.pairing.OverrideEra || l.newlyOverridden()) {
		l.foreignAt = max(l.foreignAt, event.Millis(along.Received))
		l.twinHas = max(l.twinHas, l.foreignAt)
	}
}

// foreign reports whether the twin didn't come to a position along this log.
func (l *leader) foreign(at event.Millis) bool {
	return at != 0 && at == l.foreignAt || l.history.lacks(at)
}
