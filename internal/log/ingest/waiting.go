package ingest

import (
	"maps"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// intake holds the requests that wait for the next entry, and the throttles that let them in.
type intake struct {
	waiting    waiting
	admittedAt time.Duration // when the last request came
	throttle   throttle
	twinLimit  twinLimit
	heldBack   bool    // the last entry left some requests waiting
	refusals   []Reply // for Stage.effects
}

func (i *intake) refuse(request *Append, why error) {
	i.refusals = append(i.refusals, Reply{Err: why, done: request.Done})
}

// Intake is what a client has used up if the throttle refuses it.
const Intake = "log intake"

// theTwin stands for all of the other region's senders when intake is shared out.
// Beside a flood from there, or a backlog, our own are then modest.
const theTwin admission.Client = "the other region"

// floodMemory is how long a client counts as flooding after a refusal. It outlasts Retry-After.
const floodMemory = 5 * time.Second

// waiting holds the requests that the throttle has yet to let in. Modest clients go first, and
// then whoever has lately stored the least. One client's requests keep their order.
type waiting struct {
	clients  admission.Fair[requests]
	bytes    int
	longest  *share                             // the longest backlog, as of the last request to come; nil if that is gone
	flooders map[admission.Client]time.Duration // with the uptime of their last refusal
}

type requests struct {
	list  []*Append
	bytes int
}

type share = admission.Share[requests]

func (w *waiting) empty() bool { return w.clients.Next() == nil }

// shared reports whether more than one of this region's clients has sent lately.
func (w *waiting) shared() bool { return w.clients.CountBeside(theTwin) > 1 }

func (w *waiting) push(request *Append) {
	s := w.clients.Wait(request.Client)
	size := request.size()
	own := &s.Backlog
	own.list = append(own.list, request)
	own.bytes += size
	w.bytes += size
	if w.longest == nil || own.bytes > w.longest.Backlog.bytes {
		w.longest = s
	}
}

// putBack makes a request its client's oldest again.
func (w *waiting) putBack(request *Append) {
	own := &w.clients.Wait(request.Client).Backlog
	size := request.size()
	own.list = slices.Insert(own.list, 0, request)
	own.bytes += size
	w.bytes += size
}

// pop removes a client's oldest request.
func (w *waiting) pop(from *share) *Append {
	own := &from.Backlog
	request := own.list[0]
	own.list[0] = nil
	own.list = own.list[1:]
	w.removed(from, request)
	return request
}

func (w *waiting) removed(from *share, request *Append) {
	size := request.size()
	from.Backlog.bytes -= size
	w.bytes -= size
	if len(from.Backlog.list) == 0 {
		w.clients.Done(from)
		if w.longest == from {
			w.longest = nil
		}
	}
}

// modest reports whether a client takes less than its share, and so needn't pay for an overload.
//
// Usually another has had more. But a flooder gets nothing while its damage is being
// made up, and soon has had less than a steady sender. So once there are flooders,
// a share is also an equal part of what the shard took before it slowed down.
// And a flood may starve the ranges from outside, with requests that never get here, so a trickle is modest too.
func (i *intake) modest(c admission.Client) bool {
	w := &i.waiting
	if _, floods := w.flooders[c]; floods {
		return false
	}
	rate := w.clients.Part(c) * i.throttle.load()
	return w.clients.Modest(c) || w.outbid(c) || len(w.flooders) > 0 && rate < i.throttle.peak/float64(len(w.flooders)+1) || i.trickles(c, 0)
}

// trickles reports whether a client takes less than an equal part of a trickle, with what it waits for and so many bytes more.
func (i *intake) trickles(c admission.Client, more int) bool {
	clients := &i.waiting.clients
	return clients.Part(c)*i.throttle.load()+float64(clients.BacklogOf(c).bytes+more) < trickle/float64(max(clients.CountBeside(theTwin), 1))
}

// mayOverdraw reports whether a client may go on while the bucket is empty, if it waited for so many bytes more.
func (i *intake) mayOverdraw(c admission.Client, more int) bool {
	return (i.throttle.mayOverdraw() || i.throttle.mayTrickle() && i.trickles(c, more)) && i.modest(c)
}

// charge counts the bytes that a client has stored, and what that took of its turn.
func (i *intake) charge(c admission.Client, bytes, turn int) {
	if !i.throttle.earned() && i.modest(c) {
		i.throttle.overdraw(bytes)
		if i.trickles(c, bytes) {
			i.throttle.trickled += float64(bytes)
		}
	}
	i.throttle.spend(bytes)
	i.waiting.clients.Charge(c, int64(turn), i.throttle.memory())
}

// outbid is for the start of a flood, when the flooder has had about as much as a steady sender, and only its queue tells them apart.
func (w *waiting) outbid(c admission.Client) bool {
	return w.clients.Outbid(c, w.longest, func(r requests) int { return r.bytes })
}

// allows reports whether the throttle would let a client's events in now, if it waited for so many bytes more.
func (i *intake) allows(c admission.Client, more int) bool {
	return i.throttle.earned() || i.mayOverdraw(c, more)
}

// next returns the client whose turn it is, or nil.
func (i *intake) next() *share {
	due := i.fairest()
	if due != nil && !i.mayGo(due) && !i.throttle.mayOverdraw() { // a trickle doesn't queue behind those that must wait
		for s := range i.waiting.clients.Waiting() {
			if i.mayOverdraw(s.Client, 0) {
				return s
			}
		}
	}
	return due
}

func (i *intake) fairest() *share {
	least := i.waiting.clients.Next()
	if least != nil && !i.modest(least.Client) {
		for s := range i.waiting.clients.Waiting() {
			if i.modest(s.Client) {
				return s
			}
		}
	}
	return least
}

// mayAccept reports whether a request is waiting that the throttle lets in.
func (i *intake) mayAccept() bool {
	next := i.next()
	return next != nil && i.mayGo(next)
}

// mayGo is true of a request that has begun, which was let in whole, and overdraws the bucket as it would have in one step.
func (i *intake) mayGo(s *share) bool { return s.Backlog.list[0].begun != nil || i.allows(s.Client, 0) }

// turnAway refuses a request for want of intake.
func (i *intake) turnAway(request *Append, why error, now time.Duration) {
	if w := &i.waiting; !i.modest(request.Client) {
		if w.flooders == nil {
			w.flooders = map[admission.Client]time.Duration{}
		}
		w.flooders[request.Client] = now
	}
	i.refuse(request, why)
}

func (w *waiting) forgive(now time.Duration) {
	maps.DeleteFunc(w.flooders, func(_ admission.Client, refused time.Duration) bool { return now-refused > floodMemory })
}

// shed refuses the newest requests of the longest backlog, until no more than one is beyond the
// throttle's room. Those that are about to go in on the overdraft are spared, short of maxWaitingBytes.
func (i *intake) shed(now time.Duration) {
	for w, room := &i.waiting, i.throttle.room(); w.bytes > room; {
		var longest *share
		held := w.bytes
		for s := range w.clients.Waiting() {
			if w.bytes <= maxWaitingBytes && i.mayOverdraw(s.Client, 0) {
				held -= s.Backlog.bytes
			} else if longest == nil || s.Backlog.bytes > longest.Backlog.bytes {
				longest = s
			}
		}
		if longest == nil {
			return
		}
		own := &longest.Backlog
		last := len(own.list) - 1
		request := own.list[last]
		if held-request.size() <= room {
			return
		}
		own.list[last] = nil
		own.list = own.list[:last]
		w.removed(longest, request)
		i.turnAway(request, refusal.Exhausted(Intake,
			"events are coming faster than this region can take them, and %v has used up its share of the log's intake; resend later", request.Client), now)
	}
}
