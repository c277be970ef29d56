package shard

import (
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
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
		l.sendToTwin(l.sender, &shardpb.Comparison{Greeting: l.greeting(), Samples: msg})
	}
}

// recordFindings puts a new verdict in an entry, and what either log is now known to have gone through.
func (l *leader) recordFindings(p *proposal) {
	if p.Pairing != nil { // the entry adopts a twin
		return
	}
	if v := l.judge.Verdict(); v != nil && !proto.Equal(v, l.tip.verdict) {
		p.Verdict = v
	}
	ours, theirs := l.tip.pairing, l.theirs
	change := func() *shardpb.Pairing {
		if p.Pairing == nil {
			p.Pairing = proto.CloneOf(ours)
		}
		return p.Pairing
	}
	if _, era := l.group.Overrides(); l.newlyOverridden() {
		change().OverrideEra, change().OverriddenAt = era, p.Closed
	}
	if loss := l.loss(); loss > ours.Forgot {
		change().Forgot = loss
	}
	if loss := l.twinsLoss(); loss != ours.TwinForgot {
		change().TwinForgot = loss
	}
	if paired(ours, theirs) && theirs.OverriddenAt > ours.TwinOverriddenAt {
		change().TwinOverriddenAt = theirs.OverriddenAt
	}
}

// loss returns the worst that this leader has found the log to lack.
func (l *leader) loss() shardpb.Loss {
	switch refusal := l.life.State().Refusal; {
	case refusal.GetLacksOwnEvents():
		return shardpb.Loss_LOSS_EVENTS
	case refusal != nil || l.lostPrices:
		return shardpb.Loss_LOSS_PRICES
	}
	return shardpb.Loss_LOSS_NONE
}

// twinsLoss goes by the twin's last word, since it may have been given its right disks back.
func (l *leader) twinsLoss() shardpb.Loss {
	switch {
	case l.life.State().Record.GetOutdated() && l.life.Stage() != recovery.Refused: // a sound twin drains to a refused log by salvage too
		return shardpb.Loss_LOSS_EVENTS
	case paired(l.tip.pairing, l.theirs):
		return l.theirs.Forgot
	}
	return l.tip.pairing.TwinForgot
}

// describeFindings adds to a status what the log has recorded of the regions' agreement.
func (l *ledger) describeFindings(status *apiv1.ShardStatus) {
	status.ComparedMs, status.DifferingRanges = l.verdict.GetComparedMs(), l.verdict.GetDiffering()
	status.OverriddenMs, status.TwinOverriddenMs = l.pairing.GetOverriddenAt(), l.pairing.GetTwinOverriddenAt()
	status.EventsLeftOut = l.pairing.GetLeftOut()
	status.Unconfirmed = l.recovery.GetStage() != recovery.Refused && l.integrity().AwaitsTwin()
	differs := [2]bool{l.verdict.GetInEast(), l.verdict.GetInWest()}
	var forgot [2]shardpb.Loss
	forgot[l.region], forgot[l.region.Twin()] = l.pairing.GetForgot(), l.pairing.GetTwinForgot()
	for r := range event.Region(2) {
		switch forgot[r] {
		case shardpb.Loss_LOSS_EVENTS:
			status.Forgetful = append(status.Forgetful, r.String())
		case shardpb.Loss_LOSS_PRICES:
			status.LackingPrices = append(status.LackingPrices, r.String())
		}
		if differs[r] {
			status.DifferingOrigins = append(status.DifferingOrigins, r.String())
		}
	}
}
