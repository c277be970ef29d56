// Package dedupe remembers which (source, seq) a shard has stored, and enough
// about their content to notice an identity being reused.
package dedupe

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Key names one page of one source. It is a cryptographic hash, so that one
// sender can't pick a name that lands on another's identities.
type Key [16]byte

// KeyOf returns the key of the page that holds (source, seq).
func KeyOf(source string, seq uint64) Key {
	var buf [8 + event.MaxSourceBytes]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buf[:0], seq>>event.PageBits), source...))
	return Key(sum[:])
}

// Record describes one stored span.
type Record struct {
	First, Last      uint16 // places in the page, both included
	Digest           uint32
	Earliest, Latest event.Millis
	Stamp            event.Millis // commit time of our entry that holds it
	Region           event.Region // that accepted it
	// Digests has digestBytes for each event, if the span asked for that and they are not apart: see Table.Resolve.
	Digests string

	apart bool
	at    uint32 // in the annex
	annex *annex
}

const digestBytes = 4

// RecordOf describes a span.
func RecordOf(s *event.Span, accepted event.Region, stamp event.Millis) Record {
	first := uint16(s.FirstSeq)
	return Record{First: first, Last: first + uint16(s.Count-1), Digest: s.Digest, Earliest: s.Earliest, Latest: s.Latest, Stamp: stamp, Region: accepted, Digests: digestsOf(s)}
}

var scratchEvents = sync.Pool{New: func() any { return new([]event.Event) }}

// DigestsCost returns the bytes of a span's digests. A single event needs none but its record's.
func DigestsCost(s *event.Span) int {
	if !s.DigestEach || s.Count == 1 {
		return 0
	}
	return digestBytes * s.Count
}

func digestsOf(s *event.Span) string {
	if DigestsCost(s) == 0 {
		return ""
	}
	scratch := scratchEvents.Get().(*[]event.Event)
	defer scratchEvents.Put(scratch)
	events, err := event.DecodeBlock((*scratch)[:0], s.Block)
	*scratch = events
	if err != nil || len(events) != s.Count {
		panic("dedupe: a span's block was not checked")
	}
	digests := make([]byte, 0, DigestsCost(s))
	for i := range events {
		digests = appendDigest(digests, s.FirstSeq, events, i)
	}
	return string(digests)
}

func appendDigest(buf []byte, firstSeq uint64, events []event.Event, i int) []byte {
	return binary.LittleEndian.AppendUint32(buf, event.Summarize(firstSeq+uint64(i), events[i:i+1]).Digest)
}

func (r Record) overlaps(first, last uint16) bool { return r.First <= last && first <= r.Last }

// blockRecords is enough that a busy page's key is a small part of its run.
const blockRecords = 8192

// blockDigestBytes keeps a block of long spans small enough to seal in a step.
const blockDigestBytes = 1 << 20

// sealPeriod of commit time ends a block with an annex. So replicas that began at different entries
// soon cut the same blocks, and one that is sent a snapshot has most of its files already.
const sealPeriod event.Millis = 1 << 16

// Table holds the newest records as they are, in a draft. A full draft is
// sealed into a block, which never changes and is also the stored form.
//
// Every batch is remembered for an hour, so the blocks are what grows: they take
// 10 bytes a record, hold no pointers for the collector to follow, and are only
// copied for a snapshot. Records of one page may overlap, when both regions
// accepted the same seqs.
type Table struct {
	draft    draft
	archive  archive
	spared   archive // blocks that have expired from that, and are kept all the same
	spent    Spent
	stamp    event.Millis
	sealAt   int
	crowded  directories
	work     int
	slotsEnd uint64 // no reservation that was ever added is of this slot or a later one

	shelf      *Shelf
	leastApart int
	unsaved    []*block // with an annex that may be in memory
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{sealAt: blockRecords, leastApart: leastApartBytes}
}

// SealAt makes blocks of that many records from now on, for a simulation that would never fill one.
func (t *Table) SealAt(records int) {
	t.sealAt, t.leastApart = records, 1+leastApartBytes*records/blockRecords
}

// What a page takes in the archive's index, and in each block that has a run of it; and a record in a block.
const headBytes, runBytes, recordBytes = 44, 37, 10

// Bytes returns about how much memory the table holds. It leaves out the draft's digests, which no client
// is charged for: they are a buffer of blockDigestBytes on the way to the disk, and must not cost a small node its budget.
func (t *Table) Bytes() int {
	const draftPageBytes, draftRecordBytes = 64, 72
	return t.archive.bytes + t.spared.bytes + (t.archive.pages+t.spared.pages)*headBytes + len(t.draft.pages)*draftPageBytes + len(t.draft.records)*draftRecordBytes + t.heldBytes()
}

