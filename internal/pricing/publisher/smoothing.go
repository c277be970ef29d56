package publisher

import (
	"fmt"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A cell's neighbours lie in other ranges. So a step also announces the own targets that have changed, as
// notices, and the feed brings them to those ranges' board.Rings. Each region announces every cell for itself,
// whoever owns its zone. So a zone that changes hands finds its rings ready. Only a summary crosses
// the link, for a range that has no holder on the other side. journal/smoothing.md has the other ways.

// Hear implements replica.Prices.
func (r *priced) Hear(notices feed.Notices) {
	r.Rings.Prefetch(notices.Len(), func(i int) event.Cell { return notices.At(i).Cell })
	retractedAt := r.retract(notices)
	var borrowed *board.Rings // for the words of the last summary
	for i := range notices.Len() {
		n := notices.At(i)
		if from, policy, ok := n.Summarizes(); ok {
			borrowed = r.Rings.Borrow(from, r.partitioner, policy)
			continue
		} else if side, ok := n.Borrowed(); ok {
			if borrowed != nil {
				borrowed.Set(n.Cell, side, rule.Code(n.Word).Price())
			}
			continue
		} else if from, policy, ok := n.Completes(); ok {
			r.Rings.Complete(from, r.partitioner.Ranges, policy)
			continue
		} else if _, ok := n.Retracts(); ok {
			continue
		} else if n.Side > grid.Sides {
			impossible.Report("a neighbour's notice", fmt.Errorf("its kind is %d", n.Side))
			continue
		} else if len(retractedAt) > 0 && i < retractedAt[r.partitioner.Range(grid.Around(n.Cell)[n.Side])] {
			continue
		}
		was, is := r.Rings.Set(n.Cell, n.Side, rule.Code(n.Word).Price())
		if r.premises.book == nil { // it isn't the holder, or has yet to look at every cell
			continue
		}
		// If the cell's own target is not the one announced, it is unsettled already.
		terms := r.premises.book.For(n.Cell)
		own, _ := is.Own()
		before, _ := terms.Target(own, r.Rings.Around(n.Cell, was, r.partitioner))
		if after, _ := terms.Target(own, r.Rings.Around(n.Cell, is, r.partitioner)); after != before && r.claimed(n.Cell) {
			r.stirred = append(r.stirred, n.Cell)
		}
	}
}

// retract carries out all the retractions among some notices, and returns the place of each range's last.
// They come together, and each by itself would take a search of all the rings.
func (r *priced) retract(notices feed.Notices) (at map[event.Range]int) {
	for i := range notices.Len() {
		if from, ok := notices.At(i).Retracts(); ok {
			if at == nil {
				at = map[event.Range]int{}
			}
			at[from] = i
		}
	}
	if at != nil {
		r.stir(r.Rings.Retract(func(neighbour event.Cell) bool { _, ok := at[r.partitioner.Range(neighbour)]; return ok }))
	}
	return at
}

// stir has the holder look at some cells, unless it has yet to look at them all.
func (r *priced) stir(cells []event.Cell) {
	if r.premises.book != nil {
		r.stirred = append(r.stirred, cells...)
	}
}

// announceAfresh begins a step's notices after an override. That may have lost any announcement, for some
// ranges and not for others, and a target that this range no longer has is one that it would never speak of again.
func (p *Publisher) announceAfresh(id event.Range, r *priced) {
	p.notices = r.appendAnnounced(feed.Retract(id).Append(p.notices))
}

func (r *priced) appendAnnounced(notices []byte) []byte {
	for cell := range r.Rings.Announced {
		ring := r.Rings.Of(cell)
		said, _ := ring.Own()
		notices = feed.Notice{Cell: cell, Word: uint32(said.Code())}.Append(notices)
	}
	return notices
}

// claimed reports whether a cell's zone is this region's. The step that makes it so looks at every cell.
func (r *priced) claimed(cell event.Cell) bool { return r.ZoneTerm(cell.Zone()).Owner() == r.region }

// ageRings has the holder repeat its announcements, and look at the cells that have lost one.
func (r *priced) ageRings(book *rule.Book) {
	r.stir(r.Rings.Age())
	r.declared = false
	r.summaryAged = true
	if book != nil && !book.Smooths && book.Version > r.Rings.Reached() { // they will never be complete
		r.Rings.Disinherit()
	}
}

// lacksARule reports whether the holder has found that some smoothed cells may have no rule until their neighbours are heard.
func (r *priced) lacksARule() bool {
	rebuilt := r.Rings.Reached() > r.Rings.CompleteForAll()
	return r.premises.unready && !rebuilt
}

// announcing reports whether any own target may have to be announced, or withdrawn.
func (r *priced) announcing() bool { return r.premises.book.Smooths || r.Rings.Len() > 0 }

// announce adds a cell's own target to the step, and reports whether it had to. One that has failed stays as it was.
// One that no longer concerns anybody is withdrawn only after a whole Age, since a neighbour may be late to hear of the policy.
func (p *Publisher) announce(r *priced, a *aim, ring *board.Ring, declaring bool) bool {
	said, ages := ring.Own()
	target := a.own
	if target == rule.Failed {
		target = said
	}
	if target == said && ages == 0 && (!declaring || said == rule.Par) {
		return false
	}
	if !concernsSmoothing(r.premises.book, a) {
		if target = rule.Par; ages < 2 {
			return false
		}
	}
	p.notices = feed.Notice{Cell: a.Cell, Word: uint32(target.Code())}.Append(p.notices)
	return true
}

// mustDeclare reports whether a step must repeat all the range's targets, and end its notices by saying that they are complete.
// Each holder does so for a new policy until that is committed, and now and then in case an override has lost it.
// Once smoothing is off it takes that back, by the policy zero, for a node may never hear that it was.
func (r *priced) mustDeclare(id event.Range) (policy uint64, must bool) {
	book, said := r.premises.book, r.Rings.CompleteFor(id)
	if !book.Smooths {
		return 0, said != 0
	}
	return book.Version, !r.declared || max(said, r.completed) < book.Version
}

// summary returns all that the range has announced, if the other region should be told: after each new policy, and each Age.
// Windows that lack the other region's latest events would mislead it, so the summary waits for the end of a cut.
func (r *priced) summary(id event.Range, lag event.Millis) []byte {
	policy := r.Rings.CompleteFor(id)
	if due := policy != r.summarized || policy != 0 && r.summaryAged; !due || lag >= timing.Overloaded {
		return nil
	}
	summary := feed.Summary(id, policy).Append(nil)
	if policy != 0 {
		summary = r.appendAnnounced(summary)
	}
	return summary
}

// noteSummary takes the summary of the holder's own step, once that is committed.
func (r *priced) noteSummary(summary feed.Notices) {
	if summary.Len() > 0 {
		_, r.summarized, _ = summary.At(0).Summarizes()
		r.summaryAged = false
	}
}

func concernsSmoothing(book *rule.Book, a *aim) bool {
	return a.terms.Smoothing != 0 || book.Smooths && besideSmoothing(book, a.Cell)
}

func besideSmoothing(book *rule.Book, cell event.Cell) bool {
	for neighbour := range grid.Neighbours(cell) {
		if book.For(neighbour).Smoothing != 0 {
			return true
		}
	}
	return false
}
