package planner

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// All of a region's moves share one congestion window, since copying is work that live traffic must spare,
// and most of it falls due when nodes have just been lost. Sizes are in shares of the region's ranges.
const (
	// The window starts at leastWindow. It grows by as much in each widenEvery in which it turns over twice, and else shrinks.
	// A move takes only the cores that live traffic leaves, so moves that end quickly show that there are some.
	leastWindow, widenEvery = 1.0 / 16, timing.Housekeeping
	// An operator's change of the nodes starts with wholeWindow. In batches, each would replay the logs anew.
	wholeWindow = 1 + logsCost
	// logsCost is what moving a replica of every log takes.
	logsCost = 0.5
	// Nodes that are started together join up to joinGrace apart. Moves wait for the last, or all would go to the first.
	joinGrace = 2 * timing.Report
	// Lag that lasts this long may be one that only moves can end, so leastWindow is let through.
	longestDeferral = timing.Restart
)

// window is what the planner remembers of it. A new planner starts with the least.
type window struct {
	size      float64
	resized   time.Duration
	begun     float64       // the moves since then
	admitted  time.Duration // when a move last began, or none was waiting
	calmFrom  time.Duration // the region counts as lagging until then
	joinsEnd  time.Duration // more nodes are expected until then
	deferring bool          // the last round had to leave a move for later
	busy      bool          // moves have been made since the region was last settled
	ordered   bool          // a node has been added or is being removed, and its moves are not over

	founders map[string]bool // in a growth, the nodes that held the data when it began
}

// openWindow decides how much may begin in this round. Lag halves the window at each report, and admits only what an operator has ordered.
func (r *round) openWindow(groups []*group) {
	w := &r.window
	var used float64
	for _, g := range groups {
		if g.underWay {
			used += g.cost
		}
	}
	r.copying = used > 0
	w.ordered = w.ordered || slices.ContainsFunc(r.nodes, func(n *node) bool { return n.Draining })
	size := w.size
	switch waited := r.now - w.resized; {
	case r.lagging:
		if waited >= Interval(len(r.nodes)) {
			size = max(size/2, leastWindow)
		}
	case w.ordered && !w.deferring:
		size = wholeWindow
	case w.ordered && waited >= Interval(len(r.nodes)):
		size = min(2*size, wholeWindow)
	case w.deferring && waited >= widenEvery && w.begun >= 2*size:
		size = min(size+leastWindow, wholeWindow)
	case w.deferring && waited >= widenEvery:
		size = max(size-leastWindow, leastWindow)
	}
	size = min(size, r.widestWindow())
	if size != w.size || !w.deferring && !r.lagging || r.now-w.resized >= widenEvery {
		w.size = size
		w.resized = r.now
		w.begun = 0
	}
	if (!r.lagging || w.ordered) && r.now >= w.joinsEnd {
		r.room = w.size - used
	}
	if w.deferring && r.now-w.admitted >= longestDeferral {
		r.room = max(r.room, leastWindow)
	}
}

// noteFounders begins a growth: a change in which most nodes are new, and the few that hold everything must feed them all.
// It lasts until the region has settled, since the founders stay the busiest nodes long after the newcomers have begun to serve.
func (r *round) noteFounders() {
	if r.window.founders != nil || r.current.Version == 0 {
		return
	}
	if holders := holders(r.current); 2*len(holders) < min(len(r.open), len(r.current.Ranges)) {
		r.window.founders = holders
	}
}

// widestWindow is wholeWindow except in a growth. Each new node that copies costs its sources messages and calls,
// which can't give way to live traffic. So the window is what the busiest founder has to spare.
func (r *round) widestWindow() float64 {
	var busiest float64
	for name := range r.window.founders {
		if h := r.fresh(name); h != nil && h.Busy > busiest { // which a NaN is not
			busiest = h.Busy
		}
	}
	return max(wholeWindow*(1-busiest/fullFrom), leastWindow)
}

// admits lets a first placement through, which copies nothing, and a copy of what is on one disk, which can't wait.
func (r *round) admits(g *group) bool {
	const rounding = 1e-9
	return r.room > rounding || g.unborn() || g.changed || g.endangered
}

// take asks for room to change a group's placement. A change that copies nothing only has to wait for lag to end.
// In a growth it needs room too: it has a founder replay the logs, for a range that is about to leave.
func (r *round) take(g *group, copies bool) bool {
	copies = copies || r.window.founders != nil
	if !r.admits(g) && (copies || r.lagging) {
		r.deferred = true
		return false
	}
	if copies && !g.changed && !g.unborn() {
		r.room -= g.cost
		r.window.begun += g.cost
	}
	r.window.admitted = r.now
	r.window.busy = r.window.busy || !g.unborn()
	return true
}

// closeWindow ends a round. What the window had grown to says nothing about the next occasion.
func (r *round) closeWindow() {
	w := &r.window
	if w.deferring = r.deferred; r.deferred {
		return
	}
	w.admitted = r.now
	if samePlacement(r.current, r.next) && r.settled() {
		w.size = leastWindow
		w.busy = false
		w.ordered = false
		w.founders = nil
	}
}
