package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Command asks a Dispatcher to have every shard of the region carry out an order.
// Done is called once, as the Dispatcher's actor.
type Command struct {
	Order   *shardpb.Order
	Timeout time.Duration
	Done    func(error)
	Reply   *registerpb.Reply // set before Done, for an order that is for the register
	Term    uint32            // set before Done: the highest that a shard has reported
	Untaken uint32            // set before Done: the sum over the shards
}

// ErrUnfinished means that a Command ran out of time. It may be given again.
var ErrUnfinished = errors.New("not every log shard has finished")

// finalRefusals are those that waiting doesn't end.
var finalRefusals = map[string]refusal.Reason{
	recovery.TwinRuns:            refusal.Invalid,
	control.NeedsAfter:           refusal.Invalid,
	control.NeedsWitnessStopped:  refusal.Invalid,
	recovery.ErrRefused.Error():  refusal.Invalid,
	recovery.ErrMinority.Error(): refusal.Invalid,
	guard.Expired:                refusal.TooOld,
	control.Overtaken:            refusal.Conflict,
	guard.MovedOn:                refusal.Conflict,
}

// Dispatcher is the actor that takes operators' commands to the shards.
type Dispatcher struct {
	env     actor.Env
	view    *plan.View
	pending map[uint64]*dispatch
}

type dispatch struct {
	*Command
	began                 time.Duration
	answered, ready, done []bool // by shard
	// optional marks the logs that are being added, and may have no leader yet. Each is waited for only once it has answered.
	optional []bool
}

// NewDispatcher returns an idle Dispatcher.
func NewDispatcher(env actor.Env) *Dispatcher {
	return &Dispatcher{env: env, pending: map[uint64]*dispatch{}}
}

// Receive implements actor.Actor.
func (h *Dispatcher) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *plan.View:
		h.view = msg
	case *Command:
		if h.view == nil || len(h.pending) >= control.MaxOrders {
			msg.Done(ErrUnfinished)
			return
		}
		msg.Order.Id = h.env.Rand().Uint64()
		done := make([]bool, len(h.view.Local.Shards))
		optional := make([]bool, len(done))
		for s := range done {
			adding := s >= h.view.Local.OpenShards() && msg.Order.GetTakeBack() == nil // which a node answers with no leader
			// Such a log that lacks entries is from after a restore's backup, and must not be made to go on.
			optional[s] = adding && msg.Order.GetRegister() == nil && !msg.Order.GetAbandon().GetLostEntries()
			done[s] = adding || msg.Order.GetRegister() != nil && event.Shard(s) != register.Shard
		}
		h.pending[msg.Order.Id] = &dispatch{Command: msg, began: h.env.Uptime(), answered: slices.Clone(done), ready: slices.Clone(done), done: done, optional: optional}
		h.repeat(msg.Order.Id)
	case *shardpb.Outcome:
		e := h.pending[msg.Id]
		if e == nil || int(from.Shard) >= len(e.done) {
			return
		}
		e.Term = max(e.Term, msg.Term)
		if msg.Done && (!e.done[from.Shard] || e.optional[from.Shard]) {
			e.Untaken += msg.Untaken
		}
		e.answered[from.Shard] = true
		e.ready[from.Shard] = msg.Ready
		e.done[from.Shard] = e.done[from.Shard] && !e.optional[from.Shard] || msg.Done
		e.optional[from.Shard] = false
		if msg.Refused != "" {
			h.finish(msg.Id, refusal.New(cmp.Or(finalRefusals[msg.Refused], refusal.Unavailable), "log shard %d: %s", from.Shard, msg.Refused))
		} else if !slices.Contains(e.done, false) {
			e.Reply = msg.Reply
			h.finish(msg.Id, nil)
		}
	}
}

func (h *Dispatcher) repeat(id uint64) {
	e := h.pending[id]
	if e == nil {
		return
	}
	age := h.env.Uptime() - e.began
	if age > e.Timeout {
		h.finish(id, ErrUnfinished)
		return
	}
	for s, done := range e.done {
		if done && !e.optional[s] || s >= len(h.view.Local.Shards) { // a later plan may lack an added log for a while
			continue
		}
		order := &shardpb.Order{Id: id, What: e.Order.What, AfterTerm: e.Order.AfterTerm, LatestDisks: e.Order.LatestDisks, WitnessStopped: e.Order.WitnessStopped,
			GiveUp: e.Order.GiveUp, MovedMs: e.Order.MovedMs, Guard: e.Order.Guard, Planned: h.view.Local.LogNodes(event.Shard(s))}
		order.Tentative = slices.Contains(e.answered, false)
		order.Unready = slices.Contains(e.ready[:s], false) || slices.Contains(e.ready[s+1:], false)
		order.AgeMs = age.Milliseconds()
		nodes := order.Planned
		if what := order.GetTakeBack(); what != nil {
			nodes = []string{what.Node}
		}
		for _, node := range nodes {
			h.env.Send(h.env.Self().Sibling(actor.Log, event.Shard(s)).At(node), order)
		}
	}
	h.env.After(timing.Poll, func() { h.repeat(id) })
}

func (h *Dispatcher) finish(id uint64, err error) {
	h.pending[id].Done(err)
	delete(h.pending, id)
}
