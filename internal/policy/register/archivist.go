package register

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// From this size of the Archive on, only policies of up to smallPolicyBytes are taken.
	fullArchiveBytes, smallPolicyBytes = 64 << 20, 4 << 10

	// A page has at most so many bytes of heads, and bodies that take so many once parsed.
	maxPageHeadBytes, maxPageParsedBytes = 4 << 20, 8 << 20
	// The twin is asked for so many missing records at a time.
	maxWanted = 1024
)

// need is how much a record is needed, the least first.
type need int

const (
	unnamed need = iota
	namedInHistory
	namedByPresentPrice
)

// census is the ranges' answers to one question.
type census struct {
	id         uint64
	needs      map[name]need
	watermarks []event.Millis // by range, the latest of any replica's; zero if none has answered
}

func (c *census) needOf(record *pb.Archived) (most need) {
	for _, n := range namesOf(record) {
		most = max(most, c.needs[n])
	}
	return most
}

// Archivist is how a log's leader decides what the Archive keeps. Its state may be lost at any time, which only delays dropping.
//
// A record is dropped once the twin has seen it replaced, and no census has named it while both regions' prices have gone on for a grace.
// So nothing is dropped for time that passes in a cut or an outage.
type Archivist struct {
	archive *Archive
	cluster *rule.Cluster
	change  *pb.ArchiveChange // for the next entry

	open, last   census                // last has an answer for every range, unless it is zero
	unnamedSince map[name]event.Millis // as of last
}

// NewArchivist returns an Archivist that has yet to take a census.
func NewArchivist(archive *Archive, cluster *rule.Cluster) *Archivist {
	return &Archivist{archive: archive, cluster: cluster}
}

// Bytes returns the size of the Archive.
func (a *Archivist) Bytes() int { return a.archive.bytes }

// Keep archives whatever a Register dropped, or never took of some incoming records, in becoming another at a commit time.
func (a *Archivist) Keep(before *Register, incoming *pb.Records, after *Register, at event.Millis) {
	if before == after && incoming == nil {
		return
	}
	before, after = before.orEmpty(), after.orEmpty()
	for _, p := range slices.Concat(before.policies, incoming.GetPolicies()) {
		if after.PolicyAt(p.Version) == nil && a.archive.byName[name{number: p.Version}] == nil {
			a.Add(packPolicy(p, at))
		}
	}
	for _, c := range slices.Concat(before.caps, incoming.GetCaps()) {
		if forgets(after.horizon, c.Id, c.CommitMs) {
			a.Add(packCap(c, at))
		}
	}
}

// Add has the next entry archive some records.
func (a *Archivist) Add(records ...*pb.Archived) {
	for _, record := range records {
		a.change = cmp.Or(a.change, new(pb.ArchiveChange))
		a.change.Added = append(a.change.Added, record)
		delete(a.unnamedSince, nameOf(record))
	}
}

// TakeChange returns what the next entry must hold, or nil.
func (a *Archivist) TakeChange() *pb.ArchiveChange {
	change := a.change
	a.change = nil
	return change
}

// BeginCensus returns the question for every node that has ranges.
func (a *Archivist) BeginCensus(id uint64) *pb.Census {
	a.open = census{id: id, needs: map[name]need{}, watermarks: make([]event.Millis, a.cluster.Ranges)}
	return &pb.Census{Id: id}
}

// Count takes a node's answer.
func (a *Archivist) Count(answer *pb.CensusReturn) {
	c := &a.open
	if c.needs == nil || answer.Id != c.id {
		return
	}
	for id := range c.watermarks {
		c.watermarks[id] = max(c.watermarks[id], event.Millis(answer.Watermarks[uint32(id)]))
	}
	for _, n := range decodeNames(answer.Past) {
		c.needs[n] = max(c.needs[n], namedInHistory)
	}
	for _, n := range decodeNames(answer.Present) {
		c.needs[n] = namedByPresentPrice
	}
}

