package recovery

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Abandoned nodes may only be cut off, and go on acknowledging, with any others that are cut off beside them.
// So an override's gap grows with the watermark, until too few nodes to run a log have yet to say that they hold no earlier history.

// suspect lists the nodes that may run the log which an override has replaced.
func (s *Stage) suspect(abandoned []string) {
	nodes := slices.Concat(s.life.State().Unheard, abandoned, s.Plan.Local.LogNodes(s.Self().Shard))
	for _, member := range s.Plan.Local.Members {
		nodes = append(nodes, member.Name)
	}
	slices.Sort(nodes)
	s.life.change(func(state *recoverypb.State) { state.Unheard = slices.Compact(nodes) })
	s.Acquit(s.Self().Node)
}

// AskUnheard returns the questions that are due. lineage is the log's, as in quorum.Group.Lineage.
func (s *Stage) AskUnheard(lineage uint64) (questions []ledger.Message) {
	if s.Uptime() < s.unheardDue {
		return nil
	}
	s.unheardDue = s.Uptime() + timing.Report
	for _, node := range s.life.State().Unheard {
		questions = append(questions, ledger.Message{To: s.Self().At(node), Body: &shardpb.RivalCheck{Lineage: lineage}})
	}
	return questions
}

// Acquit takes the word of some nodes, or of an operator, that they hold no earlier history of the log.
// It reports whether that is committed.
func (s *Stage) Acquit(nodes ...string) bool {
	named := func(node string) bool { return slices.Contains(nodes, node) }
	s.life.change(func(state *recoverypb.State) { state.Unheard = slices.DeleteFunc(state.Unheard, named) })
	committed := s.Applied.Recovery()
	return committed.GetLife() == s.life.State().Life && !slices.ContainsFunc(committed.Unheard, named)
}

// endGrowth gives the gap its end, in the entry that acquits the last nodes. now is that entry's time.
func (l *Life) endGrowth(now event.Millis) {
	if n := len(l.state.Unheard); n >= leastVoters || n == 0 && l.state.GrowsAfterMs == 0 {
		return
	}
	if after := l.state.GrowsAfterMs; after != 0 {
		l.Declare(gaps.Lost(l.region, event.Millis(after), now+ledger.Millis(timing.Skew)))
	}
	l.change(func(s *recoverypb.State) {
		s.Unheard = nil
		s.GrowsAfterMs = 0
	})
}

// declareLost declares the gap, if any, with which this life opens.
func (l *Life) declareLost(lost gaps.List) {
	l.Declare(lost)
	if len(lost) > 0 && len(l.state.Unheard) >= leastVoters {
		l.change(func(s *recoverypb.State) { s.GrowsAfterMs = cmp.Or(s.GrowsAfterMs, lost[0].ThroughMs-1) })
	}
}

// followGrowth copies what the recorded life of the twin says of its gap. A greeting may be late, or
// come from a twin that has lost its disks, so the gap keeps all that has been received while it grew.
func (l *Life) followGrowth(g *recoverypb.Greeting, received event.Millis) {
	was := l.state.TwinGrowsAfterMs
	if g == nil || g.Life != l.state.Record.GetLife() || g.GrowsAfterMs == was {
		return
	}
	if was != 0 {
		l.Declare(gaps.Lost(l.region.Twin(), event.Millis(was), received))
	}
	l.change(func(s *recoverypb.State) { s.TwinGrowsAfterMs = g.GrowsAfterMs })
}
