package quorum

import (
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A log waits where going on could lose a committed entry: for a node that is
// silent, or because every disk that held the entry has lost it, while a replica
// still remembers that there was one (wal.State.Floor), or because most voters are on
// empty disks. Only an operator can end such a wait, and the election
// that follows starts a lineage.

// word is what an operator has lately said that the log may do without.
type word struct {
	abandoned  []string
	known      roster   // the members as of the word
	planned    []string // where the log is, by the plan of the node that took the word
	abandonEnd time.Duration
	giveUpEnd  time.Duration
}

// Abandon lets the next election do without those nodes, on an operator's word.
// Entries that only they hold are lost. A node that rejoins the log is no longer abandoned.
func (g *Group) Abandon(nodes, planned []string) {
	g.abandoned, g.planned, g.abandonEnd = nodes, planned, g.env.Uptime()+timing.Restart
	g.known = slices.Concat(g.recentRosters()...)
}

// rejoined reports whether a node has become a member anew since the word was given.
func (w *word) rejoined(node string, recent []roster) bool {
	return slices.ContainsFunc(slices.Concat(recent...), func(m member) bool { return m.node == node && w.known.find(m.id) == nil })
}

// AbandonLostEntries lets the next election do without entries that no elector
// holds, or the checkpoints that a candidate awaits. A log that misses none takes no notice.
func (g *Group) AbandonLostEntries(planned []string) {
	if g.lost || g.alone {
		g.planned, g.giveUpEnd = planned, g.env.Uptime()+timing.Restart
	}
}

// EndWordIn has what an operator has said so far lapse no later than that.
func (g *Group) EndWordIn(left time.Duration) {
	end := g.env.Uptime() + left
	g.abandonEnd, g.giveUpEnd = min(g.abandonEnd, end), min(g.giveUpEnd, end)
}

// noteCaller remembers a node that takes this one for a replica.
func (g *Group) noteCaller(node string) {
	if g.callers == nil {
		g.callers = map[string]time.Duration{}
	}
	g.callers[node] = g.env.Uptime()
}

// excuse puts an operator's word into a campaign. The roster may be from before the log
// moved, and its nodes the only ones who know that, so every planned replica is asked too.
// So is every recent caller, since all the plans at hand may be as old as the roster.
func (g *Group) excuse(c *campaign) {
	now := g.env.Uptime()
	abandoned := func(node string) bool {
		return now < g.abandonEnd && slices.Contains(g.abandoned, node) && !g.rejoined(node, c.rosters)
	}
	if c.mayGiveUp = now < g.giveUpEnd; !c.mayGiveUp && !slices.ContainsFunc(c.electors, abandoned) {
		return
	}
	asked := g.others(c.electors, g.wish.Nodes, g.wish.Leaving, g.planned, slices.Collect(maps.Keys(g.callers)))
	c.electors = nil
	for _, node := range asked {
		if abandoned(node) {
			c.excused = append(c.excused, node)
		} else {
			c.electors = append(c.electors, node)
		}
	}
}
