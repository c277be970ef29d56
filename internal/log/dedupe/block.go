package dedupe

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
)

// blockMagic starts a block; its last byte is the version. See docs/formats/log.md.
const blockMagic = "\x00\x02"

const keyBytes = len(Key{})

// digestsFollow is the bit above the places that a record skips.
const digestsFollow = 2 << event.PageBits

// ErrMalformed means that bytes are not what View.Encode writes.
var ErrMalformed = errors.New("malformed dedupe records")

// block is a stretch of the log's records, as a run for each page. Each record
// is written against the one before it, which it mostly resembles.
type block struct {
	data             []byte
	runs             []run        // in order of key
	oldest, newest   event.Millis // of its stamps
	earliest, latest event.Millis // of its events
}

type run struct {
	before    link   // set by the archive
	at        uint32 // where in data its key is
	low, high uint16 // its records lie within these places
}

func (b *block) bytes() int { return cap(b.data) + cap(b.runs)*int(unsafe.Sizeof(run{})) }

func (b *block) key(r run) Key { return Key(b.data[r.at:]) }

// find returns a run that the block is known to have.
func (b *block) find(key Key) run {
	i, _ := slices.BinarySearchFunc(b.runs, key, func(r run, key Key) int { return compareKeys(b.key(r), key) })
	return b.runs[i]
}

func compareKeys(a, b Key) int {
	be := binary.BigEndian
	return cmp.Or(cmp.Compare(be.Uint64(a[:]), be.Uint64(b[:])), cmp.Compare(be.Uint64(a[8:]), be.Uint64(b[8:])))
}

// block seals a copy of a draft that isn't empty.
func (d *draft) block() *block {
	oldest := event.Millis(math.MaxInt64)
	for _, p := range d.pages {
		oldest = min(oldest, p.records[0].Stamp)
	}
	data := append(make([]byte, 0, 10*d.records+24*len(d.pages)+d.digests), blockMagic...)
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(oldest)), uint64(len(d.pages)))
	for _, key := range slices.SortedFunc(maps.Keys(d.pages), compareKeys) {
		records, previous := d.pages[key].records, beforeRun(oldest)
		data = binary.AppendUvarint(append(data, key[:]...), uint64(len(records)))
		for _, r := range records {
			data, previous = appendRecord(data, r, previous), r
		}
	}
	b, err := parseBlock(data)
	if err != nil {
		panic("dedupe: sealed a block that can't be read")
	}
	return b
}

// beforeRun is what a run's first record is written against.
func beforeRun(oldest event.Millis) Record {
	return Record{First: math.MaxUint16, Last: math.MaxUint16, Stamp: oldest, Latest: oldest}
}

// appendRecord takes 8 bytes for a sender that counts upward at a steady pace. Places wrap.
func appendRecord(buf []byte, r, previous Record) []byte {
	buf = binary.LittleEndian.AppendUint32(buf, r.Digest)
	longer, gap := int16((r.Last-r.First)-(previous.Last-previous.First)), r.First-previous.Last-1
	if gap == 0 && r.Region == previous.Region && r.Digests == "" {
		buf = binary.AppendVarint(buf, int64(longer)<<1)
	} else {
		unusual := uint64(gap)<<1 | uint64(r.Region)
		if r.Digests != "" {
			unusual |= digestsFollow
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
	r.Stamp = previous.Stamp + event.Millis(in.unsigned())
	r.Latest = r.Stamp + (previous.Latest - previous.Stamp) + event.Millis(in.signed())
	r.Earliest = r.Latest - event.Millis(in.unsigned())
	in.failed = in.failed || r.Last < r.First
	return r
}

// run yields the records that follow a key.
func (in *reader) run(oldest event.Millis) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for r, left := beforeRun(oldest), in.unsigned(); left > 0; left-- {
			if r = in.record(r); in.failed || !yield(r) {
				return
			}
		}
	}
}

func (b *block) count(r run) uint64 { return (&reader{rest: b.data[int(r.at)+keyBytes:]}).unsigned() }

func (b *block) records(r run) iter.Seq[Record] {
	return (&reader{rest: b.data[int(r.at)+keyBytes:]}).run(b.oldest)
}

// parseBlock checks and indexes the block that buf starts with, and copies its bytes.
func parseBlock(buf []byte) (*block, error) {
	in := reader{rest: buf[:min(len(buf), math.MaxInt32)]}
	size := len(in.rest)
	magic, b, runs := in.take(len(blockMagic)), &block{oldest: event.Millis(in.unsigned()), earliest: math.MaxInt64}, in.unsigned()
	if string(magic) != blockMagic || runs == 0 || runs > uint64(len(in.rest)/keyBytes) {
		return nil, ErrMalformed
	}
	b.runs = make([]run, runs)
	var previous []byte
	for i := range b.runs {
		at, key := size-len(in.rest), in.take(keyBytes)
		run := run{at: uint32(at), low: math.MaxUint16}
		for r := range in.run(b.oldest) {
			run.low, run.high = min(run.low, r.First), max(run.high, r.Last)
			b.newest, b.earliest, b.latest = max(b.newest, r.Stamp), min(b.earliest, r.Earliest), max(b.latest, r.Latest)
		}
		if in.failed || run.low > run.high || bytes.Compare(previous, key) >= 0 {
			return nil, ErrMalformed
		}
		b.runs[i], previous = run, key
	}
	b.data = bytes.Clone(buf[:size-len(in.rest)])
	return b, nil
}
