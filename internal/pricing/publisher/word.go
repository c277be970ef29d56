package publisher

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// wordLasts leaves a step that is made at the last moment the time to be committed.
const wordLasts = timing.Fresh - timing.Skew

// inquiry is how a publisher knows that it lacks no cap. A lease says nothing of that: it comes from another log.
//
// It keeps having the node's serve.Confirmer read the register's log. So the answer has every cap that was acknowledged
// before the question left, and is as old as that, however long it was on its way. No two clocks are compared.
type inquiry struct {
	words atomic.Pointer[[]word] // the oldest first

	late *lease.Confirmed // see vet
}

// word is one question, and what the register was when it was answered.
type word struct {
	uptime time.Duration
	wall   event.Millis
	logs   []event.Millis // by shard, its commit time then
	caps   *lease.Confirmed
}

// old goes by whichever clock has moved further, as Uptime may stand still while the machine is suspended.
// A step of the other costs one question.
func (w word) old(uptime time.Duration, wall event.Millis) bool {
	return max(uptime-w.uptime, span(wall-w.wall).Abs()) > wordLasts
}

func (p *Publisher) keepAsking() {
	p.env.After(actor.UntilBeat(p.env, p.round), func() {
		if len(p.candidacy) > 0 {
			p.askForCaps()
		}
		p.keepAsking()
	})
}

func (p *Publisher) askForCaps() {
	asked := word{uptime: p.env.Uptime(), wall: p.Wall(), logs: p.Leases.LogTimes()}
	p.env.Send(p.env.Self().Sibling(actor.Reads, 0), &serve.Hold{Then: func(caps *lease.Confirmed) {
		asked.caps = caps
		p.hearOfCaps(asked)
	}})
}

func (p *Publisher) hearOfCaps(latest word) {
	q, uptime, wall := &p.inquiry, p.env.Uptime(), p.Wall()
	q.words.Store(new(append(slices.DeleteFunc(slices.Clone(*q.words.Load()), func(w word) bool { return w.old(uptime, wall) }), latest)))
}

// capsUntil reports whether the books have every cap that the region had acknowledged timing.Fresh ago. They come by the feed,
// and may be level only with an earlier word than the latest. It may be called from any goroutine.
//
// A hypervisor can stop both of the machine's clocks. So it also returns the time at which that word
// is old in a range's log, whose leader is asked about every read and every step.
func (p *Publisher) capsUntil(b *books, id event.Range) (until event.Millis, fresh bool) {
	for _, w := range slices.Backward(*p.inquiry.words.Load()) {
		if w.caps.KnownTo(b.heard.Closed, b.heard.Overridden, b.heard.Digest) {
			return w.logs[id.LeaseShard(len(w.logs))] + event.Millis(wordLasts.Milliseconds()), !w.old(p.env.Uptime(), p.Wall())
		}
	}
	return 0, false
}

// longestPostponement keeps a surge's date within a second of its draft, which obeyed every cap acknowledged by then.
// So a streamed surge that is dated in the last second obeys every cap that is timing.Fresh old, as the client libraries assume.
const longestPostponement = 3 * board.Tick

// surge is a price in a draft that a cap might lower.
type surge struct {
	cell  event.Cell
	value rule.Hundredths
}

func (d *draft) noteSurges(quotes []board.Dated) {
	for i := range quotes {
		if q := &quotes[i]; q.Value > rule.Par {
			d.surges = append(d.surges, surge{q.Cell, q.Value})
		}
	}
}

// vet calls send if a draft obeys every cap that has been acknowledged by now. One that is not sent is like one that is lost.
// Any change of the caps could stop it, and a run of them every step, so it waits to see whether the change concerns it.
//
// A draft is not sent once the next tick is near. An answer that comes later does for the next tick's,
// or a slow log would stop every surge.
func (p *Publisher) vet(d *draft, send func()) {
	if p.inquiry.late.KnownTo(d.heard.Closed, d.heard.Overridden, d.heard.Digest) {
		send()
		return
	}
	deadline := p.env.Uptime() + p.untilTick() - timing.Beat
	var judge func(*lease.Confirmed)
	judge = func(caps *lease.Confirmed) {
		if p.env.Uptime() >= deadline {
			p.inquiry.late = caps
			return
		}
		p.inquiry.late = nil // the log is not slow, so the next draft can have an answer of its own
		if caps.KnownTo(d.heard.Closed, d.heard.Overridden, d.heard.Digest) {
			send()
		} else if b := p.latestBooks(); !caps.KnownTo(b.heard.Closed, b.heard.Overridden, b.heard.Digest) {
			p.env.After(timing.Beat/5, func() { judge(caps) })
		} else if !slices.ContainsFunc(d.surges, func(s surge) bool { return s.value > b.At(d.date).For(s.cell).Ceiling }) {
			send()
		}
	}
	p.env.Send(p.env.Self().Sibling(actor.Reads, 0), &serve.Hold{Then: judge})
}
