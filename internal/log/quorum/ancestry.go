package quorum

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// When every disk goes back, as in a restore, the log goes on under its old lineage, and a disk from before that
// has committed entries that the log lacks. Raft would take the two for the same, or overwrite the one.
// Terms don't recur, so each replica remembers where they began, and shows that before Raft hears of it.
//
// Neither side can tell whether the restore was meant. So the two are deaf to each other, as rivals
// are, unless an operator has since chosen one: a restore ends with a rebuild of the twin.

// maxTermStarts bounds an ancestry. A disk from before all of them is taken for an old copy.
const maxTermStarts = 256

// ancestry is the first entry of each of the latest terms that a replica has applied. It is never changed in place.
type ancestry []wal.ID

func (a ancestry) with(applied wal.ID) ancestry {
	if len(a) > 0 && a[len(a)-1].Term == applied.Term || applied.Index == 0 {
		return a
	}
	return append(slices.Clip(a[max(len(a)+1-maxTermStarts, 0):]), applied)
}

// termAt returns the term of an applied entry, or zero if it is not known.
func (a ancestry) termAt(index uint64) uint64 { return a.startOf(index).Term }

// startOf returns the first entry of an applied entry's term, or the zero ID.
func (a ancestry) startOf(index uint64) wal.ID {
	for _, start := range slices.Backward(a) {
		if start.Index <= index {
			return start
		}
	}
	return wal.ID{}
}

func (a ancestry) hasEra(era uint64) bool {
	return slices.ContainsFunc(a, func(start wal.ID) bool { return start.Term/eraTerms == era })
}

// sharedWith returns the index up to which another replica is known to have applied this log's entries.
func (g *Group) sharedWith(said *quorumpb.Ancestry) uint64 {
	ours := g.ancestry
	for index := g.applied + 1; index <= g.log.Last().Index; index++ {
		header, _ := g.log.Header(index)
		ours = ours.with(wal.ID{Term: header.Term, Index: index})
	}
	theirs := decodeAncestry(said.Starts)
	for index := min(said.Applied, g.log.Last().Index); index > 0; {
		a, b := ours.startOf(index), theirs.startOf(index)
		if a.Index == 0 || b.Index == 0 {
			break
		}
		if a.Term == b.Term {
			return index
		}
		index = max(a.Index, b.Index) - 1
	}
	return 0
}

func (a ancestry) encode() (starts []*quorumpb.TermStart) {
	for _, start := range a {
		starts = append(starts, &quorumpb.TermStart{Term: start.Term, Index: start.Index})
	}
	return starts
}

func decodeAncestry(starts []*quorumpb.TermStart) (a ancestry) {
	for _, start := range starts {
		a = append(a, wal.ID{Term: start.GetTerm(), Index: start.GetIndex()})
	}
	return a
}

// stray is the last that a replica of this lineage said, which has applied other entries.
type stray struct {
	later  bool // by its term
	chosen bool
	heard  time.Duration
}

// sameAncestry reports whether a message may be from this replica's history. It gives way to the sender's if it should.
func (g *Group) sameAncestry(from string, e *quorumpb.Envelope) bool {
	if e.Ancestry == nil {
		return true
	}
	theirs, common := decodeAncestry(e.Ancestry.Starts), min(e.Ancestry.Applied, g.applied)
	if a, b := theirs.termAt(common), g.ancestry.termAt(common); a == 0 || b == 0 || a == b {
		delete(g.strays, from)
		return true
	}
	overridden := g.log.State().Lineage.Overrides > 0 && g.standing() == quorumpb.Standing_STANDING_NONE && e.Standing != quorumpb.Standing_STANDING_NONE
	s := stray{theirs.termAt(e.Ancestry.Applied) > g.ancestry.termAt(g.applied), overridden || e.Ancestry.RebuiltAt > g.machine.RebuiltAt(), g.env.Uptime()}
	// A leader that was replaced unawares could commit no roster with this replica.
	inForce := s.later || e.Leads != 0 && g.unelected()
	s.chosen = s.chosen || inForce && e.Verdict == quorumpb.Verdict_VERDICT_ADMITTED && g.neverOpened() // as for a rival
	g.strays[from] = s
	if s.chosen && !g.running() && (e.Leads != 0 || g.chosenStrays() > g.size()/2) {
		g.giveWay(wal.State{Term: e.Leads, Lineage: g.log.State().Lineage})
	} else if e.Body != nil {
		g.send(from, &quorumpb.Envelope{})
	}
	return false
}

func (g *Group) chosenStrays() (count int) {
	for _, s := range g.strays {
		if s.chosen && g.env.Uptime()-s.heard < timing.Silence {
			count++
		}
	}
	return count
}
