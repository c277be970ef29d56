// Package audit holds what simulated clients sent and got against docs/guarantees.md.
// It recounts from a plain list of events, and shares no logic with the system.
package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/excuses"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

const never = time.Duration(math.MaxInt64)

// Ledger records every send, acknowledgement and read of the aggregates.
type Ledger struct {
	// Excuses counts the acknowledgements that Check let a read lack.
	Excuses excuses.Tally
	// Signals are those that have been declared.
	Signals event.Signals

	byCell map[event.Cell][]*Fact
	reads  []Read
	// shown is the highest watermark for each region that its twin has given out.
	shown [2]event.Millis
	// firstSeen is when a read first listed a gap with that end.
	firstSeen map[gapEnd]time.Duration
}

// clocksWithin is how far from the true time a right clock can be.
const clocksWithin = 250

type gapEnd struct {
	region  string
	through int64
}

// Fact is one event, however often it is sent.
type Fact struct {
	event.Event
	sends []*Send
}

// Commit returns the commit time of its first acknowledged send, or zero if there is none.
func (f *Fact) Commit() event.Millis {
	for _, s := range f.sends {
		if s.commit != 0 {
			return s.commit
		}
	}
	return 0
}

// Send is one attempt to store some facts.
type Send struct {
	region  event.Region
	log     event.Shard
	at      time.Duration
	refused bool
	commit  event.Millis  // zero unless acknowledged
	voidAt  time.Duration // when the region that acknowledged it was lost, before its twin had it
	// unnoticed says that no log can know of that loss. Otherwise a read that lacks the facts must declare a gap.
	unnoticed bool
	// ahead says that wrong clocks gave the commit time. Only then may it lie past the end of an open-ended gap.
	ahead bool
	// duplicateAt is when the region said that it had all the facts already, or 0. It ships none of those to its twin.
	duplicateAt time.Duration
	lostAt      time.Duration // like voidAt, even if the twin's watermark had passed it
}

// Read is one answer.
type Read struct {
	Node   string
	Region event.Region
	At     time.Duration
	Cell   event.Cell
	End    event.Second
	replica.Reading

	forgotten *loss // see LoseFutureWatermarks
}

// loss is the end of one life of a region.
type loss struct {
	at    time.Duration
	heard event.Millis // its twin had given out its watermark up to here
}

// NewLedger returns an empty ledger.
func NewLedger() *Ledger {
	return &Ledger{Excuses: excuses.Tally{}, byCell: map[event.Cell][]*Fact{}, firstSeen: map[gapEnd]time.Duration{}}
}

// Add records an event that is yet to be sent.
func (l *Ledger) Add(e event.Event) *Fact {
	f := &Fact{Event: e}
	l.byCell[e.Cell] = append(l.byCell[e.Cell], f)
	return f
}

// Send records an attempt. Until it is answered, the facts may or may not count.
func (l *Ledger) Send(facts []*Fact, to event.Region, log event.Shard, at time.Duration) *Send {
	s := &Send{region: to, log: log, at: at, voidAt: never, lostAt: never}
	for _, f := range facts {
		f.sends = append(f.sends, s)
	}
	return s
}

// Ack records that the facts must count from that commit time on. now is the true time.
func (s *Send) Ack(commit, now event.Millis) {
	s.commit = commit
	s.ahead = commit > now+clocksWithin
}

// FoundDuplicates records that the acknowledgement accepted nothing.
func (s *Send) FoundDuplicates(at time.Duration) { s.duplicateAt = at }

// Refuse records a promise that this attempt stored nothing.
func (s *Send) Refuse() { s.refused = true }

// LoseRegion releases a region that is gone for good from the acknowledgements
// that its twin can't be shown to have heard of.
func (l *Ledger) LoseRegion(r event.Region, at time.Duration) { l.LoseAfter(r, 0, at) }

// LoseAfter is LoseRegion for one that keeps its logs up to a commit time.
func (l *Ledger) LoseAfter(r event.Region, kept event.Millis, at time.Duration) {
	l.eachSend(func(s *Send) {
		if s.region == r && s.commit > max(kept, l.shown[r]) {
			s.voidAt = min(s.voidAt, at)
		}
		if s.region == r && s.commit > kept {
			s.lostAt = min(s.lostAt, at)
		}
	})
}

// PutBack is LoseRegion for one whose disks are all replaced by old copies. Unless a log's twin
// has heard of something later, that looks like a power cut, so the log need declare no gap.
func (l *Ledger) PutBack(r event.Region, at time.Duration, noticed func(event.Shard) bool) {
	l.LoseRegion(r, at)
	l.eachSend(func(s *Send) { s.unnoticed = s.unnoticed || s.region == r && s.voidAt == at && !noticed(s.log) })
}

