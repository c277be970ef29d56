package shard

import (
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// Twin leaders show each other their ranges' digests, and each commits what it
// finds, so that a change of leader doesn't make regions that differ look healthy.

func (l *leader) newJudge(earlier *digestpb.Verdict) *digest.Judge {
	return digest.NewJudge(l.env.Self().Shard, l.Cluster.Shards, l.Cluster.Ranges, earlier)
}

// hearSamples takes a node's samples, and passes this region's on to the twin.
func (l *leader) hearSamples(region event.Region, msg *digestpb.Samples) {
	if !l.open() {
		return
	}
	rebuilt := max(l.tip.pairing.ShadowTo, l.tip.pairing.TwinRebuiltAt) // earlier marks may be of the life before
	l.judge.Hear(region, msg, event.Millis(rebuilt))
	if region == l.ledger.region && l.sender.Node != "" {
		l.env.Send(l.sender, &shardpb.Comparison{Greeting: l.greeting(), Samples: msg})
	}
}

// recordFindings puts a new verdict in an entry, and the time of a new override in either region.
func (l *leader) recordFindings(p *proposal) {
	if p.Pairing != nil { // the entry adopts a twin
		return
	}
	if v := l.judge.Verdict(); v != nil && !proto.Equal(v, l.tip.verdict) {
		p.Verdict = v
	}
	ours := l.tip.pairing
	if count, era := l.group.Overrides(); count > 0 && era != ours.OverrideEra {
		p.Pairing = proto.CloneOf(ours)
		p.Pairing.OverrideEra, p.Pairing.OverriddenAt = era, p.Closed
	} else if l.theirs.GetOverriddenAt() > ours.TwinOverriddenAt && l.theirs.Incarnation == ours.TwinIncarnation {
		p.Pairing = proto.CloneOf(ours)
		p.Pairing.TwinOverriddenAt = l.theirs.OverriddenAt
	}
}
