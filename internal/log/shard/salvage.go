package shard

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/gaps"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A refused log may hold acknowledged events and caps that the twin lacks: an operator resumed it on old disks, or it is on disks
// that were given up and have returned. It gives the twin its register and all the events that were never confirmed, a shipment
// at a time. Only after that does it count as drained. A log that is to be rebuilt from a refused twin drains in the same way.
//
// The twin merges them as that region's, and drops those that it has, so it needs no record of how far this has come.
// Its position stays where it is: that belongs to the life which it has recorded, and which may return.

// salvage is a leader's progress in that.
type salvage struct {
	heir            string // the twin's leader; empty unless the twin could take salvage
	heirLife        uint64 // another life may lack what this one took
	salvagedThrough event.Millis
	salvagedDigest  uint64 // of the register

	offer       *shardpb.Shipment // on its way
	offerDigest uint64
	offerDue    time.Duration
}

// supersedes reports whether a log has been through a rebuild that one of the other region knows nothing of, be it of either region.
func supersedes(later, earlier *shardpb.Pairing) bool {
	return later.GetPhase() == shardpb.Phase_PHASE_OPEN && earlier.GetPhase() == shardpb.Phase_PHASE_OPEN &&
		(later.TwinIncarnation != earlier.Incarnation || later.Incarnation != earlier.TwinIncarnation) && lastRebuild(later) > lastRebuild(earlier)
}

// lastRebuild returns the commit time at which either region was last rebuilt, or zero.
func lastRebuild(p *shardpb.Pairing) int64 { return max(p.GetShadowFrom(), p.GetTwinRebuiltAt()) }

// salvages reports whether the log's events go to the twin in that way.
func (l *leader) salvages() bool {
	return l.heir != "" && l.open() && (l.ledger.recovery.GetStage() == recovery.Refused || l.twinRefused() && l.draining())
}

func (l *leader) noteHeir(node string, g *shardpb.Greeting) {
	ours, theirs := l.tip.pairing, g.Pairing
	switch life := g.Recovery.GetLife(); {
	case life == 0 || theirs.Phase != shardpb.Phase_PHASE_OPEN || !paired(ours, theirs) && !supersedes(theirs, ours):
		l.salvage = salvage{}
	case life != l.heirLife:
		l.salvage = salvage{heir: node, heirLife: life}
	default:
		l.heir = node
	}
}

// unconfirmed returns the commit time after which the twin may lack our entries. It may have lost some that it once confirmed.
func (l *leader) unconfirmed() event.Millis {
	if twin := l.life.Twin(); twin != nil && !l.superseded {
		return min(l.ledger.twinSaw, event.Millis(twin.Position))
	}
	return l.ledger.twinSaw
}

func (l *leader) unsalvaged() event.Millis {
	return max(l.salvagedThrough, l.unconfirmed(), l.history.Extent().Trimmed)
}

// salvaged reports whether the twin has all that is committed. In a drain, the twin must also have answered since that began.
func (l *leader) salvaged() bool {
	return l.history.volumeAfter(l.unsalvaged()).weight == 0 && l.salvagedDigest == l.ledger.register.Digest() &&
		(!l.draining() || l.salvagedThrough >= max(l.drainFrom, l.pagedAt))
}

// recordSalvaged lets the replicas know that they may give way to another history: see Crossed.
func (l *leader) recordSalvaged(p *proposal) {
	if l.life.Stage() == recovery.Refused && l.tip.pairing.SalvagedThrough == 0 && l.salvages() && l.salvaged() {
		p.Pairing = proto.CloneOf(cmp.Or(p.Pairing, l.tip.pairing))
		p.Pairing.SalvagedThrough = int64(l.ledger.closed)
	}
}

// offerSalvage repeats the shipment that is on its way, or reads the next.
func (l *leader) offerSalvage() {
	switch now := l.env.Uptime(); {
	case !l.salvages() || l.reading:
	case l.offer != nil && now >= l.offerDue:
		s := proto.CloneOf(l.offer)
		s.Greeting, l.offerDue = l.greeting(), now+timing.Failover
		l.sendToTwin(l.twinAt(l.heir), s)
	case l.offer == nil && !l.salvaged():
		l.readSalvage()
	}
}

func (l *leader) readSalvage() {
	from, digest := l.unsalvaged(), l.ledger.register.Digest()
	s := &shardpb.Shipment{Salvage: l.env.Rand().Uint64() | 1, After: int64(from), Through: int64(from)}
	if digest != l.salvagedDigest {
		s.Register = l.ledger.register.Records()
	}
	l.reading = true
	l.env.Go(func() { l.history.fill(s, from) }, func() {
		if l.reading = false; l.active() && l.salvages() {
			l.offer, l.offerDigest, l.offerDue = s, digest, 0
			l.offerSalvage()
		}
	})
}

