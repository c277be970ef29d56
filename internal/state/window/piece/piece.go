// Package piece reads and writes the immutable parts of a checkpoint: groups
// of cells in order, with a skip table. docs/formats/piece.md has the layout.
package piece

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/format"
)

const (
	// Version is that of the pieces that this package reads and writes. Package migrate converts earlier ones.
	Version = 2

	// MaxRun is the most by which a run's last second may follow its first.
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

// TotalsPlace returns the place, in a Group's Totals, of one count of its cell i.
func TotalsPlace(i, shard, field int) uint32 {
	return uint32(i<<totalsShift + shard*len(Counts{}) + field)
}

const totalsShift = 4

// At returns the count of t that a TotalsPlace stands for.
func (t *Totals) At(place uint32) *uint64 {
	i := int(place % (1 << totalsShift))
	return &t[i/len(Counts{})][i%len(Counts{})]
}

// CellOf returns the i of a TotalsPlace.
func CellOf(place uint32) int { return int(place >> totalsShift) }

// Add adds other to t.
func (t *Totals) Add(other *Totals) {
	for i := range t {
		t[i].Add(&other[i])
	}
}

// Roles is the number of sets of actors: drivers, then riders.
const Roles = 2

// Meta is what can be known of a piece without reading it.
type Meta struct {
	Sequence uint64 // rises along a checkpoint
	// Base says that the piece holds every cell's totals, and so replaces the
	// totals of all pieces before it.
	Base             bool
	Pings            bool         // its groups have them
	Closed           event.Second // the range's closed time at the cut
	Floor            event.Second // from this piece on, the checkpoint may lack earlier seconds
	Earliest, Latest event.Second // of its seconds; Earliest is the greater if it has none
	// Actors is about how many the windows held at the cut, by role and then by whether their ids need 64 bits. A load makes room for those at once.
	Actors [Roles][2]uint64
	footer int64 // where the groups and their cells end
}

// Overlaps reports whether the piece may hold a second in [from, to).
func (m *Meta) Overlaps(from, to event.Second) bool {
	return m.Earliest <= m.Latest && m.Earliest < to && m.Latest >= from
}

// Empty reports whether the piece has no cells.
func (m *Meta) Empty() bool { return m.footer == 0 }

// The kinds of piece, as a Note has them.
const (
	change = iota
	base
	changeWithPings
	// The next is kept for declared signals: see journal/formats-for-signals-and-parents.md.
)

// Note returns the form of m that ParseMeta reads.
func (m *Meta) Note() []byte {
	kind := uint64(change)
	if m.Base {
		kind = base
	} else if m.Pings {
		kind = changeWithPings
	}
	return appendUvarints(nil, Version, m.Sequence, kind, uint64(m.Closed), uint64(m.Floor),
		uint64(m.Earliest), uint64(m.Latest), uint64(m.footer), m.Actors[0][0], m.Actors[0][1], m.Actors[1][0], m.Actors[1][1])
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

// section returns bytes that follow their length.
func (r *byteReader) section() []byte {
	n := r.next()
	if r.bad = r.bad || n > uint64(len(r.rest)); r.bad {
		return nil
	}
	section := r.rest[:n]
	r.rest = r.rest[n:]
	return section
}

func (r *byteReader) second() event.Second { return event.Second(r.upTo(math.MaxUint32)) }

func (r *byteReader) meta() Meta {
	if r.next() != Version {
		r.bad = true
	}
	sequence, kind := r.next(), r.upTo(changeWithPings)
	return Meta{Sequence: sequence, Base: kind == base, Pings: kind == changeWithPings, Closed: r.second(), Floor: r.second(),
		Earliest: r.second(), Latest: r.second(), footer: int64(r.upTo(math.MaxInt64)),
		Actors: [Roles][2]uint64{{r.next(), r.next()}, {r.next(), r.next()}}}
}