// BackUp notes what a backup of a region is bound to hold, if taken now. The function that
// it returns releases both regions from every other acknowledgement, as that backup is restored.
func (l *Ledger) BackUp(r event.Region) (restore func(at time.Duration)) {
	held := map[*Send]bool{}
	l.eachSend(func(s *Send) { held[s] = s.commit != 0 && (s.region == r || s.commit <= l.shown[s.region]) })
	return func(at time.Duration) {
		l.eachSend(func(s *Send) {
			if !held[s] {
				s.voidAt = min(s.voidAt, at)
			}
		})
	}
}

// LoseFutureWatermarks releases a lost region's next life from the watermarks that
// wrong clocks had carried beyond now, the true time. If the twin never heard of
// one, only the time of day keeps that life from committing behind it.
// Readers are told to discard such a watermark, and Check wants that: see renamed.
func (l *Ledger) LoseFutureWatermarks(r event.Region, at time.Duration, now event.Millis) {
	for i := range l.reads {
		if read := &l.reads[i]; read.Region == r && read.forgotten == nil && read.Watermarks[r] > now+clocksWithin {
			read.forgotten = &loss{at, l.shown[r]}
		}
	}
}

// Crossed returns the highest watermark for a region that its twin has given out.
func (l *Ledger) Crossed(r event.Region) event.Millis { return l.shown[r] }

// LastCommits returns each region's latest acknowledgement that still binds it.
func (l *Ledger) LastCommits() (last replica.Watermarks) {
	l.eachSend(func(s *Send) {
		if s.voidAt == never {
			last[s.region] = max(last[s.region], s.commit)
		}
	})
	return last
}

func (l *Ledger) eachSend(visit func(*Send)) {
	for _, facts := range l.byCell {
		for _, f := range facts {
			for _, s := range f.sends {
				visit(s)
			}
		}
	}
}

// Saw records a read.
func (l *Ledger) Saw(r Read) {
	twin := r.Region.Twin()
	l.reads, l.shown[twin] = append(l.reads, r), max(l.shown[twin], r.Watermarks[twin])
	for _, gap := range r.Gaps {
		if end := (gapEnd{gap.Region, gap.ThroughMs}); l.firstSeen[end] == 0 {
			l.firstSeen[end] = r.At
		}
	}
}

// Check judges every read, and returns how many of them had only one right
// answer. It comes last because a watermark also answers for acknowledgements
// that were given after the read.
func (l *Ledger) Check() (reads, exact int, err error) {
	for i := range l.reads {
		r := &l.reads[i]
		if !l.renamed(r) {
			return len(l.reads), exact, fmt.Errorf("same life: at %.4f s, %s gave watermarks %v under a name that the next life uses too", r.At.Seconds(), r.Node, r.Watermarks)
		}
		least, most, measurements := l.bounds(r)
		if least.totals == most.totals {
			exact++
		}
		if err := cmp.Or(within(r.Reading.Reading, least, most), l.checkSignals(r, measurements)); err != nil {
			return len(l.reads), exact, fmt.Errorf("at %.4f s, %s read %v ending %d with watermarks %v and gaps %v: %w",
				r.At.Seconds(), r.Node, r.Cell, r.End, r.Watermarks, r.Gaps, err)
		}
	}
	return len(l.reads), exact, nil
}

// renamed is false if r's watermark was forgotten, and its region then answered under the same life.
func (l *Ledger) renamed(r *Read) bool {
	return r.forgotten == nil || !slices.ContainsFunc(l.reads, func(later Read) bool {
		return later.Region == r.Region && later.At > r.forgotten.at && later.Lives[r.Region] == r.Lives[r.Region]
	})
}

// bounds recounts the facts that r must hold, and those that it may. It lists signals' facts apart.
func (l *Ledger) bounds(r *Read) (least, most *recount, measurements []measurement) {
	least, most = &recount{end: r.End}, &recount{end: r.End}
	for _, f := range l.byCell[r.Cell] {
		var owed bool
		var offered [2]bool
		for _, s := range f.sends {
			offered[s.region] = offered[s.region] || s.at <= r.At && !s.refused
			owed = owed || s.commit != 0 && s.commit <= r.Watermarks[s.region] && !l.excuses(r, f, s) && !l.Excuses.Grant("watermark_of_lost_region", r.unknownTo(s))
		}
		if f.Kind.Signal() != 0 && (owed || offered != [2]bool{}) {
			measurements = append(measurements, measurement{f.Event, owed, offered})
			continue
		}
		both := offered[event.East] && offered[event.West]
		if owed {
			least.add(f.Event, [2]bool{offered[event.East] && !both, offered[event.West] && !both}, false)
		}
		if offered != [2]bool{} {
			most.add(f.Event, offered, both)
		}
	}
	return least, most, measurements
}

