package publisher

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// schedule tells a range's holder which publication of a cell is in force. A step is committed before its date,
// so for a moment the Board is ahead of what reads must give. journal/dates-after-commits.md has the reasons.
//
// Invariants: present never goes back, so no read follows a later publication with an earlier one. Only the steps
// of the holder's own term are kept, since a predecessor with a faster clock may already have given its last one out.
type schedule struct {
	present event.Millis
	// taken is the first tick after the last step's commit. If the log is so slow that it is still to come,
	// the next step is drafted for the tick after it, or prices would move at only every other one.
	taken event.Millis

	// moving has, in order, the cells in any draft of the step in flight. No such draft is dated before movingFrom.
	moving     []event.Cell
	movingFrom event.Millis

	upcoming []upcoming    // the oldest first
	spare    []board.Dated // the memory of the last outgoing list to be forgotten

	// inherited has the cells whose publication, from a predecessor or a claim, may be dated after the present.
	// The list is made on demand, and inheritedAt is then one more than Board.Claims.
	inherited   []event.Cell
	inheritedAt int
}

// upcoming is what a committed step replaces once its date has come.
type upcoming struct {
	date     event.Millis // the latest in the step
	outgoing board.Quotes
	checked  look         // the holder's last before the step
	checkAt  event.Millis // likewise: see priced.checkedAt
	// overdueAt is the Uptime at which inForceBy has come, counted from the step's own draft.
	overdueAt time.Duration
}

// inForceBy returns the time in the log from which it is a fault to give what the step replaces.
func (u *upcoming) inForceBy() event.Millis { return u.date + timing.Lagging }

// draftedFor returns the time after which the next step is dated.
func (s *schedule) draftedFor() event.Millis { return max(s.present, s.taken) }

// advance moves the present on, and forgets what is no longer in force.
func (s *schedule) advance(to event.Millis) {
	s.present = max(s.present, to)
	s.upcoming = slices.DeleteFunc(s.upcoming, func(u upcoming) bool {
		if u.date <= s.present {
			s.spare = u.outgoing[:0]
		}
		return u.date <= s.present
	})
}

// expire brings the committed steps into force once Uptime shows that their dates have come, though a slow clock may have stopped the log's time.
func (s *schedule) expire(uptime time.Duration) {
	var come event.Millis
	for i := range s.upcoming {
		if step := &s.upcoming[i]; step.overdueAt <= uptime {
			come = max(come, step.date)
		}
	}
	if come > s.present {
		s.advance(come)
	}
}

// noteDraft records a draft's cells. The log may accept any draft of a step, so a later one adds to the first.
func (s *schedule) noteDraft(published []board.Dated, first bool) {
	if first {
		s.moving = s.moving[:0]
		s.movingFrom = board.NextTick(s.present)
	}
	for i := range published {
		s.moving = append(s.moving, published[i].Cell)
	}
	if !first {
		slices.Sort(s.moving)
		s.moving = slices.Compact(s.moving)
	}
}

// draftTerms returns the UnlessStep and DraftUntil of a cell's publication. Both are zero unless the step in flight would replace it.
func (r *priced) draftTerms(cell event.Cell, now event.Millis) (unlessStep uint64, until event.Millis) {
	s := &r.schedule
	switch _, moving := slices.BinarySearch(s.moving, cell); {
	case !r.inFlight() || !moving:
		return 0, 0
	case s.movingFrom <= max(s.present, now):
		return r.proposed, 0
	}
	return 0, s.movingFrom + timing.Lagging
}

// awaits reports whether a publication has yet to come into force.
func (s *schedule) awaits(q *board.Quote) bool {
	return board.Awaited(q.Published, s.present)
}

// before returns the publication that q replaces, and its step, or nil if it is no longer known.
func (s *schedule) before(q *board.Quote) (*board.Dated, *upcoming) {
	for i := range s.upcoming {
		step := &s.upcoming[i]
		if earlier := step.outgoing.Find(q.Cell); earlier != nil && earlier.Version+1 == q.Version {
			return earlier, step
		}
	}
	return nil, nil
}

// keepOutgoing saves what one of the holder's own steps is about to replace on the Board.
// What a claim replaces may never have been in force under the claim's epoch, so readers wait for the claim's date.
func (r *priced) keepOutgoing(s *board.Step) {
	r.schedule.advance(s.Commit)
	r.schedule.taken = board.NextTick(s.Commit)
	if s.Claims() || len(s.Published) == 0 {
		return
	}
	step := upcoming{outgoing: r.schedule.room(len(s.Published)), checked: r.checked, checkAt: r.checkedAt}
	r.Prefetch(len(s.Published), func(i int) event.Cell { return s.Published[i].Cell })
	for i := range s.Published {
		if q := &s.Published[i].Quote; r.schedule.awaits(q) {
			step.date = max(step.date, q.Published)
			step.outgoing = append(step.outgoing, board.Dated{Quote: r.Quote(q.Cell), Receipt: r.Receipt(q.Cell)})
		}
	}
	drafted := r.schedule.movingFrom - board.Tick // at the earliest
	step.overdueAt = r.draftedAt + span(step.inForceBy()-drafted)
	r.schedule.upcoming = append(r.schedule.upcoming, step)
}

// room returns an empty list for n outgoing quotes. The memory of a far larger step is let go.
func (s *schedule) room(n int) []board.Dated {
	list := s.spare
	if s.spare = nil; cap(list) < n || cap(list) > 8*n {
		return make([]board.Dated, 0, n+n/4)
	}
	return list
}

// inheritedAhead returns the cells for which the Board may be ahead of the prices in force, though no upcoming step has them.
// The holder must have read every step of its predecessors.
func (r *priced) inheritedAhead() []event.Cell {
	s := &r.schedule
	if s.inheritedAt != r.Claims()+1 {
		s.inheritedAt = r.Claims() + 1
		s.inherited = nil
		for q := range r.All {
			if q.Published > s.present {
				s.inherited = append(s.inherited, q.Cell)
			}
		}
	}
	s.inherited = slices.DeleteFunc(s.inherited, func(cell event.Cell) bool { return r.Quote(cell).Published <= s.present })
	return s.inherited
}

// inForce returns a cell's publication at the present, and the committed step that will replace it, if any.
// known is false while only a publication that has yet to come into force is at hand. So it is if the node's own time, now,
// has reached that date and the present has not: the present may rest on a grant from before a suspension.
func (r *priced) inForce(cell event.Cell, now event.Millis) (q board.Dated, next *upcoming, known bool) {
	q = board.Dated{Quote: r.Quote(cell), Receipt: r.Receipt(cell)}
	for r.schedule.awaits(&q.Quote) {
		var earlier *board.Dated
		if earlier, next = r.schedule.before(&q.Quote); earlier == nil || q.Published <= now {
			return q, nil, false
		}
		q = *earlier
	}
	return q, next, true
}
