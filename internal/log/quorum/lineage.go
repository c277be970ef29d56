package quorum

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// Two kinds of election break Raft's promise that a committed entry stays: an
// operator's override, and the founding of a log where a lost one used to be.
// A disk from before either may come back, with entries that it has applied and
// the log no longer has. So each starts a lineage, which every message names.
// rivals.go has what happens when two meet.

// overrideEras clears any era that the missing replicas saw and the electors didn't.
const overrideEras = 256

// newTerm returns the term of a unanimous election, in the era least or a later one. Nothing that the electors
// remember need tell them of an earlier election, as after a restore from a backup. So only the time of day can
// put this one first: eras are its hundredths of a second, by the middle one of their clocks. And only chance
// can keep the two apart whatever the clocks read. It picks the term within the era, and moves an era that is ahead
// of them, from which lease terms come, by too little to undo an order that they gave.
func (g *Group) newTerm(least uint64, clocks []event.Millis) uint64 {
	const lastEra, longestStep = 1 << 39, 1 << 16
	slices.Sort(clocks)
	era := uint64(min(max(clocks[(len(clocks)-1)/2]/10, 0), lastEra))
	if least > era {
		era = least + g.env.Rand().Uint64N(min((least-era)/8, longestStep)+1)
	}
	return era*eraTerms + g.env.Rand().Uint64N(eraTerms/2)
}

// Overrides returns how many this log knows of, and the era in which its lineage began.
func (g *Group) Overrides() (count, era uint64) {
	l := g.log.State().Lineage
	return l.Overrides, l.Term / eraTerms
}

// Lineage returns the term in which this log's began.
func (g *Group) Lineage() uint64 { return g.log.State().Lineage.Term }

// mayHaveLostSoleCopy reports whether an override may have left one voter to commit
// by itself, beyond the candidate's log. Unless a mark proves its disk, that may have
// gone back since, and no election could tell, so this one counts as a further override.
func (g *Group) mayHaveLostSoleCopy(c *campaign) bool {
	lineage := g.log.State().Lineage
	sole := func(r roster) bool {
		return len(r.nodes(true)) == 1 && !mostNodes([]roster{r}, g.respondents(c).speakFor)
	}
	return lineage.Overrides > 0 && (c.last.Term < lineage.Term || slices.ContainsFunc(c.rosters, sole))
}

// fork starts a new lineage. That comes only once the election is won, and
// before any entry of the new term, which would outrank an abandoned replica's log without its being told.
func (g *Group) fork(c *campaign) {
	state := g.log.State()
	next := wal.Lineage{Term: c.term, Parent: state.Lineage.Term, Fork: c.last, Overrides: state.Lineage.Overrides}
	if c.override() {
		next.Overrides++
	}
	if state.Lineage = next; g.belowFloor() {
		state.Floor = c.last
	}
	g.log.SetState(state)
	g.proof = proof{}
	g.tallyAfterSync(c)
}

// adopt moves this replica to a later lineage, of whose log its own is a prefix.
func (g *Group) adopt(later wal.Lineage) {
	state := g.log.State()
	if state.Lineage = later; state.Floor.Term < later.Term && later.Fork.Before(state.Floor) {
		state.Floor = later.Fork
	}
	g.log.SetState(state)
	g.proof = proof{} // of a roster that the later lineage has replaced
}

func encodeLineage(l wal.Lineage) *quorumpb.Lineage {
	return &quorumpb.Lineage{Term: l.Term, Parent: l.Parent, ForkTerm: l.Fork.Term, ForkIndex: l.Fork.Index, Overrides: l.Overrides}
}

func decodeLineage(l *quorumpb.Lineage) wal.Lineage {
	return wal.Lineage{Term: l.GetTerm(), Parent: l.GetParent(), Overrides: l.GetOverrides(), Fork: wal.ID{Term: l.GetForkTerm(), Index: l.GetForkIndex()}}
}
