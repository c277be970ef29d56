package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The nodes of a log that was abandoned, rebuilt or restored may only be cut off, and go on acknowledging.
// So its gap grows with the watermark until, at one time, too few nodes to run a log fail to say that they hold no other history.
// A node's word lapses, since the other log may take it in afterwards. nodes.go has whom the leader asks.

const clearFor = 2 * timing.Report

// inquiry is a leader's state in that.
type inquiry struct {
	asked      *recoverypb.Nodes
	due        time.Duration
	clearUntil map[string]time.Duration // by name
}

// inDoubt reports whether a gap grows, or the life may yet open with one.
func (l *Life) inDoubt() bool { return l.state.Stage != Admitted || l.state.GrowsAfterMs != 0 }

// AskUnheard returns the questions that are due. lineage is the log's, as in quorum.Group.Lineage.
func (s *Stage) AskUnheard(lineage uint64) (questions []ledger.Message) {
	nodes := s.life.State().Nodes
	if !s.life.inDoubt() || nodes.GetDigest() == s.inquiry.asked.GetDigest() && s.Uptime() < s.inquiry.due {
		return nil
	}
	s.inquiry.asked = nodes
	s.inquiry.due = s.Uptime() + timing.Report
	for _, node := range namesOf(nodes.GetPlaces()) {
		if node != s.Self().Node {
			questions = append(questions, ledger.Message{To: s.Self().At(node), Body: &shardpb.RivalCheck{Lineage: lineage, AskedAt: int64(s.Uptime())}})
		}
	}
	return questions
}

// HearClear takes a node's word that it holds no other history of the log. It may be as old as the question.
func (s *Stage) HearClear(node string, askedAt time.Duration) {
	if s.ledAt <= askedAt && askedAt <= s.Uptime() {
		s.inquiry.clearUntil[node] = max(s.inquiry.clearUntil[node], askedAt+clearFor)
	}
}

// unheard returns the places where another history may be running. A node speaks only for the address that it has now.
func (s *Stage) unheard() (places []string) {
	if !s.life.inDoubt() {
		return nil
	}
	state := s.life.State()
	for _, place := range state.Nodes.GetPlaces() {
		name := nameOf(place)
		_, present := slices.BinarySearch(s.planned().Places, place)
		answers := (present || place == name) && (name == s.Self().Node || s.Uptime() < s.inquiry.clearUntil[name])
		if _, destroyed := slices.BinarySearch(state.Destroyed, place); !answers && !destroyed {
			places = append(places, place)
		}
	}
	return places
}

// CallDestroyed takes an operator's word that some unheard nodes will never run on their disks again, and reports whether that is committed.
func (s *Stage) CallDestroyed(names []string) bool {
	named := func(place string) bool { return slices.Contains(names, nameOf(place)) }
	places := slices.DeleteFunc(s.unheard(), func(place string) bool { return !named(place) })
	s.life.change(func(state *recoverypb.State) { state.Destroyed = sortedUnion(state.Destroyed, places) })
	committed := s.Applied.Recovery()
	return committed.GetLife() == s.life.State().Life && slices.Equal(committed.Destroyed, s.life.State().Destroyed) && !slices.ContainsFunc(committed.Unheard, named)
}

// recordUnheard names the nodes for which a gap grows or is about to, or else ends it. closed is the next entry's commit time.
func (s *Stage) recordUnheard(closed event.Millis) {
	state := s.life.State()
	var names []string
	if state.GrowsAfterMs != 0 || state.Overridden && !Open(state) {
		names = namesOf(s.unheard())
	}
	answered := s.Uptime()-s.ledAt >= timing.Report
	switch {
	case len(names) >= leastVoters:
		if len(state.Unheard) == 0 || answered && !slices.Equal(names, state.Unheard) {
			s.life.change(func(state *recoverypb.State) { state.Unheard = names })
		}
	case s.Tip.Open():
		s.life.endGrowth(closed)
	case s.life.twin != nil: // a refill's commit times are old ones
		s.life.endGrowth(event.Millis(s.life.twin.NowMs) + ledger.Millis(s.Uptime()-s.life.twinHeardAt))
	}
}

// endGrowth gives a growing gap its end.
func (l *Life) endGrowth(now event.Millis) {
	if len(l.state.Unheard) == 0 && l.state.GrowsAfterMs == 0 {
		return
	}
	if after := l.state.GrowsAfterMs; after != 0 {
		l.Declare(gaps.Lost(l.region, event.Millis(after), now+ledger.Millis(timing.Skew)))
	}
	l.change(func(s *recoverypb.State) {
		s.Unheard = nil
		s.GrowsAfterMs = 0
	})
}

// declareLost declares the gap, if any, with which this life opens.
func (l *Life) declareLost(lost gaps.List, f Facts) {
	l.Declare(lost)
	if len(lost) > 0 && f.Unheard >= leastVoters {
		l.change(func(s *recoverypb.State) { s.GrowsAfterMs = cmp.Or(s.GrowsAfterMs, lost[0].ThroughMs-1) })
	}
}

// followGrowth copies what the recorded life of the twin says of its gap. A greeting may be late, or
// come from a twin that has lost its disks, so the gap keeps all that has been received while it grew.
func (l *Life) followGrowth(g *recoverypb.Greeting, received event.Millis) {
	was := l.state.TwinGrowsAfterMs
	if g == nil || g.Life != l.state.Record.GetLife() || g.GrowsAfterMs == was {
		return
	}
	if was != 0 {
		l.Declare(gaps.Lost(l.region.Twin(), event.Millis(was), received))
	}
	l.change(func(s *recoverypb.State) { s.TwinGrowsAfterMs = g.GrowsAfterMs })
}
