package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Why an operator can't open a life. Each names the next step.
var (
	ErrRefused  = errors.New("it doesn't continue what the other region has seen of it; start its nodes on their latest disks, or rebuild this region")
	ErrMinority = errors.New("it went on without most of its replicas, so only the other region can tell what it lost; restore the link, " +
		"or if that region is gone for good, start it on empty disks and rebuild it")
	ErrAlone = errors.New("it is on one disk; start or add a node first")
	// ErrSilentVoter follows the names of the nodes.
	ErrSilentVoter = errors.New("every voter must record the resume; start those nodes, or replace them (\"A dormant log\" in the runbook)")
)

// MayResume returns why an operator can't open this life without the twin, or nil.
func (l *Life) MayResume(f Facts) error {
	switch {
	case l.state.Stage == Refused:
		return ErrRefused
	case l.state.Minority:
		return ErrMinority
	case l.state.Stage == Dormant && len(f.SilentVoters) > 0:
		return fmt.Errorf("it can't reach %s: %w", strings.Join(f.SilentVoters, ", "), ErrSilentVoter)
	}
	return l.MaySurvive(f)
}

// MaySurvive returns why the twin can't be rebuilt from this life, or nil.
func (l *Life) MaySurvive(f Facts) error {
	if !Open(l.state) && f.Voters < leastVoters {
		return ErrAlone
	}
	return nil
}

// ResumesNow is false while the replicas that an override left out could still go on by themselves.
func (l *Life) ResumesNow(f Facts) bool {
	return Open(l.state) || !l.state.Overridden || l.SettlesIn(f) == 0
}

// PrepareResume is the first of a resume's two phases. The life stays dormant until every voter has the State on its disk.
//
// The log may have been abandoned. A voter that knew of no resume would then join the log that replaced this one,
// and after a restart the other voters could elect no leader to give the twin what they had acknowledged.
func (l *Life) PrepareResume(f Facts) {
	if l.state.Stage == Dormant {
		l.change(func(s *recoverypb.State) { s.ResumedMs = cmp.Or(s.ResumedMs, int64(f.Closed)) })
	}
}

// Resume opens a dormant life on an operator's word, which may also be that the disks are the latest.
func (l *Life) Resume(f Facts, latestDisks bool) {
	if l.state.Stage == Admitted {
		return
	}
	if l.state.Minority {
		panic("recovery: a minority was resumed")
	}
	if l.state.Stage == Dormant && (l.state.Overridden || l.state.RolledBack) {
		l.giveUpUnconfirmed(f)
	}
	l.change(func(s *recoverypb.State) {
		s.Stage = Resumed
		s.ResumedMs = cmp.Or(s.ResumedMs, int64(f.Closed))
		s.LatestDisks = s.LatestDisks || latestDisks
	})
}

// Outlive notes when a resumed life has lasted for as long as prices are kept.
func (l *Life) Outlive(f Facts, pricesKeptFor time.Duration) {
	if l.state.Stage == Resumed && !l.state.Outlived && f.Age > pricesKeptFor {
		l.change(func(s *recoverypb.State) { s.Outlived = true })
	}
}

// giveUpUnconfirmed is for a life that opens with no twin to say what its log has lost.
func (l *Life) giveUpUnconfirmed(f Facts) {
	l.declareLost(gaps.Lost(l.region, f.Confirmed, max(f.Closed, f.Now)), f)
}

// Survive admits this life as an operator has the twin rebuilt from it. Its history is now the only one, though it may be a backup's.
func (l *Life) Survive(f Facts) {
	if l.state.Stage != Admitted && (!l.state.LatestDisks || l.state.RolledBack) {
		l.giveUpUnconfirmed(f)
	}
	l.BeginAlone()
}

// BeginAlone admits a life that has no twin to do so.
func (l *Life) BeginAlone() {
	next := lasting(l.state)
	next.Stage = Admitted
	next.Numbers = l.state.Numbers
	next.DeclaredMs = l.state.DeclaredMs
	l.state = next
	l.twin = nil
}

// lasting returns the part of a State that outlasts a rebuild of either log.
func lasting(s *recoverypb.State) *recoverypb.State {
	return &recoverypb.State{Life: s.Life, Minorities: s.Minorities, Rollbacks: s.Rollbacks, Gaps: s.Gaps,
		Unheard: s.Unheard, GrowsAfterMs: s.GrowsAfterMs, TwinGrowsAfterMs: s.TwinGrowsAfterMs,
		Nodes: s.Nodes, Destroyed: s.Destroyed, TwinNodes: s.TwinNodes}
}

// ForgetTwin is for a log that has yet to open, and whose twin has started from nothing. The new twin doesn't descend from the recorded life.
func (l *Life) ForgetTwin() {
	l.change(func(s *recoverypb.State) {
		s.Record = nil
		s.Request = nil
	})
	l.twin = nil
}

// EndsRefill reports whether a log that is level with its twin may open. The log that it replaces can go on by itself for timing.Lapse.
func (l *Life) EndsRefill(f Facts) bool { return l.state.Stage == Admitted && f.Age >= timing.Lapse }

// StartOver forgets both histories, as the log is emptied to be rebuilt from its twin.
// drainedThrough is how far the twin has merged the log, if that includes all of its events, and otherwise zero.
func (l *Life) StartOver(drainedThrough event.Millis) {
	next := lasting(l.state)
	next.DrainedThroughMs = int64(drainedThrough)
	l.state = next
	l.twin = nil
}
