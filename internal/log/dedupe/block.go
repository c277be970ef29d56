package dedupe

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
)

// One of these starts a block; the last byte is the version. See docs/formats/log.md.
const blockMagic, annexedMagic = "\x00\x02", "\x00\x03"

const keyBytes = len(Key{})

// digestsFollow is the bit above the places that a record skips.
const digestsFollow = 2 << event.PageBits

// apartChanges is the next: this record's digests are apart if those of the one before are not, and the other way round.
const apartChanges = 2 * digestsFollow

// maxAnnexBytes is far more than a block is sealed at.
const maxAnnexBytes = 16 * blockDigestBytes

// ErrMalformed means that bytes are not what View.Encode writes.
var ErrMalformed = errors.New("malformed dedupe records")

// block is a stretch of the log's records, as a run for each page. Each record
// is written against the one before it, which it mostly resembles.
type block struct {
	data             []byte
	runs             []run        // in order of key
	oldest, newest   event.Millis // of its stamps
	earliest, latest event.Millis // of its events
	slotsEnd         uint64       // see Table
	digests          int          // bytes of them in data
	annex            *annex       // nil if none are apart
}

type run struct {
	before    link   // set by the archive
	at        uint32 // where in data its key is
	annexAt   uint32 // and where in the annex its digests begin
	low, high uint16 // its records lie within these places
}

func (b *block) bytes() int { return cap(b.data) + cap(b.runs)*int(unsafe.Sizeof(run{})) }

func (b *block) key(r run) Key { return Key(b.data[r.at:]) }

// find returns the number of a run that the block is known to have.
func (b *block) find(key Key) int {
	i, _ := slices.BinarySearchFunc(b.runs, key, func(r run, key Key) int { return compareKeys(b.key(r), key) })
	return i
}

func compareKeys(a, b Key) int {
	be := binary.BigEndian
	return cmp.Or(cmp.Compare(be.Uint64(a[:]), be.Uint64(b[:])), cmp.Compare(be.Uint64(a[8:]), be.Uint64(b[8:])))
}

// block seals a copy of a draft that isn't empty.
func (d *draft) block() *block { return d.sealed(false) }

// sealed may move the digests to an annex.
func (d *draft) sealed(apart bool) *block {
	var digests strings.Builder
	inline := d.digests
	if apart {
		digests.Grow(d.digests)
		inline = 0
	}
	b := &block{oldest: math.MaxInt64, earliest: math.MaxInt64, runs: make([]run, len(d.pages))}
	for i := range d.pages {
		b.oldest = min(b.oldest, d.records[d.pages[i].first].Stamp)
	}
	data := append(make([]byte, 0, 10*len(d.records)+24*len(d.pages)+inline), blockMagic...)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(b.oldest)), uint64(len(d.pages)))
	annexBytes := 0
	for i, p := range d.pagesByKey() {
		b.runs[i] = run{at: uint32(len(data)), annexAt: uint32(annexBytes), low: math.MaxUint16}
		data = binary.AppendUvarint(append(data, p.key[:]...), uint64(p.records))
		previous := beforeRun(b.oldest)
		for drafted := range d.recordsOf(&p) {
			r := *drafted
			if r.First == r.Last {
				r.apart = previous.apart // which means nothing here, and takes no room
			} else if apart && r.Digests != "" {
				digests.WriteString(r.Digests)
				r.Digests, r.apart = "", true
			} else if apart {
				digests.Write(make([]byte, r.apartBytes()))
			}
			if r.apart {
				copy(data, annexedMagic)
				annexBytes += r.apartBytes()
			}
			b.cover(&b.runs[i], &r)
			data = appendRecord(data, &r, &previous)
			previous = r
		}
	}
	if annexBytes > maxAnnexBytes {
		panic("dedupe: sealed a block that can't be read")
	}
	if b.finish(data, annexBytes); apart && b.annex != nil {
		b.annex.held.Store(new(digests.String()))
	}
	return b
}

// cover widens the bounds of the block, and of one of its runs, to take in a record.
func (b *block) cover(run *run, r *Record) {
	run.low, run.high = min(run.low, r.First), max(run.high, r.Last)
	b.newest, b.earliest, b.latest = max(b.newest, r.Stamp), min(b.earliest, r.Earliest), max(b.latest, r.Latest)
	b.digests += len(r.Digests)
	b.slotsEnd = max(b.slotsEnd, r.slotAfter())
}

// finish gives the block a copy of its bytes.
func (b *block) finish(data []byte, annexBytes int) {
	b.data = bytes.Clone(data)
	if annexBytes > 0 {
		b.annex = &annex{name: nameOf(b.data), size: annexBytes}
	}
}

// beforeRun is what a run's first record is written against.
func beforeRun(oldest event.Millis) Record {
	return Record{First: math.MaxUint16, Last: math.MaxUint16, Stamp: oldest, Latest: oldest}
}

