package replication

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// If the two leaders can't reach each other, other replicas carry their messages across. To change
// leaders instead would stall both logs, and the two could go on choosing a broken pair.
//
// A leader that seems not to be heard sends scouts by way of the other replicas. The twin's leader sends one
// back only if nothing else has come. The first leader then uses that way until a direct knock is answered.
//
// A slow way must not be taken for a broken one. Messages by a new way overtake those that still wait,
// which looks like a gap, and on a narrow link the copies would keep the link full for good. So a scout
// says how long the heaviest recent message may take.

const slowestWay = 16 << 10 // bytes a second

// way is how a leader's messages reach the twin's. The zero way is the direct one.
type way struct {
	to        string // the twin's leader
	near, far string // the two nodes between which they cross
}

// Router addresses a leader's messages to the twin's leader.
//
// Invariant: all messages for one node, scouts apart, take the same way.
type Router struct {
	*ledger.View
	way     way
	foundAt time.Duration
	tried   int // rounds of scouts

	// How long the heaviest recent message may take, and when one like it was last sent.
	patience, heavyAt time.Duration

	heardAt               time.Duration // anything but a scout
	firstScout, lastScout time.Duration // since the last gap
}

// NewRouter returns a Router that takes the direct way.
func NewRouter(view *ledger.View) *Router { return &Router{View: view} }

// Route addresses any message that a Detour can hold.
func (r *Router) Route(to actor.Addr, msg proto.Message) ledger.Message {
	r.weigh(proto.Size(msg), r.Uptime())
	if !r.Detours(to.Node) {
		return ledger.Message{To: to, Body: msg}
	}
	d := Enclose(msg)
	d.To = r.way.to
	return r.via(r.way.near, r.way.far, d)
}

// Detours reports whether messages for a node of the twin go by other replicas.
func (r *Router) Detours(node string) bool { return r.way.to == node }

func (r *Router) weigh(bytes int, now time.Duration) {
	if now-r.heavyAt > timing.Restart {
		r.patience = 0
	}
	if takes := min(time.Duration(bytes)*time.Second/slowestWay, timing.Restart); takes > r.patience/2 {
		r.patience = max(r.patience, takes)
		r.heavyAt = now
	}
}

// Enclose puts a message in a Detour.
func Enclose(msg proto.Message) *shardpb.Detour {
	d := new(shardpb.Detour)
	switch msg := msg.(type) {
	case *shardpb.Shipment:
		d.Shipment = msg
	case *shardpb.Receipt:
		d.Receipt = msg
	case *shardpb.Comparison:
		d.Comparison = msg
	case *witnesspb.Ask:
		d.Check = msg
	case *witnesspb.Answer:
		d.Checked = msg
	}
	return d
}

// Enclosed returns a Detour's message, or nil.
func Enclosed(d *shardpb.Detour) proto.Message {
	for _, msg := range []proto.Message{d.Shipment, d.Receipt, d.Comparison, d.Check, d.Checked} {
		if msg.ProtoReflect().IsValid() {
			return msg
		}
	}
	return nil
}

func (r *Router) via(near, far string, d *shardpb.Detour) ledger.Message {
	d.From = r.Self().Node
	d.Near = near
	d.Far = far
	if near == d.From {
		return ledger.Message{To: ledger.TwinAt(r.Self(), far), Body: d}
	}
	return ledger.Message{To: r.Self().At(near), Body: d}
}

// Scout tries the way from each of this log's replicas to a different one of the twin's, and next time to the next.
func (r *Router) Scout() (scouts []ledger.Message) {
	theirs := ledger.TwinReplicas(r.Plan, r.Self().Shard)
	if len(theirs) == 0 {
		return nil
	}
	r.tried++
	for i, near := range r.Plan.Local.LogNodes(r.Self().Shard) {
		scouts = append(scouts, r.via(near, theirs[(i+r.tried)%len(theirs)], &shardpb.Detour{Scout: true, PatienceMs: r.patience.Milliseconds()}))
	}
	return scouts
}

// HearScout sends a scout back if nothing else of the twin's comes through.
func (r *Router) HearScout(d *shardpb.Detour) []ledger.Message {
	now := r.Uptime()
	if now-r.lastScout > timing.Silence {
		r.firstScout = now
	}
	r.lastScout = now
	healing := now-r.firstScout < timing.Poll // the probe that was sent with the scout is about to come
	if healing || now-r.heardAt <= timing.LinkSilence+time.Duration(d.PatienceMs)*time.Millisecond {
		return nil
	}
	return []ledger.Message{r.via(d.Far, d.Near, &shardpb.Detour{Found: true})}
}

// HearFound takes the way of a scout that has returned, and reports whether it did. Of scouts that return together, the first counts.
func (r *Router) HearFound(d *shardpb.Detour) bool {
	now := r.Uptime()
	if now-r.foundAt < timing.LinkSilence || r.Applied.Pairing() == nil {
		return false
	}
	r.foundAt = now
	r.way = way{to: d.From, near: d.Far, far: d.Near}
	if r.way.near == r.Self().Node && r.way.far == r.way.to {
		r.way = way{}
	}
	return true
}

// HearTwin notes any message of the twin's but a scout.
func (r *Router) HearTwin() { r.heardAt = r.Uptime() }

// HearDirectly ends the detour to a node that has answered a direct knock.
func (r *Router) HearDirectly(node string) {
	if r.way.to == node {
		r.way = way{}
	}
}
