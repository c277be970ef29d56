package quorum

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A later lineage need not be the right one. It may have been founded on empty mount points, or be
// an override that the region has since done without, or belong to another cluster. So a replica gives
// up its log only to one that is in force, as its leader or a majority says, and that an operator has
// chosen, by an override or a rebuild. Until then the two are deaf to each other, as in a partition,
// and status names both. A log that has acknowledged nothing gives way to any that is in force and has.
// If both sides of an override have been elected since, a replica gives way only once the twin has all that its log acknowledged,
// or once it is plain that the log has no leader to send that. It always keeps its files, and hands those over (aside.go).
// A log that is running, and the override itself, also wait for the twin's verdict. See models/lineage.pml.

// rival is the last that a replica of another lineage said.
type rival struct {
	wal.Lineage
	leads    uint64 // the term, or zero
	standing quorumpb.Standing
	heard    time.Duration
	said     *quorumpb.Ancestry // nil if it didn't
	verdict  quorumpb.Verdict
}

// chosenOver reports whether an operator has put the rival's log in the place of one of that lineage.
func (r rival) chosenOver(ours wal.Lineage) bool {
	switch {
	case r.Parent == ours.Term && r.Overrides > ours.Overrides:
		return true
	case r.standing == quorumpb.Standing_STANDING_PAIRED:
		return r.Overrides > 0 && r.Fork.Index != 0 // a founding only inherits the count
	}
	return r.standing == quorumpb.Standing_STANDING_REBUILT
}

func (g *Group) standing() quorumpb.Standing {
	if last := g.log.Last(); last.Index == 0 || last.Term < g.log.State().Lineage.Term {
		return quorumpb.Standing_STANDING_NONE
	}
	return g.machine.Standing()
}

// sameLineage reports whether a message is from this replica's lineage, once it has moved to the sender's if it should.
func (g *Group) sameLineage(from string, e *quorumpb.Envelope) bool {
	theirs := rival{decodeLineage(e.Lineage), e.Leads, e.Standing, g.env.Uptime(), e.Ancestry, e.Verdict}
	if theirs.Term != g.log.State().Lineage.Term && theirs.Term <= maxTerm {
		g.rivals[from] = theirs
		g.meet(from, theirs)
	}
	if theirs.Term == g.log.State().Lineage.Term {
		delete(g.rivals, from)
		if theirs.verdict == quorumpb.Verdict_VERDICT_ADMITTED {
			g.joiningUntil = theirs.heard + timing.Silence
		}
		return !g.stopped()
	}
	if e.Body != nil || e.Herald {
		g.send(from, &quorumpb.Envelope{})
	}
	return false
}

func (g *Group) meet(from string, theirs rival) {
	state := g.log.State()
	blank := g.machine.Standing() < quorumpb.Standing_STANDING_PAIRED && state.Floor == wal.ID{}
	switch {
	case g.wentOnBeside(theirs):
		if g.displacedBy(theirs) && g.mayLeaveFor(theirs) || g.unelected() && g.inForce(theirs) && (g.dispensable(theirs) || g.holdsUpRebuild(theirs)) {
			g.join(theirs)
		}
	case g.outlivedBy(theirs) && g.displacedBy(theirs) && g.mayLeaveFor(theirs):
		g.giveWay(wal.State{Lineage: theirs.Lineage})
	case blank && theirs.Term < state.Lineage.Term && theirs.verdict == quorumpb.Verdict_VERDICT_ADMITTED:
		g.giveWay(wal.State{Lineage: theirs.Lineage}) // as it would below, after a restart
	case g.running(): // no other stranger's word ends a log that is running
	case blank && theirs.heard < g.joiningUntil: // it would give way again under a new ID, and so never catch up
	case theirs.Term < state.Lineage.Term:
		if theirs.standing >= quorumpb.Standing_STANDING_PAIRED && (blank && g.inForce(theirs) || g.emptyFounder()) {
			g.giveWay(wal.State{Lineage: theirs.Lineage})
		}
	case !g.astrayOf(theirs.Lineage):
		g.adopt(theirs.Lineage)
	case g.inForce(theirs) && (blank || theirs.chosenOver(state.Lineage)):
		g.join(theirs)
	case (blank && g.unelected() || theirs.verdict == quorumpb.Verdict_VERDICT_ADMITTED) && g.neverOpened():
		g.join(theirs)
	}
}

// neverOpened reports whether this is an added log in which no entry has a commit time. No operator would choose another over it.
func (g *Group) neverOpened() bool {
	if g.host.Adding == nil || !g.host.Adding() || g.log.Damaged() {
		return false
	}
	for index := g.applied + 1; index <= g.log.Last().Index; index++ {
		e, err := g.log.Entry(index)
		if err != nil {
			return false
		}
		if !e.Roster {
			if closed, _ := g.host.Inspect(e.Data); closed != 0 {
				return false
			}
		}
	}
	return true
}

