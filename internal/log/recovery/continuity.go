package recovery

import (
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/gaps"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Log is the committed entries that a life is tested by.
type Log interface {
	// Lacks reports whether there is no entry at a commit time, and it is not for having been trimmed.
	Lacks(commit event.Millis) bool
	// Owes reports whether entries in (after, through] have events or prices of this region that the twin has not confirmed.
	Owes(after, through event.Millis) bool
	// NeedsOfTwin reports whether the log has yet to receive some of the twin's entries up to that commit time.
	NeedsOfTwin(through event.Millis) bool
}

// Heeds reports whether a greeting, which may be nil, is to be heard at all. Two lives of the
// twin may run at once, on different disks. The recorded one counts for as long as it is heard,
// and after it one that asks to be recorded, whose request a lone replica's greetings would otherwise keep replacing.
func (l *Life) Heeds(g *recoverypb.Greeting, now time.Duration) bool {
	recorded := l.state.Record.GetLife()
	if recorded == 0 || g.GetLife() == recorded {
		return true
	}
	displacesRequest := l.twin.GetRequest() != nil && g.GetRequest() == nil && g.GetLife() != l.twin.Life && now-l.twinHeardAt < timing.Silence
	return now-l.recordedHeardAt >= timing.Silence && !displacesRequest
}

// Hear takes a greeting of the log that this one is paired with, and refuses this life if it fails the test.
func (l *Life) Hear(g *recoverypb.Greeting, log Log, now time.Duration) {
	if !l.Heeds(g, now) {
		return
	}
	l.twin = g
	l.twinHeardAt = now
	if g == nil {
		return
	}
	l.Declare(g.Gaps)
	recorded := l.state.Record.GetLife()
	if g.Life == recorded {
		l.recordedHeardAt = now
	}
	// A twin on the wrong disks fails its own test, and must not stop a region that is serving.
	credible := g.Life == recorded || g.Request != nil && g.Request.Succeeds == recorded
	if refusal := l.test(g, log); refusal != nil && (credible || l.state.Stage != Admitted) {
		l.Refuse(refusal)
		l.declarePassedOver(event.Millis(g.Position), log)
	}
	// The entries that the twin has beyond this log may all be empty, but the ones that never crossed need not have been.
	if l.state.Stage != Admitted && l.lacks(g.Position, g, log) {
		l.change(func(s *recoverypb.State) { s.RolledBack = true })
	}
}

// declarePassedOver is for a log that was resumed on old disks under slow clocks, and so committed behind the twin's position.
// The twin's watermarks and its readers' cursors are past those events and prices, and only a gap tells them to look again.
func (l *Life) declarePassedOver(position event.Millis, log Log) {
	if resumed := event.Millis(l.state.ResumedMs); resumed != 0 && resumed < position && log.Owes(resumed, position) {
		l.Declare(gaps.Of(l.region, resumed, position))
	}
}

// test returns nil if the log holds exactly the events and prices that the twin has of it, and can go on merging the twin's.
//
// The twin's position need not be an entry of this log. The entries in between were then empty, and
// so are ours, since a life asks to be recorded only once it has committed past that position.
func (l *Life) test(g *recoverypb.Greeting, log Log) *recoverypb.Refusal {
	_, descends := l.endOf(g.Record.GetLife())
	refusal := &recoverypb.Refusal{
		LacksOwnEvents: l.lacks(g.LastEvents, g, log) || g.Record.GetOutdated(),
		LacksTrimmed:   log.NeedsOfTwin(event.Millis(g.Trimmed)),
	}
	passedOver := l.state.Stage != Admitted && log.Owes(event.Millis(max(g.LastEvents, g.LastSteps)), event.Millis(g.Position))
	if !descends || passedOver || l.lacks(g.LastSteps, g, log) || refusal.LacksOwnEvents || refusal.LacksTrimmed {
		return refusal
	}
	return nil
}

// lacks reports whether the log is without the entry that the twin took at a commit time.
func (l *Life) lacks(commit int64, g *recoverypb.Greeting, log Log) bool {
	end, _ := l.endOf(g.Record.GetLife())
	return commit > end || log.Lacks(event.Millis(commit))
}

// endOf reports whether a life is this one or an ancestor, and returns a commit time after which no entry of this log is that life's.
func (l *Life) endOf(life uint64) (end int64, descends bool) {
	for _, a := range l.state.Ancestors {
		if a.Life == life {
			return a.EndMs, true
		}
	}
	return math.MaxInt64, life == l.state.Life || life == 0
}

// Refuse stops the log until it is rebuilt, or its twin is rebuilt from it.
func (l *Life) Refuse(why *recoverypb.Refusal) {
	l.change(func(s *recoverypb.State) {
		s.Stage = Refused
		s.Refusal = &recoverypb.Refusal{
			LacksOwnEvents: why.LacksOwnEvents || s.Refusal.GetLacksOwnEvents(),
			LacksTrimmed:   why.LacksTrimmed || s.Refusal.GetLacksTrimmed(),
		}
		s.Request = nil
		s.LatestDisks = false
		s.Outlived = false
	})
}

// OutdateTwin notes that this log has taken events or prices from a refused life of the twin. Every other life of the twin lacks them.
func (l *Life) OutdateTwin() {
	l.change(func(s *recoverypb.State) {
		s.Record = &recoverypb.Record{Life: s.Record.GetLife(), AtMs: s.Record.GetAtMs(), Outdated: true}
	})
}
