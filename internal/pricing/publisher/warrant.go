package publisher

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// warrantWanted is how long a Warrant should last, for it to cross the link and be used.
const warrantWanted = 3 * board.Tick

// obeyed is a Book that the holder has brought all its prices under.
type obeyed struct {
	book  *rule.Book
	heard rule.Heard   // the latest that the book is known to hold for
	since event.Millis // the commit time of the region's last step by then
}

// noteChecked records a look that found nothing to change, or whose step has been applied.
func (r *priced) noteChecked(l look) {
	const kept = int(timing.Partial / board.Tick) // a cap is due by then
	r.checked = l
	if n := len(r.obeyed); n > 0 && r.obeyed[n-1].book == l.Book {
		r.obeyed[n-1].heard = l.heard
	} else if l.Book != nil {
		r.obeyed = append(slices.Delete(r.obeyed, 0, max(n-kept, 0)), obeyed{l.Book, l.heard, r.Commit(r.region)})
	}
}

// Warrant implements gateway.Areas. It may be called from any goroutine.
//
// It goes by the oldest Book that lacks no cap which will soon be due, so that a new cap doesn't void the steps that are on their way to streams.
func (p *Publisher) Warrant(id event.Range) (w board.Warrant, err error) {
	err = errNoLease
	p.with(id, func(r *priced, locked replica.Locked) {
		tenure := p.Leases.Tenure(id, r.load)
		if !p.holds(id, locked, tenure) || locked.Abstains() || r.term != tenure.Term {
			return
		}
		w = board.Warrant{Term: tenure.Term, Node: p.env.Self().Node, Zones: latestZones(r, tenure),
			Commit: r.Commit(p.region), Inherited: r.Inherited(p.region, tenure.Term), Now: tenure.LogTime(p.env.Uptime())}
		p.enter(id, r, locked, tenure)
		w.Present = r.schedule.present
		err = errCapUnheard
		latest := p.latestBooks()
		for _, o := range r.obeyed {
			if o.book.SameAs(latest.Book) {
				o.heard = latest.heard
			}
			until, fresh := p.capsUntil(&books{heard: o.heard}, id)
			if lasts := event.Millis(wordLasts.Milliseconds()); o.book.Until() < until-lasts { // a rule or an arm has begun since, and may lower a max
				until = o.book.Until() + lasts
				fresh = fresh && until > w.Now
			}
			if fresh {
				if w.Capped, w.Until, err = o.since, until, nil; until-w.Now >= warrantWanted {
					return
				}
			}
		}
	})
	return w, err
}
