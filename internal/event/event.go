// Package event holds the vocabulary that every stage shares: what an event
// is, how a run of them is packed, and which shard and range it belongs to.
package event

import (
	"errors"
	"fmt"
)

// Millis is a Unix time in milliseconds.
type Millis int64

// Second is a Unix time in whole seconds. Second s covers [s, s+1).
type Second int64

// Second returns the second that t falls in.
func (t Millis) Second() Second { return Second(t / 1000) }

// Millis returns the instant at which s begins.
func (s Second) Millis() Millis { return Millis(s * 1000) }

// Kind says what happened. One from Kinds up stands for a Signal.
type Kind uint8

// The kinds, in the order in which counts are kept.
const (
	DriverAvailable Kind = iota
	DriverBusy
	RideRequest
	TripCompleted

	Kinds = 4
)

// Region is one of the two sites.
type Region uint8

// The two regions.
const (
	East Region = iota
	West
)

// Twin returns the other region.
func (r Region) Twin() Region { return r ^ 1 }

func (r Region) String() string { return [...]string{"east", "west"}[r&1] }

// ParseRegion is the inverse of Region.String.
func ParseRegion(s string) (Region, error) {
	switch s {
	case "east":
		return East, nil
	case "west":
		return West, nil
	}
	return 0, fmt.Errorf("unknown region %q: use east or west", s)
}

// Origin says which counter shards an event adds to. The log sets it when it
// hands events to the state; it is zero in anything a client sends.
type Origin uint8

const echo Origin = 2

// From is the origin of an event that r took in.
func From(r Region) Origin { return Origin(r) }

// EchoFrom is the origin of r's copy of an event that the other region took in
// too, and that is already counted. It adds to r's shard and to the shard
// "both", so windows and totals (east + west - both) stay as they are.
func EchoFrom(r Region) Origin { return Origin(r) | echo }

// Region returns the region that took the event in.
func (o Origin) Region() Region { return Region(o & 1) }

// Echo reports whether the event is a second copy; see EchoFrom.
func (o Origin) Echo() bool { return o&echo != 0 }

// Event is one thing that happened in one cell. Its identity is not part of
// it: that comes from its place in a Span.
type Event struct {
	Time      Millis
	Cell      Cell
	Actor     uint64
	FareCents uint32 // in a signal's event, see Value
	Kind      Kind
	Origin    Origin
}

// ErrNoTime is what Check says of an event whose time was left out.
var ErrNoTime = errors.New("time_ms: it is missing: say when the event happened, in Unix milliseconds")

// Check says what is wrong with an event from a sender.
// Its message starts with the field's name in the API.
func (e *Event) Check(grid Grid) error {
	switch {
	case !grid.Holds(e.Cell):
		if e.Cell.For(0).Valid() && e.Cell.Product() <= Product(MaxProducts(grid.Resolution)) {
			return fmt.Errorf("cell: %x is not an H3 cell index, or is one for a product that %w", uint64(e.Cell), ErrUndeclared)
		}
		return fmt.Errorf("cell: %x is not an H3 cell index", uint64(e.Cell))
	case e.Cell.Resolution() != grid.Resolution:
		return fmt.Errorf("cell: %w", e.Cell.CheckResolution(grid.Resolution))
	case e.Time == 0:
		return ErrNoTime
	case int(e.Kind) >= Kinds+len(grid.Signals):
		return fmt.Errorf("kind: there is no kind %d, and signal %d %w", e.Kind, e.Kind.Signal(), ErrUndeclared)
	case e.Origin != 0:
		return errors.New("origin: only the log sets it: leave it zero")
	}
	return nil
}

// AllZones stands, in place of a zone, for every zone at home in r.
func (r Region) AllZones() Cell { return Cell(r) }
