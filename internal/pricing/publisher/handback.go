package publisher

import (
	"bytes"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// maxRecalled is about how many records a page of lost history has.
const maxRecalled = 20_000

// recall gives the log's leader a page of the history. That takes no lease. If there is no answer, it asks again.
func (p *Publisher) recall(leader actor.Addr, ask *leasepb.Recall) {
	id, answer := event.Range(ask.Range), &leasepb.Recalled{Recall: ask}
	if answer.Bereft = p.State.Bereft(id); answer.Bereft {
		p.env.Send(leader, answer)
		return
	}
	if p.recalling[id] { // a slow disk is not given the same work again
		return
	}
	locked, loaded := p.State.LockLoaded(id) // it isn't served if another log has lost its data
	if !loaded {
		return
	}
	view, read := locked.Prices().(*priced).history.View(), p.read(id, locked)
	if locked.Unlock(); read < event.Millis(ask.ReadMs) {
		return
	}
	by := p.region.Twin()
	if ask.Own {
		by = p.region
	}
	var next event.Millis
	var err error
	p.recalling[id] = true
	p.env.Go(func() {
		answer.Page, next, err = view.Recall(by, event.Millis(ask.AfterMs), event.Millis(ask.ThroughMs), maxRecalled)
	}, func() {
		if delete(p.recalling, id); err != nil {
			p.env.Logger().Warn("can't read the prices that the other region has lost", "range", id, "error", err)
			return
		}
		answer.NextMs = int64(next)
		p.env.Send(leader, answer)
	})
}

// takeBack puts a page that the twin has returned in the history. It changes no price: a claim has followed it.
// The holder then reaffirms the price of any cell whose history would end on one of those.
func (r *priced) takeBack(step *leasepb.Step) {
	if event.Region(step.Region) == r.region {
		return
	}
	if err := r.history.Return(bytes.Clone(step.Returned), r.Board.Returned); err != nil {
		r.unreadableAt = 2 // they may be of any time
		r.noteUnreadable(step, err)
	}
}
