package publisher

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// wordLasts leaves a step that is made at the last moment the time to be committed.
const wordLasts = timing.Fresh - timing.Skew

// inquiry is how a publisher knows that it lacks no cap. A lease says nothing of that: it comes from another log.
//
// It keeps asking to read the register, which a leader answers only once it has committed a later entry. So the answer has
// every cap that was acknowledged before the question left, and is as old as that, however long it was on its way.
// No two clocks are compared. If the leader can't be reached, its followers pass the question on.
type inquiry struct {
	id     uint64
	open   []word // not answered yet, the oldest first
	source string // who answered last

	words atomic.Pointer[[]word] // the answered ones, likewise

	late *lease.Confirmed // see vet
}

// word is one question, and what the register was when it was answered.
type word struct {
	id     uint64
	uptime time.Duration
	wall   event.Millis
	logs   []event.Millis // by shard, its commit time then
	rule.Heard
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
	q, heard, uptime, wall := &p.inquiry, p.Rules.Heard(), p.env.Uptime(), p.Wall()
	q.open = slices.DeleteFunc(q.open, func(w word) bool { return w.old(uptime, wall) })
	nodes := []string{q.source}
	if q.source == "" || len(q.open) > 1 {
		nodes = p.view.Local.LogNodes(register.Shard)
	}
	q.id++
	q.open = append(q.open, word{id: q.id, uptime: uptime, wall: wall, logs: p.Leases.LogTimes()})
	read := &registerpb.Request{Have: &registerpb.Have{Digest: heard.Digest, Closed: int64(heard.Closed)}}
	for _, node := range nodes {
		p.env.Send(p.env.Self().Sibling(actor.Log, register.Shard).At(node), &shardpb.Order{Id: q.id, What: &shardpb.Order_Register{Register: read}})
	}
}

func (p *Publisher) hearOfCaps(from string, answer *shardpb.Outcome) {
	q, update := &p.inquiry, answer.GetReply().GetUpdate()
	i := slices.IndexFunc(q.open, func(w word) bool { return w.id == answer.Id })
	if i < 0 || update == nil {
		return
	}
	latest, uptime, wall := q.open[i], p.env.Uptime(), p.Wall()
	latest.Heard = rule.Heard{Closed: event.Millis(update.Closed), Digest: update.Digest}
	q.open, q.source = slices.Delete(q.open, 0, i+1), from
	q.words.Store(new(append(slices.DeleteFunc(slices.Clone(*q.words.Load()), func(w word) bool { return w.old(uptime, wall) }), latest)))
}

// capsUntil reports whether the books have every cap that the region had acknowledged timing.Fresh ago. They come by the feed,
// and may be level only with an earlier word than the latest. It may be called from any goroutine.
//
// A hypervisor can stop both of the machine's clocks. So it also returns the time at which that word
// is old in a range's log, whose leader is asked about every read and every step.
func (p *Publisher) capsUntil(b *books, id event.Range) (until event.Millis, fresh bool) {
	for _, w := range slices.Backward(*p.inquiry.words.Load()) {
		if b.heard.Digest == w.Digest || b.heard.Closed >= w.Closed {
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
	value rule.Tenths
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
	if p.inquiry.late.KnownTo(d.heard.Closed, d.heard.Digest) {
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
		if caps.KnownTo(d.heard.Closed, d.heard.Digest) {
			send()
		} else if b := p.latestBooks(); !caps.KnownTo(b.heard.Closed, b.heard.Digest) {
			p.env.After(timing.Beat/5, func() { judge(caps) })
		} else if !slices.ContainsFunc(d.surges, func(s surge) bool { return s.value > b.For(s.cell).Ceiling }) {
			send()
		}
	}
	p.env.Send(p.env.Self().Sibling(actor.Reads, 0), &serve.Hold{Then: judge})
}
