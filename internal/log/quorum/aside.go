package quorum

import (
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// setAside keeps the log's files, from which the machine hands over what they hold, with no need of an election.
// It reports false for a log that can't have acknowledged anything.
func (g *Group) setAside() bool {
	last := g.log.Last()
	if last == (wal.ID{}) || g.machine.Standing() < quorumpb.Standing_STANDING_PAIRED {
		return false
	}
	if last != g.keptThrough {
		g.keptThrough = last
		g.log.SetAside()
	}
	return true
}

// Leave sets the log aside, and starts the replica again as on an empty disk. It does nothing soon after a leader was heard.
func (g *Group) Leave() {
	if g.unelected() && !g.stopped() && g.setAside() {
		g.giveWay(wal.State{})
	}
}

// setAsideIfStranded is for a replica that has heard another history, and stays in its own. An operator may well empty it.
func (g *Group) setAsideIfStranded(e *quorumpb.Envelope) {
	if e.Verdict == quorumpb.Verdict_VERDICT_ADMITTED && g.unelected() && !g.stopped() {
		g.setAside()
	}
}

// mayLeaveFor reports whether a replica that a rival has displaced may join that now.
// A log that has a leader first replays its tail. One that can elect none first hands its files over.
func (g *Group) mayLeaveFor(theirs rival) bool {
	handedOver := g.keptThrough == g.log.Last() && g.host.Owes != nil && !g.host.Owes()
	return handedOver && g.unelected() && g.filesSuffice(theirs) || g.dispensable(theirs)
}

// holdsUpRebuild reports whether most of this log's voters have gone over to a rival that the twin has refused.
// That log takes no files until it is rebuilt, for which it may need this replica, and this one can elect no leader. So the files wait.
func (g *Group) holdsUpRebuild(theirs rival) bool {
	gone := func(m member) bool { return g.rivals[m.node].Term == theirs.Term }
	return theirs.verdict == quorumpb.Verdict_VERDICT_REFUSED && g.wanted() && g.filesSuffice(theirs) && mostNodes([]roster{g.logRoster}, gone)
}

// filesSuffice reports whether the log's entries have all that a rival may lack.
// A twin that has since been rebuilt from the rival's log may have lost what it confirmed, and what this log has trimmed.
func (g *Group) filesSuffice(theirs rival) bool {
	return theirs.said != nil && theirs.said.TwinRebuiltAt <= g.machine.TwinRebuiltAt() && !g.log.Damaged()
}

// RestoreBase gives state the snapshot of a log that is only being read.
func RestoreBase(log *wal.Log, snapshot []byte, state State) error {
	return (&Group{log: log}).restore(log.Base().Index, snapshot, state)
}

// HasApplied reports whether an entry is known to be of this replica's history.
func (g *Group) HasApplied(id wal.ID) bool {
	return id.Index <= g.applied && g.ancestry.termAt(id.Index) == id.Term
}
