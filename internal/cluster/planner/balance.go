package planner

import (
	"cmp"
	"math"
	"slices"
)

// Balancing starts when two nodes differ by the wide share of the mean load,
// and goes on to the narrow one. Between them lies the noise of steady traffic.
const (
	wideGap   = 0.3
	narrowGap = 0.1
	// A group of this many times the mean weight is hot.
	hotWeight = 16
)

// A tier is one kind of duty, such as publishing a range, that is to be shared
// out in proportion to cores. It is held by slots [from, to) of each group.
type tier struct {
	groups   []*group
	fixed    []*group // those of them that an earlier tier has placed
	from, to int
	swapTo   int  // a node in slots [to, swapTo) can take the duty by trading places
	copies   bool // false if the duty moves only by such trades, which copy nothing
	// spareFirst makes a move of slot 0 the last of equals.
	spareFirst bool
	// farApart keeps a group's nodes further apart than neighbours, where that costs no balance.
	farApart bool
	// light duties cost too little to be moved for the sake of a machine's speed.
	light bool
	// logs is set in a tier of ranges: see affinity.
	logs []*group

	// overhead is a node's load from other duties, given this one's total.
	overhead func(n *node, total float64) float64
}

type balancer struct {
	tier
	round    *round
	load     []float64  // per core, by node index
	held     [][]*group // by node index; may list groups that have since moved
	lightest []*node    // the open nodes, in order of load
	affinity affinity
	mean     float64
	run      int     // see round.run
	hot      []bool  // by node index: it holds a hot group
	gap      float64 // the least difference worth a move, as a share of the mean
}

// balance replaces evicted nodes, then separates nodes that may fail together, then levels load.
func (r *round) balance(t tier) {
	if len(r.open) == 0 || len(t.groups) == 0 {
		return
	}
	b := r.newBalancer(t)
	if t.copies {
		b.repair()
	}
	if r.inOutage && !r.window.ordered {
		return
	}
	if r.listening() && r.current.Version > 0 && len(r.heard) < len(r.nodes) {
		return
	}
	if slices.ContainsFunc(r.open, func(n *node) bool { return n.Warming }) {
		return // it has better things to do, and the loads that it reports are not its real ones
	}
	if t.copies {
		b.separate()
	}
	for b.level() {
	}
}

func (r *round) newBalancer(t tier) *balancer {
	b := &balancer{tier: t, round: r, load: make([]float64, len(r.nodes)), held: make([][]*group, len(r.nodes)),
		lightest: slices.Clone(r.open), gap: wideGap, run: r.run(), affinity: r.newAffinity(t)}
	if r.current.Version == 0 || r.rerated || r.current.Moving() || r.window.busy {
		b.gap = narrowGap
	}
	var total, others, cores, places float64
	for _, g := range t.groups {
		for _, n := range g.between(t.from, t.to) {
			total, places = total+g.weight, places+1
			if n != nil {
				b.load[n.index] += g.weight / b.cores(n)
				b.held[n.index] = append(b.held[n.index], g)
			}
		}
	}
	b.hot = make([]bool, len(r.nodes))
	for i, groups := range b.held {
		limit := hotWeight * total / places
		b.hot[i] = slices.ContainsFunc(groups, func(g *group) bool { return g.weight > limit })
	}
	for _, n := range r.open {
		cores += b.cores(n)
		if t.overhead != nil {
			overhead := t.overhead(n, total)
			b.load[n.index] += overhead / b.cores(n)
			others += overhead
		}
	}
	b.mean = (total + others) / cores
	b.sort()
	return b
}

// cores returns how many of the usual speed a node's cores are worth.
func (b *balancer) cores(n *node) float64 {
	if b.light {
		return n.cores
	}
	return n.cores * n.Speed()
}

func (b *balancer) sort() {
	slices.SortFunc(b.lightest, func(m, n *node) int {
		return cmp.Or(cmp.Compare(b.load[m.index], b.load[n.index]), cmp.Compare(m.index, n.index))
	})
}

// repair fills the slots that are empty or whose node must go: first of what is
// on one disk, and then silent nodes', as those copies are already missing.
func (b *balancer) repair() {
	for _, due := range []func(g *group, old *node) bool{
		func(g *group, old *node) bool { return old.absent && g.endangered },
		func(_ *group, old *node) bool { return old.evicted && old.Down },
		func(_ *group, old *node) bool { return old.evicted },
	} {
		for _, g := range b.groups {
			for slot := b.from; slot < min(b.to, len(g.slots)); slot++ {
				if old := g.slots[slot]; old != nil && (g.repairs == 0 || !due(g, old)) || b.shut(g) {
					continue
				}
				if n := b.replacement(g, slot); n != nil && b.move(g, slot, n) {
					g.repairs--
				}
			}
		}
	}
}

