// Package mapping makes events of records in a user's own shape, for the Kafka
// source and for files. docs/guides/mapping.md is the guide.
//
// The event depends on nothing but the record and the mapping, so every reader
// of a record gives its identity the same content. That holds across releases too:
// one may read more records than the last, or fewer (see Doubt), but never makes
// another event of a record that the last may have sent (see AsVersion4).
package mapping

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

// ErrSkipped is returned for a record that the mapping says to pass over, for its kind or product or by a condition.
var ErrSkipped = errors.New("the mapping skips this record")

// Doubt is the error for a record that spells an event which is probably not what happened. Such a record doesn't fit.
// The event is returned all the same, because an earlier release may have stored it, and a sender has to recognise that batch.
type Doubt struct{ error }

func (d Doubt) Unwrap() error { return d.error }

// IsDoubt reports whether err is a Doubt, or wraps one.
func IsDoubt(err error) bool {
	_, ok := errors.AsType[Doubt](err)
	return ok
}

// Gravest returns the first error that is no Doubt, or else the first Doubt.
func Gravest(errs ...error) (doubt error) {
	for _, err := range errs {
		if err != nil && !IsDoubt(err) {
			return err
		} else if doubt == nil {
			doubt = err
		}
	}
	return doubt
}

// Mapping says which events a record makes.
type Mapping struct {
	// Columns are the headings of CSV that has none.
	Columns []string
	Dialect
	// KeyFormat says how a Kafka record's key is written.
	KeyFormat string
	// Identity is nil if a record is known by its position in a topic or a file.
	Identity *Identity
	// Shapes has one for each event that a record may make, in order of name.
	Shapes []*Shape

	paths  []string
	fields Fields
	native bool
}

// The bounds of a mapping's events.
const (
	MaxShapes         = 8
	MaxShapeNameBytes = 16
)

var (
	nativeNames = []string{"time_ms", "time", "cell", "lat", "lng", "kind", "actor", "fare_cents", "product", "signal", "value"}
	shapeName   = regexp.MustCompile(fmt.Sprintf(`^[a-z0-9_-]{1,%d}$`, MaxShapeNameBytes))
)

// Native returns the mapping of records that have the API's own fields, or
// "time" in RFC 3339 in place of time_ms.
func Native() *Mapping {
	s := &Shape{Cell: placeAt("cell"), Lat: placeAt("lat"), Lng: placeAt("lng"), writtenTime: placeAt("time"), native: true}
	s.Time.From, s.Time.Format = placeAt("time_ms"), "unix_ms"
	s.Fare.From, s.Fare.Unit = placeAt("fare_cents"), "cents"
	s.Kind.From = placeAt("kind")
	s.Actor.From = placeAt("actor")
	s.Product.From = placeAt("product")
	s.Signal.From = placeAt("signal")
	s.Value.From = placeAt("value")
	if err := s.compile(); err != nil {
		panic(err)
	}
	m := &Mapping{Shapes: []*Shape{s}, native: true}
	m.assignSlots(m.places())
	return m
}

// CheckName refuses a record's field that may be a native one misspelt. A user's
// own mapping names what it wants, and so leaves the rest alone.
func (m *Mapping) CheckName(name string) error {
	if m.native && !slices.Contains(nativeNames, name) {
		return errUnknown(name)
	}
	return nil
}

func errUnknown(name string) error {
	return fmt.Errorf("%.64s: unknown field: use %s, or give a mapping", name, strings.Join(nativeNames, ", "))
}

