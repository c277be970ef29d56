package ledger

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// frontier is how far a log has come, as of some entry. Other packages can only read one.
type frontier struct {
	closed, twinClosed, twinSaw, checkpointed, seeded event.Millis
	pairing                                           *shardpb.Pairing
	recovery                                          *recoverypb.State
	verdict                                           *digestpb.Verdict
	register                                          *register.Register

	twinLast  Latest
	unvouched event.Millis // how far closed is past WatermarkBound
}

// Closed returns the latest commit time.
func (f *frontier) Closed() event.Millis { return f.closed }

// TwinClosed returns how far the twin's log is merged, in the twin's commit time.
func (f *frontier) TwinClosed() event.Millis { return f.twinClosed }

// TwinSaw returns how far the twin had merged this log, as of TwinClosed.
func (f *frontier) TwinSaw() event.Millis { return f.twinSaw }

// TwinGivenUp reports whether an operator has given the twin up, and it has neither caught up nor been rebuilt since.
func (f *frontier) TwinGivenUp() bool {
	return f.pairing.GetTwinGivenUpAt() > max(int64(f.twinSaw), f.pairing.GetTwinRebuiltAt())
}

// Alone reports whether the log forgets identities without waiting for a twin that was given up.
// It can then merge nothing more of that twin's log, except as a tail.
func (f *frontier) Alone() bool { return f.pairing.GetAloneThrough() > f.pairing.GetTwinRebuiltAt() }

// KeptAfter returns the commit time after which the entries are kept for the twin.
func (f *frontier) KeptAfter() event.Millis {
	if f.TwinGivenUp() {
		return f.closed
	}
	return f.twinSaw
}

// Checkpointed returns the commit time that every range's checkpoints have reached.
func (f *frontier) Checkpointed() event.Millis { return f.checkpointed }

// Seeded returns how far a rebuild has copied the twin's identities.
func (f *frontier) Seeded() event.Millis { return f.seeded }

// Pairing returns the log's incarnation and its twin's. It is nil before the first entry, and is never changed in place.
func (f *frontier) Pairing() *shardpb.Pairing { return f.pairing }

// Recovery returns the state of the log's life. It may be nil, and is never changed in place.
func (f *frontier) Recovery() *recoverypb.State { return f.recovery }

// Verdict returns the outcome of the last comparison of the regions' digests, or nil.
func (f *frontier) Verdict() *digestpb.Verdict { return f.verdict }

// Register returns the caps and the policy.
func (f *frontier) Register() *register.Register { return f.register }

// TwinLast returns the last of the twin's entries with content that are merged.
func (f *frontier) TwinLast() Latest { return f.twinLast }

// Open reports whether the log is paired, and not being rebuilt.
func (f *frontier) Open() bool { return f.pairing.GetPhase() == shardpb.Phase_PHASE_OPEN }

// Latest has the twin's commit times of its last entry with events, and of its last with steps.
// The twin checks by them whether its log has lost an entry that this log has merged.
type Latest struct{ Events, Steps event.Millis }

// Note takes the twin's next entry.
func (l *Latest) Note(closed event.Millis, spanBytes, steps int) {
	if spanBytes > 0 {
		l.Events = closed
	}
	if steps > 0 {
		l.Steps = closed
	}
}

func (f *frontier) advance(e *shardpb.Entry) {
	if f.StartsOver(e) {
		*f = frontier{register: f.register}
	}
	if e.DropsRegister {
		f.register = nil
	}
	f.closed = max(f.closed, event.Millis(e.Closed))
	f.twinClosed = event.Millis(e.TwinClosed)
	f.twinSaw = event.Millis(e.TwinSaw)
	f.checkpointed = event.Millis(e.Checkpointed)
	if e.Closed != 0 {
		f.unvouched = event.Millis(e.Unvouched)
	}
	f.seeded = max(f.seeded, event.Millis(e.Seed.GetThrough()))
	f.register = f.register.Apply(e.Register)
	for _, m := range e.Merged {
		if m.Closed != 0 {
			f.twinLast.Note(event.Millis(m.Closed), len(m.Fresh)+len(m.Echoes), len(m.Steps))
		}
	}
	if e.Pairing != nil {
		if e.Pairing.TwinIncarnation != f.pairing.GetTwinIncarnation() {
			f.twinLast = Latest{}
		}
		f.pairing = e.Pairing
	}
	f.verdict = cmp.Or(e.Verdict, f.verdict)
	f.recovery = cmp.Or(e.Recovery, f.recovery)
}

