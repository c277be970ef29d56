// Package ledger is the state that a log shard replicates, and the only package that the shard's stages share.
//
// A Ledger applies committed entries, and a History indexes them by commit time. A leader's Head runs
// ahead of its Ledger by the entries that are in flight. A stage reads all three through a View.
package ledger

import (
	"cmp"
	"errors"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// AgeSlack is how much more lenient a shard is about an event's age than the gateway. The gateway goes by
// another clock, and must be able to promise that a request which it calls too old was stored nowhere.
const AgeSlack event.Millis = 30_000

// Millis converts a duration to commit time.
func Millis(d time.Duration) event.Millis { return event.Millis(d.Milliseconds()) }

// Ledger is a replica's state machine. Only the shard's actor holds one; the stages get its State.
type Ledger struct {
	State
	// OnEntry, unless nil, is shown each committed entry that has a commit time.
	OnEntry func(*shardpb.Entry)
}

// State is the outcome of the committed entries.
//
// Invariants:
//   - Within an incarnation, commit times rise, and the offset in the twin's log never goes back (both asserted by Head).
//   - On a leader the dedupe table, the holdings and the survey also include the entries in flight, so that each entry is
//     judged as if the earlier ones were committed. Nothing else runs ahead. Ledger.TakeBack undoes the identities.
type State struct {
	frontier
	region  event.Region
	cluster *settings.Cluster
	history *History

	dedupe    *dedupe.Table
	ownership *lease.Table
	clashes   uint64
	lastClash string
	holdings  Holdings
	archive   register.Archive
	survey    *budget.Survey

	twinIdentityBytes int64
	makers            *shardpb.Makers
	levelUse          *shardpb.LevelUse
	released          event.Millis
	lastAmended       event.Millis
	pricing           bool
	leap              *leasepb.Leap

	// The rest is local to this process.
	accepted, merged uint64
	takeover         zone.Term
	youngest         event.Millis
	leapt            event.Millis
	disputedAt       event.Millis
	overdueAt        event.Millis // see forgetIdentities
	dedupeBlock      int
	shelf            *dedupe.Shelf
}

// New returns a Ledger that must be restored before use. dedupeBlock is the records in a sealed block of identities, or zero for the usual number.
func New(region event.Region, cluster *settings.Cluster, history *History, dedupeBlock int) *Ledger {
	return &Ledger{State: State{region: region, cluster: cluster, history: history, dedupeBlock: dedupeBlock}}
}

// Shelve says where the digests of events are kept. It comes before Restore.
func (l *Ledger) Shelve(shelf *dedupe.Shelf) { l.shelf = shelf }

// Region returns the region whose log this is.
func (l *State) Region() event.Region { return l.region }

// Dedupe returns the identities. Add to them only with Add.
func (l *State) Dedupe() *dedupe.Table { return l.dedupe }

// Ownership returns the committed leases and zones.
func (l *State) Ownership() *lease.Table { return l.ownership }

// Clashes counts the identities that were acknowledged with two contents.
func (l *State) Clashes() uint64 { return l.clashes }

// LastClash describes the latest clash.
func (l *State) LastClash() string { return l.lastClash }

// Holdings returns what each client holds of each store.
func (l *State) Holdings() *Holdings { return &l.holdings }

// Archive returns the caps and policies that have left the register.
func (l *State) Archive() *register.Archive { return &l.archive }

// Survey returns the sample of cells and drivers. A follower's has only the cells that were ever seen.
func (l *State) Survey() *budget.Survey { return l.survey }

// Makers returns the last record of who has made the cells in memory, or nil.
func (l *State) Makers() *shardpb.Makers { return l.makers }

// LevelUse returns what the ranges held when the twin's log fell behind. It is nil or empty if the log is level, or nothing was measured.
func (l *State) LevelUse() *shardpb.LevelUse { return l.levelUse }

// TwinIdentityBytes returns the limit of the twin's dedupe table, or zero if that was never heard.
func (l *State) TwinIdentityBytes() int64 { return l.twinIdentityBytes }

// Released returns how far the twin lets a replica that is short of disk trim, as the last entry says.
func (l *State) Released() event.Millis { return l.released }

// LastAmended returns the commit time of the last change to the register since the snapshot.
func (l *State) LastAmended() event.Millis { return l.lastAmended }

// Pricing reports whether the last entry lets the region publish.
func (l *State) Pricing() bool { return l.pricing }

// Leap returns the unconfirmed leap of commit time that the last entry carries, or nil.
func (l *State) Leap() *leasepb.Leap { return l.leap }

// Disputes reports whether a span is nearer to what a commit time would be without a leap than to that time itself.
func Disputes(s *event.Span, leap *leasepb.Leap, commit event.Millis) bool {
	return s.Latest <= commit-event.Millis(leap.ByMs/2)
}

// DisputedAt returns the commit time of the last entry, of those that this process has applied, whose events disputed its leap.
func (l *State) DisputedAt() event.Millis { return l.disputedAt }

// Accepted counts this region's events that this process has applied.
func (l *State) Accepted() uint64 { return l.accepted }

// Merged counts the twin's events that this process has applied.
func (l *State) Merged() uint64 { return l.merged }

// Takeover returns the term of the last operator's takeover that this process has applied.
func (l *State) Takeover() zone.Term { return l.takeover }

// TakeLeap returns the longest step between two entries since the last call, leaving out those that some uptime has seen pass.
func (l *Ledger) TakeLeap() event.Millis {
	leapt := l.leapt
	l.leapt = 0
	return leapt
}

// TakeYoungest returns the latest time of the events that were added since the last call, or zero.
func (l *Ledger) TakeYoungest() event.Millis {
	youngest := l.youngest
	l.youngest = 0
	return youngest
}

// TakeBack forgets the identities of the entries that a deposed leader had in flight.
func (l *Ledger) TakeBack() {
	l.dedupe.TakeBack(max(l.closed, l.seeded))
}

// Apply implements quorum.State.
func (l *Ledger) Apply(c quorum.Committed) error {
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
		_, err = l.Enter(c, e)
	}
	return err
}

