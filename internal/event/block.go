package event

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/event/column"
)

// A block packs events column by column, each column as offsets from its least
// value in as few bits as they need. Clients send blocks, and the log stores
// and ships those same bytes. docs/formats/block.md has the layout.

// MaxBlockEvents bounds a block, so that a few bytes can't claim much memory.
const MaxBlockEvents = 1 << PageBits

// ErrBadBlock means that bytes are not a block.
var ErrBadBlock = errors.New("malformed block of packed events")

// The tag column holds the kind, whether there is a fare, the origin and the signal. A signal's event has zero for its kind.
const (
	tagKind        = 3
	tagHasFare     = 4
	tagOriginShift = 3
	tagOrigin      = 3 << tagOriginShift
	tagSignalShift = 5
)

// tagOfKind and kindOfSignal spare the loops a branch.
var tagOfKind, kindOfSignal = func() (tags [1 << 8]uint16, kinds [1 << 8]Kind) {
	for k := range tags {
		tags[k] = uint16(k)
		if s := Kind(k).Signal(); s != 0 {
			tags[k] = uint16(s) << tagSignalShift
			kinds[s] = Kind(k)
		}
	}
	return tags, kinds
}()

// soundTags reports whether each of n tags is a kind's or a signal's. all is their bitwise or.
func soundTags(tags *column.Column, n int, all uint64) bool {
	if all>>tagSignalShift == 0 {
		return true
	}
	var bad uint64
	for i := range n {
		tag := tags.At(i)
		signal := tag >> tagSignalShift
		bad |= (MaxSignals-signal)>>63 | signal*(tag&tagKind)
	}
	return bad == 0
}

var (
	columnPool = sync.Pool{New: func() any { return new([]uint64) }}
	bytePool   = sync.Pool{New: func() any { return new([]byte) }}
)

// borrowColumns returns room for five columns of n values.
func borrowColumns(n int) (loan *[]uint64, times, cells, tags, actors, fares []uint64) {
	loan = columnPool.Get().(*[]uint64)
	*loan = slices.Grow((*loan)[:0], 5*n)
	v := (*loan)[:5*n]
	return loan, v[:n], v[n : 2*n], v[2*n : 3*n], v[3*n : 4*n], v[4*n:]
}

// AppendBlock appends the packed form of at most MaxBlockEvents events to dst.
func AppendBlock(dst []byte, events []Event) []byte {
	if len(events) == 1 {
		return appendSingle(dst, &events[0])
	}
	return appendColumns(dst, events)
}

func appendColumns(dst []byte, events []Event) []byte {
	loan, times, cells, tags, actors, fares := borrowColumns(len(events))
	defer columnPool.Put(loan)
	fares = fares[:0]
	for i := range events {
		e := &events[i]
		times[i], cells[i], actors[i] = uint64(e.Time), uint64(e.Cell), e.Actor
		tags[i] = uint64(tagOfKind[e.Kind]) | uint64(e.Origin)<<tagOriginShift&tagOrigin
		if e.FareCents != 0 {
			tags[i] |= tagHasFare
			fares = append(fares, uint64(e.FareCents))
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(events)))
	for _, values := range [...][]uint64{times, cells, tags, actors, fares} {
		dst = column.Append(dst, values)
	}
	return dst
}

// BlockLen returns the number of events in a block without unpacking it.
func BlockLen(block []byte) (int, error) {
	n, size := binary.Uvarint(block)
	if size <= 0 || n > MaxBlockEvents {
		return 0, ErrBadBlock
	}
	return int(n), nil
}

// chunkEvents is how many events are unpacked at a time. Their columns stay in the first cache.
const chunkEvents = 256