// Cost returns about how many bytes a page's next record will add, once it is sealed.
func (t *Table) Cost(key Key) int {
	if t.draft.page(key) != nil {
		return recordBytes
	}
	if t.archive.head(key).block != 0 {
		return recordBytes + runBytes
	}
	return recordBytes + runBytes + headBytes
}

// Add appends a record. Stamps may not go back.
func (t *Table) Add(key Key, r Record) {
	if len(t.draft.records) >= t.sealAt || t.draft.digests >= blockDigestBytes || t.keepsApart(t.draft.digests) && r.Stamp/sealPeriod != t.stamp/sealPeriod {
		t.seal()
	}
	t.draft.add(key, r)
	t.crowded.add(key, r)
	t.stamp = r.Stamp
	t.slotsEnd = max(t.slotsEnd, r.slotAfter())
}

func (t *Table) keepsApart(digestBytes int) bool {
	return t.shelf != nil && digestBytes >= t.leastApart
}

func (t *Table) seal() {
	if len(t.draft.records) > 0 {
		apart := t.keepsApart(t.draft.digests)
		t.push(t.draft.sealed(apart))
		for key := range t.crowded.pages {
			if apart && t.draft.page(key) != nil { // or its directory would keep the digests in memory
				t.crowded.drop(key)
			}
		}
		t.draft.clear()
	}
}

// Overlaps returns the records that share a seq with a span of that page. It is quickest if a page's spans come together.
func (t *Table) Overlaps(key Key, s *event.Span) (found []Record) {
	first, last := uint16(s.FirstSeq), uint16(s.FirstSeq)+uint16(s.Count-1)
	if d := t.crowded.pages[key]; d != nil {
		found, work := d.overlaps(first, last)
		t.work += work
		return found
	}
	work := t.search(key, first, last, func(r Record) {
		if r.overlaps(first, last) {
			found = append(found, r)
		}
	})
	t.work += work
	if work > longSearch && t.crowded.paidFor(key, work, t.recordsOf(key)) {
		t.crowded.open(key)
		t.work += listingCost * t.search(key, 0, 1<<event.PageBits-1, func(r Record) { t.crowded.add(key, r) })
	}
	return found
}

func (t *Table) recordsOf(key Key) int {
	records := int(t.archive.head(key).records)
	if p := t.draft.page(key); p != nil {
		records += int(p.records)
	}
	return records
}

// Work returns what all calls of Overlaps have cost so far, in records read. One call reads a page a few times at most.
func (t *Table) Work() int { return t.work }

// search passes fn at least those of a page's records that reach into [first, last], and returns its work.
func (t *Table) search(key Key, first, last uint16, fn func(Record)) (work int) {
	work = t.spared.search(key, first, last, fn) + t.archive.search(key, first, last, fn)
	if p := t.draft.page(key); p != nil && first <= p.top {
		for r := range t.draft.recordsOf(p) {
			fn(*r)
		}
		work += int(p.records)
	}
	return work
}

// TakeBack removes the records with a stamp after keep, as a deposed leader must.
func (t *Table) TakeBack(keep event.Millis) {
	if t.stamp <= keep {
		return
	}
	t.stamp, t.crowded = keep, directories{}
	t.draft = t.draft.through(keep)
	for t.archive.passes(keep) { // then nothing after that block was kept
		popped := t.archive.pop()
		t.draft.addBlock(popped, 0, keep)
		t.unsaved = slices.DeleteFunc(t.unsaved, func(b *block) bool { return b == popped })
	}
}

// Stretch is some event times, both ends included.
type Stretch struct{ From, Through event.Millis }

// Forget drops records whose events all happened before horizon, a block at a time, and leaves their outline: see Spent.
// Those that reach into a stretch to spare stay, until it is called with none.
func (t *Table) Forget(horizon event.Millis, spare ...Stretch) {
	if len(spare) == 0 && len(t.spared.blocks) > 0 {
		t.spared, t.crowded = archive{}, directories{}
	}
	for _, b := range t.archive.forget(horizon, t.crowded.drop) {
		t.spent.add(b)
		t.keepSpared(b, spare)
		if len(spare) == 0 {
			t.unsaved = slices.DeleteFunc(t.unsaved, func(unsaved *block) bool { return unsaved == b })
		}
	}
	if len(t.archive.blocks) == 0 && len(t.draft.records) > 0 && t.draft.latest < horizon {
		b := t.draft.block()
		t.spent.add(b)
		t.keepSpared(b, spare)
		t.draft.clear()
		t.crowded = directories{}
	}
}

func (t *Table) keepSpared(b *block, spare []Stretch) {
	if slices.ContainsFunc(spare, func(s Stretch) bool { return b.earliest <= s.Through && s.From <= b.latest }) {
		own := *b
		own.runs = slices.Clone(b.runs) // which push changes, and a View may be reading
		t.spared.push(&own)
	}
}
