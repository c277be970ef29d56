package shard

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/replication"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file carries messages between the stages and the twin's leader.

func (s *Shard) twinAt(node string) actor.Addr { return ledger.TwinAt(s.env.Self(), node) }

func (s *Shard) twinReplicas() []string { return ledger.TwinReplicas(s.view, s.env.Self().Shard) }

// greeting describes this log to the twin. Each stage has its part.
func (l *leader) greeting() *shardpb.Greeting {
	g := l.recovery.Greeting(l.merger.Received(), l.merger.Last())
	if g.Recovery != nil {
		g.Recovery.NowMs = int64(l.timeForTwin())
	}
	g.WholeAt = int64(l.wholeAt())
	g.RegisterDigest = l.ledger.Register().Digest()
	g.Numbers = l.registrar.NumbersForTwin()
	g.Limits = l.ingest.Limits()
	l.ownership.Greet(g, l.standing())
	return g
}

// greeted takes the greeting of a leader in the other region, and reports whether the two may exchange entries.
func (l *leader) greeted(node string, g *shardpb.Greeting) bool {
	l.twinNonces = [2]uint64{g.GetNonce(), g.GetEcho()}
	if !l.recovery.Hear(node, g, l.merger.Received()) {
		return false
	}
	l.shipper.HearRegister(g.RegisterDigest)
	l.registrar.HearTwinNumbers(g.Numbers)
	l.ingest.HearLimits(g.Limits)
	l.ownership.Hear(g, l.standing())
	return l.recovery.Exchanging()
}

// sendToTwin sends any message that a Detour can hold. A shipment or a receipt gets a greeting, unless it has one.
func (l *leader) sendToTwin(to actor.Addr, msg proto.Message) {
	switch msg := msg.(type) {
	case *shardpb.Shipment:
		if msg.Greeting == nil {
			msg.Greeting = l.greeting()
		}
	case *shardpb.Receipt:
		msg.Greeting = l.greeting()
	}
	l.send(l.router.Route(to, msg))
}

func (l *leader) receiveFromTwin(from actor.Addr, msg any) {
	l.router.HearTwin()
	switch msg := msg.(type) {
	case *shardpb.Shipment:
		if msg.Probe && l.linked() { // a sign that the twin doesn't hear this leader, well before its receipts end
			l.send(l.router.Scout()...)
		}
		if exchanging := l.greeted(from.Node, msg.Greeting); msg.Salvage != 0 {
			l.receiveTail(from, msg)
		} else {
			l.receiveShipment(from, msg, exchanging)
		}
	case *shardpb.Receipt:
		if exchanging := l.greeted(from.Node, msg.Greeting); msg.Salvaged != 0 {
			if l.recovery.HearTailReceipt(msg) {
				l.replayTail()
			}
		} else if exchanging {
			l.receiveReceipt(from.Node, msg)
		}
	case *shardpb.Comparison:
		if l.greeted(from.Node, msg.Greeting) {
			l.hearSamples(from.Region, msg.Samples)
		}
	}
}

func (l *leader) receiveShipment(from actor.Addr, msg *shardpb.Shipment, exchanging bool) {
	restart := !exchanging || msg.After == 0 || event.Millis(msg.After) > l.merger.Received() // a probe comes behind all that was sent
	if exchanging && !msg.Probe {
		l.registrar.Merge(msg.Register)
		l.registrar.AddArchived(msg.Archived)
		switch l.tip.Pairing().GetPhase() {
		case shardpb.Phase_PHASE_SEEDING:
			l.recovery.TakeSeed(msg.Seed)
			restart = false
		case shardpb.Phase_PHASE_SHADOWING, shardpb.Phase_PHASE_OPEN:
			restart = msg.Seed != nil || !l.merger.Enqueue(msg)
		default:
			restart = true
		}
		l.merger.HearShipment(from)
	}
	if restart || msg.Probe {
		l.sendReceipt(from, restart, msg.Rewinds)
	}
}

func (l *leader) receiveTail(from actor.Addr, tail *shardpb.Shipment) {
	entries, usable := l.recovery.TakeTail(from, tail, l.merger.Received())
	if !usable {
		return
	} else if entries == nil {
		l.send(l.recovery.AskNames()...)
	}
	l.merger.EnqueueTail(entries)
	l.registrar.MergeTail(tail, l.recovery.Supersedes(tail.Greeting))
	if tail.Register != nil { // the twin's present life may lack the policies of the life that sent them
		l.shipper.ResendRegister()
	}
}