// LevelWithTwin reports whether the twin's log is merged but for its live traffic.
func (f *frontier) LevelWithTwin() bool { return f.closed-f.twinClosed < timing.Backlog }

// Horizon is the event time before which identities are not needed: neither region
// can accept an equal event any more, and all that the twin did accept is merged, unless it was given up.
func (f *frontier) Horizon(cluster *settings.Cluster) event.Millis {
	return max(min(f.closed, f.twinClosed), event.Millis(f.pairing.GetAloneThrough())) - Millis(cluster.MaxAge) - 2*AgeSlack
}

// StartsOver reports whether an entry ends the incarnation that f is in.
func (f *frontier) StartsOver(e *shardpb.Entry) bool {
	return f.pairing != nil && e.Pairing != nil && e.Pairing.Incarnation != f.pairing.Incarnation
}

// WatermarkBound returns the latest commit time that the region's own watermark may name.
func (f *frontier) WatermarkBound() event.Millis { return f.closed - f.unvouched }

// Gaps returns the commit times that either log has given up. Those that are growing have yet to be gaps.Grown.
func (f *frontier) Gaps(here event.Region) gaps.List {
	own := gaps.Growing(here, event.Millis(f.recovery.GetGrowsAfterMs()))
	twins := gaps.Growing(here.Twin(), event.Millis(f.recovery.GetTwinGrowsAfterMs()))
	return gaps.Union(f.recovery.GetGaps(), append(own, twins...))
}

// Integrity tells the ranges where the log may have lost entries. History adds the Gaps.
func (f *frontier) Integrity() feed.Integrity {
	p := f.pairing
	loss := f.pairing.GetForgot()
	if p.GetAbstains() { // the events that it lacks may be the twin's own
		loss = shardpb.Loss_LOSS_EVENTS
	}
	i := feed.Integrity{IntactThrough: event.Millis(p.GetIntactThrough()), TwinIntactThrough: event.Millis(p.GetTwinIntactThrough()),
		Abstains: p.GetAbstains(), LacksEvents: loss >= shardpb.Loss_LOSS_EVENTS, LacksPrices: loss >= shardpb.Loss_LOSS_PRICES}
	i.Life = uint32(f.recovery.GetLife())
	i.TwinLife = uint32(f.recovery.GetRecord().GetLife())
	i.Shards = int(p.GetShards())
	i.Floors = p.GetFloors()
	i.MendedAt = event.Millis(p.GetMendedAt())
	if life := f.recovery; life != nil && p.GetPhase() == shardpb.Phase_PHASE_OPEN { // a refill has only the twin's entries
		i.Unconfirmed = life.Stage != recoverypb.Stage_STAGE_RESUMED && life.Stage != recoverypb.Stage_STAGE_ADMITTED
		i.Unheard = life.Stage != recoverypb.Stage_STAGE_ADMITTED
		i.Attested = life.LatestDisks
		i.Outlived = life.Outlived
	}
	if f.unvouched > 0 {
		i.Vouched = max(f.WatermarkBound(), 1)
	}
	if len(f.verdict.GetDiffering()) == 0 {
		i.Agreed = event.Millis(f.verdict.GetEqualMs())
	}
	return i
}

// Spared returns the event times whose identities a log has not forgotten, whatever their age.
func Spared(p *shardpb.Pairing) (stretches []dedupe.Stretch) {
	for _, s := range p.GetSpared() {
		stretches = append(stretches, dedupe.Stretch{From: event.Millis(s.GetFrom()), Through: event.Millis(s.GetThrough())})
	}
	if s := p.GetTwinTail(); s != nil {
		stretches = append(stretches, dedupe.Stretch{From: event.Millis(s.From), Through: event.Millis(s.Through)})
	}
	return stretches
}

// LastRebuild returns the commit time at which either region was last rebuilt, or zero.
func LastRebuild(p *shardpb.Pairing) int64 { return max(p.GetShadowFrom(), p.GetTwinRebuiltAt()) }
