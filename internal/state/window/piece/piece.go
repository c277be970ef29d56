// Package piece reads and writes the immutable parts of a checkpoint: records
// sorted by cell, with a sparse index. docs/formats/piece.md has the layout.
package piece

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

const (
	version    = 1
	blockBytes = 4 << 10 // a block ends with the record that takes it past this

	// MaxEntries bounds what one piece is made from, so that a few bytes can't claim much memory.
	// An entry is an event, a fare or an event's repeats, and so adds less than 2³² to one count.
	MaxEntries = 1 << 21

	// MaxRun is the most by which a Run's Last may follow its First.
	MaxRun = 60
)

// ErrMalformed means that bytes are not a piece, or not the one described.
var ErrMalformed = errors.New("malformed checkpoint piece")

// Counts is a count for each kind of event, then the sum of the fares.
type Counts [event.Kinds + 1]uint64

// Fare is the place of the fares in Counts.
const Fare = event.Kinds

// Add adds other to c.
func (c *Counts) Add(other *Counts) {
	for i, n := range other {
		c[i] += n
	}
}

// Totals is the counter shards: one for each region, then Both.
type Totals [3]Counts

// Both is the place in Totals of what both regions took in.
const Both = 2

// Add adds other to t.
func (t *Totals) Add(other *Totals) {
	for i := range t {
		t[i].Add(&other[i])
	}
}

// Second is what happened in a cell in one second.
type Second struct {
	At     event.Second
	Counts Counts
}

// Run says that an actor was seen in the seconds First and Last. Sightings in
// between are left out: no window is short enough to hold only those.
type Run struct {
	Actor       uint64
	First, Last event.Second
}

// Roles is the number of sets of actors: drivers, then riders.
const Roles = 2

// Record is what a piece adds to one cell.
type Record struct {
	Cell    event.Cell
	Totals  Totals
	Seconds []Second     // in rising order
	Runs    [Roles][]Run // within the span of Seconds
	Pings   []Ping       // likewise, if the piece has them
}

// Reset empties the Record, and keeps its memory.
func (r *Record) Reset(cell event.Cell) {
	r.Cell, r.Totals, r.Seconds = cell, Totals{}, r.Seconds[:0]
	r.dropSightings()
}

func (r *Record) dropSightings() {
	r.Pings = r.Pings[:0]
	for role := range r.Runs {
		r.Runs[role] = r.Runs[role][:0]
	}
}

// Meta is what can be known of a piece without reading it.
type Meta struct {
	Sequence uint64 // rises along a checkpoint
	// Base says that the piece holds every cell's totals, and so replaces the
	// totals of all pieces before it.
	Base             bool
	Pings            bool         // its records have them
	Closed           event.Second // the range's closed time at the cut
	Floor            event.Second // from this piece on, the checkpoint may lack earlier seconds
	Earliest, Latest event.Second // of its Seconds; Earliest is the greater if it has none
	footer           int64        // where the records end
}

// Overlaps reports whether the piece may hold a second in [from, to).
func (m *Meta) Overlaps(from, to event.Second) bool {
	return m.Earliest <= m.Latest && m.Earliest < to && m.Latest >= from
}

// Empty reports whether the piece has no records.
func (m *Meta) Empty() bool { return m.footer == 0 }

// The kinds of piece, as a Note has them.
const (
	change = iota
	base
	changeWithPings
)

// Note returns the form of m that ParseMeta reads.
func (m *Meta) Note() []byte {
	kind := uint64(change)
	if m.Base {
		kind = base
	} else if m.Pings {
		kind = changeWithPings
	}
	return appendUvarints(nil, version, m.Sequence, kind, uint64(m.Closed), uint64(m.Floor),
		uint64(m.Earliest), uint64(m.Latest), uint64(m.footer))
}

// VersionOf returns the version of the piece that a Note describes.
func VersionOf(note []byte) format.Version {
	r := byteReader{rest: note}
	return format.Version(r.upTo(math.MaxUint32))
}

// ParseMeta reads a Note.
func ParseMeta(note []byte) (Meta, error) {
	r := byteReader{rest: note}
	m := r.meta()
	if r.bad || len(r.rest) > 0 {
		return Meta{}, ErrMalformed
	}
	return m, nil
}

// Packing says how narrowly a piece's cells and actors can be written.
type Packing struct {
	CellShift  uint // all cells agree in this many low bits
	LeastActor [Roles]uint64
	ActorBits  [Roles]uint // holds any actor's distance from the least
	// The same for the actors of Pings.
	LeastPinger uint64
	PingerBits  uint
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

// byteReader reads varints. After a bad one it is bad, and returns zeros.
type byteReader struct {
	rest []byte
	bad  bool
}

func (r *byteReader) upTo(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if r.bad = r.bad || n <= 0 || v > limit; r.bad {
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *byteReader) next() uint64 { return r.upTo(math.MaxUint64) }

func (r *byteReader) second() event.Second { return event.Second(r.upTo(math.MaxUint32)) }

func (r *byteReader) meta() Meta {
	if r.next() != version {
		r.bad = true
	}
	sequence, kind := r.next(), r.upTo(changeWithPings)
	return Meta{Sequence: sequence, Base: kind == base, Pings: kind == changeWithPings, Closed: r.second(), Floor: r.second(),
		Earliest: r.second(), Latest: r.second(), footer: int64(r.upTo(math.MaxInt64))}
}
