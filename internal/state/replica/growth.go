package replica

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
)

// extend has a range read so many logs. It comes before the range applies the frame of log 0 that counts them.
//
// The added logs have no event up to the range's present watermarks (see log/recovery/growth.go),
// so those stand for its positions in them until they have got further.
func (h *Host) extend(r *running, shards int) {
	if shards <= len(r.at) {
		return
	}
	r.mu.Lock()
	marks := r.watermarks(h.region)
	if r.unheard != nil { // the checkpoint may lie past a hole
		marks = Watermarks{1, 1}
	}
	for len(r.at) < shards {
		floor := feed.Position{Closed: marks[h.region], TwinClosed: marks[h.region.Twin()]}
		r.at = append(r.at, floor)
		r.raiseFloor(len(r.at)-1, floor.Closed, floor.TwinClosed)
		r.integrity = append(r.integrity, feed.Integrity{Vouched: 1}) // it vouches for no leap yet
		r.tentative = append(r.tentative, false)
		if r.unheard != nil {
			r.unheard = append(r.unheard, true)
		}
	}
	r.mu.Unlock()
	r.meter.Extend(shards)
	h.follower.Extend(r.id, r.at)
}

// takeFloors gives a range that has been loaded the floors that log 0 has recorded, where its positions give no watermark.
func (r *running) takeFloors(floors []*feedpb.Floor) {
	for _, f := range floors {
		if s := int(f.GetShard()); s < len(r.at) && (r.at[s].Incarnation == 0 || unmerged(r.at[s])) {
			r.mu.Lock()
			r.raiseFloor(s, event.Millis(f.GetClosed()), event.Millis(f.GetTwinClosed()))
			r.mu.Unlock()
		}
	}
}

func (r *running) raiseFloor(s int, own, twin event.Millis) {
	for len(r.floors) <= s {
		r.floors = append(r.floors, feed.Position{})
	}
	r.floors[s].Closed, r.floors[s].TwinClosed = r.floored(s, own, twin)
}

// floored raises two commit times of a log to those up to which it has no event.
func (r *running) floored(s int, own, twin event.Millis) (_, _ event.Millis) {
	if s >= len(r.floors) {
		return own, twin
	}
	return max(own, r.floors[s].Closed), max(twin, r.floors[s].TwinClosed)
}

// unmerged reports whether a position is from before the log had an entry of each region.
func unmerged(at feed.Position) bool { return at.Closed == 0 || at.TwinClosed == 0 }
