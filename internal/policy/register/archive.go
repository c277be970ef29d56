package register

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// recordOverhead is about how much memory an archived record takes beside its encoded bytes.
const recordOverhead = 512

// Archive holds, compressed, the policies and caps that have left the Register, for as long as a kept price may name them.
//
// Like the Register, the Archive is replicated state of log shard 0, and only committed entries change it. But no other node
// has a copy, and it is no CRDT: both regions see every record and every price, so each keeps its own.
// The zero Archive is empty. The messages in an Archive are never changed.
type Archive struct {
	records []*pb.Archived          // in the order of their adding
	byName  map[name][]*pb.Archived // the same records, under each of their names
	bytes   int                     // the sum of their weights
}

func weigh(record *pb.Archived) int { return proto.Size(record) + recordOverhead }

// Records returns everything.
func (a *Archive) Records() []*pb.Archived { return slices.Clone(a.records) }

// Apply makes an entry's change, if it has one.
func (a *Archive) Apply(change *pb.ArchiveChange) {
	var dropped []*pb.Archived
	for _, n := range decodeNames(change.GetDropped()) {
		for _, record := range a.byName[n] {
			if nameOf(record) == n {
				dropped = append(dropped, record)
			}
		}
	}
	a.remove(dropped)
	a.Add(change.GetAdded())
}

// Add takes the records that are new. A cap that has been lifted replaces a copy from before that.
func (a *Archive) Add(records []*pb.Archived) {
	if a.byName == nil {
		a.byName = map[name][]*pb.Archived{}
	}
	var outdated []*pb.Archived
	for _, record := range records {
		copies := slices.DeleteFunc(slices.Clone(a.byName[nameOf(record)]), func(old *pb.Archived) bool { return committedAt(old) != committedAt(record) })
		if len(copies) > 0 && (!isLifted(record) || slices.ContainsFunc(copies, isLifted)) {
			continue
		}
		outdated = append(outdated, copies...)
		record = proto.CloneOf(record) // the body may point into an entry, and would keep all of that in memory
		a.records = append(a.records, record)
		a.bytes += weigh(record)
		for _, n := range namesOf(record) {
			a.byName[n] = append(a.byName[n], record)
		}
	}
	a.remove(outdated)
}

func isLifted(record *pb.Archived) bool { return record.GetCap().GetLiftedMs() != 0 }

func (a *Archive) remove(records []*pb.Archived) {
	if len(records) == 0 {
		return
	}
	gone := map[*pb.Archived]bool{}
	isGone := func(record *pb.Archived) bool { return gone[record] }
	for _, record := range distinctBy(records, func(record *pb.Archived) *pb.Archived { return record }) {
		gone[record] = true
		a.bytes -= weigh(record)
		for _, n := range namesOf(record) {
			if a.byName[n] = slices.DeleteFunc(a.byName[n], isGone); len(a.byName[n]) == 0 {
				delete(a.byName, n)
			}
		}
	}
	if a.records = slices.DeleteFunc(a.records, isGone); (len(a.records) == 0) != (a.bytes == 0) {
		panic("register: the archive has miscounted its bytes")
	}
}

// Find returns the records with those names, as far as about so many bytes go.
func (a *Archive) Find(names *pb.Names, bytes int) (found []*pb.Archived) {
	for _, n := range decodeNames(names) {
		for _, record := range a.byName[n] {
			if found = append(found, record); weigh(record) >= bytes {
				return found
			}
			bytes -= weigh(record)
		}
	}
	return found
}

// Between returns the records with commit times in (after, through], the earliest first.
func (a *Archive) Between(after, through event.Millis) []*pb.Archived {
	records := slices.DeleteFunc(a.Records(), func(record *pb.Archived) bool { return committedAt(record) <= after || committedAt(record) > through })
	slices.SortStableFunc(records, func(x, y *pb.Archived) int { return cmp.Compare(committedAt(x), committedAt(y)) })
	return records
}

// PageEnd returns the commit time, at most through, up to which the records from after on take about so many bytes.
func (a *Archive) PageEnd(after, through event.Millis, bytes int) event.Millis {
	for _, record := range a.Between(after, through) {
		if bytes -= weigh(record); bytes <= 0 {
			return committedAt(record)
		}
	}
	return through
}