// Load reads a mapping from a YAML file.
func Load(path string) (*Mapping, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	m, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Parse reads a mapping in YAML, and refuses one that leaves anything to be guessed.
func Parse(text []byte) (*Mapping, error) {
	type mapping struct {
		Shape     `yaml:",inline"`
		Dialect   `yaml:",inline"`
		Events    map[string]Shape
		Identity  *Identity
		Columns   []string
		KeyFormat string `yaml:"key_format"`
	}
	var given mapping
	if err := textfile.DecodeYAML(text, &given); err != nil {
		return nil, fmt.Errorf("not a mapping: %w", err)
	}
	if given.Quotes != "" && given.Quotes != "csv" && given.Quotes != NoQuotes {
		return nil, errors.New("quotes must be csv or none")
	}
	m := &Mapping{Columns: given.Columns, Dialect: given.Dialect, KeyFormat: given.KeyFormat, Identity: given.Identity}
	if given.Events == nil {
		m.Shapes = []*Shape{&given.Shape}
		if err := given.compile(); err != nil {
			return nil, err
		}
	} else if len(given.Events) == 0 || len(given.Events) > MaxShapes {
		return nil, fmt.Errorf("give 1 to %d events", MaxShapes)
	}
	var sharingFare []string
	for _, name := range slices.Sorted(maps.Keys(given.Events)) {
		if !shapeName.MatchString(name) {
			return nil, fmt.Errorf("events: %.64q is not a name of up to %d small letters, digits, - and _", name, MaxShapeNameBytes)
		}
		shape := given.Events[name].over(given.Shape)
		shape.name = name
		if err := shape.compile(); err != nil {
			return nil, fmt.Errorf("events.%s: %w", name, err)
		}
		for _, kind := range shape.kinds() {
			if _, excepted := given.Actor.For[kind]; excepted && shape.Actor.For == nil {
				return nil, fmt.Errorf("events.%s: both its actor.from and actor.for at the top are for %s: give the event its own actor.for, which may be {}", name, kind)
			}
		}
		if err := shape.Kind.checkInherited("kind", func(name string) bool { return slices.Contains(kindNames, strings.ToUpper(name)) }); err != nil {
			return nil, err
		}
		m.Shapes = append(m.Shapes, &shape)
		if own := given.Events[name]; shape.Kind.given() && shape.Fare.From.given() && !own.Fare.From.given() {
			sharingFare = append(sharingFare, name)
		}
	}
	if len(sharingFare) > 1 {
		return nil, fmt.Errorf("fare.from: the events %s would each add the record's fare: give it under the event that has it", strings.Join(sharingFare, " and "))
	}
	if m.Identity != nil {
		if err := m.Identity.check(); err != nil {
			return nil, err
		}
	}
	m.assignSlots(m.places())
	return m, nil
}

func (m *Mapping) places() (places []*Place) {
	for _, shape := range m.Shapes {
		places = append(places, shape.places()...)
	}
	if m.Identity != nil {
		places = append(places, m.Identity.places()...)
	}
	return places
}

func choose[T any](setting, name string, choices map[string]T) (choice T, _ error) {
	choice, ok := choices[name]
	if !ok {
		return choice, fmt.Errorf("%s is %q: use one of %s", setting, name, strings.Join(slices.Sorted(maps.Keys(choices)), ", "))
	}
	return choice, nil
}

// Checking returns a mapping that refuses the same records, but leaves out the cell of a point.
func (m *Mapping) Checking() *Mapping {
	return m.withShapes(func(s *Shape) { s.checking = true })
}

// CheckGrid refuses a mapping that names a product or a signal which the cluster lacks.
func (m *Mapping) CheckGrid(grid event.Grid) error {
	for _, s := range m.Shapes {
		isProduct := func(name string) bool { _, err := grid.Products.Find(name); return err == nil && name != "" }
		isSignal := func(name string) bool { _, err := grid.Signals.Find(name); return err == nil }
		if err := errors.Join(s.Product.checkInherited("product", isProduct), s.Signal.checkInherited("signal", isSignal)); err != nil {
			return err
		}
		for _, name := range append(slices.Sorted(maps.Values(s.Product.Values)), s.Product.Always) {
			if _, err := grid.Products.Find(name); err != nil && name != skip {
				return fmt.Errorf("the mapping's product %w", err)
			}
		}
		for _, name := range append(slices.Sorted(maps.Values(s.Signal.Values)), s.Signal.Always) {
			if _, err := s.findSignal(grid.Signals, name); err != nil && name != skip && name != "" {
				return fmt.Errorf("the mapping's signal %w", err)
			}
		}
	}
	return nil
}