// remember adds spans to the dedupe table.
func (l *Ledger) remember(spans []byte, accepted event.Region, stamp event.Millis) error {
	return EachSpan(spans, func(s *event.Span) error {
		l.Add(dedupe.KeyOf(s.Source, s.FirstSeq), s, accepted, stamp)
		return nil
	})
}

// Add enters a span's identities, with the region that accepted it and its commit time here.
func (l *State) Add(key dedupe.Key, s *event.Span, accepted event.Region, stamp event.Millis) {
	l.dedupe.Add(key, dedupe.RecordOf(s, accepted, stamp))
	if IsReservation(s) { // which counts nothing, and is dated by no sender
		return
	}
	l.youngest = max(l.youngest, s.Latest)
	if accepted != l.region {
		l.merged += uint64(s.Count)
	} else if s.Latest < Oldest(l.cluster, stamp) {
		l.overdueAt = stamp
	}
}

// Enter applies all of an entry but its identities and charges, which a leader has applied as it proposed.
// It returns the lease sessions that are due a grant.
func (l *Ledger) Enter(c quorum.Committed, e *shardpb.Entry) (notify []uint64, err error) {
	if l.closed != 0 && (e.Leap != nil || e.LeapTrusted) {
		l.leapt = max(l.leapt, event.Millis(e.Closed)-l.closed)
	}
	if e.Register != nil { // one with no commit time goes with the next
		l.lastAmended = max(event.Millis(e.Closed), l.closed+1)
	}
	over := l.StartsOver(e)
	l.advance(e)
	if over {
		l.forgetEvents()
	}
	l.archive.Apply(e.Archive)
	l.pricing = e.Pricing
	l.released = event.Millis(e.Released)
	l.twinIdentityBytes = cmp.Or(e.TwinIdentityBytes, l.twinIdentityBytes)
	l.makers = cmp.Or(e.Makers, l.makers)
	l.levelUse = cmp.Or(e.LevelUse, l.levelUse)
	if err := EachSpan(e.Accepted, func(s *event.Span) error {
		if !IsReservation(s) {
			l.accepted += uint64(s.Count)
			if e.Leap != nil && Disputes(s, e.Leap, l.closed) {
				l.disputedAt = l.closed
			}
		}
		return nil
	}); err != nil {
		impossible.Report("the events of an entry", err)
	}
	if e.Seed != nil {
		l.clashes = e.Seed.Clashes
		l.lastClash = e.Seed.LastClash
		l.archive.Add(e.Seed.Archived)
	}
	if e.Clashes > 0 {
		l.clashes += e.Clashes
		l.lastClash = e.LastClash
	}
	for _, step := range e.Steps {
		if !lease.IsReturned(step) {
			l.ownership.Advance(step)
		}
	}
	if e.Ownership != nil {
		notify = l.ownership.Apply(e.Ownership, c.Seen)
		if e.Ownership.TakeOver {
			l.takeover = l.ownership.TopZoneTerm()
		}
	}
	if e.Closed != 0 {
		l.leap = e.Leap
		l.history.add(c, &l.frontier, e)
		if l.OnEntry != nil {
			l.OnEntry(e)
		}
	}
	if l.forgetIdentities(); e.Seed == nil {
		return notify, nil
	}
	return notify, l.loadIdentities(e.Seed.Records, e.Seed.Spent, event.Millis(e.Seed.Through))
}

// forgetEvents leaves no identities, and no history before the frontier.
func (l *Ledger) forgetEvents() {
	l.dedupe = dedupe.NewTable()
	l.dedupe.Shelve(l.shelf)
	if l.dedupeBlock > 0 {
		l.dedupe.SealAt(l.dedupeBlock)
	}
	l.holdings = Holdings{}
	l.overdueAt = 0
	l.survey = budget.NewSurvey(0, l.cluster.PingLife, l.cluster.MaxAhead)
	l.history.reset(&l.frontier)
}
