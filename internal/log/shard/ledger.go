package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/settings/register"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// ageSlack is how much more lenient a shard is about an event's age than the
// gateway, which goes by another clock and must be able to promise that a
// request it calls too old was stored nowhere.
const ageSlack event.Millis = 30_000

// frontier is how far a shard has come, as of some entry.
type frontier struct {
	closed, twinClosed, twinSaw, checkpointed, seeded event.Millis
	pairing                                           *shardpb.Pairing
	recovery                                          *recoverypb.State
	verdict                                           *digestpb.Verdict
	register                                          *register.Register

	twinLast latest // of what is merged

	unvouched event.Millis // see vouch.go
}

// latest has the twin's commit times of its last entry with events, and of its last with steps.
// By them it finds out whether its log has lost something that we have.
type latest struct{ events, steps event.Millis }

func (l *latest) note(closed event.Millis, spanBytes, steps int) {
	if spanBytes > 0 {
		l.events = closed
	}
	if steps > 0 {
		l.steps = closed
	}
}

func (f *frontier) advance(e *shardpb.Entry) {
	if f.startsOver(e) {
		*f = frontier{register: f.register}
	}
	f.closed, f.twinClosed = max(f.closed, event.Millis(e.Closed)), event.Millis(e.TwinClosed)
	f.twinSaw, f.checkpointed = event.Millis(e.TwinSaw), event.Millis(e.Checkpointed)
	if e.Closed != 0 {
		f.unvouched = event.Millis(e.Unvouched)
	}
	f.seeded = max(f.seeded, event.Millis(e.Seed.GetThrough()))
	f.register = f.register.Apply(e.Register)
	for _, m := range e.Merged {
		if m.Closed != 0 {
			f.twinLast.note(event.Millis(m.Closed), len(m.Fresh)+len(m.Echoes), len(m.Steps))
		}
	}
	if e.Pairing != nil {
		if e.Pairing.TwinIncarnation != f.pairing.GetTwinIncarnation() {
			f.twinLast = latest{}
		}
		f.pairing = e.Pairing
	}
	f.verdict = cmp.Or(e.Verdict, f.verdict)
	f.recovery = cmp.Or(e.Recovery, f.recovery)
}

// ledger is the state that a shard replicates.
type ledger struct {
	sightings
	region  event.Region
	cluster *settings.Cluster
	history *History

	frontier
	dedupe    *dedupe.Table
	ownership *lease.Table
	clashes   uint64
	lastClash string
	holdings  holdings
	archive   register.Archive
	survey    *budget.Survey // only a leader's has more than the cells that were ever seen

	twinIdentityBytes int64 // the limit of its table, as last heard; zero if it never was

	released    event.Millis // as the last entry says
	lastAmended event.Millis // the commit time of the last change to the register since the snapshot

	pricing          bool   // as the last entry says
	accepted, merged uint64 // events applied by this process

	takeover zone.Term // of the last one by an operator that this process has applied

	leap *leasepb.Leap // as the last entry says: see unseen.go

	dedupeBlock int // see Tuning
}

func newLedger(region event.Region, cluster *settings.Cluster, history *History) *ledger {
	return &ledger{region: region, cluster: cluster, history: history}
}

// Apply implements quorum.State.
func (l *ledger) Apply(c quorum.Committed) error {
	e := new(shardpb.Entry)
	if err := wire.Unmarshal(c.Data, e); err != nil {
		return err
	}
	stamp := event.Millis(e.Closed)
	l.recall(e.CellsSeen)
	l.holdings.apply(e)
	var err error
	for _, m := range e.Merged {
		err = errors.Join(err, l.remember(m.Fresh, l.region.Twin(), stamp), l.remember(m.Echoes, l.region.Twin(), stamp))
	}
	if err = errors.Join(err, l.remember(e.Accepted, l.region, stamp)); err == nil {
		_, err = l.enter(c, e)
	}
	return err
}

// remember adds spans to the dedupe table. A leader does it as it proposes.
func (l *ledger) remember(spans []byte, accepted event.Region, stamp event.Millis) error {
	return eachSpan(spans, func(s *event.Span) error {
		l.add(dedupe.KeyOf(s.Source, s.FirstSeq), s, accepted, stamp)
		return nil
	})
}

func (l *ledger) add(key dedupe.Key, s *event.Span, accepted event.Region, stamp event.Millis) {
	l.dedupe.Add(key, dedupe.RecordOf(s, accepted, stamp))
	if isReservation(s) { // which counts nothing, and is dated by no sender
		return
	}
	l.youngest = max(l.youngest, s.Latest)
	if accepted != l.region {
		l.merged += uint64(s.Count)
	}
}