// unpacker takes a block apart, a chunk at a time.
type unpacker struct {
	n                          int
	times, cells, tags, actors column.Column
	rest                       column.Reader // from the fares on
	chunk                      struct{ times, cells, tags, actors [chunkEvents]uint64 }
	fared                      []uint32 // for each event that has a fare, its place; as long as the block
	copied                     []byte
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// open reports whether the block has its first four columns.
func (u *unpacker) open(block []byte) bool {
	u.n, u.rest = openBlock(block, &u.copied)
	u.times, u.cells, u.tags, u.actors = u.rest.Next(u.n), u.rest.Next(u.n), u.rest.Next(u.n), u.rest.Next(u.n)
	u.fared = slices.Grow(u.fared[:0], u.n)[:u.n]
	return !u.rest.Bad
}

func (u *unpacker) release() {
	u.forget()
	unpackers.Put(u)
}

// forget lets go of the block, which may be part of something large.
func (u *unpacker) forget() {
	u.times, u.cells, u.tags, u.actors, u.rest = column.Column{}, column.Column{}, column.Column{}, column.Column{}, column.Reader{}
}

// load fills the chunk with the events from one on, and returns how many those are.
func (u *unpacker) load(from int) int {
	n := min(u.n-from, chunkEvents)
	u.times.Unpack(u.chunk.times[:n], from)
	u.cells.Unpack(u.chunk.cells[:n], from)
	u.tags.Unpack(u.chunk.tags[:n], from)
	u.actors.Unpack(u.chunk.actors[:n], from)
	return n
}

// get fills in event i of the chunk, but for its fare.
func (u *unpacker) get(e *Event, i int, origin Origin) {
	i &= chunkEvents - 1
	tag := u.chunk.tags[i]
	e.Time, e.Cell, e.Actor = Millis(u.chunk.times[i]), Cell(u.chunk.cells[i]), u.chunk.actors[i]
	e.FareCents, e.Kind, e.Origin = 0, Kind(tag&tagKind)|kindOfSignal[uint8(tag>>tagSignalShift)], Origin(tag&tagOrigin>>tagOriginShift)|origin
}

// setFares gives the first n of fared their fares, if they are in dst. It reports whether the block ends with those, and each has 32 bits.
func (u *unpacker) setFares(dst []Event, n int) bool {
	fares := u.rest.Next(n)
	if u.rest.Bad {
		return false
	}
	var all uint64
	for i, place := range u.fared[:n] {
		fare := fares.At(i)
		if all |= fare; int(place) < len(dst) {
			dst[place].FareCents = uint32(fare)
		}
	}
	return len(u.rest.Rest) == 0 && all <= math.MaxUint32
}

// DecodeBlock appends a block's events to dst. It checks the form of the
// block, not whether its cells and times make sense.
func DecodeBlock(dst []Event, block []byte) ([]Event, error) {
	var single Event
	if readSingle(block, &single) {
		return append(dst, single), nil
	}
	return decodeColumns(dst, block)
}

func decodeColumns(dst []Event, block []byte) ([]Event, error) {
	u := unpackers.Get().(*unpacker)
	defer u.release()
	if !u.open(block) {
		return dst, ErrBadBlock
	}
	dst = slices.Grow(dst, u.n)
	out := dst[len(dst) : len(dst)+u.n]
	var withFare, allTags uint64
	fared := u.fared
	for from := 0; from < u.n; from += chunkEvents {
		for i, tag := range u.chunk.tags[:u.load(from)] {
			u.get(&out[from+i], i, 0)
			fared[withFare] = uint32(from + i)
			withFare += tag / tagHasFare & 1
			allTags |= tag
		}
	}
	if !soundTags(&u.tags, u.n, allTags) || !u.setFares(out, int(withFare)) {
		return dst, ErrBadBlock
	}
	return dst[:len(dst)+u.n], nil
}

// openBlock returns a block's length and its columns. Every value is read as a whole
// word, so unless there is room after the block, it reads them from a copy in buf.
func openBlock(block []byte, buf *[]byte) (int, column.Reader) {
	n, err := BlockLen(block)
	if err != nil {
		return 0, column.Reader{Bad: true}
	}
	if lacksRoom(block) {
		*buf = append(slices.Grow((*buf)[:0], len(block)+column.Overread), block...)
		block = *buf
	}
	_, size := binary.Uvarint(block)
	return n, column.Reader{Rest: block[size:]}
}

func lacksRoom(block []byte) bool { return cap(block)-len(block) < column.Overread }

// CheckBlock returns the error that DecodeBlock would.
func CheckBlock(block []byte) error {
	if readSingle(block, new(Event)) {
		return nil
	}
	loan := bytePool.Get().(*[]byte)
	defer bytePool.Put(loan)
	n, r := openBlock(block, loan)
	_, _, tags, _ := r.Next(n), r.Next(n), r.Next(n), r.Next(n)
	if r.Bad {
		return ErrBadBlock
	}
	var withFare, allTags, allFares uint64
	var room [chunkEvents]uint64
	for from := 0; from < n; from += chunkEvents {
		chunk := room[:min(n-from, chunkEvents)]
		tags.Unpack(chunk, from)
		for _, tag := range chunk {
			withFare += tag / tagHasFare & 1
			allTags |= tag
		}
	}
	fares := r.Next(int(withFare))
	for i := 0; i < int(withFare) && !r.Bad; i++ {
		allFares |= fares.At(i)
	}
	if r.Bad || len(r.Rest) > 0 || !soundTags(&tags, n, allTags) || allFares > math.MaxUint32 {
		return ErrBadBlock
	}
	return nil
}
