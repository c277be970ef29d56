package planner

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Machines with the same cores differ: by processor, by neighbours, by whatever
// else runs on them. The slowest sets the pace of its logs, and so every
// watermark. So under load a machine is rated by the work that it has for the
// time that it is busy, and a slow one's cores count for that much less.
const (
	// A region of fewer nodes is not rated.
	fewestRated = 8
	// Machines are compared over spans of time in which one was as busy as tellingFrom.
	// Their speed changes by a tenth from one to the next, so it is averaged.
	ratingSpan, spansAveraged, tellingFrom = 8 * time.Second, 4, 0.4
	// That of a machine which is nearly full is believed at once.
	fullFrom = 0.85
	// Ratings change only while a machine is this busy. That is well before
	// it runs out, while moving its work is still cheap.
	pressedFrom = 0.55
	// A rating changes only if its machine was this many times as busy as the median, or as
	// idle. Nodes that share a machine report the same figure, and so are never rated.
	ratingMargin = 1.25
	// It falls by at least leastFall, to slowest at the most, and rises by at least ratingMargin.
	leastFall, slowest = 1.15, 0.4
	// One that falls again after a rise has neighbours that come and go. It then can't rise for this long.
	relapseHold = 15 * time.Minute
	// A slow machine gets another chance once it has been less busy than calmBelow for calmFor.
	calmBelow, calmFor = 0.25, timing.Lately

	// A region of fewestUnderLoad nodes or more is under load from when the median machine is this busy, until it is calm.
	underLoadFrom, fewestUnderLoad = 0.4, 8
)

// effort is how hard a node's machine has been working.
type effort struct {
	worked, elapsed float64       // seconds, since Planner.watched
	restless        time.Duration // when it was last not calm
	speed           float64       // against the region's median, averaged over some spans
	spans           int
	raised          bool          // its rating has risen before
	heldUntil       time.Duration // and may not again before this
}

// next takes in a report that came some time after the last.
func (e effort) next(h *heard, elapsed time.Duration) effort {
	if !(h.Busy >= 0 && h.Busy <= 1) {
		return e
	}
	if h.Busy >= calmBelow {
		e.restless = h.at
	}
	e.worked, e.elapsed = e.worked+h.Busy*elapsed.Seconds(), e.elapsed+elapsed.Seconds()
	return e
}

func (e *effort) measure(speed float64) {
	if e.spans = min(e.spans+1, spansAveraged); e.busy() >= fullFrom && speed < e.speed {
		e.spans = 1
	}
	e.speed += (speed - e.speed) / float64(e.spans)
}

func (e effort) busy() float64 { return max(e.worked/max(e.elapsed, 1), 0.01) }

// rateMachines compares the machines after each ratingSpan. Copying makes a node
// busy, and one rating would lead to the next, so only time without it counts, or lag.
//
// A small region is not rated. Its median says little, nearly every node must hold logs, and what presses
// it is a passing thing such as a backlog, to which moving ranges would only add.
func (r *round) rateMachines() {
	if len(r.nodes) < fewestRated {
		for _, n := range r.nodes {
			r.setSpeed(n, 1)
		}
		return
	}
	copying := movers(r.current)
	for _, n := range r.open {
		if r.lagging || copying[n.Name] || n.report.arriving() {
			n.report.worked, n.report.elapsed = 0, 0
		}
	}
	if r.now-r.watched < ratingSpan {
		return
	}
	steady := slices.DeleteFunc(slices.Clone(r.open), func(n *node) bool { return n.report.elapsed < ratingSpan.Seconds()*2/3 })
	if 2*len(steady) > len(r.open) {
		r.rate(steady)
	}
	r.watched = r.now
	for _, h := range r.heard {
		h.worked, h.elapsed = 0, 0
	}
}

// movers returns the nodes that a move in progress gives work to, or has yet to take it from.
func movers(p *plan.Plan) map[string]bool {
	names := map[string]bool{}
	add := func(list []string) {
		for _, name := range list {
			names[name] = true
		}
	}
	for _, s := range p.Shards {
		if len(s.Leaving) > 0 {
			add(slices.Concat(s.Nodes, s.Leaving))
		}
	}
	for _, g := range p.Ranges {
		if g.Goal != nil {
			add(without(g.Replicas, g.Goal[:replicas]...))
			add(g.Replicas[min(replicas, len(g.Replicas)):])
		}
	}
	return names
}

func (r *round) rate(nodes []*node) {
	for _, n := range nodes {
		if r.now-n.report.restless >= calmFor {
			r.setSpeed(n, 1)
		}
	}
	if !slices.ContainsFunc(nodes, func(n *node) bool { return n.report.busy() >= tellingFrom }) {
		return
	}
	work := r.work()
	yield := func(n *node) float64 { return work[n.index] / n.cores / n.report.busy() }
	usualBusy, usualYield := median(nodes, func(n *node) float64 { return n.report.busy() }), median(nodes, yield)
	for _, n := range nodes {
		n.report.measure(yield(n) / usualYield)
	}
	pressed := func(n *node) bool { return n.report.busy() >= max(pressedFrom, ratingMargin*usualBusy) }
	if !slices.ContainsFunc(nodes, pressed) {
		return
	}
	for _, n := range nodes {
		speed, idle := max(n.report.speed, slowest), n.report.busy()*ratingMargin <= usualBusy
		switch e := &n.report.effort; {
		case pressed(n) && speed*leastFall <= n.Speed():
			if r.setSpeed(n, speed); e.raised {
				e.heldUntil = r.now + relapseHold
			}
		case idle && speed >= n.Speed()*ratingMargin && r.now >= e.heldUntil:
			e.raised = e.raised || n.Speed() < 1
			r.setSpeed(n, speed)
		}
	}
}

// setSpeed gives a fast machine no credit. Few stayed fast, and the moves to and fro cost more than they gained.
func (r *round) setSpeed(n *node, speed float64) {
	percent := uint32(100 * speed)
	if speed >= 1 {
		percent = 0
	}
	n.SpeedPercent, r.rerated = percent, r.rerated || percent != n.SpeedPercent
}

// judgeLoad goes by the median machine, which is steady enough without averaging.
func (r *round) judgeLoad() {
	if len(r.nodes) < fewestUnderLoad {
		r.next.UnderLoad = false
	} else if 2*len(r.open) > len(r.nodes) {
		busy := median(r.open, func(n *node) float64 { return n.report.Busy })
		r.next.UnderLoad = busy >= underLoadFrom || r.next.UnderLoad && busy >= calmBelow
	}
}

func median(nodes []*node, of func(*node) float64) float64 {
	values := make([]float64, len(nodes))
	for i, n := range nodes {
		values[i] = of(n)
	}
	slices.Sort(values)
	return values[len(values)/2]
}