// emptyFounder reports whether this replica of an added log has had no entry of its lineage, and sees no leader to send one.
// That log may be gone with the mount points on which it was founded, and the twin may have paired with an earlier one.
func (g *Group) emptyFounder() bool {
	return g.log.Last() == wal.ID{} && !g.belowFloor() && g.unelected() && g.neverOpened()
}

func (g *Group) running() bool { return g.Leader() != "" && !g.leaderless() }

// unelected reports whether the log has had the time to hold an election, and has no leader. A replica that left
// sooner might lack entries that the others have acknowledged, and without its vote they could not ship those.
func (g *Group) unelected() bool { return g.env.Uptime()-g.heard >= leaderlessAfter+timing.Silence }

// astrayOf reports whether this replica knows of entries that aren't known to lead up to a later
// lineage's fork. An elector of that lineage never does, and it may hold one of only two copies.
func (g *Group) astrayOf(later wal.Lineage) bool {
	state, last := g.log.State(), g.log.Last()
	if last == (wal.ID{}) {
		return later.Parent == 0 && state.Lineage.Term != 0 && state.Floor != wal.ID{}
	}
	torn := last.Term/eraTerms == later.Term/eraTerms // it has that lineage's entries, and lost the record that followed them
	return !torn && (later.Fork.Before(last) || later.Parent != state.Lineage.Term)
}

// wentOnBeside reports whether a rival is an override of this log, and this log has gone on since: it is running, or has been elected again.
// Abandoned replicas can do that if their roster no longer has the node that the override went on from.
func (g *Group) wentOnBeside(theirs rival) bool {
	ours := g.log.State().Lineage
	overridden := theirs.Term > ours.Term && theirs.Overrides > 0 && theirs.chosenOver(ours) && g.astrayOf(theirs.Lineage)
	return overridden && (g.running() || g.electedSince(theirs)) && g.machine.Standing() >= quorumpb.Standing_STANDING_PAIRED
}

// electedSince reports whether this log may have had a unanimous election that an override knows nothing of. The fork of a
// further override doesn't show that, but its ancestry may. An override from an empty disk knows of no election at all.
func (g *Group) electedSince(theirs rival) bool {
	era := g.log.Last().Term / eraTerms
	if theirs.Parent == g.log.State().Lineage.Term {
		return era > theirs.Fork.Term/eraTerms
	}
	return !decodeAncestry(theirs.said.GetStarts()).hasEra(era)
}

// outlivedBy reports whether this log comes of one or more overrides, and a rival leads an earlier log that has been elected since the two parted,
// or that the twin has kept as it refused this one. Replicas that were only frozen go on with no election.
func (g *Group) outlivedBy(earlier rival) bool {
	ours := g.log.State().Lineage
	era := earlier.leads / eraTerms
	if earlier.verdict == quorumpb.Verdict_VERDICT_ADMITTED && g.machine.Verdict() == quorumpb.Verdict_VERDICT_REFUSED &&
		earlier.Term < ours.Term && ours.Overrides > earlier.Overrides {
		return true
	}
	if ours.Parent == earlier.Term {
		return ours.Overrides > earlier.Overrides && era > ours.Fork.Term/eraTerms
	}
	return ours.Overrides > 0 && earlier.Term < ours.Term && era != 0 && !g.ancestry.hasEra(era)
}

// displacedBy reports whether the twin's verdicts let this replica give way to a leader on the other side of an override.
// If both sides run and are refused, the override prevails, so that the region has one log to rebuild.
func (g *Group) displacedBy(theirs rival) bool {
	switch ours := g.machine.Verdict(); {
	case theirs.verdict == quorumpb.Verdict_VERDICT_NONE:
		return false
	case theirs.verdict == quorumpb.Verdict_VERDICT_ADMITTED:
		return !g.running() || ours != theirs.verdict
	case g.running():
		return ours == theirs.verdict && theirs.Term > g.Lineage()
	}
	// Its own log can't be running if this node has been on another disk since, or too many of its fellows have.
	return theirs.said.GetReceiverVotes() || g.unelected() && g.desertedFor(theirs)
}

// desertedFor reports whether so many of this log's voters are now in a rival's lineage that the rest are no majority.
func (g *Group) desertedFor(theirs rival) bool {
	stays := func(m member) bool { return g.rivals[m.node].Term != theirs.Term }
	return len(g.logRoster) > 0 && !mostNodes([]roster{g.logRoster}, stays)
}

