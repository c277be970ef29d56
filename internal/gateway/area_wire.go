package gateway

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// This file holds what the relay's calls about areas have in common.

// rangeWorthBytes is the memory of a request that costs as much as a look at one range.
const rangeWorthBytes = 4 << 10

// checkRanges returns nil unless a peer has named some of the cluster's ranges.
func (r relay) checkRanges(raw []uint32) []event.Range {
	if len(raw) == 0 || len(raw) > r.g.Cluster.Ranges || int(slices.Max(raw)) >= r.g.Cluster.Ranges {
		return nil
	}
	return convert[event.Range](raw)
}

// checkArea returns nil unless a peer has given the parts of an area.
func (r relay) checkArea(raw []uint64) *event.Area {
	parts := convert[event.Cell](raw)
	if slices.ContainsFunc(parts, func(c event.Cell) bool { return !c.Valid() || c.Resolution() > r.g.Cluster.Resolution }) {
		return nil
	}
	return event.NewArea(parts, r.g.Cluster.Resolution)
}

// encodeZones and decodeZones allocate nothing for a cluster in which no zone has moved, since every range's answer has a table.
func encodeZones(t zone.Table) *leasepb.Zones {
	if len(t) == 0 {
		return nil
	}
	return lease.EncodeZones(t)
}

func decodeZones(pb *leasepb.Zones) zone.Table {
	if pb == nil {
		return nil
	}
	return lease.DecodeZones(pb)
}

func convert[To, From ~uint32 | ~uint64 | ~int64](from []From) []To {
	to := make([]To, len(from))
	for i, v := range from {
		to[i] = To(v)
	}
	return to
}
