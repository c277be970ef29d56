package planner

import (
	"cmp"
	"slices"
	"time"
)

// Machines with the same cores differ: by processor, by neighbours, by whatever
// else runs on them. The slowest sets the pace of its logs, and so every watermark.
const (
	// A node is strained from when its machine is this busy, and strainedRatio times as busy as the region's median.
	// That is well before it runs out, while moving its work is still cheap.
	strainedFrom, strainedRatio = 0.65, 1.4
	// It then counts as this share of its cores, and leads no log.
	strainedShare = 0.5
	// It stays so until it has been less busy than calmBelow for calmFor.
	calmBelow, calmFor = 0.25, 5 * time.Minute

	// Only one node in this many may be strained, since the rest take up its work.
	nodesPerStrained = 5
	busySmoothing    = 3 * time.Second
)

// effort is how hard a node's machine has been working.
type effort struct {
	busy     float64       // a moving average
	restless time.Duration // when it was last not calm
}

// next takes in a report that came some time after the last. Loading ranges is
// meant to use all that is idle, so it says nothing of the machine.
func (e effort) next(h *heard, elapsed time.Duration) effort {
	if h.arriving() || !(h.Busy >= 0 && h.Busy <= 1) {
		return e
	}
	if e.busy += (h.Busy - e.busy) * float64(elapsed) / float64(elapsed+busySmoothing); e.busy >= calmBelow {
		e.restless = h.at
	}
	return e
}

// markStrained finds the nodes that are running out of CPU while most are not.
// Copying makes nodes busy, so none is marked during a move: one mark would lead to the next.
func (r *round) markStrained() {
	busiest := slices.SortedStableFunc(slices.Values(r.open), func(m, n *node) int { return cmp.Compare(n.report.busy, m.report.busy) })
	room := len(busiest) / nodesPerStrained
	for _, n := range busiest {
		if n.Strained = n.Strained && room > 0 && r.now-n.report.restless < calmFor; n.Strained {
			room--
		}
	}
	if moving(r.current) {
		r.lastMove = r.now
	}
	quiet := r.now-r.lastMove >= busySmoothing
	for _, n := range busiest {
		if quiet && !n.Strained && room > 0 && n.report.busy >= max(strainedFrom, strainedRatio*busiest[len(busiest)/2].report.busy) {
			n.Strained, room = true, room-1
		}
		if n.Strained {
			n.cores *= strainedShare
		}
	}
}