// enter applies all of an entry but its spans' identities, and returns the
// lease sessions that should hear of it.
func (l *ledger) enter(c quorum.Committed, e *shardpb.Entry) (notify []uint64, err error) {
	if e.Register != nil { // one with no commit time goes with the next
		l.lastAmended = max(event.Millis(e.Closed), l.closed+1)
	}
	over := l.startsOver(e)
	if l.advance(e); over {
		l.forgetEvents()
	}
	l.archive.Apply(e.Archive)
	l.pricing, l.released = e.Pricing, event.Millis(e.Released)
	l.twinIdentityBytes = cmp.Or(e.TwinIdentityBytes, l.twinIdentityBytes)
	_ = eachSpan(e.Accepted, func(s *event.Span) error {
		if !isReservation(s) {
			l.accepted += uint64(s.Count)
		}
		return nil
	})
	if e.Seed != nil {
		l.clashes, l.lastClash = e.Seed.Clashes, e.Seed.LastClash
		l.archive.Add(e.Seed.Archived)
	}
	if e.Clashes > 0 {
		l.clashes, l.lastClash = l.clashes+e.Clashes, e.LastClash
	}
	for _, step := range e.Steps {
		if !lease.IsReturned(step) {
			l.ownership.Advance(step)
		}
	}
	if e.Ownership != nil {
		if notify = l.ownership.Apply(e.Ownership, c.Seen); e.Ownership.TakeOver {
			l.takeover = l.ownership.TopZoneTerm()
		}
	}
	if e.Closed != 0 {
		l.leap = e.Leap
		l.history.add(c, &l.frontier, e)
	}
	l.dedupe.Forget(l.horizon(l.cluster), spared(l.pairing)...)
	return notify, l.dedupe.Load(e.Seed.GetRecords())
}

// levelWithTwin reports whether the twin's log is merged but for its live traffic.
func (f *frontier) levelWithTwin() bool { return f.closed-f.twinClosed < timing.Backlog }

// horizon is the event time before which identities are not needed: neither region
// can accept an equal event any more, and all that the twin did accept is merged.
func (f *frontier) horizon(cluster *settings.Cluster) event.Millis {
	return min(f.closed, f.twinClosed) - millis(cluster.MaxAge) - 2*ageSlack
}

func (l *ledger) snapshot() *shardpb.Ledger {
	return &shardpb.Ledger{Closed: int64(l.closed), TwinClosed: int64(l.twinClosed), TwinSaw: int64(l.twinSaw),
		Checkpointed: int64(l.checkpointed), Seeded: int64(l.seeded), Pairing: l.pairing, Recovery: l.recovery, Verdict: l.verdict,
		TwinLastEvents: int64(l.twinLast.events), TwinLastSteps: int64(l.twinLast.steps), Unvouched: int64(l.unvouched),
		CellsSeen: l.cellsSeen(), TwinIdentityBytes: l.twinIdentityBytes, Archive: l.archive.Records(),
		Ownership: l.ownership.Snapshot(), Holdings: l.holdings.snapshot(), Clashes: l.clashes, LastClash: l.lastClash, Register: l.register.Records(),
		Leap: l.leap}
}

// writeSnapshot writes a ledger, and the identities that had been stored by then.
func writeSnapshot(w io.Writer, at *shardpb.Ledger, identities dedupe.View) error {
	head, err := proto.Marshal(at)
	if err != nil {
		return err
	}
	if _, err := w.Write(append(binary.AppendUvarint(nil, uint64(len(head))), head...)); err != nil {
		return err
	}
	_, err = identities.Encode(w, 0, event.Millis(at.Closed), math.MaxInt)
	return err
}

// Restore implements quorum.State.
func (l *ledger) Restore(snapshot []byte) error {
	identities, err := l.restoreHead(snapshot)
	if err != nil {
		return err
	}
	return l.dedupe.Load(identities)
}

// restoreHead restores all but the identities, which it returns.
func (l *ledger) restoreHead(snapshot []byte) ([]byte, error) {
	at := new(shardpb.Ledger)
	if len(snapshot) > 0 {
		size, n := binary.Uvarint(snapshot)
		if n <= 0 || size > uint64(len(snapshot)-n) {
			return nil, errors.New("malformed snapshot")
		}
		if err := proto.Unmarshal(snapshot[n:][:size], at); err != nil {
			return nil, err
		}
		snapshot = snapshot[n+int(size):]
	}
	l.frontier = frontier{event.Millis(at.Closed), event.Millis(at.TwinClosed), event.Millis(at.TwinSaw),
		event.Millis(at.Checkpointed), event.Millis(at.Seeded), at.Pairing, at.Recovery, at.Verdict, register.Of(at.Register),
		latest{event.Millis(at.TwinLastEvents), event.Millis(at.TwinLastSteps)}, event.Millis(at.Unvouched)}
	l.ownership = lease.NewTable(l.region, l.cluster, at.Ownership)
	l.clashes, l.lastClash, l.released, l.lastAmended = at.Clashes, at.LastClash, 0, 0
	l.forgetEvents()
	l.recall(at.CellsSeen)
	l.archive = register.Archive{}
	l.archive.Add(at.Archive)
	l.leap = at.Leap
	l.holdings, l.twinIdentityBytes = restoreHoldings(at.Holdings), at.TwinIdentityBytes
	return snapshot, nil
}

// forgetEvents leaves no identities, and no history before the frontier.
func (l *ledger) forgetEvents() {
	if l.dedupe = dedupe.NewTable(); l.dedupeBlock > 0 {
		l.dedupe.SealAt(l.dedupeBlock)
	}
	l.holdings, l.survey = holdings{}, budget.NewSurvey(0, l.cluster.PingLife)
	l.history.reset(&l.frontier)
}
