package shard

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A log draws an incarnation when it starts from nothing, and takes no events
// until its twin has recorded that one. A twin that has recorded another
// refuses: this region has lost its data, and must be rebuilt. It remembers
// that, or it would found a new cluster if the twin booted without its volumes.
// Two new logs pair only while the plan says that the cluster is being founded.
//
// On an operator's word the survivor records the newcomer at some commit time X.
// The newcomer copies the survivor's identities up to X (seeding), then copies
// its log from X on, entry for entry and with the same commit times (shadowing).
// So any of the survivor's checkpoints past X is also a checkpoint of the new
// log, and nothing has to stand still. When every range has checkpoints of its
// own, the new log opens.

// What a leader may find wrong between itself and its twin, as status shows it.
const (
	disowned  = "refused"
	twinLost  = "twin_lost"
	bothEmpty = "both_empty"
)

const maxSeedBytes = 4 << 20

// twin is what a leader has heard from the other region.
type twin struct {
	theirs     *shardpb.Pairing
	succeeds   uint64 // see Greeting.succeeds
	heardAt    time.Duration
	discord    string
	superseded bool // a rebuild has replaced this log, or the one that it knows as its twin
	lostPrices bool // see checkKept; not yet in an entry

	twinWholeAt int64 // see Greeting.whole_at

	theirNonce, echo uint64 // as last heard, and as last committed after
	theirZones       uint64
	theirsHeld       bool
	theirsThrough    event.Millis   // see Greeting.priced_through
	learned          *leasepb.Zones // not yet in an entry
	answered         bool           // they or the witness have sent their zones since hearing from this leader
	twinTerms        twinTerms

	seed     *shardpb.Seed
	seededAt time.Duration
	seedSent event.Millis
}

func (l *leader) greeting() *shardpb.Greeting {
	g := &shardpb.Greeting{Settings: l.settings, Pairing: l.ledger.pairing, Nonce: l.nonce, Echo: l.echo, RegisterDigest: l.ledger.register.Digest(),
		Held: l.held, Draining: l.draining(), Succeeds: l.theirs.GetTwinIncarnation()}
	g.WholeAt, g.PricedThrough = int64(l.wholeAt()), int64(l.twinThrough)
	l.offerTerms(g)
	g.Limits = l.budgets.ours
	g.Recovery = l.lifeGreeting()
	return g
}

// greeted notes the greeting of a leader in the other region, and reports whether the two may exchange entries.
func (l *leader) greeted(node string, g *shardpb.Greeting) bool {
	ours, theirs := l.tip.pairing, g.GetPairing()
	if ours == nil || theirs.GetIncarnation() == 0 || g.Settings != l.settings {
		return false
	}
	if paired(ours, theirs) && !l.life.Heeds(g.Recovery, l.env.Uptime()) {
		return false
	}
	l.theirs, l.succeeds, l.heardAt, l.discord = theirs, g.Succeeds, l.env.Uptime(), ""
	l.noteHeir(node, g)
	if l.superseded = supersedes(theirs, ours); l.superseded {
		l.life.Refuse(&recoverypb.Refusal{LacksOwnEvents: true})
		l.life.DeclarePassedOver(g.Recovery, testedLog{l})
	}
	known := theirs.Incarnation == ours.TwinIncarnation
	switch {
	case supersedes(ours, theirs):
		l.discord = twinLost
	case supersedes(theirs, ours),
		theirs.TwinIncarnation != ours.Incarnation && theirs.Phase != shardpb.Phase_PHASE_PAIRING && (known || !l.open()):
		l.discord = disowned
	case !known && ours.Phase != shardpb.Phase_PHASE_PAIRING:
		l.discord = twinLost
	case ours.Phase == shardpb.Phase_PHASE_PAIRING && theirs.Phase == shardpb.Phase_PHASE_PAIRING && (!l.view.Local.Founding || ours.AwaitsRefill || theirs.AwaitsRefill):
		l.discord = bothEmpty
	}
	if !paired(ours, theirs) {
		return false
	}
	l.life.Hear(g.Recovery, testedLog{l}, l.env.Uptime())
	l.theirNonce, l.theirsHeld = g.Nonce, g.Held
	l.theirsThrough = event.Millis(g.PricedThrough)
	if g.Draining {
		l.twinDrainsUntil = l.env.Uptime() + drainLasts
	}
	l.twinRegister, l.twinWholeAt = g.RegisterDigest, g.WholeAt
	l.budgets.theirs = g.Limits
	l.hearTerms(g)
	return l.exchanging()
}

// paired reports whether each of two logs has recorded the other's incarnation.
func paired(a, b *shardpb.Pairing) bool {
	return a.GetIncarnation() == b.GetTwinIncarnation() && b.GetIncarnation() == a.GetTwinIncarnation()
}

// learnZones puts the twin's zones in an entry. The region may publish from
// that entry on, if they came in answer to this leader.
func (l *leader) learnZones(p *proposal) {
	if l.learned != nil {
		l.change().Learned, l.learned = l.learned, nil
	}
	p.Pricing, p.echo = p.Pricing || l.answered && !l.dormant(), l.theirNonce
}

func (l *leader) opening() string {
	if l.tip.pairing.GetPhase() == shardpb.Phase_PHASE_PAIRING {
		return "pairing"
	}
	return "being rebuilt to agree"
}