// dispensable reports whether the twin or the rival has all that this log may have acknowledged, but for what the rival's
// override gave up. That takes in the entries that are not applied, since the disk is the last to hear of a commit.
func (g *Group) dispensable(theirs rival) bool {
	if !g.filesSuffice(theirs) {
		return false
	}
	var givenUp int64
	if theirs.Term > g.Lineage() {
		givenUp = theirs.said.ReplacedAt
	}
	shared := g.sharedWith(theirs.said)
	var unapplied [][]byte
	for index := max(g.applied, shared) + 1; index <= g.log.Last().Index; index++ {
		e, err := g.log.Entry(index)
		if err != nil {
			return false
		}
		if !e.Roster {
			unapplied = append(unapplied, e.Data)
		}
	}
	return g.machine.Crossed(shared, givenUp, unapplied)
}

// inForce reports whether a rival leads its log, or a majority holds that log.
func (g *Group) inForce(theirs rival) bool {
	holders := 0
	for _, r := range g.rivals {
		if r.Term == theirs.Term && r.standing != quorumpb.Standing_STANDING_NONE && theirs.heard-r.heard < timing.Silence {
			holders++
		}
	}
	return theirs.leads != 0 || holders > g.size()/2
}

// contradictedBy reports whether a leader of a later era has other entries where this replica has applied its own.
// Every disk had then gone back when it was elected, as in a restore. Raft's own messages carry no ancestry.
func (g *Group) contradictedBy(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || m.GetTerm()/eraTerms <= g.log.Last().Term/eraTerms || m.GetTerm() < g.log.State().Term {
		return false
	}
	differs := func(index, term uint64) bool {
		ours, held := g.log.Header(index)
		return index <= g.applied && (held && term != ours.Term || !held && term > g.log.Base().Term)
	}
	return differs(m.GetIndex(), m.GetLogTerm()) || slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) })
}

// join gives this replica's log up for a later lineage's.
func (g *Group) join(theirs rival) {
	g.giveWay(wal.State{Term: min(g.log.State().Term, theirs.Term), Lineage: theirs.Lineage, Floor: theirs.Fork})
}

// giveWay starts this replica again from nothing, in another history.
func (g *Group) giveWay(state wal.State) {
	if g.log.Last() != (wal.ID{}) {
		g.keptThrough = wal.ID{} // an operator may have deleted those files
		g.env.Logger().Warn("the log went on without this replica; starting it again from nothing", "files_set_aside", g.setAside())
	}
	clear(g.strays)
	g.wipe(state)
}

func (g *Group) forgetRivals() {
	maps.DeleteFunc(g.rivals, func(_ string, r rival) bool { return g.env.Uptime()-r.heard > timing.Failover })
	maps.DeleteFunc(g.strays, func(_ string, s stray) bool { return g.env.Uptime()-s.heard > timing.Failover })
}

// latestLineage returns the term of the latest that this replica has heard of, which an override must outrank.
func (g *Group) latestLineage() uint64 {
	term := g.log.State().Lineage.Term
	for _, r := range g.rivals {
		term = max(term, r.Term)
	}
	return term
}

// laterHistories returns the nodes that this replica needs, and whose later history it doesn't give way to.
func (g *Group) laterHistories() []string {
	return slices.DeleteFunc(g.others(g.wish.Nodes, g.waitingFor), func(node string) bool {
		return g.rivals[node].Term <= g.log.State().Lineage.Term && !g.strays[node].later
	})
}

// earlierHistories returns the nodes that lead an earlier history than this replica's. They name
// it only if they need it, which they don't once the plan has taken the log from this node.
func (g *Group) earlierHistories() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.rivals)), func(node string) bool {
		return g.wanted() || g.rivals[node].leads == 0 || g.rivals[node].Term >= g.log.State().Lineage.Term
	})
}

// LaterLeader returns a node that leads a later history than this replica's, or "".
func (g *Group) LaterLeader() string {
	for _, node := range slices.Sorted(maps.Keys(g.rivals)) {
		if r := g.rivals[node]; r.leads != 0 && r.Term > g.Lineage() {
			return node
		}
	}
	return ""
}

// herald shows a leader to the planned nodes that its roster lacks. One that is in another running log would never ask.
func (g *Group) herald() {
	now := g.env.Uptime()
	if now-g.heralded < timing.Report {
		return
	}
	g.heralded = now
	for _, node := range g.others(g.wish.Nodes, g.wish.Leaving) {
		s, asked := g.strangers[node]
		if !slices.Contains(g.roster.nodes(true), node) && (!asked || now-s.heard > timing.Silence) {
			g.send(node, &quorumpb.Envelope{Herald: true})
		}
	}
}
