package quorum

import (
	"iter"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// Scope says whose cached reads of the state an entry outdates.
type Scope uint32

// Each includes the one before.
const (
	Routine Scope = iota
	OwnRegion
	BothRegions
)

// Position is what one voter can say of its log from memory. Suppose that a leader has read the state at a term and an index,
// and that a majority of its voters, asked later, have the same IDs and term and no change past that index. Then no change had
// been committed when they were asked: a commit needs a majority too, and no voter comes back under its ID. See models/reads.pml.
type Position struct {
	ID, Term uint64 // Raft's
	// Changed is the index of the last stored entry, committed or not, that may be more than Routine.
	// ChangedForBoth is the same for BothRegions. A roster and the first entry of a term count as both.
	Changed, ChangedForBoth uint64
	// Closed is the commit time of the last stored entry that has one.
	Closed event.Millis
}

// position is the part of a Group that other goroutines read.
//
// Invariant: shown is brought up to date before any acknowledgement, vote or pledge leaves.
type position struct {
	next Position

	mu      sync.Mutex
	shown   Position
	contact contact
}

// noteUnknownThrough is for entries that were never inspected: those of the disk, or of a snapshot.
func (g *Group) noteUnknownThrough(index uint64) {
	g.position.next = Position{Changed: index, ChangedForBoth: index}
}

func (g *Group) noteStored(e wal.Entry) {
	p := &g.position.next
	closed, scope := event.Millis(0), BothRegions
	if !e.Roster && len(e.Data) > 0 && g.host.Inspect != nil {
		closed, scope = g.host.Inspect(e.Data)
	}
	if closed != 0 {
		p.Closed = closed
	}
	// The entry replaces any that had its index or a later one.
	if scope >= OwnRegion || p.Changed > e.Index {
		p.Changed = e.Index
	}
	if scope >= BothRegions || p.ChangedForBoth > e.Index {
		p.ChangedForBoth = e.Index
	}
}

func (g *Group) showPosition() {
	p := &g.position
	p.mu.Lock()
	defer p.mu.Unlock()
	if g.stopped() {
		p.shown = Position{}
		return
	}
	p.shown = p.next
	p.shown.ID = g.id
	p.shown.Term = g.raft.BasicStatus().GetTerm()
	p.contact = g.proof.contact
}

// Position may be called from any goroutine, once the replica has started. It is zero if the replica has stopped, or is
// out of touch: an operator may have replaced the log while the process was frozen, and checkLapse may have yet to run.
func (g *Group) Position() Position {
	p := &g.position
	p.mu.Lock()
	shown, then := p.shown, p.contact
	p.mu.Unlock()
	if then == (contact{}) || then.lapsedBy(g.contactNow()) {
		return Position{}
	}
	return shown
}

// Applied returns the present term, and the index of the last entry applied.
func (g *Group) Applied() (term, index uint64) { return g.raft.BasicStatus().GetTerm(), g.applied }

// Voters yields each voter's node and Raft ID, this replica's first.
func (g *Group) Voters() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for _, own := range []bool{true, false} {
			for _, m := range g.roster {
				if m.voter && (m.id == g.id) == own && !yield(m.node, m.id) {
					return
				}
			}
		}
	}
}
