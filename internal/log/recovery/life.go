// Package recovery decides when a log may acknowledge again after an election that could not prove its disks.
//
// Such an election begins a new life of the log, which is dormant until the twin, the same shard's log
// in the other region, has admitted it:
//
//  1. The life waits until no earlier life can still be running or vouching for the time, and until it has two voters.
//  2. It tests its log against what the twin has seen (continuity.go), and commits a Request. A log that fails is refused.
//  3. The twin commits a Record of the life, and from then on takes shipments from no other.
//  4. The life opens at a commit time past the Record's.
//
// So the lives that a twin records form one history, and no two histories are ever merged.
// An operator can open a life without the twin: see orders.go.
//
// Life is that handshake alone. Stage is the leader's stage around it, which also pairs the two logs (pairing.go), records what
// either has lost (findings.go, integrity.go), gives the twin what a refused log holds (tail.go, prices.go), and rebuilds one
// log from the other (drain.go, rebuild.go). growth.go adds logs. The package does no I/O.
package recovery

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
)

// The stages of a life.
const (
	Dormant  = recoverypb.Stage_STAGE_DORMANT
	Resumed  = recoverypb.Stage_STAGE_RESUMED
	Admitted = recoverypb.Stage_STAGE_ADMITTED
	Refused  = recoverypb.Stage_STAGE_REFUSED
)

// keptAncestors is how many lives before an admitted one are remembered. Only a twin that has
// lost entries can have recorded one of those. If its record is older still, the log is refused.
const keptAncestors = 32

// Life is one leader's view of its log's life and of the twin's.
//
// Invariants, of which change asserts the first two:
//   - Within a life the stage only rises, but for a rebuild. A refusal passes to later lives.
//   - An admitted life carries no override, and only a resumed life carries an operator's word.
//   - A State is never changed in place, so entries and snapshots may share it.
//   - The leader puts State in its next entry whenever it has changed. The twin is told only of a committed State.
type Life struct {
	region event.Region
	state  *recoverypb.State

	twin        *recoverypb.Greeting // the last one heeded
	twinHeardAt time.Duration
	// recordedHeardAt begins as the time of the election, which is after anything that an earlier leader heard.
	recordedHeardAt time.Duration
}

// Election describes the log that a leader takes over.
type Election struct {
	Region event.Region
	Life   uint64
	// Overridden says that there has been an override which no entry records yet.
	Overridden bool
	// Minorities counts the log's overrides from which most voters were missing.
	Minorities uint64
	// Rollbacks counts the log's elections at which a mark named an entry that no disk had.
	Rollbacks uint64
	Closed    event.Millis // the last commit time
	Uptime    time.Duration
}

// Lead returns the Life of a new leader. stored is nil if the log has had no life yet.
func Lead(stored *recoverypb.State, e Election) *Life {
	if e.Life == 0 {
		panic("recovery: a log has a leader and no life")
	}
	l := &Life{region: e.Region, state: stored, recordedHeardAt: e.Uptime}
	if stored.GetLife() != e.Life {
		l.state = successor(stored, e)
	}
	return l
}

func successor(last *recoverypb.State, e Election) *recoverypb.State {
	next := &recoverypb.State{
		Life:       e.Life,
		Ancestors:  last.GetAncestors(),
		Overridden: last.GetOverridden() || e.Overridden,
		Minority:   last.GetMinority() || e.Minorities != last.GetMinorities(),
		Minorities: e.Minorities,
		ResumedMs:  last.GetResumedMs(),
		Refusal:    last.GetRefusal(),
		Record:     last.GetRecord(),
		Gaps:       last.GetGaps(),
		Numbers:    last.GetNumbers(),
		DeclaredMs: last.GetDeclaredMs(),
		RolledBack: last.GetRolledBack() || e.Rollbacks != last.GetRollbacks(),
		Rollbacks:  e.Rollbacks,

		DrainedThroughMs: last.GetDrainedThroughMs(),
		Unheard:          last.GetUnheard(),
		GrowsAfterMs:     last.GetGrowsAfterMs(),
		TwinGrowsAfterMs: last.GetTwinGrowsAfterMs(),
		Nodes:            last.GetNodes(),
		Destroyed:        last.GetDestroyed(),
		TwinNodes:        last.GetTwinNodes(),
	}
	if next.Refusal != nil {
		next.Stage = Refused
	}
	// The twin can't have recorded a life that never asked, so restarts in a cut don't lengthen the list.
	if last == nil || last.Stage == Admitted || last.Request != nil {
		next.Ancestors = append(slices.Clip(next.Ancestors), &recoverypb.Ancestor{Life: last.GetLife(), EndMs: int64(e.Closed)})
	}
	return next
}

// State returns what the next entry is to hold.
func (l *Life) State() *recoverypb.State { return l.state }

// Stage returns the stage of State.
func (l *Life) Stage() recoverypb.Stage { return l.state.Stage }

// Twin returns the twin's last greeting, or nil.
func (l *Life) Twin() *recoverypb.Greeting { return l.twin }

// Serves reports whether the log may acknowledge and price, if its entries so far hold that State.
func (l *Life) Serves(logged *recoverypb.State) bool {
	return logged.GetLife() == l.state.Life && Open(logged) && Open(l.state)
}

// Open reports whether a State lets its life acknowledge and price.
func Open(s *recoverypb.State) bool { return s.GetStage() == Resumed || s.GetStage() == Admitted }

// Exchanges reports whether the twins have admitted each other's present lives, and so may ship entries.
func (l *Life) Exchanges(committed *recoverypb.State) bool {
	return l.Serves(committed) && committed.Stage == Admitted && l.recordedByTwin() &&
		l.twin.Stage == Admitted && l.twin.Life == l.state.Record.GetLife()
}

func (l *Life) recordedByTwin() bool { return l.twin.GetRecord().GetLife() == l.state.Life }

// Declare adds to the commit times that are given up. The twin hears of them with every shipment, so before its watermark passes them.
func (l *Life) Declare(more gaps.List) {
	if len(more) > 0 {
		l.change(func(s *recoverypb.State) { s.Gaps = gaps.Union(s.Gaps, more) })
	}
}

// change replaces the State by an edited copy.
func (l *Life) change(edit func(*recoverypb.State)) {
	next := proto.CloneOf(l.state)
	edit(next)
	switch {
	case next.Stage < l.state.Stage:
		panic("recovery: a life went back a stage")
	case (next.Stage == Refused) != (next.Refusal != nil):
		panic("recovery: a refusal and its stage disagree")
	case next.Stage == Admitted && (next.Overridden || next.Minority || next.RolledBack || next.ResumedMs != 0):
		panic("recovery: an admitted life still counts as overridden, rolled back or resumed")
	case next.Stage != Resumed && (next.LatestDisks || next.Outlived):
		panic("recovery: an operator's word has outlasted the resumed stage")
	}
	if !proto.Equal(next, l.state) {
		l.state = next
	}
}