func (l *leader) receiveReceipt(node string, r *shardpb.Receipt) {
	switch r.Greeting.Pairing.Phase {
	case shardpb.Phase_PHASE_PAIRING:
	case shardpb.Phase_PHASE_SEEDING:
		if page := l.recovery.SeedPage(node, event.Millis(r.Seeded), l.shipper.TwinRegister()); page != nil {
			l.sendToTwin(l.twinAt(node), page)
		}
	default:
		if l.shipper.HearReceipt(node, r) {
			l.shipBacklog()
		}
	}
}

func (l *leader) sendReceipt(to actor.Addr, restart bool, rewinds uint32) {
	if l.ledger.Pairing() == nil {
		return
	}
	r := l.merger.Receipt(l.lag.Broad)
	r.Restart = restart
	r.Rewinds = rewinds
	r.Wanted = l.registrar.TakeWanted()
	if l.agreesWithTwin() {
		r.Released = int64(l.shipper.Release())
	}
	l.sendToTwin(to, r)
}

// hearSamples takes a node's digests, and passes this region's on to the twin.
func (l *leader) hearSamples(region event.Region, samples *digestpb.Samples) {
	if !l.tip.Open() {
		return
	}
	l.recovery.HearSamples(region, samples)
	if twin, known := l.merger.Sender(); known && region == l.ledger.Region() {
		l.sendToTwin(twin, &shardpb.Comparison{Greeting: l.greeting(), Samples: samples})
	}
}

// tendLink does the link's periodic work.
func (l *leader) tendLink() {
	_, ships := l.merger.Sender()
	if l.shipper.Tick(l.recovery.Exchanging()) {
		probe := l.shipper.Probe()
		probe.Greeting = l.greeting()
		for _, node := range l.twinReplicas() {
			l.sendToTwin(l.twinAt(node), probe)
			if !ships { // the twin is still shipping to the last leader
				l.sendReceipt(l.twinAt(node), true, 0)
			}
		}
		l.send(l.router.Scout()...)
	}
	l.sendReceiptAfter(timing.Heartbeat + timing.Beat/2)
}

// sendReceiptAfter sends the twin's leader a receipt, if the last is that old or a backlog has moved.
func (l *leader) sendReceiptAfter(age time.Duration) {
	if twin, _ := l.merger.Sender(); l.merger.ReceiptDue(age) {
		l.sendReceipt(twin, false, 0)
	}
}

// shipFresh sends an entry that was just committed, or else the backlog before it.
func (l *leader) shipFresh(before event.Millis, e *shardpb.Entry) {
	if l.reading {
		return
	}
	if shipment := l.shipper.Fresh(before, e, l.recovery.Exchanging()); shipment != nil {
		l.sendToTwin(l.twinAt(l.shipper.Target()), shipment)
	} else {
		l.shipBacklog()
	}
}

// shipBacklog reads the log and sends it, while the window lasts.
func (l *leader) shipBacklog() {
	if l.reading {
		return
	}
	if shipment, from := l.shipper.NextRead(l.recovery.Exchanging()); shipment != nil {
		l.fill(shipment, from, func() {
			if l.shipper.FinishRead(shipment, l.recovery.Exchanging()) {
				l.sendToTwin(l.twinAt(l.shipper.Target()), shipment)
				l.shipBacklog()
			}
		})
	}
}

// replayTail repeats the shipment of a diverged log's tail that is on its way, or reads the next.
func (l *leader) replayTail() {
	if l.reading {
		return
	}
	if node, shipment := l.recovery.TailOffer(); shipment != nil {
		l.sendToTwin(l.twinAt(node), shipment)
	} else if read := l.recovery.NextTailRead(); read != nil {
		l.fill(read.Shipment, event.Millis(read.Shipment.After), func() {
			if l.recovery.FinishTailRead(read) {
				l.replayTail()
			}
		})
	}
}

// fill reads the entries after a commit time into a shipment, in the background. It calls done only if the term has not ended.
func (l *leader) fill(shipment *shardpb.Shipment, from event.Millis, done func()) {
	if l.reading {
		panic("shard: two reads of the history at once")
	}
	l.reading = true
	l.env.Go(func() { l.history.Fill(shipment, from) }, func() {
		l.reading = false
		if l.active() {
			done()
		}
	})
}

func (l *leader) hearDetour(d *shardpb.Detour) {
	switch msg := replication.Enclosed(d); {
	case d.Scout:
		l.send(l.router.HearScout(d)...)
	case d.Found:
		if l.router.HearFound(d) {
			l.sendToTwin(l.twinAt(d.From), l.shipper.Probe())
		}
	case msg != nil && d.To == l.env.Self().Node: // otherwise this leader would seem to hear what is sent to another
		l.receive(l.twinAt(d.From), msg)
	}
}