// Sweep ends the census, and has the next entry drop what is no longer needed. now is the later of the two logs' commit times,
// and twinSaw how far the twin has merged this one.
func (a *Archivist) Sweep(now, twinSaw event.Millis) {
	dropped := map[name]bool{}
	if a.open.needs != nil && !slices.Contains(a.open.watermarks, 0) {
		a.last = a.open
		a.noteUnnamed(now, twinSaw)
		due := slices.Min(a.last.watermarks) - a.grace()
		for n, since := range a.unnamedSince {
			dropped[n] = since <= due
		}
	}
	a.open = census{}

	names := decodeNames(a.change.GetDropped())
	for _, record := range a.archive.records {
		if dropped[nameOf(record)] {
			names = append(names, nameOf(record))
		}
	}
	if names != nil {
		a.change = &pb.ArchiveChange{Dropped: encodeNames(distinctBy(names, func(n name) name { return n })), Added: a.change.GetAdded()}
	}
}

// noteUnnamed counts a record as named until the twin has merged the entry that archived it, since the twin may still price by it.
func (a *Archivist) noteUnnamed(now, twinSaw event.Millis) {
	needed := func(record *pb.Archived) bool {
		return a.last.needOf(record) != unnamed || event.Millis(record.ArchivedMs) > twinSaw
	}
	since := map[name]event.Millis{}
	for n, records := range a.archive.byName {
		if !slices.ContainsFunc(records, needed) {
			since[n] = cmp.Or(a.unnamedSince[n], now)
		}
	}
	a.unnamedSince = since
}

// Follow takes the cluster's settings once they may have changed.
func (a *Archivist) Follow(cluster *rule.Cluster) { a.cluster = cluster }

// grace outlasts any price that is on its way. It should also outlast those in the copies of a range that the census misses, such
// as the twin's: each copy expires its history on its own, an eighth at a time. That part is given up rather than refuse a policy.
func (a *Archivist) grace() event.Millis {
	if a.archive.bytes > fullArchiveBytes*3/4 {
		return timing.Replaying
	}
	return event.Millis((a.cluster.PriceHistory/2 + 2*timing.Checkpoint) / time.Millisecond)
}

// byNeed sorts the records by their need, and then the oldest first.
func (a *Archivist) byNeed() [][]*pb.Archived {
	sorted := make([][]*pb.Archived, namedByPresentPrice+1)
	for _, record := range a.archive.records {
		n := max(a.last.needOf(record), a.open.needOf(record))
		sorted[n] = append(sorted[n], record)
	}
	return sorted
}

// Missing returns what the last census named and neither the Archive nor the Register has, or nil.
// A log that was restored from a backup may have lost such records, and been given their prices back.
func (a *Archivist) Missing(r *Register) *pb.Names {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(a.last.needs)), func(n name) bool {
		return a.archive.byName[n] != nil || n.isCap && r.capByID(CapID(n.number)) != nil || !n.isCap && r.PolicyAt(n.number) != nil
	})
	slices.SortFunc(names, func(x, y name) int { return cmp.Compare(y.number, x.number) })
	return encodeNames(names[:min(len(names), maxWanted)])
}

// Search answers a query. A listing that doesn't fit gives the most needed records, and bodies, first.
func (a *Archivist) Search(q *pb.ArchiveQuery) *pb.ArchivePage {
	records := a.archive.byName[name{q.Caps, q.Name}]
	if q.Name == 0 {
		sorted := a.byNeed()
		slices.Reverse(sorted)
		records = slices.DeleteFunc(slices.Concat(sorted...), func(record *pb.Archived) bool { return (record.GetCap() != nil) != q.Caps })
	}
	page, heads, parsed := new(pb.ArchivePage), 0, 0
	for _, record := range records {
		abridged := &pb.Archived{Head: record.Head, ParsedBytes: record.ParsedBytes}
		if heads += proto.Size(abridged); heads > maxPageHeadBytes {
			page.Truncated = true
			break
		}
		if parsed > 0 && parsed+int(record.ParsedBytes) > maxPageParsedBytes {
			record = abridged
		} else {
			parsed += int(record.ParsedBytes)
		}
		page.Records = append(page.Records, record)
	}
	return page
}
