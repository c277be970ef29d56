package replica

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// sendSamples shows the digests that a frame has completed to whichever replica leads each
// range's lease shard. Some may be nil. One that is lost is made up for at the next mark.
func (h *Host) sendSamples(samples []*digestpb.Sample) {
	var byShard [][]*digestpb.Sample
	for _, s := range samples {
		if s == nil {
			continue
		}
		if byShard == nil {
			byShard = make([][]*digestpb.Sample, h.cfg.Cluster.Shards)
		}
		shard := event.Range(s.Range).LeaseShard(len(byShard))
		byShard[shard] = append(byShard[shard], s)
	}
	for shard, samples := range byShard {
		if samples == nil || h.plan == nil || shard >= len(h.plan.Shards) {
			continue
		}
		for _, node := range h.plan.LogNodes(event.Shard(shard)) {
			h.env.Send(h.env.Self().Sibling(actor.Log, event.Shard(shard)).At(node), &digestpb.Samples{Node: h.node, Samples: samples})
		}
	}
}
