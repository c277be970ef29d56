package planner

import (
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The states of a RangeCopy that the planner acts on.
const (
	serving = "serving"
	passive = "passive"
	keeping = "keeping"
	leaving = "leaving"
)

const (
	replicas = 2 // of a range's three holders; the last is its keeper

	// A report is overdue once it is this late.
	reportSlack = timing.Silence / 2
)

// A range moves in three steps, each of which waits for reports that were made
// under the step before:
//
//  1. Copy: the goal's nodes are added to the ends of the lists.
//  2. Switch: once they are all ready, the goal's publisher is put first.
//  3. Drop: once no other replica holds the lease, only the goal is left.
//
// Nothing is taken off a list before step 3, so whoever dies, and whatever goal
// is set in this one's place, the range has no fewer copies than it began with.
func (r *round) advanceRanges() {
	strays := r.strayCopies()
	for i := range r.next.Ranges {
		r.recallStrays(i, strays[i])
		r.finishMove(i)
		r.relievePublisher(i)
	}
}

// aim is step 1. The publisher and standby can trade places without it.
func (r *round) aim(i int, goal []string) {
	g := &r.next.Ranges[i]
	if g.Goal == nil && len(without(g.Replicas, goal[:replicas]...)) == 0 && len(without(g.Keepers, goal[replicas:]...)) == 0 {
		*g = plan.Range{Replicas: goal[:replicas:replicas], Keepers: goal[replicas:]}
		return
	}
	g.Replicas = union(g.Replicas, goal[:replicas])
	g.Keepers = without(union(g.Keepers, goal[replicas:]), g.Replicas...)
	g.Goal, g.Asked = goal, r.next.Version
}

// finishMove is steps 2 and 3.
func (r *round) finishMove(i int) {
	g := &r.next.Ranges[i]
	if g.Goal == nil || len(r.unready(i)) > 0 {
		return
	}
	outgoing := without(g.Replicas, g.Goal[:replicas]...)
	if len(outgoing) > 0 && g.Replicas[0] != g.Goal[0] {
		g.Replicas, g.Asked = slices.Concat(g.Goal[:replicas], outgoing), r.next.Version
		return
	}
	if slices.ContainsFunc(outgoing, func(name string) bool { return r.copyOn(name, i).GetPublisherTerm() != 0 }) {
		return
	}
	if !r.dropsLostPrices(i, outgoing) {
		*g = plan.Range{Replicas: g.Goal[:replicas:replicas], Keepers: g.Goal[replicas:]}
		return
	}
	// The log may be mended only after a dead node's removal, so that must not wait for the others.
	g.Replicas = slices.DeleteFunc(slices.Clone(g.Replicas), r.givenUp)
	g.Keepers = slices.DeleteFunc(slices.Clone(g.Keepers), r.givenUp)
}

// givenUp reports whether a node is down, and an operator is removing it.
func (r *round) givenUp(name string) bool {
	n := r.byName[name]
	return n == nil || n.Draining && n.report == nil
}

// dropsLostPrices reports whether an outgoing replica may have the last copy of prices that their log has lost.
// A rebuild recalls those from the listed replicas alone. One that is down, or has yet to learn of the loss, reports nothing, so the log's word counts too.
// Only an operator gives up one that is down, by removing its node.
func (r *round) dropsLostPrices(i int, outgoing []string) bool {
	if len(outgoing) == 0 {
		return false
	}
	log := r.leaders()[event.Range(i).LeaseShard(r.cfg.Shards)]
	unmended := log.GetDormant() != "" || slices.Contains(slices.Concat(log.GetLackingPrices(), log.GetForgetful()), r.cfg.Region.String())
	return slices.ContainsFunc(outgoing, func(name string) bool {
		return unmended && !r.givenUp(name) || r.copyOn(name, i).GetStrayedMs() != 0
	})
}

// unready returns the nodes of a range's goal that could not yet take their places.
func (r *round) unready(i int) []string {
	g := r.next.Ranges[i]
	var names []string
	for slot, name := range g.Goal {
		c := r.copyOn(name, i)
		ready := c.GetCheckpointMs() != 0 && c.GetState() != leaving && (slot >= replicas || inPlace(c, slot))
		if !ready || !r.reliable(r.byName[name].report, g.Asked) {
			names = append(names, name)
		}
	}
	return names
}

// inPlace reports whether a replica is ready to be the publisher, in slot 0, or else a standby.
func inPlace(c *apiv1.RangeCopy, slot int) bool {
	return c.GetState() == serving || slot > 0 && c.GetState() == passive
}

// reliable reports whether a copy may be dropped on the word of this report. A
// node that has missed a report may be dead, though it is not yet marked down.
// During a move, nodes report at the Pace.
func (r *round) reliable(h *heard, asked uint64) bool {
	return !h.Stopping && h.Version >= asked && r.now-h.at <= Pace(len(r.nodes))+reportSlack
}

// relievePublisher takes the lease from a node that is about to stop.
func (r *round) relievePublisher(i int) {
	g := &r.next.Ranges[i]
	if !r.stopping(g.Replicas[0]) {
		return
	}
	for _, name := range g.Replicas[1:] {
		if inPlace(r.copyOn(name, i), 1) && !r.stopping(name) {
			g.Replicas = union([]string{name}, g.Replicas)
			return
		}
	}
}

// strayCopies returns, by range, the nodes that still have a checkpoint which
// the plan no longer asks them to keep.
func (r *round) strayCopies() map[int][]string {
	strays := map[int][]string{}
	for _, n := range r.nodes {
		if n.report == nil {
			continue
		}
		for i, c := range n.report.copies {
			if c.GetState() == leaving && c.GetCheckpointMs() != 0 {
				strays[i] = append(strays[i], n.Name)
			}
		}
	}
	return strays
}

// recallStrays lists a range's stray copies again if no listed node has one to
// offer, as after a return to an old plan: nodes fetch only from those listed.
//
// If the logs have refused what the listed nodes offer, the strays return as replicas. The refused
// checkpoint may be a later one of another history, which only a copy that runs can overtake.
func (r *round) recallStrays(i int, strays []string) {
	g := &r.next.Ranges[i]
	listed := slices.Concat(g.Replicas, g.Keepers)
	if strays = without(strays, listed...); len(strays) == 0 || r.listening() {
		return
	}
	refused := slices.ContainsFunc(g.Replicas, func(name string) bool { return r.copyOn(name, i).GetCheckpointLost() }) &&
		!slices.ContainsFunc(g.Replicas, func(name string) bool { return r.copyOn(name, i).GetState() == serving })
	if !refused && slices.ContainsFunc(listed, func(name string) bool { return r.copyOn(name, i).GetCheckpointMs() != 0 }) {
		return
	}
	if g.Goal == nil {
		g.Goal = listed
	}
	g.Asked = r.next.Version
	if refused {
		g.Replicas = slices.Concat(g.Replicas, strays)
	} else {
		g.Keepers = slices.Concat(g.Keepers, strays)
	}
}

// rangeGroups describes the ranges to the balancer.
func (r *round) rangeGroups() []*group {
	weights := weigh(r.loads)
	reads := r.readWeights()
	groups := make([]*group, len(r.next.Ranges))
	for i, g := range r.next.Ranges {
		listed := slices.Concat(g.Replicas, g.Keepers)
		gr := r.newGroup(listed, g.Goal)
		gr.leaseLog = int(event.Range(i).LeaseShard(r.cfg.Shards))
		gr.reads = reads[i]
		gr.weight = weights[i] + gr.reads
		gr.cost = 1 / float64(len(groups))
		// If an operator has given up every holder, only new replicas can find the range elsewhere, or report it lost.
		givenUp := !slices.ContainsFunc(gr.sources, func(n *node) bool { return !n.Draining })
		if givenUp || slices.ContainsFunc(gr.sources, func(n *node) bool { return n.report != nil }) {
			gr.repairs = plan.Copies
		}
		gr.idle = g.Goal == nil && gr.allOpen() &&
			!slices.ContainsFunc(g.Replicas, func(name string) bool { return !inPlace(r.copyOn(name, i), slices.Index(g.Replicas, name)) })
		gr.underWay = g.Goal != nil && gr.allHeard() && !slices.ContainsFunc(gr.slots, (*node).lost)
		groups[i] = gr
	}
	return groups
}

// copyOn returns what a node lately said of a range, or nil.
func (r *round) copyOn(name string, i int) *apiv1.RangeCopy {
	if n := r.byName[name]; n != nil && n.report != nil {
		return n.report.copies[i]
	}
	return nil
}

func (r *round) stopping(name string) bool {
	n := r.byName[name]
	return n != nil && n.report != nil && n.report.Stopping
}
