package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
)

// Spans lie end to end in an entry, packed by hand so that the many readers of
// each one allocate nothing. docs/formats/log.md has the layout.

var errBadSpans = errors.New("malformed list of spans")

// These are set in the block length of a span with DigestEach, and of one with LostAt.
const digestEachBit, lostAtBit = 1 << 32, 1 << 33

// AppendSpan adds a span to a packed list.
func AppendSpan(buf []byte, s *event.Span) []byte {
	buf = append(append(buf, byte(len(s.Source))), s.Source...)
	buf = binary.LittleEndian.AppendUint32(buf, s.Digest)
	length := uint64(len(s.Block))
	if s.DigestEach {
		length |= digestEachBit
	}
	if s.LostAt != 0 {
		length |= lostAtBit
	}
	for _, v := range [...]uint64{s.FirstSeq, uint64(s.Earliest), uint64(s.Latest - s.Earliest), length} {
		buf = binary.AppendUvarint(buf, v)
	}
	if s.LostAt != 0 {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(s.LostAt))
	}
	return append(buf, s.Block...)
}

// EachSpan calls fn for each span in buf, reusing one Span. Its source and block
// are parts of buf, which like any entry or message is never changed.
func EachSpan(buf []byte, fn func(*event.Span) error) error {
	var s event.Span
	for len(buf) > 0 {
		size := int(buf[0])
		if size == 0 || size > event.MaxSourceBytes || len(buf) < 1+size+4 {
			return errBadSpans
		}
		s.Source = unsafe.String(&buf[1], size)
		s.Digest = binary.LittleEndian.Uint32(buf[1+size:])
		buf = buf[1+size+4:]
		var v [4]uint64
		for i := range v {
			if len(buf) > 0 && buf[0] < 0x80 {
				v[i], size = uint64(buf[0]), 1
			} else if v[i], size = event.Uvarint(buf); size <= 0 {
				return errBadSpans
			}
			buf = buf[size:]
		}
		s.DigestEach = v[3]&digestEachBit != 0
		v[3] &^= digestEachBit
		if s.LostAt = 0; v[3]&lostAtBit != 0 && len(buf) >= 8 {
			s.LostAt, buf = event.Millis(binary.LittleEndian.Uint64(buf)), buf[8:]
			v[3] &^= lostAtBit
		}
		if v[3] > uint64(len(buf)) {
			return errBadSpans
		}
		s.FirstSeq = v[0]
		s.Earliest = event.Millis(v[1])
		s.Latest = event.Millis(v[1] + v[2])
		s.Block = buf[:v[3]]
		buf = buf[v[3]:]
		s.Count, _ = event.BlockLen(s.Block)
		if s.Count == 0 || int(uint16(s.FirstSeq))+s.Count > 1<<event.PageBits {
			return errBadSpans
		}
		if err := fn(&s); err != nil {
			return err
		}
	}
	return nil
}

// ComparePages orders spans so that those of one page come together.
func ComparePages(a, b *event.Span) int {
	return cmp.Or(strings.Compare(a.Source, b.Source), cmp.Compare(a.FirstSeq>>event.PageBits, b.FirstSeq>>event.PageBits))
}

// Weigh returns what a span counts for against a limit in bytes. Equal events
// pack into nothing, yet each costs its readers time and memory.
func Weigh(s *event.Span) int {
	const spanOverhead, leastEventBytes = 64, 4
	return spanOverhead + max(len(s.Block), leastEventBytes*s.Count)
}

// WeighAll weighs a well-formed list of spans.
func WeighAll(spans []byte) int {
	weight, _ := measure(spans)
	return weight
}

// measure returns the weight of a well-formed list of spans, and the bytes of their events' digests.
func measure(spans []byte) (weight int, digests int64) {
	_ = EachSpan(spans, func(s *event.Span) error {
		weight += Weigh(s)
		digests += int64(dedupe.DigestsCost(s))
		return nil
	})
	return max(weight, len(spans)), digests
}

func digestBytes(spans []byte) int64 {
	_, digests := measure(spans)
	return digests
}

// ReservationPrefix begins the source of a span that reserves a page of seqs. It is not UTF-8, so no client's source has it.
const ReservationPrefix = "\xff"

// IsReservation reports whether a span stands for a reservation, and so counts no event.
func IsReservation(s *event.Span) bool { return strings.HasPrefix(s.Source, ReservationPrefix) }
