package recovery

import (
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Log is the committed entries that a life is tested by.
type Log interface {
	// Lacks reports whether there is no entry at a commit time, and it is not for having been trimmed.
	Lacks(commit event.Millis) bool
	// Owed narrows (after, through] to the entries with events or prices of this region that the twin has not confirmed.
	// If there are none, it returns equal times.
	Owed(after, through event.Millis) (event.Millis, event.Millis)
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
		l.DeclarePassedOver(g, log)
	}
	// The entries that the twin has beyond this log may all be empty, but the ones that never crossed need not have been.
	if l.state.Stage != Admitted && l.lacks(g.Position, g, log) {
		l.change(func(s *recoverypb.State) { s.RolledBack = true })
	}
}

// DeclarePassedOver is for a refused log whose entries may lie behind the twin's position without having crossed: it was resumed
// on old disks under slow clocks, or other disks went on in its place. The twin's watermarks and its readers' cursors are past
// those events and prices, and only a gap tells them to look again.
func (l *Life) DeclarePassedOver(g *recoverypb.Greeting, log Log) {
	after := event.Millis(l.state.ResumedMs)
	if _, descends := l.endOf(g.GetRecord().GetLife()); !descends {
		after = 0
	} else if after == 0 {
		return
	}
	after, through := log.Owed(after, event.Millis(g.GetPosition()))
	l.Declare(gaps.Of(l.region, after, through))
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
	owedAfter, owedThrough := log.Owed(event.Millis(max(g.LastEvents, g.LastSteps)), event.Millis(g.Position))
	passedOver := l.state.Stage != Admitted && owedAfter < owedThrough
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
