package quorum

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Abandoned replicas can go on by themselves, if their roster no longer has the node that the override went on from.
// To them that is a plain restart, so they acknowledge entries that no operator has given up. When such a replica hears
// of the override it stands aside, even if it leads. Its machine then hands what it has to the leader of that log, its heir,
// and only after that does the replica give way. If the heir falls silent first, the replica goes on as it was.

// Heir is the log that has replaced this replica's. The zero value is none.
type Heir struct {
	Lineage uint64 // its term
	Leader  string // empty until one is heard
	// The last entry that the heir is known to have, and the last that this replica has applied.
	Shared, Applied uint64
}

// succession is the part of a Group that finds and awaits an heir.
type succession struct {
	heir     *rival // nil unless this replica stands aside
	heirAt   string // the node that leads it
	heralded time.Duration
}

// owes reports whether a rival is an override of this log, which may have acknowledged entries since. Unless it is
// running, that took a unanimous election after the fork. An override from an empty disk has no fork, so any log may have.
func (g *Group) owes(theirs rival) bool {
	ours := g.log.State().Lineage
	overridden := theirs.Term > ours.Term && theirs.Overrides > 0 && theirs.chosenOver(ours) && g.astrayOf(theirs.Lineage)
	wentOn := g.running() || g.heir != nil || g.electedSince(theirs)
	return overridden && wentOn && g.machine.Standing() >= quorumpb.Standing_STANDING_PAIRED
}

// electedSince reports whether this log may have had one that an override knows nothing of. The fork of a further override
// doesn't show that, but its ancestry may. An old disk that stood aside for nothing would keep that log from electing a leader.
func (g *Group) electedSince(theirs rival) bool {
	era := g.log.Last().Term / eraTerms
	if theirs.Parent == g.log.State().Lineage.Term {
		return era > theirs.Fork.Term/eraTerms
	}
	return !slices.ContainsFunc(decodeAncestry(theirs.said.GetStarts()), func(start wal.ID) bool { return start.Term/eraTerms == era })
}

// displacedBy reports whether this replica should stand aside for an override that it owes. A log that is
// running does so only for another that is, and not if an operator has since chosen it by a rebuild.
func (g *Group) displacedBy(theirs rival) bool {
	if g.running() {
		return theirs.leads != 0 && theirs.standing >= quorumpb.Standing_STANDING_PAIRED && theirs.said.GetRebuiltAt() >= g.machine.RebuiltAt()
	}
	return g.inForce(theirs) && (g.heir == nil || theirs.Term >= g.heir.Term)
}

func (g *Group) standAside(from string, theirs rival) {
	if g.heir == nil {
		g.env.Logger().Warn("an operator has had the log go on without this replica; handing over what it may have acknowledged since")
		g.becomeStranger(raft.None)
	}
	if g.heir = &theirs; theirs.leads != 0 {
		g.heirAt = from
	}
}

// Heir returns the log to which the machine must hand what it has. Meanwhile no entry is added or applied.
func (g *Group) Heir() Heir {
	if g.heir == nil {
		return Heir{}
	}
	heir := Heir{Lineage: g.heir.Term, Leader: g.heirAt, Applied: g.applied}
	if header, held := g.log.Header(g.heir.Fork.Index); held && header.Term == g.heir.Fork.Term {
		heir.Shared = g.heir.Fork.Index
	}
	return heir
}

// Bequeathed says that the Heir has committed all that it was to be handed.
func (g *Group) Bequeathed() {
	if !g.stopped() {
		g.join(*g.heir)
		g.advance()
	}
}

// join gives this replica's log up for a later lineage's.
func (g *Group) join(theirs rival) {
	g.giveWay(wal.State{Term: min(g.log.State().Term, theirs.Term), Lineage: theirs.Lineage, Floor: theirs.Fork})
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
			g.send(node, &quorumpb.Envelope{})
		}
	}
}
