package quorum

import (
	"iter"
	"slices"
)

// A candidate may have entries that the others lack: one was down, and one is on an old copy. It must then win.
// But the same is seen if the region was put on a backup, and this node was left on its later disk. If most of the
// replicas were, it even looks like any restart. That log may be trimmed past every checkpoint that is left of a
// range, and the others would give up for it the only log that goes on from those. Only the ranges can tell
// the two apart, so a candidate waits until it has heard from them, or from an operator.

// mostLackApplied reports whether most of a survey's respondents lack entries that this replica has applied.
func (g *Group) mostLackApplied(c *campaign) bool {
	holders := 1
	for _, node := range c.electors {
		if answer := c.answers[node]; !answer.GetEmpty() && (answer == nil || answer.LastIndex >= g.applied) {
			holders++
		}
	}
	return 2*holders <= len(c.electors)+1
}

// awaitsReaders reports whether a survey that nobody opposes must still not become an election.
func (g *Group) awaitsReaders(c *campaign) bool {
	hearsThem := slices.Contains(g.wish.Nodes, g.env.Self().Node) // they report only to the plan's replicas
	return c.term == 0 && !c.override() && !c.mayGiveUp && (hearsThem || g.mostLackApplied(c)) && g.machine.StrandsReaders()
}

// Unapplied yields the data of the entries that this replica would go on to apply, were it to lead. It skips any that can't be read.
func (g *Group) Unapplied() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := g.applied + 1; index <= g.log.Last().Index; index++ {
			if e, err := g.log.Entry(index); err == nil && !e.Roster && !yield(e.Data) {
				return
			}
		}
	}
}