// excuses reports whether s had been given up by the time of r, and r says so.
func (l *Ledger) excuses(r *Read, f *Fact, s *Send) bool {
	if r.At >= s.voidAt {
		return l.Excuses.Grant("undeclared_loss", s.unnoticed) || l.Excuses.Grant("declared_gap", l.inGap(r, s))
	}
	// A region that has lost a duplicate of its twin's event owes it again as soon as it has merged the twin that far.
	unmerged := r.Region == s.region && r.Watermarks[s.region.Twin()] < s.commit+2*clocksWithin
	toTwin := func(other *Send) bool { return other.region != s.region && other.at < s.duplicateAt && !other.refused }
	return r.At >= s.lostAt && unmerged && slices.ContainsFunc(f.sends, toTwin) && l.Excuses.Grant("duplicate_in_gap", l.inGap(r, s))
}

func (l *Ledger) inGap(r *Read, s *Send) bool {
	return slices.ContainsFunc(r.Gaps, func(gap *apiv1.Gap) bool {
		beforeEnd := int64(s.commit) <= gap.ThroughMs || gap.OpenEnded && s.ahead && s.voidAt <= l.firstSeen[gapEnd{gap.Region, gap.ThroughMs}]
		return gap.Region == s.region.String() && gap.AfterMs < int64(s.commit) && beforeEnd
	})
}

// unknownTo reports whether s went to a later life of r's region, which could not know of r's watermark.
func (r *Read) unknownTo(s *Send) bool {
	return r.forgotten != nil && s.region == r.Region && s.at > r.forgotten.at && s.commit > r.forgotten.heard
}

// recount is a window.Reading made the slow way.
type recount struct {
	window.Reading
	totals window.Counts
	end    event.Second
	seen   map[sighting]bool
}

type sighting struct {
	actor  uint64
	kind   event.Kind
	window int
}

func (c *recount) add(e event.Event, regions [2]bool, both bool) {
	countIf := func(yes bool, into *window.Counts) {
		if yes {
			into.ByKind[e.Kind]++
			into.FareCents += uint64(e.FareCents)
		}
	}
	countIf(true, &c.totals)
	countIf(regions[event.East], &c.Shards.ByRegion[event.East])
	countIf(regions[event.West], &c.Shards.ByRegion[event.West])
	countIf(both, &c.Shards.Both)
	for i, length := range window.Lengths {
		if e.Time < (c.end-length).Millis() || e.Time >= c.end.Millis() {
			continue
		}
		countIf(true, &c.Windows[i].Counts)
		if e.Kind == event.DriverAvailable && c.firstSighting(e, i) {
			c.Windows[i].Drivers++
		} else if e.Kind == event.RideRequest && c.firstSighting(e, i) {
			c.Windows[i].Riders++
		}
	}
}

func (c *recount) firstSighting(e event.Event, window int) bool {
	if c.seen == nil {
		c.seen = map[sighting]bool{}
	}
	before := len(c.seen)
	c.seen[sighting{e.Actor, e.Kind, window}] = true
	return len(c.seen) > before
}

// within returns an error for the first figure that is out of bounds.
func within(got window.Reading, least, most *recount) (err error) {
	figure := func(part, name string, got, least, most uint64) {
		if err == nil && got < least {
			err = fmt.Errorf("lost: %s has %d %s, and at least %d were acknowledged", part, got, name, least)
		} else if err == nil && got > most {
			err = fmt.Errorf("invented: %s has %d %s, and at most %d were sent", part, got, name, most)
		}
	}
	counts := func(part string, got, least, most window.Counts) {
		for kind, name := range [...]string{"available", "busy", "requests", "trips"} {
			figure(part, name, got.ByKind[kind], least.ByKind[kind], most.ByKind[kind])
		}
		figure(part, "cents", got.FareCents, least.FareCents, most.FareCents)
	}
	counts("the total", got.Shards.Totals(), least.totals, most.totals)
	for r, part := range [...]string{"the east shard", "the west shard"} {
		counts(part, got.Shards.ByRegion[r], least.Shards.ByRegion[r], most.Shards.ByRegion[r])
	}
	counts("the shard of both", got.Shards.Both, least.Shards.Both, most.Shards.Both)
	for i, part := range [...]string{"the 60 s window", "the 300 s window", "the 900 s window"} {
		got, least, most := got.Windows[i], least.Windows[i], most.Windows[i]
		counts(part, got.Counts, least.Counts, most.Counts)
		figure(part, "drivers", got.Drivers, least.Drivers, most.Drivers)
		figure(part, "riders", got.Riders, least.Riders, most.Riders)
	}
	return err
}