func (l *leader) onSalvaged(r *shardpb.Receipt) {
	if l.offer != nil && r.Salvaged == l.offer.Salvage {
		l.leftOut += r.LeftOut
		l.salvagedThrough, l.salvagedDigest, l.offer = event.Millis(l.offer.Through), l.offerDigest, nil
		l.offerSalvage()
	}
}

// salvaging is the shipment of salvage that is in the inbox.
type salvaging struct {
	from    actor.Addr
	id      uint64
	commits []event.Millis // in the twin's log, of the entries yet to be merged
	leftOut uint64
}

// takeSalvage puts a shipment of salvage in the inbox, unless another is there, or it is from this log's future.
func (l *leader) takeSalvage(from actor.Addr, s *shardpb.Shipment) {
	early := func(e *shardpb.Shipped) bool { return event.Millis(e.Closed)-l.tip.closed > timing.Ahead }
	theirs := s.Greeting.GetPairing()
	related := l.open() && paired(l.tip.pairing, theirs) || supersedes(l.tip.pairing, theirs)
	if s.Greeting.GetSettings() != l.settings || !related || l.salvaging != nil || !wellFormed(s) || slices.ContainsFunc(s.Entries, early) {
		return
	}
	l.mergeRegister(s.Register)
	if s.Register != nil { // the twin's present life may lack the policies of the life that sent them
		l.bulletin = bulletin{}
	}
	// Whatever it acknowledged since the recorded life was last heard is younger than this.
	ours := &memory{oldest: l.received - millis(l.Cluster.MaxAge) - 2*ageSlack, spared: spared(l.tip.pairing)}
	l.salvaging = &salvaging{from: from, id: s.Salvage}
	for _, e := range append(slices.Clip(s.Entries), new(shardpb.Shipped)) {
		l.salvaging.commits = append(l.salvaging.commits, event.Millis(e.Closed))
		before := ours.leftOut
		spans := ours.known(e.Spans)
		if ours.leftOut > before {
			l.life.Declare(gaps.Of(l.ledger.region.Twin(), event.Millis(s.After), event.Millis(e.Closed)))
		}
		e = &shardpb.Shipped{Closed: int64(l.received), Spans: spans, Steps: pagesOf(e.Steps), Salvaged: true}
		l.queue = append(l.queue, e)
		l.queuedBytes += sizeOf(e)
	}
	l.salvaging.leftOut = ours.leftOut
}

// pagesOf leaves out the holders' steps, which would move the prices in force.
func pagesOf(steps []*leasepb.Step) []*leasepb.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(s *leasepb.Step) bool { return !lease.IsReturned(s) })
}

// known leaves out the events whose identities may have been forgotten.
func (m *memory) known(spans []byte) (kept []byte) {
	_ = eachSpan(spans, func(s *event.Span) error {
		events, _ := event.DecodeBlock(nil, s.Block)
		kept = appendRuns(kept, s, events, m.sift(s, events, make([]dedupe.Verdict, len(events))))
		return nil
	})
	return kept
}

// appendRuns appends those of a span's events that are not duplicates.
func appendRuns(spans []byte, s *event.Span, events []event.Event, verdicts []dedupe.Verdict) []byte {
	for from, to := range dedupe.Runs(verdicts) {
		if verdicts[from] != dedupe.Duplicate {
			spans = appendSpan(spans, new(event.NewSpan(s.Source, s.FirstSeq+uint64(from), events[from:to])))
		}
	}
	return spans
}

// mergedSalvage follows the merge of one of that shipment's entries.
func (l *leader) mergedSalvage(p *proposal, theirs *shardpb.Shipped, merged *shardpb.Merged, clashed bool) {
	merged.Closed = 0 // or a range that stands at the twin's position would pass over it
	if len(merged.Fresh)+len(merged.Echoes)+len(merged.Steps) > 0 {
		l.life.OutdateTwin()
	}
	s := l.salvaging
	if clashed { // our version may be trimmed, and its digest doesn't say which event differs
		l.life.Declare(gaps.Of(l.ledger.region.Twin(), s.commits[0]-1, s.commits[0]))
	}
	if s.commits = s.commits[1:]; len(s.commits) == 0 {
		l.salvaging = nil
		p.after = append(p.after, func() {
			l.sendToTwin(s.from, &shardpb.Receipt{Greeting: l.greeting(), Salvaged: s.id, LeftOut: s.leftOut})
		})
	}
}