// replacement looks for a node that adds no risk, and settles for less
// only if the region has none. A slow node is better than that, and than no copy.
func (b *balancer) replacement(g *group, slot int) *node {
	best := math.MaxInt
	for _, n := range b.lightest {
		if g.slotOf(n) < 0 {
			best = min(best, b.riskWith(g, slot, n))
		}
	}
	if best == math.MaxInt {
		return nil
	}
	return cmp.Or(b.relatedTaker(g, slot, best, well), b.taker(g, slot, best, well), b.taker(g, slot, best, func(*node) bool { return true }))
}

// separate moves copies away from others that they may fail with.
func (b *balancer) separate() {
	for _, g := range b.groups {
		for slot := min(b.to, len(g.slots)) - 1; slot >= b.from && g.idle && !b.shut(g) && b.risk(g.slots) > 0; slot-- {
			if n := b.taker(g, slot, b.risk(g.slots)-1, well); n != nil {
				b.move(g, slot, n)
			}
		}
	}
}

// level offers each node, heaviest first, one move. It reports whether any was made.
func (b *balancer) level() (moved bool) {
	donors := slices.Clone(b.lightest)
	for _, donor := range slices.Backward(donors) {
		if b.load[donor.index]-b.load[b.lightest[0].index] <= b.leastGap(donor) {
			continue
		}
		if g, n := b.bestMove(donor); g != nil {
			if !b.move(g, g.slotOf(donor), n) {
				return false
			}
			b.gap, moved = narrowGap, true
			for b.levelWithinLog(g) {
			}
		}
	}
	return moved
}

// leastGap returns the least difference in load that is worth a move from a node.
// A hot range's rate is averaged, so it creeps up, and would leave its node
// overloaded by anything short of the wide gap.
func (b *balancer) leastGap(donor *node) float64 {
	if b.hot[donor.index] {
		return narrowGap / 2 * b.mean
	}
	return b.gap * b.mean
}

// bestMove finds the move that most lowers the heavier of its two nodes. It
// must gain half the weight moved, so that noise cannot bring the move back.
// A hot range never does, so its neighbours leave instead.
func (b *balancer) bestMove(donor *node) (*group, *node) {
	if g, to := b.bestMoveTo(donor, b.relatedTaker); g != nil {
		return g, to
	}
	return b.bestMoveTo(donor, b.taker)
}

func (b *balancer) bestMoveTo(donor *node, taker func(*group, int, int, func(*node) bool) *node) (best *group, to *node) {
	var bestGain float64
	for _, g := range b.held[donor.index] {
		slot := g.slotOf(donor)
		if !g.idle || slot < b.from || slot >= b.to || slices.Contains(b.fixed, g) {
			continue
		}
		n := taker(g, slot, b.risk(g.slots), trusted)
		if n == nil {
			continue
		}
		from, onto, shed := b.load[donor.index], b.load[n.index], g.weight/b.cores(donor)
		if from-onto <= b.leastGap(donor) || b.copies && onto >= b.mean {
			continue
		}
		gain := min(shed, from-onto-g.weight/b.cores(n))
		if gain > shed/2 && (gain > bestGain || gain == bestGain && b.spareFirst && best.slots[0] == donor) {
			best, to, bestGain = g, n, gain
		}
	}
	return best, to
}

func well(n *node) bool { return !n.Ailing() }

func trusted(n *node) bool { return n.Slow == "" }

// taker returns the lightest fit node that can take a slot and leave the group
// at no more than that risk. One that has the data already is preferred, and of
// others that are equally light, one that is farApart.
func (b *balancer) taker(g *group, slot, risk int, fit func(*node) bool) *node {
	suits := func(n *node) bool { return fit(n) && (!b.copies || b.riskWith(g, slot, n) <= risk) }
	var insider *node
	for _, n := range g.between(b.to, b.swapTo) {
		if n != nil && n.open && suits(n) && (insider == nil || b.load[n.index] < b.load[insider.index]) {
			insider = n
		}
	}
	if !b.copies {
		return insider
	}
	var best *node
	farthest := -1
	for _, n := range b.lightest {
		if insider != nil && b.load[insider.index] <= b.load[n.index]+narrowGap*b.mean ||
			best != nil && (farthest == b.spacing(g) || b.load[n.index] > b.load[best.index]) {
			break
		}
		if apart := b.apart(g, slot, n); apart > farthest && g.slotOf(n) < 0 && suits(n) {
			best, farthest = n, apart
		}
	}
	return cmp.Or(best, insider)
}

// shut reports whether the window is known to admit no move of g, so that none need be looked for.
func (b *balancer) shut(g *group) bool { return b.round.deferred && !b.round.admits(g) }

// move reports whether the window let it.
func (b *balancer) move(g *group, slot int, to *node) bool {
	if !b.round.take(g, b.copies) {
		return false
	}
	if from := g.slots[slot]; from != nil {
		b.load[from.index] -= g.weight / b.cores(from)
	}
	b.load[to.index] += g.weight / b.cores(to)
	b.held[to.index] = append(b.held[to.index], g)
	b.sort()
	b.affinity.count(g, -1)
	put(g.slots, slot, to)
	b.affinity.count(g, 1)
	g.changed, g.idle = true, g.unborn()
	return true
}
