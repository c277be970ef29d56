package dedupe

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	chunkRecords = 1024
	packedBytes  = 28

	flagWest      = 1
	flagAscending = 2 // every earlier record of the page ends before this one starts
)

// chunk holds records whose times are close enough to be kept as 32-bit offsets.
type chunk struct {
	stamp, time event.Millis // what the offsets count from
	latest      event.Millis // of all its events
	keys        []Key
	records     []packed
}

type packed struct {
	back             uint32 // how far back the page's previous record is; 0 if there is none
	digest           uint32
	stamp            int32
	earliest, latest int32
	first, last      uint16
	key, flags       uint16
}

func newChunk(r Record) chunk { return chunk{stamp: r.Stamp, time: r.Latest, latest: r.Latest} }

func (c *chunk) fits(r Record) bool {
	near := func(d event.Millis) bool { return d > math.MinInt32 && d < math.MaxInt32 }
	return len(c.records) < chunkRecords && near(r.Stamp-c.stamp) && near(r.Earliest-c.time) && near(r.Latest-c.time)
}

func (c *chunk) pack(r Record) packed {
	return packed{digest: r.Digest, stamp: int32(r.Stamp - c.stamp), first: r.First, last: r.Last,
		earliest: int32(r.Earliest - c.time), latest: int32(r.Latest - c.time), flags: uint16(r.Region) & flagWest}
}

func (c *chunk) unpack(i int) Record {
	p := &c.records[i]
	return Record{p.first, p.last, p.digest, c.time + event.Millis(p.earliest), c.time + event.Millis(p.latest),
		c.stamp + event.Millis(p.stamp), event.Region(p.flags & flagWest)}
}

func (p *packed) overlaps(first, last uint16) bool { return p.first <= last && first <= p.last }

// before returns the page's previous record, given this one's own ref.
func (p *packed) before(self ref) ref {
	if p.back == 0 {
		return 0
	}
	return self - ref(p.back)
}

// View is a table's records at one moment. It may be read from any goroutine.
type View []chunk

// View captures the table without copying its records.
func (t *Table) View() View { return slices.Clone(t.chunks) }

// Encode writes the records with stamps in (after, through]. Past about limit
// bytes it stops between two stamps; it returns the stamp that it got to.
func (v View) Encode(w io.Writer, after, through event.Millis, limit int) (event.Millis, error) {
	var buf []byte
	reached := after
	for n := range v {
		c := &v[n]
		if c.unpack(len(c.records)-1).Stamp <= after {
			continue
		}
		from, to := 0, 0
		for ; to < len(c.records); to++ {
			stamp := c.unpack(to).Stamp
			if stamp <= after {
				from++
				continue
			}
			if limit <= 0 && stamp > reached {
				through = reached
			}
			if stamp > through {
				break
			}
			reached, limit = stamp, limit-packedBytes
		}
		buf = c.appendRun(buf[:0], from, to)
		if _, err := w.Write(buf); err != nil || to < len(c.records) {
			return through, err
		}
	}
	return through, nil
}

// appendRun writes the chunk's keys, then some of its records, each against the one before.
func (c *chunk) appendRun(buf []byte, from, to int) []byte {
	if from == to {
		return buf
	}
	buf = binary.AppendUvarint(buf, uint64(len(c.keys)))
	buf = binary.AppendUvarint(buf, uint64(to-from))
	for _, key := range c.keys {
		buf = append(buf, key[:]...)
	}
	var stamp event.Millis
	for i := from; i < to; i++ {
		r := c.unpack(i)
		buf = binary.LittleEndian.AppendUint32(buf, r.Digest)
		for _, v := range [...]int64{int64(c.records[i].key)<<1 | int64(r.Region), int64(r.First), int64(r.Last - r.First),
			int64(r.Stamp - stamp), int64(r.Latest - r.Stamp), int64(r.Latest - r.Earliest)} {
			buf = binary.AppendVarint(buf, v)
		}
		stamp = r.Stamp
	}
	return buf
}

// ErrMalformed means that bytes are not what View.Encode writes.
var ErrMalformed = errors.New("malformed dedupe records")

// Load adds the records that View.Encode wrote.
func (t *Table) Load(buf []byte) error {
	for len(buf) > 0 {
		keyCount, n := binary.Uvarint(buf)
		count, m := binary.Uvarint(buf[max(n, 0):])
		if n <= 0 || m <= 0 || keyCount > uint64(len(buf)-n-m)/uint64(len(Key{})) {
			return ErrMalformed
		}
		keys := buf[n+m:][:int(keyCount)*len(Key{})]
		buf = buf[n+m+len(keys):]
		var r Record
		for range count {
			if len(buf) < 4 {
				return ErrMalformed
			}
			r.Digest, buf = binary.LittleEndian.Uint32(buf), buf[4:]
			var v [6]int64
			for i := range v {
				if v[i], n = binary.Varint(buf); n <= 0 {
					return ErrMalformed
				}
				buf = buf[n:]
			}
			if uint64(v[0]>>1) >= keyCount || min(v[1], v[2]) < 0 || max(v[1], v[2], v[1]+v[2]) > math.MaxUint16 {
				return ErrMalformed
			}
			r.Region, r.First, r.Last = event.Region(v[0]&1), uint16(v[1]), uint16(v[1]+v[2])
			r.Stamp += event.Millis(v[3])
			r.Latest = r.Stamp + event.Millis(v[4])
			r.Earliest = r.Latest - event.Millis(v[5])
			t.Add(Key(keys[int(v[0]>>1)*len(Key{}):]), r)
		}
	}
	return nil
}