// nextPairing returns the next step toward opening, or nil.
func (l *leader) nextPairing() *shardpb.Pairing {
	if l.tip.pairing == nil {
		return &shardpb.Pairing{Incarnation: l.env.Rand().Uint64() | 1}
	}
	next, theirs := proto.CloneOf(l.tip.pairing), l.theirs
	switch {
	case theirs == nil || next.Phase != shardpb.Phase_PHASE_PAIRING:
		return nil
	case l.discord == disowned && !next.AwaitsRefill:
		next.AwaitsRefill = true
		return next
	case l.discord != "":
		return nil
	case theirs.TwinIncarnation == next.Incarnation && theirs.TwinRebuiltAt != 0:
		next.Phase, next.ShadowFrom = shardpb.Phase_PHASE_SEEDING, theirs.TwinRebuiltAt
	case theirs.TwinIncarnation == next.Incarnation && l.life.Stage() != recovery.Dormant:
		next.Phase = shardpb.Phase_PHASE_OPEN
	case next.TwinIncarnation == theirs.Incarnation:
		return nil
	}
	next.TwinIncarnation = theirs.Incarnation
	return next
}

// twinStartedOver reports whether the last greeting was from a new log that came after the recorded
// one. It may instead be a late greeting from one that came before, and is gone.
func (l *leader) twinStartedOver() bool {
	recorded := l.tip.pairing.TwinIncarnation
	return l.theirs.Phase == shardpb.Phase_PHASE_PAIRING && l.theirs.Incarnation != recorded && l.succeeds == recorded
}

// adopt records, in an entry, a twin that has started again from nothing.
func (l *leader) adopt(p *proposal, order *shardpb.Order) {
	p.Pairing = proto.CloneOf(l.tip.pairing)
	p.Pairing.TwinIncarnation, p.Pairing.TwinRebuiltAt = l.theirs.Incarnation, p.Closed
	if p.Pairing.Forgot != shardpb.Loss_LOSS_NONE {
		p.Pairing.MendedAt = p.Closed
	}
	p.Pairing.TwinOverriddenAt, p.Pairing.Forgot, p.Pairing.TwinForgot = 0, 0, 0
	p.Pairing.LeftOut = 0
	p.Pairing.SalvagedThrough = 0
	l.lostPrices = false
	p.Verdict, l.judge = new(digestpb.Verdict), l.newJudge(nil)
	l.renewForRebuild(p, order)
	l.life.Survive(l.lifeFacts())
	p.byOperator = true // until the twin opens, neither it nor the witness can give support, and it can take nothing over
	l.reconciler.forget()
	l.inbox, l.outbox = inbox{received: event.Millis(p.TwinClosed)}, outbox{reading: l.reading}
}

// sendSeed sends the next page of identities to a twin that is being rebuilt.
func (l *leader) sendSeed(node string, after event.Millis) {
	through := event.Millis(l.ledger.pairing.TwinRebuiltAt)
	if after >= through || after == l.seedSent && l.env.Uptime()-l.seededAt < 2*time.Second {
		return
	}
	var records bytes.Buffer
	through = l.ledger.archive.PageEnd(after, through, maxSeedBytes/4)
	through, _ = l.ledger.dedupe.View().Encode(&records, after, through, maxSeedBytes)
	l.seedSent, l.seededAt = after, l.env.Uptime()
	l.sendToTwin(l.twinAt(node), &shardpb.Shipment{Greeting: l.greeting(), Register: l.ledger.register.LackedBy(l.twinRegister),
		Seed: &shardpb.Seed{After: int64(after), Through: int64(through), Records: records.Bytes(),
			Clashes: l.ledger.clashes, LastClash: l.ledger.lastClash, Archived: l.ledger.archive.Between(after, through)}})
}

func (l *leader) commitSeed() {
	if !l.canPropose() {
		return
	}
	p, from := l.begin(), l.tip.pairing.ShadowFrom
	switch seed := l.seed; {
	case int64(l.tip.seeded) >= from:
		p.Pairing = proto.CloneOf(l.tip.pairing)
		p.Pairing.Phase, p.Closed, p.TwinClosed = shardpb.Phase_PHASE_SHADOWING, from, from
		l.received = event.Millis(from)
	case seed != nil && event.Millis(seed.After) == l.tip.seeded && dedupe.NewTable().Load(seed.Records) == nil:
		p.Seed, l.seed = seed, nil
	default:
		return
	}
	l.propose(p)
}

func (l *leader) commitShadow() {
	const levelWithin = 1000
	for l.reconciler.beginStep(); len(l.queue) > 0 && l.canPropose() && event.Millis(l.queue[0].Closed) <= l.now()+timing.Ahead; {
		if ready, err := l.prepareNext(); err != nil {
			l.group.Stop(err)
			return
		} else if !ready {
			break
		}
		p, theirs := l.begin(), l.dequeue()
		p.Closed = theirs.Closed
		l.mergeEntry(p, theirs)
		l.propose(p)
	}
	from := event.Millis(l.tip.pairing.ShadowFrom) // the last life may have vouched for a little more: see vouchSlack
	if l.tip.checkpointed >= from && l.tip.closed > max(l.now()-levelWithin, from+timing.Ahead) && l.life.EndsRefill(l.lifeFacts()) && l.canPropose() {
		p := l.begin()
		p.Pairing = proto.CloneOf(l.tip.pairing)
		p.Pairing.Phase, p.Pairing.ShadowTo = shardpb.Phase_PHASE_OPEN, int64(l.tip.closed)
		l.propose(p)
	}
}
