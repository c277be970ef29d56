package recovery

import (
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// leastVoters keeps anything that is acknowledged, or that the twin records, from resting on one disk.
const leastVoters = 2

// Facts is what the leader knows at one moment.
type Facts struct {
	Uptime time.Duration
	Age    time.Duration // for at least so long, the life has been in the log
	Voters int           // nodes, not Raft IDs
	// SilentVoters are the voters' nodes that the leader has not heard from lately.
	SilentVoters []string
	// Unheard counts the nodes that may be running another history of the log.
	Unheard int

	Closed event.Millis // the last committed time; zero if the log has never had an entry with one
	// OwnsTime is false in a founding or a refill, when the log makes no commit times of its own.
	OwnsTime  bool
	Refilling bool
	Now       event.Millis // the time by the clocks of both regions
	// Confirmed is how far the twin is known to have merged this log.
	Confirmed event.Millis
	// Received is how far the twin's log has been taken in, merged or not.
	Received event.Millis
	// Early says that the clock has yet to reach the zone terms that this life would ask for.
	Early bool
}

// Terms is what one Step asks of the zone terms, so that those of each life lie above those of the lives before it.
// The changes must go in the entry that holds the new State, in the order of these fields.
type Terms struct {
	Recorded  bool // the twin's new life has been recorded, with TwinFloor
	TwinFloor uint32
	Proposed  bool // this life has asked for the floor that Step was given
	Opened    bool // this life has been admitted
	Unclean   bool // and it began with an unclean election
}

// Step moves the handshake on, both as the twin's recorder and as its applicant. It is called for each entry.
// floor is the lowest zone term that this life would ask for.
func (l *Life) Step(f Facts, floor uint32) (terms Terms) {
	if l.state.Stage == Refused { // its record of the twin may be out of date too
		return terms
	}
	if l.mayRecord(f) {
		terms.Recorded = true
		terms.TwinFloor = l.twin.Request.TermFloor
		l.change(func(s *recoverypb.State) { s.Record = &recoverypb.Record{Life: l.twin.Life, AtMs: int64(f.Now)} })
	}
	if l.Awaits(f) != apiv1.DormantAdmission {
		return terms
	}
	if l.recordedByTwin() {
		l.open(f, &terms)
	} else {
		l.request(floor, &terms)
	}
	return terms
}

// mayRecord relies on Heeds for the silence of the life that is replaced.
func (l *Life) mayRecord(f Facts) bool {
	record := l.state.Record
	request := l.twin.GetRequest()
	return request != nil && l.hearsTwin(f) && l.twin.Life != record.GetLife() && !record.GetOutdated() &&
		request.Succeeds == record.GetLife() && int64(f.Received) <= request.Position
}

// request is also for an admitted life, if the twin has lost the entry that recorded it, or is being rebuilt.
func (l *Life) request(floor uint32, terms *Terms) {
	succeeds := l.twin.Record.GetLife()
	position := l.twin.Position
	if r := l.state.Request; r != nil && r.Succeeds == succeeds && r.Position >= position {
		return
	}
	request := &recoverypb.Request{Succeeds: succeeds, Position: position}
	if l.state.Stage != Admitted {
		request.TermFloor = floor
		terms.Proposed = true
	}
	l.change(func(s *recoverypb.State) { s.Request = request })
}

func (l *Life) open(f Facts, terms *Terms) {
	if l.state.Stage != Admitted {
		terms.Opened = true
		terms.Unclean = l.state.Overridden
	} else if l.state.Request == nil {
		return
	}
	if l.state.Stage != Admitted {
		l.declareLost(l.lost(f), f)
	}
	l.change(func(s *recoverypb.State) {
		s.Stage = Admitted
		s.Ancestors = s.Ancestors[max(len(s.Ancestors)-keptAncestors, 0):]
		s.Request = nil
		s.Overridden = false
		s.Minority = false
		s.RolledBack = false
		s.ResumedMs = 0
		s.LatestDisks = false
		s.Outlived = false
	})
}

// lost returns the commit times of the acks that earlier lives may have given, and that this log doesn't honour.
func (l *Life) lost(f Facts) gaps.List {
	drained := l.state.DrainedThroughMs != 0 && l.twin.Position >= l.state.DrainedThroughMs
	replaced := l.state.Overridden || f.Refilling && f.Closed == 0 && !drained
	rolledBack := l.state.RolledBack && f.OwnsTime
	if !replaced && !rolledBack {
		return nil
	}
	after := event.Millis(l.twin.Position)
	if rolledBack { // an entry that crossed empty may have acknowledged duplicates, whose originals the log has lost too
		after = min(after, f.Confirmed)
	}
	// The twin's time dates the end, as this log's clocks may be slow. A resumed log's own acks are not in doubt.
	began := event.Millis(l.twin.NowMs - f.Age.Milliseconds())
	through := max(f.Closed, event.Millis(l.twin.NowMs))
	if l.state.Stage == Resumed {
		through = max(event.Millis(l.state.ResumedMs), began)
	}
	if replaced { // the other disks could go on, or follow a step of their clocks, for that long
		through = max(through, began+event.Millis(timing.Lapse.Milliseconds()))
	}
	return gaps.Lost(l.region, after, through)
}

// Awaits returns the first thing that keeps the twin from admitting this life, as one of the apiv1.Dormant values.
func (l *Life) Awaits(f Facts) string {
	switch {
	case l.state.Stage == Refused:
		return apiv1.DormantRefused
	case l.SettlesIn(f) > 0:
		return apiv1.DormantSettling
	case f.Voters < leastVoters:
		return apiv1.DormantVoters
	case !l.hearsTwin(f):
		return apiv1.DormantTwin
	case l.twin.Stage == Refused && !l.recordedByTwin():
		return apiv1.DormantTwinRefused
	case f.OwnsTime && int64(f.Closed) < l.notBefore(),
		f.OwnsTime && f.Early && l.state.Stage == Dormant && l.state.Request == nil:
		return apiv1.DormantClock
	}
	return apiv1.DormantAdmission
}

// notBefore returns a commit time that no watermark of an earlier life is past.
func (l *Life) notBefore() int64 {
	if !l.recordedByTwin() {
		return l.twin.Position
	}
	return max(l.twin.Position, min(l.twin.Record.AtMs, l.twin.NowMs))
}

func (l *Life) hearsTwin(f Facts) bool {
	return l.twin != nil && f.Uptime-l.twinHeardAt < timing.Failover
}

// SettlesIn returns how long the life must still wait before it asks to be recorded.
//
// An earlier life may have given watermarks up to timing.Ahead past the twin's time. And the
// replicas that an override left out can go on with the earlier life if they return within timing.Lapse.
func (l *Life) SettlesIn(f Facts) time.Duration {
	switch {
	case l.state.Stage == Admitted || f.Closed == 0:
		return 0
	case l.state.Overridden:
		return max(timing.Lapse-f.Age, 0)
	}
	return max(time.Duration(timing.Ahead)*time.Millisecond-f.Age, 0)
}

// Greet returns the part of a greeting that comes from the committed State. It is nil until this life's first
// entry is committed, so that a new life is never taken for the one before it.
func (l *Life) Greet(committed *recoverypb.State) *recoverypb.Greeting {
	if committed.GetLife() != l.state.Life {
		return nil
	}
	g := &recoverypb.Greeting{Life: committed.Life, Stage: committed.Stage, Refusal: committed.Refusal, Request: committed.Request, Record: committed.Record}
	g.GrowsAfterMs = committed.GrowsAfterMs
	l.greetWithNodes(g, committed)
	g.GapsDigest = gaps.Digest(committed.Gaps)
	if g.GapsDigest != l.twin.GetGapsDigest() {
		g.Gaps = committed.Gaps
	}
	return g
}
