package shard

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// If the two leaders can't reach each other, other replicas carry their messages across. To change
// leaders instead would stall both logs, and the two could go on choosing a broken pair.
//
// A leader that hears nothing also sends its probes by way of the other replicas. One that gets such
// probes, and still nothing directly, answers the way that they came. It does so until a knock is answered.
// Any message may be lost or overtaken already, so a change of way costs a rewind at most.

// way is how a leader's messages reach the twin's. The zero way is the direct one.
type way struct {
	to        string // the twin's leader
	near, far string // the two nodes between which they cross
	since     time.Duration
}

// detours is what a leader knows of the ways round a broken path.
type detours struct {
	way     way
	tried   int // rounds of probes
	triedAt time.Duration
	// When probes came by a detour, since the last gap or direct message.
	firstProbe, lastProbe time.Duration
}

// sendToTwin sends a Shipment, a Receipt or a Comparison.
func (l *leader) sendToTwin(to actor.Addr, msg proto.Message) {
	if w := l.detours.way; w.to == to.Node {
		l.sendBy(w.near, w.far, msg)
	} else {
		l.env.Send(to, msg)
	}
}

func (l *leader) sendBy(near, far string, msg proto.Message) {
	d := &shardpb.Detour{From: l.env.Self().Node, Near: near, Far: far}
	switch msg := msg.(type) {
	case *shardpb.Shipment:
		d.Shipment = msg
	case *shardpb.Receipt:
		d.Receipt = msg
	case *shardpb.Comparison:
		d.Comparison = msg
	}
	if near == d.From {
		l.env.Send(l.twinAt(far), d)
	} else {
		l.env.Send(l.env.Self().At(near), d)
	}
}

// probeDetours sends a probe from each of our replicas to a different one of the twin's, and next time to the next.
func (l *leader) probeDetours(probe *shardpb.Shipment) {
	theirs := l.twinReplicas()
	if len(theirs) == 0 || !l.view.Allows(3) {
		return
	}
	l.detours.tried, l.detours.triedAt = l.detours.tried+1, l.env.Uptime()
	for i, near := range l.view.Local.LogNodes(l.env.Self().Shard) {
		l.sendBy(near, theirs[(i+l.detours.tried)%len(theirs)], probe)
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
		s.env.Send(s.env.Self().At(s.group.Leader()), &shardpb.Detour{From: d.From, Near: d.Near, Far: d.Far, Crossed: true,
			Shipment: d.Shipment, Receipt: d.Receipt, Comparison: d.Comparison})
	}
}

func (l *leader) hearDetour(d *shardpb.Detour) {
	now, known := l.env.Uptime(), &l.detours
	if d.Shipment.GetProbe() {
		if now-known.lastProbe > timing.Silence {
			known.firstProbe = now
		}
		if known.lastProbe = now; now-known.firstProbe < timing.Poll {
			return // as a cut heals, the probe that was sent directly is about to come
		}
	}
	if seeking := known.triedAt > known.way.since+timing.LinkSilence && now-known.triedAt < timing.LinkSilence; seeking {
		known.way = way{to: d.From, near: d.Far, far: d.Near, since: now}
	}
	switch from := l.twinAt(d.From); {
	case d.Shipment != nil:
		l.receiveFromTwin(from, d.Shipment)
	case d.Receipt != nil:
		l.receiveFromTwin(from, d.Receipt)
	case d.Comparison != nil:
		l.receiveFromTwin(from, d.Comparison)
	}
}

// heardDirectly ends the run of probes that would call for a detour. A probe shows that the twin
// doesn't hear us, well before its receipts end.
func (l *leader) heardDirectly(msg any) {
	l.detours.lastProbe = 0
	if s, ok := msg.(*shardpb.Shipment); ok && s.Probe && l.linked() {
		l.probeDetours(l.probe())
	}
}

// knockedBack ends the detour to a node that can be reached, and heard, without it.
func (d *detours) knockedBack(node string) {
	if d.way.to == node {
		d.way = way{}
	}
}
