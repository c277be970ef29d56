package feed

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
)

// noteLate adds to r.Late those of its events of one entry that were committed from its
// next marks on. Only the server knows that, since a Part has no commit times.
func (s *Server) noteLate(r *reader, entry *split, events []event.Event) {
	here := s.env.Self().Region
	if entry.closed >= digest.MarkAfter(r.at.Closed) {
		r.Late.Add(digest.Of(events).From(here, here))
	}
	mark := digest.MarkAfter(r.at.TwinClosed)
	if entry.lastTwin < mark {
		return
	}
	if entry.firstTwin < mark { // at most one entry for each mark
		if entry.late == nil || entry.lateFrom != mark {
			late := slices.DeleteFunc(slices.Clone(entry.batches), func(b Batch) bool { return b.TwinClosed < mark })
			entry.late, entry.lateFrom = s.split(new(split), late, nil), mark
		}
		events = entry.late.events[entry.late.starts[r.Range]:entry.late.starts[r.Range+1]]
	}
	r.Late.Add(digest.Of(events).From(here.Twin(), here))
}

// Step describes, for a range's digest.Meter, the part that took it from one position to another.
func (p *Part) Step(here event.Region, shard event.Shard, from, to Position) digest.Step {
	if from.Incarnation != to.Incarnation { // its times are another log's, so it reaches no mark
		from = to
	}
	s := digest.Step{Shard: shard, All: digest.Of(p.Events...), Late: p.Late}
	s.All.AddRepeats(p.Repeats)
	s.From[here], s.From[here.Twin()] = from.Closed, from.TwinClosed
	s.To[here], s.To[here.Twin()] = to.Closed, to.TwinClosed
	return s
}
