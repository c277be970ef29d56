package replica

import "github.com/twinsurge/twinsurge/internal/log/feed"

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
		r.floors = append(r.floors, floor)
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

// unmerged reports whether a position is from before the log had an entry of each region.
func unmerged(at feed.Position) bool { return at.Closed == 0 || at.TwinClosed == 0 }
