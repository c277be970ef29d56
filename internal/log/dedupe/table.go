// Package dedupe remembers which (source, seq) a shard has stored, and enough
// about their content to notice an identity being reused.
package dedupe

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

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
}

// RecordOf describes a span.
func RecordOf(s *event.Span, accepted event.Region, stamp event.Millis) Record {
	first := uint16(s.FirstSeq)
	return Record{first, first + uint16(s.Count-1), s.Digest, s.Earliest, s.Latest, stamp, accepted}
}

// Table is a list of records in log order, each linked to the one before it in
// the same page. It only grows at one end and expires at the other, which makes
// three things cheap: a snapshot is a few slice headers, a deposed leader takes
// back its proposals by popping, and the collector has no pointers to follow.
// Records of one page may overlap, when both regions accepted the same seqs.
type Table struct {
	chunks  []chunk
	dropped uint64 // chunks that have expired
	heads   map[Key]head
	crowded map[Key]*directory
	stamp   event.Millis
}

// ref numbers a record from 1, so that 0 is none.
type ref uint64

type head struct {
	newest ref
	top    uint16 // no record of the page goes past it
}

// NewTable returns an empty table.
func NewTable() *Table { return &Table{heads: map[Key]head{}, crowded: map[Key]*directory{}} }

// Bytes returns about how much memory the table holds.
func (t *Table) Bytes() int {
	const perKey = 64
	return len(t.chunks)*chunkRecords*packedBytes + len(t.heads)*perKey
}

// find returns a record's place, or nil if it has expired.
func (t *Table) find(r ref) (*chunk, int) {
	number := uint64(r-1) / chunkRecords
	if r == 0 || number < t.dropped {
		return nil, 0
	}
	return &t.chunks[number-t.dropped], int(uint64(r-1) % chunkRecords)
}

func (t *Table) ref(chunk, place int) ref {
	return ref((t.dropped+uint64(chunk))*chunkRecords + uint64(place) + 1)
}

// Add appends a record. Stamps may not go back.
func (t *Table) Add(key Key, r Record) {
	if len(t.chunks) == 0 || !t.chunks[len(t.chunks)-1].fits(r) {
		t.chunks = append(t.chunks, newChunk(r))
	}
	c := &t.chunks[len(t.chunks)-1]
	self := t.ref(len(t.chunks)-1, len(c.records))
	h, known := t.heads[key]
	p := c.pack(r)
	if !known || r.First > h.top {
		p.flags |= flagAscending
	}
	before, place := t.find(h.newest)
	if before != nil {
		p.back = uint32(self - h.newest)
	}
	if before == c {
		p.key = c.records[place].key
	} else {
		p.key, c.keys = uint16(len(c.keys)), append(c.keys, key)
	}
	c.records = append(c.records, p)
	c.latest = max(c.latest, r.Latest)
	t.heads[key], t.stamp = head{self, max(h.top, r.Last)}, r.Stamp
	if d := t.crowded[key]; d != nil {
		d.add(self, p)
	}
}

// Overlaps returns the records that share a seq with a span of that page.
func (t *Table) Overlaps(key Key, s *event.Span) []Record {
	first, last := uint16(s.FirstSeq), uint16(s.FirstSeq)+uint16(s.Count-1)
	h, known := t.heads[key]
	if !known || first > h.top {
		return nil
	}
	refs, ok := t.walk(h.newest, first, last)
	if !ok {
		refs = t.directory(key).near(first, last)
	}
	var found []Record
	for _, r := range refs {
		if c, i := t.find(r); c != nil && c.records[i].overlaps(first, last) {
			found = append(found, c.unpack(i))
		}
	}
	return found
}

// maxWalk bounds a search along a page's links. Resends are nearly always
// recent; a page that is searched deeper gets a directory.
const maxWalk = 48

func (t *Table) walk(from ref, first, last uint16) (refs []ref, ok bool) {
	for range maxWalk {
		c, i := t.find(from)
		if c == nil {
			return refs, true
		}
		p := &c.records[i]
		if p.overlaps(first, last) {
			refs = append(refs, from)
		}
		if p.flags&flagAscending != 0 && p.first <= first {
			return refs, true
		}
		from = p.before(from)
	}
	return nil, false
}

// TakeBack removes the records with a stamp after keep.
func (t *Table) TakeBack(keep event.Millis) {
	if t.stamp <= keep {
		return
	}
	t.stamp = keep
	clear(t.crowded)
	for len(t.chunks) > 0 {
		n := len(t.chunks) - 1
		c := &t.chunks[n]
		for i := len(c.records) - 1; i >= 0; i-- {
			if c.unpack(i).Stamp <= keep {
				return
			}
			key, before := c.keys[c.records[i].key], c.records[i].before(t.ref(n, i))
			if older, _ := t.find(before); older == nil {
				delete(t.heads, key)
			} else {
				t.heads[key] = head{before, t.heads[key].top}
			}
			// Clipped, so that the next Add can't write under a View.
			c.records = slices.Clip(c.records[:i])
		}
		t.chunks = t.chunks[:n]
	}
}

// Forget drops records whose events all happened before horizon, a chunk at a time.
func (t *Table) Forget(horizon event.Millis) {
	for len(t.chunks) > 0 && t.chunks[0].latest < horizon {
		end := t.ref(1, 0)
		for _, key := range t.chunks[0].keys {
			if t.heads[key].newest < end {
				delete(t.heads, key)
				delete(t.crowded, key)
			}
		}
		t.chunks[0] = chunk{}
		t.chunks, t.dropped = t.chunks[1:], t.dropped+1
	}
}

// directory lists one page's records by the places that they touch. It is a
// cache, built when a sender's seqs come far out of order.
type directory [256][]ref

const maxDirectories = 512

func (t *Table) directory(key Key) *directory {
	if d := t.crowded[key]; d != nil {
		return d
	}
	if len(t.crowded) >= maxDirectories {
		clear(t.crowded)
	}
	d := new(directory)
	for r := t.heads[key].newest; ; {
		c, i := t.find(r)
		if c == nil {
			t.crowded[key] = d
			return d
		}
		d.add(r, c.records[i])
		r = c.records[i].before(r)
	}
}

func (d *directory) add(r ref, p packed) {
	for b := int(p.first >> 8); b <= int(p.last>>8); b++ {
		d[b] = append(d[b], r)
	}
}

func (d *directory) near(first, last uint16) []ref {
	refs := slices.Concat(d[first>>8 : int(last>>8)+1]...)
	slices.Sort(refs)
	return slices.Compact(refs)
}