// appendRecord takes 8 bytes for a sender that counts upward at a steady pace. Places wrap.
func appendRecord(buf []byte, r, previous *Record) []byte {
	buf = binary.LittleEndian.AppendUint32(buf, r.Digest)
	longer, gap := int16((r.Last-r.First)-(previous.Last-previous.First)), r.First-previous.Last-1
	if gap == 0 && r.Region == previous.Region && r.Digests == "" && r.apart == previous.apart {
		buf = binary.AppendVarint(buf, int64(longer)<<1)
	} else {
		unusual := uint64(gap)<<1 | uint64(r.Region)
		if r.Digests != "" {
			unusual |= digestsFollow
		}
		if r.apart != previous.apart {
			unusual |= apartChanges
		}
		buf = append(binary.AppendUvarint(binary.AppendVarint(buf, int64(longer)<<1|1), unusual), r.Digests...)
	}
	buf = binary.AppendUvarint(buf, uint64(r.Stamp-previous.Stamp))
	buf = binary.AppendVarint(buf, int64((r.Latest-r.Stamp)-(previous.Latest-previous.Stamp)))
	return binary.AppendUvarint(buf, uint64(r.Latest-r.Earliest))
}

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (in *reader) take(n int) (taken []byte) {
	if n > len(in.rest) {
		in.failed = true
		return make([]byte, n)
	}
	taken, in.rest = in.rest[:n], in.rest[n:]
	return taken
}

func (in *reader) unsigned() uint64 {
	v, n := binary.Uvarint(in.rest)
	in.rest, in.failed = in.rest[max(n, 0):], in.failed || n <= 0
	return v
}

func (in *reader) signed() int64 {
	v := in.unsigned()
	return int64(v>>1) ^ -int64(v&1)
}

func (in *reader) record(previous Record) Record {
	r := Record{Digest: binary.LittleEndian.Uint32(in.take(4)), First: previous.Last + 1, Region: previous.Region}
	longer := in.signed()
	var gap uint64
	if longer&1 != 0 {
		gap = in.unsigned()
		r.First, r.Region = r.First+uint16(gap>>1), event.Region(gap&1)
	}
	r.Last = r.First + (previous.Last - previous.First) + uint16(longer>>1)
	if gap&digestsFollow != 0 && r.First <= r.Last {
		digests := in.take(digestBytes * r.Size())
		r.Digests = unsafe.String(&digests[0], len(digests)) // a block never changes
	}
	r.apart, r.annex, r.at = previous.apart != (gap&apartChanges != 0), previous.annex, previous.at+uint32(previous.apartBytes())
	r.Stamp = previous.Stamp + event.Millis(in.unsigned())
	r.Latest = r.Stamp + (previous.Latest - previous.Stamp) + event.Millis(in.signed())
	r.Earliest = r.Latest - event.Millis(in.unsigned())
	in.failed = in.failed || r.Last < r.First
	return r
}

// run yields the records that follow a key.
func (in *reader) run(before Record) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for r, left := before, in.unsigned(); left > 0; left-- {
			if r = in.record(r); in.failed || !yield(r) {
				return
			}
		}
	}
}

func (b *block) count(r run) uint64 { return (&reader{rest: b.data[int(r.at)+keyBytes:]}).unsigned() }

func (b *block) records(r run) iter.Seq[Record] {
	before := beforeRun(b.oldest)
	before.annex, before.at = b.annex, r.annexAt
	return (&reader{rest: b.data[int(r.at)+keyBytes:]}).run(before)
}

func (b *block) all(yield func(Key, Record) bool) {
	for _, run := range b.runs {
		for r := range b.records(run) {
			if !yield(b.key(run), r) {
				return
			}
		}
	}
}

// parseBlock checks and indexes the block that buf starts with, and copies its bytes.
func parseBlock(buf []byte) (*block, error) {
	in := reader{rest: buf[:min(len(buf), math.MaxInt32)]}
	size := len(in.rest)
	magic, b, runs := in.take(len(blockMagic)), &block{oldest: event.Millis(in.unsigned()), earliest: math.MaxInt64}, in.unsigned()
	if string(magic) != blockMagic && string(magic) != annexedMagic || runs == 0 || runs > uint64(len(in.rest)/keyBytes) {
		return nil, ErrMalformed
	}
	b.runs = make([]run, runs)
	var previous []byte
	apart := 0
	for i := range b.runs {
		at, key := size-len(in.rest), in.take(keyBytes)
		run := run{at: uint32(at), annexAt: uint32(apart), low: math.MaxUint16}
		for r := range in.run(beforeRun(b.oldest)) {
			apart += r.apartBytes()
			b.cover(&run, &r)
		}
		if in.failed || apart > maxAnnexBytes || run.low > run.high || bytes.Compare(previous, key) >= 0 {
			return nil, ErrMalformed
		}
		b.runs[i], previous = run, key
	}
	b.finish(buf[:size-len(in.rest)], apart)
	return b, nil
}
