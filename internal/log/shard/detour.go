package shard

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// If the two leaders can't reach each other, other replicas carry their messages across. To change
// leaders instead would stall both logs, and the two could go on choosing a broken pair.
//
// A leader that seems not to be heard sends scouts by way of the other replicas. The twin's sends one
// back only if nothing else has come, and the leader then goes that way until a knock is answered.
//
// A slow way must not be taken for a broken one. Messages by a new way overtake those that still wait,
// which looks like a gap, and on a narrow link the copies would keep it full for good. So all but
// scouts go one way, and a scout says how long the heaviest of them may take.

const slowestWay = 16 << 10 // bytes a second

// way is how a leader's messages reach the twin's. The zero way is the direct one.
type way struct {
	to        string // the twin's leader
	near, far string // the two nodes between which they cross
}

// detours is what a leader knows of the ways round a broken path.
type detours struct {
	way     way
	foundAt time.Duration
	tried   int // rounds of scouts

	// How long the heaviest recent message may take, and when one like it was last sent.
	patience, heavyAt time.Duration

	heardAt               time.Duration // anything but a scout
	firstScout, lastScout time.Duration // since the last gap
}

// sendToTwin sends any message that a Detour can hold.
func (l *leader) sendToTwin(to actor.Addr, msg proto.Message) {
	l.detours.weigh(proto.Size(msg), l.env.Uptime())
	if w := l.detours.way; w.to == to.Node {
		d := enclose(msg)
		d.To = w.to
		l.sendBy(w.near, w.far, d)
	} else {
		l.env.Send(to, msg)
	}
}

func (d *detours) weigh(bytes int, now time.Duration) {
	if now-d.heavyAt > timing.Restart {
		d.patience = 0
	}
	if takes := min(time.Duration(bytes)*time.Second/slowestWay, timing.Restart); takes > d.patience/2 {
		d.patience, d.heavyAt = max(d.patience, takes), now
	}
}

func enclose(msg proto.Message) *shardpb.Detour {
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

func enclosed(d *shardpb.Detour) proto.Message {
	for _, msg := range []proto.Message{d.Shipment, d.Receipt, d.Comparison, d.Check, d.Checked} {
		if msg.ProtoReflect().IsValid() {
			return msg
		}
	}
	return nil
}

func (l *leader) sendBy(near, far string, d *shardpb.Detour) {
	if d.From, d.Near, d.Far = l.env.Self().Node, near, far; near == d.From {
		l.env.Send(l.twinAt(far), d)
	} else {
		l.env.Send(l.env.Self().At(near), d)
	}
}

// scout tries the way from each of our replicas to a different one of the twin's, and next time to the next.
func (l *leader) scout() {
	theirs := l.twinReplicas()
	if len(theirs) == 0 {
		return
	}
	l.detours.tried++
	for i, near := range l.view.Local.LogNodes(l.env.Self().Shard) {
		l.sendBy(near, theirs[(i+l.detours.tried)%len(theirs)], &shardpb.Detour{Scout: true, PatienceMs: l.detours.patience.Milliseconds()})
	}
}

// carry takes a detour one hop further: across the link, and then to this log's leader.
func (s *Shard) carry(from actor.Addr, d *shardpb.Detour) {
	local := from.Region == s.env.Self().Region
	switch {
	case local && !d.Crossed:
		s.env.Send(s.twinAt(d.Far), d)
	case s.leader != nil:
		s.leader.hearDetour(d)
	case !local && s.group.Leader() != "":
		on := enclose(enclosed(d))
		on.From, on.To, on.Near, on.Far, on.Crossed = d.From, d.To, d.Near, d.Far, true
		on.Scout, on.PatienceMs, on.Found = d.Scout, d.PatienceMs, d.Found
		s.env.Send(s.env.Self().At(s.group.Leader()), on)
	}
}

func (l *leader) hearDetour(d *shardpb.Detour) {
	switch msg := enclosed(d); {
	case d.Scout:
		l.hearScout(d)
	case d.Found:
		l.takeWay(way{to: d.From, near: d.Far, far: d.Near})
	case msg != nil && d.To == l.env.Self().Node: // else we would seem to be hearing what is sent to us
		l.receive(l.twinAt(d.From), msg)
	}
}

func (l *leader) hearScout(d *shardpb.Detour) {
	now, known := l.env.Uptime(), &l.detours
	if now-known.lastScout > timing.Silence {
		known.firstScout = now
	}
	known.lastScout = now
	healing := now-known.firstScout < timing.Poll // the probe that was sent with it is about to come
	if !healing && now-known.heardAt > timing.LinkSilence+time.Duration(d.PatienceMs)*time.Millisecond {
		l.sendBy(d.Far, d.Near, &shardpb.Detour{Found: true})
	}
}

// takeWay keeps to the first of the scouts that return together.
func (l *leader) takeWay(w way) {
	now := l.env.Uptime()
	if now-l.detours.foundAt < timing.LinkSilence || l.ledger.pairing == nil {
		return
	}
	if l.detours.way, l.detours.foundAt = w, now; w.near == l.env.Self().Node && w.far == w.to {
		l.detours.way = way{}
	}
	l.sendToTwin(l.twinAt(w.to), l.probe())
}

// heardTwin takes a probe for a sign that the twin doesn't hear us, well before its receipts end.
func (l *leader) heardTwin(msg any) {
	l.detours.heardAt = l.env.Uptime()
	if s, ok := msg.(*shardpb.Shipment); ok && s.Probe && l.linked() {
		l.scout()
	}
}

// knockedBack ends the detour to a node that can be reached, and heard, without it.
func (d *detours) knockedBack(node string) {
	if d.way.to == node {
		d.way = way{}
	}
}
